//! A checksum of the value of each key that was lately written or confirmed.
//!
//! No fill of the cache adds one, and none of the cache's code keeps them. So a cached value that has its
//! checksum here is known twice over. A key that has none is only confirmed more slowly.

use std::hash::BuildHasher;

use alloy_primitives::map::DefaultHashBuilder;
use forewarn_types::{Value, on_huge_pages, prefetch};
use parking_lot::Mutex;

use crate::cache::Name;

pub(crate) struct Checksums {
    sets: Box<[Line]>,
    hasher: DefaultHashBuilder,
}

#[derive(Default)]
#[repr(align(64))]
struct Line(Mutex<Set>);

const _: () = assert!(size_of::<Line>() == 64);

#[derive(Default)]
struct Set {
    writes: u32,
    /// A tag of the key, which is never zero, and the checksum. The one that was used last comes first.
    entries: [(u32, u32); 7],
}

impl Set {
    #[inline]
    fn put(&mut self, tag: u32, checksum: u32) {
        let mut moved = (tag, checksum);
        for entry in &mut self.entries {
            moved = std::mem::replace(entry, moved);
            if moved.0 == tag {
                break;
            }
        }
    }
}

/// What was known of one key at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    name: Name,
    writes: u32,
    pub(super) checksum: Option<u32>,
}

#[inline]
fn tag(name: Name) -> u32 {
    ((name.words()[1] >> 32) as u32).max(1)
}

impl Checksums {
    pub fn new(bytes: usize) -> Self {
        let sets = on_huge_pages((bytes / size_of::<Line>()).max(1), Line::default);
        Self { sets, hasher: DefaultHashBuilder::default() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sets)
    }

    #[inline]
    pub(super) fn of(&self, value: &Value) -> u32 {
        let hash = match value {
            Value::Absent => 0,
            Value::Slot(word) => self.hasher.hash_one(word),
            Value::Account(it) => self.hasher.hash_one((it.nonce, it.balance, it.code_hash)),
            Value::Code(code) => self.hasher.hash_one(code.original_byte_slice()),
        };
        (hash >> 32 ^ hash) as u32
    }

    #[inline]
    fn set(&self, name: Name) -> &Mutex<Set> {
        &self.sets[name.set(self.sets.len())].0
    }

    #[inline]
    pub fn prefetch(&self, names: &[Name]) {
        names.iter().for_each(|name| prefetch(self.set(*name)));
    }

    /// Call it once the store has the value.
    #[inline]
    pub fn write(&self, name: Name, value: &Value) {
        let (checksum, mut set) = (self.of(value), self.set(name).lock());
        set.writes = set.writes.wrapping_add(1);
        set.put(tag(name), checksum);
    }

    pub fn has(&self, name: Name) -> bool {
        self.get(name).checksum.is_some()
    }

    pub(super) fn get(&self, name: Name) -> Known {
        let mut set = self.set(name).lock();
        let checksum = set.entries.iter().find(|it| it.0 == tag(name)).map(|it| it.1);
        checksum.inspect(|checksum| set.put(tag(name), *checksum));
        Known { name, writes: set.writes, checksum }
    }

    /// Takes a value that was read after `before`, unless its set has been written since.
    pub(super) fn offer(&self, before: Known, value: &Value) {
        let (checksum, mut set) = (self.of(value), self.set(before.name).lock());
        if set.writes == before.writes {
            set.put(tag(before.name), checksum);
        }
    }
}

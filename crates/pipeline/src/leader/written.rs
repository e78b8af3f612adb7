//! The newest value of each key that the executor has lately written or read for itself.
//!
//! Values go into a ring in the order they come, and are numbered. A table gives the newest number
//! for each hash, and each entry the one before. So forgetting is only moving the ring's start, and
//! most look-ups end at one word of the table, which can be fetched ahead.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use forewarn_types::{Key, Value, prefetch};

const CAPACITY_FIRST: usize = 1 << 10;
/// Words of the table for each entry that the ring has room for.
const HEADS_PER_ENTRY: usize = 2;

pub(super) struct Written {
    pub key: Key,
    /// Its place among the writes of the block that was open when it came, if it is one of them.
    pub write: Option<u32>,
    pub value: Value,
}

/// Kept apart from the entries, so that a search need not touch those that it passes.
#[derive(Clone, Copy, Default)]
struct Link {
    hash: u32,
    /// How far back the last entry with this head is.
    back: u32,
}

pub(super) struct Ring {
    hasher: RandomState,
    /// The low half of a number. One from 2^32 entries ago may pass for new, and leads to an entry
    /// with another hash or another key: nothing newer has that head, or it would be here instead.
    heads: Vec<u32>,
    /// Both by number, modulo their length, which is a power of two.
    links: Vec<Link>,
    entries: Vec<Written>,
    /// The number of the next entry, and how many before it are live.
    end: u32,
    len: u32,
}

impl Default for Ring {
    fn default() -> Self {
        Self::with_capacity(RandomState::default(), CAPACITY_FIRST)
    }
}

impl Ring {
    fn with_capacity(hasher: RandomState, capacity: usize) -> Self {
        let blank =
            || Written { key: Key::Code(Default::default()), write: None, value: Value::Absent };
        Self {
            hasher,
            heads: vec![0; HEADS_PER_ENTRY * capacity],
            links: vec![Link::default(); capacity],
            entries: std::iter::repeat_with(blank).take(capacity).collect(),
            end: 1,
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    fn hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    fn head(&self, hash: u32) -> usize {
        hash as usize & (self.heads.len() - 1)
    }

    #[inline]
    fn place(&self, age: u32) -> usize {
        self.end.wrapping_sub(age) as usize & (self.links.len() - 1)
    }

    #[inline]
    pub fn prefetch(&self, key: &Key) {
        prefetch(&self.heads[self.head(self.hash(key))]);
    }

    /// The place of the key's newest entry, if that is among the newest `recent`.
    #[inline]
    fn find(&self, key: &Key, hash: u32, recent: u32) -> Option<usize> {
        let mut age = self.end.wrapping_sub(self.heads[self.head(hash)]);
        while (1..=recent).contains(&age) {
            let (place, link) = (self.place(age), self.links[self.place(age)]);
            if link.hash == hash && self.entries[place].key == *key {
                return Some(place);
            }
            age = age.saturating_add(link.back);
        }
        None
    }

    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Value> {
        Some(&self.entries[self.find(key, self.hash(key), self.len)?].value)
    }

    /// The key's entry if it is among the newest `recent`, or else a new one, whose value the
    /// caller must set. Also says whether it is new.
    #[inline]
    pub fn entry(&mut self, key: &Key, recent: usize) -> (&mut Written, bool) {
        let hash = self.hash(key);
        if let Some(place) = self.find(key, hash, recent as u32) {
            return (&mut self.entries[place], false);
        }
        if self.len() == self.links.len() {
            self.resize(2 * self.len());
        }
        (self.push(key, hash), true)
    }

    #[inline]
    fn push(&mut self, key: &Key, hash: u32) -> &mut Written {
        let (head, place) = (self.head(hash), self.place(0));
        let mut back = self.end.wrapping_sub(std::mem::replace(&mut self.heads[head], self.end));
        // A hot key has an entry in every block, which a search for another need not walk through.
        if (1..=self.len).contains(&back) {
            let (last, link) = (self.place(back), self.links[self.place(back)]);
            if link.hash == hash && self.entries[last].key == *key {
                back = back.saturating_add(link.back);
            }
        }
        self.links[place] = Link { hash, back: if back == 0 { u32::MAX } else { back } };
        (self.end, self.len) = (self.end.wrapping_add(1), self.len + 1);
        prefetch(&self.entries[(place + 8) & (self.links.len() - 1)]);
        let entry = &mut self.entries[place];
        (entry.key, entry.write) = (*key, None);
        entry
    }

    /// Forgets the oldest `count` entries.
    pub fn forget(&mut self, count: usize) {
        self.len -= count as u32;
    }

    /// Gives back the room of a burst, which would keep the ring out of the processor's cache.
    pub fn shrink(&mut self, needed: usize) {
        let capacity = (2 * needed.max(self.len())).next_power_of_two().max(CAPACITY_FIRST);
        if capacity < self.links.len() {
            self.resize(capacity);
        }
    }

    #[cold]
    fn resize(&mut self, capacity: usize) {
        let mut old = std::mem::replace(self, Self::with_capacity(self.hasher.clone(), capacity));
        for age in (1..=old.len).rev() {
            let place = old.place(age);
            let Written { key, write, value } = &mut old.entries[place];
            let entry = self.push(key, old.links[place].hash);
            (entry.write, entry.value) = (*write, std::mem::take(value));
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(24))]
    #[test]
    fn the_ring_gives_each_keys_newest_live_value(
        steps in proptest::collection::vec((0..3000u16, 0..200u8), 0..6000),
        end: u32,
    ) {
        use alloy_primitives::{Address, U256};
        let key = |n: u16| Key::Slot(Address::ZERO, U256::from(n).into());
        let mut ring = Ring { end: end | 0xffff_f000, ..Ring::default() };
        let (mut model, mut recent) = (std::collections::VecDeque::new(), 0);
        for (serial, (n, choice)) in steps.into_iter().enumerate() {
            let newest = model.iter().rposition(|(other, _)| *other == key(n));
            proptest::prop_assert_eq!(ring.get(&key(n)), newest.map(|at| &model[at].1));
            if choice == 0 {
                let count = (model.len() - recent) / 3;
                ring.forget(count);
                ring.shrink(0);
                model.drain(..count);
            } else if choice < 10 {
                recent = 0;
            }
            let newest = model.iter().rposition(|(other, _)| *other == key(n));
            let value = Value::slot(U256::from(serial + 1));
            let (entry, is_new) = ring.entry(&key(n), recent);
            entry.value = value.clone();
            proptest::prop_assert_eq!(is_new, newest.is_none_or(|at| at < model.len() - recent));
            match newest.filter(|_| !is_new) {
                Some(at) => model[at].1 = value,
                None => model.push_back((key(n), value)),
            }
            recent += usize::from(is_new);
        }
    }
}

//! A run's keys, each once, from all the paths that it has tried, with what was supplied for them.

use alloy_primitives::{Address, U256};
use forewarn_types::{Key, KeyHash, Value, free_unread, prefetch};
use smallvec::SmallVec;

use crate::program::limits::RUN_KEYS_MAX;
use crate::program::path::Written;
use crate::program::word::{halves, to_address};

#[derive(Clone, Debug)]
pub struct Keys {
    pub entries: Vec<(Key, Value)>,
    pub hashes: SmallVec<[KeyHash; 32]>,
    pub marks: SmallVec<[Mark; 32]>,
    /// How many workers have wanted. The rest came up at the last turn, and hold no value.
    pub wanted: usize,
    /// The first that has no value.
    pub supplied: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub supplied: bool,
    pub picks_keys: bool,
    pub is_nonce: bool,
}

/// A key as a pass has it, in registers.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub address: &'a U256,
    pub slot: Option<&'a U256>,
}

impl Name<'_> {
    pub fn key(self) -> Key {
        let address = to_address(self.address);
        self.slot.map_or(Key::Account(address), |slot| Key::Slot(address, (*slot).into()))
    }

    /// `self.key() == *key`, without building it.
    #[inline(always)]
    pub fn is(self, key: &Key) -> bool {
        let is_owner = |address: &Address| {
            let (high, low) = halves(self.address);
            number(&address[4..]) == low && (number(&address[..]) >> 96) as u32 == high as u32
        };
        match (key, self.slot) {
            (Key::Slot(address, known), Some(slot)) => {
                (number(&known[..]), number(&known[16..])) == halves(slot) && is_owner(address)
            }
            (Key::Account(address), None) => is_owner(address),
            _ => false,
        }
    }

    #[inline(always)]
    fn hash(self) -> KeyHash {
        let (high, low) = halves(self.address);
        KeyHash::of_numbers((high as u32, low), self.slot.map(halves))
    }

    /// Equal keys have equal prints, and none is zero.
    #[inline(always)]
    pub fn print(self) -> u16 {
        let slot = self.slot.map_or(0, |slot| !slot.as_limbs()[0]);
        ((self.address.as_limbs()[0] ^ slot) as u16).max(1)
    }
}

#[inline(always)]
fn number(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(*bytes.first_chunk().expect("keys are longer"))
}

/// `a < b`, without a call to compare bytes.
#[inline(always)]
fn precedes(a: &Key, b: &Key) -> bool {
    match (a, b) {
        (Key::Slot(a, x), Key::Slot(b, y)) if a == b => {
            (number(&x[..]), number(&x[16..])) < (number(&y[..]), number(&y[16..]))
        }
        (Key::Slot(a, _), Key::Slot(b, _)) | (Key::Account(a), Key::Account(b)) => {
            (number(&a[..]), number(&a[4..])) < (number(&b[..]), number(&b[4..]))
        }
        _ => a < b,
    }
}

impl Keys {
    pub fn with_capacity(keys: usize) -> Self {
        let (hashes, marks) = Default::default();
        Self { entries: Vec::with_capacity(keys), hashes, marks, wanted: 0, supplied: 0 }
    }

    pub fn prefetch(&self) {
        prefetch(&self.entries[..]);
    }

    pub fn find(&self, key: &Key) -> Option<usize> {
        self.position(KeyHash::of(key), |other| other == key)
    }

    #[inline(always)]
    fn position(&self, hash: KeyHash, is_it: impl Fn(&Key) -> bool) -> Option<usize> {
        let hashes = &self.hashes[..];
        // Most keys are new, and this loop has no branch.
        hashes.iter().fold(false, |has, other| has | (*other == hash)).then_some(())?;
        (0..hashes.len()).find(|&index| hashes[index] == hash && is_it(&self.entries[index].0))
    }

    /// `None` if there is no room.
    #[inline(never)]
    pub fn find_or_add(&mut self, name: Name) -> Option<usize> {
        let hash = name.hash();
        self.position(hash, |key| name.is(key)).or_else(|| {
            (self.entries.len() < RUN_KEYS_MAX).then(|| {
                self.hashes.push(hash);
                self.marks.push(Mark { supplied: false, picks_keys: false, is_nonce: false });
                self.entries.push((name.key(), Value::Absent));
                self.entries.len() - 1
            })
        })
    }

    /// It writes only what is new, since another core may share the line.
    #[inline(always)]
    pub fn note_picking(&mut self, index: usize, picks_keys: bool) {
        if picks_keys && !self.marks[index].picks_keys {
            self.marks[index].picks_keys = true;
        }
    }

    /// Sorts those of `writes` whose reads are `bound` to keys. They are nearly in order already.
    pub fn sort(&self, order: &mut [u16], writes: &[Written], bound: &[u16]) {
        let key = |write: u16| {
            let index = bound[usize::from(writes[usize::from(write)].read)];
            self.entries.get(usize::from(index)).map(|(key, _)| key)
        };
        for sorted in 1..order.len() {
            let Some(next) = key(order[sorted]) else { continue };
            for at in (0..sorted).rev() {
                if key(order[at]).is_some_and(|earlier| precedes(earlier, next)) {
                    break;
                }
                order.swap(at, at + 1);
            }
        }
    }

    #[inline]
    pub fn supply(&mut self, index: usize, value: Value) {
        let marks = &mut self.marks[..self.wanted];
        if !std::mem::replace(&mut marks[index].supplied, true) {
            self.entries[index].1 = value;
        }
        while marks.get(self.supplied).is_some_and(|mark| mark.supplied) {
            self.supplied += 1;
        }
    }

    /// Drops the keys that came up at the last turn.
    pub fn forget_turn(&mut self) {
        self.entries.truncate(self.wanted);
        self.hashes.truncate(self.wanted);
        self.marks.truncate(self.wanted);
    }
}

impl Drop for Keys {
    /// Only code owns memory, so the thread that frees them need not fetch the values.
    fn drop(&mut self) {
        free_unread(std::mem::take(&mut self.entries));
    }
}

#[test]
fn a_name_has_its_keys_hash() {
    let [address, slot] = [1, 2].map(|it| alloy_primitives::keccak256([it]).into());
    for name in [None, Some(&slot)].map(|slot| Name { address: &address, slot }) {
        assert_eq!(name.hash(), KeyHash::of(&name.key()));
    }
}

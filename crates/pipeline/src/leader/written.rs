//! The newest value of each key that the executor has lately written or read for itself.
//!
//! Values go into a ring in the order they come, and leave from its other end. The index holds only
//! their numbers, so it stays in the processor's cache, which a map of whole keys and values did not.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use forewarn_types::{Key, Value};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

pub(super) struct Written {
    pub key: Key,
    /// Its place among the writes of the block that was open when it came, if it is one of them.
    pub write: Option<u32>,
    pub value: Value,
}

#[derive(Default)]
pub(super) struct Ring {
    hasher: RandomState,
    /// Half of each key's hash, and the number of its newest entry. Numbers wrap.
    index: HashTable<(u32, u32)>,
    entries: VecDeque<Written>,
    /// Of the entries' keys. Kept apart so that forgetting need not touch old entries.
    hashes: VecDeque<u32>,
    /// The number of the oldest entry.
    start: u32,
}

/// The table takes its bucket from the low bits, and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Ring {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Value> {
        let hash = self.hasher.hash_one(key) as u32;
        let entry = |number: u32| &self.entries[number.wrapping_sub(self.start) as usize];
        let is_key = |&(known, number): &(u32, u32)| known == hash && entry(number).key == *key;
        Some(&entry(self.index.find(widen(hash), is_key)?.1).value)
    }

    /// The key's entry if it is among the newest `recent`, or else a new one with an absent value.
    #[inline]
    pub fn entry(&mut self, key: &Key, recent: usize) -> (&mut Written, bool) {
        let (hash, len) = (self.hasher.hash_one(key) as u32, self.entries.len());
        let place = |number: u32| number.wrapping_sub(self.start) as usize;
        let is_key = |&(known, number): &(u32, u32)| {
            known == hash && self.entries[place(number)].key == *key
        };
        match self.index.entry(widen(hash), is_key, |(hash, _)| widen(*hash)) {
            Entry::Occupied(entry) if place(entry.get().1) >= len - recent => {
                let place = place(entry.get().1);
                (&mut self.entries[place], false)
            }
            entry => {
                entry.insert((hash, self.start.wrapping_add(len as u32)));
                self.hashes.push_back(hash);
                self.entries.push_back(Written { key: *key, write: None, value: Value::Absent });
                (&mut self.entries[len], true)
            }
        }
    }

    /// Forgets the oldest `count` entries.
    pub fn forget(&mut self, count: usize) {
        for hash in self.hashes.drain(..count) {
            // It is not there if the key has a newer entry.
            if let Ok(entry) = self.index.find_entry(widen(hash), |(_, known)| *known == self.start)
            {
                entry.remove();
            }
            self.start = self.start.wrapping_add(1);
        }
        self.entries.drain(..count);
    }
}

//! The newest value of each recently written key.
//!
//! Values go into a ring in the order they are written, and leave from its other end. The index
//! holds only their numbers, so it stays in the processor's cache, which a map of whole keys and
//! values did not.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use forewarn_types::{Key, Value};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

#[derive(Default)]
pub(super) struct Written {
    hasher: RandomState,
    /// Each key's hash, and the number of its newest entry.
    index: HashTable<(u64, u64)>,
    entries: VecDeque<(Key, Value)>,
    /// Of the entries' keys. Kept apart so that forgetting need not touch old entries.
    hashes: VecDeque<u64>,
    /// The number of the oldest entry.
    start: u64,
}

impl Written {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The number that the next new entry gets.
    pub fn end(&self) -> u64 {
        self.start + self.len() as u64
    }

    pub fn get(&self, key: &Key) -> Option<&Value> {
        let hash = self.hasher.hash_one(key);
        let entry = |number: u64| &self.entries[(number - self.start) as usize];
        let (_, number) =
            self.index.find(hash, |&(known, number)| known == hash && entry(number).0 == *key)?;
        Some(&entry(*number).1)
    }

    /// Overwrites the key's entry if its number is at least `from`, or else adds one. Returns the
    /// number of the entry that it overwrote.
    pub fn set(&mut self, key: Key, value: Value, from: u64) -> Option<u64> {
        let (hash, end, start) = (self.hasher.hash_one(key), self.end(), self.start);
        let is_key = |&(known, number): &(u64, u64)| {
            known == hash && self.entries[(number - start) as usize].0 == key
        };
        match self.index.entry(hash, is_key, |(hash, _)| *hash) {
            Entry::Occupied(entry) if entry.get().1 >= from => {
                let number = entry.get().1;
                self.entries[(number - start) as usize].1 = value;
                Some(number)
            }
            entry => {
                entry.insert((hash, end));
                self.entries.push_back((key, value));
                self.hashes.push_back(hash);
                None
            }
        }
    }

    /// Forgets the entries numbered below `end`.
    pub fn forget_before(&mut self, end: u64) {
        let count = (end - self.start) as usize;
        for (number, hash) in (self.start..).zip(self.hashes.drain(..count)) {
            // It is not there if the key has a newer entry.
            if let Ok(entry) = self.index.find_entry(hash, |(_, known)| *known == number) {
                entry.remove();
            }
        }
        self.entries.drain(..count);
        self.start = end;
    }
}

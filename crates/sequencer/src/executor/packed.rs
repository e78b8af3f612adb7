//! Committed values that travel with a candidate.
//!
//! A look-up in the cache takes a lock and waits for lines that other cores own, which was a
//! quarter of the executor's time. The warmer has seen the values anyway, so it packs them.
//!
//! A packed value may be stale, and is never trusted alone. It was committed at some moment after
//! block `as_of`, so either it is still current, or a later block wrote its key. The executor made
//! all those blocks, and looks in their writes first. It uses a pack only while it still has them.

use forewarn_types::{Key, Value};

/// A longer list would cost more to search than the cache.
const KEYS_MAX: usize = 32;

#[derive(Default)]
pub struct Packed {
    as_of: u64,
    /// In the order that execution is expected to ask. `None` until a read is in.
    entries: Vec<(Key, Option<Value>)>,
}

impl Packed {
    /// `as_of` must have been applied to the cache before any of the values is read from it.
    pub fn new(as_of: u64, keys: usize) -> Self {
        Self { as_of, entries: Vec::with_capacity(keys.min(KEYS_MAX)) }
    }

    /// Adds a key, with its value or to keep its place.
    pub fn push(&mut self, key: Key, value: Option<Value>) {
        // Code is shared by a count, which would then bounce between cores.
        if self.entries.len() < KEYS_MAX && !matches!(key, Key::Code(_)) {
            self.entries.push((key, value));
        }
    }

    /// Sets a key's value, in its place if it has one.
    pub fn set(&mut self, key: &Key, value: Value) {
        match self.entries.iter_mut().find(|(known, _)| known == key) {
            Some((_, place)) => *place = Some(value),
            None => self.push(*key, Some(value)),
        }
    }

    pub fn prefetch(&self) {
        forewarn_types::prefetch(&*self.entries);
    }

    /// A reader of the values as they were packed, stale or not.
    pub fn peek(&self) -> Unpacking<'_> {
        self.open(0)
    }

    /// A reader, unless the writes of some block after `as_of` have been forgotten.
    pub(super) fn open(&self, forgotten_through: u64) -> Unpacking<'_> {
        let entries = if self.as_of >= forgotten_through { &self.entries[..] } else { &[] };
        Unpacking { entries, next: 0 }
    }
}

pub struct Unpacking<'a> {
    entries: &'a [(Key, Option<Value>)],
    next: usize,
}

impl Unpacking<'_> {
    /// Current only for a key that no remembered block has written.
    pub fn get(&mut self, key: &Key) -> Option<Value> {
        let place = (self.next..self.entries.len())
            .chain(0..self.next)
            .find(|place| self.entries[*place].0 == *key)?;
        self.next = place + 1;
        self.entries[place].1.clone()
    }
}

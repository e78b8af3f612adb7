//! Finds the keys of a transaction that has no program, a level at a time.
//!
//! A *pass* runs it under revm on the values read so far, and takes each other value to be absent.
//! So one pass shows every key that no unread value picks, however many there are.

use std::time::Duration;

use alloy_primitives::B256;
use foldhash::{HashMap, HashSet};
use forewarn_evm::{Digests, StateView, Unavailable};
use forewarn_types::{Key, Value};

use super::code::{is_code, note};
use super::{Budget, Surroundings};

pub(super) struct Pass<'a> {
    pub values: &'a mut HashMap<Key, Value>,
    pub digests: &'a mut Digests,
    pub resident: &'a dyn Fn(&Key) -> Option<Value>,
    pub surroundings: &'a dyn Surroundings,
    pub budget: Budget,
    /// Every key, in the order of first use.
    pub reads: Vec<Key>,
    pub misses: HashSet<Key>,
}

impl StateView for Pass<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.reads.push(*key);
        if let Some(value) = self.values.get(key).filter(|_| !is_code(key)) {
            return Ok(value.clone());
        }
        let value = (self.resident)(key);
        match &value {
            Some(value) => note(self.values, *key, value),
            None => drop(self.misses.insert(*key)),
        }
        Ok(value.unwrap_or_default())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        // The blocks just before the transaction's own may not exist yet.
        Ok(self.surroundings.block_hash(number).unwrap_or_default())
    }

    fn time_left(&mut self) -> Option<Duration> {
        Some(self.budget.left(self.surroundings.cpu_time()))
    }

    fn has_guessed(&self) -> bool {
        !self.misses.is_empty()
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(self.digests)
    }
}

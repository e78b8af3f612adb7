//! Finds the keys of a transaction that has no program, a level at a time.
//!
//! A *pass* runs it under revm on the values read so far, and takes each other value to be absent.
//! So one pass shows every key that no unread value picks, however many there are.

use std::time::Duration;

use alloy_primitives::{B256, KECCAK256_EMPTY};
use foldhash::{HashMap, HashSet};
use forewarn_evm::{Digests, StateView, Unavailable};
use forewarn_types::{Account, Key, Value};

use super::code::{is_code, note};
use super::{Budget, Surroundings};

/// A pass holds its code until it ends, on each of many threads. A call with more is left to a rehearsal.
const CODE_BYTES_MAX: usize = 12 << 20;

pub(crate) struct Pass<'a> {
    pub values: &'a mut HashMap<Key, Value>,
    pub digests: &'a mut Digests,
    pub resident: &'a dyn Fn(&Key) -> Option<Value>,
    pub surroundings: &'a dyn Surroundings,
    pub budget: Budget,
    /// Every key, in the order of first use.
    pub reads: Vec<Key>,
    pub misses: HashSet<Key>,
    /// revm stops at an account whose code is absent. With this, an account whose code is cold is
    /// taken to have none, so the pass goes on, at the price of a look-up for each contract.
    pub passes_cold_code: bool,
    pub code_bytes: usize,
}

impl Pass<'_> {
    fn look(&mut self, key: &Key) -> Value {
        self.reads.push(*key);
        if let Some(value) = self.values.get(key).filter(|_| !is_code(key)) {
            return value.clone();
        }
        let value = (self.resident)(key);
        match &value {
            Some(value) => note(self.values, *key, value),
            None => drop(self.misses.insert(*key)),
        }
        value.unwrap_or_default()
    }
}

impl StateView for Pass<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let value = self.look(key);
        if let Value::Code(code) = &value {
            self.code_bytes += code.len();
            return (self.code_bytes <= CODE_BYTES_MAX).then_some(value).ok_or(Unavailable);
        }
        if let Value::Account(account) = value
            && self.passes_cold_code
            && account.has_code()
            && let code = Key::Code(account.code_hash)
            && (self.resident)(&code).is_none()
        {
            self.reads.push(code);
            self.misses.insert(code);
            return Ok(Value::Account(Account { code_hash: KECCAK256_EMPTY, ..account }));
        }
        Ok(value)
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

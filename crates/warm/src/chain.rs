//! A warmer's surroundings on a real node.

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_ledger::Ledger;
use forewarn_types::{BlockEnv, Key, Value, rough_thread_cpu_time};

use crate::Surroundings;

/// The node's committed chain, and its threads' clocks.
pub struct Chain<'a> {
    pub ledger: &'a Ledger,
    /// For a follower that pretends to lag.
    pub old_state: Option<forewarn_ledger::View>,
}

impl Surroundings for Chain<'_> {
    fn env(&self) -> BlockEnv {
        // The head is never more than a second old, and a guess needs no clock that could be wrong.
        let head = self.ledger.head();
        BlockEnv {
            number: head.number() + 1,
            timestamp: head.timestamp_ms / 1000,
            rules: head.rules,
        }
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        self.ledger.block_hash(number)
    }

    fn cpu_time(&self) -> Duration {
        rough_thread_cpu_time()
    }

    fn outdated(&self, key: &Key) -> Option<Value> {
        self.old_state.as_ref()?.overwritten(key)
    }
}

//! The threads, clocks and disks that run the pipeline on a real node. They decide nothing.

mod checker;
mod faults;
mod gateway;
mod heads;
mod hinter;
mod leader;
mod pool;
mod sealer;
mod searches;
mod understudy;
mod waiting;

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_ledger::Ledger;
use forewarn_types::{BlockEnv, Key, Value, rough_thread_cpu_time};

pub use self::gateway::{Arrival, GatewayDriver, GatewayOptions, Link};
pub use self::heads::HeadQuestion;
pub use self::leader::{Cluster, LeaderDriver, LeaderOptions};
use crate::warm::Surroundings;

/// A warmer's surroundings on a real node.
struct Chain<'a> {
    ledger: &'a Ledger,
    /// For a follower that pretends to lag.
    old_state: Option<forewarn_ledger::View>,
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

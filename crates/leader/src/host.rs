//! What a leader asks of the node, the test or the simulation that runs it.

use std::time::Duration;

use alloy_primitives::B256;
use forewarn_protocol::Downward;
use forewarn_protocol::cost::Tier;
use forewarn_types::{Key, NodeId, Rules, Transaction, Value};

use crate::{Cut, Job, Premise, Task};

/// What both parts of a leader need of their surroundings.
pub trait Host {
    /// By a monotonic clock.
    fn now(&mut self) -> Duration;
    /// Whether the audit has stopped the chain.
    fn is_halted(&mut self) -> bool;
    /// Whether a batch between the two parts is to wait, as it might between threads. For the simulation.
    fn delays_batch(&mut self) -> bool {
        false
    }
}

/// Admission's surroundings. Nothing here may block.
pub trait AdmissionHost: Host {
    /// The size of the buckets that witnesses can be checked for, if any can.
    fn witness_bits(&mut self) -> Option<u8>;
    /// See [`forewarn_protocol::Wishes::horizon`].
    fn horizon(&self) -> u64 {
        u64::MAX
    }
    /// Gives tasks to a [`crate::Preparer`] of that tier, and its results to [`crate::Leader::prepared`].
    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>);
    /// Calls [`crate::rehearse`] on another thread, and then [`crate::Leader::rehearsed`].
    fn rehearse(&mut self, job: Box<Job>);
    fn members(&mut self) -> Vec<NodeId>;
    /// It may be lost.
    fn send(&mut self, to: NodeId, message: Downward);
}

/// The executor's surroundings. Only [`Self::load`] and [`Self::block_hash`] may block.
pub trait ExecutorHost: Host {
    /// Of the calling thread.
    fn cpu_time(&mut self) -> Duration;
    /// [`Host::now`], as a long run asks for it. A made-up clock must move meanwhile.
    fn now_in_run(&mut self) -> Duration {
        self.now()
    }
    /// The Unix time, if a majority of the members agree with it.
    fn unix_ms(&mut self) -> Option<u64>;
    /// Whether transactions wait to be given to [`crate::Leader::hear`].
    fn has_arrivals(&mut self) -> bool;
    /// The rules of the next block, if it has this time and they are not the genesis's.
    fn rules_at(&mut self, _time_ms: u64) -> Option<Rules> {
        None
    }
    /// Whether an operator has ordered this system transaction.
    fn is_ordered(&mut self, _system: &Transaction) -> bool {
        false
    }
    /// A key's committed value, if it is in memory.
    fn resident(&mut self, key: &Key) -> Option<Value>;
    /// The same, from the disk if need be.
    fn load(&mut self, key: &Key) -> Option<Value>;
    /// Starts reads, and later calls [`crate::Leader::loaded`] for each key, with `seen_at`.
    fn fetch(&mut self, keys: &[Key], seen_at: u64);
    /// The hash of an earlier block, which may have been cut but not yet committed.
    fn block_hash(&mut self, number: u64) -> Option<B256>;
    /// Tells a job's checker of keys that the job has read, and that its hint may not have named.
    fn foretell(&mut self, _job: &mut Job, _keys: &[Key]) {}
    /// Makes the next block and proposes it. `spent` is only to be freed, on another thread.
    fn seal(&mut self, cut: Cut, spent: Vec<Box<Job>>);
    /// Calls [`crate::Leader::confirmed`] once an entry appended after this call has committed.
    fn confirm(&mut self);
    /// Whether a second record confirms each, of which the blocks are applied. If it must read to tell,
    /// it calls [`crate::Leader::vouched`] later.
    fn vouch(&mut self, premises: Vec<Premise>) -> Option<Vec<bool>>;
}

//! What runs on top of the log: clients, each node's gateway and replica, the leader, and the
//! checkers of what clients see.

mod books;
mod gaps;
mod replica;
mod station;
mod term;
mod workload;

use std::time::Duration;

pub use books::Books;
use forewarn_leader::CAPACITY_ASSUMED;
pub use replica::Replica;
pub use station::{Memory, Station};
pub use term::Term;
pub use workload::WORKLOAD;

/// How the clients' load compares with what a leader can do.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The most nonces that a client now and then signs ahead and sends at once. At zero, clients
    /// send nothing at all.
    pub burst_max: u64,
    pub capacity_assumed: u32,
    /// What each of the leader's preparers takes in a turn.
    pub tasks_max: usize,
    /// The chance that a look at a thread's clock finds its time used up.
    pub slowness: f64,
    /// The chance that the leader refuses a message whole, as a halted one does.
    pub halts: f64,
    /// The chance that a batch between the leader's two parts waits, each time that it could pass.
    pub delays: f64,
}

impl Load {
    pub const LIGHT: Self = Self {
        burst_max: 1,
        capacity_assumed: CAPACITY_ASSUMED,
        tasks_max: usize::MAX,
        slowness: 0.0,
        halts: 0.1,
        delays: 0.0,
    };

    /// Moves a thread's CPU clock on.
    fn tick(&self, rng: &mut impl rand::RngExt) -> Duration {
        let is_slow = rng.random_bool(self.slowness);
        Duration::from_micros(if is_slow { 30_000 } else { rng.random_range(0..100) })
    }
}

/// Mistakes in the wiring around the pipeline, which the checkers must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WiringBug {
    /// A replica applies and serves blocks that are flushed but not committed.
    ReadUncommitted,
    /// A refusal waits for its basis, but not for proof that the leader still leads.
    RefuseUnconfirmed,
    /// The executor drops a block's writes before the cache has them.
    ForgetWritesEarly,
    /// A fill installs the value from when its read began, as if there were no lease.
    StaleFill,
    /// A witness is believed without comparing its sum.
    TrustWitness,
    /// A new leader passes the blocks that it inherits, as if the last had checked them.
    PassInherited,
    /// A gateway answers from a block that is committed, and has yet to pass.
    TellHeld,
    /// One in the pipeline itself.
    Pipeline(forewarn_protocol::planted::Bug),
    /// One in the log or in recovery, by its name there.
    Recovery(&'static str),
}

/// The pipeline's clock runs fast, so that holds expire within a run.
fn pipeline_time(now_ms: u64) -> Duration {
    Duration::from_millis(now_ms * 5)
}

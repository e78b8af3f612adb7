//! What runs on top of the log: clients' payments, the leader's executor, each node's replica, and
//! the checkers of what clients see.

mod books;
mod replica;
mod sequencer;
mod witnesses;
mod workload;

pub use books::Books;
pub use replica::Replica;
pub use sequencer::{Fill, Sequencer};

/// Mistakes in the wiring around the executor, which the checkers must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WiringBug {
    /// A replica applies and serves blocks that are flushed but not committed.
    ReadUncommitted,
    /// A refusal leaves as soon as it is decided.
    RefuseAtOnce,
    /// A refusal waits for its basis, but not for proof that the leader still leads.
    RefuseUnconfirmed,
    /// The executor drops a block's writes before the cache has them.
    ForgetWritesEarly,
    /// A fill installs the value from when its read began, as if there were no lease.
    StaleFill,
    /// A witness is believed without comparing its sum.
    TrustWitness,
}

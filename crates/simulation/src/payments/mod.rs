//! What runs on top of the log: clients, each node's gateway and replica, the leader, and the
//! checkers of what clients see.

mod books;
mod replica;
mod station;
mod term;
mod workload;

use std::time::Duration;

pub use books::Books;
pub use replica::Replica;
pub use station::Station;
pub use term::Term;

/// Mistakes in the wiring around the pipeline, which the checkers must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WiringBug {
    /// A replica applies and serves blocks that are flushed but not committed.
    ReadUncommitted,
    /// A refusal waits for its basis, but not for proof that the leader still leads.
    RefuseUnconfirmed,
    /// The executor drops a block's writes before the cache has them.
    ForgetWritesEarly,
    /// A preparer gets the value from before the last block, as from a fill with no lease.
    StaleFill,
    /// A preparer gets a forged value, as from a witness that is not compared with its sum.
    TrustWitness,
    /// One in the pipeline itself.
    Pipeline(forewarn_pipeline::planted::Bug),
}

/// The pipeline's clock runs fast, so that holds expire within a run.
fn pipeline_time(now_ms: u64) -> Duration {
    Duration::from_millis(now_ms * 5)
}

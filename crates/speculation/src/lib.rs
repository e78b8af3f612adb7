//! Worker threads that run transactions ahead of time, on committed state, to find the keys that
//! they touch. Followers use them to make hints, and the leader to warm what no hint covers.

mod check;
mod pool;
mod speculations;

use std::time::SystemTime;

use forewarn_ledger::Ledger;
use forewarn_types::BlockEnv;

pub use check::{Checked, check_all};
pub use pool::{Pool, Progress, Work};
pub use speculations::{Speculations, Subject, Trace};

/// A guess at the environment of the block that a transaction sent now will land in.
pub fn next_env(ledger: &Ledger) -> BlockEnv {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    BlockEnv { number: ledger.head_number() + 1, timestamp: now.as_secs() }
}

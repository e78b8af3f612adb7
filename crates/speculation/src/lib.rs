//! Worker threads that run transactions ahead of time, on committed state, to find the keys that
//! they touch. Followers use them to make hints, and the leader to warm what no hint covers.
//!
//! ```text
//! pool.rs           the threads
//! check.rs          decode, and recover the senders
//! shortcuts.rs      on a follower, choose a recipe (recipe/), stand-ins (stand_ins.rs) or real reads
//! speculations.rs   drive each run (runner.rs) through the cache and the disk
//! study.rs          run a few calls again, for the shortcuts to learn from
//! ```

mod call;
mod check;
mod pool;
mod recipe;
mod runner;
mod score;
mod shortcuts;
mod speculations;
mod stand_ins;
mod study;

use forewarn_evm::Speculator;
use forewarn_ledger::Ledger;
use forewarn_types::{BlockEnv, ChainSpec};

pub use call::Call;
pub use check::{Checked, check_all, cost_max};
pub use pool::{Pool, Progress, Work};
pub use recipe::Recipe;
pub use runner::Runner;
pub use shortcuts::{Reading, Shortcuts};
pub use speculations::{Speculations, Subject, Trace};

/// About a millisecond of ordinary execution, and a few megabytes of EVM memory.
const SPECULATION_GAS_MAX: u64 = 2_000_000;

/// For transactions whose nonce and funds are unchecked, and which may therefore never pay.
pub fn budgeted_speculator(spec: &ChainSpec) -> Speculator {
    Speculator::new(spec).with_gas_budget(SPECULATION_GAS_MAX)
}

/// A guess at the environment of the block that a transaction sent now will land in.
pub fn next_env(ledger: &Ledger) -> BlockEnv {
    // There is a block each second, so a clock that is further from the head may be wrong.
    let BlockEnv { number, timestamp } = ledger.head().env();
    let now = forewarn_types::Moment::now().wall_ms / 1000;
    BlockEnv { number: number + 1, timestamp: now.clamp(timestamp, timestamp.saturating_add(2)) }
}

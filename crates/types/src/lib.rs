//! The vocabulary that all of Forewarn's crates share. Nothing here does I/O.

pub mod alarm;
mod allowlist;
mod brief;
mod certificate;
mod chain;
mod clock;
mod cpu_time;
mod deadline;
mod entry;
mod helper;
mod hint;
mod huge_pages;
mod key_hash;
mod niceness;
mod outline;
mod prefetch;
mod refusal;
mod scarcity;
mod sip;
mod state;
mod system;
pub mod tagged;
mod threads;
mod transaction;
mod version;
pub mod wire;
mod witness;
mod witnesses;

pub use allowlist::{ALLOWLIST_ADDRESS, Right};
pub use alloy_primitives::Address;
pub use brief::{briefly, is_brief};
pub use certificate::{AUTHORITY_CERTIFICATE, NODE_CERTIFICATE, certificate_stamp};
pub use chain::{Allowed, BlockEnv, BlockSpec, ChainSpec, Fork, Rules};
pub use clock::{AgreedClock, Moment};
pub use cpu_time::{process_cpu_time, rough_thread_cpu_time, thread_cpu_time};
pub use deadline::{DEADLINE_ADDRESS, check_deadline};
pub use entry::{Entry, LogId, Member, Members, NodeId, NodeRole, Payload, Position, Register};
pub use forewarn_signatures::Proof;
pub use helper::Helper;
pub use hint::{HintFault, Warming};
pub use huge_pages::{on_huge_pages, release_words, zeroed_words};
pub use key_hash::KeyHash;
pub use niceness::Niceness;
pub use outline::Outline;
pub use prefetch::{free_unread, prefetch};
pub use refusal::Refusal;
pub use scarcity::{is_memory_scarce, set_memory_scarce};
pub use sip::{SipHashes, sip_hash};
pub use state::{Account, Key, Value, Write};
pub use system::{Predeploy, SYSTEM_ADDRESS, SystemCall};
pub use threads::start_thread;
pub use transaction::{Outcome, Senders, TRANSACTION_BYTES_MAX, TRANSACTION_GAS_MAX, Transaction};
pub use version::{Version, Versions};
pub use witness::{Bucket, Family, Testimony, Token, WITNESS_BYTES_MAX, Witness};
pub use witnesses::Witnesses;

/// Whether `FOREWARN_PLANTED_BUG` names this bug.
#[cfg(feature = "planted-bugs")]
pub fn planted(bug: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("FOREWARN_PLANTED_BUG").unwrap_or_default());
    CHOSEN.split(',').any(|it| it == bug) || PLANTED_HERE.get() == bug
}

#[cfg(not(feature = "planted-bugs"))]
#[inline]
pub fn planted(_: &str) -> bool {
    false
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    /// A bug for this thread alone, which runs a simulation.
    pub static PLANTED_HERE: std::cell::Cell<&'static str> = const { std::cell::Cell::new("") };
}

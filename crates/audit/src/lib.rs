//! Checks that committed blocks are what executing their transactions gives, and that a replica
//! holds what the blocks commit to.
//!
//! Followers apply the leader's write sets without executing, so nothing else would notice a
//! leader's mistake. [`verify`] and [`replay`] check a stopped node in full. The [`Auditor`] checks
//! this node's share of each block on a running cluster, and acts on a difference.

#![forbid(unsafe_code)]

mod error;
mod execute;
mod live;
mod offline;
mod progress;
mod suspects;

pub use error::{Error, Result};
pub use forewarn_check::Difference;
pub use live::{
    Alarm, Arrival, Auditor, Cluster, Message, add_wrong_block, inherit_retirements,
    read_wrong_block, write_wrong_block,
};
pub use offline::{
    Archived, Record, Report, Start, Stopped, check_store, clear_scratch, is_genesis_state, replay,
    scan_state, verify,
};
pub use progress::Progress;

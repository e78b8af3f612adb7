//! Runs [`forewarn_check`] on a real node.
//!
//! ```text
//! herald -- a block, as it is appended --> desk -- pieces --> workers -- a difference --> objector
//!                                           ^                   |                           |
//!                    a share to stand in for|                   | verdicts                  v
//!                                           +------ teller <----+                        dispute
//!                                                     |
//!                                  the leader's teller, with the tally --> the log
//! ```
//!
//! The teller sees to blocks that have yet to pass, for which everything waits. The objector disputes one that
//! has passed against this node's verdict.

mod desk;
mod lane;
mod last_words;
mod objector;
mod pieces;
mod stopwatch;
mod teller;
mod warming;
mod worker;

pub use self::desk::Arrival;
pub(super) use self::desk::Desk;
pub(super) use self::lane::Lane;
pub(super) use self::objector::{Objector, last_sound};
pub(super) use self::stopwatch::Lap;
pub(super) use self::teller::{Note, Teller};
pub(super) use self::worker::Worker;

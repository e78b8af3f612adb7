//! Runs [`forewarn_check`] on a real node.
//!
//! ```text
//! herald -- a block, as it is appended --> desk -- pieces --> workers -- a difference --> courier
//!                                           ^                   |                           |
//!                    a share to stand in for|                   | verdicts                  v
//!                                           +------ teller <----+                        dispute
//!                                                     |
//!                                  the leader's teller, with the tally --> the log
//! ```
//!
//! The teller sees to blocks that have yet to pass, for which everything waits. The courier sees to those
//! that are applied: it has any that had no shares checked whole, and disputes one that passed against
//! this node's verdict.

mod courier;
mod desk;
mod lane;
mod last_words;
mod pieces;
mod position;
mod stopwatch;
mod teller;
mod warming;
mod worker;

pub(super) use self::courier::Courier;
pub use self::desk::Arrival;
pub(super) use self::desk::Desk;
pub(super) use self::lane::Lane;
pub(super) use self::stopwatch::Lap;
pub(super) use self::teller::{Note, Teller};
pub(super) use self::worker::Worker;

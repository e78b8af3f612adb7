//! Runs [`forewarn_check`] on a real node.
//!
//! ```text
//! herald -- a block, as it is appended --> desk -- pieces --> workers --> the calls that wait
//!                                           ^                   |
//!                    a share to stand in for|                   | verdicts
//!                                           +----- courier <----+---> dispute
//!                                                     |
//!                                         the leader's courier, with the schedule
//! ```
//!
//! The applier never waits for a check. Only the answers to a follower's own calls do.

mod courier;
mod desk;
mod lane;
mod position;
mod unpassed;
mod worker;

pub(super) use self::courier::Courier;
pub(super) use self::desk::Desk;
pub(super) use self::lane::Lane;
pub(super) use self::worker::Worker;

//! A payment's path, from the node that a client sends it to until it is in a proposed block.
//!
//! ```text
//! any node    check      decode, recover the sender             drive/checker.rs
//!             forward    and keep until it is decided           gateway/
//!             warm       run it ahead, to make the hint         warm/
//! the leader  admit      the one overload rule                  leader/admission.rs
//!             prepare    check the signature; read its values   leader/prepare.rs, warm/
//!             execute    order and results, from memory only    leader/execute.rs
//!             seal       roots, commitment and hash; propose    drive/sealer.rs
//! any node    answer     find it in a committed block           gateway/
//! ```
//!
//! [`gateway::Gateway`], [`warm::Warmer`] and [`leader::Leader`] decide, and have no thread, clock
//! or socket. [`drive`] runs them on a real node, and the simulation runs them too.

#![forbid(unsafe_code)]
#![allow(clippy::vec_box, reason = "a job is large, and moves from queue to queue")]

pub mod cost;
pub mod drive;
pub mod gateway;
pub mod leader;
pub mod planted;
pub mod protocol;
mod room;
mod sparse;
mod stage;
#[cfg(feature = "testing")]
pub mod testing;
pub mod warm;

pub use drive::Arrival;
pub use gateway::{Answer, Batch, Committed, SubmitError};

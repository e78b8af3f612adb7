//! Files of which the device fails reads.
//!
//! Such a failure is not damage. It may pass, and it may be of storage that all nodes share, so a node
//! that gave up the file at once could be one of all that did. Nothing is given up before its
//! replacement is here, or the other nodes are seen to be sound.
//!
//! | File | Met | Repaired by |
//! |---|---|---|
//! | A segment of the log | While the log is open | [`forewarn_log::LogReader::rebuild`] |
//! | A part of the store or the genesis | At any time | [`parts`] |
//! | The log's end, its term, or a manifest | At a start | [`forewarn_recovery::Action::Blank`] |

pub mod parts;

use std::time::Duration;

pub const PATIENCE: Duration = Duration::from_millis(forewarn_recovery::PATIENCE_MS);

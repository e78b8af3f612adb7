//! Which blocks hold a transaction, a transfer, a log or a write.
//!
//! ```text
//! add -> buffer --flush--> runs --freeze--> one piece a period --> summaries of many periods
//! ```
//!
//! A [`Posting`] says that something with some tag is in some block. A *period* is a stretch of
//! blocks whose bounds follow from the committed log alone. Its *piece* has all its postings, is
//! the same bytes on every node, and is never rewritten. A *summary* says which of many periods have
//! a tag, so that a search need not ask each. All three kinds of file are [tables](table).
//!
//! Pieces leave the node with the log, and are then searched in an [`Archive`]. Only the hashes of the last
//! [`Options::hash_span`] stay, so that an unknown one costs the archive nothing.
//!
//! Everything here is made from the log or fetched from an archive, so a crash loses
//! nothing. Each file says what it covers, and there is no manifest. What is missing, damaged or of
//! another chain is made again, and until then a search that needs it fails: it never says "none".

mod archive;
mod buffer;
mod check;
mod cover;
mod filter;
mod folder;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod index;
mod leave;
mod merge;
mod open;
mod pieces;
mod posting;
mod search;
mod shards;
mod sort;
mod stored;
mod table;
#[cfg(test)]
mod tests;
mod upkeep;
mod view;

use std::io;
use std::ops::RangeInclusive;

pub use archive::{Archive, Pages};
pub use check::Check;
pub use index::{Index, Options, Period};
pub use leave::Leave;
pub use posting::{Edge, Kind, Order, Posted, Posting};
pub use search::HashSpan;
pub use stored::check_pages;
pub use upkeep::Workers;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the index of blocks {} to {} is being made again", .0.start(), .0.end())]
    Lacking(RangeInclusive<u64>),
    #[error(
        "the log's block {0} does not follow the one before, so one of its files is from another \
         time or cluster. Move this node's data aside, and start it again"
    )]
    Seam(u64),
    /// The cause may name the archive's place.
    #[error("the archive cannot give this part of history: {0}")]
    Archive(io::Error),
    /// Damage is [`forewarn_disk::Fault::Corrupt`], and names its file.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What an index is made from. It is asked only about blocks that have been added.
pub trait Chain: Send + Sync {
    /// It has only the blocks after this one. That may move either way.
    fn base(&self) -> u64;

    /// The first few of `blocks`: at least one.
    fn read(&self, blocks: RangeInclusive<u64>) -> io::Result<Vec<Posted>>;

    /// A period ends with `block` if that brings its blocks' encodings to this many bytes.
    fn period_bytes(&self, block: u64) -> u64;

    /// Sees to it that no crash takes the node back to before `block`. False if it is too soon.
    fn keep(&self, block: u64) -> io::Result<bool>;
}

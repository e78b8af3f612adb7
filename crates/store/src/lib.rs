//! Committed state, as immutable sorted runs.
//!
//! ```text
//! apply -> write buffer --flush--> run, run, run, ... (newest first) --merge--> fewer runs
//!                                   '-> parts (files, by prefix range) -> pages
//! ```
//!
//! *Entries* map each key to its value. They sort first by a *prefix*, the top 32 bits of a salted
//! hash, so every run is spread evenly over one space and can be cut anywhere in it.
//!
//! The store has no log of its own. A crash loses what was not yet saved, and leaves exactly the
//! state at the position that the manifest names; the caller applies the block log from there.
//! Every page read is checked, and a damaged one is an error, never a value.

mod annex;
mod buffer;
mod bulk;
mod checkpoint;
mod compaction;
mod crowding;
mod entries;
mod error;
mod fences;
mod filter;
mod findable;
mod flush;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod gathered;
mod graft;
mod import;
mod legacy;
mod lookups;
mod manifest;
mod merge;
mod options;
mod page;
mod prefix;
mod read;
mod rewrite;
mod run;
mod salt;
mod save;
mod scratch;
mod shared;
mod snapshot;
mod sparse;
mod store;
mod survey;
#[cfg(test)]
mod tests;
mod wear;
mod workers;

pub use annex::Tie;
pub use checkpoint::{Checkpoint, check_part};
pub use error::{Conflict, Error, Result};
pub use gathered::Gathered;
pub use graft::Graft;
pub use import::{ImportWriter, Importer};
#[cfg(any(test, feature = "testing"))]
pub use legacy::rewrite_as_legacy;
pub use lookups::{Ask, Found, Lookups};
pub use options::Options;
pub use salt::Salt;
pub use scratch::Scratch;
pub use snapshot::{NewerRun, Snapshot};
pub use sparse::Sparse;
pub use store::Store;

//! The committed chain on one node: its blocks, and its state at any of them.
//!
//! One thread calls [`Ledger::apply`] with the entries that replication delivers, which are
//! committed and durable in the local log. Any thread may read meanwhile. A block, its receipts
//! and its state become visible together, when the head moves.
//!
//! The ledger keeps nothing on disk of its own. Blocks are in the log, and the index says which hold what.
//! The newest state is in the store, and older state in the old values of later blocks' write sets. After
//! a crash it resumes from the store's last flush, and replication delivers the rest again.

#![forbid(unsafe_code)]

mod accounts;
mod archived;
mod cluster;
mod confirm;
mod doubt;
mod error;
mod events;
mod extracts;
mod find;
mod first_state;
mod folder;
mod helpers;
mod history;
mod indexing;
mod ledger;
mod logs;
mod old;
mod overlay;
mod picking;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod readers;
mod receipts;
mod recent;
mod rules;
mod statement;
mod tags;
#[cfg(feature = "testing")]
pub mod testing;
mod tie;
mod unnamed;

#[cfg(feature = "testing")]
pub use accounts::read_rows;
pub use confirm::Testimony;
pub use error::{Error, Result};
pub use events::{Event, EventRef, Offset, Selection, Stamp, for_each_event, log_matches};
#[cfg(feature = "testing")]
pub use extracts::bucket::read_bucket;
pub use folder::{Folders, create, read_genesis};
pub use forewarn_index::{
    Archive as IndexArchive, Check as IndexCheck, HashSpan, Leave, Order, Pages, Period,
};
pub use helpers::on_behalf_of;
pub use history::View;
pub use indexing::check_index;
pub use ledger::{Ledger, Options, check_parent, decode_block};
pub use logs::Candidates;
pub use overlay::Overlay;
pub use receipts::KeptReceipt;
pub use statement::{Found, Statement};
pub use tags::{Asset, Direction, TRANSFER, Tagger};
pub use tie::{check_seam_past, check_tie};

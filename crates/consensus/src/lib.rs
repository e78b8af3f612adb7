//! Raft without I/O, safe on old and empty disks. [`Core`] decides; a driver does.
//!
//! The core is deterministic: time and randomness are handed in. It knows the log's shape (term
//! runs and members) but keeps no entries.
//!
//! # The driver's contract
//!
//! One thread feeds the core inputs, then calls [`Core::tick`], then takes [`Core::output`] until
//! it is empty. Feeding all waiting inputs first merges acknowledgements and commit notices, and
//! keeps a starved thread from mistaking its own delay for its peers' silence. It ticks again by
//! [`Core::deadline_ms`] at the latest.
//!
//! - **Boot.** Everything in [`Boot`] is durable: sync the log after opening it, since a killed
//!   process leaves unsynced writes in the page cache. The log meets the disk's [`Claim`].
//! - **Writes** reach the disk in the order given, off the core's thread. A truncation is durable
//!   before any later entry is written. [`Core::flushed`] says that a write *and all before it*
//!   are durable. After a failure, either retry until it works, or stop the node: none is skipped.
//! - **Sends** go out at once, without waiting for writes: the core holds back what must wait.
//!   Messages may be lost, repeated or reordered. Those for which [`Message::is_ordered`] holds
//!   should share one connection, or entries are sent twice.
//! - **Reads** see every write handed out before them, flushed or not. Each is answered by exactly
//!   one [`Core::loaded`]: at once from memory, or later from another thread.
//! - **Events** are passed on in order, each after the entries committed before it.
//!
//! # How it differs from Raft
//!
//! - An entry commits when it is durable on a majority *that includes the leader*.
//! - A node votes only by raising its term, so the term is all that it stores.
//! - Every boot is distrusted, since an old disk looks like a clean restart. A recovering node
//!   copies the log, but counts in no quorum until a leader *admits* it and it has flushed the
//!   entry named in the admission. A leader admits a node once an entry made after that node's
//!   boot has committed without it.
//! - When too few trusted nodes are left to elect, the node with the best log holds a *muster*:
//!   an election that needs every member. Its winner admits all who took part.
//! - An addition commits only on a majority of the former members too.
//! - A removed node is told so once committed entries prove it, and takes no part ever after.

#![forbid(unsafe_code)]

/// Whether a test has planted this bug. Always false in a default build.
macro_rules! planted {
    ($config:expr, $bug:ident) => {{
        #[cfg(feature = "planted-bugs")]
        let planted = $config.bug == Some($crate::Bug::$bug);
        #[cfg(not(feature = "planted-bugs"))]
        let planted = false;
        planted
    }};
}

mod config;
mod core;
mod doubt;
mod election;
mod follower;
mod io;
mod leader;
mod leap;
mod learner;
mod membership;
mod message;
mod muster;
mod poll;
mod progress;
mod read_index;
mod removal;
mod repair;
mod shape;
mod voter;
mod writes;

pub use self::core::Core;
#[cfg(feature = "planted-bugs")]
pub use config::Bug;
pub use config::Config;
pub use doubt::Doubt;
pub use io::{
    Alarm, Boot, ChangeError, DiskReport, Event, FollowerStatus, LogWrite, Origin, Output, Role,
    Status, Wait,
};
pub use message::Message;
pub use muster::Force;
pub use repair::{Claim, Joint, Piece, Route, Run};
pub use shape::LogShape;
pub use voter::{Order, Past, Reply, Shown, Voter};

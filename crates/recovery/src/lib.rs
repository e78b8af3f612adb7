//! A node's start-up: from whatever is on its disk to a log and a store that consensus may use.
//!
//! | Layer | Does | In the simulation |
//! |---|---|---|
//! | [`Recovery`] | Decides to fetch, wait, mark, blank or give up. No I/O | The same |
//! | [`start`] | Carries out each [`Action`] on the log, through a [`Disk`](forewarn_disk::Disk) | The same |
//! | [`Host`], [`Peer`] | The clock, calls to peers, and the store's files | Modelled |
//!
//! Three rules hold throughout:
//!
//! 1. **Mark before hiding.** Before a repair can hide that the disk may have lost what it acknowledged,
//!    that is recorded durably. The node counts as emptied until it has caught up.
//! 2. **A failure proves nothing.** Nothing is given up for a fault that may pass, or for a peer that did
//!    not answer. An entry is given up only on the operator's order.
//! 3. **Every action leaves the folder fit for a new start**, so the process may end at any point.

#![forbid(unsafe_code)]

mod action;
mod archives;
mod copy;
mod failure;
mod floor;
mod history;
mod host;
mod machine;
mod record;
mod runner;
mod shared;
mod source;

pub use action::{Action, Finding, Input, LogView, PeerLog, StoreView, Survey};
pub use archives::{ARCHIVE_IDS, DonorName, archive_id, is_archive};
pub use copy::copy_log;
pub use failure::{Cause, Context, Failure, Result, disk_alarm};
pub use floor::{Headway, Needs, holds, supports};
pub use forewarn_consensus::Order;
pub use forewarn_log::Loss;
pub use history::{BackWriter, Fetched, Hole, copy_back, fetch_back, leave_hole, skip_damage};
pub use host::{Description, Distance, Host, Peer, Reach, Standing};
pub use machine::{PATIENCE_MS, Phase, RETRY_MS, Recovery, Settings, UNREADABLE_MS};
pub use record::{NodeRecord, Note, Place};
pub use runner::{Opened, Setup, start};
pub use shared::Shared;
pub use source::{CHUNK_BYTES, Source, last_released};

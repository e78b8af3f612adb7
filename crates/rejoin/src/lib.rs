//! Keeps a node's `data/` whole, with copies from its peers.
//!
//! A store's file that is damaged is unlinked, and the next start fetches whatever is missing.
//! `forewarn-recovery` decides what that is, and [`Site::recover`] gives it the sockets and the files:
//!
//! | Missing | Fetched |
//! |---|---|
//! | A part that a donor also has, as genesis parts are | That part |
//! | Any other part of the store, or its manifest | The donor's checkpoint, less the parts held here |
//! | Log entries | Those entries |
//! | Entries that no peer has any more, or all of a long log | A checkpoint and the log after it. Then, behind the node's work, what no archive holds |
//!
//! A file that cannot be read is another matter: see `unreadable.rs`.
//!
//! Each part is checked against its checksums, and a new store is scanned against its block's state
//! root before it is used. Donors are followers where possible, and send only what is committed.
//!
//! ```text
//! data/rejoin/parts/   parts gathered so far
//! data/rejoin/store/   the candidate store
//! data/damaged/        unlinked files, kept until they have been replaced
//! data/offers/         checkpoints on offer to peers
//! ```

#![forbid(unsafe_code)]

mod alarms;
mod base;
mod donor;
mod failures;
mod folder;
mod lender;
mod log;
mod mounts;
mod open;
mod pace;
mod paths;
mod pins;
mod pool;
mod protocol;
mod restore;
mod saved;
mod serve;
mod unreadable;
mod upkeep;
mod volume;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub use crate::pace::Pace;
use alloy_primitives::B256;
pub use base::Archived;
use forewarn_config::Upkeep;
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_log::Far;
use forewarn_peers::Peers;
use forewarn_recovery::Shared;
pub use forewarn_recovery::{ARCHIVE_IDS, archive_id};
use forewarn_types::NodeId;
use forewarn_types::alarm::Alarm;
pub use lender::Lender;
pub use log::linked_folder;
pub use mounts::Mounts;
use parking_lot::Mutex;
pub use paths::PathList;
pub use pins::Pins;
#[cfg(feature = "fuzzing")]
pub use protocol::decode_each;
pub use restore::{Restore, share};
pub use saved::{History, Place, Places};
pub use volume::Volume;

/// One node's data folder, and the means to fill it.
pub struct Site {
    data: PathBuf,
    folders: Folders,
    disk: Disk,
    peers: Peers,
    /// The genesis's identity.
    genesis: B256,
    upkeep: Upkeep,
    /// For the folder that `upkeep.archive` names. The log has its own, as its links may lead elsewhere.
    pub far: Arc<Far>,
    pub volume: Option<Volume>,
    /// Once the node runs.
    pub archived: OnceLock<Arc<dyn Archived>>,
    /// Why each job of upkeep failed, if it did the last time.
    failing: Mutex<BTreeMap<upkeep::Job, Alarm>>,
    pub pins: Arc<Pins>,
    /// Of the history that this node should hold. `None` until it has looked.
    has_peer_with_more: Mutex<Option<bool>>,
    is_copying_history: AtomicBool,
    /// When the last order to force a start came, and whom it does without.
    forced: Mutex<Option<(Instant, Vec<NodeId>)>>,
    pub recovery: Shared,
}

impl Site {
    pub fn new(data: &Path, disk: Disk, peers: Peers, genesis: B256, upkeep: Upkeep) -> Self {
        let (folders, far) = (Folders::new(data), Arc::default());
        Self {
            volume: upkeep.own_archive().map(|it| Volume::new(it, peers.id(), data, &disk, &far)),
            recovery: Shared::new(disk.clone(), &folders.log),
            data: data.into(),
            folders,
            disk,
            peers,
            genesis,
            upkeep,
            far,
            archived: OnceLock::new(),
            failing: Mutex::default(),
            pins: Default::default(),
            has_peer_with_more: Mutex::default(),
            is_copying_history: false.into(),
            forced: Mutex::default(),
        }
    }

    /// What keeps [`Self::recover`] from going on, if anything does.
    pub fn waiting(&self) -> Option<Alarm> {
        self.recovery.waiting()
    }

    /// If `error` is damage, discards the file, and says whether that worked.
    fn discard_damaged(&self, error: &forewarn_store::Error) -> bool {
        let forewarn_store::Error::Damaged { path, .. } = error else { return false };
        self.discard(path, error).inspect_err(|error| tracing::error!("{error}")).is_ok()
    }

    /// Unlinks a store's file wherever it is held. It needs no free space, and an open store can still
    /// read the file.
    fn discard(&self, path: &Path, damage: impl Display) -> forewarn_recovery::Result<()> {
        tracing::error!("{damage}; it will be replaced from a peer");
        // Every start sees for itself whether this one is sound, and a copy may just be writing it.
        if path == self.folders.genesis.join(folder::MANIFEST) {
            return Ok(());
        }
        keep_in(&self.set_aside(), path);
        let mut links = vec![path.to_path_buf()];
        if let Some(name) = path.file_name().filter(|&name| name != folder::MANIFEST) {
            let dirs = [&self.folders.genesis, &self.folders.store, &self.pool()];
            links.extend(dirs.map(|dir| dir.join(name)));
        }
        links.iter().try_for_each(|link| folder::remove(&self.disk, link))
    }

    fn staging(&self) -> PathBuf {
        self.data.join("rejoin")
    }

    fn pool(&self) -> PathBuf {
        self.staging().join("parts")
    }

    fn candidate(&self) -> PathBuf {
        self.staging().join("store")
    }

    fn set_aside(&self) -> PathBuf {
        self.data.join("damaged")
    }

    fn offers(&self) -> PathBuf {
        self.data.join("offers")
    }
}

/// If every node finds the same fault, this may be the last copy of the rest of the file.
fn keep_in(dir: &Path, file: &Path) {
    let kept = dir.join(file.file_name().unwrap_or_default());
    let _ = fs::create_dir_all(dir).and_then(|()| fs::hard_link(file, kept));
}

/// Logs the progress of long work now and then.
struct Report {
    work: &'static str,
    unit: &'static str,
    /// 0 if unknown.
    total: u64,
    shown: Instant,
}

impl Report {
    const INTERVAL: Duration = Duration::from_secs(5);

    fn new(work: &'static str, unit: &'static str, total: u64) -> Self {
        Self { work, unit, total, shown: Instant::now() }
    }

    fn show(&mut self, done: u64) {
        if self.shown.elapsed() >= Self::INTERVAL {
            self.shown = Instant::now();
            let Self { work, unit, total, .. } = *self;
            match total {
                0 => tracing::info!("{work}: {done} {unit}"),
                _ => tracing::info!("{work}: {done} of {} {unit}", total.max(done)),
            }
        }
    }
}

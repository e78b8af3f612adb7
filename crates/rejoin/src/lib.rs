//! Keeps a node's `data/` whole, with copies from its peers.
//!
//! There is one mechanism for an empty folder, a lost file and a flipped bit. Whatever is damaged
//! is unlinked, and [`Site::open`] fetches whatever is missing:
//!
//! | Missing | Fetched |
//! |---|---|
//! | A part that a donor also has, as genesis parts are | That part |
//! | Any other part of the store, or its manifest | The donor's checkpoint, less the parts held here |
//! | Log entries | Those entries |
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
//! data/copied          see `Opened::copied`
//! ```

#![forbid(unsafe_code)]

mod alarms;
mod archive;
mod backup;
mod donor;
mod folder;
mod lender;
mod log;
mod mend;
mod open;
mod pace;
mod pool;
mod protocol;
mod serve;
mod standing_in;
mod unreadable;
mod upkeep;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub use alarms::disk_alarm;
use alloy_primitives::B256;
pub use backup::{back_up, read_backup_log, restore};
pub use donor::DonorFailed;
use forewarn_config::Upkeep;
use forewarn_consensus::{Claim, Force};
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_log::{Far, Log, LogReader, Remains};
use forewarn_peers::Peers;
use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;
use forewarn_types::{LogId, NodeId};
pub use lender::Lender;
pub use open::Opened;
use parking_lot::Mutex;
pub use protocol::Standing;
pub use serve::Server;
pub use standing_in::OpeningLog;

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
    far: Arc<Far>,
    /// Once a copy has archived it, and so may be waiting for the archive.
    copied_log: OnceLock<LogReader>,
    /// Why each job of upkeep failed, if it did the last time.
    failing: Mutex<BTreeMap<upkeep::Job, Alarm>>,
    waiting: Mutex<Option<Alarm>>,
    /// The log's last entry, while [`Self::open`] waits.
    waits_at: Mutex<Option<LogId>>,
    /// The operator's order, and when it was last given.
    force: Mutex<Option<(Order, Instant)>>,
    /// See [`Self::claim_in_place`], and when to read it again.
    claim_in_place: Mutex<Option<((u64, Claim), Instant)>>,
    /// The disk counts as emptied, and no durable mark says so.
    is_unmarked_empty: AtomicBool,
    has_unread: AtomicBool,
    /// Remains that could not all be read, until the node has caught up.
    unread: Mutex<Option<Remains>>,
}

/// To force a start.
#[derive(Clone)]
struct Order {
    force: Force,
    /// Named as lost too, but they run.
    running: Vec<NodeId>,
}

impl Order {
    /// Whether what node `id` cannot read may be done without.
    fn names(&self, id: NodeId) -> bool {
        self.force.lost.contains(&id) || self.running.contains(&id)
    }
}

impl Site {
    pub fn new(data: &Path, disk: Disk, peers: Peers, genesis: B256, upkeep: Upkeep) -> Self {
        Self {
            data: data.into(),
            folders: Folders::new(data),
            disk,
            peers,
            genesis,
            upkeep,
            far: Arc::default(),
            copied_log: OnceLock::new(),
            failing: Mutex::default(),
            waiting: Mutex::default(),
            waits_at: Mutex::default(),
            force: Mutex::default(),
            claim_in_place: Mutex::default(),
            is_unmarked_empty: false.into(),
            has_unread: false.into(),
            unread: Mutex::default(),
        }
    }

    /// What keeps [`Self::open`] from going on, if anything does.
    pub fn waiting(&self) -> Option<Alarm> {
        let hang = || {
            let error = self.copied_log.get()?.check_archive().err()?;
            Some(alarm!(DataIncomplete, "the archive does not answer").in_full(error))
        };
        self.waiting.lock().clone().or_else(hang)
    }

    /// Where the log ended when [`Self::open`] last had to wait.
    pub fn waits_at(&self) -> Option<LogId> {
        *self.waits_at.lock()
    }

    /// See [`Opened::copied`]. True unless the folder that was opened is known to have neither mark.
    pub fn is_emptied(&self) -> bool {
        self.is_unmarked_empty.load(Ordering::SeqCst)
            || self
                .emptied_marks()
                .iter()
                .any(|mark| !matches!(self.disk.volume().exists(mark), Ok(false)))
    }

    /// Has this run count its disk as emptied until it has caught up.
    pub fn count_as_emptied(&self) {
        self.is_unmarked_empty.store(true, Ordering::SeqCst);
    }

    /// Records that the disk may lack what the node once promised, before a repair can hide that.
    fn mark_emptied(&self) -> anyhow::Result<()> {
        // An attempt that failed in its last sync has left a mark that is not durable.
        if self.is_unmarked_empty.swap(true, Ordering::SeqCst)
            || !self.disk.volume().exists(&self.copied_mark())?
        {
            self.disk.replace(self.copied_mark(), b"")?;
        }
        self.is_unmarked_empty.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Lets [`Self::open`] give up damaged entries of which none but the lost could have a copy, or the
    /// unreadable sectors of those that are named but `running`.
    pub fn force(&self, force: Force, running: Vec<NodeId>) {
        *self.force.lock() = Some((Order { force, running }, Instant::now()));
    }

    fn forced_by(&self) -> Option<Order> {
        let order = self.force.lock().clone();
        order.filter(|(_, at)| at.elapsed() < Duration::from_millis(Force::LAPSE_MS)).map(|it| it.0)
    }

    /// Records that the node has caught up, so its log is its own again.
    pub fn caught_up(&self) {
        self.is_unmarked_empty.store(false, Ordering::SeqCst);
        let removed =
            self.emptied_marks().iter().try_for_each(|mark| folder::remove(&self.disk, mark));
        let remains = self.unread.lock().take().filter(Remains::is_claim_met);
        self.note_unread(false);
        let discarded = remains.map_or(Ok(()), |mut it| it.discard());
        if let Err(error) = removed.and(discarded.map_err(Into::into)) {
            tracing::warn!("{error:#}");
        }
    }

    /// If `error` is damage, unlinks the file wherever it is held, and says whether that worked.
    /// It needs no free space, and an open store can still read the file.
    fn discard_damaged(&self, error: &forewarn_store::Error) -> bool {
        let forewarn_store::Error::Damaged { path, .. } = error else { return false };
        tracing::error!("{error}; it will be replaced from a peer");
        // Every start sees for itself whether this one is sound, and a copy may just be writing it.
        if **path == self.folders.genesis.join(folder::MANIFEST) {
            return true;
        }
        keep_in(&self.set_aside(), path);
        let mut links = vec![path.to_path_buf()];
        if let Some(name) = path.file_name().filter(|&name| name != folder::MANIFEST) {
            let dirs = [&self.folders.genesis, &self.folders.store, &self.pool()];
            links.extend(dirs.map(|dir| dir.join(name)));
        }
        let removed = links.iter().try_for_each(|link| folder::remove(&self.disk, link));
        removed.inspect_err(|error| tracing::error!("{error:#}")).is_ok()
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

    fn emptied_marks(&self) -> [PathBuf; 2] {
        [self.copied_mark(), Log::garbled_mark(&self.folders.log)]
    }

    fn copied_mark(&self) -> PathBuf {
        self.data.join("copied")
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

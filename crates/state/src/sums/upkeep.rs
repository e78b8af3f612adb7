//! Sizes the sums, completes them in the background, and saves them now and then.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_disk::Disk;
use forewarn_store::{Snapshot, Store};
use forewarn_types::{Bucket, Write, start_thread};
use metrics::gauge;
use parking_lot::Mutex;

use super::build::{Chain, Haste, RETRY_EVERY, THREADS};
use super::build::{await_applied, await_log, snapshot_for};
use super::changes::{self, Changes};
use super::growth::{Grower, Room};
use super::saved::{self, Saved};
use super::{Sums, prints_bytes, refill};
use crate::{Inner, Result};

/// Two to four entries. With twice as many, their tokens are three quarters of all that a leader receives.
pub(super) const BUCKET_BYTES_WANTED: u64 = 128;
/// Past this a witness has over a hundred tokens, and costs the leader several times a read.
const BUCKET_BYTES_MAX: u64 = 6 << 10;
/// Saved sums that need more blocks than this from the log take longer to move than to build.
const GAP_BLOCKS_MAX: u64 = 200_000;
/// For so long after a start, a read that needs the sums waits for saved ones to be moved.
const GAP_TIME: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Gives the hash and the writes of a block that the log holds. It may block. It must
/// fail for a block at which the sums were condemned, so that older saved ones cannot cross it.
pub type History = Box<dyn Fn(u64) -> io::Result<(B256, Vec<Write>)> + Send + Sync>;

/// Gives the state root of a block that the log holds. It may block.
pub type Roots = Box<dyn Fn(u64) -> io::Result<B256> + Send + Sync>;

/// What a node needs in order to check witnesses when it leads.
pub struct Witnessing {
    /// Holds this node's secret, as does a folder beside it. They must never be copied to another.
    pub file: PathBuf,
    /// The most that the sums may take out of the cache.
    pub bytes_max: usize,
    /// The fewest buckets that are wanted, however small the state: [`Self::BITS_MIN`] on a node.
    pub bits_min: u8,
    pub history: History,
    pub roots: Roots,
}

impl Witnessing {
    /// Leaves a small state room to grow, and few of its witnesses are overtaken by writes.
    pub const BITS_MIN: u8 = 18;

    /// The largest state whose witnesses are all worth making.
    pub(crate) fn state_bytes_max(&self) -> u64 {
        BUCKET_BYTES_MAX << bits_max(self.bytes_max)
    }
}

fn bits_max(bytes_max: usize) -> u8 {
    (bytes_max / size_of::<u64>()).max(1).ilog2().min(32) as u8
}

/// The buckets for a state of this size.
pub(super) fn bits(bits_min: u8, bytes_max: usize, state_bytes: u64) -> u8 {
    let wanted = (state_bytes / BUCKET_BYTES_WANTED).max(1).ilog2() as u8;
    wanted.max(bits_min).min(bits_max(bytes_max))
}

/// Whether a witness of one of these buckets is worth making.
pub(super) fn are_small_enough(state_bytes: u64, bits: u8) -> bool {
    state_bytes >> bits <= BUCKET_BYTES_MAX
}

/// Where the state at the opening comes from.
enum Opening {
    /// It may be of a later block.
    Scan(Snapshot),
    Saved(Saved),
}

/// Sums whose upkeep has not started.
pub(crate) struct Prepared {
    pub sums: Arc<Sums>,
    upkeep: Upkeep,
    opening: Opening,
}

impl Prepared {
    pub fn start(self, state: Weak<Inner<Store>>) -> io::Result<()> {
        let (mut upkeep, mut next) =
            (self.upkeep, Some((Arc::downgrade(&self.sums), self.opening)));
        let run = move || {
            while let Some((sums, opening)) = next {
                next = match upkeep.complete(&sums, opening) {
                    Ok(due) => upkeep.keep(&state, due).map(|never| match never {}),
                    // The state was closed, and the file is as good as it was.
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => None,
                    Err(error) => {
                        tracing::warn!(%error, "scanning the state for new sums");
                        thread::sleep(RETRY_EVERY);
                        upkeep.begin_again(&state)
                    }
                };
            }
        };
        thread::Builder::new().name("sums".into()).spawn(run).map(drop)
    }
}

/// Call it before anything is applied. The sums and the prints share `room_bytes` with the cache.
pub(crate) fn prepare(
    store: &Store,
    disk: Disk,
    options: Witnessing,
    room_bytes: usize,
) -> Result<Prepared> {
    let bits = bits(options.bits_min, options.bytes_max, store.entry_bytes());
    let bits_max = bits_max(options.bytes_max);
    let Witnessing { file, history, roots, bytes_max, .. } = options;
    let changes = Changes::beside(&file, disk.clone());
    let room = Room { bytes: room_bytes, sums_bytes_max: bytes_max, first_bytes: 0 };
    let (chain, opened_at) = (Arc::new(Chain { history, roots }), store.position().block);
    let mut upkeep = Upkeep { disk, changes, file, chain, room, opened_at };
    let (sums, opening) = match upkeep.load(store, bits_max) {
        Ok((sums, saved)) => {
            (Sums { due: Some(Instant::now() + GAP_TIME), ..sums }, Opening::Saved(saved))
        }
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, file = %upkeep.file.display(), "not using the saved sums");
            }
            upkeep.changes.remove_through(u64::MAX);
            let sums = Sums::new(rand::random(), store.salt(), bits, upkeep.opened_at);
            (sums, Opening::Scan(store.snapshot()?))
        }
    };
    let prints_bytes = prints_bytes(sums.bits, room_bytes);
    let sums = Arc::new(sums.with_prints(prints_bytes));
    upkeep.room.first_bytes = sums.bytes();
    refill::start(Arc::downgrade(&sums), store.snapshot()?);
    Ok(Prepared { sums, upkeep, opening })
}

/// One write a bucket. Saves and changes then add about a tenth to what the log writes.
fn between_saves(sums: &Sums) -> u64 {
    1 << sums.bits
}

fn sound(sums: &Sums) -> io::Result<()> {
    match sums.is_condemned() {
        true => Err(io::Error::other("a block had a wrong old value")),
        false => Ok(()),
    }
}

struct Upkeep {
    disk: Disk,
    file: PathBuf,
    changes: Changes,
    chain: Arc<Chain>,
    room: Room,
    /// The block from which the present sums have been given every change.
    opened_at: u64,
}

impl Upkeep {
    fn load(&self, store: &Store, bits_max: u8) -> io::Result<(Sums, Saved)> {
        // However large their buckets are, they serve until finer ones have been built.
        let (sums, saved) =
            saved::load(&self.disk, &self.file, store.salt(), 0..=bits_max, self.opened_at)?;
        let gap = saved.gap(self.opened_at);
        let mut files = self.changes.list();
        files.sort_by_key(|(_, blocks)| *blocks.start());
        let (mut next, mut lacking) = (*gap.start(), 0);
        for (_, blocks) in files {
            lacking += (*blocks.start()).min(*gap.end()).saturating_sub(next);
            next = next.max(blocks.end().saturating_add(1));
        }
        if lacking + gap.end().saturating_sub(next) > GAP_BLOCKS_MAX {
            return Err(io::Error::other("they are too old"));
        }
        saved.check((self.chain.history)(*saved.blocks().end())?.0)?;
        sums.filed_from.store(*saved.blocks().start(), Relaxed);
        Ok((sums, saved))
    }

    /// Returns the weight at which they are to be saved.
    fn complete(&self, sums: &Weak<Sums>, opening: Opening) -> io::Result<u64> {
        let (sums, started) = (sums.upgrade().ok_or(io::ErrorKind::Interrupted)?, Instant::now());
        gauge!("forewarn_witness_sums_ready").set(0);
        let scanned = matches!(opening, Opening::Scan(_));
        let unsaved = match opening {
            Opening::Scan(snapshot) => {
                self.chain.build(&sums, self.opened_at, snapshot, Haste::First).map(|()| 0)?
            }
            Opening::Saved(saved) => {
                self.await_commit(&sums, &saved).and_then(|()| self.close_gap(&sums, &saved))?
            }
        };
        if sums.mismatch().is_some() {
            self.remove_files();
        }
        sums.declare_complete();
        tracing::info!(scanned, bits = sums.bits, took = ?started.elapsed(), "ready for witnesses");
        let is_filed = !scanned && self.file.exists();
        Ok(if is_filed { between_saves(&sums).saturating_sub(unsaved) } else { 0 })
    }

    /// Until the state closes, saves the sums, first at the weight `due`, and has new ones follow them.
    fn keep(&self, state: &Weak<Inner<Store>>, mut due: u64) -> Option<Infallible> {
        let mut grower = Grower::new(state.clone(), self.chain.clone(), self.room);
        loop {
            if grower.step()? {
                due = 0;
            }
            let sums = state.upgrade()?.sums.as_ref()?.read().clone();
            gauge!("forewarn_witness_bucket_bits").set(sums.bits);
            gauge!("forewarn_witness_sums_ready").set(u8::from(sums.checks_witnesses()));
            state.upgrade()?.has_sums.store(true, Release);
            // The next start then scans, and does not meet the same block.
            if sums.is_condemned() && sums.filed_from.swap(u64::MAX, Relaxed) != u64::MAX {
                self.remove_files();
            }
            self.write_changes(&sums);
            let applied = sums.applied.lock();
            let (block, weight) = (applied.block, applied.weight);
            drop(applied);
            let floor = sums.floor.load(Relaxed);
            let is_due = weight >= due || (sums.filed_from.load(Relaxed) < floor && floor <= block);
            if is_due && sums.is_worth_saving() {
                due = weight + between_saves(&sums);
                let pace = |file: &_| saved::slowly(file).map(|()| self.write_changes(&sums));
                let hash = |block| self.hash(&sums, block);
                if let Err(error) = saved::save(&self.disk, &self.file, &sums, pace, hash) {
                    tracing::warn!(%error, file = %self.file.display(), "cannot save the sums");
                }
                // Even if that failed, or they would fill the disk.
                self.changes.remove_through(block);
                sums.filed_from.store(block, Relaxed);
            }
            drop(sums);
            thread::sleep(LOOK_EVERY);
        }
    }

    /// Puts empty sums in the place of some that could not be completed.
    fn begin_again(&mut self, state: &Weak<Inner<Store>>) -> Option<(Weak<Sums>, Opening)> {
        let inner = state.upgrade()?;
        let bits = inner.sums.as_ref()?.read().bits;
        let new = Sums::new(rand::random(), inner.store.salt(), bits, inner.store.position().block);
        let new = Arc::new(new.with_prints(prints_bytes(bits, self.room.bytes)));
        let mut sums = inner.sums.as_ref()?.write();
        self.opened_at = sums.applied.lock().block;
        new.applied.lock().block = self.opened_at;
        let (weak, old) = (Arc::downgrade(&new), std::mem::replace(&mut *sums, new));
        drop(sums);
        drop((old, inner));
        self.remove_files();
        Some((weak.clone(), Opening::Scan(snapshot_for(state, weak)?)))
    }

    /// For a file that ends at `block`. It is asked last, so that no file reaches the block that
    /// condemned the sums.
    fn hash(&self, sums: &Sums, block: u64) -> io::Result<B256> {
        sound(sums).and_then(|()| Ok((self.chain.history)(block)?.0))
    }

    fn write_changes(&self, sums: &Sums) {
        let blocks = sums.applied.lock().unwritten.take_if_full(between_saves(sums));
        let Some(blocks) = blocks.filter(|_| sums.is_worth_saving()) else {
            return;
        };
        let hash = self.hash(sums, blocks.last());
        if let Err(error) = hash.and_then(|hash| self.changes.write(sums, &blocks, hash)) {
            tracing::warn!(%error, "cannot save the changes to the sums");
        }
    }

    fn remove_files(&self) {
        let _ = std::fs::remove_file(&self.file);
        self.changes.remove_through(u64::MAX);
    }

    /// Past the store, the log may yet be replaced: a forced start gives up even committed blocks. So
    /// nothing is read from there until the sums' last block has been applied, and proves to be theirs.
    fn await_commit(&self, sums: &Arc<Sums>, saved: &Saved) -> io::Result<()> {
        let last = *saved.blocks().end();
        if last <= self.opened_at {
            return Ok(());
        }
        // Otherwise it would wait for a block that only its own clients could cause.
        await_applied(sums, last, || saved.check((self.chain.history)(last)?.0))?;
        saved.check(self.await_block(sums, last)?.0)
    }

    /// Adds each block of the gap once, from a file of changes or else from the log. Returns their weight.
    fn close_gap(&self, sums: &Arc<Sums>, saved: &Saved) -> io::Result<u64> {
        let (gap, weight) = (saved.gap(self.opened_at), AtomicU64::new(0));
        let added = Vec::from_iter(gap.clone().map(|_| AtomicBool::new(false)));
        let add = |block: u64, changes: &[(Bucket, u64)]| {
            if gap.contains(&block) && !added[(block - gap.start()) as usize].swap(true, Relaxed) {
                saved.close_gap(sums, self.opened_at, block, changes);
                weight.fetch_add(changes::weight(changes.len()), Relaxed);
            }
        };
        let mut files = self.changes.list();
        files.retain(|(_, blocks)| blocks.start() <= gap.end() && gap.start() <= blocks.end());
        let files = Mutex::new(files);
        let work = || {
            for (path, _) in std::iter::from_fn(|| files.lock().pop()) {
                if let Err(error) = self.changes.read(&path, sums, |at| self.hash(sums, at), add) {
                    tracing::warn!(%error, file = %path.display(), "using the log instead");
                }
            }
        };
        thread::scope(|scope| (0..THREADS).for_each(|_| drop(start_thread(scope, "sums", work))));
        for (block, _) in gap.clone().zip(&added).filter(|(_, added)| !added.load(Relaxed)) {
            add(block, &sums.effects(&self.await_block(sums, block)?.1).changes);
        }
        Ok(weight.into_inner())
    }

    /// Without the file, the next start scans, and does not meet the same fault.
    fn await_block(&self, sums: &Arc<Sums>, block: u64) -> io::Result<(B256, Vec<Write>)> {
        await_log(sums, block, &self.chain.history, || _ = std::fs::remove_file(&self.file))
    }
}

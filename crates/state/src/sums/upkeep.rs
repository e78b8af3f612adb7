//! Sizes the sums, completes them in the background, and saves them now and then.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_disk::Disk;
use forewarn_store::{Snapshot, Store};
use forewarn_types::{Niceness, Write};
use metrics::gauge;

use super::Sums;
use super::saved::{self, Saved};
use super::scan::scan;
use crate::Result;

/// Four to eight entries. Smaller buckets would cost memory, and save little of a witness.
const BUCKET_BYTES_WANTED: u64 = 256;
/// Past this a witness has over a hundred tokens, and costs the leader several times a read.
const BUCKET_BYTES_MAX: u64 = 6 << 10;
/// Leaves a small state room to grow to 1.6 GB, and few of its witnesses are overtaken by writes.
const BITS_WANTED_MIN: u8 = 18;
const SCAN_THREADS: usize = 4;
/// Saved sums that are further than this from the store take longer to move than to build.
const GAP_BLOCKS_MAX: u64 = 200_000;
/// Writes between saves. A save then adds about 2% to what the log has written.
const WRITES_PER_SUM_SAVED: u64 = 2;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Gives the hash and the writes of a committed block that the log holds. It may block. It must
/// fail for a block at which the sums were condemned, so that older saved ones cannot cross it.
pub type History = Box<dyn Fn(u64) -> io::Result<(B256, Vec<Write>)> + Send>;

/// What a node needs in order to check witnesses when it leads.
pub struct Witnessing {
    /// Holds this node's secret. It must never be copied to another.
    pub file: PathBuf,
    /// The most that the sums may take out of the cache.
    pub bytes_max: usize,
    pub history: History,
}

fn bits_max(bytes_max: usize) -> u8 {
    (bytes_max / size_of::<u64>()).max(1).ilog2().min(32) as u8
}

/// The buckets for a state of this size. `None` if the sums would be of no use in their memory.
pub(super) fn bits(bytes_max: usize, state_bytes: u64) -> Option<u8> {
    let wanted = (state_bytes / BUCKET_BYTES_WANTED).max(1).ilog2() as u8;
    let bits = wanted.max(BITS_WANTED_MIN).min(bits_max(bytes_max));
    are_small_enough(state_bytes, bits).then_some(bits)
}

/// Whether a witness of one of these buckets is worth making.
pub(crate) fn are_small_enough(state_bytes: u64, bits: u8) -> bool {
    state_bytes >> bits <= BUCKET_BYTES_MAX
}

/// Where the state at the opening comes from.
enum Opening {
    Scan(Snapshot),
    Saved(Saved),
}

/// Call it before anything is applied. `None` if the sums would be of no use in that memory.
pub(crate) fn start(store: &Store, disk: Disk, options: Witnessing) -> Result<Option<Arc<Sums>>> {
    let Some(bits) = bits(options.bytes_max, store.entry_bytes()) else {
        tracing::warn!("witnessed hints are off: the state is too large for their share of cache");
        return Ok(None);
    };
    let bits_max = bits_max(options.bytes_max);
    let Witnessing { file, history, .. } = options;
    let upkeep = Upkeep { disk, file, history, opened_at: store.position().block };
    let (sums, opening) = match upkeep.load(store, bits, bits_max) {
        Ok((sums, saved)) => (sums, Opening::Saved(saved)),
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, file = %upkeep.file.display(), "not using the saved sums");
            }
            let sums = Sums::new(rand::random(), store.salt(), bits, upkeep.opened_at);
            (sums, Opening::Scan(store.snapshot()?))
        }
    };
    let sums = Arc::new(sums);
    let weak = Arc::downgrade(&sums);
    thread::Builder::new().name("sums".into()).spawn(move || upkeep.run(&weak, opening))?;
    Ok(Some(sums))
}

struct Upkeep {
    disk: Disk,
    file: PathBuf,
    history: History,
    opened_at: u64,
}

impl Upkeep {
    fn load(&self, store: &Store, bits: u8, bits_max: u8) -> io::Result<(Sums, Saved)> {
        // A state that has grown only a little keeps its sums.
        let least = bits.saturating_sub(u8::from(are_small_enough(
            store.entry_bytes(),
            bits.saturating_sub(1),
        )));
        let (sums, saved) =
            saved::load(&self.disk, &self.file, store.salt(), least..=bits_max, self.opened_at)?;
        let gap = saved.gap(self.opened_at);
        if gap.end().saturating_sub(*gap.start()) > GAP_BLOCKS_MAX {
            return Err(io::Error::other("they are too old"));
        }
        if (self.history)(*saved.blocks().end())?.0 != saved.last_hash {
            return Err(io::Error::other("they are of another chain"));
        }
        Ok((sums, saved))
    }

    fn run(self, weak: &Weak<Sums>, opening: Opening) {
        let (ready, started) = (gauge!("forewarn_witness_sums_ready"), Instant::now());
        ready.set(0);
        let Some(sums) = weak.upgrade() else { return };
        let scanned = matches!(opening, Opening::Scan(_));
        let completed = match opening {
            // A node may start to lead in the middle of a burst, and then has no core to spare.
            // The scan has a thread of its own, because niceness cannot be taken back.
            Opening::Scan(snapshot) => thread::scope(|scope| {
                let scanner = scope.spawn(|| {
                    Niceness::Spare.set();
                    let scanned = scan(&[&sums], &snapshot, SCAN_THREADS, |pace| {
                        // A state that was closed should not be kept waiting for its memory.
                        if Arc::strong_count(&sums) > 1 {
                            pace.rest(sums.urgency());
                        }
                    });
                    scanned.map(|()| 0)
                });
                scanner.join().expect("a scan does not panic")
            }),
            Opening::Saved(saved) => self.close_gap(&sums, &saved),
        };
        let unsaved_writes = match completed {
            Ok(writes) => writes,
            Err(error) => return self.give_up(&error),
        };
        sums.declare_complete();
        ready.set(1);
        tracing::info!(scanned, bits = sums.bits, took = ?started.elapsed(), "ready for witnesses");
        let period = WRITES_PER_SUM_SAVED << sums.bits;
        let mut due =
            if scanned || !self.file.exists() { 0 } else { period.saturating_sub(unsaved_writes) };
        drop(sums);
        while let Some(sums) = weak.upgrade() {
            let sound = || match sums.is_condemned() {
                true => Err(io::Error::other("a block had a wrong old value")),
                false => Ok(()),
            };
            if let Err(error) = sound() {
                ready.set(0);
                return self.give_up(&error);
            }
            let writes = sums.applied.lock().writes;
            if writes >= due {
                due = writes + period;
                // Asked last, so that no save reaches past the block that condemned the sums.
                let hash = |block| sound().and_then(|()| Ok((self.history)(block)?.0));
                if let Err(error) = saved::save(&self.disk, &self.file, &sums, saved::slowly, hash)
                {
                    tracing::warn!(%error, file = %self.file.display(), "cannot save the sums");
                }
            }
            drop(sums);
            thread::sleep(LOOK_EVERY);
        }
    }

    fn give_up(&self, error: &io::Error) {
        tracing::warn!(%error, "witnessed hints are off until a restart");
        // The next start then scans, and does not meet the same block.
        let _ = std::fs::remove_file(&self.file);
    }

    /// Returns the number of writes that it took.
    fn close_gap(&self, sums: &Arc<Sums>, saved: &Saved) -> io::Result<u64> {
        saved.gap(self.opened_at).try_fold(0, |count, block| {
            let writes = self.await_writes(sums, block)?;
            saved.close_gap(sums, self.opened_at, block, &writes);
            Ok(count + writes.len() as u64)
        })
    }

    /// A damaged piece of the log is soon mended from other nodes, so it tries until the state closes.
    fn await_writes(&self, sums: &Arc<Sums>, block: u64) -> io::Result<Vec<Write>> {
        let mut read = (self.history)(block);
        if let Err(error) = &read {
            tracing::warn!(%error, block, "witnessed hints are off until it can be read, or a restart");
            let _ = std::fs::remove_file(&self.file);
        }
        while read.is_err() && Arc::strong_count(sums) > 1 {
            thread::sleep(LOOK_EVERY);
            read = (self.history)(block);
        }
        Ok(read?.1)
    }
}

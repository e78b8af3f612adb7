//! Completes a running node's sums by a scan of its store, while blocks go on being applied.
//!
//! Each wait here ends once nothing else holds the sums, since their state has then been closed or has dropped them.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use forewarn_store::{Snapshot, Store};
use forewarn_types::{Niceness, start_thread};

use super::pace::Urgency;
use super::scan::scan;
use super::upkeep::{History, Roots};
use super::{Sums, refill};
use crate::Inner;

pub(super) const THREADS: usize = 4;
pub(super) const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A block that cannot be read for so long may have been dropped from the log, and the state is scanned.
const UNREADABLE_TIME_MAX: Duration = Duration::from_secs(10);
const FIRST_THREADS_MAX: usize = 16;
const LOOK_FOR_COMMIT_EVERY: Duration = Duration::from_millis(10);

/// The node's log.
pub(super) struct Chain {
    pub history: History,
    pub roots: Roots,
}

/// Who waits for a scan.
pub(super) enum Haste<'a> {
    /// The node's clients, since it has no sums yet.
    First,
    Beside(&'a (dyn Fn() -> Urgency + Sync)),
}

impl Chain {
    /// Adds the store's state to sums that have had every block since `opened_at`. If that state is not the
    /// root's, they get a [mismatch](Sums::mismatch).
    pub fn build(
        &self,
        sums: &Arc<Sums>,
        opened_at: u64,
        snapshot: Snapshot,
        haste: Haste,
    ) -> io::Result<()> {
        let block = snapshot.position().block;
        await_applied(sums, block, || Ok(()))?;
        // The scan adds these a second time.
        for block in opened_at + 1..=block {
            let changes = sums.effects(&await_log(sums, block, &self.history, || ())?.1).changes;
            sums.add_all(&changes, |(bucket, change)| Some((bucket, change.wrapping_neg())));
        }
        let root = await_log(sums, block, &self.roots, || ())?;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let (niceness, threads) = match haste {
            Haste::First => (Niceness::Upkeep, cores.min(FIRST_THREADS_MAX)),
            // A node may start to lead in the middle of a burst, and then has no core to spare.
            Haste::Beside(_) => (Niceness::Spare, THREADS),
        };
        // The scan has a thread of its own, because niceness cannot be taken back.
        let scanned = thread::scope(|scope| {
            let scanner = start_thread(scope, "sums", || {
                let snapshot = snapshot;
                niceness.set();
                scan(&[sums], &snapshot, Some(root), threads, |pace| {
                    sums.strides.fetch_add(1, Relaxed);
                    // A state that was closed should not be kept waiting for its memory.
                    if let Haste::Beside(urgency) = haste
                        && Arc::strong_count(sums) > 1
                    {
                        pace.rest(urgency());
                    }
                })
            });
            scanner.join().expect("a scan does not panic")
        });
        let matches = scanned.map_err(io::Error::other)?;
        if !matches {
            // The root may be the wrong one, and then every node finds this. So the store is kept.
            tracing::error!(block, "this node's store does not match the state root");
            sums.mismatch.get_or_init(|| block);
        }
        Ok(())
    }
}

/// The state for the scan of `sums`, which already get every block. Their prints are filled from it too.
pub(super) fn snapshot_for(state: &Weak<Inner<Store>>, sums: Weak<Sums>) -> Option<Snapshot> {
    while sums.strong_count() > 0 {
        match { state.upgrade()?.store.snapshot() } {
            Ok(snapshot) => {
                refill::start(sums, snapshot.clone());
                return Some(snapshot);
            }
            Err(error) => tracing::debug!(%error, "cannot begin the scan yet"),
        }
        thread::sleep(RETRY_EVERY);
    }
    None
}

/// Fails once `is_coming` does, which is asked now and then.
pub(super) fn await_applied(
    sums: &Arc<Sums>,
    block: u64,
    is_coming: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut asked = Instant::now();
    while sums.applied.lock().block < block {
        if Arc::strong_count(sums) == 1 {
            return Err(io::ErrorKind::Interrupted.into());
        }
        if asked.elapsed() >= RETRY_EVERY {
            is_coming()?;
            asked = Instant::now();
        }
        thread::sleep(LOOK_FOR_COMMIT_EVERY);
    }
    Ok(())
}

/// A damaged piece of the log is soon repaired from other nodes, so it tries again. `failed` follows the first fault.
pub(super) fn await_log<T>(
    sums: &Arc<Sums>,
    block: u64,
    log: impl Fn(u64) -> io::Result<T>,
    failed: impl FnOnce(),
) -> io::Result<T> {
    let mut read = log(block);
    if let Err(error) = &read {
        tracing::warn!(%error, block, "the sums wait until it can be read");
        failed();
    }
    let began = Instant::now();
    while read.is_err() && Arc::strong_count(sums) > 1 {
        if began.elapsed() > UNREADABLE_TIME_MAX {
            return Err(io::ErrorKind::TimedOut.into());
        }
        thread::sleep(RETRY_EVERY);
        read = log(block);
    }
    read
}

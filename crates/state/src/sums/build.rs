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

use super::scan::scan;
use super::upkeep::{History, Roots};
use super::{Sums, refill};
use crate::Inner;

pub(super) const THREADS: usize = 4;
pub(super) const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A block that cannot be read for so long may have been dropped from the log, and the state is scanned.
pub(super) const UNREADABLE_TIME_MAX: Duration = Duration::from_secs(10);
const LOOK_FOR_COMMIT_EVERY: Duration = Duration::from_millis(10);

/// The node's log.
pub(super) struct Chain {
    pub history: History,
    pub roots: Roots,
}

impl Chain {
    /// Adds the store's state to sums that have had every block since `opened_at`. If that state is not the
    /// root's, they get a [mismatch](Sums::mismatch).
    pub fn build(&self, sums: &Arc<Sums>, opened_at: u64, snapshot: Snapshot) -> io::Result<()> {
        let block = snapshot.position().block;
        await_applied(sums, block)?;
        // The scan adds these a second time.
        for block in opened_at + 1..=block {
            let changes = sums.effects(&await_log(sums, block, &self.history, || ())?.1).changes;
            sums.add_all(&changes, |(bucket, change)| Some((bucket, change.wrapping_neg())));
        }
        let root = await_log(sums, block, &self.roots, || ())?;
        // A node may start to lead in the middle of a burst, and then has no core to spare.
        // The scan has a thread of its own, because niceness cannot be taken back.
        let matches = thread::scope(|scope| {
            let scanner = start_thread(scope, "sums", || {
                let snapshot = snapshot;
                Niceness::Spare.set();
                scan(&[sums], &snapshot, Some(root), THREADS, |pace| {
                    sums.strides.fetch_add(1, Relaxed);
                    // A state that was closed should not be kept waiting for its memory.
                    if Arc::strong_count(sums) > 1 {
                        pace.rest(sums.urgency());
                    }
                })
            });
            scanner.join().expect("a scan does not panic")
        })?;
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

pub(super) fn await_applied(sums: &Arc<Sums>, block: u64) -> io::Result<()> {
    while sums.applied.lock().block < block {
        if Arc::strong_count(sums) == 1 {
            return Err(io::ErrorKind::Interrupted.into());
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

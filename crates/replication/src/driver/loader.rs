//! The thread that reads old entries for followers, and what becomes of a read that fails.

use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use forewarn_types::{Entry, NodeId};
use parking_lot::MutexGuard;

use super::Driver;
use crate::Replication;

/// A follower has one at a time in each term.
const UNREAD_MAX: usize = 64;

pub struct Load {
    pub to: NodeId,
    pub first: u64,
    pub bytes_max: usize,
}

/// Entries that a follower needs, and that this node's log did not give.
#[must_use = "the follower gets nothing more until this is supplied"]
pub struct Unread {
    pub first: u64,
    pub cause: forewarn_log::Error,
    to: NodeId,
    bytes_max: usize,
}

impl Replication {
    /// From now on, reads for followers that fail come here. Each must go to [`Self::supply`].
    pub fn unread(&self) -> Receiver<Unread> {
        let (sender, unread) = mpsc::sync_channel(UNREAD_MAX);
        self.driver.state.lock().unread = Some(sender);
        unread
    }

    /// Sends those of `entries` that are this log's. With none, the read is soon made again.
    pub fn supply(&self, Unread { to, bytes_max, cause, .. }: Unread, mut entries: Vec<Entry>) {
        let mut bytes = 0;
        entries.retain(|entry| {
            let fits = bytes < bytes_max;
            bytes += entry.weight_bytes();
            fits
        });
        self.driver.step(&mut self.driver.state.lock(), |state, _| match cause {
            forewarn_log::Error::BeforeBase(_) if entries.is_empty() => state.core.trimmed(to),
            _ => state.core.loaded(to, entries),
        });
    }
}

impl Driver {
    /// Reads old entries for followers that lag, and keeps the commit mark, which must delay no
    /// thread on a receipt's path.
    pub fn run_loader(&self) {
        const MARK_INTERVAL: Duration = Duration::from_millis(100);
        /// Seldom enough that the log's own syncs hardly ever queue behind one.
        const MARK_SYNC_INTERVAL: Duration = Duration::from_secs(1);
        let mut state = self.state.lock();
        let (mut marked, mut synced, mut synced_at) = (0, 0, Instant::now());
        while !state.stopped {
            let Some(Load { to, first, bytes_max }) = state.loads.pop_front() else {
                let committed = state.core.status().committed;
                if committed > marked
                    && MutexGuard::unlocked(&mut state, || self.log.set_commit_mark(committed))
                        .is_ok()
                {
                    marked = committed;
                }
                if marked > synced && synced_at.elapsed() >= MARK_SYNC_INTERVAL {
                    synced_at = Instant::now();
                    if MutexGuard::unlocked(&mut state, || self.log.sync_commit_mark()).is_ok() {
                        synced = marked;
                    }
                }
                if state.loads.is_empty() && !state.stopped {
                    self.wake.loader.wait_for(&mut state, MARK_INTERVAL);
                }
                continue;
            };
            let entries =
                match MutexGuard::unlocked(&mut state, || self.log.entries(first, bytes_max)) {
                    Ok(entries) => entries,
                    Err(cause) => {
                        let unread = Unread { first, cause, to, bytes_max };
                        if state.unread.as_ref().is_some_and(|it| it.try_send(unread).is_ok()) {
                            continue;
                        }
                        Vec::new()
                    }
                };
            self.step(&mut state, |state, _| state.core.loaded(to, entries));
        }
    }
}

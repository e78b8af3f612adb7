//! The donor's side of a [`Peer`](crate::Peer).
//!
//! Every log may be damaged, each in another place. So a node serves its log, and what remains of it,
//! from the moment that it is open.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forewarn_block::Escrow;
use forewarn_consensus::Piece;
use forewarn_log::{Base, LogReader, Remains};
use forewarn_types::{Entry, LogId, Members, Payload, Position};
use parking_lot::RwLock;

use crate::{Description, Result};

/// Of a file or of entries, in one reply. Writing and syncing it holds a disk for milliseconds.
pub const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Source {
    pub(crate) log: LogReader,
    pub(crate) remains: Arc<RwLock<Remains>>,
    pub(crate) has_unread: Arc<AtomicBool>,
}

impl Source {
    /// Of a node whose store is not open. Any other adds what its store knows.
    pub fn describe(&self, asker_applied: u64) -> Description {
        Description {
            unapplied_bytes: self.log.bytes_after(asker_applied),
            base: self.log.base(),
            log_bytes: self.log.bytes_after(0),
            ..Description::default()
        }
    }

    /// The base for a log whose first block is to be that one, or as near as this log goes. The store has
    /// applied `applied_block`.
    pub fn base_before(&self, block: u64, applied_block: u64) -> Result<Base> {
        let (own, block) = (self.log.base(), block.saturating_sub(1).min(applied_block));
        Ok(self.log.base_at(match block > own.block {
            true => Position { index: self.log.index_of_block(block)?, block },
            false => own,
        }))
    }

    /// Where the log stood before the segment that holds `index`.
    pub fn segment_start(&self, index: u64) -> Result<Position> {
        let starts = self.log.starts();
        let start = starts.iter().rfind(|it| it.index < index);
        Ok(*start.ok_or(forewarn_log::Error::BeforeBase(starts[0]))?)
    }

    /// Some entries from `first` on, and none at the end. Only committed ones, if the caller gives the
    /// index that its store has `applied`. It must read that first: an entry that was read before it
    /// committed may since have been replaced.
    pub fn entries(&self, first: u64, applied: Option<u64>) -> Result<Vec<Entry>> {
        self.entries_within(first, applied, CHUNK_BYTES)
    }

    /// The same, until they reach `bytes_max`.
    pub fn entries_within(
        &self,
        first: u64,
        applied: Option<u64>,
        bytes_max: usize,
    ) -> Result<Vec<Entry>> {
        // The first entry is never replaced, and after a power cut a store that never flushed has not
        // applied even that: an emptied node needs it to join the election that would commit anything.
        let last = match applied.map(|it| it.max(1)) {
            // One that waits for its cluster has applied only as far as its store's last flush.
            Some(applied) if first > applied => last_released(&self.log, applied)?,
            Some(applied) => applied,
            None => u64::MAX,
        };
        let mut entries = self.log.entries(first, bytes_max)?;
        entries.retain(|entry| entry.id.index <= last);
        Ok(entries)
    }

    /// What can be read of the log, which comes first, and of its remains.
    pub fn pieces(&self) -> Vec<Piece> {
        self.remains.read().pieces()
    }

    /// Entries of one term from one of those pieces. None if the copy is unsound. A failure may pass.
    pub fn run(&self, first: LogId) -> Result<Vec<Entry>> {
        match self.remains.read().entries(first, CHUNK_BYTES) {
            Err(forewarn_log::Error::Damaged { .. }) => Ok(Vec::new()),
            entries => Ok(entries?),
        }
    }

    pub fn rosters(&self) -> Vec<Members> {
        self.log.shape().last_rosters()
    }

    /// Whether the disk has sectors that may hold more than the pieces show.
    pub fn has_unread(&self) -> bool {
        self.remains.read().has_unread() || self.has_unread.load(SeqCst)
    }
}

/// The commit mark, if the log holds that entry.
pub(crate) fn marked(log: &LogReader) -> Option<LogId> {
    log.commit_mark().filter(|&mark| log.shape().contains(mark))
}

/// The last entry that a node at `applied` could apply, by the commit mark.
pub fn last_released(log: &LogReader, applied: u64) -> Result<u64> {
    let (mut last, mut passed) = (marked(log).map_or(applied, |mark| mark.index), None);
    for index in (applied + 1..=last).rev() {
        let Some(entry) = log.entries(index, 1)?.pop() else { continue };
        passed = passed.max(Escrow::passed_by(&entry));
        match entry.payload {
            Payload::Block { number, .. } if Some(number) > passed => {
                last = if Escrow::needs_pass(&entry) { index - 1 } else { last };
            }
            Payload::Block { .. } | Payload::Withdraw { .. } => break,
            _ => {}
        }
    }
    Ok(last)
}

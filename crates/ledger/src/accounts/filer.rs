//! Keeps the tables: files new blocks, merges, drops the oldest, and with time to spare files older blocks.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_block::Block;

use super::merge::Merge;
use super::row::Row;
use super::table::{Draft, Table};
use crate::{Ledger, Stamp};

/// The tables take at most one part in so many of the space that would be free without them.
const FREE_SHARE: u64 = 4;
/// What they keep in memory. That is reached at about 10 GB, or 35 million `checkout`s.
const MEMORY_BYTES_MAX: usize = 64 << 20;
/// So many are merged at once, if none is much larger than the others.
const FAN: usize = 6;
/// One table's part of the room, so that dropping the oldest leaves most.
const TABLE_SHARE_MAX: f64 = 0.2;
/// Older blocks are filed up to here, and so the next table does not drop them at once.
const PAST_SHARE_MAX: f64 = 0.7;
/// Nor is more of the log read for that, however few transfers it has. Each block counts as at least a page.
const PAST_BYTES_MAX: u64 = 16 << 30;
const PAGE_BYTES: u64 = 4096;
/// The blocks that one step files at either end.
const STEP_BLOCKS: usize = 64;

/// Blocks that are not yet in a table.
#[derive(Default)]
struct Batch {
    blocks: Range<u64>,
    rows: Vec<Row>,
    stamps: Vec<Stamp>,
}

impl Batch {
    fn add(&mut self, block: &Block) {
        let before = self.rows.len();
        Row::all_of(block, &mut self.rows);
        self.stamps.extend((self.rows.len() > before).then(|| Stamp::from(block)));
    }

    /// Leaves it with no rows.
    fn file(&mut self, ledger: &Ledger) -> io::Result<Arc<Table>> {
        let mut stamps = std::mem::take(&mut self.stamps);
        stamps.sort_by_key(|it| it.number);
        let mut draft = draft(ledger, self.blocks.start, self.blocks.end - 1, stamps)?;
        let mut sorted = Vec::from_iter(self.rows.iter().map(|row| (row.place(), row)));
        sorted.sort_unstable_by_key(|(place, _)| *place);
        sorted.into_iter().try_for_each(|(_, row)| draft.add(row))?;
        self.rows.clear();
        draft.finish().map(Arc::new)
    }
}

fn draft(ledger: &Ledger, first: u64, last: u64, stamps: Vec<Stamp>) -> io::Result<Draft> {
    let own = &ledger.0.accounts;
    Draft::new((&own.disk, &own.path), own.serials.fetch_add(1, Relaxed), first..=last, stamps)
}

pub struct Filer {
    /// Ascending, with no gap, between the two batches.
    tables: Vec<Arc<Table>>,
    older: Batch,
    newer: Batch,
    /// The newest goes first, since it is likely to be the shortest.
    merges: Vec<Merge>,
    retired: Vec<Arc<Table>>,
    past_bytes_left: u64,
    /// The rows of a full batch.
    pub batch_rows: usize,
    pub bytes_max: u64,
}

impl Filer {
    pub fn new(ledger: &Ledger) -> Self {
        let next = ledger.head_number() + 1;
        let [older, newer] = [(); 2].map(|()| Batch { blocks: next..next, ..Batch::default() });
        let (tables, merges, retired) = Default::default();
        let (past_bytes_left, batch_rows, bytes_max) = (PAST_BYTES_MAX, 30_000, u64::MAX);
        Self { tables, older, newer, merges, retired, past_bytes_left, batch_rows, bytes_max }
    }

    /// True if there is more to do at once. After an error it is of no use.
    pub fn step(&mut self, ledger: &Ledger) -> io::Result<bool> {
        let own = &ledger.0.accounts;
        self.retired.retain_mut(|table| Arc::get_mut(table).is_none_or(Table::shrink));
        let volume = rustix::fs::statvfs(own.path.parent().expect("it is in a folder"))?;
        let bytes = self.tables.iter().chain(&self.retired).map(|it| it.bytes).sum::<u64>();
        let room = self.bytes_max.min((volume.f_bavail * volume.f_frsize + bytes) / FREE_SHARE);
        // Even an empty table has some, or nothing would be its like.
        let share = |table: &Arc<Table>| {
            let memory = table.memory_bytes() as f64 / MEMORY_BYTES_MAX as f64;
            memory.max((table.bytes + 4 * PAGE_BYTES) as f64 / room as f64)
        };
        let is_behind = self.file_newer(ledger)?;
        self.begin_merge(ledger, share)?;
        let mut is_busy = self.merge(ledger)?;
        let taken = self.tables.iter().map(share).sum::<f64>();
        if taken > 1.0 {
            let oldest = self.retired.push_mut(self.tables.remove(0));
            self.merges.retain(|merge| !merge.reads(oldest));
        }
        if taken > PAST_SHARE_MAX {
            (self.past_bytes_left, self.older) = Default::default();
        }
        if !is_busy && !is_behind && self.past_bytes_left > 0 {
            self.file_older(ledger)?;
            is_busy = true;
        }
        own.publish(&self.tables);
        Ok(is_busy || is_behind || taken > 1.0)
    }

    /// True if it is behind the head.
    fn file_newer(&mut self, ledger: &Ledger) -> io::Result<bool> {
        let (batch, head) = (&mut self.newer, ledger.head_number());
        for number in (batch.blocks.end..=head).take(STEP_BLOCKS) {
            batch.add(&*ledger.committed_block(number).map_err(io::Error::other)?);
            batch.blocks.end += 1;
            if batch.rows.len() >= self.batch_rows {
                break;
            }
        }
        let is_behind = batch.blocks.end <= head;
        let has_left_memory = |it: &Stamp| !is_behind && ledger.recent_block(it.number).is_none();
        if batch.rows.len() >= self.batch_rows || batch.stamps.first().is_some_and(has_left_memory)
        {
            self.tables.push(batch.file(ledger)?);
            batch.blocks.start = batch.blocks.end;
        }
        Ok(is_behind)
    }

    fn file_older(&mut self, ledger: &Ledger) -> io::Result<()> {
        let batch = &mut self.older;
        for _ in 0..STEP_BLOCKS {
            // The past ends where the node's own log does, since this thread has no leave for an archive.
            match batch.blocks.start.checked_sub(1).map(|it| ledger.committed_block(it)) {
                Some(Ok(block)) => {
                    batch.add(&block);
                    batch.blocks.start -= 1;
                    let bytes = PAGE_BYTES.max(block.encoded_bytes as u64);
                    self.past_bytes_left = self.past_bytes_left.saturating_sub(bytes);
                }
                _ => self.past_bytes_left = 0,
            }
            if batch.rows.len() >= self.batch_rows || self.past_bytes_left == 0 {
                if !batch.blocks.is_empty() {
                    self.tables.insert(0, batch.file(ledger)?);
                }
                batch.blocks.end = batch.blocks.start;
                break;
            }
        }
        Ok(())
    }

    fn begin_merge(
        &mut self,
        ledger: &Ledger,
        share: impl Fn(&Arc<Table>) -> f64,
    ) -> io::Result<()> {
        let is_due = |group: &&[Arc<Table>]| {
            let sum = group.iter().map(&share).sum::<f64>();
            let largest = group.iter().map(&share).fold(0.0, f64::max);
            // Tables of any sizes must not pile up, and those near the limit get no more neighbours of theirs.
            let growth = match group.len() {
                _ if sum > TABLE_SHARE_MAX / 2.0 => 1.5,
                FAN if self.tables.len() > FAN * FAN => 1.5,
                FAN => (FAN - 1) as f64,
                _ => return false,
            };
            (largest * growth..=TABLE_SHARE_MAX).contains(&sum)
                && !group.iter().any(|table| self.merges.iter().any(|it| it.reads(table)))
        };
        let mut groups = (2..=FAN).rev().flat_map(|count| self.tables.windows(count));
        if let Some(group @ [first, .., last]) = groups.find(is_due) {
            let stamps = group.iter().flat_map(|it| &it.stamps).copied().collect();
            let draft = draft(ledger, *first.blocks.start(), *last.blocks.end(), stamps)?;
            self.merges.push(Merge::new(&ledger.0.accounts.disk, group, draft)?);
        }
        Ok(())
    }

    /// False if there is none. A row is merged several times, so a step moves several batches' worth.
    fn merge(&mut self, ledger: &Ledger) -> io::Result<bool> {
        let Some(mut merge) = self.merges.pop() else { return Ok(false) };
        if merge.advance(&ledger.0.accounts.disk, FAN * self.batch_rows)? {
            let at = self.tables.iter().position(|it| merge.reads(it)).expect("they are kept");
            self.retired.extend(self.tables.extract_if(.., |it| merge.reads(it)));
            self.tables.insert(at, merge.finish()?.into());
        } else {
            self.merges.push(merge);
        }
        Ok(true)
    }
}

//! Where a segment's records are, and which of them hold the chain's blocks.

use forewarn_types::{Entry, Payload};

use super::SEGMENT_MAGIC;

#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// The start of each record, then the end of the last.
    offsets: Vec<u64>,
    /// Which records are blocks.
    blocks: Vec<u32>,
    /// Which records are withdrawals, each with the last block that it kept.
    pub(super) withdrawals: Vec<(u32, u64)>,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            offsets: vec![SEGMENT_MAGIC.len() as u64],
            blocks: Vec::new(),
            withdrawals: Vec::new(),
        }
    }
}

impl Table {
    pub fn records(&self) -> usize {
        self.offsets.len() - 1
    }

    /// The chain's last block at the segment's end, if it was `before` at its start.
    pub fn last_block(&self, before: u64) -> u64 {
        let (kept, run) = self.run_below(before, u64::MAX);
        kept.saturating_add(run.len() as u64)
    }

    /// Where the next record goes.
    pub fn end(&self) -> u64 {
        self.offsets[self.records()]
    }

    /// The record of block `number`, unless this segment withdraws it.
    pub fn record_of_block(&self, before: u64, number: u64) -> Option<usize> {
        let (kept, run) = self.run_below(before, number);
        run.get(number.checked_sub(kept + 1)? as usize).map(|&record| record as usize)
    }

    /// The last block below `number` to which the chain went back here, and the blocks since.
    fn run_below(&self, before: u64, number: u64) -> (u64, &[u32]) {
        let last = self.withdrawals.iter().rfind(|(_, kept)| *kept < number);
        let (start, kept) = last.copied().unwrap_or((0, before));
        (kept, &self.blocks[self.blocks.partition_point(|&record| record < start)..])
    }

    /// The bounds of the records from `first` on: at least one, and no more once they reach
    /// `bytes_max`.
    pub fn span(&self, first: usize, bytes_max: usize) -> &[u64] {
        let rest = &self.offsets[first..];
        let within = rest.partition_point(|offset| offset - rest[0] < bytes_max.max(1) as u64);
        &rest[..rest.len().min(within + 1)]
    }

    pub fn push(&mut self, entry: &Entry, record_bytes: usize) {
        if let Payload::Withdraw { kept } = entry.payload {
            self.withdrawals.push((self.records() as u32, kept));
        }
        self.push_length(record_bytes as u64, matches!(entry.payload, Payload::Block { .. }));
    }

    pub fn truncate(&mut self, records: usize) {
        self.offsets.truncate(records + 1);
        self.blocks.retain(|&record| (record as usize) < records);
        self.withdrawals.retain(|&(record, _)| (record as usize) < records);
    }

    /// Each record's length, and whether it is a block.
    pub(super) fn lengths(&self) -> impl Iterator<Item = (u64, bool)> {
        let bounds = (0..).zip(self.offsets.windows(2));
        bounds.map(|(record, it)| (it[1] - it[0], self.blocks.binary_search(&record).is_ok()))
    }

    pub(super) fn push_length(&mut self, record_bytes: u64, is_block: bool) {
        if is_block {
            self.blocks.push(self.records() as u32);
        }
        self.offsets.push(self.end().saturating_add(record_bytes));
    }
}

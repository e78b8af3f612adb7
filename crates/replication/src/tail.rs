//! The end of the log, in memory: every entry that is not yet durable, and the newest that are.
//! In steady state, sending and applying never read the disk.

use std::collections::VecDeque;

use forewarn_types::Entry;

/// Of durable entries: a few hundred milliseconds of the heaviest load.
const TAIL_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub struct Tail {
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Tail {
    pub fn append(&mut self, entries: &[Entry]) {
        self.bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
    }

    pub fn truncate_after(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.id.index > index) {
            self.bytes -= entry.weight_bytes();
        }
    }

    /// Forgets old entries, but none after `durable`.
    pub fn trim(&mut self, durable: u64) {
        while self.bytes > TAIL_BYTES_MAX
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.id.index <= durable)
        {
            self.bytes -= entry.weight_bytes();
        }
    }

    /// Before this index the disk has the same entries as the core.
    pub fn first(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.id.index)
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.first()?)? as usize)
    }

    /// Entries from `first` to at most `last`, and no more once they reach `bytes_max`. `None` if
    /// `first` is only on disk.
    pub fn read(&self, first: u64, last: u64, bytes_max: usize) -> Option<Vec<Entry>> {
        let skipped = first.checked_sub(self.first()?)? as usize;
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let room = bytes < bytes_max;
            bytes += entry.weight_bytes();
            room && entry.id.index <= last
        };
        Some(self.entries.iter().skip(skipped).take_while(fits).cloned().collect())
    }
}

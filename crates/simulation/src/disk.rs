//! A node's disk: what is durable, and what a crash may or may not keep.

use std::collections::VecDeque;

use forewarn_consensus::{LogShape, LogWrite, Shown};
use forewarn_types::{Entry, LogId};
use rand::RngExt;
use rand::rngs::SmallRng;

/// A disk's contents. A clone is a backup, and the default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Image {
    pub term: u64,
    pub log: Vec<Entry>,
    /// How far the state store had got when it last flushed.
    pub applied: u64,
    pub commit_mark: Option<LogId>,
    /// The sound entries of each damaged log that was set aside.
    pub remains: Vec<Vec<Entry>>,
    /// It was found empty, and its node has not caught up since.
    pub copied: bool,
}

impl Image {
    /// Loses the log's end, and any sign of it but the commit mark.
    pub fn cut_after(&mut self, index: u64) {
        self.log.truncate(index as usize);
        self.applied = self.applied.min(index);
    }

    pub fn shape(&self) -> LogShape {
        let mut shape = LogShape::default();
        self.log.iter().for_each(|entry| shape.push(entry));
        shape
    }

    pub fn shown(&self) -> Shown {
        let last = self.log.last().map(|entry| entry.id).unwrap_or_default();
        let committed = self.commit_mark.filter(|mark| self.copy_of(*mark).is_some());
        let (term, committed) = (self.term.max(last.term), committed.unwrap_or_default());
        Shown { term, last, committed, copied: self.copied, unused: self.shape().is_unused(term) }
    }

    pub fn apply(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Term(term) => self.term = *term,
            LogWrite::Copied => self.copied = true,
            LogWrite::TruncateAfter(index) => self.log.truncate(*index as usize),
            LogWrite::Append(entries) => self.log.extend_from_slice(entries),
        }
    }
}

#[derive(Default)]
pub struct Disk {
    pub durable: Image,
    /// What reads see: `durable` and then `unsynced`.
    pub written: Image,
    pub unsynced: VecDeque<(u64, LogWrite)>,
    pub stalled_until_ms: u64,
    /// Added to each flush. A term takes two.
    pub sync_ms: u64,
}

impl Disk {
    pub fn holding(image: Image) -> Self {
        Self { written: image.clone(), durable: image, ..Self::default() }
    }

    pub fn write(&mut self, ticket: u64, write: LogWrite) {
        self.written.apply(&write);
        self.unsynced.push_back((ticket, write));
    }

    /// Makes the oldest write durable if `ticket` covers it, and returns it.
    pub fn sync_one(&mut self, ticket: u64) -> Option<LogWrite> {
        let (_, write) = self.unsynced.pop_front_if(|(it, _)| *it <= ticket)?;
        self.durable.apply(&write);
        Some(write)
    }

    /// Loses some of the unsynced writes, from the newest back, and may tear the last one kept.
    pub fn cut_power(&mut self, rng: &mut SmallRng) {
        self.unsynced.truncate(rng.random_range(0..=self.unsynced.len()));
        if let Some((_, LogWrite::Append(entries))) = self.unsynced.back_mut() {
            entries.truncate(rng.random_range(0..=entries.len()));
        }
    }
}

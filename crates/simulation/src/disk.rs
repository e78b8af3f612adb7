//! A node's disk: the product's log on a simulated volume, and the writes that wait for it.

mod files;
mod image;

use std::collections::VecDeque;

use forewarn_consensus::LogWrite;
use forewarn_disk::simulated::{Memory, Snapshot};
use forewarn_log::LogWriter;
use forewarn_types::{Entry, LogId};

pub use self::files::{DATA, Files, LOG, STORE, Stored, read_store, write_store};
pub use self::image::Image;

pub struct Disk {
    pub memory: Memory,
    /// The entries that the running process has read from its log, or been told are durable there.
    pub flushed: Vec<Entry>,
    /// What its core believes: `flushed` and then `unsynced`.
    pub written: Image,
    pub unsynced: VecDeque<(u64, LogWrite)>,
    pub stalled_until_ms: u64,
    /// Added to each flush. A term takes two.
    pub sync_ms: u64,
}

impl Default for Disk {
    fn default() -> Self {
        Self::new(0, &Snapshot::default())
    }
}

impl Disk {
    pub fn new(seed: u64, data: &Snapshot) -> Self {
        let memory = Memory::new(seed);
        memory.restore(DATA.as_ref(), data);
        Self::idle(memory)
    }

    /// With no process.
    pub fn idle(memory: Memory) -> Self {
        let (flushed, written, unsynced) = Default::default();
        Self { memory, flushed, written, unsynced, stalled_until_ms: 0, sync_ms: 0 }
    }

    /// What is durable in `data/`.
    pub fn snapshot(&self) -> Snapshot {
        self.memory.snapshot(DATA.as_ref())
    }

    /// The last entry that is durable, and that no waiting write would remove.
    pub fn acknowledged(&self) -> LogId {
        let kept = self.flushed.iter().zip(&self.written.log).rfind(|(a, b)| a.id == b.id);
        kept.map_or_else(LogId::default, |(entry, _)| entry.id)
    }

    pub fn write(&mut self, ticket: u64, write: LogWrite) {
        self.written.apply(&write);
        self.unsynced.push_back((ticket, write));
    }

    /// Has the log make the oldest write, with the appends that join it, if `ticket` covers them. Returns
    /// that write and its last ticket. One that fails goes on waiting.
    pub fn sync_one(
        &mut self,
        log: &mut LogWriter,
        ticket: u64,
    ) -> forewarn_log::Result<Option<(u64, LogWrite)>> {
        let mut due = self.unsynced.iter().take_while(|(it, _)| *it <= ticket);
        let Some((mut last, mut write)) = due.next().cloned() else { return Ok(None) };
        while let (LogWrite::Append(group), Some((next, LogWrite::Append(entries)))) =
            (&mut write, due.next())
        {
            group.extend_from_slice(entries);
            last = *next;
        }
        log.apply(&write)?;
        self.unsynced.retain(|(it, _)| *it > last);
        match &write {
            LogWrite::TruncateAfter(index) => self.flushed.truncate(*index as usize),
            LogWrite::Append(entries) => self.flushed.extend_from_slice(entries),
            _ => {}
        }
        Ok(Some((last, write)))
    }
}

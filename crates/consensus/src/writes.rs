//! Writes handed to the driver, and how much of them is durable.

use std::collections::VecDeque;

/// What the disk holds once some write is flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Stored {
    pub term: u64,
    /// The disk's log equals the core's up to here.
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Writes {
    pub durable: Stored,
    flushed_ticket: u64,
    pending: VecDeque<Stored>,
    waiting_since_ms: u64,
    failed: bool,
}

impl Writes {
    pub fn new(durable: Stored) -> Self {
        Self {
            durable,
            flushed_ticket: 0,
            pending: VecDeque::new(),
            waiting_since_ms: 0,
            failed: false,
        }
    }

    /// Returns the ticket of a write that leaves `after` on the disk.
    pub fn start(&mut self, now_ms: u64, after: Stored) -> u64 {
        if self.pending.is_empty() {
            self.waiting_since_ms = now_ms;
        }
        // Entries that a truncation removes must not count when their earlier write is flushed.
        if after.index < self.pending.back().unwrap_or(&self.durable).index {
            for stored in self.pending.iter_mut().chain([&mut self.durable]) {
                stored.index = stored.index.min(after.index);
            }
        }
        self.pending.push_back(after);
        self.flushed_ticket + self.pending.len() as u64
    }

    pub fn flushed(&mut self, now_ms: u64, ticket: u64) {
        while self.flushed_ticket < ticket {
            self.durable = self.pending.pop_front().expect("a flush names a write that was issued");
            self.flushed_ticket += 1;
            self.waiting_since_ms = now_ms;
            self.failed = false;
        }
    }

    pub fn fail(&mut self) {
        self.failed = true;
    }

    pub fn is_healthy(&self, now_ms: u64, stall_ms: u64) -> bool {
        !self.failed && (self.pending.is_empty() || now_ms < self.waiting_since_ms + stall_ms)
    }
}

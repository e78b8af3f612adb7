//! Messages that are kept for a short while, in case they are wanted.

use std::collections::VecDeque;

use bytes::Bytes;

use super::KEPT_BYTES_MAX;

const KEPT_US: u64 = 1_000_000;
const KEPT_MAX: usize = 4096;

/// Each message has an id and a note. When it is full, the oldest go.
#[derive(Default)]
pub struct Recent<T> {
    kept: VecDeque<Kept<T>>,
    bytes: usize,
}

struct Kept<T> {
    at_us: u64,
    id: u64,
    note: T,
    message: Bytes,
}

impl<T> Recent<T> {
    pub fn push(&mut self, now_us: u64, id: u64, note: T, message: Bytes) {
        self.expire(now_us);
        while self.bytes > KEPT_BYTES_MAX || self.kept.len() >= KEPT_MAX {
            self.remove(0);
        }
        self.bytes += message.len();
        self.kept.push_back(Kept { at_us: now_us, id, note, message });
    }

    pub fn get(&self, id: u64) -> Option<&T> {
        self.kept.iter().rfind(|kept| kept.id == id).map(|kept| &kept.note)
    }

    pub fn take(&mut self, id: u64) -> Option<(T, Bytes)> {
        self.remove(self.kept.iter().position(|kept| kept.id == id)?)
    }

    pub fn expire(&mut self, now_us: u64) {
        while self.kept.front().is_some_and(|kept| now_us >= kept.at_us + KEPT_US) {
            self.remove(0);
        }
    }

    /// When all will have expired. Until then, each new message clears out the old.
    pub fn deadline_us(&self) -> u64 {
        self.kept.back().map_or(u64::MAX, |kept| kept.at_us + KEPT_US)
    }

    fn remove(&mut self, at: usize) -> Option<(T, Bytes)> {
        let Kept { note, message, .. } = self.kept.remove(at)?;
        self.bytes -= message.len();
        Some((note, message))
    }
}

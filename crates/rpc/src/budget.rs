//! Bounds the bytes that all connections hold together. Per-request limits alone would allow
//! thousands of connections times megabytes each.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::limits::{BUFFERED_BYTES_MAX, UNCOUNTED_BYTES_MAX};

#[derive(Default)]
pub(crate) struct Budget {
    used: Arc<AtomicUsize>,
}

impl Budget {
    pub fn hold(&self) -> Hold {
        Hold { used: self.used.clone(), bytes: 0 }
    }
}

/// One request's share of a [`Budget`], given back when dropped.
pub(crate) struct Hold {
    used: Arc<AtomicUsize>,
    bytes: usize,
}

fn counted(bytes: usize) -> usize {
    bytes.saturating_sub(UNCOUNTED_BYTES_MAX)
}

impl Hold {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// False, and no change, if the budget has no room.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let more = counted(self.bytes + bytes) - counted(self.bytes);
        let add = |used| Some(used + more).filter(|&sum| sum <= BUFFERED_BYTES_MAX);
        let fits = more == 0 || self.used.fetch_update(Relaxed, Relaxed, add).is_ok();
        if fits {
            self.bytes += bytes;
        }
        fits
    }

    /// Keeps the share until the last of `buffer` has been used.
    pub fn attach(self, buffer: Vec<u8>) -> Bytes {
        if counted(self.bytes) == 0 {
            return buffer.into();
        }
        Bytes::from_owner(Held { buffer, _hold: self })
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.used.fetch_sub(counted(self.bytes), Relaxed);
    }
}

struct Held {
    buffer: Vec<u8>,
    _hold: Hold,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_budget_still_admits_small_requests_and_empties_with_its_buffers() {
        let budget = Budget::default();
        let mut large = budget.hold();
        assert!(large.grow(BUFFERED_BYTES_MAX + UNCOUNTED_BYTES_MAX));
        let buffer = large.attach(Vec::new());
        assert!(budget.hold().grow(UNCOUNTED_BYTES_MAX));
        assert!(!budget.hold().grow(UNCOUNTED_BYTES_MAX + 1));
        drop(buffer);
        assert!(budget.hold().grow(BUFFERED_BYTES_MAX));
    }
}

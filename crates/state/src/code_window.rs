//! How many codes may be on their way from the disk. One call can want 170 MB of them, and a node has dozens of
//! readers. So each has a few places of its own, and they share the rest.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// No reader waits for another's.
const OWN: usize = 8;
/// 3 MiB of the largest.
const EACH_MAX: usize = 128;
/// Readers that look at the same moment can pass it.
const ALL_MAX: usize = 256;

/// One reader's.
#[derive(Default)]
pub(crate) struct CodeWindow {
    own: usize,
    all: Arc<AtomicUsize>,
}

impl CodeWindow {
    pub fn another(&self) -> Self {
        Self { own: 0, all: self.all.clone() }
    }

    #[inline]
    pub fn room(&self) -> usize {
        let shared = ALL_MAX.saturating_sub(self.all.load(Relaxed)).min(EACH_MAX - self.own);
        shared.max(OWN.saturating_sub(self.own))
    }

    #[inline]
    pub fn start(&mut self, count: usize) {
        if count > 0 {
            self.own += count;
            self.all.fetch_add(count, Relaxed);
        }
    }

    #[inline]
    pub fn end(&mut self, count: usize) {
        if count > 0 {
            self.own -= count;
            self.all.fetch_sub(count, Relaxed);
        }
    }
}

impl Drop for CodeWindow {
    fn drop(&mut self) {
        self.end(self.own);
    }
}

//! Says of most keys that no recent block wrote them, so that a check need not search each of those blocks.
//! Otherwise a check would cost more the longer blocks take to pass, and so make them take longer still.
//!
//! A window numbers the blocks that it takes, rivals included, so an ancestor's *stamp* is below its
//! descendants'. A table has, for each hash of a key, the stamp of the last block that wrote such a key.
//! A collision, a later block or a stamp that has wrapped round only causes a search.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use forewarn_types::prefetch;

/// 1 MiB. At 120,000 payments a second, 40 ms of writes cover an eighth.
const SLOTS: usize = 1 << 18;

#[derive(Clone, Copy, Default)]
pub(crate) struct Stamp(u32);

impl Stamp {
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    #[inline]
    pub fn is_before(self, other: Self) -> bool {
        other.0.wrapping_sub(self.0).cast_signed() > 0
    }
}

/// One thread at a time writes, and hands a block to others only afterwards.
pub(crate) struct Stamps(Box<[AtomicU32]>);

impl Stamps {
    pub fn new() -> Self {
        Self(std::iter::repeat_with(AtomicU32::default).take(SLOTS).collect())
    }

    #[inline]
    fn slot(&self, hash: u64) -> &AtomicU32 {
        &self.0[(hash >> 32) as usize % SLOTS]
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.slot(hash));
    }

    #[inline]
    pub fn get(&self, hash: u64) -> Stamp {
        Stamp(self.slot(hash).load(Relaxed))
    }

    /// Returns what each had before.
    pub fn put(&self, hashes: &[u64], stamp: Stamp) -> Vec<Stamp> {
        let earlier = hashes.iter().map(|hash| self.get(*hash)).collect();
        hashes.iter().for_each(|hash| self.slot(*hash).store(stamp.0, Relaxed));
        earlier
    }
}

#[test]
fn stamps_keep_their_order_as_they_wrap_round() {
    let last = Stamp(u32::MAX);
    assert!(last.is_before(last.next()) && !last.next().is_before(last) && !last.is_before(last));
}

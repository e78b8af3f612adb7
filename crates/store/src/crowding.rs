//! What the runs cost witnesses, and which merge that pays for.
//!
//! A key takes one read however many runs there are, but its bucket takes one from each run that has
//! some of it from before the horizon. Merges by size alone let those reads grow with the chain's age, until the disk has no
//! room for them. So while the disk is filling, each run is charged for the reads that it adds, and
//! runs are merged once those have cost more than rewriting them would.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::page::BLOCK_BYTES;
use crate::run::Run;

/// Well below the load at which witnesses are withheld, since a merge takes time. An idler disk
/// can afford the reads, and is spared the merges.
const LOAD_MIN: f32 = 0.3;
/// One bucket in so many is counted, so that readers seldom meet at the lock.
const SAMPLE: u64 = 64;
/// From here on, a read counts for more than its CPU, since the disk is running out of them.
const LOAD_SCARCE: f32 = 0.62;
const SCARCE_PRICE: u64 = 16;
/// Merging a page of the newer runs takes about as much of the processor as this many reads. Copying one
/// of the oldest takes as much as one.
const READS_PER_NEWER_PAGE: u64 = 3;

/// By each run's id, the reads of it for buckets that a newer run has some of too.
#[derive(Default)]
pub struct Crowding(Mutex<HashMap<u64, Spent>>);

#[derive(Default)]
struct Spent {
    reads: u64,
    /// The same, with those of a nearly full disk at their price.
    priced: u64,
}

impl Crowding {
    /// `holders` are the ids of the runs that the bucket of `place` is in, newest first.
    #[inline]
    pub fn charge(&self, load: f32, place: u64, holders: impl Iterator<Item = u64>) {
        if load >= LOAD_MIN && place.is_multiple_of(SAMPLE) {
            let mut reads = self.0.lock();
            let price = if load < LOAD_SCARCE { 1 } else { SCARCE_PRICE };
            holders.skip(1).for_each(|id| {
                let spent = reads.entry(id).or_default();
                (spent.reads, spent.priced) = (spent.reads + SAMPLE, spent.priced + SAMPLE * price);
            });
        }
    }

    /// The oldest stretch of at most `width_max` runs whose merge has been paid for. `sizes` are
    /// those of the first `runs`, with `None` for one that is being merged.
    pub fn choose(
        &self,
        runs: &[Run],
        sizes: &[Option<u64>],
        width_max: usize,
        may_start: impl Fn(u64) -> bool,
    ) -> Option<Range<usize>> {
        let mut reads = self.0.lock();
        reads.retain(|id, _| runs.iter().any(|run| run.id == *id));
        (2..=sizes.len()).rev().find_map(|end| {
            let free = sizes[..end].iter().rev().take(width_max).map_while(|size| *size);
            let (start, bytes) = (end - free.clone().count(), free.sum::<u64>());
            let older = runs[start..end].iter().skip(1);
            let spent = older.filter_map(|run| reads.get(&run.id));
            // Only the oldest is worth hurrying. Any other merge leaves a second read, and takes recent
            // writes back over the horizon.
            let pages = match end == runs.len() {
                true => spent.map(|it| it.priced).sum(),
                false => spent.map(|it| it.reads).sum::<u64>() / READS_PER_NEWER_PAGE,
            };
            let is_paid = pages > bytes / BLOCK_BYTES as u64;
            (is_paid && may_start(bytes)).then_some(start..end)
        })
    }
}

//! The newest postings, in the order added: a hash table of fixed size whose chains run from the
//! newest posting back. One thread writes while any number read, and neither waits for the other, so
//! a reader that loses its core cannot hold up the applier.

#[cfg(test)]
mod races;

use std::iter;
#[cfg(not(test))]
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use forewarn_types::{on_huge_pages, prefetch};

#[cfg(test)]
use self::races::Link as AtomicU32;
use crate::posting::pile;
use crate::sort::{BATCH, Sorter, deal, for_each_pile};
use crate::{Kind, Posted, Posting};

/// A slot, and a quarter of a chain's head.
pub const POSTING_BYTES: usize = 17;
/// Heads whose misses of the processor's cache overlap. With a whole block's, the first are gone again.
const GROUP: usize = 128;

pub struct Buffer {
    /// Its blocks follow this one.
    after: u64,
    /// A link is one more than its slot's index, and 0 ends a chain.
    heads: Box<[AtomicU32]>,
    /// A tag; then its block less `after`, above the next link.
    slots: Box<[[AtomicU64; 2]]>,
    filled: AtomicUsize,
}

impl Buffer {
    pub fn new(after: u64, capacity: usize) -> Self {
        // SAFETY: zero is a valid atomic integer. The kernel zeroes large allocations lazily, so
        // the cost is spread over the buffer's life instead of pausing one block.
        let slots = unsafe { Box::<[[AtomicU64; 2]]>::new_zeroed_slice(capacity).assume_init() };
        let heads = on_huge_pages(capacity / 4 + 1, || AtomicU32::new(0));
        Self { after, heads, slots, filled: AtomicUsize::new(0) }
    }

    pub fn reused(mut self, after: u64) -> Self {
        self.heads.fill_with(|| AtomicU32::new(0));
        Self { after, filled: AtomicUsize::new(0), ..self }
    }

    pub fn capacity(&self) -> usize {
        self.slots.len()
    }

    pub fn has_room(&self, postings: usize) -> bool {
        self.filled.load(Relaxed) + postings <= self.slots.len()
    }

    #[inline]
    fn head(&self, tag: u64) -> &AtomicU32 {
        &self.heads[(((spread(tag) >> 32) * self.heads.len() as u64) >> 32) as usize]
    }

    /// For one thread at a time.
    pub fn insert(&self, block: &Posted) {
        let start = self.filled.load(Relaxed);
        let (mut filled, step) = (start, (block.edge.block - self.after) << 32);
        for tags in iter::once(&block.own_tags()[..]).chain(block.tags.chunks(GROUP)) {
            tags.iter().for_each(|tag| prefetch(self.head(*tag)));
            for &tag in tags {
                let head = self.head(tag);
                let next = head.load(Relaxed);
                // A popular topic may come once for each of a block's transactions.
                if next as usize <= start || self.slots[next as usize - 1][0].load(Relaxed) != tag {
                    self.slots[filled][0].store(tag, Relaxed);
                    self.slots[filled][1].store(step | u64::from(next), Relaxed);
                    filled += 1;
                    head.store(filled as u32, Release);
                }
            }
        }
        self.filled.store(filled, Release);
    }

    /// The tag's blocks, descending and perhaps repeated.
    pub fn blocks(&self, tag: u64) -> impl Iterator<Item = u64> {
        let slot = |link: u32| (link as usize).checked_sub(1);
        let next = move |&at: &usize| slot(self.slots[at][1].load(Relaxed) as u32);
        let chain = iter::successors(slot(self.head(tag).load(Acquire)), next);
        chain.map(|at| self.posting(at)).filter(move |it| it.tag == tag).map(|it| it.at)
    }

    /// Ascending and distinct.
    pub fn sorted(&self) -> Vec<Posting> {
        let postings = (0..self.filled.load(Acquire)).map(|at| self.posting(at));
        // No kind has much over half of them.
        let bits = (postings.len() / BATCH + 1).ilog2().min(13);
        let (mut ends, mut sorted, mut sorter) = (Vec::new(), Vec::new(), Sorter::default());
        let piles = (Kind::Key as usize + 1) << bits;
        deal(postings, (piles, |tag| pile(tag, bits)), &mut ends, &mut sorted);
        for_each_pile(&ends, &mut sorted, |pile| pile.copy_from_slice(sorter.by_tag(pile)));
        sorted.dedup();
        sorted
    }

    #[inline]
    fn posting(&self, at: usize) -> Posting {
        let [tag, rest] = &self.slots[at];
        Posting { tag: tag.load(Relaxed), at: self.after + (rest.load(Relaxed) >> 32) }
    }
}

/// Its high bits depend on all of the tag's.
#[inline]
pub fn spread(tag: u64) -> u64 {
    tag.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

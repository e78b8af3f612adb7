//! Buffered postings, in the order applied. Each chain runs from its newest posting back.

use std::iter;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

use super::{Heads, prefetch};
use crate::Posting;
use crate::table::prefix;

/// A tag, a block and a link.
pub const POSTING_BYTES: usize = 20;

pub struct PostingBuffer {
    heads: Heads,
    postings: Box<[[AtomicU64; 2]]>,
    /// What follows each posting in its chain. A link is one more than its posting's index.
    links: Box<[AtomicU32]>,
    filled: AtomicUsize,
}

impl PostingBuffer {
    pub fn new(capacity: usize) -> Self {
        // SAFETY: zero is a valid atomic integer. The kernel zeroes large allocations lazily, so
        // the cost is spread over the buffer's life instead of pausing one `apply`.
        let (postings, links) = unsafe {
            let postings = Box::<[[AtomicU64; 2]]>::new_zeroed_slice(capacity).assume_init();
            (postings, Box::<[AtomicU32]>::new_zeroed_slice(capacity).assume_init())
        };
        Self { heads: Heads::new(capacity / 4), postings, links, filled: AtomicUsize::new(0) }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.heads.0) + self.postings.len() * POSTING_BYTES
    }

    pub fn clear(&mut self) {
        self.heads.clear();
        *self.filled.get_mut() = 0;
    }

    pub fn has_room(&self, count: usize) -> bool {
        self.filled.load(Relaxed) + count <= self.postings.len()
    }

    /// For one thread at a time.
    pub fn insert(&self, postings: &[Posting]) {
        let mut filled = self.filled.load(Relaxed);
        postings.iter().for_each(|posting| prefetch(self.heads.of(prefix(posting.tag))));
        let block_start = filled;
        for &posting in postings {
            let head = self.heads.of(prefix(posting.tag));
            let next = head.load(Relaxed);
            // A popular topic may come once for each of a block's transactions.
            if next as usize > block_start && self.posting(next as usize - 1) == posting {
                continue;
            }
            self.postings[filled][0].store(posting.tag, Relaxed);
            self.postings[filled][1].store(posting.block, Relaxed);
            self.links[filled].store(next, Relaxed);
            filled += 1;
            head.store(filled as u32, Release);
        }
        self.filled.store(filled, Release);
    }

    /// The tag's blocks, in no order and perhaps repeated.
    pub fn blocks(&self, tag: u64) -> impl Iterator<Item = u64> {
        let follow = |link: &AtomicU32| (link.load(Acquire) as usize).checked_sub(1);
        let first = follow(self.heads.of(prefix(tag)));
        let chain = iter::successors(first, move |&at| follow(&self.links[at]));
        chain.map(|at| self.posting(at)).filter(move |it| it.tag == tag).map(|it| it.block)
    }

    /// Ascending and distinct.
    pub fn sorted(&self) -> Vec<Posting> {
        // One wide integer sorts without the branches of a two-field comparison.
        let join = |Posting { tag, block }| u128::from(tag) << 64 | u128::from(block);
        let postings = (0..self.filled.load(Acquire)).map(|at| self.posting(at));
        let mut joined: Vec<_> = postings.map(join).collect();
        joined.sort_unstable();
        joined.dedup();
        joined
            .into_iter()
            .map(|both| Posting { tag: (both >> 64) as u64, block: both as u64 })
            .collect()
    }

    #[inline]
    fn posting(&self, at: usize) -> Posting {
        let [tag, block] = &self.postings[at];
        Posting { tag: tag.load(Relaxed), block: block.load(Relaxed) }
    }
}

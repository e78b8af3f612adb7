//! Buffered postings, in the order applied. Each chain runs from its newest posting back.

use std::iter;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use forewarn_types::prefetch;

use super::{Heads, Link};
use crate::Posting;
use crate::table::prefix;

/// A tag, a block and a link.
pub const POSTING_BYTES: usize = 20;

pub struct PostingBuffer {
    heads: Heads,
    postings: Box<[[AtomicU64; 2]]>,
    /// What follows each posting in its chain. A link is one more than its posting's index.
    links: Box<[Link]>,
    filled: AtomicUsize,
}

impl PostingBuffer {
    pub fn new(capacity: usize) -> Self {
        // SAFETY: zero is a valid atomic integer. The kernel zeroes large allocations lazily, so
        // the cost is spread over the buffer's life instead of pausing one `apply`.
        let (postings, links) = unsafe {
            let postings = Box::<[[AtomicU64; 2]]>::new_zeroed_slice(capacity).assume_init();
            (postings, Box::<[Link]>::new_zeroed_slice(capacity).assume_init())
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
        let follow = |link: &Link| (link.load(Acquire) as usize).checked_sub(1);
        let first = follow(self.heads.of(prefix(tag)));
        let chain = iter::successors(first, move |&at| follow(&self.links[at]));
        chain.map(|at| self.posting(at)).filter(move |it| it.tag == tag).map(|it| it.block)
    }

    /// Ascending and distinct.
    pub fn sorted(&self) -> Vec<Posting> {
        // Tags are uniform, so their top bits nearly sort them: first into piles that fit the
        // processor's cache, then each pile into a few postings that are left to compare.
        let postings = (0..self.filled.load(Acquire)).map(|at| self.posting(at));
        let mut sorted = vec![Posting::default(); postings.len()];
        let (mut start, mut pile) = (0, Vec::new());
        for end in deal::<256>(postings, &mut sorted, 56) {
            let sorted = &mut sorted[start..end];
            sorted.clone_into(&mut pile);
            deal::<4096>(pile.iter().copied(), sorted, 44);
            sorted.chunk_by_mut(|a, b| a.tag >> 44 == b.tag >> 44).for_each(<[_]>::sort_unstable);
            start = end;
        }
        sorted.dedup();
        sorted
    }

    #[inline]
    fn posting(&self, at: usize) -> Posting {
        let [tag, block] = &self.postings[at];
        Posting { tag: tag.load(Relaxed), block: block.load(Relaxed) }
    }
}

/// Orders `postings` into `out` by the bits of their tags from `shift` up, and says where each pile
/// ends.
fn deal<const PILES: usize>(
    postings: impl Iterator<Item = Posting> + Clone,
    out: &mut [Posting],
    shift: u32,
) -> [usize; PILES] {
    let pile = |posting: &Posting| (posting.tag >> shift) as usize % PILES;
    let mut next = [0; PILES];
    postings.clone().for_each(|posting| next[pile(&posting)] += 1);
    next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for posting in postings {
        out[next[pile(&posting)]] = posting;
        next[pile(&posting)] += 1;
    }
    next
}

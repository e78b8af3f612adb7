//! The write buffer: what has been applied since the last flush.
//!
//! Both halves are hash tables of fixed size over memory that is only ever appended to. One thread
//! writes while any number read, and neither waits for the other, so a reader that loses its core
//! cannot hold up the applier.

mod entries;
mod postings;
#[cfg(test)]
mod races;

#[cfg(not(test))]
use std::sync::atomic::AtomicU32 as Link;

pub use entries::{Batch, EntryBuffer};
use forewarn_types::on_huge_pages;
pub use postings::PostingBuffer;

#[cfg(test)]
use self::races::Link;
use crate::Posting;
use crate::options::Budget;

pub struct Buffer {
    pub entries: EntryBuffer,
    pub postings: PostingBuffer,
}

impl Buffer {
    /// A buffer with room for this block at least.
    pub fn new(budget: &Budget, batch: &Batch, postings: usize) -> Self {
        // Every node applies the same blocks, so equal buffers would make all flush at once.
        let bytes = rand::random_range(budget.buffer_bytes() / 4 * 3..=budget.buffer_bytes());
        Self {
            entries: EntryBuffer::new((bytes / 2).max(batch.bytes())),
            postings: PostingBuffer::new((bytes * 2 / 5 / postings::POSTING_BYTES).max(postings)),
        }
    }

    pub fn has_room(&self, batch: &Batch, postings: usize) -> bool {
        self.entries.has_room(batch) && self.postings.has_room(postings)
    }

    /// For one thread at a time.
    pub fn insert(&self, batch: &Batch, postings: &[Posting]) {
        // A read of the past takes the newest value, and then trusts it if no posting is newer
        // than the block that it wants. So no value may be seen before its posting.
        self.postings.insert(postings);
        self.entries.insert(batch);
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.postings.clear();
    }

    pub fn bytes(&self) -> usize {
        self.entries.bytes() + self.postings.bytes()
    }
}

/// The first link of each chain. A hash's top bits choose the chain, so chains are in hash order.
struct Heads(Box<[Link]>);

/// The link that ends a chain.
const END: u32 = 0;

/// Records whose memory is prefetched together.
const GROUP: usize = 64;

impl Heads {
    fn new(count: usize) -> Self {
        Self(on_huge_pages(count.max(1), || Link::new(END)))
    }

    fn clear(&mut self) {
        self.0.fill_with(|| Link::new(END));
    }

    #[inline]
    fn number(&self, prefix: u32) -> usize {
        ((u64::from(prefix) * self.0.len() as u64) >> 32) as usize
    }

    #[inline]
    fn of(&self, prefix: u32) -> &Link {
        &self.0[self.number(prefix)]
    }
}

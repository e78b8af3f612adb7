//! The write buffer: what has been applied since the last flush.
//!
//! It is a hash table of fixed size over memory that is only ever appended to. One thread
//! writes while any number read, and neither waits for the other, so a reader that loses its core
//! cannot hold up the applier.

mod entries;
#[cfg(test)]
mod races;

#[cfg(not(test))]
use std::sync::atomic::AtomicU32 as Link;

pub use entries::{Batch, Buffer};
use forewarn_types::on_huge_pages;

#[cfg(test)]
use self::races::Link;
use crate::options::Budget;

impl Buffer {
    /// With room for `batch` at least.
    pub fn within(budget: &Budget, batch: &Batch) -> Self {
        // Every node applies the same blocks, so equal buffers would make all flush at once.
        let bytes = rand::random_range(budget.buffer_bytes() / 4 * 3..=budget.buffer_bytes());
        Self::new((bytes / 8 * 7).max(batch.bytes()))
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

//! A credit that belongs to one call at a replica, and so outlasts the source that forwarded it.
//!
//! The replica draws a *tag* for the call. The block names such a copy by that tag, under the top bits of its
//! gateway's boot, so the replica reads in the block whether its call succeeds. No other call may, unless
//! the replica *releases* the tag, which it does if the call has ended with no outcome.

use std::collections::{HashSet, VecDeque};

use forewarn_block::Block;

const TAG_MASK: u64 = (1 << 40) - 1;
/// Set in each name that has a tag.
const MARK: u64 = 1 << 39;
/// As many as a replica may have open. The oldest go first.
const RELEASED_MAX: usize = 1 << 16;

/// What a block calls a copy.
pub fn name(boot: u64, tag: Option<u64>) -> u64 {
    tag.map_or(boot, |tag| boot & !TAG_MASK | low_bits(tag))
}

fn low_bits(tag: u64) -> u64 {
    tag & TAG_MASK | MARK
}

/// Whether `name` may be that of a tagged copy from the gateway with that `boot`.
pub fn is_of(name: u64, boot: u64) -> bool {
    name & MARK != 0 && (name ^ boot) & !TAG_MASK == 0
}

/// Whether the copy at that place is that of the call with this `tag`.
pub fn is_tagged((block, index): (&Block, usize), tag: Option<u64>) -> bool {
    block.gateways.get(index).zip(tag).is_some_and(|(name, tag)| name & TAG_MASK == low_bits(tag))
}

#[derive(Default)]
pub struct Released {
    tags: HashSet<u64>,
    oldest_first: VecDeque<u64>,
}

impl Released {
    pub fn add(&mut self, tag: u64) {
        if self.tags.insert(low_bits(tag)) {
            self.oldest_first.push_back(low_bits(tag));
        }
        if self.oldest_first.len() > RELEASED_MAX {
            self.oldest_first.pop_front().inspect(|oldest| _ = self.tags.remove(oldest));
        }
    }

    pub fn has(&self, name: u64) -> bool {
        self.tags.contains(&(name & TAG_MASK))
    }
}

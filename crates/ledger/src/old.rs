//! Old blocks that were read lately. Clients ask for a block's receipts, or its state, one call at
//! a time, and each call would otherwise read and decode it again. First in, first out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use forewarn_block::Block;

pub(crate) struct OldBlocks {
    blocks: BTreeMap<u64, Arc<Block>>,
    arrivals: VecDeque<u64>,
    bytes: usize,
    bytes_max: usize,
}

impl OldBlocks {
    pub fn new(bytes_max: usize) -> Self {
        Self { blocks: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, bytes_max }
    }

    pub fn get(&self, number: u64) -> Option<Arc<Block>> {
        self.blocks.get(&number).cloned().inspect(|it| _ = it.sound_head())
    }

    /// How many more that are like the newest would take a quarter of the room.
    pub fn fitting(&self) -> usize {
        let newest = self.arrivals.back().map(|number| self.blocks[number].memory_bytes());
        newest.map_or(0, |bytes| self.bytes_max / 4 / bytes.max(1))
    }

    /// Returns the blocks that no longer fit, for the caller to drop once it has let go of the lock.
    #[must_use]
    pub fn insert(&mut self, block: &Arc<Block>) -> Vec<Arc<Block>> {
        if self.blocks.insert(block.number(), block.clone()).is_none() {
            self.arrivals.push_back(block.number());
            self.bytes += block.memory_bytes();
        }
        let mut evicted = Vec::new();
        while self.bytes > self.bytes_max {
            let oldest = self.arrivals.pop_front().and_then(|number| self.blocks.remove(&number));
            self.bytes -=
                evicted.push_mut(oldest.expect("the bytes are some block's")).memory_bytes();
        }
        evicted
    }
}

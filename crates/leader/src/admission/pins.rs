//! The blocks after which the executor is asked to remember every write, because a pack may be that old.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// How many jobs need each.
#[derive(Default)]
pub(crate) struct Pins(BTreeMap<u64, usize>);

impl Pins {
    /// Returns the block.
    pub fn add(&mut self, block: u64) -> u64 {
        *self.0.entry(block).or_default() += 1;
        block
    }

    pub fn remove(&mut self, block: u64) {
        let Entry::Occupied(mut jobs) = self.0.entry(block) else { unreachable!("it was pinned") };
        *jobs.get_mut() -= 1;
        if *jobs.get() == 0 {
            jobs.remove();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Lowest first.
    pub fn blocks(&self) -> Vec<u64> {
        self.0.keys().copied().collect()
    }
}

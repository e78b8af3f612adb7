//! How much of history may leave the nodes.

use super::{Archives, Holding};
use crate::Nodes;

impl Holding {
    fn last_block(&self) -> u64 {
        self.tip.map_or(0, |tip| tip.last_block)
    }
}

impl Archives {
    /// The last block of the [safe periods](Self::safe_periods), or 0. An archive counts only if it could
    /// give the state there too, and so has a checkpoint, and only while none of its periods is in doubt.
    pub fn safe_block(&self, nodes: &Nodes) -> u64 {
        let is_whole = |it: &Holding| it.suspects.is_empty() && it.has_checkpoint();
        self.held_twice(nodes, |it| if is_whole(it) { it.last_block() } else { 0 })
    }

    /// The last block that any archive has been seen to hold, whether or not it can be reached now.
    pub fn last_block(&self) -> u64 {
        self.holdings.values().map(Holding::last_block).max().unwrap_or(0)
    }

    /// The most that two archives reach by that measure, or one that is durable.
    pub(super) fn held_twice(&self, nodes: &Nodes, measure: impl Fn(&Holding) -> u64) -> u64 {
        let counted = self.holdings.values().filter(|it| it.counts(nodes));
        let copies = |it: &Holding| vec![measure(it); 1 + usize::from(it.is_durable(nodes))];
        let mut all = Vec::from_iter(counted.flat_map(copies));
        all.sort_unstable();
        all.into_iter().nth_back(1).unwrap_or(0)
    }
}

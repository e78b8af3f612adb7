//! How long each follower takes, from a block's proposal to its vote. It only decides who is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use forewarn_types::NodeId;

/// A vote counts for one part in so many of its follower's mean.
const VOTES: u32 = 8;

#[derive(Default)]
pub(crate) struct Paces {
    means: BTreeMap<NodeId, Duration>,
    /// The same at the last ranking.
    ranked: BTreeMap<NodeId, Duration>,
}

impl Paces {
    pub fn note(&mut self, id: NodeId, took: Duration) {
        let mean = self.means.entry(id).or_insert(took);
        *mean = (*mean * (VOTES - 1) + took) / VOTES;
    }

    /// The means also fade, so that a follower without clients is tried again.
    pub fn rank(&mut self) {
        self.ranked.clone_from(&self.means);
        self.means.values_mut().for_each(|mean| *mean -= *mean / VOTES);
    }

    pub fn of(&self, id: NodeId) -> Duration {
        self.means.get(&id).copied().unwrap_or_default()
    }

    /// It changes only at a ranking.
    pub fn ranked(&self, id: NodeId) -> Duration {
        self.ranked.get(&id).copied().unwrap_or_default()
    }
}

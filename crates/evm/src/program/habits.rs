//! Which ways a program's branches have gone, which tells the tracer where to join them.
//!
//! All of a program's paths are traced under the same habits, so that they form one tree. When many
//! have gone ways that the habits lack, new habits begin a new tree. No result depends on them.

use std::sync::Arc;

use alloy_primitives::B256;

use super::limits::WAYS_MAX;
use super::path::{Path, secret_hash};

const DOUBLINGS_MAX: u32 = 3;

/// A `JUMPI`, told from its other uses by the height of the stack. Two may share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Site(u32);

/// A site, and whether the jump was taken.
pub type Way = u32;

impl Site {
    pub fn new(code_hash: B256, at: usize, height: usize) -> Self {
        Self((secret_hash((code_hash, at, height)) as u32) << 1)
    }

    pub fn way(self, jumps: bool) -> Way {
        self.0 | u32::from(jumps)
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Habits {
    pub generation: u32,
    /// Sorted.
    pub ways: Vec<Way>,
}

impl Habits {
    pub fn has(&self, way: Way) -> bool {
        self.ways.binary_search(&way).is_ok()
    }

    /// Once joining the branches that have gone both ways has not been enough. Then a price that moves,
    /// and so sets bits that it never had, needs no new paths.
    pub fn joins_short_branches(&self) -> bool {
        self.generation >= 2
    }

    /// For the next trace of the program that has these paths. They change once a third of its forks
    /// are at branches that they do not know both ways of, and at first `patience` forks. That grows,
    /// since each change has every path traced again.
    pub fn next(paths: &[&Path], patience: usize) -> Arc<Self> {
        let Some(Path { habits, .. }) = paths.first() else { return Arc::default() };
        // In this order, each fork of the tree is between two neighbours.
        let mut sorted = paths.to_vec();
        sorted.sort_by(|a, b| a.trail.cmp(&b.trail));
        let is_joinable = |pair: &&[&Path]| {
            pair[0].parting(pair[1]).is_some_and(|at| pair[0].joinable.contains(&(at as u16)))
        };
        let forks = sorted.windows(2).filter(is_joinable).count();
        let patience = patience << (habits.generation / 2).min(DOUBLINGS_MAX);
        if forks < patience.max(paths.len() / 3) || habits.ways.len() >= WAYS_MAX {
            return habits.clone();
        }
        let news = paths.iter().flat_map(|path| &path.news);
        let mut ways: Vec<_> = habits.ways.iter().chain(news).copied().collect();
        ways.sort_unstable();
        ways.dedup();
        ways.truncate(WAYS_MAX);
        Arc::new(Self { generation: habits.generation + 1, ways })
    }
}

//! The compiled paths that have disagreed with revm, and that no node uses until an operator revives them.
//! The manual and the alarms call them retired programs.

use std::collections::BTreeMap;

use forewarn_types::tagged::Raw;

use crate::{Outcome, Sweep};

/// The selector, the length of the call's data, and the hash of the code.
pub type PathId = [u8; 40];

const WHY_BYTES_MAX: usize = 2048;

/// The cluster's, or a node's with what it has yet to report.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct DisabledPaths {
    #[n(0)]
    paths: BTreeMap<Raw<PathId>, Reason>,
    /// Names the chain that the sweep is of: see [`Nodes::founded_at`](crate::Nodes::founded_at).
    #[n(1)]
    founded_at: u64,
    /// For just these paths.
    #[n(2)]
    pub sweep: Sweep,
    /// The last one.
    #[n(3)]
    revival: Option<Revival>,
}

/// It keeps a list from before it, as in a node's memory or a backup's notes, from disabling its paths again.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
struct Revival {
    #[n(0)]
    number: u32,
    #[n(1)]
    paths: Vec<Raw<PathId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Reason {
    /// The transaction, and the key or the result that differed.
    #[n(0)]
    pub why: String,
    /// An operator has ended its alarm.
    #[n(1)]
    pub is_acknowledged: bool,
}

/// A node's sweep, without the paths that it is for.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Progress {
    /// See [`DisabledPaths::round`].
    #[n(0)]
    round: (usize, u64),
    #[n(1)]
    sweep: Sweep,
    #[n(2)]
    revival: Option<u32>,
}

impl DisabledPaths {
    /// With this many, no path at all is used, so later ones need no place.
    pub const MAX: usize = 64;

    pub fn new(
        paths: impl IntoIterator<Item = (PathId, Reason)>,
        founded_at: u64,
        sweep: Sweep,
    ) -> Self {
        let bounded = |(id, mut reason): (PathId, Reason)| {
            reason.why.truncate(reason.why.floor_char_boundary(WHY_BYTES_MAX));
            (Raw(id), reason)
        };
        let paths = paths.into_iter().take(Self::MAX).map(bounded).collect();
        Self { paths, founded_at, sweep, revival: None }
    }

    /// Adds paths that have just been found wrong, though they may have been revived.
    pub fn add_found(&mut self, found: impl IntoIterator<Item = (PathId, Reason)>) {
        let found = Self::new(found, self.founded_at, Sweep::default());
        self.add(&Self { revival: self.revival.clone(), ..found });
    }

    /// The number of the last.
    pub fn revival(&self) -> Option<u32> {
        self.revival.as_ref().map(|it| it.number)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&PathId, &Reason)> {
        self.paths.iter().map(|(Raw(id), reason)| (id, reason))
    }

    pub fn contains(&self, id: &PathId) -> bool {
        self.paths.contains_key(&Raw(*id))
    }

    /// Whether `other` differs in its sweep at most.
    pub fn has_the_paths_of(&self, other: &Self) -> bool {
        self.paths == other.paths
    }

    /// Changes whenever the sweep starts again.
    fn round(&self) -> (usize, u64, Option<u32>) {
        (self.paths.len(), self.founded_at, self.revival())
    }

    /// What the leader must order, if anything, before the paths can be revived. Each new one begins a sweep.
    pub fn end_of_sweep(&self) -> Option<Progress> {
        let (paths, founded_at, revival) = self.round();
        let end = Progress { round: (paths, founded_at), sweep: self.sweep.end(), revival };
        (paths > 0 && !self.sweep.is_over()).then_some(end)
    }

    /// A path keeps its first reason. A new one starts the sweep again.
    pub fn merge(&mut self, other: &Self) {
        // A node's log may have a founding that it has yet to apply.
        self.refound(self.founded_at.max(other.founded_at));
        self.add(other);
    }

    /// The same, but the sweep stays this chain's.
    pub(crate) fn add(&mut self, other: &Self) {
        let mut other = other.clone();
        other.refound(self.founded_at);
        if let Some(revival) = self.revival.as_ref().filter(|_| other.revival() < self.revival()) {
            other.paths.retain(|id, _| !revival.paths.contains(id));
            other.sweep = Sweep::default();
        }
        for (id, theirs) in &other.paths {
            if let Some(ours) = self.paths.get_mut(id) {
                ours.is_acknowledged |= theirs.is_acknowledged;
            } else if self.paths.len() < Self::MAX {
                self.paths.insert(*id, theirs.clone());
                self.sweep = self.sweep.findings();
            }
        }
        let is_same = self.paths.keys().eq(other.paths.keys());
        self.sweep.merge(&if is_same { other.sweep } else { other.sweep.findings() });
    }

    pub(crate) fn note_progress(&mut self, Progress { round, sweep, revival }: &Progress) {
        if (round.0, round.1, *revival) == self.round() {
            self.sweep.merge(sweep);
        }
    }

    pub(crate) fn acknowledge(&mut self, seen: &[Raw<PathId>]) {
        let seen = self.paths.iter_mut().filter(|(id, _)| seen.contains(id));
        seen.for_each(|(_, reason)| reason.is_acknowledged = true);
    }

    /// Lets all the paths be used again. The operator has `seen` just these.
    pub(crate) fn revive(&mut self, seen: &[Raw<PathId>]) -> Outcome {
        if self.paths.is_empty() {
            return Ok(());
        } else if !self.paths.keys().eq(seen) || !self.is_settled() {
            return Err("the alarm about retired programs stands. Run `forewarn clear-halt`, and \
                        wait until it has ended"
                .into());
        }
        let revival = Revival { number: self.revival().map_or(1, |it| it + 1), paths: seen.into() };
        *self = Self { founded_at: self.founded_at, revival: Some(revival), ..Self::default() };
        Ok(())
    }

    /// Whether the sweep is over, and an operator has seen each path's alarm.
    fn is_settled(&self) -> bool {
        self.paths.values().all(|reason| reason.is_acknowledged) && self.sweep.is_over()
    }

    /// A restored cluster may give old numbers to new blocks. It checks afresh what nobody has accepted.
    pub(crate) fn refound(&mut self, founded_at: u64) {
        if std::mem::replace(&mut self.founded_at, founded_at) != founded_at {
            self.sweep = Sweep { through: self.is_settled().then_some(0), ..Sweep::default() };
        }
    }
}

//! The compiled paths that have disagreed with revm, and that no node uses again. The manual and the
//! alarms call them retired programs.

use std::collections::BTreeMap;

use forewarn_types::tagged::Raw;

use crate::Sweep;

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
        Self { paths: paths.into_iter().take(Self::MAX).map(bounded).collect(), founded_at, sweep }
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

    /// The blocks up to `head` that are still to be checked.
    pub fn unchecked(&self, head: u64) -> u64 {
        if self.paths.is_empty() { 0 } else { self.sweep.unchecked(head) }
    }

    /// Changes whenever the sweep starts again.
    pub fn round(&self) -> (usize, u64) {
        (self.paths.len(), self.founded_at)
    }

    /// Only for paths that the cluster has, since it names them by their count.
    pub fn progress(&self) -> Progress {
        Progress { round: self.round(), sweep: self.sweep.clone() }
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

    pub(crate) fn note_progress(&mut self, Progress { round, sweep }: &Progress) {
        if *round == self.round() {
            self.sweep.merge(sweep);
        }
    }

    pub(crate) fn acknowledge(&mut self, seen: &[Raw<PathId>]) {
        let seen = self.paths.iter_mut().filter(|(id, _)| seen.contains(id));
        seen.for_each(|(_, reason)| reason.is_acknowledged = true);
    }

    /// A restored cluster may give old numbers to new blocks. It checks afresh what nobody has accepted.
    pub(crate) fn refound(&mut self, founded_at: u64) {
        if std::mem::replace(&mut self.founded_at, founded_at) != founded_at {
            let is_settled = self.paths.values().all(|reason| reason.is_acknowledged)
                && self.sweep.through.is_some_and(|through| self.sweep.unchecked(through) == 0);
            self.sweep = Sweep { through: is_settled.then_some(0), ..Sweep::default() };
        }
    }
}

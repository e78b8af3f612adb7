//! What operators have ordered, apart from the log that has those orders.
//!
//! An archive's entries may be a day behind, but its head has these at once. A forced start that goes on from
//! its last entry puts them back, so that a key which was ended stays so.

use std::collections::BTreeSet;

use forewarn_types::{LogId, Members, NodeId, SystemCall, Version, Versions, tagged_wire};

use crate::replicas::Replicas;
use crate::{Access, Bars, ClusterState, Command, DisabledPaths, Head, Revision, Sites, Trust};

/// The newest are kept. A log that ends in an earlier one counts as another history's.
const TERMS_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Decrees {
    /// See [`ClusterState::last_decree`](crate::ClusterState::last_decree). Of two, the later holds. An index
    /// would not show that, since those repeat after a forced start.
    #[n(0)]
    pub last: LogId,
    #[n(1)]
    pub(crate) access: Access,
    #[n(2)]
    pub(crate) revisions: Vec<Revision>,
    #[n(3)]
    pub(crate) trust: Trust,
    #[n(4)]
    pub(crate) replicas: Replicas,
    #[n(5)]
    pub(crate) sites: Sites,
    #[n(6)]
    pub(crate) disabled_paths: DisabledPaths,
    /// 0.5.0 noted none of the rest, and a cluster heeds it from version 6 on.
    #[n(7)]
    pub(crate) bars: Option<Bars>,
    /// The last block whose write set may be dropped, and the periods whose loss was accepted.
    #[n(8)]
    pub(crate) given_up: Option<(u64, Vec<u64>)>,
    /// That of the newest block. The rules up to then were in force.
    #[n(9)]
    pub time_ms: Option<u64>,
    /// That of the chain into which they are put back.
    #[n(10)]
    pub head: Option<Head>,
    /// The nodes that have been removed. What shuts them out is an entry of the log, which may be given up.
    #[cbor(n(11), default)]
    pub removed: BTreeSet<NodeId>,
    /// The cluster's. A finalized upgrade stays so, or the rest could not be heeded.
    #[n(12)]
    pub version: Option<Version>,
    /// They are not put back. A forced start asks them, since they may hold receipted blocks.
    // 0.6.0 used 13 at version 5.
    #[n(14)]
    pub members: Option<Members>,
    /// Those of their chain, from the last entry whose bars are forgotten on. Logs that share a term share all before
    /// it, so these show whether another log has that entry. 0.6.0 did not say.
    #[n(15)]
    pub(crate) terms: Option<Vec<u64>>,
}

tagged_wire!(Decrees);

impl Decrees {
    /// Those that 0.5.0 wrote do not.
    pub fn knows_losses(&self) -> bool {
        self.given_up.is_some()
    }

    /// With the retired programs, the members and the removed nodes of all, since those do not date them. A copy that went
    /// through 0.5.0 lacks the later fields, and loses a tie.
    pub fn latest(all: impl IntoIterator<Item = Self>) -> Option<Self> {
        all.into_iter().reduce(|one, other| {
            let (earlier, mut later) = if (one.last, one.version) > (other.last, other.version) {
                (other, one)
            } else {
                (one, other)
            };
            later.disabled_paths.add(&earlier.disabled_paths);
            later.removed.extend(earlier.removed);
            for member in earlier.members.into_iter().flat_map(|it| it.0) {
                let all = later.members.get_or_insert_default();
                if let Err(place) = all.0.binary_search_by_key(&member.id, |it| it.id) {
                    all.0.insert(place, member);
                }
            }
            later
        })
    }

    /// The order that retires their programs, if `state` lacks any.
    pub fn retirement(&self, state: &ClusterState) -> Option<Command> {
        let mut all = state.disabled_paths().clone();
        all.add(&self.disabled_paths);
        let lacks = all.iter().len() > state.disabled_paths().iter().len();
        lacks.then(|| Command::DisablePaths(self.disabled_paths.clone().into()))
    }

    /// The order that puts them back, unless that must wait. An old cluster rises by the same entry, since it
    /// would heed only some of them.
    pub fn reinstatement(&self, state: &ClusterState) -> Option<Command> {
        let (mut all, oldest) = (self.clone(), Some(Versions::SUPPORTED.oldest));
        if state.must_rise() && all.version < oldest {
            all.version = Some(oldest.filter(|_| state.old_members().is_empty())?);
        }
        Some(Command::Reinstate(all.into()))
    }

    /// For a chain that has gone back to that `block`. Its next ones were never named in an order to drop write sets.
    pub fn thin_at_most(&mut self, block: u64) {
        self.given_up.iter_mut().for_each(|(through, _)| *through = block.min(*through));
    }

    pub fn replicas(&self) -> &Members {
        &self.replicas.list
    }

    /// Those that are not known to have been removed since.
    pub fn staying_members(&self) -> Members {
        let all = self.members.iter().flat_map(|it| &it.0);
        Members(all.filter(|it| !self.removed.contains(&it.id)).cloned().collect())
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Whether a forced start that keeps the entries up to `kept` may give a right back to an account.
    pub fn may_lack_bars(&self, kept: LogId) -> bool {
        self.last > kept
            && self.revisions.iter().any(Revision::has_lists)
            && !self.has_bars_after(kept)
    }

    /// Takes the first entry of each term of their chain.
    pub fn note_terms(&mut self, starts: &[LogId]) {
        self.terms = self.last_forgotten().map(|index| {
            let first = starts.partition_point(|it| it.index <= index).saturating_sub(1);
            starts[first.max(starts.len().saturating_sub(TERMS_MAX))..]
                .iter()
                .map(|it| it.term)
                .collect()
        });
    }

    /// The index of the last entry that may have taken a right which they do not have.
    fn last_forgotten(&self) -> Option<u64> {
        self.bars
            .as_ref()
            .filter(|it| it.forgotten > 0)
            .map(|it| it.forgotten_at)
            .filter(|it| *it > 0)
    }

    pub fn lost_periods(&self) -> &[u64] {
        self.given_up.as_ref().map_or(&[], |it| &it.1)
    }

    /// Whether they have every right that was taken and that a log lacks which ends with `kept`. That may be of a
    /// history that was given up, so its length alone shows nothing.
    pub fn has_bars_after(&self, kept: LogId) -> bool {
        let is_of_their_chain =
            kept.term == self.last.term || self.terms.iter().flatten().any(|it| *it == kept.term);
        self.bars.is_some()
            && self.last_forgotten().is_none_or(|index| is_of_their_chain && index <= kept.index)
    }

    /// Adds the rights that `calls` leave taken to those that are to be taken again. The decrees are later than
    /// those calls, so none gives back a right that the decrees have as taken.
    pub fn owe<'a>(&mut self, calls: impl IntoIterator<Item = &'a SystemCall>) {
        let mut lost = Bars::default();
        calls.into_iter().for_each(|it| lost.owe(it));
        self.bars.get_or_insert_default().owe_missed(&lost);
    }
}

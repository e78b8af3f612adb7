//! Who may hold what a command is about to give up.
//!
//! **Nothing is given up until every possible holder has shown that it lacks it, or the operator has named that
//! holder.** A silence, an error and a missing field show nothing. The holders come from the nodes' reports. The
//! operator's folder may be of any age, so it can only add to them, or leave out those whose removal it has seen.
//!
//! There is no I/O here. A command asks the nodes, and calls [`Census::check`] before its first side effect.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use forewarn_cluster::archives::{Archives, Holding};
use forewarn_types::alarm::Code;
use forewarn_types::{Members, NodeId};

use crate::{Archived, Held, Report, Role};

#[derive(Clone, Debug, Default)]
pub struct Census {
    /// By the operator's word, as are the next two.
    pub members: Vec<NodeId>,
    pub replicas: Vec<NodeId>,
    pub removed: Vec<NodeId>,
    /// Of the nodes that answer.
    pub reports: BTreeMap<NodeId, Report>,
}

/// What a command would give up.
#[derive(Clone, Copy, Debug)]
pub enum Stake<'a> {
    /// All that is past the members' logs, and past these ends of their archives.
    End(&'a BTreeMap<NodeId, Archived>),
    /// All that is before the members' logs, with the operator's word or not that their former folders are lost.
    Beginning { unused_are_lost: bool },
    /// The archives are left out on the operator's word that those which no node reaches are lost.
    Periods(&'a Range<u64>, Option<&'a Archives>),
    /// What the `old` node has, and the `new` one that replaces it lacks.
    Node { old: NodeId, new: NodeId },
}

/// Why a command may not go on. Each says how it could.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error(
        "the members {0:?} do not answer, and a log or a volume of theirs may hold the only copy of a \
         receipted block. Start the members {0:?}, and let this command reach their admin ports. Name only \
         those that are stopped for good in --lost"
    )]
    SilentMembers(Vec<NodeId>),
    #[error(
        "the {0} {1:?} cannot read sectors of their logs, which may hold receipted blocks, and keep \
         trying. To go on without those, name them too"
    )]
    Unread(&'static str, Vec<NodeId>),
    #[error(
        "replica {0} has entries that no member has, which may be receipted blocks. Keep them with \
         --promote {0}, or give them up by naming it in --lost"
    )]
    ReplicaAhead(NodeId),
    #[error(
        "the replicas {0:?} show no log, and may hold the only copy of a receipted block. Start them, or \
         name them in --lost"
    )]
    SilentReplicas(Vec<NodeId>),
    #[error(
        "the nodes {0:?} do not serve, or run an earlier release, and may have the old blocks. Start \
         them, upgrade them, or name them in --lost"
    )]
    HistoryUnknown(Vec<NodeId>),
    #[error(
        "replica {0} has old blocks that no member has. `forewarn promote-node {0}` lets the members copy \
         them. To do without them, name it in --lost"
    )]
    ReplicaHasHistory(NodeId),
    #[error(
        "the nodes {0:?} cannot reach an archive that their upkeep.archive names, and it may have the \
         blocks. Bring it back, or name an empty one in its place if it is lost"
    )]
    ArchiveAway(Vec<NodeId>),
    #[error(
        "an archive that is no longer used held periods {0} to {1}, with no damage known. If it still exists, \
         copy them from it. If not, add --unused-are-lost"
    )]
    UnusedArchive(u64, u64),
    #[error(
        "the nodes {0:?} have not copied a folder that upkeep.archive used to name, and it may have the \
         blocks. `forewarn status` names it. Bring it back, or add --unused-are-lost"
    )]
    FormerFolder(Vec<NodeId>),
    #[error(
        "{why}. Node {old} stays until then. To do without what only that holds, run \
         `forewarn remove-node {old} --lost`"
    )]
    Heir { old: NodeId, why: &'static str },
}

impl Report {
    /// The term and index at which its log ends.
    fn end(&self) -> Option<(u64, u64)> {
        self.last_entry.map(|it| (it.term, it.index))
    }
}

impl Census {
    /// The reports of all but removed nodes, which only keep their ports open.
    pub fn running(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let all = self.reports.iter().map(|(id, report)| (*id, report));
        all.filter(|(_, it)| it.alarms.get(Code::Removed).is_none())
    }

    /// The members by the newest log.
    pub fn logged(&self) -> Members {
        let logs = self.running().map(|it| it.1).filter(|it| !it.members.0.is_empty());
        logs.max_by_key(|it| it.end()).map(|it| it.members.clone()).unwrap_or_default()
    }

    pub fn all_members(&self) -> BTreeSet<NodeId> {
        self.logged().ids().chain(self.members.iter().copied()).collect()
    }

    pub fn all_replicas(&self) -> BTreeSet<NodeId> {
        let members = self.all_members();
        let heard_of = self.running().flat_map(|(id, it)| {
            it.replicas.ids().chain(it.known_replicas.ids()).chain(it.is_replica.then_some(id))
        });
        let all = heard_of.chain(self.replicas.iter().copied());
        all.filter(|id| !members.contains(id) && !self.removed.contains(id)).collect()
    }

    /// Those that run, and whose votes a muster may need. That can be a node whose removal is in doubt.
    pub fn voters(&self) -> Vec<NodeId> {
        let members = self.all_members();
        let linked = BTreeSet::from_iter(self.of_members().flat_map(|it| it.1.linked.ids()));
        let ids = self.running().map(|it| it.0);
        ids.filter(|id| members.contains(id) || linked.contains(id)).collect()
    }

    /// One of these members that gives no report, and a node that hears it all the same.
    pub fn heard_among(&self, ids: &[NodeId]) -> Option<(NodeId, NodeId)> {
        let mut unheard = self
            .all_members()
            .into_iter()
            .filter(|id| ids.contains(id) && !self.reports.contains_key(id));
        unheard.find_map(|id| {
            let hears = |(_, it): &(_, &Report)| it.linked.contains(id) || it.source == Some(id);
            Some((id, self.running().find(hears)?.0))
        })
    }

    /// Whether a majority may be running out of reach. A node that answers may be a new machine or a snapshot,
    /// whose original is among them.
    pub fn may_be_outvoted(&self) -> bool {
        let logged = self.logged();
        let is_here = |id: &NodeId| self.reports.get(id).is_some_and(|it| it.has_served_here);
        logged.0.is_empty() || logged.ids().filter(|id| !is_here(id)).count() >= logged.majority()
    }

    /// Passes if no holder but the `named` has, or may have, any of the `stake`.
    pub fn check(&self, stake: Stake, named: &[NodeId]) -> Result<(), Objection> {
        let unnamed =
            |ids: BTreeSet<_>| Suspects(ids.into_iter().filter(|id| !named.contains(id)).collect());
        let (members, replicas) = (unnamed(self.all_members()), unnamed(self.all_replicas()));
        match stake {
            Stake::End(archived) => self.check_end(&members, &replicas, archived),
            Stake::Beginning { unused_are_lost } => {
                self.check_history(&members, &replicas, &(0..u64::MAX))?;
                if unused_are_lost { Ok(()) } else { self.check_formers([members, replicas]) }
            }
            Stake::Periods(periods, archives) => {
                self.check_history(&members, &replicas, periods)?;
                let Some(archives) = archives else { return Ok(()) };
                let mut all = archives.iter().map(|it| it.1);
                all.try_for_each(|it| self.check_unused(it, periods, archives.lost()))?;
                self.check_formers([members, replicas])
            }
            Stake::Node { old, new } => {
                self.check_heir(old, new).map_err(|why| Objection::Heir { old, why })
            }
        }
    }

    fn check_end(
        &self,
        members: &Suspects,
        replicas: &Suspects,
        archived: &BTreeMap<NodeId, Archived>,
    ) -> Result<(), Objection> {
        for (kind, all) in [("members", members), ("replicas", replicas)] {
            all.clear(|id| self.reports.get(id).is_some_and(|it| it.has_unread))
                .map_err(|ids| Objection::Unread(kind, ids))?;
        }
        members.clear(|id| !archived.contains_key(id)).map_err(Objection::SilentMembers)?;
        let archives = archived.values().map(|it| (it.term, it.index));
        let kept = self.of_members().filter_map(|it| it.1.end()).chain(archives).max();
        // A replica has only committed entries, also past any damage.
        let end = |id: &NodeId| self.reports.get(id).and_then(|it| it.end().max(it.claimed));
        replicas.clear(|id| end(id) > kept).map_err(|ids| {
            Objection::ReplicaAhead(ids.into_iter().max_by_key(end).unwrap_or_default())
        })?;
        replicas.clear(|id| end(id).is_none()).map_err(Objection::SilentReplicas)
    }

    /// For what the members' logs lack of those `periods`.
    fn check_history(
        &self,
        members: &Suspects,
        replicas: &Suspects,
        periods: &Range<u64>,
    ) -> Result<(), Objection> {
        let held = |id: &NodeId| self.reports.get(id)?.history;
        for all in [members, replicas] {
            all.clear(|id| held(id).is_none()).map_err(Objection::HistoryUnknown)?;
        }
        members
            .clear(|id| held(id).is_some_and(|it| it.archives_reached < it.archives))
            .map_err(Objection::ArchiveAway)?;
        let kept = self.of_members().filter_map(|it| Some(it.1.history?.base)).min();
        // A log that keeps all history may be ahead of its index.
        let has_some = |it: Held| {
            it.annexed > periods.start
                || kept.is_none_or(|base| it.base < base)
                    && (it.first_period < periods.end || it.archives == 0)
        };
        replicas.clear(|id| held(id).is_some_and(has_some)).map_err(|ids| {
            let oldest = ids.into_iter().min_by_key(|id| held(id).map(|it| it.base));
            Objection::ReplicaHasHistory(oldest.unwrap_or_default())
        })
    }

    /// The order itself is refused for a sound archive that is in use.
    fn check_unused(
        &self,
        archive: &Holding,
        periods: &Range<u64>,
        lost: &[u64],
    ) -> Result<(), Objection> {
        let users = archive.nodes.len();
        if archive.is_volume && users == 1 || users >= self.logged().majority() {
            return Ok(());
        }
        let is_sound = |it: &u64| archive.suspects.get(it) != Some(&None) && !lost.contains(it);
        let mut held = periods.clone().filter(|it| archive.has(*it) && is_sound(it));
        let Some(first) = held.next() else { return Ok(()) };
        Err(Objection::UnusedArchive(first, held.next_back().unwrap_or(first)))
    }

    fn check_formers(&self, nodes: [Suspects; 2]) -> Result<(), Objection> {
        let is_moving = |it: &Report| it.alarms.get(Code::ArchiveMoving).is_some();
        let has_former = |id: &NodeId| self.reports.get(id).is_some_and(is_moving);
        nodes.iter().try_for_each(|it| it.clear(has_former)).map_err(Objection::FormerFolder)
    }

    fn check_heir(&self, old_id: NodeId, new: NodeId) -> Result<(), &'static str> {
        let serving = |id| self.reports.get(&id).filter(|it| it.role != Role::Recovering);
        let (old, new) = (serving(old_id), serving(new).ok_or("it has yet to serve")?);
        let is_whole = |it: &Report| it.alarms.get(Code::HistoryIncomplete).is_none();
        let gap = |it: &Report| it.history.map_or(0, |it| it.lacks_through);
        let is_needed = match old {
            Some(old) => is_whole(old) && !is_whole(new) || gap(old) < gap(new),
            // It may have anything, and is spared only if a majority have all without it.
            None => {
                // The alarm alone does not show what only the silent node has.
                let is_whole = |it: &Report| is_whole(it) && gap(it) == 0;
                let others = Vec::from_iter(new.members.ids().filter(|id| *id != old_id));
                let holders = others.iter().filter(|id| serving(**id).is_some_and(is_whole));
                let is_scarce = new.members.contains(old_id)
                    && holders.count() < Members::majority_of(others.len());
                !is_whole(new) && (is_scarce || new.is_replica)
            }
        };
        if is_needed {
            Err("it serves, and is copying history")
        } else if new.alarms.is_indexing()
            && old.is_some_and(|it| it.alarms.get(Code::IndexIncomplete).is_none())
        {
            Err("it serves, and is making its index")
        } else {
            Ok(())
        }
    }

    fn of_members(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let members = self.all_members();
        self.running().filter(move |it| members.contains(&it.0))
    }
}

/// Possible holders that the operator has not named.
struct Suspects(Vec<NodeId>);

impl Suspects {
    /// Fails with those that `may_hold` the stake.
    fn clear(&self, may_hold: impl Fn(&NodeId) -> bool) -> Result<(), Vec<NodeId>> {
        let ids = Vec::from_iter(self.0.iter().copied().filter(may_hold));
        if ids.is_empty() { Ok(()) } else { Err(ids) }
    }
}

#[cfg(test)]
mod tests;

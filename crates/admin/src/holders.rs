//! Who may hold what a command is about to give up.
//!
//! **Nothing is given up until every possible holder has shown that it lacks it, or the operator has named that
//! holder.** A silence, an error and a missing field show nothing. The holders come from the nodes' reports. The
//! operator's folder may be of any age, so it can only add to them, or leave out those whose removal it has seen.
//!
//! There is no I/O here. A command asks the nodes, and calls [`Census::check`] before its first side effect.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::alarm::Code;
use forewarn_types::{Members, NodeId};

use crate::{Archived, Report};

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
        let of_members = self.running().filter(|it| members.contains(&it.0));
        let linked = BTreeSet::from_iter(of_members.flat_map(|it| it.1.linked.ids()));
        let ids = self.running().map(|it| it.0);
        ids.filter(|id| members.contains(id) || linked.contains(id)).collect()
    }

    /// Passes if no holder but the `named` has, or may have, any of the `stake`.
    pub fn check(&self, stake: Stake, named: &[NodeId]) -> Result<(), Objection> {
        let (members, replicas) = (self.all_members(), self.all_replicas());
        // Fails with the unnamed among those that `may_hold` it.
        let none_of = |ids: &BTreeSet<NodeId>,
                       may_hold: &dyn Fn(NodeId, Option<&Report>) -> bool| {
            let ids = ids.iter().copied().filter(|id| !named.contains(id));
            let ids = Vec::from_iter(ids.filter(|id| may_hold(*id, self.reports.get(id))));
            if ids.is_empty() { Ok(()) } else { Err(ids) }
        };
        match stake {
            Stake::End(archived) => {
                for (kind, ids) in [("members", &members), ("replicas", &replicas)] {
                    none_of(ids, &|_, it| it.is_some_and(|it| it.has_unread))
                        .map_err(|ids| Objection::Unread(kind, ids))?;
                }
                none_of(&members, &|id, _| !archived.contains_key(&id))
                    .map_err(Objection::SilentMembers)?;
                let logs = self.running().filter(|it| members.contains(&it.0));
                let archives = archived.values().map(|it| (it.term, it.index));
                let kept = logs.filter_map(|it| it.1.end()).chain(archives).max();
                // A replica has only committed entries, also past any damage.
                let end =
                    |id: &NodeId| self.reports.get(id).and_then(|it| it.end().max(it.claimed));
                none_of(&replicas, &|id, _| end(&id) > kept).map_err(|ids| {
                    Objection::ReplicaAhead(ids.into_iter().max_by_key(end).unwrap_or_default())
                })?;
                none_of(&replicas, &|id, _| end(&id).is_none()).map_err(Objection::SilentReplicas)
            }
        }
    }
}

#[cfg(test)]
mod tests;

//! What the peers' answers prove. The best log names the members, since this node's may be old or cut
//! short, and its settings years old.

use std::collections::BTreeSet;

use forewarn_types::{LogId, Members, NodeId};

use super::Recovery;
use crate::{Order, Standing};

impl Recovery {
    /// Whether to stop waiting for bad sectors to heal. If many nodes did so in a fault that they share,
    /// too many would count as emptied. A peer answers only once it has read its own log's end.
    /// `own` is the best entry that can be read here.
    pub(super) fn may_blank(&self, is_of_log: bool, own: Option<LogId>) -> bool {
        if self.peers.iter().any(|peer| peer.standing.is_running()) {
            return true;
        }
        let logs = || self.peers.iter().filter_map(|it| Some((it, it.rosters.last()?)));
        let Some((best, members)) = logs().max_by_key(|(it, _)| it.last) else { return false };
        let answers = |id, worst| logs().any(|(it, _)| it.id == id && it.standing <= worst);
        let count = |worst| members.ids().filter(|id| answers(*id, worst)).count();
        // A store is removed with its manifest, so it must not be among the last.
        if !is_of_log && count(Standing::Recovering) + 1 < members.majority() {
            return false;
        }
        let order = self.order.as_ref().filter(|order| order.names(self.settings.id));
        let is_lost = |id| order.is_some_and(|order| order.names(id));
        let is_awaited = |id| id != self.settings.id && !answers(id, Standing::Opening);
        // Others that cannot read vote meanwhile, but nobody can lead without the best log, nor while a
        // node can show nothing to vote by.
        members.ids().all(|id| !is_awaited(id) || is_lost(id))
            || count(Standing::Opening) >= members.majority() && own.is_none_or(|it| it > best.last)
    }

    /// The members that may hold more than those that answered. They are called from now on.
    pub(super) fn absent(&mut self, order: Option<&Order>) -> Vec<NodeId> {
        let own = (self.last(), self.log.shape.last_rosters());
        let all = self.peers.iter().map(|it| (it.last, it.rosters.clone())).chain([own]);
        let rosters = all.max_by_key(|it| it.0).map(|it| it.1).unwrap_or_default();
        if let Some(members) = rosters.last() {
            self.members = members.clone();
        }
        let logged =
            BTreeSet::from_iter(rosters.iter().chain([&self.members]).flat_map(Members::ids));
        let needed = order.map_or_else(|| logged.clone(), |it| it.force.needs(logged.clone()));
        let answers = |id| id == self.settings.id || self.peers.iter().any(|it| it.id == id);
        needed.into_iter().filter(|&id| !answers(id)).collect()
    }

    /// The best end of a log among the members that have recovered, if they are a majority. Each has all
    /// that it ever helped to commit, so nothing better has committed.
    pub(super) fn running_end(&self) -> Option<LogId> {
        let running = || self.peers.iter().filter(|it| it.standing.is_running());
        let best = running().max_by_key(|it| it.last)?;
        let is_majority =
            |of: &Members| running().filter(|it| of.contains(it.id)).count() >= of.majority();
        best.rosters.iter().all(is_majority).then_some(best.last)
    }

    /// Those whose bad sectors may hold more than they can show, ascending.
    pub(super) fn with_unread(&self) -> Vec<NodeId> {
        let others = self.peers.iter().filter(|it| it.has_unread).map(|it| it.id);
        let own = self.log.has_unread.then_some(self.settings.id);
        Vec::from_iter(BTreeSet::from_iter(others.chain(own)))
    }
}

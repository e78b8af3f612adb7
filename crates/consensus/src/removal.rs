//! How a node learns that it has been removed, and how the others stop heeding it.
//!
//! It is never sent the entry that removes it, and its peers' lists of members may be old. So it
//! believes only a node that has caught up, and has seen both the removal and the entry that repeats
//! it commit. From then on no muster waits for the removed node, and it can fall silent for good.
//! For a node that was never a member, the commit of its bar is enough.

use std::collections::BTreeSet;

use forewarn_types::{Members, NodeId, Register};

use crate::core::{Core, Seat, Standing};
use crate::message::Body;
use crate::{Event, Message, Output};

impl Core {
    /// Ends this node's part. [`Event::Removed`] follows.
    pub fn retire(&mut self) {
        if matches!(self.seat, Seat::Stopped) {
            return;
        }
        self.step_down();
        self.following.leader = None;
        self.end_campaign();
        self.announce();
        (self.seat, self.deadline_ms) = (Seat::Stopped, u64::MAX);
        self.outputs.push_back(Output::Event(Event::Removed));
    }

    /// The operator's word that these nodes have recorded their removal, or no longer exist.
    pub fn note_silenced(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.silenced.extend(nodes);
    }

    /// Who holds each id, unless this log may not be this cluster's yet.
    pub fn register(&self) -> Option<Register> {
        let used = BTreeSet::from_iter(self.log.used_ids());
        let removed = used.into_iter().filter(|&id| self.has_removed(id));
        self.knows_cluster()
            .then(|| Register { members: Members(self.peers()), removed: removed.collect() })
    }

    /// Nothing that such a node says counts.
    pub(crate) fn has_removed(&self, id: NodeId) -> bool {
        !self.log.voters().contains(id)
            && self.knows_cluster()
            && self.removal_proof(id).is_some_and(|at| at <= self.known_commit())
    }

    /// A log may hold only the part from before a `restore`, when the same ids named other nodes. Not
    /// so once the node has caught up, in this run or in the one that it remembers.
    fn knows_cluster(&self) -> bool {
        self.standing == Standing::CaughtUp
            || self.voter.past.remembered.index > 0 && self.log.last() >= self.voter.past.remembered
    }

    /// The index of the entry that follows the removal of `id`, and repeats it, or of its bar.
    fn removal_proof(&self, id: NodeId) -> Option<u64> {
        if let Some((at, _)) = self.log.barred().find(|(_, barred)| *barred == id) {
            return Some(at);
        }
        let rosters = self.log.rosters();
        let last_named = rosters.iter().rposition(|(_, members)| members.contains(id))?;
        match planted!(self.config, DismissBeforeCommit) {
            true => rosters.get(last_named + 1).map(|_| 0),
            false => rosters.get(last_named + 2).map(|(at, _)| *at),
        }
    }

    /// A node that never was a member here, and shows a later term, may have been promoted by a forced start.
    /// It is then this node that should not be running.
    pub(crate) fn answer_removed(&mut self, id: NodeId, Message { term, body }: &Message) {
        let shown = if let Body::PreVote { last } = body { last.term.max(*term) } else { *term };
        if self.log.has_listed(id) || shown <= self.term {
            self.dismiss_if_removed(id);
        }
    }

    /// That cannot be taken back, so it rests only on what a leader has confirmed.
    pub(crate) fn dismiss_if_removed(&mut self, id: NodeId) {
        let is_proven = self.removal_proof(id).is_some_and(|at| at <= self.commit);
        if is_proven && self.standing == Standing::CaughtUp {
            self.send(id, Body::Dismissed);
        }
    }

    /// So that it need not time out, and ask.
    pub(crate) fn dismiss_last_removed(&mut self) {
        let former = self.log.rosters().iter().nth_back(2).map(|(_, members)| members.clone());
        former.iter().flat_map(|it| it.ids()).for_each(|id| self.dismiss_if_removed(id));
    }

    /// For a node that cannot stand, and so holds no pre-vote. An emptied one may have copied its own
    /// removal, from a member that did not yet know it to be committed. A newcomer's log ends before
    /// its bar. A member whose disk fails may have joined after the others' disks were copied.
    pub(crate) fn ask_without_standing(&mut self) {
        if !self.log.voters().contains(self.id) || self.has_joined() && !self.is_healthy() {
            self.ask_others();
        }
    }

    pub(crate) fn has_joined(&self) -> bool {
        !self.config.is_learner
            && self.log.rosters().iter().any(|(_, members)| !members.contains(self.id))
    }

    /// Each that knows this node to be removed says so.
    pub(crate) fn ask_others(&mut self) {
        self.shown_ms = self.now_ms;
        let pre_vote = self.voter.pre_vote(self.log.id_at(self.known_commit())).body;
        self.others().into_iter().for_each(|id| self.send(id, pre_vote.clone()));
    }
}

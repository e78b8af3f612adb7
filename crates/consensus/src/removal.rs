//! How a node learns that it has been removed.
//!
//! It is never sent the entry that removes it, and its peers' lists of members may be old. So it
//! believes only a node that has caught up, and has seen both the removal and the entry that repeats
//! it commit. From then on no muster waits for the removed node, and it can fall silent for good.

use forewarn_types::NodeId;

use crate::core::{Core, Seat, Standing};
use crate::election::Campaign;
use crate::message::Body;
use crate::{Event, Output};

impl Core {
    /// Ends this node's part. [`Event::Removed`] follows.
    pub fn retire(&mut self) {
        if matches!(self.seat, Seat::Halted) {
            return;
        }
        self.step_down();
        (self.following.leader, self.campaign) = (None, Campaign::default());
        self.announce();
        (self.seat, self.deadline_ms) = (Seat::Halted, u64::MAX);
        self.outputs.push_back(Output::Event(Event::Removed));
    }

    /// The operator's word that these nodes have recorded their removal, or no longer exist.
    pub fn note_silenced(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.silenced.extend(nodes);
    }

    /// A node that has not caught up may hold only the part of the log from before a `restore`, when
    /// the same ids named other nodes.
    pub(crate) fn dismiss_if_removed(&mut self, id: NodeId) {
        let rosters = self.log.rosters();
        let Some(last_named) = rosters.iter().rposition(|(_, members)| members.contains(id)) else {
            return;
        };
        let is_proven = match planted!(self.config, DismissBeforeCommit) {
            true => last_named + 1 < rosters.len(),
            false => rosters.get(last_named + 2).is_some_and(|(at, _)| *at <= self.commit),
        };
        if is_proven && self.standing == Standing::CaughtUp {
            self.send(id, Body::Dismissed);
        }
    }

    /// So that it need not time out, and ask.
    pub(crate) fn dismiss_last_removed(&mut self) {
        let former = self.log.rosters().iter().nth_back(2).map(|(_, members)| members.clone());
        former.iter().flat_map(|it| it.ids()).for_each(|id| self.dismiss_if_removed(id));
    }

    /// For a node that cannot stand, and so would not poll. An emptied one may have copied its own
    /// removal.
    pub(crate) fn ask_if_removed(&mut self) {
        let was_member = self.log.rosters().iter().any(|(_, members)| members.contains(self.id));
        if was_member && !self.log.voters().contains(self.id) {
            // With no log to show, it passes for no rival.
            let poll = Body::Poll { last: Default::default() };
            self.others().into_iter().for_each(|id| self.send(id, poll.clone()));
        }
    }
}

//! What a node says in elections, from its process's start. Its [`Core`](crate::Core) takes it over once
//! the data is open.
//!
//! A cold start needs every member, but from each it learns only how good its log is, and that its last
//! run is over. A voter can say both while its node is still repairing or copying. It then stores no term,
//! and like any such voter it counts only beside a majority that does.

use std::collections::BTreeMap;

use forewarn_types::{LogId, Member, NodeId, planted};

use crate::leap::TERM_SHOWN_MAX;
use crate::message::{Answer, Body};
use crate::{DiskReport, Force, Message, Origin};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voter {
    pub(crate) id: NodeId,
    pub(crate) nonce: u64,
    pub past: Past,
    /// Unknown until the node has looked at `data/`.
    pub origin: Origin,
    /// Sectors of the log's end cannot be read, and may hold more than the node can show.
    pub has_unread: bool,
    /// With the time at which it lapses.
    pub(crate) order: Option<(Order, u64)>,
    pub(crate) dismissed_by: Option<NodeId>,
    is_retired: bool,
}

/// What a node's record outside `data/` says of its earlier runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Past {
    /// An entry that it saw commit. A log that is worse counts as emptied, and only a forced start goes on
    /// if every log is.
    pub remembered: LogId,
    /// What [`Core::hear_disk`](crate::Core::hear_disk) was last told of each other node.
    pub disk_reports: BTreeMap<NodeId, DiskReport>,
    /// The members that had long been silent when `remembered` was noted. Each has an entry from shortly
    /// before then, and was not away if it got further.
    pub missed: BTreeMap<NodeId, LogId>,
}

/// What a disk shows at the moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shown {
    pub term: u64,
    /// No worse log gets its vote.
    pub last: LogId,
    pub committed: LogId,
    /// As [`Boot::copied`](crate::Boot::copied).
    pub copied: bool,
    /// See [`LogShape::is_unused`](crate::LogShape::is_unused).
    pub unused: bool,
    /// The log can be neither opened nor repaired, so the disk may yet show more.
    pub is_stuck: bool,
}

/// The operator's, to force a start.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Order {
    pub force: Force,
    /// Named as lost too, but they run.
    pub running: Vec<NodeId>,
    /// The last entry in the archives. No log leads unless it [covers](crate::LogShape::covers) that.
    pub archived: LogId,
    /// The highest term in the archives, with that of their orders. The start leaps past it.
    pub used_term: u64,
    /// The start also leaps past the term for this time.
    pub wall_ms: u64,
    /// If any, they take the places of the lost: the new leader's first change does both at once.
    pub promoted: Vec<Member>,
}

#[derive(Debug, PartialEq)]
pub enum Reply {
    Send(Message),
    /// The node has been removed, and must record that.
    Dismissed,
}

impl Order {
    /// Whether what node `id` cannot read may be done without.
    pub fn names(&self, id: NodeId) -> bool {
        self.force.lost.contains(&id) || self.running.contains(&id)
    }
}

impl From<Force> for Order {
    fn from(force: Force) -> Self {
        let (running, archived, used_term, wall_ms, promoted) = Default::default();
        Self { force, running, archived, used_term, wall_ms, promoted }
    }
}

impl Voter {
    /// Between its [pre-votes](Self::pre_vote). Less than [`Config::patience_ms`](crate::Config::patience_ms), since a
    /// core that has just started may have missed all the earlier ones.
    pub const PRE_VOTE_MS: u64 = 100;

    /// `nonce` is as [`Boot::nonce`](crate::Boot::nonce).
    pub fn new(id: NodeId, nonce: u64, past: Past) -> Self {
        Self {
            id,
            nonce,
            past,
            origin: Origin::Unknown,
            has_unread: false,
            order: None,
            dismissed_by: None,
            is_retired: false,
        }
    }

    /// The pre-vote of a node that cannot stand. A removed node is given no copy, so this is how an emptied
    /// one learns why. It is also how old disks that do not name this node hear of its log. Only what is
    /// committed is shown, since a node that cannot lead must hold up no cold start that has all of that.
    pub fn pre_vote(&self, committed: LogId) -> Message {
        Message { term: 0, body: Body::PreVote { last: committed.max(self.past.remembered) } }
    }

    /// Until there is a core. It gives no answer and no vote while the `disk` shows nothing.
    pub fn receive(
        &mut self,
        now_ms: u64,
        from: NodeId,
        message: &Message,
        disk: Option<Shown>,
    ) -> Option<Reply> {
        let is_spared = self.order(now_ms).is_some_and(|order| !order.names(self.id));
        let disk = disk.filter(|it| !(self.is_retired || it.is_stuck && is_spared));
        let (term, body) = match message.body {
            _ if !self.heeds(now_ms, from, message.term, &message.body) => return None,
            Body::Dismissed => {
                self.retire();
                return Some(Reply::Dismissed);
            }
            Body::PreVote { .. } => (disk?.term, Body::Answer(self.answer(disk?, false))),
            Body::RequestVote { candidate, last, muster, .. } if muster == Some(self.nonce) => {
                (message.term, Body::Vote { candidate, granted: last >= disk?.last, stored: false })
            }
            _ => return None,
        };
        Some(Reply::Send(Message { term, body }))
    }

    /// For a node that has been removed.
    pub fn retire(&mut self) {
        self.is_retired = true;
    }

    /// It lapses after [`Force::LAPSE_MS`].
    pub fn force(&mut self, now_ms: u64, order: Order) {
        self.order = Some((order, now_ms + Force::LAPSE_MS));
    }

    pub fn order(&self, now_ms: u64) -> Option<&Order> {
        self.order.as_ref().filter(|(_, until_ms)| now_ms < *until_ms).map(|it| &it.0)
    }

    /// A forced start takes every log that it hears of for all that its disk holds. So a node with sectors
    /// that it cannot read takes part only if the operator has named it.
    pub(crate) fn abstains(&self, now_ms: u64) -> bool {
        self.has_unread && !self.order(now_ms).is_some_and(|order| order.names(self.id))
    }

    pub(crate) fn heeds(&mut self, now_ms: u64, from: NodeId, term: u64, body: &Body) -> bool {
        match body {
            // A node that is behind cannot know who has been removed, so one peer's word may come from a
            // removed node's keys. One that has really been removed asks every member, and all tell it.
            Body::Dismissed => *self.dismissed_by.get_or_insert(from) != from,
            // Only the order shows that this node's archives have been weighed. The candidate's may be from
            // before that.
            Body::RequestVote { forced: true, last, .. } => {
                let is_kept = |it: &Order| {
                    let used = it.used_term.min(TERM_SHOWN_MAX);
                    (*last >= it.archived || planted("forced-start-ignores-the-archive"))
                        && (used == 0 || Force::came_between(used, term))
                };
                let is_ordered =
                    self.order(now_ms).map_or(planted("vote-without-the-order"), is_kept);
                is_ordered && !self.abstains(now_ms)
            }
            _ => true,
        }
    }

    /// Of a node that cannot stand, and hears no leader.
    pub(crate) fn answer(&self, disk: Shown, trusted: bool) -> Answer {
        let Past { remembered, disk_reports, missed } = self.past.clone();
        Answer {
            nonce: self.nonce,
            last: disk.last,
            committed: disk.committed,
            // A forced start may have given it up before this node recovered.
            remembered: if trusted { LogId::default() } else { remembered },
            disk_reports,
            missed: if trusted { BTreeMap::new() } else { missed },
            origin: if trusted { Origin::Original } else { self.origin },
            trusted,
            emptied: disk.copied || disk.last.index == 0,
            unused: disk.unused,
            led: false,
            member: false,
            unable: true,
        }
    }
}

#[cfg(test)]
mod tests;

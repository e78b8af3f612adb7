//! When nodes that are not trusted may hold an election all the same. `docs/consensus.md` has the
//! argument that these rules lose nothing.
//!
//! A *muster* needs every member. A committed entry is on a majority and at most a minority of
//! disks are old, so the best log of all holds it. Each vote must come from the same run of the
//! node as its answer did. All those runs were then alive at one instant, which is what "at most
//! four at once" speaks of: otherwise the five holders of an entry could each be old just when asked.
//!
//! The list of members comes from those same disks. `membership` sees to it that a list which is
//! out of date can be mustered only if every disk on it is old.
//!
//! A *forced* muster does without the members that the operator has named as lost, and no others.
//! Every other log is then weighed, so only what none of them holds is given up. The lost may have
//! committed the end of a log that is not the best, so between rival ends the operator chooses.
//!
//! A forced muster may also *promote* nodes that are no members, such as replicas. Their logs are weighed like
//! the rest, and any of them may stand. Its leader replaces the lost by them in one entry, so no majority of
//! the old members is needed. That is safe only by the operator's word that the lost have stopped.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::{Entry, LogId, Member, Members, NodeId};

use crate::core::{Core, Seat};
use crate::election::PreVote;
use crate::message::{Answer, check_sequence};
use crate::{DiskReport, Order, Origin, Wait};

/// A cluster of nine tolerates four old disks, which could be all the members that it once had.
pub(crate) const UNVOUCHED_MEMBERS_MIN: usize = 5;

/// An operator's order to go on without what only the `lost` members hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Force {
    /// The members as the operator knows them. An old log may name fewer.
    pub members: Vec<NodeId>,
    pub lost: Vec<NodeId>,
}

impl Force {
    /// The operator's command repeats the order for as long as it runs. One that was abandoned must
    /// not take effect later, when the lost may be on their way back.
    pub const LAPSE_MS: u64 = 5_000;

    /// A forced muster may have missed terms that were used. It skips at least this many, so that a
    /// node returning from the lost history cannot mistake new entries for its own, nor win an
    /// election with them.
    pub(crate) const TERM_LEAP: u64 = 1 << 24;

    /// Whether a start was forced between these two terms.
    pub fn came_between(earlier: u64, later: u64) -> bool {
        later.saturating_sub(earlier) >= Self::TERM_LEAP
    }

    /// Those that must be heard before anything is given up, if a log names `logged`.
    pub fn needs(&self, logged: impl IntoIterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let all = logged.into_iter().chain(self.members.iter().copied());
        all.filter(|id| !self.lost.contains(id)).collect()
    }
}

/// The muster that a pre-vote's answers allow.
pub(crate) struct Muster {
    /// The nonce of every other node that must vote.
    pub nonces: BTreeMap<NodeId, u64>,
    pub patience_ms: u64,
    pub forced: bool,
    /// See [`Core::successors`].
    pub successors: Option<Members>,
}

impl Core {
    /// The operator's word that the cluster has no members but these. It ends a [`Wait::Word`] if
    /// the log names them all, and lapses once there is a leader.
    pub fn vouch(&mut self, members: Vec<NodeId>) {
        self.campaign.word = Some(members);
    }

    pub fn hear_disk(&mut self, node: NodeId, told: DiskReport) {
        self.voter.past.disk_reports.insert(node, told);
    }

    /// It lapses once there is a leader, or after [`Force::LAPSE_MS`].
    pub fn force(&mut self, now_ms: u64, order: impl Into<Order>) {
        self.now_ms = now_ms;
        let peers = self.peers();
        self.voter.force(now_ms, order.into());
        if self.peers() != peers {
            self.announce_peers();
        }
    }

    /// See [`Voter::has_unread`](crate::Voter::has_unread).
    pub fn set_unread(&mut self, has_unread: bool) {
        self.voter.has_unread = has_unread;
    }

    /// Answers a [`Wait::NewestUnable`] with the `entries` that follow `last` in that node's log, so
    /// that this one can lead in its place. A log that only grows along another is as good a vote as that
    /// one. A forced start may have to leave that end out, and so takes none. Nor does an
    /// unused disk, which its term would then no longer show to be one.
    pub fn extend_log(&mut self, now_ms: u64, last: LogId, entries: Vec<Entry>) {
        self.now_ms = now_ms;
        let is_wanted = matches!(self.campaign.waiting, Some(Wait::NewestUnable(_)))
            && matches!(self.seat, Seat::Follower | Seat::PreCandidate(_))
            && self.forced_by().is_none()
            && !self.log.is_unused(self.term)
            && self.is_healthy();
        let Some(term) = entries.last().map(|entry| entry.id.term) else { return };
        if is_wanted && last == self.log.last() && check_sequence(last, &entries, term).is_ok() {
            if term > self.term {
                self.raise_term(term);
            }
            self.append(entries);
        }
    }

    fn forced_by(&self) -> Option<&Force> {
        self.order().map(|it| &it.force)
    }

    fn order(&self) -> Option<&Order> {
        self.voter
            .order(self.now_ms)
            .filter(|_| !self.voter.abstains(self.now_ms))
            .filter(|it| self.log.covers(it.archived))
    }

    /// Those that the operator promotes, and that this log has never named: no id is used twice.
    pub(crate) fn newcomers(&self) -> impl Iterator<Item = &Member> {
        let promoted = self.voter.order(self.now_ms).into_iter().flat_map(|it| &it.promoted);
        promoted.filter(|it| self.log.used_ids().all(|id| id != it.id))
    }

    /// The members after a forced start that promotes.
    fn successors(&self) -> Option<Members> {
        let order = self.order().filter(|it| !it.promoted.is_empty())?;
        let kept = self.log.voters().0.iter().filter(|it| !order.force.lost.contains(&it.id));
        Some(Members(kept.chain(self.newcomers()).cloned().collect()))
    }

    /// Whether this node is a member, or is to be made one by a forced start.
    pub(crate) fn is_eligible(&self) -> bool {
        self.successors().as_ref().unwrap_or(self.log.voters()).contains(self.id)
    }

    /// Whose answers are weighed. A member that was named as lost still counts if it does answer.
    pub(crate) fn electorate(&self) -> BTreeSet<NodeId> {
        let named = self.forced_by().filter(|_| !planted!(self.config, ForceOfOldMembers));
        self.summoned()
            .into_iter()
            .chain(named.into_iter().flat_map(|it| it.members.clone()))
            .chain(self.successors().iter().flat_map(Members::ids))
            .collect()
    }

    /// Whom a muster needs: the members, and a node whose removal may not have committed. Another
    /// leader could since have counted that node's copies.
    fn summoned(&self) -> BTreeSet<NodeId> {
        let former = self.log.members_before_unsettled(self.known_commit());
        let former = former.filter(|_| !planted!(self.config, MusterWithoutRemovedNode));
        self.log.voters().ids().chain(former.into_iter().flat_map(Members::ids)).collect()
    }

    /// `None` if it is another node's turn to act.
    pub(crate) fn possible_muster(&self, pre_vote: &PreVote) -> Result<Option<Muster>, Wait> {
        let (PreVote { answers, .. }, summoned) = (pre_vote, self.electorate());
        let present = || answers.iter().filter(|(id, _)| summoned.contains(id));
        let those = |test: &dyn Fn(&Answer) -> bool| -> Vec<NodeId> {
            present().filter(|(_, answer)| test(answer)).map(|(id, _)| *id).collect()
        };
        if !those(&|answer| answer.led).is_empty() {
            return Ok(None);
        }
        let (successors, force) = (self.successors(), self.forced_by());
        let voters = successors.as_ref().unwrap_or(self.log.voters());
        let is_lost = |id: &NodeId| force.is_some_and(|it| it.lost.contains(id));
        let (lost, absent): (Vec<_>, Vec<_>) =
            summoned.iter().copied().filter(|id| !answers.contains_key(id)).partition(is_lost);
        let (minority, forced) = ((summoned.len() - 1) / 2, force.is_some());
        let is_hasty = forced && planted!(self.config, ForceOfMajority);
        let absent_max = if is_hasty || planted!(self.config, MusterOfMajority) {
            minority
        } else if planted!(self.config, MusterWithoutLateNodes) {
            minority / 2
        } else {
            0
        };
        if absent.len() > absent_max {
            return Err(Wait::Members(absent));
        }
        let trusted = those(&|answer| answer.trusted).len();
        if !forced {
            // A first start finds every disk unused.
            let has_run = present().any(|(_, answer)| self.log.is_past_set_up(answer.last));
            // A moved cluster begins a term, so a copy that remembers that term is not from the move.
            let copies = present().map(|(_, it)| it).filter(|it| it.origin == Origin::Copy);
            let copied_in = copies.map(|it| it.remembered.term).max();
            let is_original = |it: &Answer| match it.origin {
                Origin::Original => true,
                Origin::Settling => {
                    it.remembered.index > 0 && Some(it.remembered.term) <= copied_in
                }
                Origin::Copy | Origin::Unknown => false,
            };
            let is_moved = those(&is_original).is_empty();
            let is_put_back = |it: &Answer| it.origin == Origin::Copy && !is_moved;
            // A node that is trusted, or whose note is damaged, remembers nothing.
            let has_gone_back = |id, it: &Answer| {
                let mut seen = present().filter_map(|(_, other)| other.disk_reports.get(id));
                it.remembered.index > 0
                    && seen.any(|seen| it.remembered < seen.noted || it.last < seen.applied)
            };
            let is_empty = |(id, it): &(_, &Answer)| {
                it.emptied || it.unused && has_run || is_put_back(it) || has_gone_back(*id, it)
            };
            let empty = Vec::from_iter(present().filter(is_empty).map(|(id, _)| *id));
            if empty.len() > minority {
                return Err(Wait::EmptyDisks(empty));
            }
            let newest = present().map(|(_, answer)| answer.last).max();
            if let Some((&node, answer)) = present().find(|(_, it)| Some(it.remembered) > newest)
                && !planted!(self.config, MusterPastRememberedEntry)
            {
                return Err(Wait::Forgotten { node, index: answer.remembered.index });
            }
            // Members that were away cannot show the others to be snapshots, and an empty disk may have
            // been the one that could. Its own record shows if one was only unheard, or had come back.
            let was_away = |(id, it): &(_, &Answer)| {
                let reached = if it.trusted { it.committed } else { it.remembered };
                let misses =
                    |by: &Answer| by.missed.get(*id).is_some_and(|recent| reached <= *recent);
                !empty.contains(*id) && present().any(|(_, other)| misses(other))
            };
            let absent = Vec::from_iter(present().filter(was_away).map(|(id, _)| *id));
            if !empty.is_empty() && empty.len() + absent.len() > minority {
                return Err(Wait::Unattested { empty, absent });
            }
            // An addition that is in doubt may have failed, and left a list that is one shorter.
            let former = self.log.members_before_unsettled(self.known_commit());
            let former = former.filter(|_| !planted!(self.config, MusterOfFoundersAndLearner));
            let fewest = former.map_or(usize::MAX, |it| it.0.len()).min(voters.0.len());
            // So many trusted nodes cannot all have missed a change of members. A first start is no
            // exception, since the same folders may be deployed again once the cluster has grown.
            let evident = trusted > minority
                || fewest >= UNVOUCHED_MEMBERS_MIN
                || planted!(self.config, MusterOfFounders);
            let word = self.campaign.word.as_ref();
            if !evident && !word.is_some_and(|word| word.iter().all(|id| summoned.contains(id))) {
                return Err(Wait::Word);
            }
        }
        // Only one node tries, because a single rival would split a vote that must be unanimous.
        let best = present().max_by_key(|(id, it)| (it.last, it.member, !it.unable, Reverse(**id)));
        match best {
            Some((&id, answer)) if answer.unable => return Err(Wait::NewestUnable(id)),
            Some((&id, answer)) if forced && !answer.member => return Err(Wait::Stranger(id)),
            Some((&id, _)) if id == self.id => {}
            Some((_, best)) if !forced => return self.check_signs(best.last).map(|()| None),
            _ => return Ok(None),
        }
        if present().filter(|(id, _)| voters.contains(**id)).count() < voters.majority()
            || successors.as_ref().is_some_and(|it| !Members::VOTERS.contains(&it.0.len()))
        {
            return Err(Wait::NoMajority(lost));
        }
        let unable = those(&|answer| answer.unable);
        let can_commit = |of: &Members| {
            present().filter(|(id, it)| of.contains(**id) && !it.unable).count() >= of.majority()
        };
        if !unable.is_empty() && (successors.is_some() || !self.quorums().all(can_commit)) {
            return Err(Wait::Unable(unable));
        }
        let other = present().find(|(_, answer)| !self.log.contains(answer.committed));
        if let Some((&node, answer)) = other {
            return Err(Wait::OtherHistory { node, index: answer.committed.index });
        }
        // An end of an earlier term than a committed entry is dead. Any other may have been committed
        // under a later term, of which only the lost had entries.
        let noted = present().map(|(_, it)| it.remembered).filter(|id| self.log.contains(*id));
        let settled = noted.fold(self.log.id_at(self.known_commit()), LogId::max);
        let is_rival = |it: &Answer| !self.log.contains(it.last) && it.last.term >= settled.term;
        if let Some(&rival) = those(&is_rival).first()
            && forced
            && !planted!(self.config, ForceOfRival)
        {
            return Err(Wait::Rival { newest: self.id, rival });
        }
        // Every disk on this log's list may be old, and so may the operator's list.
        if let Some(node) =
            self.stranger(forced).filter(|_| !planted!(self.config, MusterPastStranger))
        {
            return Err(Wait::Stranger(node));
        }
        if !forced {
            self.check_doubts()?;
        }
        let patience_ms = if forced {
            self.config.forced_patience_ms
        } else if trusted >= voters.majority() {
            // Trusted nodes that can elect one of their own should: its caches are warm.
            2 * self.config.quorum_ms
        } else {
            self.config.patience_ms
        };
        let others = present().filter(|(id, _)| **id != self.id);
        let nonces = others.map(|(id, answer)| (*id, answer.nonce)).collect();
        Ok(Some(Muster { nonces, patience_ms, forced, successors }))
    }
}

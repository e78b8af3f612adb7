//! Adding or removing one node at a time, so that the old and new majorities always overlap.
//!
//! A change starts only after the term's first entry has committed. A new node is admitted and
//! catches up before the entry that makes it count. A removed node is never sent the entry that
//! removes it: holding it, the node could refuse every candidate, yet not stand itself.
//!
//! A muster waits for a removed node unless it knows that the removal committed. So a removal ends
//! only once a second entry, which repeats the members, has committed too.
//!
//! Old disks, and nodes that missed a change, could together muster the members from before it. So
//! for every earlier list of members this holds: either all of them that are still members have
//! stored the change that ended it, or too many for all to be old. Two rules keep it so: an addition
//! commits on a majority of the former members too, and the cluster does not come to tolerate
//! another old disk while too many members are behind. Nor does it come to tolerate as many as a list
//! that could muster without the operator's word, unless a node on that list can never vote again.

use forewarn_types::{Member, Members, NodeId, Payload};

use crate::core::{Core, Seat};
use crate::leader::Leadership;
use crate::muster::UNVOUCHED_MEMBERS_MIN;
use crate::progress::{Progress, Trust};
use crate::{ChangeError, Event, Output};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Change {
    Joining(Member),
    Committing { index: u64 },
}

impl Leadership {
    pub fn learner(&self) -> Option<&Member> {
        match &self.change {
            Some(Change::Joining(member)) => Some(member),
            _ => None,
        }
    }
}

impl Core {
    /// Starts adding a node. [`Event::MembersChanged`] tells how it ended.
    pub fn add_member(&mut self, now_ms: u64, member: Member) -> Result<(), ChangeError> {
        self.now_ms = now_ms;
        self.check_no_change()?;
        match self.log.voters().get(member.id) {
            // A key shows that a node is the same, wherever it has moved.
            Some(it) if *it == member || it.key.is_some() && it.key == member.key => {
                return Err(ChangeError::AlreadyMember(member.id));
            }
            Some(_) => return Err(ChangeError::Taken(member.id)),
            None => {}
        }
        if self.log.voters().0.len() >= Members::VOTERS_MAX {
            return Err(ChangeError::TooMany);
        }
        if self.log.used_ids().any(|id| id == member.id) {
            return Err(ChangeError::Removed(member.id));
        }
        self.check_none_outgrown(self.log.voters().0.len() + 1)?;
        if let Some(id) = self.too_far_behind_to_grow() {
            return Err(ChangeError::Behind(id));
        }
        if let Seat::Leading(leadership) = &mut self.seat {
            leadership.followers.insert(member.id, Progress::new(self.log.last_index + 1, now_ms));
            leadership.change = Some(Change::Joining(member));
        }
        self.announce_peers();
        Ok(())
    }

    /// Starts removing a node. [`Event::MembersChanged`] tells how it ended.
    pub fn remove_member(&mut self, now_ms: u64, id: NodeId) -> Result<(), ChangeError> {
        self.now_ms = now_ms;
        self.check_no_change()?;
        if id == self.id {
            return Err(ChangeError::RemovesLeader);
        }
        let mut members = self.log.voters().clone();
        if !members.contains(id) {
            return Err(ChangeError::NotMember(id));
        }
        members.0.retain(|member| member.id != id);
        if members.0.len() < Members::VOTERS_MIN {
            return Err(ChangeError::TooFew);
        }
        if !self.hears_majority(&members, |progress| progress.trust == Trust::Trusted) {
            return Err(ChangeError::NoMajority);
        }
        self.change_to(members);
        Ok(())
    }

    /// Starts removing a node that was never a member, so no majority changes.
    /// [`Event::MembersChanged`] tells how it ended.
    pub fn bar(&mut self, now_ms: u64, id: NodeId) -> Result<(), ChangeError> {
        self.now_ms = now_ms;
        self.check_no_change()?;
        if self.log.voters().contains(id) {
            return Err(ChangeError::AlreadyMember(id));
        } else if self.log.used_ids().any(|used| used == id) {
            return Err(ChangeError::NotMember(id));
        }
        self.commit_change(Payload::Bar(id));
        Ok(())
    }

    pub(crate) fn advance_change(&mut self) {
        let Seat::Leading(leadership) = &self.seat else { return };
        let is_committed = self.commit >= self.log.changed_at();
        match &leadership.change {
            // Only after the removal has committed, so whoever holds the repeat knows that it did.
            None | Some(Change::Committing { .. })
                if is_committed && self.log.ends_in_removal() && self.in_office().is_ok() =>
            {
                self.change_to(self.log.voters().clone());
            }
            Some(Change::Committing { index }) if *index <= self.commit => {
                self.dismiss_last_removed();
                self.end_change(Ok(()));
            }
            Some(Change::Joining(member)) => {
                let progress = &leadership.followers[&member.id];
                if self.is_caught_up(progress) && leadership.transfer.is_none() {
                    let mut members = self.log.voters().clone();
                    members.0.push(member.clone());
                    self.change_to(members);
                } else if !progress.is_heard(self.now_ms, self.config.learner_silence_ms) {
                    self.end_change(Err(ChangeError::Silent(member.id)));
                } else if !progress.is_storing(self.now_ms, self.config.learner_silence_ms) {
                    self.end_change(Err(ChangeError::NotStoring(member.id)));
                }
            }
            _ => {}
        }
    }

    pub(crate) fn end_change(&mut self, result: Result<(), ChangeError>) {
        if let Seat::Leading(leadership) = &mut self.seat {
            leadership.change = None;
            leadership.followers.retain(|id, _| self.log.voters().contains(*id));
        }
        if result.is_err() {
            self.announce_peers();
        }
        self.outputs.push_back(Output::Event(Event::MembersChanged(result)));
    }

    /// A commit needs a majority of each: the members, and the former members while an addition is
    /// not known to have committed. A forced leader does without them only for one that it began with.
    pub(crate) fn quorums(&self) -> impl Iterator<Item = &Members> {
        let voters = self.log.voters();
        let waived = matches!(&self.seat, Seat::Leading(it) if Some(self.log.changed_at()) <= it.forced_through)
            || planted!(self.config, LearnerCommitsItsAddition);
        let former = self.log.members_before_unsettled(self.known_commit());
        [voters].into_iter().chain(former.filter(|it| it.0.len() < voters.0.len() && !waived))
    }

    /// Fails if an earlier list that needs no word to muster is a minority of `size` members, and
    /// all its nodes could still vote. One that was removed may not know it.
    pub fn check_none_outgrown(&self, size: usize) -> Result<(), ChangeError> {
        let voters = self.log.voters();
        let may_vote = |id| match voters.contains(id) {
            true => true,
            false => !self.silenced.contains(&id) && !planted!(self.config, OutgrowUnawareNode),
        };
        let sizes = UNVOUCHED_MEMBERS_MIN..=size.saturating_sub(1) / 2;
        let lists = self.log.rosters().iter().map(|(_, members)| members);
        let Some(list) = lists
            .filter(|_| !planted!(self.config, OutgrowEarlierMembers))
            .find(|it| sizes.contains(&it.0.len()) && it.ids().all(may_vote))
        else {
            return Ok(());
        };
        let size = list.0.len();
        Err(match list.ids().find(|&id| !voters.contains(id)) {
            Some(node) => ChangeError::Unaware { size, node },
            None => {
                let member = list.ids().find(|&id| id != self.id).expect("it has five");
                ChangeError::Outgrown { size, member }
            }
        })
    }

    /// A member that has missed an earlier change, and could complete a muster of as many old disks
    /// as one more member would let the cluster tolerate.
    fn too_far_behind_to_grow(&self) -> Option<NodeId> {
        let Seat::Leading(leadership) = &self.seat else { return None };
        let size = self.log.voters().0.len();
        if size % 2 == 1 || planted!(self.config, GrowWithMembersBehind) {
            return None;
        }
        self.log.rosters().windows(2).find_map(|pair| {
            // Without an entry of this term, a log that lacks the change could still be better.
            let (members, ended_at) = (&pair[0].1, pair[1].0.max(leadership.first_index));
            let is_behind =
                |id: &NodeId| leadership.followers.get(id).is_some_and(|it| it.durable < ended_at);
            let informed = members.0.len() - members.ids().filter(is_behind).count();
            members.ids().find(is_behind).filter(|_| informed <= size / 2)
        })
    }

    fn change_to(&mut self, members: Members) {
        if let Seat::Leading(leadership) = &mut self.seat {
            leadership.followers.retain(|id, _| members.contains(*id));
        }
        self.commit_change(Payload::Members(members));
    }

    fn commit_change(&mut self, change: Payload) {
        if let Seat::Leading(leadership) = &mut self.seat {
            leadership.change = Some(Change::Committing { index: self.log.last_index + 1 });
        }
        self.append_own(change);
    }

    fn check_no_change(&self) -> Result<(), ChangeError> {
        let leadership = self.in_office()?;
        let busy = leadership.change.is_some() || leadership.transfer.is_some();
        if busy { Err(ChangeError::Busy) } else { Ok(()) }
    }
}

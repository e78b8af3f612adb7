//! Leading: sending entries, committing them, admitting recovering nodes, and leaving office.

use std::collections::BTreeMap;

use bytes::Bytes;
use forewarn_types::{Entry, LogId, Members, NodeId, Payload};

use crate::core::{Core, Seat, Standing};
use crate::membership::Change;
use crate::message::{Ack, Body};
use crate::progress::{Progress, Trust};
use crate::read_index::ReadIndex;
use crate::{ChangeError, FollowerStatus, Message, Output};

/// A follower this close to the commit is as good a successor as any: its answers are on their way.
const SUCCESSOR_SLACK_ENTRIES: u64 = 8;
/// A follower may store nothing for this many times as long as its leader, since a new term costs it
/// several writes.
const FOLLOWER_STALLS: u64 = 3;
/// A follower that restarts further behind than this is first asked where its log now ends.
const RESENT_ENTRIES_MAX: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leadership {
    /// The no-op entry that opens the term.
    pub first_index: u64,
    /// The other members, and any node being added.
    pub followers: BTreeMap<NodeId, Progress>,
    pub change: Option<Change>,
    pub transfer: Option<Transfer>,
    pub read_index: ReadIndex,
    /// If an operator forced its muster, the last entry that it began with. The members from before a change up to
    /// there may be too few to commit it.
    pub forced_through: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Transfer {
    successor: NodeId,
    deadline_ms: u64,
}

impl Leadership {
    pub fn link_reset(&mut self, peer: NodeId) {
        if let Some(progress) = self.followers.get_mut(&peer) {
            progress.probing = true;
            progress.fit = false;
        }
    }
}

impl Core {
    /// Appends a block if this node still leads in `term`. After one refusal the term takes no
    /// more, so a proposer's blocks never have a gap.
    pub fn propose(&mut self, now_ms: u64, term: u64, number: u64, bytes: Bytes) -> bool {
        self.offer(now_ms, term, Payload::Block { number, bytes }).is_some()
    }

    /// The same for a command, whose index it returns.
    pub fn propose_command(&mut self, now_ms: u64, term: u64, command: Bytes) -> Option<u64> {
        self.offer(now_ms, term, Payload::Command(command))
    }

    fn offer(&mut self, now_ms: u64, term: u64, payload: Payload) -> Option<u64> {
        self.now_ms = now_ms;
        let open = term == self.term && self.in_office().is_ok_and(|it| it.transfer.is_none());
        open.then(|| self.append_own(payload))
    }

    /// Passes the blocks up to `through`, if this node still leads in `term`. It does so during a handover
    /// too, which leaves its successor less to check.
    pub fn pass(&mut self, now_ms: u64, term: u64, through: u64) {
        self.append_in(now_ms, term, Payload::Pass { through });
    }

    /// Likewise withdraws the blocks after `kept`. If they were this node's own, the term ends, and takes no
    /// more blocks: its proposer would build on those.
    pub fn withdraw(&mut self, now_ms: u64, term: u64, kept: u64, were_own: bool) {
        if self.append_in(now_ms, term, Payload::Withdraw { kept }).is_some() && were_own {
            // With no successor in sight, it resigns at the deadline.
            self.begin_transfer(self.best_successor(None).unwrap_or(self.id));
        }
    }

    fn append_in(&mut self, now_ms: u64, term: u64, payload: Payload) -> Option<u64> {
        self.now_ms = now_ms;
        (term == self.term && self.in_office().is_ok()).then(|| self.append_own(payload))
    }

    /// Appends a no-op entry if this node still leads in `term`, and returns its index. If that
    /// commits before the term ends here, no other leader had committed anything by this call.
    pub fn confirm(&mut self, now_ms: u64, term: u64) -> Option<u64> {
        self.append_in(now_ms, term, Payload::NoOp)
    }

    /// Hands over to `to`, or to the best follower. Once accepted, it always ends the term.
    pub fn transfer_leadership(
        &mut self,
        now_ms: u64,
        to: Option<NodeId>,
    ) -> Result<NodeId, ChangeError> {
        self.now_ms = now_ms;
        if self.in_office()?.transfer.is_some() {
            return Err(ChangeError::Busy);
        }
        match to {
            Some(id) if id == self.id => return Ok(id),
            Some(id) if !self.log.voters().contains(id) => return Err(ChangeError::NotMember(id)),
            _ => {}
        }
        let successor = self.best_successor(to).ok_or(ChangeError::NoSuccessor)?;
        self.begin_transfer(successor);
        Ok(successor)
    }

    fn begin_transfer(&mut self, successor: NodeId) {
        if let Seat::Leading(leadership) = &mut self.seat {
            let deadline_ms = self.now_ms + self.config.election_ms;
            leadership.transfer.get_or_insert(Transfer { successor, deadline_ms });
        }
        self.advance_transfer();
    }

    /// Answers an [`Output::Read`]; with no entries if they could not be read.
    pub fn loaded(&mut self, to: NodeId, mut entries: Vec<Entry>) {
        let Seat::Leading(leadership) = &mut self.seat else { return };
        let Some(progress) = leadership.followers.get_mut(&to) else { return };
        progress.reading = false;
        // A slow read may be from before a rewind, or from an earlier term's log.
        let current = |(entry, index): &(&Entry, u64)| {
            entry.id.index == *index && self.log.contains(entry.id)
        };
        entries.truncate(entries.iter().zip(progress.next..).take_while(current).count());
        let Some(last) = entries.last().filter(|_| !progress.probing) else {
            // The next heartbeat starts it again, so a failing disk is not asked in a loop.
            progress.probing = true;
            return;
        };
        let previous = self.log.id_at(progress.next - 1);
        progress.sent(last.id.index, entries.iter().map(|entry| entry.weight_bytes() as u64).sum());
        self.send(to, Body::Append { previous, commit: self.commit, entries });
    }

    /// Answers an [`Output::Read`] of entries that no node keeps. The follower may have got past them by a
    /// copy, so it is probed again from this log's end.
    pub fn trimmed(&mut self, to: NodeId) {
        let next = self.log.last_index + 1;
        if let Some(progress) = self.progress(to) {
            (progress.next, progress.probing, progress.reading) = (next, true, false);
        }
    }

    /// Takes office. `mustered` has the nonces of the nodes that voted in a muster, and `successors` the members
    /// that a forced one has chosen.
    pub(crate) fn lead(&mut self, mustered: &BTreeMap<NodeId, u64>, successors: Option<Members>) {
        let first_index = self.append_own(Payload::NoOp);
        let promoted_at = successors.map(|it| self.append_own(Payload::Members(it)));
        let start = |id| {
            let mut progress = Progress::new(first_index, self.now_ms);
            if let Some(&nonce) = mustered.get(&id) {
                progress.hear(nonce, self.now_ms);
                progress.trust = Trust::Admitted { index: first_index };
            }
            (id, progress)
        };
        let followers = self.others().into_iter().map(start).collect();
        let forced =
            !mustered.is_empty() && !self.others().iter().all(|id| mustered.contains_key(id));
        self.seat = Seat::Leading(Leadership {
            first_index,
            followers,
            change: None,
            transfer: None,
            read_index: ReadIndex::default(),
            forced_through: promoted_at.or(forced.then_some(first_index)),
        });
        self.end_campaign();
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        self.others().into_iter().for_each(|id| self.send_heartbeat(id));
    }

    pub(crate) fn in_office(&self) -> Result<&Leadership, ChangeError> {
        match &self.seat {
            Seat::Leading(leadership) if self.commit >= leadership.first_index => Ok(leadership),
            _ => Err(ChangeError::NotLeader),
        }
    }

    pub(crate) fn beat(&mut self) {
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        self.resign_if_unhealthy();
        if self.is_applier_stalled() || !self.is_fit_to_lead {
            // With no fit successor it stays, and tries again at the next beat.
            let _ = self.transfer_leadership(self.now_ms, None);
        }
        self.advance_transfer();
        self.advance_change();
        let (now_ms, last_index) = (self.now_ms, self.log.last_index);
        if let Seat::Leading(leadership) = &mut self.seat {
            leadership.followers.values_mut().for_each(|it| it.note_storing(last_index, now_ms));
        }
        let Seat::Leading(leadership) = &self.seat else { return };
        // Followers that wait for a barrier do not count. If they are needed, it can never
        // commit, and only a muster will do.
        let usable = |progress: &Progress| {
            !matches!(progress.trust, Trust::Waiting { .. })
                && progress.is_storing(now_ms, FOLLOWER_STALLS * self.config.stall_ms)
        };
        if !self.quorums().all(|voters| self.hears_majority(voters, usable)) {
            self.resign(None);
            // Its log is the best, so a muster would be waiting for it.
            return self.lose_leader(self.id, 0);
        }
        for id in leadership.followers.keys().copied().collect::<Vec<_>>() {
            self.send_heartbeat(id);
            if self.progress(id).is_some_and(Progress::needs_probe) {
                self.send_probe(id);
            }
        }
        self.send_read_index();
    }

    pub(crate) fn hears_majority(&self, of: &Members, counts: impl Fn(&Progress) -> bool) -> bool {
        let Seat::Leading(leadership) = &self.seat else { return false };
        let heard = (of.ids().filter_map(|id| leadership.followers.get(&id)))
            .filter(|it| it.is_heard(self.now_ms, self.config.quorum_ms) && counts(it));
        heard.count() + 1 >= of.majority()
    }

    /// Tells followers of new commits, and asks for the entries that they have room for. Entries carry
    /// the commit too, but are slow to arrive.
    pub(crate) fn replicate(&mut self) {
        let Seat::Leading(leadership) = &mut self.seat else { return };
        for (&to, progress) in leadership.followers.iter_mut().filter(|(_, it)| !it.probing) {
            // One that is still being sent committed entries learns it from them.
            if progress.commit_sent < self.commit && self.commit < progress.next {
                progress.commit_sent = self.commit;
                let body = Body::Commit { commit: self.commit };
                self.outputs
                    .push_back(Output::Send { to, message: Message { term: self.term, body } });
            }
            let wants_more = progress.next <= self.log.last_index && !progress.reading;
            if wants_more && progress.has_room(self.config.window_bytes) {
                progress.reading = true;
                let bytes_max = self.config.message_bytes;
                self.outputs.push_back(Output::Read { to, first: progress.next, bytes_max });
            }
        }
    }

    pub(crate) fn on_ack(&mut self, from: NodeId, ack: Ack) {
        let (now_ms, last_index) = (self.now_ms, self.log.last_index);
        let Some(progress) = self.progress(from) else { return };
        if ack.matched > last_index || ack.durable > ack.matched {
            return;
        }
        progress.hear(ack.nonce, now_ms);
        progress.acknowledge(&ack);
        if progress.trust == Trust::Unknown {
            // An entry made now can only commit if this leader is current after the node's boot.
            // It also defeats every candidate that holds a vote which the node has forgotten.
            progress.trust = Trust::Waiting { barrier: last_index + 1 };
            if progress.next + RESENT_ENTRIES_MAX < last_index {
                // Its start may have copied most of what it lacked.
                (progress.next, progress.probing) = (last_index + 1, true);
            }
            self.append_own(Payload::NoOp);
        }
        self.advance_commit();
    }

    pub(crate) fn on_mismatch(&mut self, from: NodeId, nonce: u64, previous: u64, hint: LogId) {
        let (now_ms, shared) = (self.now_ms, self.log.last_possibly_shared(hint).index);
        let Some(progress) = self.progress(from) else { return };
        progress.hear(nonce, now_ms);
        if progress.heeds_mismatch(previous) {
            progress.rewind(shared.min(previous - 1));
            self.send_probe(from);
        }
    }

    pub(crate) fn advance_commit(&mut self) {
        let Seat::Leading(leadership) = &self.seat else { return };
        let own = self.writes.durable.index;
        if !self.is_trusted() && own >= leadership.first_index {
            let admitted_at = self.log.id_at(leadership.first_index);
            self.standing = Standing::Trusted { admitted_at };
        }
        let on_majority = |voters: &Members| {
            let mut durable = [0; Members::VOTERS_MAX];
            for (slot, id) in durable.iter_mut().zip(voters.ids()) {
                *slot = match leadership.followers.get(&id) {
                    None => own,
                    Some(it) if it.trust == Trust::Trusted => it.durable,
                    Some(it) if planted!(self.config, RecoveringAckCounts) => it.durable,
                    Some(_) => 0,
                };
            }
            let durable = &mut durable[..voters.0.len()];
            durable.sort_unstable_by(|a, b| b.cmp(a));
            durable[voters.majority() - 1]
        };
        let mut commit = self.quorums().map(on_majority).min().unwrap_or(0);
        if !planted!(self.config, CommitBeforeLeaderFlush) {
            commit = commit.min(own);
        }
        // Counting copies of an earlier term's entry proves nothing (figure 8 of the Raft paper).
        if commit >= leadership.first_index {
            self.commit = self.commit.max(commit);
        }
        self.admit();
        self.advance_change();
        self.advance_transfer();
    }

    fn admit(&mut self) {
        let Seat::Leading(leadership) = &mut self.seat else { return };
        let mut admitted = Vec::new();
        for (&id, progress) in &mut leadership.followers {
            if let Trust::Waiting { barrier } = progress.trust
                && (barrier <= self.commit || planted!(self.config, AdmitBeforeBarrierCommits))
            {
                progress.trust = Trust::Admitted { index: barrier };
                admitted.push(id);
            }
        }
        admitted.into_iter().for_each(|id| self.send_heartbeat(id));
    }

    fn advance_transfer(&mut self) {
        let Seat::Leading(Leadership { transfer: Some(transfer), followers, .. }) = &self.seat
        else {
            return;
        };
        let last = self.log.last_index;
        let ready = followers.get(&transfer.successor).is_some_and(|it| it.durable == last);
        if ready && self.commit == last {
            self.resign(Some(transfer.successor));
        } else if self.now_ms >= transfer.deadline_ms {
            self.resign(self.best_successor(None));
        }
    }

    fn best_successor(&self, only: Option<NodeId>) -> Option<NodeId> {
        let Seat::Leading(leadership) = &self.seat else { return None };
        let eligible = |(id, progress): &(&NodeId, &Progress)| {
            only.is_none_or(|only| only == **id)
                && self.log.voters().contains(**id)
                && progress.fit
                && self.is_caught_up(progress)
        };
        // The first in the succession keeps its cache warm for this.
        let best = leadership.followers.iter().filter(eligible).min_by_key(|(id, progress)| {
            let silent = !progress.is_heard(self.now_ms, 2 * self.config.heartbeat_ms);
            let lag = self.commit.saturating_sub(progress.matched + SUCCESSOR_SLACK_ENTRIES);
            (silent, lag, self.log.voters().turn_after_heir(**id, self.id, self.heir))
        });
        best.map(|(id, _)| *id)
    }

    pub(crate) fn is_caught_up(&self, progress: &Progress) -> bool {
        progress.trust == Trust::Trusted
            && progress.is_heard(self.now_ms, self.config.election_ms)
            && progress.durable + self.config.lag_entries_max >= self.commit
    }

    pub(crate) fn resign_if_unhealthy(&mut self) {
        if !self.is_healthy() {
            self.resign(self.best_successor(None));
        }
    }

    fn resign(&mut self, successor: Option<NodeId>) {
        if matches!(self.seat, Seat::Leading(_)) {
            for id in self.others() {
                self.send(id, Body::Commit { commit: self.commit });
                self.send(id, Body::Resign { successor });
            }
            self.step_down();
            self.await_leader();
        }
    }

    pub(crate) fn step_down(&mut self) {
        if let Seat::Leading(leadership) = std::mem::replace(&mut self.seat, Seat::Follower)
            && leadership.change.is_some()
        {
            self.end_change(Err(ChangeError::Interrupted));
        }
    }

    pub(crate) fn follower_statuses(&self) -> Vec<FollowerStatus> {
        let Seat::Leading(leadership) = &self.seat else { return Vec::new() };
        let describe = |(&id, progress): (&NodeId, &Progress)| FollowerStatus {
            id,
            durable: progress.durable,
            recovering: progress.trust != Trust::Trusted,
            silent_ms: self.now_ms.saturating_sub(progress.heard_ms),
        };
        leadership.followers.iter().map(describe).collect()
    }

    pub(crate) fn progress(&mut self, id: NodeId) -> Option<&mut Progress> {
        let Seat::Leading(leadership) = &mut self.seat else { return None };
        leadership.followers.get_mut(&id)
    }

    fn send_heartbeat(&mut self, to: NodeId) {
        let admission = self.progress(to).and_then(|progress| progress.admission());
        self.send(to, Body::Heartbeat { commit: self.commit, admission });
    }

    fn send_probe(&mut self, to: NodeId) {
        if let Some(next) = self.progress(to).map(|progress| progress.next) {
            let previous = self.log.id_at(next - 1);
            self.send(to, Body::Append { previous, commit: self.commit, entries: Vec::new() });
        }
    }
}

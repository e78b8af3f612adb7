//! One node's consensus state, and its inputs and outputs. What it does with them is in
//! `follower`, `election`, `muster`, `leader`, `read_index`, `poll`, `membership` and `removal`.

use std::collections::{BTreeSet, VecDeque};

use forewarn_types::{Entry, LogId, Member, NodeId, Payload};

use crate::election::{Campaign, Candidacy, PreVote};
use crate::follower::Following;
use crate::leader::Leadership;
use crate::leap::TERM_SHOWN_MAX;
use crate::message::Body;
use crate::poll::Poll;
use crate::writes::{Stored, Writes};
use crate::{Boot, Config, Event, LogShape, LogWrite, Message, Output, Role, Status, Voter};

/// More than 2,000 forced starts skip, beyond the terms from which they may leap. A term never falls, so one
/// wild message could otherwise use up all that there are.
const TERM_JUMP_MAX: u64 = 1 << 36;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Core {
    pub(crate) config: Config,
    pub(crate) id: NodeId,
    pub(crate) voter: Voter,
    pub(crate) copied: bool,
    /// Whether a majority agrees with this node's wall clock. Without that it makes no blocks.
    pub(crate) is_fit_to_lead: bool,
    pub(crate) heir: Option<NodeId>,
    /// The same, if its link has been reset since it was named.
    pub(crate) lost_heir: Option<NodeId>,
    pub(crate) now_ms: u64,
    /// When a leader next sends heartbeats, or any other node next campaigns.
    pub(crate) deadline_ms: u64,
    /// When it last heard a leader, or [showed its log](Self::showing_due_ms).
    pub(crate) shown_ms: u64,
    pub(crate) term: u64,
    pub(crate) log: LogShape,
    pub(crate) writes: Writes,
    pub(crate) commit: u64,
    /// Announced as committed. It is past `commit` while a follower's disk is behind its leader's word.
    pub(crate) decided: u64,
    /// Committed by the boot's mark, or by a peer's answer. Nothing is announced for that: until a
    /// leader confirms them, those entries may belong to a history that the cluster has lost.
    pub(crate) marked: u64,
    pub(crate) standing: Standing,
    pub(crate) seat: Seat,
    pub(crate) following: Following,
    pub(crate) campaign: Campaign,
    pub(crate) poll: Poll,
    /// Removed nodes that can never vote again, by the operator's word.
    pub(crate) silenced: BTreeSet<NodeId>,
    pub(crate) outputs: VecDeque<Output>,
    applied: u64,
    /// When the applier last moved, or was last given work while idle.
    applying_since_ms: u64,
    announced_commit: u64,
    announced_role: Event,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Standing {
    /// The disk may lack things that this node once promised.
    Recovering,
    /// It counts in quorums, and has caught up once the log is committed as far as `admitted_at`.
    Trusted {
        admitted_at: LogId,
    },
    CaughtUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Seat {
    Follower,
    PreCandidate(PreVote),
    Candidate(Candidacy),
    Leading(Leadership),
    Stopped,
}

impl Core {
    /// `now_ms` is any monotonic clock, the same one in every call.
    /// An order that the `voter` was given by another lapses.
    pub fn new(config: Config, mut voter: Voter, boot: Boot, now_ms: u64) -> Self {
        let Boot { nonce, term, log, applied, commit_mark, copied } = boot;
        (voter.nonce, voter.order) = (nonce, None);
        let term = term.max(log.last().term);
        let commit = applied.min(log.last_index);
        let marked = commit_mark.filter(|id| log.contains(*id)).map_or(0, |id| id.index);
        let mut core = Self {
            deadline_ms: now_ms + config.turn_ms,
            shown_ms: now_ms,
            config,
            id: voter.id,
            copied: copied || log.last() < voter.past.remembered,
            voter,
            is_fit_to_lead: true,
            heir: None,
            lost_heir: None,
            now_ms,
            term,
            writes: Writes::new(Stored { term, index: log.last_index }),
            log,
            commit,
            decided: commit,
            marked,
            standing: Standing::Recovering,
            seat: Seat::Follower,
            following: Following::default(),
            campaign: Campaign::default(),
            poll: Poll::default(),
            silenced: BTreeSet::new(),
            outputs: VecDeque::new(),
            applied,
            applying_since_ms: now_ms,
            announced_commit: commit,
            announced_role: Event::Following { term, leader: None },
        };
        core.announce_peers();
        core
    }

    /// Runs the timers. Cheap enough to call after every batch of inputs.
    pub fn tick(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        if now_ms >= self.deadline_ms {
            match self.seat {
                Seat::Leading(_) => self.beat(),
                Seat::Stopped => {}
                _ if self.config.is_learner => self.await_leader(),
                _ => self.time_out(),
            }
        }
        if self.showing_due_ms() == Some(now_ms) {
            self.ask_others();
        }
    }

    /// When `tick` is next needed.
    pub fn deadline_ms(&self) -> u64 {
        self.showing_due_ms().map_or(self.deadline_ms, |it| it.min(self.deadline_ms))
    }

    pub fn output(&mut self) -> Option<Output> {
        // Left until now, so that a batch of inputs costs one message to each peer.
        if self.outputs.is_empty() && !matches!(self.seat, Seat::Stopped) {
            self.replicate();
            self.acknowledge();
            self.announce();
            self.advance_questions();
            self.advance_poll(self.announced_commit);
        }
        self.outputs.pop_front()
    }

    pub fn receive(&mut self, now_ms: u64, from: NodeId, message: Message) {
        self.now_ms = now_ms;
        if from == self.id || matches!(self.seat, Seat::Stopped) {
            return;
        }
        if self.has_removed(from) {
            return self.answer_removed(from, &message);
        }
        let Message { term, body } = message;
        if body == Body::Dismissed && self.voter.dismissed_by.is_none() {
            self.ask_others();
        }
        if term > self.term.max(TERM_SHOWN_MAX) + TERM_JUMP_MAX
            || !self.voter.heeds(now_ms, from, term, &body)
            || self.doubts(&body)
        {
            return;
        }
        // A campaign moves nobody's term unless it is granted a vote, so a node that was cut off
        // cannot unseat a leader by asking.
        let campaigning = matches!(
            body,
            Body::PreVote { .. } | Body::Answer(_) | Body::RequestVote { .. } | Body::Dismissed
        );
        if term > self.term && !campaigning {
            self.mark_if_unused();
            self.raise_term(term);
        }
        match body {
            Body::PreVote { last } => self.on_pre_vote(from, last),
            Body::Answer(answer) => self.on_answer(from, term, answer),
            Body::RequestVote { candidate, last, muster, .. } => {
                self.on_request_vote(from, term, candidate, last, muster);
            }
            Body::Vote { candidate, granted, stored } => {
                self.on_vote(from, term, candidate, granted, stored)
            }
            Body::Dismissed => self.retire(),
            Body::Heartbeat { .. } | Body::ReadIndex { .. } if term < self.term => {
                self.send(from, Body::Outdated)
            }
            _ if term < self.term => {}
            Body::Append { previous, commit, entries } => {
                self.on_append(from, previous, commit, entries);
            }
            Body::Commit { commit } => self.on_commit(from, commit),
            Body::Heartbeat { commit, admission } => self.on_heartbeat(from, commit, admission),
            Body::Resign { successor } => self.on_resign(from, successor),
            Body::Ack(ack) => self.on_ack(from, ack),
            Body::Mismatch { nonce, previous, hint } => {
                self.on_mismatch(from, nonce, previous, hint);
            }
            Body::ReadIndex { call } => self.on_read_index(from, call),
            Body::Present { call } => self.on_present(from, call),
            Body::Poll { nonce, call } => self.on_poll(from, nonce, call),
            Body::LogEnd { nonce, call, index } => self.on_log_end(from, nonce, call, index),
            Body::Outdated => {}
        }
    }

    /// The link to `peer` broke, so messages may have been lost and the peer may be dead.
    pub fn link_reset(&mut self, now_ms: u64, peer: NodeId) {
        self.now_ms = now_ms;
        self.lost_heir = self.heir.filter(|heir| *heir == peer).or(self.lost_heir);
        match &mut self.seat {
            Seat::Leading(leadership) => leadership.link_reset(peer),
            Seat::Follower if self.following.leader == Some(peer) => {
                self.lose_leader(peer, 0);
                self.begin_yielding();
            }
            _ => {}
        }
    }

    /// Every write up to `ticket` is durable.
    pub fn flushed(&mut self, now_ms: u64, ticket: u64) {
        self.now_ms = now_ms;
        let term_was_durable = self.is_term_durable();
        self.writes.flushed(now_ms, ticket);
        if !term_was_durable && self.is_term_durable() {
            self.on_term_durable();
        }
        match self.seat {
            Seat::Leading(_) => self.advance_commit(),
            Seat::Stopped => {}
            _ => self.on_follower_flush(),
        }
    }

    /// A write failed. The node neither leads nor stands until the next `flushed`.
    pub fn write_failed(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.writes.fail();
        self.resign_if_unhealthy();
    }

    /// How far the node's state has got. It only steers the choice of leader.
    pub fn applied(&mut self, index: u64) {
        if index != self.applied {
            (self.applied, self.applying_since_ms) = (index, self.now_ms);
        }
    }

    /// It only steers the choice of leader.
    pub fn set_fit_to_lead(&mut self, is_fit: bool) {
        self.is_fit_to_lead = is_fit;
    }

    /// Who stands first, and is the first choice in a handover. It only steers the choice of leader.
    pub fn set_heir(&mut self, heir: Option<NodeId>) {
        (self.heir, self.lost_heir) = (heir, self.lost_heir.filter(|id| Some(*id) == heir));
    }

    pub fn status(&self) -> Status {
        let role = match (self.standing, self.role_event()) {
            (Standing::CaughtUp, Event::Leading { .. }) => Role::Leader,
            (Standing::CaughtUp, _) => Role::Follower,
            _ => Role::Recovering,
        };
        Status {
            role,
            term: self.term,
            leader: if role == Role::Leader { Some(self.id) } else { self.following.leader },
            last: self.log.last(),
            durable: self.writes.durable.index,
            committed: self.announced_commit,
            heard_committed: self.commit.max(self.following.leader_commit),
            members: self.log.voters().clone(),
            followers: self.follower_statuses(),
            waiting: self.campaign.waiting.clone(),
            emptied: self.is_emptied(),
        }
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.standing != Standing::Recovering
    }

    pub(crate) fn is_emptied(&self) -> bool {
        self.copied && !self.is_trusted() || self.log.last_index == 0
    }

    /// The last index that is known to have been committed.
    pub(crate) fn known_commit(&self) -> u64 {
        self.commit.max(self.marked)
    }

    pub(crate) fn is_healthy(&self) -> bool {
        self.writes.is_healthy(self.now_ms, self.config.stall_ms)
    }

    pub(crate) fn is_term_durable(&self) -> bool {
        self.writes.durable.term == self.term
    }

    pub(crate) fn lags_in_applying(&self) -> bool {
        self.commit.saturating_sub(self.applied) > self.config.lag_entries_max
            || self.is_applier_stalled()
    }

    /// A full or hung disk may stop the store first. The proposer then waits, and no write to the
    /// log is left to fail.
    pub(crate) fn is_applier_stalled(&self) -> bool {
        self.applied < self.announced_commit
            && self.now_ms > self.applying_since_ms + self.config.apply_stall_ms
    }

    pub(crate) fn send(&mut self, to: NodeId, body: Body) {
        self.outputs.push_back(Output::Send { to, message: Message { term: self.term, body } });
    }

    /// For a node that is about to take the term of a cluster that has run. Its disk would then no
    /// longer show that it was unused, and so may be an old one.
    pub(crate) fn mark_if_unused(&mut self) {
        // Even if it counts as emptied already: a start on a full disk knows that only in memory.
        if self.log.is_unused(self.term) {
            self.copied = true;
            self.write(LogWrite::Copied);
        }
    }

    pub(crate) fn raise_term(&mut self, term: u64) {
        self.step_down();
        self.term = term;
        self.following = Following::default();
        self.write(LogWrite::Term(term));
        self.await_leader();
    }

    pub(crate) fn append(&mut self, entries: Vec<Entry>) {
        let changes = self.log.members.len();
        entries.iter().for_each(|entry| self.log.push(entry));
        self.write(LogWrite::Append(entries));
        if self.log.members.len() != changes {
            self.announce_peers();
        }
    }

    /// Appends an entry of this node's own term, and returns its index.
    pub(crate) fn append_own(&mut self, payload: Payload) -> u64 {
        let id = LogId { term: self.term, index: self.log.last_index + 1 };
        self.append(vec![Entry { id, payload }]);
        id.index
    }

    pub(crate) fn truncate_after(&mut self, index: u64) {
        let changes = self.log.members.len();
        self.log.truncate_after(index);
        self.write(LogWrite::TruncateAfter(index));
        if self.log.members.len() != changes {
            self.announce_peers();
        }
    }

    fn write(&mut self, write: LogWrite) {
        let after = Stored { term: self.term, index: self.log.last_index };
        let ticket = self.writes.start(self.now_ms, after);
        self.outputs.push_back(Output::Write { ticket, write });
    }

    /// The voters, and the nodes that are being added or promoted.
    pub(crate) fn peers(&self) -> Vec<Member> {
        let mut peers = self.log.voters().0.clone();
        if let Seat::Leading(leadership) = &self.seat {
            peers.extend(leadership.learner().cloned());
        } else {
            peers.extend(self.newcomers().cloned());
        }
        peers
    }

    pub(crate) fn announce_peers(&mut self) {
        let peers = self.peers();
        if !peers.is_empty() {
            self.outputs.push_back(Output::Peers(peers));
        }
    }

    pub(crate) fn announce(&mut self) {
        let mut committed = self.commit.min(self.writes.durable.index);
        if planted!(self.config, CommitBeforeLeaderFlush) && matches!(self.seat, Seat::Leading(_)) {
            committed = self.commit;
        }
        let role = self.role_event();
        // A deposed leader learns of that before it is handed its successor's blocks.
        if matches!(role, Event::Following { .. }) {
            self.announce_role(role.clone());
        }
        let decided = committed.max(self.heard_decided());
        if decided > self.decided {
            self.decided = decided;
            self.outputs.push_back(Output::Event(Event::Decided(decided)));
        }
        if committed > self.announced_commit {
            if self.applied >= self.announced_commit {
                self.applying_since_ms = self.now_ms;
            }
            self.announced_commit = committed;
            self.outputs.push_back(Output::Event(Event::Committed(committed)));
        }
        // The admitting entry may be dropped by a later leader. An entry of that later term then
        // proves as much, whatever its index.
        if let Standing::Trusted { admitted_at } = self.standing
            && self.log.id_at(committed) >= admitted_at
        {
            (self.standing, self.voter.has_unread) = (Standing::CaughtUp, false);
            self.outputs.push_back(Output::Event(Event::CaughtUp));
        }
        self.announce_role(role);
    }

    fn announce_role(&mut self, role: Event) {
        if role != self.announced_role {
            self.announced_role = role.clone();
            self.poll.drop_questions();
            self.outputs.push_back(Output::Event(role));
        }
    }

    fn role_event(&self) -> Event {
        match &self.seat {
            Seat::Leading(leadership) if self.commit >= leadership.first_index => {
                Event::Leading { term: self.term }
            }
            _ => Event::Following { term: self.term, leader: self.following.leader },
        }
    }
}

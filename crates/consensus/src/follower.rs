//! Copying a leader's log. A recovering node does the same, but its acknowledgements say that they
//! are not to be counted.

use forewarn_types::{Entry, LogId, NodeId};

use crate::core::{Core, Seat, Standing};
use crate::message::{Ack, Admission, Body};
use crate::{Alarm, Event, Output};

/// What a node knows of the current term's leader. A new term starts it afresh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Following {
    /// `None` again once the leader is given up.
    pub leader: Option<NodeId>,
    pub heard_ms: u64,
    /// The leader has resigned, so its late messages are no sign of life.
    resigned: bool,
    /// This log equals the leader's up to here.
    matched: u64,
    pub leader_commit: u64,
    admission_index: Option<u64>,
    ack_due_to: Option<NodeId>,
    /// The candidate and its nonce. Only a muster hears of the vote before the term is durable.
    pub voted_for: Option<(NodeId, u64)>,
}

impl Core {
    pub(crate) fn on_append(
        &mut self,
        leader: NodeId,
        previous: LogId,
        commit: u64,
        entries: Vec<Entry>,
    ) {
        self.hear_leader(leader, commit);
        if !self.log.contains(previous) {
            let hint = self.log.last_possibly_shared(previous);
            self.send(
                leader,
                Body::Mismatch { nonce: self.voter.nonce, previous: previous.index, hint },
            );
            return;
        }
        self.take_entries(leader, previous, entries);
    }

    /// The log must contain `previous`.
    pub(crate) fn take_entries(
        &mut self,
        leader: NodeId,
        previous: LogId,
        mut entries: Vec<Entry>,
    ) {
        let matched = previous.index + entries.len() as u64;
        let held = entries.iter().take_while(|entry| self.log.contains(entry.id)).count();
        entries.drain(..held);
        match entries.first().map(|entry| entry.id.index) {
            None => self.following.ack_due_to = Some(leader),
            Some(index) if index <= self.known_commit().max(self.decided) => {
                return self.diverge(Alarm { index, leader, term: self.term });
            }
            Some(index) => {
                if index <= self.log.last_index {
                    self.truncate_after(index - 1);
                }
                self.append(entries);
            }
        }
        self.following.matched = self.following.matched.max(matched);
        self.follow_progress();
    }

    pub(crate) fn on_commit(&mut self, leader: NodeId, commit: u64) {
        self.hear_leader(leader, commit);
        self.follow_progress();
    }

    pub(crate) fn on_heartbeat(
        &mut self,
        leader: NodeId,
        commit: u64,
        admission: Option<Admission>,
    ) {
        if let Some(admission) = admission.filter(|admission| admission.nonce == self.voter.nonce) {
            self.following.admission_index.get_or_insert(admission.index);
        }
        self.following.ack_due_to = Some(leader);
        self.on_commit(leader, commit);
        self.send_poll();
    }

    pub(crate) fn on_resign(&mut self, leader: NodeId, successor: Option<NodeId>) {
        self.following.resigned = true;
        self.following.leader = None;
        if successor == Some(self.id) && self.is_trusted() && self.may_stand() {
            self.request_votes_at_once();
        } else if matches!(self.seat, Seat::Follower) {
            self.lose_leader(leader, successor.map_or(0, |_| self.config.heartbeat_ms));
        }
    }

    pub(crate) fn on_follower_flush(&mut self) {
        self.following.ack_due_to = self.following.leader;
        self.follow_progress();
    }

    pub(crate) fn acknowledge(&mut self) {
        if let Some(leader) = self.following.ack_due_to.take().filter(|_| !self.config.is_learner) {
            let ack = Ack {
                nonce: self.voter.nonce,
                matched: self.following.matched,
                durable: self.durably_matched(),
                trusted: self.is_trusted(),
                fit: self.is_healthy() && !self.lags_in_applying() && self.is_fit_to_lead,
            };
            self.send(leader, Body::Ack(ack));
        }
    }

    /// How much of this log its leader has called committed.
    pub(crate) fn heard_decided(&self) -> u64 {
        let is_careless = planted!(self.config, DecideUnmatched);
        let matched = if is_careless { self.log.last_index } else { self.following.matched };
        self.following.leader_commit.min(matched)
    }

    fn hear_leader(&mut self, leader: NodeId, commit: u64) {
        assert!(!matches!(self.seat, Seat::Leading(_)), "two leaders in term {}", self.term);
        self.following.leader_commit = self.following.leader_commit.max(commit);
        if !self.following.resigned {
            self.seat = Seat::Follower;
            self.end_campaign();
            self.following.leader = Some(leader);
            self.following.heard_ms = self.now_ms;
            self.await_leader();
        }
    }

    /// Nothing counts until the term is durable too: a restart in an earlier term would let a
    /// deposed leader overwrite what this node has acknowledged or applied.
    fn durably_matched(&self) -> u64 {
        if planted!(self.config, AckBeforeFlush) {
            return self.following.matched;
        }
        let durable = if self.is_term_durable() { self.writes.durable.index } else { 0 };
        self.following.matched.min(durable)
    }

    fn follow_progress(&mut self) {
        let durable = self.durably_matched();
        self.commit = self.commit.max(self.following.leader_commit.min(durable));
        if let Some(index) = self.following.admission_index
            && index <= durable
            && !self.is_trusted()
        {
            self.standing = Standing::Trusted { admitted_at: LogId { term: self.term, index } };
            self.following.ack_due_to = self.following.leader;
        }
    }

    pub(crate) fn diverge(&mut self, alarm: Alarm) {
        self.seat = Seat::Stopped;
        self.deadline_ms = u64::MAX;
        self.outputs.push_back(Output::Event(Event::Diverged(alarm)));
    }
}

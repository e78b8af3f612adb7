//! Choosing a leader. A node first *polls*, which changes nothing, and then *canvasses* for votes
//! in a new term, if the answers allow one of two kinds of election.
//!
//! - An ordinary election needs a majority of trusted nodes, as in Raft.
//! - A *muster* needs every member, trusted or not. A committed entry is on a majority and at most
//!   a minority of disks are old, so the best log of all holds it. Each vote must come from the
//!   same run of the node as its answer did. All those runs were then alive at one instant, which
//!   is what "at most four at once" speaks of: otherwise the five holders of an entry could each be
//!   old just when asked.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::{LogId, NodeId};

use crate::core::{Core, Seat};
use crate::message::{Answer, Body};

/// A muster without some members, or a forced one, may have missed terms that were used. It skips
/// at least this many, so that a node returning from the lost history cannot mistake new entries
/// for its own, nor win an election with them.
const TERM_LEAP: u64 = 1 << 24;

/// Timeouts double with each election that brings no leader, so that slow disks can finish one.
const DOUBLINGS_MAX: u32 = 2;

/// What lasts from losing one leader to finding the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Campaign {
    elections: u32,
    /// Since when the answers have allowed a muster that is worth waiting to avoid.
    patient_since_ms: Option<u64>,
    pub absent: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Poll {
    answers: BTreeMap<NodeId, Answer>,
    highest_term: u64,
    /// Then the answers are too old to go by.
    expires_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Canvass {
    votes: BTreeSet<NodeId>,
    /// The nonce of every other node that must vote. `None` in an ordinary election.
    muster: Option<BTreeMap<NodeId, u64>>,
    expires_ms: u64,
}

/// The muster that a poll's answers allow.
struct Muster {
    patience_ms: u64,
    leaps: bool,
}

impl Core {
    pub(crate) fn may_stand(&self) -> bool {
        self.log.voters().contains(self.id) && self.is_healthy() && self.is_term_durable()
    }

    /// Restarts the election timer.
    pub(crate) fn await_leader(&mut self) {
        let timeout_ms = self.backed_off(self.config.election_ms);
        let spread_ms = match self.following.leader {
            Some(leader) => self.turn_ms(leader),
            None => self.draw(timeout_ms / 2),
        };
        self.deadline_ms = self.now_ms + timeout_ms + spread_ms + self.handicap_ms();
    }

    /// Gives up a leader that is known to be gone, without waiting for a timeout.
    pub(crate) fn lose_leader(&mut self, leader: NodeId, delay_ms: u64) {
        self.following.leader = None;
        self.deadline_ms = self.now_ms + delay_ms + self.turn_ms(leader) + self.handicap_ms();
    }

    /// Nodes that start a timer at about the same moment take turns, in the order of their ids from
    /// `after` on. Random waits would collide, and with four nodes dead any split vote fails.
    fn turn_ms(&self, after: NodeId) -> u64 {
        let ahead = self.log.voters().turn(self.id, after);
        self.config.turn_ms / 3 + self.config.turn_ms * ahead as u64
    }

    pub(crate) fn time_out(&mut self) {
        self.following.leader = None;
        if let Seat::Canvassing(canvass) = &self.seat
            && self.is_healthy()
            && (self.now_ms < canvass.expires_ms || !self.is_term_durable())
        {
            return self.ask_for_votes();
        }
        if !self.may_stand() {
            self.seat = Seat::Follower;
            return self.await_leader();
        }
        if let Seat::Polling(poll) = &self.seat
            && self.now_ms >= poll.expires_ms
        {
            let silent = |id: &NodeId| !poll.answers.contains_key(id);
            self.campaign.absent = self.log.voters().ids().filter(silent).collect();
            if self.possible_muster(poll).is_none() {
                self.campaign.patient_since_ms = None;
            }
            self.seat = Seat::Follower;
        }
        if !matches!(self.seat, Seat::Polling(_)) {
            self.seat = Seat::Polling(Poll {
                answers: BTreeMap::from([(self.id, self.answer())]),
                highest_term: self.term,
                expires_ms: self.now_ms + self.config.quorum_ms,
            });
        }
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        self.others().into_iter().for_each(|id| self.send(id, Body::Poll));
    }

    pub(crate) fn on_poll(&mut self, from: NodeId) {
        // A stalled disk could not store a vote, and a muster would wait for it for ever.
        if self.is_healthy() {
            self.send(from, Body::Answer(self.answer()));
        }
    }

    pub(crate) fn on_answer(&mut self, from: NodeId, term: u64, answer: Answer) {
        let own = self.answer();
        let Seat::Polling(poll) = &mut self.seat else { return };
        if self.log.voters().contains(from) {
            poll.answers.extend([(from, answer), (self.id, own)]);
            poll.highest_term = poll.highest_term.max(term);
            self.weigh_answers();
        }
    }

    fn weigh_answers(&mut self) {
        let Seat::Polling(poll) = &self.seat else { return };
        let term = poll.highest_term + 1;
        let supports = |answer: &&Answer| {
            let counts = answer.trusted || planted!(self.config, RecoveringNodeVotes);
            counts && !answer.led && answer.last <= self.log.last()
        };
        let supporters = poll.answers.values().filter(supports).count();
        if self.is_trusted() && supporters >= self.log.voters().majority() {
            return self.canvass(term, None);
        }
        let Some(muster) = self.possible_muster(poll) else { return };
        let since_ms = *self.campaign.patient_since_ms.get_or_insert(self.now_ms);
        if self.now_ms >= since_ms + muster.patience_ms {
            let others = poll.answers.iter().filter(|(id, _)| **id != self.id);
            let nonces = others.map(|(id, answer)| (*id, answer.nonce)).collect();
            let leap = if muster.leaps { TERM_LEAP + self.draw(TERM_LEAP) } else { 0 };
            self.canvass(term + leap, Some(nonces));
        }
    }

    fn possible_muster(&self, poll: &Poll) -> Option<Muster> {
        let count = |test: fn(&Answer) -> bool| poll.answers.values().filter(|a| test(a)).count();
        // Only one node tries, because a single rival would split a vote that must be unanimous.
        let (best, _) = poll.answers.iter().max_by_key(|(id, a)| (a.last, Reverse(**id)))?;
        if *best != self.id || count(|answer| answer.led) > 0 {
            return None;
        }
        let (members, majority) = (self.log.voters().0.len(), self.log.voters().majority());
        let (present, empty) = (poll.answers.len(), count(|answer| answer.empty));
        let forced = count(|answer| answer.force) > 0;
        let first_start = self.log.last_index == 1;
        let all = present == members && (forced || first_start || empty <= members - majority);
        if all || planted!(self.config, MusterOfMajority) && present >= majority {
            // Trusted nodes that can elect one of their own should: its caches are warm.
            let needless = count(|answer| answer.trusted) >= majority;
            let patience_ms = if needless { 2 * self.config.quorum_ms } else { 0 };
            Some(Muster { patience_ms, leaps: forced })
        } else if forced && present >= majority {
            Some(Muster { patience_ms: self.config.forced_patience_ms, leaps: true })
        } else if members - present + empty <= (members - majority) / 2 {
            // Half of the tolerance goes to the absent, and half is kept for old disks.
            Some(Muster { patience_ms: self.config.muster_patience_ms, leaps: true })
        } else {
            None
        }
    }

    /// For the successor that a leader has named, which needs no poll.
    pub(crate) fn canvass_at_once(&mut self) {
        self.canvass(self.term + 1, None);
    }

    fn canvass(&mut self, term: u64, muster: Option<BTreeMap<NodeId, u64>>) {
        self.join_election(term);
        let expires_ms = self.deadline_ms;
        self.seat = Seat::Canvassing(Canvass { votes: BTreeSet::new(), muster, expires_ms });
        self.ask_for_votes();
    }

    /// Repeated, since one lost message would otherwise end a muster.
    fn ask_for_votes(&mut self) {
        let Seat::Canvassing(Canvass { votes, muster, .. }) = self.seat.clone() else { return };
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        for id in self.others().into_iter().filter(|id| !votes.contains(id)) {
            let nonce = muster.as_ref().and_then(|nonces| nonces.get(&id).copied());
            if muster.is_none() || nonce.is_some() {
                let last = self.log.last();
                self.send(id, Body::Canvass { candidate: self.nonce, last, muster: nonce });
            }
        }
    }

    pub(crate) fn on_canvass(
        &mut self,
        from: NodeId,
        term: u64,
        candidate: u64,
        last: LogId,
        muster: Option<u64>,
    ) {
        let entitled = match muster {
            Some(nonce) => nonce == self.nonce,
            None => self.is_trusted() || planted!(self.config, RecoveringNodeVotes),
        };
        // Voting only by raising the term gives one vote a term without storing for whom.
        if entitled && term > self.term && last >= self.log.last() {
            self.join_election(term);
            self.following.voted_for = Some((from, candidate));
        } else if term == self.term && self.following.voted_for == Some((from, candidate)) {
            self.send_vote();
        } else if entitled {
            let granted = planted!(self.config, VoteTwice) && self.following.voted_for.is_some();
            self.send(from, Body::Vote { candidate, granted });
        }
    }

    pub(crate) fn on_vote(&mut self, from: NodeId, term: u64, candidate: u64, granted: bool) {
        let retry_ms = self.now_ms + self.backed_off(self.config.heartbeat_ms + self.turn_ms(0));
        let Seat::Canvassing(canvass) = &mut self.seat else { return };
        // An old disk can make a node stand twice in one term, with different logs.
        if candidate != self.nonce {
            return;
        }
        if !granted {
            // The vote may be split, and waiting out a whole timeout would double the pause.
            canvass.expires_ms = canvass.expires_ms.min(retry_ms);
            self.deadline_ms = self.deadline_ms.min(retry_ms);
        } else if term == self.term {
            canvass.votes.insert(from);
            self.count_votes();
        }
    }

    pub(crate) fn on_term_durable(&mut self) {
        if self.following.voted_for.is_some() {
            self.send_vote();
            self.await_leader();
        }
        self.count_votes();
    }

    fn send_vote(&mut self) {
        if let Some((to, candidate)) = self.following.voted_for.filter(|_| self.is_term_durable()) {
            self.send(to, Body::Vote { candidate, granted: true });
        }
    }

    fn count_votes(&mut self) {
        let Seat::Canvassing(Canvass { votes, muster, .. }) = &self.seat else { return };
        let won = match muster {
            Some(nonces) => nonces.keys().all(|id| votes.contains(id)),
            None => votes.len() + 1 >= self.log.voters().majority(),
        };
        if won && self.is_term_durable() {
            self.lead(&muster.clone().unwrap_or_default());
        }
    }

    fn join_election(&mut self, term: u64) {
        self.campaign.elections = (self.campaign.elections + 1).min(DOUBLINGS_MAX + 2);
        self.raise_term(term);
    }

    fn answer(&self) -> Answer {
        // Shorter than any timeout, so that the first node to give a leader up finds support.
        let loyal_ms = self.config.election_ms.saturating_sub(self.config.heartbeat_ms);
        let hears_leader =
            self.following.leader.is_some() && self.now_ms <= self.following.heard_ms + loyal_ms;
        Answer {
            nonce: self.nonce,
            last: self.log.last(),
            trusted: self.is_trusted(),
            empty: self.term == 0 || self.copied && !self.is_trusted() || self.log.last_index == 0,
            led: hears_leader || matches!(self.seat, Seat::Leading(_)),
            force: self.force && !self.is_trusted(),
        }
    }

    pub(crate) fn others(&self) -> Vec<NodeId> {
        self.log.voters().ids().filter(|&id| id != self.id).collect()
    }

    /// A node that has much to apply, or a wrong clock, would keep clients waiting if it won.
    fn handicap_ms(&self) -> u64 {
        if self.lags_in_applying() || !self.clock_agreed { self.config.election_ms } else { 0 }
    }

    /// One split vote is bad luck, so doubling starts with the third election.
    fn backed_off(&self, timeout_ms: u64) -> u64 {
        timeout_ms << self.campaign.elections.saturating_sub(2)
    }

    /// A number up to `max`, by SplitMix64's finaliser.
    fn draw(&self, max: u64) -> u64 {
        let mut x = self.nonce ^ self.now_ms.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (x ^ (x >> 31)) % (max + 1)
    }
}

//! Choosing a leader. A node first holds a *pre-vote*, which changes nothing, and then requests votes
//! in a new term, if the answers allow one of two kinds of election.
//!
//! - An ordinary election needs a majority of trusted nodes, as in Raft.
//! - A *muster* needs every member, trusted or not. Its rules are in `muster`.

use std::collections::BTreeMap;

use forewarn_types::{LogId, Members, NodeId};

use crate::core::{Core, Seat};
use crate::message::{Answer, Body};
use crate::muster::Muster;
use crate::{Doubt, Shown, Wait};

/// Timeouts double with each election that brings no leader, so that slow disks can finish one.
/// The longest must outlast a term's two syncs on a disk that is only just not stalled.
const DOUBLINGS_MAX: u32 = 4;
/// A refusal cuts only so many elections short. One that is always there would leave no time for slow votes.
const HASTY_ELECTIONS_MAX: u32 = 4;
/// For so long a stranger is heeded after its last pre-vote. One that is busy, or is starting after a copy, may
/// fall silent for a while.
const STRANGER_MS: u64 = 3_000;
/// After a leader's crash the others give its heir this many heartbeats in which to stand. It is under an
/// election's timeout, for which an heir that lags waits.
const YIELD_BEATS: u64 = 4;

/// What lasts from losing one leader to finding the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Campaign {
    elections: u32,
    yields_until_ms: u64,
    /// Since when the answers have allowed a muster that is worth waiting to avoid.
    patient_since_ms: Option<u64>,
    pub waiting: Option<Wait>,
    /// All the members that there are, by the operator's word.
    pub word: Option<Vec<NodeId>>,
    /// Nodes that are not asked, but have held a pre-vote with a better log: its end, and when that lapses.
    strangers: BTreeMap<NodeId, (LogId, u64)>,
    /// The latest entry that such a node was found to have committed. Only a forced start goes on without it.
    pub elsewhere: Option<(LogId, NodeId)>,
    pub doubts: Vec<Doubt>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PreVote {
    pub answers: BTreeMap<NodeId, Answer>,
    highest_term: u64,
    /// Then the answers are too old to go by.
    expires_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidacy {
    /// Each voter, and whether it has stored the term.
    votes: BTreeMap<NodeId, bool>,
    /// The nonce of every other node that must vote. `None` in an ordinary election.
    muster: Option<BTreeMap<NodeId, u64>>,
    forced: bool,
    successors: Option<Members>,
    began_ms: u64,
    expires_ms: u64,
}

impl Core {
    pub(crate) fn may_stand(&self) -> bool {
        self.is_eligible() && self.is_healthy() && self.is_term_durable()
    }

    pub(crate) fn end_campaign(&mut self) {
        (self.campaign, self.voter.order) = (Campaign::default(), None);
    }

    /// Restarts the election timer.
    pub(crate) fn await_leader(&mut self) {
        let timeout_ms = self.backed_off(self.config.election_ms);
        let spread_ms = match self.following.leader {
            Some(leader) => self.turn_ms(leader),
            None => self.draw(timeout_ms / 2),
        };
        self.deadline_ms = self.now_ms + timeout_ms + spread_ms + self.handicap_ms();
        if self.following.leader.is_some() {
            self.shown_ms = self.now_ms;
        }
    }

    /// A muster of disks from before this node joined does not ask it, and listens for less than an
    /// election's timeout. So while it hears no leader, its pre-votes show what it knows to be committed.
    pub(crate) fn showing_due_ms(&self) -> Option<u64> {
        (matches!(self.seat, Seat::Follower | Seat::Candidate(_)) && self.has_joined())
            .then(|| self.now_ms.max(self.shown_ms + crate::Voter::PRE_VOTE_MS))
    }

    /// Gives up a leader that is known to be gone, without waiting for a timeout.
    pub(crate) fn lose_leader(&mut self, leader: NodeId, delay_ms: u64) {
        self.following.leader = None;
        self.deadline_ms = self.now_ms + delay_ms + self.turn_ms(leader) + self.handicap_ms();
    }

    pub(crate) fn begin_yielding(&mut self) {
        if self.heir.is_some() {
            self.campaign.yields_until_ms = self.now_ms + YIELD_BEATS * self.config.heartbeat_ms;
        }
    }

    /// Busy machines notice a crash more than a turn apart. So the heir is waited for, unless it is dead too,
    /// or has shown that this node could not vote for it.
    fn yields_to_heir(&self, pre_vote: &PreVote) -> bool {
        let could_win = |it: &Answer| it.trusted && !it.unable && it.last >= self.log.last();
        self.now_ms < self.campaign.yields_until_ms
            && self.heir != self.lost_heir
            && self.heir.is_some_and(|heir| {
                heir != self.id && pre_vote.answers.get(&heir).is_none_or(could_win)
            })
    }

    /// Nodes that start a timer at about the same moment take turns: the heir, and then by id from
    /// `after` on. Random waits would collide, and with four nodes dead any split vote fails.
    fn turn_ms(&self, after: NodeId) -> u64 {
        let ahead = self.log.voters().turn_after_heir(self.id, after, self.heir);
        self.config.turn_ms / 3 + self.config.turn_ms * ahead as u64
    }

    pub(crate) fn time_out(&mut self) {
        self.following.leader = None;
        if let Seat::Candidate(candidacy) = &self.seat
            && (self.now_ms < candidacy.expires_ms || !self.is_term_durable())
        {
            return self.ask_for_votes();
        }
        if !self.may_stand() {
            self.ask_without_standing();
            self.seat = Seat::Follower;
            return self.await_leader();
        }
        if let Seat::PreCandidate(pre_vote) = &self.seat
            && self.now_ms >= pre_vote.expires_ms
        {
            let muster = self.possible_muster(pre_vote);
            if !matches!(muster, Ok(Some(_))) {
                self.campaign.patient_since_ms = None;
            }
            self.campaign.waiting = muster.err();
            self.seat = Seat::Follower;
        }
        if !matches!(self.seat, Seat::PreCandidate(_)) {
            self.seat = Seat::PreCandidate(PreVote {
                answers: BTreeMap::from([(self.id, self.answer())]),
                highest_term: self.term,
                expires_ms: self.now_ms + self.config.quorum_ms,
            });
        }
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        let mut asked = self.electorate();
        asked.remove(&self.id);
        asked.into_iter().for_each(|id| self.send(id, Body::PreVote { last: self.log.last() }));
    }

    pub(crate) fn on_pre_vote(&mut self, from: NodeId, last: LogId) {
        self.note_stranger(from, last);
        self.send(from, Body::Answer(self.answer()));
    }

    /// What a member that has no link with this node says has committed.
    pub fn hear_of(&mut self, now_ms: u64, from: NodeId, committed: LogId) {
        self.now_ms = now_ms;
        self.note_stranger(from, committed);
        self.campaign.elsewhere = self.campaign.elsewhere.max(Some((committed, from)));
    }

    /// All that can be [heard of](Self::hear_of) at the start has been.
    pub fn end_canvass(&mut self) {
        self.config.canvass_ms = 0;
    }

    fn note_stranger(&mut self, id: NodeId, last: LogId) {
        if self.is_stranger(id, last) {
            self.campaign.strangers.insert(id, (last, self.now_ms + STRANGER_MS));
        }
    }

    fn is_stranger(&self, id: NodeId, last: LogId) -> bool {
        last > self.log.last() && !self.electorate().contains(&id)
    }

    pub(crate) fn stranger(&self, forced: bool) -> Option<NodeId> {
        let heard = self.campaign.strangers.iter().filter(|(_, it)| self.now_ms < it.1);
        let elsewhere = self.campaign.elsewhere.filter(|_| !forced);
        let mut heard = heard.map(|(id, (last, _))| (*last, *id)).chain(elsewhere);
        heard.find(|(last, id)| self.is_stranger(*id, *last)).map(|(_, id)| id)
    }

    pub(crate) fn on_answer(&mut self, from: NodeId, term: u64, answer: Answer) {
        if self.log.contains(answer.committed) {
            self.marked = self.marked.max(answer.committed.index);
        }
        let (own, asked) = (self.answer(), self.electorate());
        let Seat::PreCandidate(pre_vote) = &mut self.seat else { return };
        if asked.contains(&from) {
            pre_vote.answers.extend([(from, answer), (self.id, own)]);
            pre_vote.highest_term = pre_vote.highest_term.max(term);
            self.weigh_answers();
        }
    }

    fn weigh_answers(&mut self) {
        let Seat::PreCandidate(pre_vote) = &self.seat else { return };
        let term = pre_vote.highest_term + 1;
        let supports = |answer: &&Answer| {
            let counts = answer.trusted || planted!(self.config, RecoveringNodeVotes);
            counts && !answer.unable && !answer.led && answer.last <= self.log.last()
        };
        let is_won = |voters: &Members| {
            let answers = voters.ids().filter_map(|id| pre_vote.answers.get(&id));
            answers.filter(supports).count() >= voters.majority()
        };
        // A leader that could not commit would only keep the muster from being held.
        let is_member = self.log.voters().contains(self.id);
        if is_member && self.is_trusted() && self.quorums().all(is_won) {
            if !self.yields_to_heir(pre_vote) {
                self.request_votes(term, None);
            }
            return;
        }
        let Ok(Some(muster)) = self.possible_muster(pre_vote) else { return };
        let since_ms = *self.campaign.patient_since_ms.get_or_insert(self.now_ms);
        if self.now_ms >= self.config.canvass_ms.max(since_ms + muster.patience_ms) {
            let term = if muster.forced { self.forced_term(term, pre_vote) } else { term };
            self.request_votes(term, Some(muster));
        }
    }

    /// For the successor that a leader has named, which needs no pre-vote.
    pub(crate) fn request_votes_at_once(&mut self) {
        self.request_votes(self.term + 1, None);
    }

    fn request_votes(&mut self, term: u64, muster: Option<Muster>) {
        self.join_election(term);
        let (muster, forced, successors) =
            muster.map_or((None, false, None), |it| (Some(it.nonces), it.forced, it.successors));
        let (votes, began_ms, expires_ms) = (BTreeMap::new(), self.now_ms, self.deadline_ms);
        self.seat =
            Seat::Candidate(Candidacy { votes, muster, forced, successors, began_ms, expires_ms });
        self.ask_for_votes();
    }

    /// Repeated, since one lost message would otherwise end a muster.
    fn ask_for_votes(&mut self) {
        let Seat::Candidate(Candidacy { votes, muster, forced, expires_ms, .. }) =
            self.seat.clone()
        else {
            return;
        };
        self.deadline_ms = self.now_ms + self.config.heartbeat_ms;
        // Rounded up to a heartbeat, rivals' turns would end together, and split every vote.
        if expires_ms > self.now_ms {
            self.deadline_ms = self.deadline_ms.min(expires_ms);
        }
        let asked =
            muster.as_ref().map_or_else(|| self.others(), |it| it.keys().copied().collect());
        for id in asked.into_iter().filter(|id| votes.get(id) != Some(&true)) {
            let (last, muster) = (self.log.last(), muster.as_ref().map(|nonces| nonces[&id]));
            self.send(id, Body::RequestVote { candidate: self.voter.nonce, last, muster, forced });
        }
    }

    pub(crate) fn on_request_vote(
        &mut self,
        from: NodeId,
        term: u64,
        candidate: u64,
        last: LogId,
        muster: Option<u64>,
    ) {
        let entitled = match muster {
            Some(nonce) => nonce == self.voter.nonce,
            None => self.is_trusted() || planted!(self.config, RecoveringNodeVotes),
        };
        // Voting only by raising the term gives one vote a term without storing for whom.
        if entitled && term > self.term && last >= self.last_to_vote_by() {
            if self.log.is_past_set_up(last) {
                self.mark_if_unused();
            }
            self.join_election(term);
            self.following.voted_for = Some((from, candidate));
        }
        if term == self.term && self.following.voted_for == Some((from, candidate)) {
            // A muster needs every member, and so cannot wait for a disk that is slow or full. A
            // first start does: once it has begun, a disk without the term counts as an old one.
            if self.is_term_durable() || muster.is_some() && self.log.is_past_set_up(last) {
                self.send_vote();
            }
        } else if entitled {
            let granted = planted!(self.config, VoteTwice) && self.following.voted_for.is_some();
            self.send(from, Body::Vote { candidate, granted, stored: true });
        }
    }

    pub(crate) fn on_vote(
        &mut self,
        from: NodeId,
        term: u64,
        candidate: u64,
        granted: bool,
        stored: bool,
    ) {
        let retry_ms = self.now_ms + self.backed_off(self.config.heartbeat_ms + self.turn_ms(0));
        let Seat::Candidate(candidacy) = &mut self.seat else { return };
        // An old disk can make a node stand twice in one term, with different logs.
        if candidate != self.voter.nonce {
            return;
        }
        if !granted && self.campaign.elections <= HASTY_ELECTIONS_MAX {
            // The vote may be split, and waiting out a whole timeout would double the pause.
            candidacy.expires_ms = candidacy.expires_ms.min(retry_ms);
            self.deadline_ms = self.deadline_ms.min(retry_ms);
        } else if granted && term == self.term {
            *candidacy.votes.entry(from).or_default() |= stored;
            self.count_votes();
        }
    }

    pub(crate) fn on_term_durable(&mut self) {
        // The voters' disks may be as slow as this one.
        if let Seat::Candidate(candidacy) = &mut self.seat {
            candidacy.expires_ms += self.now_ms - candidacy.began_ms;
        }
        if self.following.voted_for.is_some() {
            self.send_vote();
            self.await_leader();
        }
        self.count_votes();
    }

    fn send_vote(&mut self) {
        if let Some((to, candidate)) = self.following.voted_for {
            self.send(to, Body::Vote { candidate, granted: true, stored: self.is_term_durable() });
        }
    }

    fn count_votes(&mut self) {
        let Seat::Candidate(Candidacy { votes, muster, successors, .. }) = &self.seat else {
            return;
        };
        let has_stored = |id: &NodeId| *id == self.id || votes.get(id) == Some(&true);
        let is_stored = |on: &Members| on.ids().filter(has_stored).count() >= on.majority();
        let won = match muster {
            // With the term on a majority, the next muster hears of it.
            Some(nonces) => {
                nonces.keys().all(|id| votes.contains_key(id))
                    && (nonces.keys().all(has_stored)
                        || successors.is_none() && self.quorums().all(is_stored))
            }
            None => is_stored(self.log.voters()),
        };
        if won && self.is_term_durable() {
            self.lead(&muster.clone().unwrap_or_default(), successors.clone());
        }
    }

    fn join_election(&mut self, term: u64) {
        self.campaign.elections = (self.campaign.elections + 1).min(DOUBLINGS_MAX + 2);
        self.raise_term(term);
    }

    /// Entries that a full or hung disk has not stored helped nothing to commit, and no other node can
    /// take them from it. So only those that are known to be committed hold a candidate back.
    fn last_to_vote_by(&self) -> LogId {
        let kept = self.writes.durable.index.max(self.known_commit()).max(self.decided);
        if self.is_healthy() { self.log.last() } else { self.log.id_at(kept) }
    }

    fn answer(&self) -> Answer {
        // Shorter than any timeout, so that the first node to give a leader up finds support.
        let loyal_ms = self.config.election_ms.saturating_sub(self.config.heartbeat_ms);
        let hears_leader =
            self.following.leader.is_some() && self.now_ms <= self.following.heard_ms + loyal_ms;
        let disk = Shown {
            term: self.term,
            last: self.last_to_vote_by(),
            committed: self.log.id_at(self.known_commit()),
            copied: self.is_emptied(),
            unused: self.log.is_unused(self.term),
            is_stuck: false,
        };
        Answer {
            led: hears_leader || matches!(self.seat, Seat::Leading(_)),
            unable: !self.is_healthy(),
            member: self.is_eligible(),
            ..self.voter.answer(disk, self.is_trusted())
        }
    }

    pub(crate) fn others(&self) -> Vec<NodeId> {
        self.log.voters().ids().filter(|&id| id != self.id).collect()
    }

    /// A node that has much to apply, or a wrong clock, would keep clients waiting if it won.
    fn handicap_ms(&self) -> u64 {
        if self.lags_in_applying() || !self.is_fit_to_lead { self.config.election_ms } else { 0 }
    }

    /// One split vote is bad luck, so doubling starts with the third election.
    fn backed_off(&self, timeout_ms: u64) -> u64 {
        timeout_ms << self.campaign.elections.saturating_sub(2)
    }

    /// A number up to `max`, by SplitMix64's finaliser.
    pub(crate) fn draw(&self, max: u64) -> u64 {
        let mut x = self.voter.nonce ^ self.now_ms.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (x ^ (x >> 31)) % (max + 1)
    }
}

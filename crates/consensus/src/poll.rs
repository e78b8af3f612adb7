//! Proves that a follower is current, without a word to its leader.
//!
//! It asks the other followers where their logs end. Whatever was committed before a question is on a
//! majority of trusted members, and so on one of any majority that answers after it. So the question is
//! confirmed once this node has committed as far as the longest of those logs.
//!
//! If the members have changed, that majority shows at least the first change. The poll then begins again.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use forewarn_types::{LogId, NodeId};

use crate::core::{Core, Seat, Standing};
use crate::message::Body;
use crate::{Event, Output};

/// Questions go from `uncalled` to `called` to `answered`, in order. One call is open at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Poll {
    uncalled: usize,
    called: usize,
    /// For each, the entry that must be committed.
    answered: VecDeque<u64>,
    /// The last call's number, and the answers to it.
    call: u64,
    ends: BTreeMap<NodeId, u64>,
    /// The entry that lists the members who were asked.
    members: LogId,
}

impl Poll {
    /// Returns how many there were.
    pub fn drop_questions(&mut self) -> usize {
        take(&mut self.uncalled) + take(&mut self.called) + take(&mut self.answered).len()
    }
}

impl Core {
    /// Asks, on a follower, for all that is committed anywhere by now. If true comes back, an
    /// [`Event::Confirmed`] follows those entries, unless an [`Event::Following`] comes first. It takes a
    /// majority without the leader. The caller bounds the questions that wait.
    pub fn poll(&mut self, now_ms: u64) -> bool {
        self.now_ms = now_ms;
        let is_open = matches!(self.seat, Seat::Follower)
            && self.following.leader.is_some()
            && self.standing == Standing::CaughtUp
            && self.log.last().term == self.term
            && !self.config.is_learner;
        self.poll.uncalled += usize::from(is_open);
        is_open
    }

    /// `committed` has been announced.
    pub(crate) fn advance_poll(&mut self, committed: u64) {
        if self.poll.uncalled + self.poll.called + self.poll.answered.len() == 0 {
            return;
        }
        let (members, voters) = (self.log.id_at(self.log.changed_at()), self.log.voters());
        let poll = &mut self.poll;
        if poll.members != members && !planted!(self.config, PollOfOldMembers) {
            (poll.uncalled, poll.members) = (poll.drop_questions(), members);
        }
        let ends = || voters.ids().filter_map(|id| poll.ends.get(&id).copied());
        if ends().count() + usize::from(planted!(self.config, PollOfMinority)) >= voters.majority()
        {
            // Entries before the list may have been committed by other members.
            let end = ends().fold(members.index, u64::max);
            poll.answered.extend(std::iter::repeat_n(end, take(&mut poll.called)));
        }
        while poll.answered.pop_front_if(|end| *end <= committed).is_some() {
            self.outputs.push_back(Output::Event(Event::Confirmed));
        }
        if poll.called == 0 && poll.uncalled > 0 {
            (poll.called, poll.call) = (take(&mut poll.uncalled), poll.call + 1);
            poll.ends = BTreeMap::from([(self.id, self.log.last_index)]);
            self.send_poll();
        }
    }

    /// Also runs at each of the leader's heartbeats, in case a message was lost.
    pub(crate) fn send_poll(&mut self) {
        if self.poll.called == 0 {
            return;
        }
        for id in self.others() {
            if Some(id) != self.following.leader && !self.poll.ends.contains_key(&id) {
                self.send(id, Body::Poll { nonce: self.voter.nonce, call: self.poll.call });
            }
        }
    }

    /// A recovering node keeps quiet: it may have lost entries that it helped to commit. So does one
    /// with no entry of this term, whose end may never be committed.
    pub(crate) fn on_poll(&mut self, from: NodeId, nonce: u64, call: u64) {
        let counts = self.is_trusted() || planted!(self.config, RecoveringNodeAnswersPoll);
        if counts && self.log.last().term == self.term {
            self.send(from, Body::LogEnd { nonce, call, index: self.log.last_index });
        }
    }

    pub(crate) fn on_log_end(&mut self, from: NodeId, nonce: u64, call: u64, index: u64) {
        if (nonce, call) == (self.voter.nonce, self.poll.call)
            || planted!(self.config, PollTakesOldAnswers)
        {
            self.poll.ends.entry(from).or_insert(index);
        }
    }
}

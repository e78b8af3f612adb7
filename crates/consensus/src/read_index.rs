//! Proves that a leader still leads, without adding to the log: Raft's read index.
//!
//! A question is confirmed once a majority of trusted members has been in this term since it was
//! asked, because no later leader can have committed anything without one of them. The commit of an
//! entry appended after the question shows that for free. Otherwise the leader calls on its followers,
//! once for all the questions that wait.

use std::collections::VecDeque;

use forewarn_types::NodeId;

use crate::core::{Core, Seat};
use crate::message::Body;
use crate::{Event, Output};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ReadIndex {
    /// The last call's number.
    called: u64,
    waiting: VecDeque<Question>,
}

/// The first call, and the first entry, that come after a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Question {
    call: u64,
    index: u64,
}

impl Core {
    /// Asks whether this node still leads in `term`. If true comes back, an [`Event::Confirmed`]
    /// follows, unless the term ends first. The caller bounds the questions that wait.
    pub fn question(&mut self, now_ms: u64, term: u64) -> bool {
        self.now_ms = now_ms;
        let open = term == self.term && self.in_office().is_ok();
        if open && let Seat::Leading(leadership) = &mut self.seat {
            let read_index = &mut leadership.read_index;
            let question = Question { call: read_index.called + 1, index: self.log.last_index + 1 };
            read_index.waiting.push_back(question);
        }
        open
    }

    /// Announces the questions that are confirmed. While entries are in flight more are likely to
    /// follow, so they are called only on a quiet log.
    pub(crate) fn advance_questions(&mut self) {
        let Seat::Leading(leadership) = &mut self.seat else { return };
        let (voters, followers, read_index) =
            (self.log.voters(), &leadership.followers, &mut leadership.read_index);
        let confirmed = |question: &mut Question| {
            let answers = voters.ids().filter_map(|id| followers.get(&id));
            question.index <= self.commit
                || answers.filter(|it| it.present_at >= question.call).count() + 1
                    >= voters.majority()
                || planted!(self.config, ConfirmWithoutReadIndex)
        };
        while read_index.waiting.pop_front_if(confirmed).is_some() {
            self.outputs.push_back(Output::Event(Event::Confirmed));
        }
        let uncalled =
            read_index.waiting.front().is_some_and(|question| question.call > read_index.called);
        if uncalled && self.commit == self.log.last_index {
            self.send_read_index();
        }
    }

    /// Also runs at each heartbeat, in case a call was lost or a commit is slow.
    pub(crate) fn send_read_index(&mut self) {
        if let Seat::Leading(leadership) = &mut self.seat
            && !leadership.read_index.waiting.is_empty()
        {
            leadership.read_index.called += 1;
            let call = leadership.read_index.called;
            self.others().into_iter().for_each(|id| self.send(id, Body::ReadIndex { call }));
        }
    }

    /// A recovering node keeps quiet: it may have forgotten a later term.
    pub(crate) fn on_read_index(&mut self, leader: NodeId, call: u64) {
        if self.is_trusted() {
            self.send(leader, Body::Present { call });
        }
    }

    pub(crate) fn on_present(&mut self, from: NodeId, call: u64) {
        if let Some(progress) = self.progress(from) {
            progress.present_at = progress.present_at.max(call);
        }
    }
}

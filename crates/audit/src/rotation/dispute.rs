//! Decides whose fault a difference is, and spreads a halt. It does no I/O.

use forewarn_types::NodeId;

use super::alarm::{Halt, Record};
use super::certainty::Certainty;
use super::message::{Message, Question};
use crate::Difference;

/// A question that nobody can answer must not keep later differences from being raised.
const ASKS_BEFORE_YIELDING: u32 = 8;

pub(super) enum Event {
    /// In this node's own turn, or against its memory.
    Found {
        question: Question,
        difference: Difference,
    },
    /// What this node found on being asked.
    Examined {
        asker: NodeId,
        block: u64,
        difference: Option<Difference>,
    },
    Message {
        from: NodeId,
        message: Message,
    },
    /// A peer has connected, perhaps after a start.
    Linked(NodeId),
    Clear {
        head: u64,
    },
    /// This node has retired a program, or an operator has acknowledged one.
    Retired,
    /// By the scans of a majority.
    Confirmed(Difference),
    /// The audit has no record of an earlier turn than this node's present one.
    Began,
    /// This node has begun a term.
    Leading,
    Tick,
}

pub(super) enum Output {
    Send { to: NodeId, message: Message },
    Examine { asker: NodeId, question: Question },
}

pub(super) struct Dispute {
    id: NodeId,
    record: Record,
    certainty: Certainty,
    /// One at a time: either outcome stops the audit on this node.
    open: Option<Open>,
}

struct Open {
    question: Question,
    difference: Difference,
    last_asked: NodeId,
    asks: u32,
}

impl Dispute {
    pub fn new(id: NodeId, record: Record) -> Self {
        Self { id, record, certainty: Certainty::default(), open: None }
    }

    /// To be saved before any output is acted on.
    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn handle(
        &mut self,
        event: Event,
        members: &[NodeId],
        followers: &[NodeId],
    ) -> Vec<Output> {
        let mut outputs = Vec::new();
        let (before, was_unsure) = (self.record.halt.clone(), self.record.is_unsure);
        let (mut ask, mut announce, mut cleared) = (false, false, false);
        let is_tick = matches!(event, Event::Tick);
        match event {
            Event::Found { question, difference }
                if self.open.as_ref().is_none_or(|open| open.asks >= ASKS_BEFORE_YIELDING) =>
            {
                tracing::warn!("the audit found that {difference}; asking a second follower");
                self.open = Some(Open { question, difference, last_asked: self.id, asks: 0 });
                ask = true;
            }
            Event::Found { .. } | Event::Retired | Event::Leading | Event::Began => {}
            Event::Confirmed(difference) => {
                self.record.halt.merge(&Halt { accepted_through: 0, confirmed: Some(difference) });
            }
            Event::Examined { asker, block, difference: None } => {
                outputs.push(Output::Send { to: asker, message: Message::Sound { block } });
            }
            Event::Examined { difference: confirmed, .. } => {
                self.record.halt.merge(&Halt { accepted_through: 0, confirmed });
            }
            Event::Message { from, message } => outputs.extend(self.hear(from, message)),
            // At once, so that it knows which old values to doubt before it has caught up.
            Event::Linked(peer) => {
                outputs.extend(self.record.halt.confirmed.is_some().then(|| self.tell_halt(peer)));
                outputs.push(self.tell_certainty(peer, false));
            }
            Event::Clear { head } => {
                let Record { halt, is_unsure, is_outnumbered, .. } = &mut self.record;
                cleared = *is_unsure || *is_outnumbered || halt.cause().is_some();
                if cleared {
                    halt.accepted_through = head.max(halt.reach());
                    self.forget_doubts();
                }
            }
            Event::Tick => (ask, announce) = (true, self.record.halt.cause().is_some()),
        }
        self.record.is_unsure &= !self.certainty.is_vouched_for(members);
        self.record.is_outnumbered = self.certainty.is_outnumbered(self.id, members);
        let Record { halt, is_unsure, .. } = &self.record;
        let halted = halt.cause().is_some();
        self.open.take_if(|open| halted || open.question.block <= halt.accepted_through);
        let others = || members.iter().filter(|&&id| id != self.id);
        if announce || *halt != before {
            outputs.extend(others().map(|&to| self.tell_halt(to)));
        }
        if cleared || *is_unsure != was_unsure || *is_unsure && is_tick {
            outputs.extend(others().map(|&to| self.tell_certainty(to, cleared)));
        }
        if ask {
            outputs.extend(self.ask_next(followers));
        }
        outputs
    }

    fn hear(&mut self, from: NodeId, message: Message) -> Option<Output> {
        match message {
            // The asker has missed a clearing.
            Message::Ask(question) if question.block <= self.record.halt.accepted_through => {
                Some(self.tell_halt(from))
            }
            Message::Ask(question) => {
                self.record.alarm().is_none().then_some(Output::Examine { asker: from, question })
            }
            Message::Sound { block } => {
                let refuted = self.open.take_if(|open| open.question.block == block)?;
                self.record.damage.get_or_insert(refuted.difference);
                None
            }
            Message::Halt(theirs) => {
                self.record.halt.merge(&theirs);
                (self.record.halt != theirs).then(|| self.tell_halt(from))
            }
            Message::Unsure => {
                self.certainty.hear(from, false);
                (!self.record.is_unsure).then(|| self.tell_certainty(from, false))
            }
            Message::Sure { halt, cleared } => {
                self.record.halt.merge(&halt);
                if cleared {
                    self.forget_doubts();
                }
                self.certainty.hear(from, true);
                None
            }
            Message::Retired(_)
            | Message::Audited { .. }
            | Message::Made(_)
            | Message::Inquiry { .. }
            | Message::Account { .. } => None,
        }
    }

    fn tell_halt(&self, to: NodeId) -> Output {
        Output::Send { to, message: Message::Halt(self.record.halt.clone()) }
    }

    /// An operator has accepted the chain. A peer that misses that will ask again.
    fn forget_doubts(&mut self) {
        self.record.is_unsure = false;
        self.certainty.note_clearing();
    }

    fn tell_certainty(&self, to: NodeId, cleared: bool) -> Output {
        let sure = || Message::Sure { halt: self.record.halt.clone(), cleared };
        Output::Send { to, message: if self.record.is_unsure { Message::Unsure } else { sure() } }
    }

    /// A follower that is down, or has not reached the block, says nothing, and the next is asked.
    fn ask_next(&mut self, followers: &[NodeId]) -> Option<Output> {
        let open = self.open.as_mut()?;
        let mut others = followers.iter().copied().filter(|&id| id != self.id);
        open.last_asked = others.clone().find(|&id| id > open.last_asked).or(others.next())?;
        open.asks = open.asks.saturating_add(1);
        Some(Output::Send { to: open.last_asked, message: Message::Ask(open.question) })
    }
}

#[test]
fn an_unanswerable_question_yields_to_a_later_one() {
    let mut dispute = Dispute::new(1, Record::default());
    let mut asked_about = |event| match dispute.handle(event, &[0, 1, 2], &[1, 2])[..] {
        [Output::Send { to: 2, message: Message::Ask(question) }] => Some(question.block),
        _ => None,
    };
    let found = |block| Event::Found {
        question: Question { block, hash: Default::default(), head: block, doubted: None },
        difference: Difference { block, what: String::new() },
    };
    assert_eq!(asked_about(found(1)), Some(1));
    assert_eq!(asked_about(found(2)), None);
    (0..ASKS_BEFORE_YIELDING).for_each(|_| assert_eq!(asked_about(Event::Tick), Some(1)));
    assert_eq!(asked_about(found(3)), Some(3));
}

#[test]
fn a_peer_that_connects_hears_of_a_halt_at_once() {
    let mut dispute = Dispute::new(1, Record::default());
    let mut handle = |event| dispute.handle(event, &[0, 1, 2], &[1, 2]);
    let told = handle(Event::Linked(2));
    assert!(matches!(&told[..], [Output::Send { message: Message::Sure { .. }, .. }]));
    let difference = Some(Difference { block: 5, what: String::new() });
    handle(Event::Examined { asker: 0, block: 5, difference });
    let told = handle(Event::Linked(2));
    assert!(
        matches!(&told[..], [Output::Send { to: 2, message: Message::Halt(it) }, _] if it.cause().is_some())
    );
}

#[test]
fn doubt_ends_on_a_majoritys_word() {
    let members = [0, 1, 2, 3, 4];
    let mut dispute = Dispute::new(0, Record { is_unsure: true, ..Record::default() });
    let mut has_alarm_after = |from| {
        let message = Message::Sure { halt: Halt::default(), cleared: false };
        dispute.handle(Event::Message { from, message }, &members, &[]);
        dispute.record().alarm().is_some()
    };
    assert!([1, 1, 9, 3].into_iter().all(&mut has_alarm_after) && !has_alarm_after(4));
}

#[test]
fn a_node_has_the_alarm_just_while_too_many_are_unsure_and_still_answers_them() {
    let (members, mut dispute) = ([0, 1, 2, 3, 4], Dispute::new(0, Record::default()));
    let mut hear = |from, is_sure| {
        let sure = Message::Sure { halt: Halt::default(), cleared: false };
        let message = if is_sure { sure.clone() } else { Message::Unsure };
        let told = dispute.handle(Event::Message { from, message }, &members, &[]);
        assert!(is_sure || matches!(&told[..], [Output::Send { message, .. }] if *message == sure));
        dispute.record().alarm().is_some()
    };
    assert!((1..5).all(|id| !hear(id, true)));
    assert!((1..5).all(|id| !hear(id, false) && !hear(id, true)));
    assert!(![3, 9, 4].into_iter().any(|id| hear(id, false)));
    assert!(hear(1, false) && !hear(3, true) && hear(2, false));

    dispute.handle(Event::Clear { head: 7 }, &members, &[]);
    assert_eq!((dispute.record().alarm(), dispute.record().doubted_through()), (None, 7));
}

/// Five nodes that pass their messages on at once. Three have lost their records, and two are empty.
#[cfg(test)]
struct Forgetful([Option<Dispute>; 5]);

#[cfg(test)]
impl Forgetful {
    fn new() -> Self {
        let mut all = Self(Default::default());
        (0..5).rev().for_each(|id| all.start(id, id >= 2));
        all
    }

    fn start(&mut self, id: NodeId, is_unsure: bool) {
        self.0[usize::from(id)] = Some(Dispute::new(id, Record { is_unsure, ..Record::default() }));
        let peers = (0..5).filter(|it| *it != id && self.0[usize::from(*it)].is_some());
        let links = peers.flat_map(|it| [(id, Event::Linked(it)), (it, Event::Linked(id))]);
        let mut events = std::collections::VecDeque::from_iter(links);
        while let Some((from, event)) = events.pop_front() {
            let Some(node) = &mut self.0[usize::from(from)] else { continue };
            for output in node.handle(event, &[0, 1, 2, 3, 4], &[]) {
                let Output::Send { to, message } = output else { continue };
                events.push_back((to, Event::Message { from, message }));
            }
        }
    }

    fn all_have_alarms(&self) -> bool {
        self.0.iter().flatten().all(|node| node.record().alarm().is_some())
    }
}

#[test]
fn an_empty_node_that_restarts_does_not_take_a_silent_member_for_sure() {
    let mut nodes = Forgetful::new();
    nodes.0[4] = None;
    nodes.start(0, false);
    assert!(nodes.all_have_alarms());
}

#[test]
#[should_panic(expected = "known bug L-halt")]
fn doubt_outlasts_the_emptying_of_a_majority() {
    let mut nodes = Forgetful::new();
    assert!(nodes.all_have_alarms());
    nodes.start(4, false);
    assert!(nodes.all_have_alarms(), "known bug L-halt: empty nodes vouch for each other");
}

#[test]
fn one_node_that_is_unsure_and_one_that_is_down_stop_no_other() {
    let mut nodes = Forgetful(Default::default());
    (0..3).for_each(|id| nodes.start(id, false));
    nodes.start(3, true);
    assert!(nodes.0.iter().flatten().all(|node| node.record().alarm().is_none()));
}

//! Decides whose fault a difference is, and spreads a halt. It does no I/O.

use std::collections::BTreeSet;

use forewarn_types::NodeId;

use super::alarm::{Halt, Record};
use super::message::{Message, Question};
use crate::Difference;

/// A question that nobody can answer must not keep later differences from being raised.
const ASKS_BEFORE_YIELDING: u32 = 8;

pub(super) enum Event {
    /// In a share that this node checked, or against its memory.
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
    /// By the scans of a majority, or by two checkers.
    Confirmed(Difference),
    /// Two checkers have contradicted this node's state.
    Refuted(Difference),
    Tick,
}

pub(super) enum Output {
    Send { to: NodeId, message: Message },
    Examine { asker: NodeId, question: Question },
}

pub(super) struct Dispute {
    id: NodeId,
    record: Record,
    /// Whose record is merged into that.
    heard: BTreeSet<NodeId>,
    /// One at a time: either outcome leaves only earlier blocks to ask about.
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
        Self { id, record, heard: [id].into(), open: None }
    }

    /// To be saved before any output is acted on.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// Whether a halt that this node missed would have reached it: the leader or a majority has spoken.
    pub fn is_informed(&self, members: &[NodeId], leader: Option<NodeId>) -> bool {
        leader.is_some_and(|id| id != self.id && self.heard.contains(&id))
            || 2 * members.iter().filter(|id| self.heard.contains(id)).count() > members.len()
    }

    pub fn handle(
        &mut self,
        event: Event,
        members: &[NodeId],
        followers: &[NodeId],
    ) -> Vec<Output> {
        let mut outputs = Vec::new();
        let before = self.record.halt.clone();
        let (mut ask, mut announce) = (false, false);
        match event {
            Event::Found { question, difference }
                if self.open.as_ref().is_none_or(|open| open.asks >= ASKS_BEFORE_YIELDING) =>
            {
                tracing::warn!("the audit found that {difference}; asking a second follower");
                self.open = Some(Open { question, difference, last_asked: self.id, asks: 0 });
                ask = true;
            }
            Event::Found { .. } => {}
            Event::Confirmed(difference) | Event::Examined { difference: Some(difference), .. } => {
                self.record.halt.confirm(difference);
            }
            Event::Refuted(difference) => _ = self.record.damage.get_or_insert(difference),
            Event::Examined { asker, block, difference: None } => {
                outputs.push(Output::Send { to: asker, message: Message::Sound { block } });
            }
            Event::Message { from, message } => outputs.extend(self.hear(from, message)),
            // At once, so that it knows which old values to doubt before it has caught up.
            Event::Linked(peer) => outputs.push(self.tell_halt(peer)),
            Event::Clear { head } => {
                if before.cause().is_some() {
                    self.record.halt.accept(head.max(before.reach()));
                }
            }
            Event::Tick => (ask, announce) = (true, true),
        }
        let halt = &self.record.halt;
        let is_settled = |block| block <= halt.accepted_through() || !is_served(halt, block);
        self.open.take_if(|open| is_settled(open.question.block));
        let others = || members.iter().filter(|&&id| id != self.id);
        if announce || *halt != before {
            outputs.extend(others().map(|&to| self.tell_halt(to)));
        }
        if ask {
            outputs.extend(self.ask_next(followers));
        }
        outputs
    }

    fn hear(&mut self, from: NodeId, message: Message) -> Option<Output> {
        match message {
            // The asker has missed a clearing.
            Message::Ask(question) if question.block <= self.record.halt.accepted_through() => {
                Some(self.tell_halt(from))
            }
            Message::Ask(question) => {
                let may_judge =
                    self.record.damage.is_none() && is_served(&self.record.halt, question.block);
                may_judge.then_some(Output::Examine { asker: from, question })
            }
            Message::Sound { block } => {
                let refuted = self.open.take_if(|open| open.question.block == block)?;
                self.record.damage.get_or_insert(refuted.difference);
                None
            }
            Message::Halt(theirs) => {
                self.heard.insert(from);
                self.record.halt.merge(&theirs);
                (self.record.halt != theirs).then(|| self.tell_halt(from))
            }
            Message::Votes { .. }
            | Message::StandIn(_)
            | Message::Blame(_)
            | Message::Inquiry(_)
            | Message::Mistaken
            | Message::Value { .. } => None,
        }
    }

    fn tell_halt(&self, to: NodeId) -> Output {
        Output::Send { to, message: Message::Halt(self.record.halt.clone()) }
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

fn is_served(halt: &Halt, block: u64) -> bool {
    halt.cause().is_none_or(|cause| block < cause.block)
}

#[test]
fn an_unanswerable_question_yields_to_a_later_one() {
    let mut dispute = Dispute::new(1, Record::default());
    let mut asked_about = |event| match dispute.handle(event, &[0, 1, 2], &[1, 2])[..] {
        [.., Output::Send { to: 2, message: Message::Ask(question) }] => Some(question.block),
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
    let difference = Some(Difference { block: 5, what: String::new() });
    handle(Event::Examined { asker: 0, block: 5, difference });
    let told = handle(Event::Linked(2));
    assert!(
        matches!(&told[..], [Output::Send { to: 2, message: Message::Halt(it) }] if it.cause().is_some())
    );
}

#[test]
fn a_halt_names_the_first_wrong_block_and_a_clearing_covers_the_last() {
    let mut dispute = Dispute::new(1, Record::default());
    for block in [7, 5, 9, 6] {
        dispute.handle(Event::Confirmed(Difference { block, what: String::new() }), &[], &[]);
    }
    let uncleared = dispute.record().halt.clone();
    assert_eq!(uncleared.cause().unwrap().block, 5);
    dispute.handle(Event::Clear { head: 8 }, &[], &[]);
    dispute.handle(Event::Message { from: 0, message: Message::Halt(uncleared) }, &[], &[]);
    assert_eq!((dispute.record().alarm(), dispute.record().doubted_through()), (None, 9));
}

#[test]
fn a_node_is_informed_by_the_leader_or_by_a_majority() {
    let (members, mut dispute) = ([0, 1, 2, 3, 4], Dispute::new(0, Record::default()));
    let mut hear = |from| {
        let message = Message::Halt(Default::default());
        dispute.handle(Event::Message { from, message }, &members, &[]);
        [None, Some(0), Some(1)].map(|leader| dispute.is_informed(&members, leader))
    };
    assert_eq!([9, 1, 2].map(&mut hear), [[false; 3], [false, false, true], [true; 3]]);
}

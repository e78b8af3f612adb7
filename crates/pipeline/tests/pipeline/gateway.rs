//! A client is told "refused" only when no copy of its submission can still be applied.

use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use forewarn_pipeline::gateway::{Effects, Gateway, Verdict, Wait};
use forewarn_pipeline::protocol::{Downward, Hint, Offer, Reply, Round, Upward};
use forewarn_types::{NodeId, Refusal};

use crate::cluster::{Caller, ms, pay};

const OVERLOADED: Reply = Reply::Refused(Refusal::Overloaded, 0);

fn poor(basis: u64) -> Reply {
    Reply::Refused(Refusal::Invalid("poor".into()), basis)
}

/// A gateway with one transaction, and a leader that the test plays.
struct Subject {
    gateway: Gateway<Caller>,
    effects: Effects<Caller>,
    now: Duration,
    /// What the leader last heard, and how often it has written in that round.
    round: Round,
    written: u64,
    ticket: u64,
}

impl Subject {
    /// It has forwarded the transaction to node 3 in term 1.
    fn forwarded_once(wait: Wait) -> Self {
        let (gateway, effects, round) = (Gateway::new(9), Effects::default(), Round::default());
        let mut subject = Self { gateway, effects, now: ms(0), round, written: 0, ticket: 0 };
        subject.say(3, 1, None);
        subject.submit(0, wait);
        assert!(!subject.sent(3).forwards[0].offer.patient);
        subject
    }

    fn submit(&mut self, client: usize, wait: Wait) {
        let payment = pay(&mut Wallet::new(0));
        self.gateway.submit(payment, Caller(client, wait), self.now, &mut self.effects);
    }

    /// The leader writes, a tenth of a second later.
    fn say(&mut self, leader: NodeId, term: u64, reply: Option<Reply>) {
        let replies = Vec::from_iter(reply.map(|reply| (self.ticket, reply)));
        let (round, sequence) = (self.round, self.written);
        let message = Downward { term, round, sequence, replies, ..Downward::default() };
        (self.written, self.now) = (sequence + 1, self.now + ms(100));
        self.gateway.hear(leader, message, self.now, &mut self.effects);
    }

    fn sent(&mut self, to: NodeId) -> Upward {
        for (ticket, _) in self.effects.to_hint.drain(..) {
            self.gateway.hinted(ticket, Hint::default(), self.now);
        }
        let (leader, message) = self.gateway.take_upward(self.now).expect("something to send");
        assert_eq!(leader, to);
        if message.round != self.round {
            (self.round, self.written) = (message.round, 0);
        }
        let mut offers = message.offers.iter().chain(message.forwards.iter().map(|it| &it.offer));
        self.ticket = offers.next().map_or(self.ticket, |offer| offer.ticket);
        message
    }

    fn offered(&mut self, to: NodeId) -> Offer {
        let message = self.sent(to);
        assert_eq!((message.offers.len(), message.forwards.len()), (1, 0));
        message.offers[0]
    }

    /// Each client that has been answered since the last call, with its refusal unless it is held.
    fn told(&mut self) -> Vec<(usize, Option<Reply>)> {
        let told = self.effects.verdicts.drain(..).map(|(caller, verdict)| match verdict {
            Verdict::Refused(refusal, basis) => (caller.0, Some(Reply::Refused(refusal, basis))),
            _ => (caller.0, None),
        });
        told.collect()
    }
}

#[test]
fn a_first_copy_that_was_never_taken_is_refused() {
    let mut subject = Subject::forwarded_once(Wait::Receipt);
    subject.say(3, 1, Some(OVERLOADED));
    assert_eq!(subject.told(), [(0, Some(OVERLOADED))]);
    assert!(subject.gateway.is_empty());
}

#[test]
fn after_a_failover_only_the_new_leaders_verdict_on_state_counts() {
    let mut subject = Subject::forwarded_once(Wait::Receipt);
    let old = subject.round;
    subject.say(5, 2, None);
    assert!(subject.offered(5).patient);

    let replies = vec![(subject.ticket, poor(4))];
    let stale = Downward { term: 1, round: old, replies, ..Downward::default() };
    subject.gateway.hear(3, stale, subject.now, &mut subject.effects);
    subject.say(5, 2, Some(OVERLOADED));
    assert_eq!(subject.told(), []);

    let new = subject.round;
    (0..2).for_each(|_| subject.say(5, 2, None));
    assert!(subject.offered(5).patient && subject.round == new);
    subject.say(5, 2, Some(Reply::Come));
    assert_eq!(subject.sent(5).forwards.len(), 1);
    subject.say(5, 2, Some(poor(6)));
    assert_eq!(subject.told(), [(0, Some(poor(6)))]);
}

#[test]
fn a_broken_link_or_a_lost_message_starts_a_new_round() {
    let mut subject = Subject::forwarded_once(Wait::Receipt);
    let first = subject.round;
    (0..2).for_each(|_| subject.say(3, 1, None));
    // It writes, so that the leader would notice a loss.
    assert_eq!(subject.sent(3), Upward { round: first, sequence: 1, ..Upward::default() });

    subject.gateway.link_broke(3);
    subject.say(3, 1, Some(poor(1)));
    assert!(subject.offered(3).patient && subject.round.number == first.number + 1);

    subject.written += 1;
    subject.say(3, 1, Some(poor(2)));
    assert!(subject.offered(3).patient && subject.round.number == first.number + 2);
    assert_eq!(subject.told(), []);
}

#[test]
fn a_long_queue_or_a_long_hold_is_no_lost_verdict() {
    let mut subject = Subject::forwarded_once(Wait::Accepted);
    let first = subject.round;
    (0..600).for_each(|_| subject.say(3, 1, None));
    subject.say(3, 1, Some(Reply::Held));
    assert_eq!(subject.told(), [(0, None)]);
    (0..6000).for_each(|_| subject.say(3, 1, None));
    assert_eq!(subject.sent(3).round, first);
    // Its hash is out, so it is not refused for load.
    subject.say(3, 1, Some(OVERLOADED));
    (0..2).for_each(|_| subject.say(3, 1, None));
    assert!(subject.offered(3).patient);
}

#[test]
fn the_verdict_on_a_forgotten_copy_does_not_refuse_a_resubmission() {
    let mut subject = Subject::forwarded_once(Wait::Receipt);
    let (round, ticket) = (subject.round, subject.ticket);
    (0..1300).for_each(|_| subject.say(3, 1, None));
    assert!(subject.gateway.is_empty());
    subject.submit(1, Wait::Receipt);
    assert_ne!(subject.sent(3).round, round, "the leader's copy is withdrawn");
    let replies = vec![(ticket, OVERLOADED), (subject.ticket, OVERLOADED)];
    let late = Downward { term: 1, round, replies, ..Downward::default() };
    subject.gateway.hear(3, late, subject.now, &mut subject.effects);
    assert_eq!(subject.told(), []);
}

#[test]
fn a_latecomer_gets_no_verdict_that_may_be_older_than_its_submission() {
    let mut subject = Subject::forwarded_once(Wait::Receipt);
    subject.submit(1, Wait::Receipt);
    subject.say(3, 1, Some(poor(1)));
    assert_eq!(subject.told(), [(0, Some(poor(1)))]);
    subject.offered(3);
    subject.say(3, 1, Some(Reply::Come));
    subject.sent(3);
    subject.say(3, 1, Some(poor(2)));
    assert_eq!(subject.told(), [(1, Some(poor(2)))]);
}

#[test]
fn a_hash_given_while_a_refusal_is_on_its_way_gets_a_new_copy() {
    for is_held_first in [false, true] {
        let mut subject = Subject::forwarded_once(Wait::Accepted);
        subject.say(3, 1, is_held_first.then_some(Reply::Held));
        subject.submit(1, Wait::Accepted);
        subject.say(3, 1, (!is_held_first).then_some(Reply::Held));
        assert_eq!(subject.told(), [(0, None), (1, None)]);
        subject.say(3, 1, Some(poor(1)));
        assert!(subject.offered(3).patient);
        subject.say(3, 1, Some(Reply::Come));
        subject.sent(3);
        subject.say(3, 1, Some(poor(2)));
        assert!(subject.gateway.is_empty());
    }
}

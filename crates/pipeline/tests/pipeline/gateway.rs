//! A client is told "refused" only when no copy of its call can still be applied.

use std::cell::Cell;
use std::iter::from_fn;
use std::rc::Rc;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_gateway::SubmitError::{self, Refused, Unavailable, Unknown};
use forewarn_gateway::{Batch, Call, Client, Effects, Gateway, UNLED_MAX, Verdict};
use forewarn_ledger::testing::Wallet;
use forewarn_protocol::cost::Cost;
use forewarn_protocol::{Downward, Hint, Hinting, Reply, Round, Upward, Wishes};
use forewarn_types::{NodeId, Refusal};

use crate::cluster::{CONTRACT, check, ms, pay, slot};

const DROPPED: Reply = Reply::Dropped(Refusal::Overloaded);

fn poor() -> Refusal {
    Refusal::Invalid("poor".into())
}

struct Caller(usize, Rc<Cell<bool>>);

impl Client for Caller {
    fn has_gone(&self) -> bool {
        self.1.get()
    }
}

/// A gateway with one transaction, and a leader that the test plays.
struct Subject {
    gateway: Gateway<Caller>,
    effects: Effects<Caller>,
    now: Duration,
    is_wary: bool,
    /// What the leader last heard, and how often it has written in that round.
    round: Round,
    written: u64,
    ticket: u64,
}

impl Subject {
    /// It has forwarded the transaction to node 3 in term 1. Also returns whether its client has gone.
    fn forwarded_once(is_wary: bool) -> (Self, Rc<Cell<bool>>) {
        let (gateway, effects) = (Gateway::new(0, 9, 0, ms(0)), Effects::default());
        let (now, round, written, ticket) = Default::default();
        let mut subject = Self { gateway, effects, now, is_wary, round, written, ticket };
        subject.say(3, 1, None);
        let has_gone = subject.submit(0);
        let hinting = if is_wary { Hinting::IfAdmitted } else { Hinting::Begun };
        assert_eq!(subject.forwarded(3), hinting);
        (subject, has_gone)
    }

    fn submit(&mut self, client: usize) -> Rc<Cell<bool>> {
        let has_gone = Rc::<Cell<bool>>::default();
        let call = Call {
            client: Caller(client, has_gone.clone()),
            at: self.now,
            earliest: Some(self.now),
            batch: None,
        };
        self.gateway.submit(pay(&mut Wallet::new(0)), call, &mut self.effects);
        has_gone
    }

    /// The leader writes, a tenth of a second later.
    fn say(&mut self, leader: NodeId, term: u64, reply: Option<Reply>) {
        let replies = Vec::from_iter(reply.map(|reply| (self.ticket, reply)));
        let (round, sequence) = (self.round, self.written);
        let wishes = Wishes { hints: true, is_wary: self.is_wary, ..Wishes::default() };
        (self.written, self.now) = (sequence + 1, self.now + ms(100));
        let message = Downward { term, wishes, round, sequence, replies, letters: Vec::new() };
        self.gateway.hear(leader, message, self.now, &mut self.effects);
    }

    fn sent(&mut self, to: NodeId) -> Upward {
        let (leader, message) = self.gateway.take_upward(self.now).expect("something to send");
        assert_eq!(leader, to);
        if message.round != self.round {
            (self.round, self.written) = (message.round, 0);
        }
        self.ticket = message.forwards.first().map_or(self.ticket, |forward| forward.ticket);
        message
    }

    /// Submits one batch of calls, of which 26 fill a message, and gives each this hint.
    fn submit_large(&mut self, count: usize, hint: &Hint) {
        let (mut wallet, batch) = (Wallet::new(1), Batch::default());
        for _ in 0..count {
            let raw = wallet.sign(CONTRACT.into(), U256::ZERO, &[0; 10_000]);
            let (client, batch) = (Caller(1, Rc::default()), Some(batch.clone()));
            let call = Call { client, at: self.now, earliest: Some(self.now), batch };
            self.gateway.submit(check(&wallet, raw), call, &mut self.effects);
        }
        for (ticket, _) in self.effects.to_hint.drain(..) {
            self.gateway.hinted(ticket, hint.clone(), self.now);
        }
    }

    /// All that it has to send.
    fn drain(&mut self) -> Vec<Upward> {
        self.now += ms(10);
        Vec::from_iter(from_fn(|| Some(self.gateway.take_upward(self.now)?.1)))
    }

    fn forwarded(&mut self, to: NodeId) -> Hinting {
        let message = self.sent(to);
        assert_eq!(message.forwards.len(), 1);
        message.forwards[0].hinting
    }

    /// Each client that has been answered since the last call.
    fn told(&mut self) -> Vec<(usize, SubmitError)> {
        let told = self.effects.verdicts.drain(..).map(|(caller, verdict)| match verdict {
            Verdict::Answer(Err(error)) => (caller.0, error),
            other => panic!("{other:?}"),
        });
        told.collect()
    }
}

#[test]
fn a_first_copy_that_is_dropped_is_refused() {
    let (mut subject, _) = Subject::forwarded_once(false);
    subject.say(3, 1, Some(DROPPED));
    assert_eq!(subject.told(), [(0, Refused(Refusal::Overloaded))]);
    assert!(subject.gateway.is_empty());
}

#[test]
fn after_a_failover_only_the_new_leaders_verdict_on_state_is_a_refusal() {
    for (reply, error) in [(DROPPED, Unknown), (Reply::Judged(poor(), 6), Refused(poor()))] {
        let (mut subject, _) = Subject::forwarded_once(false);
        let old = subject.round;
        subject.say(5, 2, None);
        subject.forwarded(5);

        let replies = vec![(subject.ticket, Reply::Judged(poor(), 4))];
        let stale = Downward { term: 1, round: old, replies, ..Downward::default() };
        subject.gateway.hear(3, stale, subject.now, &mut subject.effects);
        assert_eq!(subject.told(), []);
        subject.say(5, 2, Some(reply));
        assert_eq!(subject.told(), [(0, error)]);
    }
}

#[test]
fn a_broken_link_or_a_lost_message_starts_a_new_round() {
    let (mut subject, _) = Subject::forwarded_once(false);
    let first = subject.round;
    (0..2).for_each(|_| subject.say(3, 1, None));
    // It writes, so that the leader would notice a loss.
    assert_eq!(subject.sent(3), Upward { round: first, sequence: 1, ..Upward::default() });

    subject.gateway.link_broke(3);
    subject.say(3, 1, Some(Reply::Judged(poor(), 1)));
    subject.forwarded(3);
    assert_eq!(subject.round.number, first.number + 1);

    subject.written += 1;
    subject.say(3, 1, Some(Reply::Judged(poor(), 2)));
    subject.forwarded(3);
    assert_eq!((subject.round.number, subject.told()), (first.number + 2, vec![]));
}

#[test]
fn a_node_that_is_cut_off_turns_away_the_calls_that_have_no_copy() {
    let losses: [fn(&mut Gateway<Caller>); 2] = [Gateway::leader_lost, |it| it.link_broke(3)];
    for lose in losses {
        let (mut subject, _) = Subject::forwarded_once(false);
        lose(&mut subject.gateway);
        // The time runs from the first call that finds no leader.
        subject.now += 2 * UNLED_MAX;
        subject.submit(1);
        subject.now += UNLED_MAX;
        subject.submit(2);
        subject.gateway.end_waits(subject.now, &mut subject.effects);
        assert_eq!((subject.told(), subject.gateway.take_upward(subject.now)), (vec![], None));
        subject.now += ms(1);
        subject.gateway.end_waits(subject.now, &mut subject.effects);
        subject.submit(3);
        subject.submit(4);
        assert_eq!(subject.told(), [1, 2, 3, 4].map(|client| (client, Unavailable)));

        subject.say(5, 2, None);
        subject.forwarded(5);
        subject.submit(5);
        subject.now += ms(10);
        subject.forwarded(5);
        assert_eq!(subject.told(), []);
    }
}

#[test]
fn a_last_beacon_from_a_leader_that_is_lost_keeps_no_calls_for_long() {
    let (mut subject, _) = Subject::forwarded_once(false);
    subject.gateway.leader_lost();
    subject.say(3, 1, None);
    subject.now += ms(301);
    subject.submit(1);
    subject.now += UNLED_MAX + ms(1);
    subject.gateway.end_waits(subject.now, &mut subject.effects);
    subject.submit(2);
    assert_eq!(subject.told(), [(1, Unavailable), (2, Unavailable)]);
}

#[test]
fn a_leader_that_only_paused_keeps_its_round_and_gets_each_waiting_call_once() {
    let (mut subject, _) = Subject::forwarded_once(false);
    let (round, first) = (subject.round, subject.ticket);
    subject.gateway.leader_lost();
    subject.submit(1);
    (0..2).for_each(|_| subject.say(3, 1, None));
    subject.forwarded(3);
    assert_eq!((subject.round, subject.ticket), (round, first + 1));

    // Its wait is not held against the next loss.
    subject.now += UNLED_MAX;
    subject.gateway.leader_lost();
    subject.submit(2);
    subject.say(3, 1, Some(DROPPED));
    assert_eq!(subject.told(), [(1, Refused(Refusal::Overloaded))]);
}

#[test]
fn a_long_wait_is_no_lost_verdict() {
    let (mut subject, _) = Subject::forwarded_once(false);
    let first = subject.round;
    (0..6000).for_each(|_| subject.say(3, 1, None));
    assert_eq!((subject.sent(3).round, subject.told()), (first, vec![]));
}

#[test]
fn a_new_round_forwards_nothing_that_nobody_waits_for() {
    let (mut subject, has_gone) = Subject::forwarded_once(false);
    has_gone.set(true);
    subject.say(5, 2, None);
    assert!(subject.sent(5).forwards.is_empty() && subject.gateway.is_empty());
}

#[test]
fn a_repeat_gets_no_verdict_that_may_be_older_than_its_call() {
    let (mut subject, _) = Subject::forwarded_once(false);
    subject.submit(1);
    subject.say(3, 1, Some(Reply::Judged(poor(), 1)));
    assert_eq!(subject.told(), [(0, Refused(poor()))]);
    subject.forwarded(3);
    subject.say(3, 1, Some(DROPPED));
    assert_eq!(subject.told(), [(1, Refused(Refusal::Overloaded))]);
}

#[test]
fn near_the_limit_a_hint_waits_for_admission() {
    let (mut subject, _) = Subject::forwarded_once(true);
    assert!(subject.effects.to_hint.is_empty());
    subject.say(3, 1, Some(Reply::Admitted));
    assert_eq!(subject.effects.to_hint.len(), 1);
}

#[test]
fn a_hint_serves_the_next_leader_unless_it_is_old() {
    for (beacons, hinting) in [(1, Hinting::Begun), (30, Hinting::IfAdmitted)] {
        let (mut subject, _) = Subject::forwarded_once(false);
        let hint = Hint { cost: Cost(700), ..Hint::default() };
        subject.gateway.hinted(subject.ticket, hint.clone(), subject.now);
        (0..beacons).for_each(|_| subject.say(3, 1, None));
        assert_eq!(subject.sent(3).hints, [(subject.ticket, hint)]);
        subject.say(5, 2, None);
        let Upward { forwards, hints, .. } = subject.sent(5);
        assert_eq!((forwards[0].hinting, hints.len()), (hinting, usize::from(beacons == 1)));
    }
}

#[test]
fn nothing_about_ended_calls_piles_up_behind_a_standing_line_of_forwards() {
    let (mut subject, _) = Subject::forwarded_once(false);
    subject.submit_large(52, &Hint::default());
    for _ in 0..40 {
        subject.now += ms(10);
        let forwards = subject.sent(3).forwards;
        for forward in &forwards {
            subject.ticket = forward.ticket;
            subject.say(3, 1, Some(DROPPED));
        }
        subject.submit_large(forwards.len(), &Hint::default());
    }
    assert_eq!(subject.told().len(), 40 * 26);
    (0..5).for_each(|_| subject.say(3, 1, None));
    let rest = subject.drain();
    let count = |of: fn(&Upward) -> usize| rest.iter().map(of).sum::<usize>();
    // The first call's hint is still wanted too.
    assert_eq!((count(|it| it.hints.len()), count(|it| it.stranded.len())), (53, 0));
}

#[test]
fn hints_that_wait_to_be_sent_take_64_mib_at_most_and_each_call_still_gets_one() {
    let (mut subject, _) = Subject::forwarded_once(false);
    subject.effects.to_hint.clear();
    let keys = Vec::from_iter((0..4000).map(slot));
    let hint = Hint { keys, cost: Cost::PAYMENT, ..Hint::default() };
    for _ in 0..2 {
        subject.submit_large(400, &hint);
        let hints = Vec::from_iter(subject.drain().into_iter().flat_map(|it| it.hints));
        assert!(hints.len() == 400 && hints.iter().all(|(_, it)| it.cost == hint.cost));
        let whole = hints.iter().filter(|(_, it)| *it == hint).count();
        assert_eq!(whole, (64 << 20) / hint.bytes());
    }
}

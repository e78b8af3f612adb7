use forewarn_types::{Entry, Member, Members, NodeId, Payload};

use super::*;
use crate::message::Body;
use crate::{Boot, LogShape, Message, Order, Output, Past, Shown, Voter};

const LAST: LogId = LogId { term: 1, index: 2 };
/// An entry of a history that has had two forced starts.
const GONE: LogId = LogId { term: 4 * Force::TERM_LEAP, index: 9 };
const WALL_MS: u64 = 1_800_000_000_000;

fn order() -> Order {
    Force { members: vec![], lost: vec![3, 4] }.into()
}

fn core(id: NodeId, nonce: u64) -> Core {
    let mut log = LogShape::default();
    let members = Members((0..5).map(|id| Member::new(id, String::new())).collect());
    log.push(&Entry { id: LogId { term: 0, index: 1 }, payload: Payload::Members(members) });
    log.push(&Entry { id: LAST, payload: Payload::NoOp });
    let boot = Boot { nonce, term: 1, log, applied: 0, commit_mark: None, copied: false };
    Core::new(Default::default(), Voter::new(id, nonce, Past::default()), boot, 0)
}

/// The request for votes that node 0 comes to, beside two nodes of which one has `remembered` that entry.
fn request(nonce: u64, order: &Order, remembered: LogId, doubts: Vec<Doubt>) -> Message {
    let mut core = core(0, nonce);
    let voter = |id, remembered| Voter::new(id, 7, Past { remembered, ..Past::default() });
    let voters = [voter(1, LogId::default()), voter(2, remembered)];
    core.set_doubts(doubts);
    for now_ms in (0..20_000).step_by(10) {
        core.force(now_ms, order.clone());
        core.tick(now_ms);
        while let Some(output) = core.output() {
            let Output::Send { to: to @ (1 | 2), message } = output else { continue };
            if matches!(message.body, Body::RequestVote { .. }) {
                return message;
            }
            let disk = Shown { term: 1, last: LAST, ..Shown::default() };
            let answer = voters[usize::from(to) - 1].answer(disk, false);
            let body = Body::Answer(crate::message::Answer { unable: false, ..answer });
            core.receive(now_ms, to, Message { term: 1, body });
        }
    }
    panic!("no start is forced");
}

#[test]
fn a_forced_start_leaps_past_every_term_that_anything_shows() {
    let (none, dated) = (LogId::default(), Order { used_term: GONE.term, ..order() });
    for (order, remembered, doubts) in [
        (dated, none, vec![]),
        (order(), GONE, vec![]),
        (order(), none, vec![Doubt::Archive(GONE)]),
        (order(), none, vec![Doubt::Replica(9, GONE)]),
    ] {
        let term = request(1, &order, remembered, doubts.clone()).term;
        assert!(Force::came_between(GONE.term, term), "{order:?} {remembered:?} {doubts:?}");
    }
}

#[test]
fn forced_starts_that_know_nothing_of_each_other_are_in_the_clocks_order() {
    let term = |nth: u64| {
        let order = Order { wall_ms: WALL_MS + 3_100 * nth, ..order() };
        request(nth, &order, LogId::default(), vec![]).term
    };
    assert!((0..50).all(|nth| Force::came_between(term(nth), term(nth + 1))));
}

#[test]
fn no_clock_or_sign_takes_the_term_beyond_what_a_voter_accepts() {
    let order = Order { wall_ms: u64::MAX, ..order() };
    let request = request(1, &order, LogId { term: u64::MAX, ..GONE }, vec![]);
    let (mut voter, term) = (core(1, 7), request.term);
    voter.force(0, order);
    voter.receive(0, 0, request);
    assert_eq!(voter.status().term, term);
}

/// A candidate whose order showed a lower term leaps again when it gets no vote.
#[test]
fn a_node_votes_only_for_a_term_that_is_a_leap_past_the_archives() {
    let Message { body, .. } = request(1, &order(), LogId::default(), vec![]);
    let mut voter = core(1, 7);
    voter.force(0, Order { used_term: GONE.term, ..order() });
    for (leaps, is_joined) in [(0, false), (1, true)] {
        let term = GONE.term + 1 + leaps * Force::TERM_LEAP;
        voter.receive(0, 0, Message { term, body: body.clone() });
        assert_eq!(voter.status().term == term, is_joined);
    }
}

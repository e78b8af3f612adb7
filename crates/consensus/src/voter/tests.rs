//! Each rule must hold alike before a node has a core, and after.

use forewarn_types::{Entry, Member, Members, Payload};

use super::*;
use crate::{Boot, Core, Event, LogShape, Output};

const NONCE: u64 = 7;
const LAST: LogId = LogId { term: 1, index: 2 };

enum Node {
    Starting(Box<Voter>),
    Running(Box<Core>),
}

fn both(has_unread: bool) -> [Node; 2] {
    let (voter, mut log) =
        (Voter { has_unread, ..Voter::new(0, NONCE, Past::default()) }, LogShape::default());
    let members = Members((0..5).map(|id| Member::new(id, String::new())).collect());
    log.push(&Entry { id: LogId { term: 0, index: 1 }, payload: Payload::Members(members) });
    log.push(&Entry { id: LAST, payload: Payload::NoOp });
    let boot = Boot { nonce: NONCE, term: 1, log, applied: 0, commit_mark: None, copied: false };
    [
        Node::Running(Core::new(Default::default(), voter.clone(), boot, 0).into()),
        Node::Starting(voter.into()),
    ]
}

fn naming(running: &[NodeId]) -> Order {
    Order { running: running.into(), ..Force { members: vec![], lost: vec![4] }.into() }
}

impl Node {
    fn receive(&mut self, now_ms: u64, from: NodeId, body: Body) -> Vec<Reply> {
        let message = Message { term: 2 + now_ms, body };
        match self {
            Self::Starting(voter) => {
                let disk = Shown { last: LAST, ..Shown::default() };
                Vec::from_iter(voter.receive(now_ms, from, &message, Some(disk)))
            }
            Self::Running(core) => {
                core.receive(now_ms, from, message);
                let reply = |output| match output {
                    Output::Send { message, .. } => Some(Reply::Send(message)),
                    Output::Event(Event::Removed) => Some(Reply::Dismissed),
                    _ => None,
                };
                std::iter::from_fn(|| core.output()).filter_map(reply).collect()
            }
        }
    }

    fn votes(&mut self, now_ms: u64, forced: bool) -> bool {
        let request = Body::RequestVote { candidate: 1, last: LAST, muster: Some(NONCE), forced };
        self.receive(now_ms, 1, request).iter().any(|it| {
            matches!(it, Reply::Send(Message { body: Body::Vote { granted: true, .. }, .. }))
        })
    }

    fn force(&mut self, order: Order) {
        match self {
            Self::Starting(voter) => voter.force(0, order),
            Self::Running(core) => core.force(0, order),
        }
    }
}

#[test]
fn a_dismissal_needs_two_senders() {
    for mut node in both(false) {
        let mut is_ended_by =
            |from| node.receive(0, from, Body::Dismissed).contains(&Reply::Dismissed);
        assert_eq!([1, 1, 2].map(&mut is_ended_by), [false, false, true]);
    }
}

#[test]
fn a_node_with_unread_sectors_votes_in_a_forced_start_only_while_an_order_names_it() {
    for mut node in both(true) {
        assert!(node.votes(1, false) && !node.votes(2, true));
        node.force(naming(&[1]));
        assert!(!node.votes(3, true));
        node.force(naming(&[0]));
        assert!(node.votes(4, true) && !node.votes(Force::LAPSE_MS, true));
    }
}

#[test]
fn a_node_votes_in_a_forced_start_only_while_it_holds_the_order_and_for_a_log_that_obeys_it() {
    for mut node in both(false) {
        assert!(!node.votes(1, true));
        node.force(Order { archived: LogId { index: LAST.index + 1, ..LAST }, ..naming(&[]) });
        assert!(!node.votes(2, true));
        node.force(naming(&[]));
        assert!(node.votes(3, true) && !node.votes(Force::LAPSE_MS, true));
    }
}

#[test]
fn a_node_that_has_seen_a_later_entry_elsewhere_votes_in_no_cold_start() {
    let [mut node, _] = both(false);
    for (now_ms, index, votes) in [(1, LAST.index + 1, false), (2, LAST.index, true)] {
        let Node::Running(core) = &mut node else { unreachable!() };
        core.set_doubts(vec![crate::Doubt::Archive(LogId { index, ..LAST })]);
        assert_eq!(node.votes(now_ms, false), votes);
    }
}

#[test]
fn a_stuck_disk_does_not_answer_a_forced_start_that_would_give_up_what_it_hides() {
    let mut voter = Voter::new(0, NONCE, Past::default());
    let (pre_vote, disk) = (voter.pre_vote(LAST), Shown { is_stuck: true, ..Shown::default() });
    for (named, answers) in [(1, false), (0, true)] {
        voter.force(0, naming(&[named]));
        assert_eq!(voter.receive(0, 1, &pre_vote, Some(disk)).is_some(), answers);
    }
    voter.retire();
    assert_eq!(voter.receive(0, 1, &pre_vote, Some(disk)), None);
}

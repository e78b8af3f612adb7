//! A voter with no core yet, over real sockets.

#[path = "../../peers/tests/support/mod.rs"]
mod support;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use forewarn_consensus::{Message, Past, Shown, Voter};
use forewarn_peers::{Authority, Channel, Incoming, Peers};
use forewarn_replication::{EarlyVoting, StartingNode};
use forewarn_types::wire::Wire;
use forewarn_types::{LogId, Members};

#[test]
fn a_starting_node_shows_what_it_knows_to_be_committed_to_a_node_that_does_not_name_it() {
    let shown = Shown { last: LogId { term: 4, index: 80 }, committed: KNOWN, ..Shown::default() };
    pre_votes_with_what_is_known(Some(shown), LogId { term: 3, index: 70 });
}

#[test]
fn one_whose_log_does_not_open_shows_what_it_remembers() {
    pre_votes_with_what_is_known(None, KNOWN);
}

const KNOWN: LogId = LogId { term: 3, index: 77 };

struct Showing(Option<Shown>);

impl StartingNode for Showing {
    fn shown(&self) -> Option<Shown> {
        self.0
    }

    fn has_unread(&self) -> bool {
        false
    }

    fn dismissed(&self) {}
}

fn pre_votes_with_what_is_known(shown: Option<Shown>, remembered: LogId) {
    let (authority, both) = (Authority::generate().unwrap(), support::members(2));
    let start = |id: u16, members| {
        let (listen, credentials) =
            (both.0[usize::from(id)].address.clone(), authority.issue(id).unwrap());
        let genesis = Default::default();
        Peers::start(forewarn_peers::Options { id, listen, members, credentials, genesis }).unwrap()
    };
    let (founder, later) = (start(0, Members(both.0[..1].to_vec())), start(1, both.clone()));
    let voting = EarlyVoting::start(&later, Past { remembered, ..Past::default() }).unwrap();
    voting.speak_for(Arc::new(Showing(shown)));
    let (sender, heard) = mpsc::channel();
    founder.on(Channel::Control, move |_, incoming| {
        if let Incoming::Message(bytes) = incoming {
            let _ = sender.send(Message::from_bytes(&bytes));
        }
    });
    for _ in 0..3 {
        let pre_vote = heard.recv_timeout(Duration::from_secs(30)).unwrap();
        assert_eq!(pre_vote, Ok(Voter::new(1, 0, Past::default()).pre_vote(KNOWN)));
    }
}

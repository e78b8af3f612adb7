//! What a peer's answers may be taken to prove, when its disk changes between them.

#[path = "../../../peers/tests/support/mod.rs"]
mod support;

use forewarn_peers::{Authority, Options, Peers};
use forewarn_types::Position;
use forewarn_types::wire::Wire;

use super::*;
use crate::protocol::{Description, Flag, Reply, Request};

/// Only the bad sectors hold it.
const HIDDEN: LogId = LogId { term: 1, index: 2 };

/// Asks a peer whose sectors heal once it has given so many answers, and that may not say if any are bad.
fn ask(heals_after: usize, says: bool) -> Option<Source> {
    let (authority, members) = (Authority::generate().unwrap(), support::members(2));
    let [asker, peer] = [0, 1].map(|id| {
        let (listen, members) = (members.get(id).unwrap().address.clone(), members.clone());
        let (credentials, genesis) = (authority.issue(id).unwrap(), Default::default());
        Peers::start(Options { id, listen, members, credentials, genesis }).unwrap()
    });
    peer.serve(move |_, call| {
        let (standing, position) = (Standing::Opening, Position::default());
        (0..).try_for_each(|answered| {
            let request = Request::from_bytes(&call.receive()?).unwrap();
            let has_healed = answered >= heals_after;
            let piece = Piece::from_iter(has_healed.then_some(HIDDEN));
            call.send(&[match request {
                Request::Describe { .. } => {
                    Reply(Ok(Description { standing, position, unapplied_bytes: 0 })).to_bytes()
                }
                Request::HasUnread if says => Reply(Ok(Flag(!has_healed))).to_bytes(),
                Request::Pieces => Reply(Ok(vec![piece])).to_bytes(),
                Request::Rosters => Reply(Ok(vec![members.clone()])).to_bytes(),
                _ => Reply::<Flag>(Err("it fails".into())).to_bytes(),
            }])
        })
    });
    // A loaded machine may miss the time for a handshake.
    let donor = (0..100).find_map(|_| Donor::call(&asker, 1, 0, u64::MAX).ok());
    let source = Source::ask(donor.expect("the peer answers"));
    [asker, peer].iter().for_each(Peers::stop);
    source
}

#[test]
fn sectors_that_heal_between_a_peers_answers_show_in_one_of_them() {
    for heals_after in 0..=4 {
        let source = ask(heals_after, true).unwrap();
        assert!(source.has_unread || source.holds(HIDDEN), "healed after {heals_after} answers");
    }
}

#[test]
fn a_peer_that_does_not_say_whether_it_has_unread_sectors_counts_as_absent() {
    assert!(ask(usize::MAX, false).is_none());
}

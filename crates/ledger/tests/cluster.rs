//! The cluster's state, as the ledger applies and saves it.

use forewarn_cluster::{Command, Order, Orderer};
use forewarn_disk::Disk;
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_ledger::{Error, Folders, Ledger, Options};
use forewarn_log::Log;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Member, Members, Payload, Versions};

const LATER: Versions = Versions { newest: Versions::SUPPORTED.newest + 1, ..Versions::SUPPORTED };

fn next(chain: &TestChain, payload: Payload) -> [Entry; 1] {
    [Entry { id: LogId { term: 1, index: chain.ledger.position().index + 1 }, payload }]
}

fn order(by: Orderer, command: Command) -> Payload {
    Payload::Command(Order { by, at_ms: 0, command }.to_bytes())
}

/// Its one voter has announced a version that this executable lacks.
fn announced() -> TestChain {
    let mut chain = TestChain::default();
    let voters = Payload::Members(Members(vec![Member::new(7, "h:1".into())]));
    for payload in [Payload::NoOp, voters, order(Orderer::Node(7), Command::Announce(LATER))] {
        chain.commit_entries(&next(&chain, payload));
    }
    chain
}

#[test]
fn a_start_has_the_state_of_its_stores_position_without_applying_anything() {
    let mut chain = announced();
    chain.commit([Wallet::new(0).register(1, 1)]);
    chain.ledger.store().flush().unwrap();
    let (saved, changes) = (chain.ledger.cluster(), chain.ledger.cluster_changes());
    assert_eq!(saved.versions_of(7), LATER);

    let back = order(Orderer::Node(7), Command::Announce(Versions::SUPPORTED));
    chain.commit_entries(&next(&chain, back));
    assert!(changes.has_changed().unwrap());
    assert_eq!(changes.borrow().versions_of(7), Versions::SUPPORTED);
    let (stopped, disk) = (chain.stop(), Disk::cached().unwrap());
    let log = Log::read_only(&Folders::new(&stopped.data_dir()).log, disk.clone()).unwrap();
    let ledger = Ledger::open(&stopped.data_dir(), disk, log, Options::default()).unwrap();
    assert_eq!(ledger.cluster(), saved);
}

#[test]
fn an_executable_that_is_too_old_for_an_order_does_not_pass_it() {
    let raise = order(Orderer::Operator, Command::RaiseVersion(LATER.newest));
    let unknown = Payload::Command(b"\x83\x82\x00\x80\x00\x82\x18\xc8\x80"[..].into());
    for payload in [raise, unknown] {
        let mut chain = announced();
        let (before, entries) =
            ((chain.ledger.position(), chain.ledger.cluster()), next(&chain, payload));
        chain.append(&entries);
        let error = chain.ledger.apply(&entries[0], None).unwrap_err();
        assert!(matches!(error, Error::Version(_) | Error::TooNew { .. }) && !error.may_pass());
        assert_eq!((chain.ledger.position(), chain.ledger.cluster()), before);
    }
}

//! A store and a log that are not of one chain.

use std::fs;

use alloy_primitives::Address;
use forewarn_disk::Disk;
use forewarn_ledger::testing::{StoppedChain, TestChain, Wallet};
use forewarn_ledger::{Folders, Ledger, Result};
use forewarn_log::Log;
use forewarn_types::{Entry, LogId, Payload};

/// A block that pays each amount, and a no-op entry for each 0. All of it is in the store.
fn history(amounts: &[u64]) -> StoppedChain {
    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    for &wei in amounts {
        if wei == 0 {
            let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
            chain.commit_entries(&[Entry { id, payload: Payload::NoOp }]);
        } else {
            chain.commit([wallet.pay(Address::repeat_byte(1), wei)]);
        }
    }
    chain.ledger.store().flush().unwrap();
    chain.stop()
}

fn open_over(store: &[u64], log: &[u64]) -> Result<u64> {
    let (own, other) = (history(store), history(log));
    let dir = Folders::new(&own.data_dir()).log;
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(Folders::new(&other.data_dir()).log, &dir).unwrap();
    let disk = Disk::cached().unwrap();
    let log = Log::read_only(&dir, disk.clone()).unwrap();
    Ledger::open(&own.data_dir(), disk, log, TestChain::OPTIONS).map(|it| it.head_number())
}

#[test]
fn a_store_opens_only_over_the_log_that_it_was_made_from() {
    assert_eq!(open_over(&[1, 0, 2, 0], &[1, 0, 2, 0, 3]).unwrap(), 2);
    let others: [(&[u64], &[u64]); 5] = [
        (&[1, 2], &[1, 3, 4]),
        (&[1, 2], &[1, 0, 0]),
        // The same blocks, at other entries.
        (&[1, 0], &[1, 2, 3]),
        (&[1, 2], &[1, 0, 2]),
        (&[0], &[1]),
    ];
    for (store, log) in others {
        let opened = open_over(store, log).map_err(|error| error.to_string());
        let is_refused = opened.as_ref().is_err_and(|it| it.contains("another history"));
        assert!(is_refused, "{store:?} over {log:?}: {opened:?}");
    }
}

/// Over 256 blocks, so that a start does not read the first ones. The first segment has ten.
fn long_chain(wei: u64) -> TestChain {
    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    (0..10).for_each(|_| drop(chain.commit([wallet.pay(Address::repeat_byte(1), wei)])));
    for _ in 0..2 {
        let entries = Vec::from_iter((0..150).map(|_| chain.seal(Vec::new(), Vec::new())));
        chain.log.set_segment_bytes(1);
        chain.commit_entries(&entries);
    }
    chain.ledger.store().flush().unwrap();
    chain
}

/// Two clusters may have the same genesis, and the same terms at the same entries.
#[test]
fn another_clusters_segment_is_not_served_or_sent_and_is_repaired_only_from_this_chain() {
    let (own, other) = (long_chain(1), long_chain(2));
    let read_only = |chain: &TestChain| {
        Log::read_only(&Folders::new(&chain.data_dir()).log, Disk::cached().unwrap()).unwrap()
    };
    let (hash, stranger) = (own.ledger.committed_block(5).unwrap().hash, read_only(&other));
    let (entries, path) = {
        let log = read_only(&own);
        (log.entries(1, usize::MAX).unwrap(), log.segment_path(1))
    };
    fs::copy(stranger.segment_path(1), path).unwrap();
    let stopped = own.stop();
    let disk = Disk::cached().unwrap();
    let (_, log) = Log::open(&Folders::new(&stopped.data_dir()).log, disk.clone()).unwrap();
    let ledger = Ledger::open(&stopped.data_dir(), disk, log.clone(), TestChain::OPTIONS).unwrap();

    assert!(ledger.block(5).is_err());
    assert_eq!(log.damage(), Some(1));
    assert!(log.entries(2, 1).is_err() && log.entries(1, usize::MAX).is_err());
    assert!(log.verify().is_err());
    assert!(log.repair(1, |first| Ok(stranger.entries(first, usize::MAX).unwrap())).is_err());
    log.repair(1, |first| Ok(entries[first as usize - 1..].to_vec())).unwrap();
    assert_eq!(ledger.committed_block(5).unwrap().hash, hash);
    log.verify().unwrap();
}

/// The terms of the newest sealed segment come from its own footer, so they cannot show it to be stale.
#[test]
fn a_log_whose_last_segment_does_not_follow_the_one_before_does_not_open() {
    let [own, other] = [1, 2].map(|wei| {
        let mut chain = TestChain::default();
        let (transactions, writes) = chain.execute([Wallet::new(0).pay(Address::ZERO, wei)]);
        let entries = [chain.seal(transactions, writes), chain.seal(Vec::new(), Vec::new())];
        chain.append(&entries[..1]);
        chain.log.set_segment_bytes(1);
        chain.append(&entries[1..]);
        chain.stop()
    });
    let disk = Disk::cached().unwrap();
    let log = |of: &StoppedChain| Log::read_only(&Folders::new(&of.data_dir()).log, disk.clone());
    let open = || Ledger::open(&own.data_dir(), disk.clone(), log(&own)?, TestChain::OPTIONS);
    open().unwrap();
    fs::copy(log(&other).unwrap().segment_path(1), log(&own).unwrap().segment_path(1)).unwrap();
    assert!(open().is_err_and(|error| error.to_string().contains("does not follow")));
}

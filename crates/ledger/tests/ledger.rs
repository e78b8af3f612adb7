//! The ledger over a real store and log, against a model that keeps every block's state.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use alloy_primitives::{Address, B256, U256};
use forewarn_block::{Lattice, seal_correction};
use forewarn_disk::Priority;
use forewarn_evm::StateView;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet, register_slot};
use forewarn_ledger::{Error, Ledger, Options};
use forewarn_types::{Entry, LogId, Payload, Value, Write};

/// Keeps only the head in memory, so that everything else comes from the postings and the log.
const FORGETFUL: Options = Options { blocks_bytes: 0, ..TestChain::OPTIONS };

fn slot(word: u64) -> Value {
    Value::slot(U256::from(word))
}

/// Block `n` sets slot `k` to `n`, or deletes it if `n` is a multiple of 7, when `k` divides `n`.
fn expected(key: u64, number: u64) -> Value {
    let written = number - number % key;
    slot(if written.is_multiple_of(7) { 0 } else { written })
}

const KEYS: u64 = 40;

fn seal_divisors(chain: &mut TestChain, blocks: u64) -> Vec<Entry> {
    let mut seal = || {
        let number = chain.tip.header.number + 1;
        let writes = (1..=KEYS).map(|key| Write {
            key: register_slot(key),
            old: expected(key, number - 1),
            new: expected(key, number),
        });
        chain.seal(Vec::new(), writes.collect())
    };
    (0..blocks).map(|_| seal()).collect()
}

fn commit_divisors(chain: &mut TestChain, blocks: u64) {
    let entries = seal_divisors(chain, blocks);
    chain.commit_entries(&entries);
}

fn assert_exact(ledger: &Ledger, number: u64) {
    let view = ledger.at(number).unwrap();
    let audits = ledger.at(number).unwrap().with_priority(Priority::Audit);
    for key in 1..=KEYS {
        let (value, slot) = (expected(key, number), register_slot(key));
        assert_eq!(audits.value(&slot).unwrap(), value, "slot {key} at block {number}");
        assert_eq!(view.value(&slot).unwrap(), value, "slot {key} at block {number}");
        let resident = ledger.resident_at(number, &slot);
        assert!(resident.is_none_or(|resident| resident == value), "slot {key} at {number}");
    }
}

#[test]
fn every_block_reads_exactly_from_memory_from_disk_and_after_a_crash() {
    for options in [TestChain::OPTIONS, FORGETFUL] {
        let mut chain = TestChain::new([], options.clone());
        for _ in 0..3 {
            commit_divisors(&mut chain, 30);
            chain.ledger.store().flush().unwrap();
        }
        commit_divisors(&mut chain, 30);
        (0..=120).for_each(|number| assert_exact(&chain.ledger, number));

        let (head, lattice) = (chain.ledger.head().hash, chain.tip.lattice.clone());
        let chain = chain.stop().start(options);
        assert_eq!((chain.tip.hash, &chain.tip.lattice), (head, &lattice));
        (0..=120).for_each(|number| assert_exact(&chain.ledger, number));
    }
}

#[test]
fn reads_are_exact_while_blocks_are_applied() {
    for options in [TestChain::OPTIONS, FORGETFUL] {
        let mut chain = TestChain::new([], options);
        let entries = seal_divisors(&mut chain, 4000);
        chain.append(&entries);
        let (ledger, done) = (&chain.ledger, &AtomicBool::new(false));
        // Half of the keys are served by the cache, and half by the store.
        for key in (1..=KEYS / 2).map(|half| register_slot(2 * half)) {
            ledger.state().load_blocking(key, forewarn_disk::Priority::Needed).unwrap();
        }
        thread::scope(|scope| {
            for age in [0, 0, 3, 300] {
                scope.spawn(move || {
                    while !done.load(Relaxed) {
                        assert_exact(ledger, ledger.head_number().saturating_sub(age));
                    }
                });
            }
            for entry in &entries {
                ledger.apply(entry, None).unwrap();
                if entry.id.index.is_multiple_of(1000) {
                    ledger.store().flush().unwrap();
                }
            }
            done.store(true, Relaxed);
        });
    }
}

#[test]
fn a_logged_block_is_invisible_until_it_is_applied() {
    let mut chain = TestChain::default();
    let (transactions, writes) = chain.execute([Wallet::new(0).register(1, 5)]);
    let hash = transactions[0].hash;
    let entry = chain.seal(transactions, writes);
    chain.append(std::slice::from_ref(&entry));
    let ledger = &chain.ledger;
    assert!(matches!(ledger.at(1), Err(Error::Future { number: 1, head: 0 })));
    assert!(ledger.block(1).unwrap().is_none() && ledger.block_hash(1).is_none());
    assert!(ledger.block_by_hash(chain.tip.hash).unwrap().is_none());
    assert!(ledger.find_transaction(hash).unwrap().is_none());

    let heads = ledger.heads();
    ledger.apply(&entry, None).unwrap();
    assert_eq!(*heads.borrow(), 1);
    assert_eq!(ledger.at(1).unwrap().value(&register_slot(1)).unwrap(), slot(5));
    assert!(ledger.recent_transaction(hash).is_some());
}

#[test]
fn entries_out_of_order_or_from_another_chain_change_nothing() {
    let mut chain = TestChain::default();
    let genesis = chain.tip.clone();
    let stray = seal_divisors(&mut chain, 2).pop().unwrap();
    chain.tip = genesis;
    assert!(matches!(chain.ledger.apply(&stray, None), Err(Error::EntryOutOfOrder { .. })));

    chain.commit([Wallet::new(0).pay(Address::ZERO, 1)]);
    let position = chain.ledger.position();
    assert!(matches!(chain.ledger.apply(&stray, None), Err(Error::WrongParent { .. })));
    assert_eq!(chain.ledger.position(), position);
    assert_eq!(chain.ledger.at(1).unwrap().value(&register_slot(1)).unwrap(), Value::Absent);

    let no_op = Entry { id: LogId { term: 1, index: position.index + 1 }, payload: Payload::NoOp };
    chain.commit_entries(&[no_op]);
    assert_eq!(chain.commit([]).number(), 2);
}

#[test]
fn old_blocks_and_transactions_are_found_by_hash() {
    let (mut chain, mut wallet) = (TestChain::new([], FORGETFUL), Wallet::new(0));
    let blocks: Vec<_> = (0..5)
        .map(|value| chain.commit([wallet.register(1, value), wallet.register(2, value)]))
        .collect();
    let empty: Vec<_> = (0..300).map(|_| chain.seal(Vec::new(), Vec::new())).collect();
    chain.commit_entries(&empty);
    chain.ledger.store().flush().unwrap();

    let chain = chain.stop().start(FORGETFUL);
    let ledger = &chain.ledger;
    assert!(ledger.block_hash(305 - 256).is_some());
    for block in &blocks {
        let hash = block.transactions[1].hash;
        let (thin, _) = ledger.find_transaction_as(hash, true).unwrap().unwrap();
        assert!(thin.is_thin && thin.writes.is_empty());
        assert_eq!((&thin.header, &thin.transactions), (&block.header, &block.transactions));
        assert_eq!(ledger.find_transaction(hash).unwrap().unwrap().0.writes, block.writes);
        assert!(ledger.may_have_transaction_after(block.number() - 1, hash));
        assert!(!ledger.may_have_transaction_after(304, hash));
        assert_eq!(ledger.block_by_hash(block.hash).unwrap().unwrap().header, block.header);
        assert_eq!(ledger.at(9).unwrap().block_hash(block.number()), Ok(block.hash));
        let (found, index) = ledger.find_transaction(block.transactions[1].hash).unwrap().unwrap();
        assert_eq!((found.hash, index), (block.hash, 1));
    }
    assert_eq!(ledger.block_by_hash(blocks[0].header.parent_hash).unwrap().unwrap().number(), 0);
    assert!(ledger.find_transaction(B256::ZERO).unwrap().is_none());
}

#[test]
fn a_log_filter_visits_only_its_rarest_conditions_blocks() {
    let mut chain = TestChain::default();
    let (common, _) = chain.execute([Wallet::new(0).register(1, 0)]);
    let (rare, _) = chain.execute([Wallet::new(1).register(1, 0)]);
    let mut model = BTreeMap::<Address, Vec<u64>>::new();
    let entries: Vec<_> = (1..=1500u64)
        .map(|number| {
            let transactions = if number.is_multiple_of(400) { &rare } else { &common };
            model.entry(transactions[0].sender).or_default().push(number);
            chain.seal(transactions.clone(), Vec::new())
        })
        .collect();
    chain.commit_entries(&entries[..1000]);
    chain.ledger.store().flush().unwrap();
    chain.commit_entries(&entries[1000..]);

    let visited = |addresses: &[Address], senders: &[Address]| -> Vec<u64> {
        let senders = senders.iter().map(Address::into_word).collect();
        let found = chain.ledger.blocks_with_logs(0..=1500, addresses, &[senders, Vec::new()]);
        found.unwrap().map(Result::unwrap).collect()
    };
    for (sender, blocks) in &model {
        assert_eq!(&visited(&[REGISTER], &[*sender]), blocks);
    }
    assert_eq!(visited(&[], &[common[0].sender, rare[0].sender]), Vec::from_iter(1..=1500));
    let strangers = (1..=200).map(Address::repeat_byte);
    let many: Vec<_> =
        [rare[0].sender].into_iter().chain(strangers).chain([common[0].sender]).collect();
    assert_eq!(visited(&[], &many), Vec::from_iter(1..=1500));
    assert!(visited(&[Address::ZERO], &[common[0].sender]).is_empty());
    assert!(chain.ledger.blocks_with_logs(0..=1501, &[], &[]).is_err());
}

#[test]
fn the_last_write_before_a_block_is_found() {
    let mut chain = TestChain::new([], FORGETFUL);
    commit_divisors(&mut chain, 50);
    for (key, number) in [1, 3, 20].into_iter().flat_map(|key| (1..=50).map(move |at| (key, at))) {
        let value = chain.ledger.written_before(&register_slot(key), number, Priority::Query);
        assert_eq!(value.unwrap(), expected(key, number - 1), "{key} at {number}");
    }
}

/// Slot 1 is 5 from the genesis, and slot 2 is 6 from block 1. Block 3 takes both to hold 99.
fn chain_with_wrong_old_values(options: Options) -> TestChain {
    let write = |key, old, new| Write { key: register_slot(key), old: slot(old), new: slot(new) };
    let mut chain = TestChain::new([(register_slot(1), slot(5))], options);
    for writes in [vec![write(2, 0, 6)], vec![], vec![write(1, 99, 7), write(2, 99, 8)]] {
        chain.commit_results(Vec::new(), writes);
    }
    chain
}

#[track_caller]
fn assert_true_history(ledger: &Ledger) {
    for (number, words) in (0..).zip([[5, 0], [5, 6], [5, 6], [7, 8]]) {
        for (key, value) in [1, 2].map(register_slot).into_iter().zip(words.map(slot)) {
            assert_eq!(ledger.at(number).unwrap().value(&key).unwrap(), value, "at {number}");
            assert!(ledger.resident_at(number, &key).is_none_or(|resident| resident == value));
        }
    }
}

#[test]
fn doubted_old_values_are_not_served() {
    for options in [TestChain::OPTIONS, FORGETFUL] {
        let chain = chain_with_wrong_old_values(options);
        chain.ledger.doubt_through(3);
        assert_true_history(&chain.ledger);
    }
}

#[test]
fn after_a_halt_a_genesis_value_is_served_only_if_that_state_matches_its_root() {
    for (held, served) in [(5, Some(slot(5))), (4, None)] {
        let (chain, key) = (chain_with_wrong_old_values(TestChain::OPTIONS), register_slot(1));
        let (dir, disk) =
            (chain.data_dir().join("genesis"), forewarn_disk::Disk::cached().unwrap());
        let genesis = forewarn_store::Store::open(&dir, disk, Default::default()).unwrap();
        let rot = Write { key, old: slot(0), new: slot(held) };
        genesis.apply(genesis.position(), &[rot]).unwrap();
        genesis.flush().unwrap();
        drop(genesis);
        chain.ledger.confirm_reads(|| {});
        chain.ledger.doubt_through(3);
        let read = |key| chain.ledger.at(2).unwrap().value(&key);
        assert_eq!(read(key).ok(), served);
        assert_eq!(read(register_slot(2)).unwrap(), slot(6));
    }
}

#[test]
fn old_values_before_a_correction_are_not_served_even_after_a_restart() {
    let mut chain = chain_with_wrong_old_values(TestChain::OPTIONS);
    let bytes = seal_correction(chain.ledger.spec(), &chain.ledger.head(), Lattice::default());
    let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
    chain.commit_entries(&[Entry { id, payload: Payload::Block { number: 4, bytes } }]);
    assert_true_history(&chain.ledger);
    chain.ledger.store().flush().unwrap();
    assert_true_history(&chain.stop().start(FORGETFUL).ledger);
}

#[test]
#[should_panic(expected = "known bug correction-needs-a-dropped-genesis")]
fn a_genesis_value_is_served_before_a_correction_though_the_genesis_was_dropped() {
    let mut chain = chain_with_wrong_old_values(TestChain::OPTIONS);
    // As the first trim of the log does.
    forewarn_store::Checkpoint::hollow(&chain.data_dir().join("genesis")).unwrap();
    chain.ledger.close_genesis();
    let bytes = seal_correction(chain.ledger.spec(), &chain.ledger.head(), Lattice::default());
    let id = LogId { term: 1, index: chain.ledger.position().index + 1 };
    chain.commit_entries(&[Entry { id, payload: Payload::Block { number: 4, bytes } }]);
    let read = |key| chain.ledger.at(2).unwrap().value(&register_slot(key));
    assert_eq!(read(2).unwrap(), slot(6));
    let is_dropped = matches!(read(1), Err(Error::Store(forewarn_store::Error::Hollow(_))));
    assert!(!is_dropped, "known bug correction-needs-a-dropped-genesis");
    assert_eq!(read(1).unwrap(), slot(5));
}

/// The check of a retired program tries any other error again, for ever.
#[test]
fn to_the_audit_a_dropped_genesis_is_before_its_history() {
    let chain = chain_with_wrong_old_values(TestChain::OPTIONS);
    forewarn_store::Checkpoint::hollow(&chain.data_dir().join("genesis")).unwrap();
    let read = chain.ledger.written_before(&register_slot(1), 3, Priority::Audit);
    assert!(matches!(read, Err(Error::Doubted { number: 2 })), "{read:?}");
}

#[test]
fn damage_that_a_search_meets_in_the_genesis_raises_the_stores_alarm() {
    let chain = TestChain::default();
    let (alarm, alarms) = std::sync::mpsc::channel();
    chain.ledger.store().on_damage(move |error| drop(alarm.send(error.to_string())));
    for file in std::fs::read_dir(chain.data_dir().join("genesis")).unwrap() {
        let path = file.unwrap().path();
        if path.extension().is_some_and(|it| it == "entries") {
            let noise = vec![0x5a; path.metadata().unwrap().len() as usize];
            // The store keeps its own, as it does once it has rewritten that run.
            std::fs::remove_file(&path).and_then(|()| std::fs::write(&path, noise)).unwrap();
        }
    }
    assert!(chain.ledger.written_before(&register_slot(1), 1, Priority::Audit).is_err());
    assert!(alarms.try_recv().unwrap().contains("/genesis/"));
}

//! `replay` and `verify` pass on a sound node, leave it as it was, and name what was altered.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, TxKind, U256, hex};
use forewarn_audit::{Progress, Report, replay, verify};
use forewarn_block::seal_correction;
use forewarn_config::FolderLock;
use forewarn_disk::Disk;
use forewarn_ledger::Folders;
use forewarn_ledger::testing::{StoppedChain, TestChain, Wallet, register_slot};
use forewarn_log::Log;
use forewarn_store::Store;
use forewarn_types::{Entry, LogId, Payload, Position, Value, Write};

type Check = fn(&Path, &Progress) -> forewarn_audit::Result<Report>;

const CHECKS: [Check; 2] = [verify, |dir, progress| replay(dir, 1, progress)];

/// Eight blocks, of which the store holds six, as after a crash.
fn crashed_node() -> StoppedChain {
    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    // Stores its parent's hash, and deploys one byte.
    let constructor = hex!("6001 43 03 40 5f 55 6001 5f f3");
    for round in 1..=8 {
        chain.commit([
            wallet.register(1, round),
            wallet.register(round + 1, round % 2),
            wallet.pay(Address::repeat_byte(0x40 + round as u8), round),
            wallet.sign(TxKind::Create, U256::ZERO, &constructor),
        ]);
        if round % 3 == 0 {
            chain.ledger.store().flush().unwrap();
        }
    }
    chain.stop()
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(files(&path));
        } else if !path.ends_with("lock") {
            found.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    found
}

#[track_caller]
fn assert_both_fail(node: &StoppedChain, words: &str) {
    for check in CHECKS {
        let error = check(node.node_dir(), &Progress::default()).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

/// Writes the log again, so that its checksums are right.
fn rewrite_log(node: &StoppedChain, change: impl FnOnce(&mut Vec<Entry>)) {
    let (dir, disk) = (Folders::new(&node.data_dir()).log, Disk::cached().unwrap());
    let mut entries = Log::read_only(&dir, disk.clone()).unwrap().entries(1, 1 << 30).unwrap();
    change(&mut entries);
    fs::remove_dir_all(&dir).unwrap();
    Log::create_empty(&dir).unwrap();
    Log::open(&dir, disk).unwrap().0.append(&entries).unwrap();
}

/// Changes a store through its own code, so that its checksums are right.
fn rewrite_store(dir: &Path, writes: &[Write]) {
    let store = Store::open(dir, Disk::cached().unwrap(), Default::default()).unwrap();
    store.apply(store.position(), writes).unwrap();
    store.flush().unwrap();
}

#[test]
fn a_sound_node_passes_and_is_left_as_it_was() {
    let node = crashed_node();
    let before = files(node.node_dir());
    for check in CHECKS {
        let report = check(node.node_dir(), &Progress::default()).unwrap();
        assert_eq!((report.blocks, report.transactions, report.store.unwrap().0), (8, 32, 6));
    }
    assert!(before == files(node.node_dir()));
}

#[test]
fn a_node_with_no_blocks_or_a_store_at_a_blank_entry_passes() {
    let node = TestChain::default().stop();
    assert_eq!(replay(node.node_dir(), 1, &Progress::default()).unwrap().blocks, 0);

    let mut chain = node.start(TestChain::OPTIONS);
    chain.commit([Wallet::new(0).register(1, 1)]);
    chain.commit_entries(&[Entry { id: LogId { term: 1, index: 3 }, payload: Payload::NoOp }]);
    chain.ledger.store().flush().unwrap();
    assert_eq!(chain.ledger.position(), Position { index: 3, block: 1 });
    assert_eq!(
        replay(chain.stop().node_dir(), 1, &Progress::default()).unwrap().store.unwrap().0,
        1
    );
}

#[test]
fn a_store_without_postings_of_corrections_passes_and_serves_true_history() {
    let (mut chain, key) = (TestChain::default(), register_slot(1));
    let write = |old: u64, new: u64| {
        let [old, new] = [old, new].map(|word| Value::slot(U256::from(word)));
        Write { key, old, new }
    };
    let mut lattice = chain.ledger.lattice_at(0).unwrap();
    lattice.apply(&[write(0, 7)]);
    chain.commit_results(Vec::new(), vec![write(0, 6)]);
    let wrong = chain.commit_results(Vec::new(), vec![write(99, 7)]);
    let bytes = seal_correction(chain.ledger.spec(), &wrong, lattice);
    let entry = |term, index, payload| Entry { id: LogId { term, index }, payload };
    chain.commit_entries(&[
        entry(2, 4, Payload::NoOp),
        entry(2, 5, Payload::Block { number: 3, bytes }),
        entry(3, 6, Payload::NoOp),
    ]);
    chain.ledger.store().flush().unwrap();
    let (head, node) = (chain.ledger.head(), chain.stop());
    let folders = Folders::new(&node.data_dir());
    forewarn_store::rewrite_as_legacy(&folders.store, &[(&head.hash[..], 3)]).unwrap();
    std::fs::remove_dir_all(folders.index).unwrap();

    assert_eq!(verify(node.node_dir(), &Progress::default()).unwrap().store.unwrap().0, 3);
    let chain = node.start(TestChain::OPTIONS);
    assert_eq!(chain.ledger.at(1).unwrap().value(&key).unwrap(), write(0, 6).new);
}

#[test]
fn a_chain_of_several_batches_passes() {
    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    for round in 1..=3 {
        // Stores the hash of the block 200 before.
        let constructor = hex!("60c8 43 03 40 5f 55");
        chain.commit([
            wallet.register(1, round),
            wallet.sign(TxKind::Create, U256::ZERO, &constructor),
        ]);
        let empty: Vec<_> = (0..5600).map(|_| chain.seal(Vec::new(), Vec::new())).collect();
        chain.commit_entries(&empty);
    }
    assert_eq!(replay(chain.stop().node_dir(), 1, &Progress::default()).unwrap().blocks, 3 * 5601);
}

#[test]
fn a_running_node_is_refused() {
    let node = crashed_node();
    let _running = FolderLock::take(node.node_dir()).unwrap();
    assert_both_fail(&node, &std::process::id().to_string());
}

#[test]
fn a_flipped_bit_in_any_file_is_found() {
    let node = crashed_node();
    for (path, sound) in files(&node.data_dir()) {
        // The log's file is longer than its records.
        let used = sound.iter().rposition(|&byte| byte != 0).unwrap();
        for at in [0, used / 3, used / 2] {
            let mut altered = sound.clone();
            altered[at] ^= 4;
            fs::write(&path, altered).unwrap();
            let found = verify(node.node_dir(), &Progress::default());
            assert!(found.is_err(), "byte {at} of {}", path.display());
        }
        fs::write(&path, sound).unwrap();
    }
    verify(node.node_dir(), &Progress::default()).unwrap();
}

#[test]
fn a_changed_added_or_deleted_value_with_sound_checksums_is_found() {
    let one = Value::slot(U256::ONE);
    for (slot, new) in [(1, one.clone()), (999, one), (1, Value::Absent)] {
        let node = crashed_node();
        let write = Write { key: register_slot(slot), old: Value::Absent, new };
        rewrite_store(&Folders::new(&node.data_dir()).store, &[write]);
        assert_both_fail(&node, "the state at block 6 does not match its state root");
    }
}

#[test]
fn a_changed_genesis_state_with_sound_checksums_is_found() {
    let node = crashed_node();
    let write = Write { key: register_slot(999), old: Value::Absent, new: Value::slot(U256::ONE) };
    rewrite_store(&Folders::new(&node.data_dir()).genesis, &[write]);
    assert_both_fail(&node, "the state at block 0 does not match its state root");
}

#[test]
fn a_damaged_index_is_found() {
    let node = crashed_node();
    let run = Folders::new(&node.data_dir()).index.read_dir().unwrap().next().unwrap().unwrap();
    let mut bytes = std::fs::read(run.path()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(run.path(), bytes).unwrap();
    assert_both_fail(&node, ".run is damaged at offset");
}

#[test]
fn a_changed_block_in_a_log_with_sound_checksums_is_found() {
    for number in [3, 8] {
        let node = crashed_node();
        rewrite_log(&node, |entries| {
            let Payload::Block { bytes, .. } = &mut entries[number].payload else { panic!() };
            let mut altered = bytes.to_vec();
            altered[bytes.len() / 2] ^= 1;
            *bytes = altered.into();
        });
        assert_both_fail(&node, &format!("block {number} is damaged"));
    }
}

#[test]
fn a_block_that_was_sealed_again_is_found_by_its_child() {
    let mut other = TestChain::default();
    let (transactions, writes) = other.execute([Wallet::new(5).register(1, 1)]);
    let forged = other.seal(transactions, writes);
    let node = crashed_node();
    rewrite_log(&node, |entries| entries[1] = forged);
    assert_both_fail(&node, "block 2 has the parent");
}

#[test]
fn a_log_that_ends_before_the_store_is_found() {
    let node = crashed_node();
    rewrite_log(&node, |entries| entries.truncate(5));
    assert_both_fail(&node, "block 6, which the log does not hold");
}

#[test]
fn replay_names_each_mistake_of_a_leader_whose_hashes_are_right() {
    for (words, mistake) in support::MISTAKES {
        let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
        chain.commit([wallet.register(1, 1)]);
        let (mut transactions, mut writes) = chain.execute([wallet.register(1, 2)]);
        mistake(&mut transactions[0], &mut writes);
        chain.commit_results(transactions, writes);
        chain.commit([wallet.register(1, 3)]);
        let error =
            replay(chain.stop().node_dir(), 1, &Progress::default()).unwrap_err().to_string();
        assert!(error.starts_with("block 2 differs") && error.contains(words), "{error}");
    }
}

#[test]
fn replay_refuses_a_transaction_that_was_applied_twice() {
    let mut chain = TestChain::default();
    let first = chain.commit([Wallet::new(0).register(1, 1)]);
    chain
        .commit_results(first.transactions.iter().map(|it| it.to_unsealed()).collect(), Vec::new());
    let error = replay(chain.stop().node_dir(), 1, &Progress::default()).unwrap_err().to_string();
    assert!(error.starts_with("block 2 differs") && error.contains("nonce too low"), "{error}");
}

#[test]
fn replay_names_a_wrong_value_that_a_later_transaction_of_its_block_overwrote() {
    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    let ((words, mistake), calls) = (support::MISTAKES[3], [1, 2].map(|it| wallet.register(1, it)));
    let entry = support::seal(&mut chain, 0, calls, mistake);
    let id = LogId { index: entry.id.index + 1, ..entry.id };
    chain.commit_entries(&[entry]);
    let node = chain.stop();
    let unpassed = replay(node.node_dir(), 1, &Progress::default()).unwrap();
    assert_eq!((unpassed.blocks, unpassed.unpassed), (0, 1));
    rewrite_log(&node, |it| it.push(Entry { id, payload: Payload::Pass { through: 1 } }));
    let error = replay(node.node_dir(), 1, &Progress::default()).unwrap_err().to_string();
    assert!(error.contains("transaction 0") && error.contains(words), "{error}");
}

#[test]
fn a_block_from_before_deadlines_may_be_past_one() {
    let mut chain = TestChain::default();
    assert!(chain.commit([Wallet::new(0).set_deadline(1).register(1, 1)]).shares.is_none());
    assert_eq!(replay(chain.stop().node_dir(), 1, &Progress::default()).unwrap().transactions, 1);
}

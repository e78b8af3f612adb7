//! A difference in a block that is applied halts the cluster, or takes its one finder out.

use alloy_primitives::U256;
use bytes::Bytes;
use forewarn_audit::{Alarm, Message};
use forewarn_block::{Alone, Block, Body, Changes, Lattice, Shares, Tip, seal_correction};
use forewarn_disk::Priority;
use forewarn_ledger::testing::{REGISTER, Wallet, contract, register_slot};
use forewarn_types::wire::Wire;
use forewarn_types::{Account, BlockEnv, Entry, Key, LogId, Payload, Value, Write};

use crate::replicas::{NODES, Replicas, SOUND, await_that};
use crate::support::MISTAKES;

#[test]
fn each_mistake_of_the_leader_halts_every_node_and_sound_blocks_do_not() {
    for (words, mistake) in MISTAKES {
        let mut replicas = Replicas::new();
        (0..4).for_each(|_| replicas.commit(SOUND));
        replicas.commit(mistake);
        (0..NODES).for_each(|id| replicas.await_halt(id, 5, words));
    }
}

#[test]
fn an_old_value_that_a_followers_memory_contradicts_halts_every_node_with_no_share() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    replicas.chains[4]
        .ledger
        .state()
        .load_blocking(register_slot(1), Priority::Background)
        .unwrap();
    [SOUND, SOUND, mistake].into_iter().for_each(|mistake| replicas.commit_unchecked(mistake));
    (0..NODES).for_each(|id| replicas.await_halt(id, 4, words));
}

#[test]
fn a_wrong_state_root_in_a_block_without_a_lattice_halts_every_node() {
    let mut replicas = Replicas::new();
    let ledger = replicas.chains[0].ledger.clone();
    // The leader has lost its lattice.
    let mut genesis = Block::clone(&ledger.head());
    genesis.header.state_root = Lattice::default().digest();
    let mut tip = Tip::new(ledger.spec(), &genesis, Lattice::default());
    while ledger.head_number() == 0 || ledger.head().lattice.is_none() {
        let (head, index) = (ledger.head(), ledger.position().index + 1);
        let env = BlockEnv { number: head.number() + 1, ..head.env() };
        let (shares, changes) =
            (Shares::deal(env.number, 0, Vec::new(), &[1, 2]), Changes::default());
        let (_, bytes) = tip.seal(Body::shared(
            env,
            head.timestamp_ms,
            Vec::new(),
            Vec::new(),
            shares,
            changes,
            &Alone,
        ));
        let payload = Payload::Block { number: env.number, bytes };
        replicas.commit_entry(Entry { id: LogId { term: 1, index }, payload });
    }
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "does not lead to its state root"));
}

/// The first block only reads the value, and the second names it as its old one. History would agree with both.
#[test]
fn a_stale_value_that_a_later_block_repeats_is_laid_to_the_first_and_not_to_its_checker() {
    let mut replicas = Replicas::new();
    (0..NODES).for_each(|id| replicas.stop(id));
    let ledger = &replicas.chains[0].ledger;
    let rot = Write { key: register_slot(1), old: Value::Absent, new: Value::slot(U256::ONE) };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    (0..2).for_each(|_| replicas.commit(SOUND));
    (0..NODES).for_each(|id| replicas.start(id));
    let block = replicas.chains[0].ledger.committed_block(1).unwrap();
    assert!(block.write(&register_slot(1)).is_none());
    let question = Bytes::from([&[0, 1], block.hash.as_slice(), &[2, 0]].concat());
    replicas.auditors[3].read().as_ref().unwrap().receive(2, &question);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "gas"));
}

#[test]
fn a_halt_or_a_clearing_for_a_block_that_is_never_reached_hides_no_later_one() {
    let last = [[0xff; 9].as_slice(), &[1]].concat();
    for parts in [[&[2, 0, 1], &last[..], &[0]], [&[2], &last, &[0]]] {
        let (mut replicas, message) = (Replicas::new(), Bytes::from(parts.concat()));
        assert!(matches!(Message::from_bytes(&message), Ok(Message::Halt(_))));
        for auditor in &*replicas.auditors {
            auditor.read().as_ref().unwrap().receive(4, &message);
        }
        let (words, mistake) = MISTAKES[0];
        replicas.commit(mistake);
        (0..NODES).for_each(|id| replicas.await_halt(id, 1, words));
    }
}

#[test]
fn a_correction_that_no_operator_asked_for_halts_every_node() {
    let mut replicas = Replicas::new();
    let ledger = &replicas.chains[0].ledger;
    let bytes = seal_correction(ledger.spec(), &ledger.head(), Lattice::default());
    let id = LogId { term: 1, index: ledger.position().index + 1 };
    replicas.commit_entry(Entry { id, payload: Payload::Block { number: 1, bytes } });
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "replaces the state root"));
}

#[test]
fn a_stale_value_from_before_any_write_is_confirmed_against_the_genesis() {
    let mut replicas = Replicas::new();
    // The leader's store is at fault, and its cache does not hold the key.
    let (ledger, key) = (&replicas.chains[0].ledger, Key::Account(replicas.wallet.address));
    let old = ledger.store().get_blocking(&key, Priority::Query).unwrap();
    let new =
        Value::Account(Account { balance: old.account().balance + U256::ONE, ..old.account() });
    ledger.store().apply(ledger.position(), &[Write { key, old, new }]).unwrap();
    replicas.commit(SOUND);
    replicas.await_halt(0, 1, "the block takes it to hold");
}

#[test]
fn a_replica_that_alone_disagrees_is_damaged_and_halts_nobody() {
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    // These replicas apply a block without waiting for its check, so the damage is where it does not write.
    let ledger = &replicas.chains[3].ledger;
    let account = ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    replicas.commit(SOUND);

    replicas.await_alarm(3, |alarm| matches!(alarm, Some(Alarm::Damaged(it)) if it.block == 2));
    assert!([0, 1, 2, 4].into_iter().all(|id| replicas.alarm(id).is_none()));
    replicas.stop(3);
    replicas.start(3);
    assert!(matches!(replicas.alarm(3), Some(Alarm::Damaged(_))));
}

/// Block 2 writes slot 1, and is the share of node 3. That node has a wrong value there, in its store and perhaps its cache.
fn overwrite_a_wrong_slot(is_cached: bool) -> Replicas {
    let mut replicas = Replicas::new();
    // A check takes a value that a recent block wrote from that block, so this one writes another.
    replicas.commit_calls([Wallet::new(1).register(2, 1)], SOUND);
    replicas.await_verdicts();
    let (ledger, key) = (&replicas.chains[3].ledger, register_slot(1));
    let rot = Write { key, old: Value::Absent, new: Value::slot(U256::MAX) };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    if is_cached {
        ledger.state().load_blocking(key, Priority::Needed).unwrap();
    }
    replicas.commit(SOUND);
    replicas
}

#[test]
fn so_is_one_whose_cache_has_a_wrong_slot_that_the_block_overwrites() {
    let replicas = overwrite_a_wrong_slot(true);
    replicas.await_alarm(3, |alarm| matches!(alarm, Some(Alarm::Damaged(it)) if it.block == 2));
    assert!([0, 1, 2, 4].into_iter().all(|id| replicas.alarm(id).is_none()));
}

/// The check reads the slot before the block is applied, or after. Then the wrong value is gone.
#[test]
fn a_wrong_slot_that_only_a_store_has_is_found_or_leaves_no_trace() {
    let replicas = overwrite_a_wrong_slot(false);
    replicas.await_verdicts();
    // A difference is raised, and a second opinion given.
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert!(matches!(replicas.alarm(3), None | Some(Alarm::Damaged(_))));
    assert!([0, 1, 2, 4].into_iter().all(|id| replicas.alarm(id).is_none()));
    let value = |id: usize, block| {
        replicas.chains[id].ledger.at(block).unwrap().value(&register_slot(1)).unwrap()
    };
    (0..=2).for_each(|block| assert_eq!(value(3, block), value(0, block)));
}

#[test]
fn a_halt_outlasts_absences_and_restarts_until_an_operator_clears_it() {
    let (words, mistake) = MISTAKES[0];
    let mut replicas = Replicas::new();
    // The follower that would be asked first is down, and so is the leader.
    [0, 3].into_iter().for_each(|id| replicas.stop(id));
    replicas.commit(mistake);
    [1, 2, 4].into_iter().for_each(|id| replicas.await_halt(id, 1, words));
    replicas.start(0);
    replicas.await_halt(0, 1, words);

    (0..NODES).for_each(|id| replicas.stop(id));
    replicas.start(0);
    assert!(matches!(replicas.alarm(0), Some(Alarm::Halted(_))));
    replicas.start(1);
    replicas.auditors[0].read().as_ref().unwrap().clear_halt();
    [0, 1].into_iter().for_each(|id| replicas.await_alarm(id, |alarm| alarm.is_none()));

    // A node that missed the clearing learns of it, and does not halt the others again.
    replicas.start(2);
    replicas.await_alarm(2, |alarm| alarm.is_none());
    assert_eq!((replicas.alarm(0), replicas.alarm(1)), (None, None));

    replicas.start(3);
    replicas.commit(mistake);
    replicas.await_halt(0, 2, words);
}

#[test]
fn nothing_from_a_wrong_block_on_counts_as_checked_for_an_archive() {
    let (mut replicas, (words, mistake)) = (Replicas::new(), MISTAKES[0]);
    [SOUND, SOUND, mistake].into_iter().for_each(|mistake| replicas.commit(mistake));
    (0..NODES).for_each(|id| replicas.await_halt(id, 3, words));
    let checked = || replicas.auditors[1].read().as_ref().unwrap().checked();
    await_that("it is informed", || checked() == 2);
    replicas.auditors[0].read().as_ref().unwrap().clear_halt();
    await_that("the block is accepted", || checked() == 3);
}

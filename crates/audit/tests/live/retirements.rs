//! Compiled paths that a wrong block disables.

use std::thread;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_audit::{Auditor, inherit_retirements};
use forewarn_cluster::Command;
use forewarn_disk::Priority;
use forewarn_ledger::testing::{Wallet, register_slot};
use forewarn_types::{Account, Key, Value};
use parking_lot::RwLock;

use crate::replicas::{NODES, Replicas, SOUND, await_that};
use crate::support::MISTAKES;

/// A restore leaves a file that lists no program.
#[test]
fn the_retired_programs_of_0_4_0_move_to_the_log_and_a_damaged_copy_then_goes_too() {
    let (mut replicas, old) = (Replicas::new(), &include_bytes!("../support/retired-0.4.0")[..]);
    (0..NODES).for_each(|id| replicas.stop(id));
    (0..42).for_each(|_| replicas.commit(SOUND));
    let [damaged, sound] = [1, 2].map(|id| replicas.chains[id].data_dir().join("retired"));
    std::fs::write(&damaged, &old[1..]).and_then(|()| std::fs::write(&sound, old)).unwrap();
    let noted = |replicas: &Replicas| replicas.auditors[1].read().as_ref().unwrap().retirements();
    [0, 1, 3, 4].into_iter().for_each(|id| replicas.start(id));
    replicas.commit_reports();
    assert!(damaged.exists() && noted(&replicas).is_none());

    replicas.start(2);
    let words = ["is retired (block 40", "blocks up to 6 to `forewarn replay`"];
    (0..NODES).for_each(|id| replicas.await_program_alarm(id, &words));
    replicas.commit_reports();
    assert!(!damaged.exists() && !sound.exists() && noted(&replicas).is_some());
    assert_eq!(replicas.chains[4].ledger.cluster().records().count(), 1);
    assert!(matches!(inherit_retirements(old), Ok(Some(Command::DisablePaths(_)))));
}

#[test]
fn a_finding_that_no_leader_has_taken_outlasts_a_restart() {
    let mut replicas = Replicas::new();
    replicas.commit(MISTAKES[3].1);
    let reports = |it: &RwLock<Option<Auditor>>| it.read().as_ref().unwrap().report().is_some();
    await_that("a node has found it", || replicas.auditors.iter().any(reports));
    (0..NODES).for_each(|id| replicas.stop(id));
    (0..NODES).for_each(|id| replicas.start(id));
    assert!(replicas.auditors.iter().any(reports));
    (0..NODES).for_each(|id| replicas.await_program_alarm(id, &["is retired (block 1"]));
}

#[test]
fn a_wrong_old_balance_in_a_plain_transfer_of_a_sound_leader_halts_every_node_and_retires_its_program()
 {
    let mut replicas = Replicas::new();
    let payment = replicas.wallet.pay(Wallet::new(3).address, 1);
    replicas.commit_calls([payment], |included, writes| {
        let sender = writes.iter_mut().find(|it| it.key == Key::Account(included.sender)).unwrap();
        for value in [&mut sender.old, &mut sender.new] {
            let balance = value.account().balance + U256::ONE;
            *value = Value::Account(Account { balance, ..value.account() });
        }
    });
    for id in 0..NODES {
        replicas.await_halt(id, 1, "the block takes it to hold");
        replicas.await_program_alarm(id, &["with 0 bytes of data", "is retired (block 1"]);
    }
}

#[test]
fn a_wrong_result_retires_its_program_on_a_node_that_was_down_too() {
    let (mut replicas, (words, mistake)) = (Replicas::new(), MISTAKES[3]);
    replicas.stop(3);
    replicas.commit(mistake);
    let found = ["is retired (block 1", words];
    [0, 1, 2, 4].into_iter().for_each(|id| replicas.await_program_alarm(id, &found));

    (0..NODES).for_each(|id| replicas.stop(id));
    [0, 3].into_iter().for_each(|id| replicas.start(id));
    [0, 3].into_iter().for_each(|id| replicas.await_program_alarm(id, &found));
}

/// The leader's cache holds the slot, as it does whatever the leader has just run on.
fn leader_that_has_read_the_slot() -> Replicas {
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    let state = replicas.chains[0].ledger.state();
    state.load_blocking(register_slot(1), Priority::Needed).unwrap();
    replicas
}

#[test]
fn a_wrong_old_value_of_a_slot_retires_the_program_that_read_it() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    let calls = [replicas.wallet.register(1, 2), Wallet::new(2).pay(Wallet::new(3).address, 1)];
    replicas.commit_calls(calls, mistake);
    for id in 0..NODES {
        replicas.await_halt(id, 2, words);
        replicas.await_program_alarm(id, &["with 64 bytes of data", "is retired (block 2", words]);
    }
}

/// The cache may have let the slot go between the leader's run and its applying the block.
#[test]
fn a_wrong_old_value_of_a_slot_that_has_left_the_leaders_cache_retires_the_program_too() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::new();
    [SOUND, mistake].into_iter().for_each(|mistake| replicas.commit(mistake));
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!(retires_a_program(&mut replicas), "no program is retired");
}

/// Only the leader's state just before the block can tell a wrong program from a wrong store.
#[test]
fn a_wrong_old_value_retires_the_program_although_the_leader_did_not_compare_its_block() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    replicas.stop(0);
    replicas.commit(mistake);
    replicas.start(0);
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!(retires_a_program(&mut replicas), "no program is retired");
}

#[test]
fn a_wrong_old_value_retires_the_program_before_the_halt_although_the_leader_stays_away() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    replicas.stop(0);
    replicas.commit(mistake);
    (1..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!((1..NODES).any(|id| replicas.program_alarm(id).is_some()), "no program is retired");
    (1..NODES).for_each(|id| replicas.await_program_alarm(id, &["with 64 bytes of data"]));
}

fn retires_a_program(replicas: &mut Replicas) -> bool {
    (0..60).any(|_| {
        replicas.commit_reports();
        thread::sleep(Duration::from_millis(100));
        (0..NODES).all(|id| replicas.program_alarm(id).is_some())
    })
}

#[test]
fn only_the_programs_that_touch_a_wrong_key_are_retired() {
    let mut replicas = Replicas::new();
    let calls = [Wallet::new(1).register(1, 1), Wallet::new(2).pay(Wallet::new(3).address, 1)];
    replicas.commit_calls(calls, MISTAKES[3].1);
    replicas.await_program_alarm(0, &["with 64 bytes of data", "is retired (block 1"]);
}

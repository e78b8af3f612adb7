//! A halt lasts until `clear-halt`, which accounts for every member.

use alloy_primitives::{TxKind, hex};

use crate::harness::{fails, succeeds};
use crate::read_faults::ReadFaults;
use crate::*;

#[test]
fn a_halt_is_not_cleared_past_a_member_that_is_behind_or_down() {
    let mut devnet = Devnet::start(5, &[]);
    invent(&mut devnet, 2, &[PAYEE, Address::repeat_byte(0x79)]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..5).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
    // Its store is left at a block before the wrong one.
    devnet.end_node(2, Signal::KILL);
    let down = fails(&mut devnet.command(&["clear-halt"]));
    assert!(down.contains("node 2 does not answer"), "{down}");

    start_cut_off(&mut devnet, 2);
    let behind = fails(&mut devnet.command(&["clear-halt"]));
    assert!(behind.contains("node 2 is at block"), "{behind}");
    let unemptied = fails(&mut devnet.command(&["clear-halt", "--emptied", "2"]));
    assert!(unemptied.contains("node 2 holds another state"), "{unemptied}");
    assert!(alarm(&devnet, 0).unwrap().contains("halted"));
}

/// While the halt lasts, no copy of the state passes its check, and only a leader can end the halt.
#[test]
fn a_halted_cluster_starts_again_beside_a_node_that_was_emptied_for_it() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let wrong = block_of(&devnet.client(2).send(&wallet.pay(PAYEE, 1)));
    (0..5).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
    // One that has heard of the halt, but lags, would give a copy of the sound state before it.
    (0..5).for_each(|id| await_block(&devnet, id, wrong));
    devnet.end_node(2, Signal::TERM);
    std::fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    devnet.start_node(2);
    let is_refused = |alarm: &String| alarm.contains("state root");
    eventually("it has the log, and refuses the state", || alarm(&devnet, 2).filter(is_refused));

    devnet.stop();
    (0..5).for_each(|id| devnet.start_node(id));
    [0, 1, 3, 4].into_iter().for_each(|id| devnet.wait_until_serving(id));
    devnet.end_node(2, Signal::TERM);
    succeeds(&mut devnet.command(&["clear-halt", "--emptied", "2"]));
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    devnet.client(2).send(&wallet.pay(PAYEE, 1));
}

/// Halts for a block that only reads node 2's invented balance, so that every other state matches its
/// root. Then stops the cluster, and empties that node.
fn stopped_in_a_halt() -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    // PUSH20 PAYEE, BALANCE, PUSH0, SSTORE
    let code = [&[0x73], PAYEE.as_slice(), &[0x31, 0x5f, 0x55]].concat();
    devnet.client(2).send(&Wallet::new(0).sign(TxKind::Create, U256::ZERO, &code));
    await_alarms(&devnet, HALTED);
    devnet.stop();
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    devnet
}

const HALTED: &str = "commits are halted until";
const DISCREDITED: &str = "its alarm file is lost, and its state contradicts its root";
const UNSURE: &str = "commits may have been halted";

#[track_caller]
fn await_alarms(devnet: &Devnet, words: &str) {
    for id in 0..5 {
        eventually(words, || alarm(devnet, id).filter(|it| it.contains(words)));
    }
}

/// Starts every node, and checks that each has this alarm and takes no payment.
#[track_caller]
fn starts_with_alarms(devnet: &mut Devnet, words: &str) {
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    await_alarms(devnet, words);
    let payment = json!([hex::encode_prefixed(Wallet::new(1).pay(PAYEE, 1))]);
    for id in 0..5 {
        devnet.client(id).try_call("eth_sendRawTransactionSync", payment.clone()).unwrap_err();
    }
}

fn await_block(devnet: &Devnet, id: u8, block: u64) {
    let head = || devnet.client(id).call("forewarn_status", json!([]))["head"].as_u64();
    eventually("it has the block", || head().filter(|head| *head >= block));
}

fn damage_alarms(devnet: &Devnet, ids: &[u8]) {
    ids.iter().for_each(|id| flip(&devnet.node_dir(*id).join("data/alarm"), |_| 12));
}

/// Each node takes a payment, and is then known to have noted that it may.
fn pay_through_all(devnet: &Devnet, wallet: &mut Wallet) {
    for id in 0..5 {
        devnet.wait_until_serving(id);
        devnet.client(id).send(&wallet.pay(PAYEE, 1));
        assert!(!devnet.node_dir(id).join("data/alarm.lost").exists());
    }
}

#[test]
fn a_halt_outlasts_damage_to_every_nodes_record_of_it() {
    let (mut devnet, mut wallet) = (stopped_in_a_halt(), Wallet::new(2));
    damage_alarms(&devnet, &[0, 1, 3, 4]);
    starts_with_alarms(&mut devnet, UNSURE);
    devnet.stop();
    starts_with_alarms(&mut devnet, UNSURE);

    let said = succeeds(&mut devnet.command(&["clear-halt"]));
    assert!(said.contains("although they may have been halted for a wrong block"), "{said}");
    pay_through_all(&devnet, &mut wallet);
}

#[test]
fn one_sound_record_brings_a_halt_back_and_a_minority_of_damaged_ones_stops_nothing() {
    let (mut devnet, mut wallet) = (stopped_in_a_halt(), Wallet::new(2));
    damage_alarms(&devnet, &[0, 1, 3]);
    starts_with_alarms(&mut devnet, HALTED);
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut wallet);

    devnet.stop();
    damage_alarms(&devnet, &[0, 4]);
    (0..5).for_each(|id| devnet.start_node(id));
    pay_through_all(&devnet, &mut wallet);
}

#[test]
fn a_halt_comes_back_whole_after_a_fault_that_kept_every_node_from_reading_it() {
    let mut devnet = stopped_in_a_halt();
    let faults = ReadFaults::new(&mut devnet);
    faults.fail("data/alarm");
    starts_with_alarms(&mut devnet, UNSURE);
    devnet.stop();
    faults.end();
    starts_with_alarms(&mut devnet, HALTED);
}

#[test]
fn stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost() {
    let mut devnet = Devnet::start(5, &[]);
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    await_alarms(&devnet, HALTED);
    for id in 0..5 {
        await_block(&devnet, id, wrong);
        // Giving a backup makes the node save its store.
        succeeds(&mut backup(&devnet, &["--node", &id.to_string()]));
        fs::remove_dir_all(backup_dir(&devnet)).unwrap();
    }
    devnet.stop();
    let faults = ReadFaults::new(&mut devnet);
    faults.fail("data/alarm");
    (0..5).for_each(|id| devnet.start_node(id));
    await_alarms(&devnet, DISCREDITED);
    faults.end();
    await_alarms(&devnet, HALTED);

    devnet.stop();
    damage_alarms(&devnet, &[0, 1, 3]);
    (0..5).for_each(|id| devnet.start_node(id));
    for id in [0, 1, 3] {
        let has_tried = |it: &String| it.contains(DISCREDITED) && it.contains("store is rejected");
        eventually("it has refused a copy", || alarm(&devnet, id).filter(has_tried));
    }
    for data in [0, 1, 3].map(|id| devnet.node_dir(id).join("data")) {
        fs::rename(data.join("alarm"), data.join("alarm.lost")).unwrap();
    }
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    await_alarms(&devnet, HALTED);
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut Wallet::new(2));
}

#[test]
fn a_wrong_root_that_no_audit_has_caught_is_corrected_in_place() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &["--audit-share", "0"]), Wallet::new(0));
    let check = |devnet: &Devnet| succeeds(&mut devnet.command(&["clear-halt", "--check-root"]));
    invent(&mut devnet, 2, &[PAYEE]);
    let said = check(&devnet);
    assert!(said.contains("node 2's state does not match") && !said.contains("halted"), "{said}");

    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let wrong = block_of(&devnet.client(2).send(&wallet.pay(PAYEE, 1)));
    (0..5).for_each(|id| await_block(&devnet, id, wrong));
    assert!(fails(&mut devnet.command(&["clear-halt"])).contains("add --check-root"));
    assert!(check(&devnet).contains("commits are now halted"));
    await_alarms(&devnet, HALTED);
    let said = succeeds(&mut devnet.command(&["clear-halt"]));
    assert!(said.contains("the state root was wrong"), "{said}");
    pay_through_all(&devnet, &mut wallet);
    succeeds(&mut backup(&devnet, &[]));
}

#[test]
fn doubt_from_a_passing_fault_ends_as_the_nodes_restart_one_at_a_time() {
    let (mut devnet, mut wallet) = (stopped_in_a_halt(), Wallet::new(2));
    starts_with_alarms(&mut devnet, HALTED);
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut wallet);
    devnet.stop();

    let (mut faults, hit) = (ReadFaults::new(&mut devnet), [0, 1, 3]);
    hit.iter().for_each(|id| faults.spoil(&devnet.node_dir(*id).join("data/alarm"), 0..4096));
    starts_with_alarms(&mut devnet, UNSURE);
    faults.end();
    devnet.end_node(0, Signal::TERM);
    devnet.start_node(0);
    pay_through_all(&devnet, &mut wallet);
}

#[test]
fn no_backup_says_that_no_program_is_retired_on_the_word_of_nodes_that_have_forgotten() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    (0..5).for_each(|id| fs::write(devnet.node_dir(id).join("data/retired"), "noise").unwrap());
    devnet.open(&[]);
    let said = fails(&mut backup(&devnet, &[]));
    assert!(said.contains("its data/retired is damaged"), "{said}");
}

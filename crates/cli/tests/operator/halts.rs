//! A halt lasts until `clear-halt`, which accounts for every member.

use alloy_primitives::{TxKind, hex};

use crate::harness::wrong::NO_CHECKS;
use crate::harness::{fails, succeeds};
use crate::read_faults::ReadFaults;
use crate::*;

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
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
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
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

/// The files in `dir` that keep a halt or its clearing. The last name is 0.4.0's, which these tests fail.
fn findings(dir: &Path) -> Vec<PathBuf> {
    files(dir, |path| {
        let name = path.file_name().unwrap().to_str().unwrap();
        ["halted-", "accepted-", "alarm"].iter().any(|kind| name.starts_with(kind))
    })
}

fn damage_alarms(devnet: &Devnet, ids: &[u8]) {
    for id in ids {
        let findings = findings(&devnet.node_dir(*id).join("data"));
        assert!(!findings.is_empty(), "node {id} has no record");
        findings.iter().for_each(|path| fs::write(path, "noise").unwrap());
    }
}

/// Halts for a wrong old value, after which no state matches its root. Returns the wrong block.
fn halt_for_a_wrong_balance(devnet: &mut Devnet) -> u64 {
    invent(devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    await_alarms(devnet, HALTED);
    (0..5).for_each(|id| await_block(devnet, id, wrong));
    wrong
}

fn pay_through_all(devnet: &Devnet, wallet: &mut Wallet) {
    for id in 0..5 {
        devnet.wait_until_serving(id);
        devnet.client(id).send(&wallet.pay(PAYEE, 1));
    }
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_outlasts_damage_to_every_nodes_record_of_it() {
    let (mut devnet, mut wallet) = (stopped_in_a_halt(), Wallet::new(2));
    damage_alarms(&devnet, &[0, 1, 3, 4]);
    starts_with_alarms(&mut devnet, HALTED);
    devnet.stop();
    starts_with_alarms(&mut devnet, HALTED);

    let said = succeeds(&mut devnet.command(&["clear-halt"]));
    assert!(said.contains("although block"), "{said}");
    pay_through_all(&devnet, &mut wallet);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_outlasts_damage_to_every_record_and_the_emptying_of_a_majority() {
    let mut devnet = stopped_in_a_halt();
    damage_alarms(&devnet, &[0, 1, 3, 4]);
    // Or the audit could raise a forgotten halt again.
    (0..5).for_each(|id| devnet.plant(id, NO_CHECKS));
    for emptied in [0, 1] {
        starts_with_alarms(&mut devnet, "halted");
        devnet.stop();
        fs::remove_dir_all(devnet.node_dir(emptied).join("data")).unwrap();
    }
    starts_with_alarms(&mut devnet, "halted");
    await_alarms(&devnet, HALTED);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_backup_keeps_its_halt_without_its_notes_until_the_halt_is_cleared() {
    let mut devnet = Devnet::start(5, &[]);
    let wrong = halt_for_a_wrong_balance(&mut devnet);
    let refuses = || {
        let said = fails(&mut restore(&devnet, &Devnet::unstarted(), &["--no-verify"]));
        assert!(said.contains(&format!("the audit found block {wrong} wrong")), "{said}");
    };
    succeeds(&mut backup(&devnet, &[]));
    refuses();
    succeeds(&mut backup(&devnet, &[]));
    fs::remove_file(&objects(&devnet, "head")[0]).unwrap();
    refuses();

    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut Wallet::new(2));
    succeeds(&mut backup(&devnet, &[]));
    assert!(restored_head(&devnet, &[]) > wrong);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn no_node_serves_the_wrong_block_or_a_later_one_until_the_halt_is_cleared() {
    let mut devnet = Devnet::start(5, &[]);
    let wrong = halt_for_a_wrong_balance(&mut devnet);
    let [before, at] = [wrong - 1, wrong].map(|number| json!(format!("{number:#x}")));
    for client in (0..5).map(|id| devnet.client(id)) {
        for (method, params) in [
            ("eth_getBalance", json!([PAYEE, "latest"])),
            ("eth_getBalance", json!([PAYEE, at])),
            ("eth_getBlockReceipts", json!([at])),
        ] {
            let error = client.try_call(method, params).unwrap_err();
            assert!(error.to_string().contains(&format!("block {wrong} is wrong")), "{error}");
        }
        assert_eq!(client.balance(PAYEE, &before), U256::ZERO);
    }
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut Wallet::new(2));
    (0..5).for_each(|id| assert_eq!(devnet.client(id).balance(PAYEE, &at), U256::from(1001)));
}

/// Node 4 stops before the wrong block, so its store passes the check of a copy, and it knows of no halt.
#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_node_that_rejoins_in_a_halt_from_a_donor_that_lags_is_halted_too() {
    let mut devnet = Devnet::start(5, &[]);
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    devnet.end_node(4, Signal::TERM);
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    (0..4).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
    devnet.stop();
    let data = devnet.node_dir(2).join("data");
    fs::remove_dir_all(&data).unwrap();
    [2, 4].into_iter().for_each(|id| devnet.start_node(id));
    let log = || fs::read_to_string(devnet.node_dir(2).join("node.log")).ok();
    eventually("it has a copy", || log().filter(|it| it.contains("the copy matches")));

    [0, 1, 3].into_iter().for_each(|id| devnet.start_node(id));
    std::thread::scope(|scope| {
        for client in [2, 4].map(|id| devnet.client(id)) {
            let is_halted = move || {
                let error =
                    client.try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
                error.to_string().contains(&format!("block {wrong} is wrong")).then_some(())
            };
            scope.spawn(|| eventually("it refuses for the halt", is_halted));
        }
    });
    await_alarms(&devnet, HALTED);
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut Wallet::new(2));
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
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
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_comes_back_whole_after_a_fault_that_kept_every_node_from_reading_it() {
    let mut devnet = stopped_in_a_halt();
    let faults = ReadFaults::new(&mut devnet);
    faults.fail("data/halted-");
    starts_with_alarms(&mut devnet, HALTED);
    devnet.stop();
    faults.end();
    starts_with_alarms(&mut devnet, HALTED);
    (0..5).for_each(|id| assert!(!alarm(&devnet, id).unwrap().contains("replay` shows how")));
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn stores_that_a_wrong_root_discredits_are_kept_when_records_of_the_halt_are_lost() {
    let mut devnet = Devnet::start(5, &[]);
    let wrong = halt_for_a_wrong_balance(&mut devnet);
    for id in 0..5 {
        // Giving a backup makes the node save its store.
        succeeds(&mut backup(&devnet, &["--node", &id.to_string()]));
        fs::remove_dir_all(backup_dir(&devnet)).unwrap();
    }
    devnet.stop();
    let faults = ReadFaults::new(&mut devnet);
    faults.fail("data/halted-");
    starts_with_alarms(&mut devnet, HALTED);
    faults.end();

    // With nodes that have sound records, and with none.
    for damaged in [&[0, 1, 3][..], &[0, 1, 2, 3, 4]] {
        devnet.stop();
        damage_alarms(&devnet, damaged);
        starts_with_alarms(&mut devnet, HALTED);
    }
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut Wallet::new(2));
    let hash = alloy_primitives::keccak256(Wallet::new(0).pay(PAYEE, 1));
    assert_eq!(block_of(&devnet.client(0).call("eth_getTransactionReceipt", json!([hash]))), wrong);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_wrong_root_that_no_audit_has_caught_is_corrected_in_place() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.stop_checking();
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
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_cleared_halt_stays_cleared_while_no_node_can_read_its_record() {
    let (mut devnet, mut wallet) = (stopped_in_a_halt(), Wallet::new(2));
    starts_with_alarms(&mut devnet, HALTED);
    succeeds(&mut devnet.command(&["clear-halt"]));
    pay_through_all(&devnet, &mut wallet);
    devnet.stop();

    let faults = ReadFaults::new(&mut devnet);
    faults.fail("data/accepted-");
    (0..5).for_each(|id| devnet.start_node(id));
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

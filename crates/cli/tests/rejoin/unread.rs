//! A forced start gives up no archive unasked, though the nodes cannot read it.

use std::cell::Cell;

use forewarn_admin::Request;

use super::bases::with_two_archives;
use super::forced::left_behind;
use super::own_volumes::with_own_volume;
use super::*;

/// Leaves the stopped node's folder as 0.5.0 does, and names no archive there.
fn upgrade_without_archives(devnet: &Devnet, id: u8) {
    fs::remove_file(NodeFolder::new(devnet.node_dir(id)).archive_places_file()).unwrap();
    configure(devnet, id, |it| it.archive.clear());
}

fn resume(devnet: &Devnet, [one, other]: [u8; 2]) -> std::process::Command {
    devnet.command(&["resume", "--lost", &format!("{one},{other}"), "--lost-are-stopped"])
}

/// Waits until these nodes have opened their data.
fn await_logs(devnet: &Devnet, ids: &[u8]) {
    let has_log = |&id: &u8| harness::admin::try_ask::<()>(devnet, id, &Request::Backup).is_ok();
    eventually("they have opened their data", || ids.iter().all(has_log).then_some(()));
}

#[track_caller]
fn await_refusal(devnet: &Devnet, lost: [u8; 2], way_on: &str) -> String {
    eventually(way_on, || {
        let refusal = harness::fails(&mut resume(devnet, lost));
        assert!(refusal.contains("No order was given"), "{refusal}");
        refusal.contains(way_on).then_some(refusal)
    })
}

fn await_start(devnet: &Devnet, lost: [u8; 2], flags: &[&str]) {
    let is_done = || resume(devnet, lost).args(flags).status().unwrap().success();
    eventually("the start is forced", || is_done().then_some(()));
}

/// Five stopped nodes with one payment. Each archive has a head, and no store has been saved since they were named.
fn young(archives: impl Fn(&mut Upkeep, &Path), folders: &[&str]) -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    (0..5).for_each(|id| configure(&devnet, id, |it| archives(it, devnet.scratch())));
    devnet.open(&[]);
    let has_head = |it: &&str| !harness::objects(&devnet.scratch().join(it), "spare").is_empty();
    eventually("each has a head", || folders.iter().all(has_head).then_some(()));
    devnet.client(0).send_unrefused(&Wallet::new(0).pay(PAYEE, 1));
    let is_paid = |id| devnet.client(id).balance(PAYEE, &json!("latest")) == U256::ONE;
    eventually("all have the payment", || (0..5).all(is_paid).then_some(()));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet
}

#[test]
fn a_forced_start_asks_for_an_archive_that_was_unset_at_the_upgrades_own_restart() {
    let (mut chain, [one, other, emptied, lost @ ..], archived) = left_behind(with_two_archives);
    fs::remove_dir_all(chain.data(emptied)).unwrap();
    for id in [one, other, emptied] {
        upgrade_without_archives(&chain.devnet, id);
        chain.devnet.start_node(id);
    }
    await_logs(&chain.devnet, &[one, other]);
    let refusal = await_refusal(&chain.devnet, lost, "--lost-archive 5");
    assert!(refusal.contains("before the upgrade"), "{refusal}");
    for id in [one, other, emptied] {
        chain.devnet.end_node(id, Signal::KILL);
        configure(&chain.devnet, id, |it| with_two_archives(it, chain.devnet.scratch()));
        chain.devnet.start_node(id);
    }
    assert!(chain.force(lost, &[]) >= archived);
}

#[test]
fn an_unset_archive_that_only_the_log_knows_is_given_up_on_the_operators_word() {
    let mut devnet = young(with_two_archives, &["one", "other"]);
    for id in 0..3 {
        upgrade_without_archives(&devnet, id);
        devnet.start_node(id);
    }
    await_logs(&devnet, &[0, 1, 2]);
    await_refusal(&devnet, [3, 4], "--lost-archive 5");
    await_start(&devnet, [3, 4], &["--lost-archive", "5"]);
}

#[test]
fn a_lost_members_volume_is_read_once_the_survivors_are_given_its_key() {
    let configured = Cell::new(0);
    let with_keys = |upkeep: &mut Upkeep, scratch: &Path| {
        let digit = if configured.replace(configured.get() + 1) < 3 { "1" } else { "2" };
        fs::write(scratch.join(digit), digit.repeat(64)).unwrap();
        upkeep.archive_key_file = Some(scratch.join(digit));
        with_own_volume(upkeep, scratch);
    };
    let mut devnet = young(with_keys, &["own/node-3", "own/node-4"]);
    (0..3).for_each(|id| devnet.start_node(id));
    let refusal = await_refusal(&devnet, [3, 4], "--lost-archive 8");
    assert!(refusal.contains("another key"), "{refusal}");
    for id in 0..3 {
        devnet.end_node(id, Signal::KILL);
        let note = NodeFolder::new(devnet.node_dir(id)).archive_places_file();
        let (noted, key) = (fs::read_to_string(&note).unwrap(), devnet.scratch().join("2"));
        fs::write(note, format!("{noted}key:{}\n", key.display())).unwrap();
        devnet.start_node(id);
    }
    await_start(&devnet, [3, 4], &[]);
    assert_eq!(devnet.client(0).balance(PAYEE, &json!("latest")), U256::ONE);
}

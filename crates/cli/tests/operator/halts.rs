//! `clear-halt` accounts for every member.

use crate::harness::{fails, succeeds};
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
    devnet.client(2).send(&wallet.pay(PAYEE, 1));
    (0..5).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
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

#[test]
#[should_panic(expected = "known bug L-halt")]
fn a_halt_outlasts_damage_to_every_nodes_record_of_it() {
    let mut devnet = Devnet::start(5, &[]);
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..5).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
    devnet.stop();
    // A scan would show this one's state to be wrong.
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    let others = [0, 1, 3, 4];
    others.iter().for_each(|id| flip(&devnet.node_dir(*id).join("data/alarm"), |_| 12));
    (0..5).for_each(|id| devnet.start_node(id));
    devnet.wait_until_serving(0);
    let is_halted = alarm(&devnet, 0).is_some_and(|it| it.contains("halted"));
    assert!(is_halted, "known bug L-halt: it serves with no halt");
}

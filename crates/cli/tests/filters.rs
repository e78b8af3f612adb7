//! A filter gives each change once, whatever becomes of its node's folder.

mod harness;

use std::fs;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use alloy_primitives::Address;
use harness::{Devnet, Wallet, eventually};
use rustix::process::Signal;
use serde_json::{Value, json};

fn poll(nodes: &Devnet, node: u8, id: &Value) -> Result<Value, Value> {
    eventually("the poll is answered", || {
        let answer = nodes.client(node).try_call("eth_getFilterChanges", id.clone());
        answer.as_ref().err().is_none_or(|error| error["code"] == -32000).then_some(answer)
    })
}

#[test]
fn a_filter_outlasts_a_restart_and_ends_if_its_node_is_put_back_to_before_it() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (keeper, other) = (nodes.follower(), nodes.leader());
    let id = json!([nodes.client(keeper).call("eth_newPendingTransactionFilter", json!([]))]);
    let file = nodes.node_dir(keeper).join("filters");
    nodes.end_node(keeper, Signal::TERM);
    let left = fs::read(&file).unwrap();
    nodes.start_node(keeper);
    nodes.wait_until_serving(keeper);
    let receipt = nodes.client(other).send_unrefused(&wallet.pay(Address::repeat_byte(0x77), 1));
    assert_eq!(poll(&nodes, keeper, &id), Ok(json!([receipt["transactionHash"]])));

    // No node has it in memory any more.
    (0..5).for_each(|id| nodes.end_node(id, Signal::KILL));
    fs::write(&file, left).unwrap();
    (0..5).for_each(|id| nodes.start_node(id));
    nodes.wait_until_serving(keeper);
    assert_eq!(poll(&nodes, keeper, &id).unwrap_err()["message"], "filter not found");
}

/// The settings of node 0 name five members, and the log eight.
#[test]
fn a_filter_ends_if_its_node_is_put_back_while_only_the_first_members_run() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    (5..8).for_each(|id| nodes.add_node(id));
    (0..8).for_each(|id| nodes.wait_until_serving(id));
    let id = json!([nodes.client(0).call("eth_newPendingTransactionFilter", json!([]))]);
    let receipt = nodes.client(0).send_unrefused(&wallet.pay(Address::repeat_byte(0x77), 1));
    let file = nodes.node_dir(0).join("filters");
    nodes.end_node(0, Signal::TERM);
    let left = fs::read(&file).unwrap();
    let mut run = |running: Range<u8>, down: Range<u8>| {
        down.clone().for_each(|id| nodes.end_node(id, Signal::KILL));
        nodes.start_node(0);
        for id in running {
            let notes = nodes.node_dir(id).join("filters-taken");
            eventually("it has been asked", || notes.exists().then_some(()));
        }
        // Long enough to take these answers for a majority, even if they are none.
        sleep(Duration::from_secs(1));
        down.for_each(|id| nodes.start_node(id));
        (0..8).for_each(|id| nodes.wait_until_serving(id));
        let answer = poll(&nodes, 0, &id);
        nodes.end_node(0, Signal::KILL);
        fs::write(&file, &left).unwrap();
        // As if its log were slow to open.
        fs::remove_dir_all(nodes.node_dir(0).join("data")).unwrap();
        answer
    };
    assert_eq!(run(4..8, 1..4), Ok(json!([receipt["transactionHash"]])));
    assert_eq!(run(1..4, 4..8).unwrap_err()["message"], "filter not found");
}

#[test]
fn filters_give_each_change_once_while_their_node_and_others_are_removed() {
    let (mut nodes, mut wallet) = (Devnet::start(8, &[]), Wallet::new(0));
    let make = |_| json!([nodes.client(7).call("eth_newPendingTransactionFilter", json!([]))]);
    let ids = Vec::from_iter((0..100).map(make));
    let mut pay_and_poll = |nodes: &Devnet| {
        let receipt = nodes.client(0).send_unrefused(&wallet.pay(Address::repeat_byte(0x77), 1));
        for (node, id) in (0..5).cycle().zip(&ids) {
            assert_eq!(poll(nodes, node, id), Ok(json!([receipt["transactionHash"]])));
        }
    };
    for gone in ["7", "6", "5"] {
        let mut command = nodes.command(&["remove-node", gone, "--drain", "5s"]);
        let removal = std::thread::spawn(move || harness::succeeds(&mut command));
        while !removal.is_finished() {
            pay_and_poll(&nodes);
        }
        removal.join().unwrap();
        pay_and_poll(&nodes);
    }
    // A node finds them as soon as it serves.
    for id in 0..5 {
        nodes.end_node(id, Signal::TERM);
        nodes.start_node(id);
        nodes.wait_until_serving(id);
        assert_eq!(poll(&nodes, id, &ids[0]), Ok(json!([])));
    }
    pay_and_poll(&nodes);
}

#[test]
fn filters_give_each_change_once_though_a_minority_with_their_node_is_killed() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let make = |_| json!([nodes.client(4).call("eth_newPendingTransactionFilter", json!([]))]);
    let ids = Vec::from_iter((0..30).map(make));
    let mut pay = |nodes: &Devnet| {
        let receipt = nodes.client(0).send_unrefused(&wallet.pay(Address::repeat_byte(0x77), 1));
        Ok(json!([receipt["transactionHash"]]))
    };
    let changes = pay(&nodes);
    for id in &ids {
        assert_eq!(poll(&nodes, 0, id), changes);
    }
    let changes = pay(&nodes);
    [3, 4].into_iter().for_each(|id| nodes.end_node(id, Signal::KILL));
    for (node, id) in (0..3).cycle().zip(&ids) {
        assert_eq!(poll(&nodes, node, id), changes);
    }
}

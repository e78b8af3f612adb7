//! A filter gives each change once, whatever becomes of its node's folder.

mod harness;

use std::fs;

use alloy_primitives::Address;
use harness::{Devnet, Wallet, eventually};
use rustix::process::Signal;
use serde_json::json;

#[test]
fn a_filter_outlasts_a_restart_and_ends_if_its_node_is_put_back_to_before_it() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (keeper, other) = (nodes.follower(), nodes.leader());
    let id = json!([nodes.client(keeper).call("eth_newPendingTransactionFilter", json!([]))]);
    let poll = |nodes: &Devnet| {
        eventually("the poll is answered", || {
            let answer = nodes.client(keeper).try_call("eth_getFilterChanges", id.clone());
            answer.as_ref().err().is_none_or(|error| error["code"] == -32000).then_some(answer)
        })
    };
    let file = nodes.node_dir(keeper).join("filters");
    nodes.end_node(keeper, Signal::TERM);
    let left = fs::read(&file).unwrap();
    nodes.start_node(keeper);
    nodes.wait_until_serving(keeper);
    let receipt = nodes.client(other).send_unrefused(&wallet.pay(Address::repeat_byte(0x77), 1));
    assert_eq!(poll(&nodes), Ok(json!([receipt["transactionHash"]])));

    // No node has it in memory any more.
    (0..5).for_each(|id| nodes.end_node(id, Signal::KILL));
    fs::write(&file, left).unwrap();
    (0..5).for_each(|id| nodes.start_node(id));
    nodes.wait_until_serving(keeper);
    assert_eq!(poll(&nodes).unwrap_err()["message"], "filter not found");
}

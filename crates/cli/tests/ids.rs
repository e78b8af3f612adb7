//! A cluster that has replaced hundreds of nodes.

mod harness;

use std::os::unix::fs::symlink;

use alloy_primitives::Address;
use forewarn_config::OperatorFolder;
use harness::{Devnet, Signal, Wallet, succeeds};
use serde_json::json;

#[test]
fn a_node_whose_id_exceeds_a_byte_checks_keeps_filters_leads_and_leaves() {
    let (mut devnet, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    let mut pay = |devnet: &Devnet, id| devnet.client(id).send(&wallet.pay(Address::ZERO, 1));
    // The next id's low byte is that of node 1. The harness knows it as node 4.
    let use_up = |roster: &mut forewarn_config::Roster| {
        roster.retired.push(256);
        anyhow::Ok(())
    };
    OperatorFolder::new(devnet.dir()).change_roster(use_up).unwrap();
    symlink("node257", devnet.node_dir(4)).unwrap();
    devnet.add_node(4);
    devnet.wait_until_serving(4);
    assert_eq!(devnet.client(4).call("forewarn_status", json!([]))["id"], 257);

    let filter = devnet.client(4).call("eth_newBlockFilter", json!([]));
    let receipt = pay(&devnet, 4);
    let changes = devnet.client(1).call("eth_getFilterChanges", json!([filter]));
    assert!(changes.as_array().unwrap().contains(&receipt["blockHash"]), "{changes}");

    succeeds(&mut devnet.command(&["move-leader", "--to", "257"]));
    pay(&devnet, 1);
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    pay(&devnet, 4);

    succeeds(&mut devnet.command(&["remove-node", "257"]));
    pay(&devnet, 1);
    devnet.stop();
    succeeds(&mut devnet.node_command(1, &["replay"]));
}

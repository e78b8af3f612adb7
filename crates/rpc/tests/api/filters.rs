//! Polled filters, with every call sent to a different node.

use std::time::Duration;

use alloy_primitives::Address;
use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{Cluster, PATIENT, assert_error, eventually};
use crate::logs::values;
use crate::polls::CHANGES;

#[tokio::test]
async fn each_change_is_delivered_once_whichever_node_is_polled() {
    let cluster = Cluster::start(3).await;
    let (nodes, mut wallet, mut other) = (&cluster.nodes, Wallet::new(0), Wallet::new(1));
    cluster.commit([wallet.register(0, 0)]);
    let filter = json!([{"fromBlock": "earliest", "topics": [wallet.address.into_word()]}]);
    let logs = json!([nodes[0].ask("eth_newFilter", filter).await]);
    let blocks = json!([nodes[1].ask("eth_newBlockFilter", json!([])).await]);
    let hashes = json!([nodes[2].ask("eth_newPendingTransactionFilter", json!([])).await]);
    assert_eq!(values(&nodes[2].ask(CHANGES, logs.clone()).await), [0]);
    for round in 1..=3 {
        let (node, next) = (&nodes[round % 3], &nodes[(round + 1) % 3]);
        let block = cluster.commit([wallet.register(0, round as u64), other.register(0, 99)]);
        let included: Vec<_> = block.transactions.iter().map(|included| included.hash).collect();
        assert_eq!(values(&node.ask(CHANGES, logs.clone()).await), [round as u64]);
        assert_eq!(node.ask(CHANGES, blocks.clone()).await, json!([block.hash]));
        assert_eq!(node.ask(CHANGES, hashes.clone()).await, json!(included));
        for id in [&logs, &blocks, &hashes] {
            assert_eq!(next.ask(CHANGES, id.clone()).await, json!([]));
        }
    }
    assert_eq!(values(&nodes[1].ask("eth_getFilterLogs", logs.clone()).await), [0, 1, 2, 3]);
    assert_eq!(nodes[2].ask("eth_uninstallFilter", logs.clone()).await, true);
    assert_eq!(nodes[1].ask("eth_uninstallFilter", logs.clone()).await, false);
    assert_error(&nodes[1].error(CHANGES, logs).await, -32000, "filter not found");

    cluster.script().partitioned = true;
    assert_error(&nodes[0].error(CHANGES, blocks).await, -32005, "poll again");
}

#[tokio::test]
async fn a_filter_whose_node_is_not_heard_for_a_while_loses_no_changes() {
    let cluster = Cluster::start(3).await;
    cluster.script().replicas = vec![0];
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let behind = json!([nodes[0].ask("eth_newBlockFilter", json!([])).await]);
    let old = cluster.commit([wallet.register(0, 1)]);
    let empty = json!([nodes[0].ask("eth_newBlockFilter", json!([])).await]);

    cluster.script().muted = Some(0);
    let [first, second] = [&behind, &empty].map(|id| nodes[1].error(CHANGES, id.clone()));
    for error in <[_; 2]>::from(tokio::join!(first, second)) {
        assert_error(&error, -32000, "filter not found");
    }
    cluster.script().muted = None;

    let block = cluster.commit([wallet.register(0, 2)]);
    assert_eq!(nodes[1].ask(CHANGES, behind).await, json!([old.hash, block.hash]));
    assert_eq!(nodes[2].ask(CHANGES, empty.clone()).await, json!([block.hash]));
    assert_error(&nodes[0].error("forewarn_orderFilter", empty).await, -32601, "not exist");
}

#[tokio::test]
async fn polls_at_once_through_several_nodes_share_the_changes() {
    let cluster = Cluster::start(3).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[0].ask("eth_newBlockFilter", json!([])).await]);
    for round in 0..20 {
        let block = cluster.commit([wallet.register(0, round)]);
        let polls = join_all(nodes.iter().rev().map(|node| node.ask(CHANGES, id.clone()))).await;
        let changes: Vec<_> = polls.iter().flat_map(|poll| poll.as_array().unwrap()).collect();
        assert_eq!(changes, [&json!(block.hash)]);
    }
}

#[tokio::test]
async fn a_backlog_comes_over_several_polls_and_stops_at_the_filters_end() {
    let limits = Limits { logs_max: 2, latest_wait: PATIENT, ..Limits::default() };
    let cluster = Cluster::with(1, limits).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let id = node.ask("eth_newFilter", json!([{"fromBlock": "0x2", "toBlock": "0x6"}])).await;
    (1..=8).for_each(|number| drop(cluster.commit([wallet.register(0, number)])));
    for expected in [vec![2, 3], vec![4, 5], vec![6], vec![]] {
        assert_eq!(values(&node.ask(CHANGES, json!([id])).await), expected);
    }
}

#[tokio::test]
async fn a_node_keeps_only_so_many_filters_and_large_ones_count_for_more() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let addresses: Vec<_> =
        (0..1_000u64).map(|n| Address::left_padding_from(&n.to_be_bytes())).collect();
    let large = json!([{"address": addresses}]);
    let mut last = json!(null);
    for _ in 0..512 {
        last = node.ask("eth_newFilter", large.clone()).await;
    }
    assert_error(&node.error("eth_newBlockFilter", json!([])).await, -32005, "too many filters");
    node.ask("eth_uninstallFilter", json!([last])).await;
    node.ask("eth_newFilter", large).await;
}

#[tokio::test]
async fn a_poll_that_ends_early_with_nothing_does_not_say_that_nothing_is_left() {
    let cluster = Cluster::with(1, Limits { log_blocks_max: 2, ..Limits::default() }).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    // The index names each of the wallet's blocks, but no log has four topics.
    let filter = json!([{"topics": [wallet.address.into_word(), null, null, null]}]);
    let id = json!([node.ask("eth_newFilter", filter).await]);
    for value in 0..3 {
        cluster.commit([wallet.register(0, value)]);
    }
    assert_error(&node.error(CHANGES, id.clone()).await, -32005, "poll again");
    assert_eq!(node.ask(CHANGES, id).await, json!([]));
}

#[tokio::test]
async fn a_filter_that_has_followed_blocks_which_are_given_up_ends() {
    // The new chain is shorter than the old, as long, and longer.
    for new_blocks in 1..=3 {
        let cluster = Cluster::start(2).await;
        let (nodes, mut wallet, mut other) = (&cluster.nodes, Wallet::new(0), Wallet::new(1));
        let make =
            async |node: usize, method, params| json!([nodes[node].ask(method, params).await]);
        let unpolled = make(0, "eth_newBlockFilter", json!([])).await;
        let given = make(0, "eth_newBlockFilter", json!([])).await;
        let passed =
            make(0, "eth_newFilter", json!([{"topics": [other.address.into_word()]}])).await;
        cluster.hold(0, true);
        let old = [1, 2].map(|value| cluster.commit([wallet.register(0, value)]));
        assert_eq!(nodes[1].ask(CHANGES, given.clone()).await.as_array().unwrap().len(), old.len());
        assert_eq!(nodes[1].ask(CHANGES, passed.clone()).await, json!([]));
        let made = make(1, "eth_newBlockFilter", json!([])).await;

        cluster.give_up_blocks_of(1);
        let new = (0..new_blocks).map(|value| cluster.commit([other.register(0, value)]).hash);
        let new: Vec<_> = new.collect();
        for id in [given, passed, made] {
            assert_error(&nodes[0].error(CHANGES, id.clone()).await, -32000, "filter not found");
            assert_eq!(nodes[0].ask("eth_uninstallFilter", id).await, false);
        }
        assert_eq!(nodes[0].ask(CHANGES, unpolled).await, json!(new));
    }
}

#[tokio::test]
async fn a_filter_that_a_later_poll_has_moved_past_a_nodes_head_goes_on() {
    let cluster = Cluster::start(2).await;
    cluster.script().replicas = vec![0];
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[0].ask("eth_newBlockFilter", json!([])).await]);
    cluster.hold(1, true);
    cluster.script().muted = Some(0);
    let overtake = async {
        // Node 1 has found itself current, and has asked for the cursor.
        eventually(async || cluster.script().messages > 0).await;
        let block = cluster.commit([wallet.register(0, 1)]);
        assert_eq!(nodes[0].ask(CHANGES, id.clone()).await, json!([block.hash]));
        cluster.script().muted = None;
        let asked = cluster.script().messages;
        eventually(async || cluster.script().messages >= asked + 2).await;
        sleep(Duration::from_millis(100)).await;
        cluster.hold(1, false);
    };
    assert_eq!(tokio::join!(nodes[1].ask(CHANGES, id.clone()), overtake).0, json!([]));
    let block = cluster.commit([wallet.register(0, 2)]);
    assert_eq!(nodes[1].ask(CHANGES, id).await, json!([block.hash]));
}

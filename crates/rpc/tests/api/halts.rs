//! In a halt nothing shows the wrong block, a later one, or the state after them.

use std::sync::Arc;

use forewarn_block::Block;
use forewarn_ledger::testing::Wallet;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_error, hex, quantity};
use crate::websocket::Client;

/// Every call that reads at a number or a tag.
fn reads_at(at: Value) -> Vec<(&'static str, Value)> {
    let from = Wallet::new(0).address;
    let call = json!({"from": from, "to": from});
    vec![
        ("eth_getBalance", json!([from, at])),
        ("eth_getTransactionCount", json!([from, at])),
        ("eth_getCode", json!([from, at])),
        ("eth_getStorageAt", json!([from, "0x0", at])),
        ("eth_getStorageValues", json!([{from.to_string(): ["0x0"]}, at])),
        ("eth_feeHistory", json!(["0x1", at])),
        ("eth_getBlockByNumber", json!([at, true])),
        ("eth_getBlockReceipts", json!([at])),
        ("eth_getBlockTransactionCountByNumber", json!([at])),
        ("eth_getTransactionByBlockNumberAndIndex", json!([at, "0x0"])),
        ("eth_call", json!([call, at])),
        ("eth_estimateGas", json!([call, at])),
        ("eth_createAccessList", json!([call, at])),
        ("debug_traceCall", json!([call, at])),
        ("debug_traceBlockByNumber", json!([at])),
        ("eth_getLogs", json!([{"fromBlock": "0x0", "toBlock": at}])),
    ]
}

/// Those, and every call that finds the block by a hash.
fn reads_of(block: &Block) -> Vec<(&'static str, Value)> {
    let (hash, transaction) = (block.hash, block.transactions[0].hash);
    let by_hash = vec![
        ("eth_getBalance", json!([Wallet::new(0).address, {"blockHash": hash}])),
        ("eth_getBlockByHash", json!([hash, false])),
        ("eth_getBlockReceipts", json!([hash])),
        ("eth_getTransactionByBlockHashAndIndex", json!([hash, "0x0"])),
        ("eth_getLogs", json!([{"blockHash": hash}])),
        ("debug_traceBlockByHash", json!([hash])),
        ("eth_getTransactionByHash", json!([transaction])),
        ("eth_getTransactionReceipt", json!([transaction])),
        ("debug_traceTransaction", json!([transaction])),
    ];
    [reads_at(quantity(block.number())), by_hash].concat()
}

#[tokio::test]
async fn every_read_is_refused_from_the_wrong_block_on_and_none_before_it() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let [sound, wrong, later]: [Arc<Block>; 3] =
        [1, 2, 3].map(|n| cluster.commit([wallet.register(0, n)]));
    cluster.script().wrong_block = Some(wrong.number());
    for (method, params) in reads_of(&sound) {
        assert!(!node.ask(method, params).await.is_null(), "{method}");
    }
    let tags = ["latest", "pending", "safe", "finalized"].map(|tag| reads_at(json!(tag)));
    let fill = ("eth_fillTransaction", json!([{"from": wallet.address, "to": wallet.address}]));
    let refused = [reads_of(&wrong), reads_of(&later), tags.concat(), vec![fill]].concat();
    for (method, params) in refused.clone() {
        let error = node.try_ask(method, params).await.expect_err(method);
        let code = if method == "eth_fillTransaction" { 3 } else { -32002 };
        assert_error(&error, code, "block 2 is wrong");
    }
    cluster.script().wrong_block = None;
    for (method, params) in refused {
        assert!(!node.ask(method, params).await.is_null(), "{method}");
    }
}

#[tokio::test]
async fn a_filter_gives_nothing_of_a_wrong_block_and_loses_nothing_once_that_is_accepted() {
    let cluster = Cluster::start(1).await;
    let (node, mut filters) = (&cluster.nodes[0], Vec::new());
    for (method, params) in [
        ("eth_newFilter", json!([{}])),
        ("eth_newBlockFilter", json!([])),
        ("eth_newPendingTransactionFilter", json!([])),
    ] {
        filters.push(json!([node.ask(method, params).await]));
    }
    let wrong = cluster.commit([Wallet::new(0).register(0, 1)]);
    cluster.script().wrong_block = Some(wrong.number());
    assert_error(&node.error("eth_getFilterLogs", filters[0].clone()).await, -32002, "halted");
    for filter in filters.clone() {
        assert_error(&node.error("eth_getFilterChanges", filter).await, -32002, "halted");
    }
    cluster.script().wrong_block = None;
    for filter in filters {
        assert_eq!(node.ask("eth_getFilterChanges", filter).await.as_array().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_subscription_that_reaches_a_wrong_block_closes_its_socket() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    cluster.script().wrong_block = Some(2);
    let mut clients = Vec::new();
    for topic in ["newHeads", "logs", "newPendingTransactions"] {
        let mut client = Client::connect(node).await;
        client.ask("eth_subscribe", json!([topic])).await;
        clients.push(client);
    }
    [1, 2].into_iter().for_each(|n| drop(cluster.commit([wallet.register(0, n)])));
    for mut client in clients {
        assert_eq!(client.next().await["method"], "eth_subscription");
        assert!(client.message().await.is_close());
    }
}

#[tokio::test]
async fn a_payment_in_a_block_that_is_found_wrong_gets_no_receipt() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let unapplied = node.ask("eth_sendRawTransaction", json!([hex(wallet.register(0, 1))])).await;
    cluster.script().wrong_block = Some(1);
    cluster.script().leaderless = true;
    let error = node.error("eth_getTransactionReceipt", json!([unapplied])).await;
    assert_error(&error, -32002, "do not sign again");
    cluster.script().leaderless = false;
    for method in ["eth_sendRawTransaction", "eth_sendRawTransactionSync"] {
        let error = cluster.nodes[0].error(method, json!([hex(wallet.register(0, 2))])).await;
        assert_error(&error, 4, "the outcome is not known");
    }
}

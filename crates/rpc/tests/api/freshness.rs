//! A client that has a receipt from one node must not see the past on another.

use std::time::Duration;

use forewarn_ledger::testing::{BALANCE, Wallet};
use forewarn_rpc::Limits;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::{Cluster, assert_error, call, quantity};

#[tokio::test]
async fn a_lagging_node_catches_up_before_it_answers() {
    let cluster = Cluster::start(2).await;
    let (mut wallet, payee) = (Wallet::new(0), Wallet::new(1).address);
    let sender = wallet.address;
    type Question = fn(&forewarn_block::Block, Value, Value) -> (&'static str, Value);
    let questions: [Question; 9] = [
        |_, sender, _| ("eth_getTransactionCount", json!([sender, "pending"])),
        |_, _, payee| ("eth_getBalance", json!([payee, "latest"])),
        |_, _, _| ("eth_blockNumber", json!([])),
        |block, _, payee| ("eth_getBalance", json!([payee, quantity(block.number())])),
        |block, _, _| ("eth_getBlockByNumber", json!([quantity(block.number()), false])),
        |block, _, _| ("eth_getBlockByHash", json!([block.hash, false])),
        |block, _, _| ("eth_getTransactionReceipt", json!([block.transactions[0].hash])),
        |block, _, _| {
            ("eth_getLogs", json!([{"fromBlock": "0x1", "toBlock": quantity(block.number())}]))
        },
        |_, _, _| ("eth_call", json!([{"input": "0x435f5260205ff3"}])),
    ];
    for question in questions {
        cluster.hold(1, true);
        let block = cluster.commit([wallet.pay(payee, 1), wallet.register(1, 1)]);
        let (method, params) = question(&block, json!(sender), json!(payee));
        let expected = cluster.nodes[0].ask(method, params.clone()).await;
        let release = async {
            sleep(Duration::from_millis(50)).await;
            cluster.hold(1, false);
        };
        let (answer, ()) = tokio::join!(cluster.nodes[1].ask(method, params), release);
        assert_eq!(answer, expected, "{method}");
        assert!(!answer.is_null());
    }
}

#[tokio::test]
async fn a_node_that_cannot_search_history_still_waits_for_the_block_of_its_own_receipt() {
    let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let node = &cluster.nodes[1];
    cluster.ledger_of(1).index().close();
    for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash", "eth_getBlockByHash"] {
        cluster.hold(1, true);
        let block = cluster.commit([wallet.register(1, 1)]);
        cluster.script().answered = block.number();
        let params = match method {
            "eth_getBlockByHash" => json!([block.hash, false]),
            _ => json!([block.transactions[0].hash]),
        };
        let release = async {
            sleep(Duration::from_millis(50)).await;
            cluster.hold(1, false);
        };
        let (answer, ()) = tokio::join!(node.ask(method, params.clone()), release);
        assert_eq!(answer, cluster.nodes[0].ask(method, params).await);
    }
    // What the new block lacks is still unknown.
    cluster.hold(1, true);
    cluster.script().answered = cluster.commit([wallet.register(1, 1)]).number();
    let release = async {
        sleep(Duration::from_millis(50)).await;
        cluster.hold(1, false);
    };
    tokio::join!(
        node.error("eth_getTransactionReceipt", json!([alloy_primitives::B256::ZERO])),
        release
    );
}

#[tokio::test]
async fn a_node_that_never_asks_the_leader_still_reads_its_own_receipts() {
    let cluster =
        Cluster::with(2, Limits { latest_wait: Duration::ZERO, ..Limits::default() }).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let block = cluster.commit([wallet.register(1, 1)]);
    cluster.script().answered = block.number();
    let questions = [
        ("eth_getTransactionReceipt", json!([block.transactions[0].hash])),
        ("eth_getBlockByNumber", json!([quantity(block.number()), false])),
        ("eth_getBlockByHash", json!([block.hash, false])),
        ("eth_getTransactionCount", json!([wallet.address, "latest"])),
    ];
    // While it cannot apply the block it says so, and does not answer from before it.
    let refusals = questions.iter().map(|(method, params)| node.error(method, params.clone()));
    join_all(refusals).await.iter().for_each(|it| assert_error(it, -32002, "cannot apply"));
    assert_eq!(node.ask("eth_getTransactionCount", json!([wallet.address, "0x0"])).await, "0x0");

    let ask = |node: usize| {
        join_all(Vec::from_iter(
            questions.iter().map(|it| cluster.nodes[node].ask(it.0, it.1.clone())),
        ))
    };
    let release = async {
        sleep(Duration::from_millis(50)).await;
        cluster.hold(1, false);
    };
    assert_eq!(tokio::join!(ask(1), release).0, ask(0).await);
}

#[tokio::test]
async fn without_a_leader_latest_is_the_local_head_and_pending_is_an_error() {
    let cluster = Cluster::with(2, Limits::default()).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    cluster.commit([wallet.register(1, 1)]);
    cluster.script().leaderless = true;
    let latest = node.ask("eth_getBalance", json!([wallet.address, "latest"])).await;
    assert_eq!(latest, quantity(BALANCE));
    let pending = || json!([wallet.address, "pending"]);
    assert_error(&node.error("eth_getTransactionCount", pending()).await, -32002, "pending");

    let elect = async {
        sleep(Duration::from_millis(300)).await;
        cluster.script().leaderless = false;
        cluster.hold(1, false);
    };
    assert_eq!(tokio::join!(node.ask("eth_getTransactionCount", pending()), elect).0, "0x1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_reads_one_block_while_the_chain_moves() {
    let cluster = std::sync::Arc::new(Cluster::start(1).await);
    let (mut wallet, payee, writer) = (Wallet::new(0), Wallet::new(1).address, cluster.clone());
    let writer = std::thread::spawn(move || {
        (0..200).for_each(|_| drop(writer.commit([wallet.pay(payee, 1)])));
    });
    let tags = ["latest", "pending", "finalized"];
    let mut batch = vec![call(0, "eth_blockNumber", json!([]))];
    batch.extend((1..200).map(|id| call(id, "eth_getBalance", json!([payee, tags[id % 3]]))));
    while !writer.is_finished() {
        let replies = cluster.nodes[0].exchange(json!(batch)).await;
        let head = u128::from_str_radix(&replies[0]["result"].as_str().unwrap()[2..], 16).unwrap();
        for reply in &replies.as_array().unwrap()[1..] {
            assert_eq!(reply["result"], quantity(BALANCE + head));
        }
    }
}

#[tokio::test]
async fn a_recovering_node_answers_nothing_of_the_chain() {
    let cluster = Cluster::start(1).await;
    let (node, block) = (&cluster.nodes[0], cluster.commit([Wallet::new(0).register(1, 1)]));
    cluster.script().recovering = true;
    assert_eq!(node.ask("forewarn_status", json!([])).await["role"], "recovering");
    for (method, params) in [
        ("eth_syncing", json!([])),
        ("eth_blockNumber", json!([])),
        ("eth_getTransactionReceipt", json!([block.transactions[0].hash])),
        ("eth_getFilterChanges", json!(["0x1"])),
        ("eth_sendRawTransaction", json!(["0x00"])),
    ] {
        assert_error(&node.error(method, params).await, -32002, "recovering");
    }
    let sync = node.error("eth_sendRawTransactionSync", json!(["0x00"])).await;
    assert_error(&sync, 5, "recovering");
}

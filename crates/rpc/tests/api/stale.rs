//! A node that is not current must not say what a client would act on as if it were.

use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use crate::cluster::{Cluster, assert_error, call, eventually, hex, quantity};
use crate::websocket::Client;

#[tokio::test]
async fn what_decides_a_payment_or_ends_a_search_is_current_or_an_error() {
    let cases = [(250, false), (250, true), (0, false)].map(async |(wait_ms, leaderless)| {
        let latest_wait = Duration::from_millis(wait_ms);
        let cluster = Cluster::with(2, Limits { latest_wait, ..Limits::default() }).await;
        let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
        let old = cluster.commit([wallet.register(1, 1)]);
        cluster.hold(1, true);
        let block = cluster.commit([wallet.register(1, 2)]);
        cluster.script().leaderless = leaderless;
        let (hash, number) = (block.transactions[0].hash, quantity(block.number()));
        let questions = [
            ("eth_getTransactionCount", json!([wallet.address])),
            ("eth_getTransactionCount", json!([wallet.address, "latest"])),
            ("eth_getTransactionCount", json!([wallet.address, "finalized"])),
            ("eth_getTransactionReceipt", json!([hash])),
            ("eth_getTransactionByHash", json!([hash])),
            ("eth_getRawTransactionByHash", json!([hash])),
            ("debug_traceTransaction", json!([hash, {"tracer": "callTracer"}])),
            ("eth_getBlockByHash", json!([block.hash, false])),
            ("eth_getBlockByNumber", json!([number, false])),
            ("eth_getBlockReceipts", json!([number])),
            ("eth_getLogs", json!([{"fromBlock": "0x0"}])),
            ("eth_estimateGas", json!([{"to": wallet.address}])),
            ("eth_estimateGas", json!([{"to": wallet.address}, "latest"])),
            ("eth_createAccessList", json!([{"to": wallet.address}, "safe"])),
        ];
        let ask = |node: usize| {
            let node = &cluster.nodes[node];
            join_all(questions.iter().map(|(method, params)| node.try_ask(method, params.clone())))
        };
        for (answer, question) in ask(1).await.iter().zip(&questions) {
            let error = answer.as_ref().expect_err(&format!("{question:?}"));
            assert_error(error, -32002, "cannot catch up");
        }
        // What it has is final, and needs no leader.
        let receipt = node.ask("eth_getTransactionReceipt", json!([old.transactions[0].hash]));
        assert_eq!(receipt.await["blockNumber"], "0x1");
        assert_eq!(node.ask("eth_getBlockByHash", json!([old.hash])).await["number"], "0x1");
        assert_eq!(
            node.ask("eth_getTransactionCount", json!([wallet.address, "0x1"])).await,
            "0x1"
        );

        let estimate = node.ask("eth_estimateGas", json!([{"to": wallet.address}, "0x1"]));
        assert_eq!(estimate.await, "0x5208");

        let recover = async {
            sleep(Duration::from_millis(400)).await;
            cluster.script().leaderless = false;
            cluster.hold(1, false);
        };
        assert_eq!(tokio::join!(ask(1), recover).0, ask(0).await);
    });
    join_all(cases).await;
}

#[tokio::test]
async fn a_read_has_one_deadline_for_its_nodes_receipts_and_for_the_leader() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let answered = cluster.commit([wallet.register(1, 1)]).number();
    cluster.script().answered = answered;
    cluster.script().leaderless = true;
    // The node's timers are this runtime's, so the two steps keep their order however late they are.
    let (start, wait) = (Instant::now(), Duration::from_millis(4_500));
    let read = node.error("eth_getTransactionCount", json!([wallet.address, "pending"]));
    let applied = async {
        sleep(wait).await;
        cluster.hold(1, false);
        sleep(wait).await;
    };
    tokio::select! {
        biased;
        error = read => assert_eq!(error["code"], -32002),
        () = applied => panic!("no answer after {:?}", start.elapsed()),
    }
}

#[tokio::test]
async fn a_node_that_stops_applying_blocks_fails_its_health_check_and_then_closes_its_sockets() {
    let cluster = Cluster::start(2).await;
    let node = &cluster.nodes[1];
    let mut socket = Client::connect(node).await;
    cluster.script().lag = 1;
    eventually(async || node.get("/health").await.status() == 503).await;
    let health: Value = node.get("/health").await.json().await.unwrap();
    assert_eq!(health["problem"], "it applies blocks late, or not at all");
    assert_eq!(socket.close_code().await, CloseCode::Again);

    cluster.script().lag = 0;
    eventually(async || node.get("/health").await.status() == 200).await;
    assert_eq!(Client::connect(node).await.ask("eth_blockNumber", json!([])).await, "0x0");
}

/// ethers sends these with each payment and web3.py after it, and both throw if one fails.
#[tokio::test]
async fn the_reads_beside_a_payment_are_answered_by_a_node_that_cannot_apply_it() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let answered = cluster.commit([wallet.register(1, 1)]).number();
    cluster.script().answered = answered;
    let raw = hex(wallet.register(1, 2));
    let batch = json!([
        call(0, "eth_blockNumber", json!([])),
        call(1, "eth_sendRawTransaction", json!([raw])),
        call(2, "eth_chainId", json!([])),
    ]);
    let replies = node.exchange(batch).await;
    assert_eq!(replies[0]["result"], quantity(answered), "{replies}");
    assert!(replies[1]["result"].is_string() && replies[2]["result"].is_string(), "{replies}");

    cluster.script().recovering = true;
    let refusal = node.post(call(1, "eth_chainId", json!([]))).await;
    assert_eq!(refusal.status(), 503);
    assert_error(&refusal.json::<Value>().await.unwrap()["error"], -32002, "recovering");
}

#[tokio::test]
async fn a_lone_call_for_the_chains_id_waits_for_a_recovery_to_end() {
    let cluster = Cluster::start(1).await;
    cluster.script().recovering = true;
    let recover = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        cluster.script().recovering = false;
    };
    let ask = async {
        let answer = cluster.nodes[0].try_ask("eth_chainId", json!([])).await;
        assert!(answer.is_ok() && !cluster.script().recovering, "{answer:?}");
    };
    tokio::join!(recover, ask);
}

/// `cast send` asks at once, and shows only the error if that fails.
#[tokio::test]
async fn a_node_that_cannot_apply_a_payment_gives_its_receipt_or_else_its_hash() {
    let cluster = Cluster::start(2).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    cluster.hold(1, true);
    let raw = hex(wallet.register(1, 1));
    let hash = json!([nodes[1].ask("eth_sendRawTransaction", json!([raw])).await]);
    cluster.script().answered = 1;
    for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash"] {
        let answer = nodes[1].ask(method, hash.clone()).await;
        assert_eq!(answer["blockNumber"], "0x1");
        assert_eq!(answer, nodes[0].ask(method, hash.clone()).await);
    }

    let other = cluster.commit([wallet.register(1, 2)]).transactions[0].hash;
    for is_recovering in [false, true] {
        cluster.script().recovering = is_recovering;
        let error = nodes[1].error("eth_getTransactionReceipt", json!([other])).await;
        assert_error(&error, -32002, &format!("{other} may be applied, so do not sign again"));
    }
}

#[tokio::test]
async fn a_node_that_applies_every_block_late_fails_its_health_check_throughout() {
    let cluster = Cluster::start(1).await;
    // One block in each step, and always a hundred behind.
    cluster.script().lag = 100;
    for step in 0..20 {
        cluster.commit([]);
        sleep(Duration::from_millis(250)).await;
        let status = cluster.nodes[0].get("/health").await.status();
        assert!(step < 14 || status == 503, "healthy at step {step}");
    }
}

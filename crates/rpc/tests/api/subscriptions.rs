//! Subscriptions over WebSocket.

use std::collections::HashMap;

use alloy_primitives::{U256, hex};
use forewarn_ledger::testing::{REGISTER, Wallet};
use forewarn_rpc::Limits;
use futures::SinkExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio_tungstenite::MaybeTlsStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use crate::cluster::{Cluster, assert_error, call, eventually, hex, quantity};
use crate::websocket::Client;

#[tokio::test]
async fn heads_and_logs_arrive_in_order_until_unsubscribed() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet, mut other) = (&cluster.nodes[0], Wallet::new(0), Wallet::new(1));
    let (mut heads, mut logs) = (Client::connect(node).await, Client::connect(node).await);
    let heads_id = heads.ask("eth_subscribe", json!(["newHeads"])).await;
    let filter = json!({"fromBlock": "0x0", "topics": [wallet.address.into_word()]});
    let logs_id = logs.ask("eth_subscribe", json!(["logs", filter])).await;
    let blocks = [1, 2, 3].map(|n| cluster.commit([other.register(0, n), wallet.register(0, n)]));
    let expected = node.ask("eth_getLogs", json!([filter])).await;
    for (index, block) in blocks.iter().enumerate() {
        let head = heads.next().await;
        assert_eq!(head["params"]["subscription"], heads_id);
        assert_eq!(head["params"]["result"]["hash"], json!(block.hash));
        assert_eq!(
            logs.next().await["params"],
            json!({"subscription": logs_id, "result": expected[index]})
        );
    }
    assert_eq!(logs.ask("eth_unsubscribe", json!([heads_id])).await, false);
    assert_eq!(heads.ask("eth_unsubscribe", json!([heads_id])).await, true);
    cluster.commit([wallet.register(0, 4)]);
    logs.next().await;
    assert_eq!(heads.ask("eth_blockNumber", json!([])).await, "0x4");
}

#[tokio::test]
async fn a_subscription_begins_after_a_block_that_was_answered_from_and_not_yet_applied() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let answered = cluster.commit([wallet.register(0, 1)]);
    cluster.script().answered = answered.number();
    let (mut heads, mut logs) = (Client::connect(node).await, Client::connect(node).await);
    heads.ask("eth_subscribe", json!(["newHeads"])).await;
    logs.ask("eth_subscribe", json!(["logs", {"topics": [wallet.address.into_word()]}])).await;
    cluster.hold(1, false);
    let next = cluster.commit([wallet.register(0, 2)]);
    assert_eq!(heads.next().await["params"]["result"]["hash"], json!(next.hash));
    assert_eq!(logs.next().await["params"]["result"]["blockHash"], json!(next.hash));
}

#[tokio::test]
async fn a_subscriber_that_stops_reading_holds_up_no_payment_and_misses_nothing() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let mut stalled = Client::connect(node).await;
    stalled.ask("eth_subscribe", json!(["logs"])).await;
    // 40 MB of notifications in all, which no socket buffer holds.
    for _ in 0..80 {
        let log_256_kib = wallet.sign(None.into(), U256::ZERO, &hex!("620400005fa0"));
        node.ask("eth_sendRawTransaction", json!([hex(log_256_kib)])).await;
    }
    for number in 1..=80u64 {
        assert_eq!(stalled.next().await["params"]["result"]["blockNumber"], quantity(number));
    }
    let some = json!([{"fromBlock": "0x4e"}]);
    assert_eq!(stalled.ask("eth_getLogs", some.clone()).await, node.ask("eth_getLogs", some).await);
}

#[tokio::test]
async fn a_node_that_gets_no_more_blocks_disconnects_its_subscribers_and_serves_new_ones_later() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    let mut clients = Vec::new();
    let asleep = json!(["logs", {"topics": [wallet.address.into_word()]}]);
    for params in [json!(["newHeads"]), asleep] {
        clients.push_mut(Client::connect(node).await).ask("eth_subscribe", params).await;
    }
    let mut bystander = Client::connect(node).await;
    cluster.hold(1, true);
    cluster.commit([wallet.register(0, 1)]);
    for client in &mut clients {
        assert_eq!(client.close_code().await, CloseCode::Again);
    }
    bystander.ask("eth_subscribe", json!(["newHeads"])).await;
    cluster.hold(1, false);
    assert_eq!(bystander.next().await["params"]["result"]["number"], "0x1");
}

#[tokio::test]
async fn subscriptions_and_messages_have_limits() {
    let mut cluster =
        Cluster::with(1, Limits { request_bytes_max: 999, ..Limits::default() }).await;
    let node = &mut cluster.nodes[0];
    assert_error(&node.error("eth_subscribe", json!(["newHeads"])).await, -32601, "WebSocket");
    let mut client = Client::connect(node).await;
    assert_error(&client.ask("eth_subscribe", json!(["syncing"])).await, -32602, "unknown");
    for _ in 0..128 {
        assert!(client.ask("eth_subscribe", json!(["newHeads"])).await.is_string());
    }
    assert_error(&client.ask("eth_subscribe", json!(["newHeads"])).await, -32005, "limit 128");

    let mut large = Client::connect(node).await;
    large.0.send(Message::text(" ".repeat(1_000))).await.unwrap();
    assert_eq!(large.close_code().await, CloseCode::Size);

    node.stop();
    assert_eq!(client.close_code().await, CloseCode::Away);
}

#[tokio::test]
async fn subscriptions_and_filters_keep_to_their_blocks_and_give_whole_transactions_if_asked() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let (mut logs, mut whole) = (Client::connect(node).await, Client::connect(node).await);
    let old = json!({"blockHash": cluster.commit([wallet.register(0, 1)]).hash});
    for params in [json!(["logs", old]), json!(["newHeads", {}])] {
        assert_eq!(logs.ask("eth_subscribe", params).await["code"], -32602);
    }
    let filters =
        [("eth_newFilter", json!([old])), ("eth_newPendingTransactionFilter", json!([true]))];
    let ids = join_all(filters.map(|(method, params)| node.ask(method, params))).await;
    logs.ask("eth_subscribe", json!(["logs", {"fromBlock": "0x3", "toBlock": "0x3"}])).await;
    whole.ask("eth_subscribe", json!(["newPendingTransactions", true])).await;
    let blocks = [2, 3, 4].map(|value| cluster.commit([wallet.register(0, value)]));
    assert_eq!(logs.next().await["params"]["result"]["blockNumber"], "0x3");

    let mut transactions = Vec::new();
    for block in blocks {
        let expected = node.ask("eth_getTransactionByHash", json!([block.transactions[0].hash]));
        assert_eq!(whole.next().await["params"]["result"], *transactions.push_mut(expected.await));
    }
    assert_eq!(logs.ask("eth_blockNumber", json!([])).await, "0x4");
    assert_eq!(node.ask("eth_getFilterChanges", json!([ids[0]])).await, json!([]));
    assert_eq!(node.ask("eth_getFilterChanges", json!([ids[1]])).await, json!(transactions));
}

/// Sends the client's `count`th query of a wallet's logs, and waits for its answer with nothing read.
async fn query_unread(client: &mut Client, wallet: &Wallet, count: usize) {
    let query = call(1, "eth_getLogs", json!([{"fromBlock": "0x0", "topics": own(wallet)}]));
    client.0.send(Message::text(query.to_string())).await.unwrap();
    let MaybeTlsStream::Plain(socket) = client.0.get_ref() else { unreachable!() };
    eventually(async || {
        let mut waiting = [0; 4096];
        let bytes = socket.peek(&mut waiting).await.unwrap();
        waiting[..bytes].windows(6).filter(|it| it == b"result").count() == count
    })
    .await;
}

#[tokio::test]
async fn each_query_is_joined_once_and_in_turn_and_only_by_a_subscription_of_its_logs() {
    let cluster = Cluster::start(1).await;
    let (mut client, mut wallet) = (Client::connect(&cluster.nodes[0]).await, Wallet::new(0));
    for count in [1, 2] {
        query_unread(&mut client, &wallet, count).await;
        cluster.commit([wallet.register(0, 1)]);
    }
    for (id, topics) in (2..).zip([json!([]), own(&wallet), own(&wallet), own(&wallet)]) {
        let subscribe = call(id, "eth_subscribe", json!(["logs", {"topics": topics}]));
        client.0.feed(Message::text(subscribe.to_string())).await.unwrap();
    }
    client.0.flush().await.unwrap();
    let (mut ids, mut heard) = (HashMap::new(), [(); 4].map(|()| Vec::new()));
    while !heard.iter().all(|blocks| blocks.last() == Some(&json!("0x3"))) {
        let message = client.next().await;
        let params = &message["params"];
        match message["id"].as_u64() {
            Some(1) => {}
            Some(id) => {
                ids.insert(message["result"].clone(), id as usize - 2);
                if ids.len() == heard.len() {
                    cluster.commit([wallet.register(0, 1)]);
                }
            }
            None => {
                heard[ids[&params["subscription"]]].push(params["result"]["blockNumber"].clone())
            }
        }
    }
    assert_eq!(json!(heard), json!([["0x3"], ["0x1", "0x2", "0x3"], ["0x2", "0x3"], ["0x3"]]));
}

/// The blocks that a subscription hears of, if a payment comes after a query and one after itself.
async fn heard_after_a_query(reads_between: bool, topics: fn(&Wallet) -> Value) -> Vec<Value> {
    let cluster = Cluster::start(1).await;
    let (mut client, mut wallet) = (Client::connect(&cluster.nodes[0]).await, Wallet::new(0));
    query_unread(&mut client, &wallet, 1).await;
    if reads_between {
        client.next().await;
        client.ask("eth_blockNumber", json!([])).await;
    }
    cluster.commit([wallet.register(0, 1)]);
    let subscribe = call(2, "eth_subscribe", json!(["logs", {"topics": topics(&wallet)}]));
    client.0.send(Message::text(subscribe.to_string())).await.unwrap();
    while client.next().await["id"] != 2 {}
    cluster.commit([wallet.register(0, 2)]);
    let mut heard = Vec::new();
    while heard.last() != Some(&json!("0x2")) {
        heard.push(client.next().await["params"]["result"]["blockNumber"].take());
    }
    heard
}

fn own(wallet: &Wallet) -> Value {
    json!([wallet.address.into_word()])
}

/// As web3.js begins a listener that has a `fromBlock`.
#[tokio::test]
async fn a_subscription_goes_on_from_a_query_of_its_logs_if_nothing_was_read_between() {
    assert_eq!(heard_after_a_query(false, own).await, ["0x1", "0x2"]);
    assert_eq!(heard_after_a_query(false, |_| json!([])).await, ["0x2"]);
    assert_eq!(heard_after_a_query(true, own).await, ["0x2"]);
}

#[tokio::test]
async fn each_of_16_000_subscriptions_hears_its_own_log_of_full_blocks() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let topic = |slot: u64| alloy_primitives::B256::left_padding_from(&slot.to_be_bytes());
    let mut sockets = Vec::new();
    for first in 0..125 {
        let filter =
            |at: u64| json!({"address": REGISTER, "topics": [null, topic(first + 125 * at)]});
        let calls =
            (0..128).map(|at| call(at as usize, "eth_subscribe", json!(["logs", filter(at)])));
        let mut client = Client::connect(&cluster.nodes[0]).await;
        client.0.send(Value::from_iter(calls).to_string().into()).await.unwrap();
        sockets.push((client.next().await, client));
        // A node with no block for 10 s ends its feeds.
        cluster.commit([]);
    }
    for block in 0..160 {
        cluster.commit((0..100).map(|at| wallet.register(100 * block + at, 1)));
        tokio::task::yield_now().await;
    }
    for (first, (ids, mut client)) in (0..).zip(sockets) {
        let mut owed =
            HashMap::<_, _>::from_iter((0..128).map(|at| (&ids[at as usize]["result"], at)));
        while !owed.is_empty() {
            let heard = client.next().await["params"].take();
            let at = owed.remove(&heard["subscription"]).unwrap();
            assert_eq!(heard["result"]["topics"][1], json!(topic(first + 125 * at)));
        }
    }
}

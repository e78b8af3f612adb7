//! Subscriptions that go on from a client's own cursor.

use alloy_primitives::B256;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet};
use forewarn_ledger::{Options, TRANSFER};
use forewarn_rpc::Limits;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_error};
use crate::statements::mint;
use crate::websocket::Client;

/// Each call commits a block that has something for every filter below.
fn traffic(cluster: &Cluster) -> impl FnMut() {
    let [mut own, mut other] = [0, 1].map(Wallet::new);
    move || {
        let (account, shop) = (own.address, other.address);
        cluster.commit([
            own.register(0, 1),
            other.pay(account, 1),
            other.register(1, 2),
            mint(&mut own, shop, 3, 32, 4),
            mint(&mut own, account, 5, 32, 0),
        ]);
        cluster.commit([other.pay(REGISTER.create(0), 1)]);
    }
}

async fn resumes_from_every_event(options: Options) {
    let cluster = Cluster::with_options(2, Limits::default(), options).await;
    let (account, mut commit) = (Wallet::new(0).address, traffic(&cluster));
    let words = [0, 1].map(|it| Wallet::new(it).address.into_word());
    (0..3).for_each(|_| commit());
    for (kind, mut filter) in [
        ("logs", json!({})),
        (
            "logs",
            json!({"address": REGISTER, "topics": [words, [B256::ZERO, B256::with_last_byte(7)]]}),
        ),
        ("logs", json!({"topics": [TRANSFER, null, words[1]]})),
        ("transfers", json!({"account": account})),
        ("transfers", json!({"account": account, "direction": "in"})),
        ("transfers", json!({"account": [account, REGISTER], "token": "ether"})),
    ] {
        let method = if kind == "logs" { "forewarn_getLogs" } else { "forewarn_getTransfers" };
        let mut query = filter.clone();
        (query["order"], query["limit"]) = ("asc".into(), 1_000.into());
        let all = async || -> Vec<Value> {
            serde_json::from_value(cluster.nodes[0].ask(method, json!([query])).await[kind].take())
                .unwrap()
        };
        let mut clients = Vec::new();
        for event in all().await {
            filter["cursor"] = event;
            let client = clients.push_mut(Client::connect(&cluster.nodes[1]).await);
            assert!(client.ask("eth_subscribe", json!([kind, filter])).await.is_string());
        }
        (0..2).for_each(|_| commit());
        let events = all().await;
        for (last, client) in clients.iter_mut().enumerate() {
            for event in &events[last + 1..] {
                assert_eq!(&client.next().await["params"]["result"], event, "{query} after {last}");
            }
        }
    }
}

#[tokio::test]
async fn a_subscription_gives_each_event_after_its_cursor_once() {
    resumes_from_every_event(TestChain::OPTIONS).await;
}

#[tokio::test]
async fn a_subscription_does_so_when_blocks_leave_memory_at_once() {
    resumes_from_every_event(Options { blocks_bytes: 1, ..TestChain::OPTIONS }).await;
}

#[tokio::test]
async fn a_query_on_the_same_socket_takes_nothing_from_a_subscription_with_a_cursor() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    cluster.commit([wallet.register(0, 1), wallet.register(0, 2)]);
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let calls = json!([
        crate::cluster::call(1, "eth_getLogs", json!([{"fromBlock": "0x1"}])),
        crate::cluster::call(
            2,
            "eth_subscribe",
            json!(["logs", {"cursor": {"blockNumber": 1, "logIndex": 0}}])
        ),
    ]);
    futures::SinkExt::send(&mut client.0, calls.to_string().into()).await.unwrap();
    let logs = client.next().await[0]["result"].take();
    assert_eq!(client.next().await["params"]["result"], logs[1]);
}

#[tokio::test]
async fn a_feed_may_start_at_the_next_block_and_not_from_another_chains_cursor() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let node = &cluster.nodes[0];
    let first = node.ask("forewarn_getLogs", json!([{"fromBlock": "0x1"}])).await;
    cluster.commit([wallet.register(0, 1)]);
    let mut client = Client::connect(node).await;
    for (cursor, words) in [
        (
            json!({"blockNumber": 1, "logIndex": 0, "blockHash": B256::repeat_byte(1)}),
            "unknown cursor",
        ),
        (json!({"blockNumber": 5_000, "logIndex": 0}), "unknown cursor"),
        (json!("latest"), "cursor: want one that a node gave"),
    ] {
        assert_error(
            &client.ask("eth_subscribe", json!(["logs", {"cursor": cursor}])).await,
            -32602,
            words,
        );
    }
    assert_error(&client.ask("eth_subscribe", json!(["transfers", {}])).await, -32602, "account");
    client.ask("eth_subscribe", json!(["logs", {"cursor": first["endCursor"]}])).await;
    assert_eq!(client.next().await["params"]["result"]["blockNumber"], "0x1");
}

#[tokio::test]
async fn a_feed_goes_on_from_its_cursor_whatever_its_first_block_says() {
    let cluster = Cluster::start(1).await;
    let (node, mut commit) = (&cluster.nodes[0], traffic(&cluster));
    (0..3).for_each(|_| commit());
    for (kind, method, mut filter) in [
        ("logs", "forewarn_getLogs", json!({})),
        ("transfers", "forewarn_getTransfers", json!({"account": Wallet::new(0).address})),
    ] {
        let page = async |filter: &Value, order: &str| -> Vec<Value> {
            let mut query = filter.clone();
            query["order"] = order.into();
            serde_json::from_value(node.ask(method, json!([query])).await[kind].take()).unwrap()
        };
        let events = page(&filter, "asc").await;
        filter["cursor"] = events[1].clone();
        assert_eq!(events[0]["blockNumber"], events[1]["blockNumber"]);
        for first in ["latest", "safe", "finalized", "pending", "earliest", "0x5", "0x7"] {
            filter["fromBlock"] = first.into();
            assert_eq!(page(&filter, "asc").await, events[2..], "{filter}");
            let mut client = Client::connect(node).await;
            client.ask("eth_subscribe", json!([kind, filter])).await;
            for event in &events[2..] {
                assert_eq!(&client.next().await["params"]["result"], event, "{filter}");
            }
            // Going back, it is the far end. A tag stood at the cursor's block for the first page.
            let rest = usize::from(!first.starts_with("0x"));
            assert_eq!(page(&filter, "desc").await.len(), rest, "{filter}");
        }
    }
}

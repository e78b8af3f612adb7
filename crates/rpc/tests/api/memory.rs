//! What clients can make a node hold, by sending much and reading nothing.

use alloy_primitives::{U256, hex};
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_ledger::{Options, TRANSFER};
use forewarn_rpc::Limits;
use futures::SinkExt;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use crate::cluster::{Cluster, Node, assert_error, call, eventually, hex};
use crate::websocket::Client;

/// The arguments of a call that ends with 3 MiB of data, which is 6 MiB of hex.
fn large_call(opcode: &str) -> Value {
    let code = json!({hex([0; 20]): {"code": format!("0x623000005f{opcode}")}});
    json!([{"to": hex([0; 20])}, "latest", code])
}

async fn post_and_stall(node: &Node, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let request =
        format!("POST / HTTP/1.1\r\nhost: n\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0]).await.unwrap();
    stream
}

async fn send_four_mib(node: &Node, header: &[u8]) -> Client {
    let mut client = Client::connect(node).await;
    client.0.get_mut().write_all(&[header, &vec![b' '; 4 << 20]].concat()).await.unwrap();
    client
}

/// Stops within a 5 MiB text frame. The node may have yet to read it.
async fn send_half_and_stall(node: &Node) -> Client {
    send_four_mib(node, &hex!("81ff 0000000000500000 00000000")).await
}

/// Stops after a message's first frame, and returns once the node has read that.
async fn send_fragment_and_stall(node: &Node) -> Client {
    let mut client = send_four_mib(node, &hex!("01ff 0000000000400000 00000000")).await;
    client.0.send(Message::Ping("".into())).await.unwrap();
    assert!(client.message().await.is_pong());
    client
}

async fn assert_small_calls_are_served(node: &Node) {
    let receipt =
        node.ask("eth_sendRawTransactionSync", json!([hex(Wallet::new(0).register(1, 1))])).await;
    let hash = json!([receipt["transactionHash"]]);
    assert_eq!(node.ask("eth_getTransactionReceipt", hash).await, receipt);
}

#[tokio::test]
async fn unread_replies_and_reverts_refuse_only_large_reads_until_their_clients_go() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let mut stalled = Vec::new();
    for opcode in ["f3", "fd"].repeat(4) {
        let batch = json!(vec![call(1, "eth_call", large_call(opcode)); 4]);
        stalled.push(post_and_stall(node, &batch.to_string()).await);
    }
    assert_error(&node.error("eth_call", large_call("f3")).await, -32005, "memory");
    assert_small_calls_are_served(node).await;
    drop(stalled);
    eventually(async || node.try_ask("eth_call", large_call("f3")).await.is_ok()).await;
}

#[tokio::test]
async fn half_sent_messages_refuse_only_large_requests_until_their_clients_go() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let mut stalled = Vec::new();
    let large = call(1, "eth_chainId", json!([])).to_string() + &" ".repeat((5 << 20) - 100);
    assert_eq!(node.post(&large).await.status(), 200);
    for _ in 0..32 {
        stalled.push(send_half_and_stall(node).await);
    }
    // The last come one by one, with no request beside them, since any that overflow together are all dropped.
    for _ in 0..32 {
        stalled.push(send_fragment_and_stall(node).await);
    }
    assert_eq!(node.post(&large).await.status(), 503, "64 messages of 4 MiB are held");
    assert_small_calls_are_served(node).await;
    drop(stalled);
    eventually(async || node.post(&large).await.status() == 200).await;
}

#[tokio::test]
async fn a_call_that_has_made_a_filter_is_never_refused_for_the_size_of_its_id() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    // Returns 64 KiB.
    let code = json!({hex([0; 20]): {"code": "0x620100005ff3"}});
    let large_read = json!([{"to": hex([0; 20])}, "latest", code]);
    let mut stalled = Vec::new();
    while node.try_ask("eth_call", large_read.clone()).await.is_ok() {
        stalled.push(send_fragment_and_stall(node).await);
    }
    stalled.push(send_fragment_and_stall(node).await);
    // So many calls make the request a large one.
    let replies = node.exchange(json!(vec![call(1, "eth_newBlockFilter", json!([])); 100])).await;
    assert!(replies.as_array().unwrap().iter().all(|it| it["result"].is_string()), "{replies}");
}

#[tokio::test]
async fn a_batchs_reverts_count_towards_its_size() {
    let cluster = Cluster::start(1).await;
    let batch = json!(vec![call(1, "eth_call", large_call("fd")); 6]);
    let replies = cluster.nodes[0].exchange(batch).await;
    let codes = replies.as_array().unwrap().iter().map(|reply| &reply["error"]["code"]);
    let count = |code: i64| codes.clone().filter(|&it| *it == code).count();
    assert_eq!((count(3), count(-32003)), (4, 2));
}

#[tokio::test]
async fn a_large_receipt_that_does_not_fit_is_never_called_a_refusal() {
    let cluster = Cluster::start(1).await;
    let mut wallet = Wallet::new(0);
    // Each logs 256 KiB, which is twice that in hex, so 59 fit.
    let raws = (0..61).map(|_| hex(wallet.sign(None.into(), U256::ZERO, &hex!("620400005fa0"))));
    let batch: Vec<_> =
        raws.map(|raw| call(1, "eth_sendRawTransactionSync", json!([raw]))).collect();
    let replies = cluster.nodes[0].exchange(json!(batch)).await;
    let errors: Vec<_> =
        replies.as_array().unwrap().iter().filter_map(|it| it.get("error")).collect();
    assert_eq!(errors.len(), 2);
    for error in errors {
        assert_error(error, 4, "is committed");
        let receipt =
            cluster.nodes[0].ask("eth_getTransactionReceipt", json!([error["data"]])).await;
        assert_eq!(receipt["status"], "0x1");
    }
}

async fn held_bytes(node: &Node) -> usize {
    let metrics = node.get("/metrics").await.text().await.unwrap();
    let held = metrics.lines().find_map(|it| it.strip_prefix("forewarn_rpc_held_bytes "));
    held.unwrap().parse().unwrap()
}

#[tokio::test]
async fn subscriptions_and_filters_count_in_the_budget_until_they_end() {
    let cluster = Cluster::start(1).await;
    let (node, mut client) = (&cluster.nodes[0], Client::connect(&cluster.nodes[0]).await);
    let accounts = Vec::from_iter((0..1000).map(|it| format!("0x{it:040x}")));
    for _ in 0..100 {
        assert!(
            client
                .ask("eth_subscribe", json!(["transfers", {"account": accounts}]))
                .await
                .is_string()
        );
    }
    assert!(held_bytes(node).await > 100 * 1000 * 64);
    drop(client);
    eventually(async || held_bytes(node).await < 20_000).await;
    node.ask("eth_newFilter", json!([{"address": accounts}])).await;
    assert!(held_bytes(node).await > 20_000);
}

#[tokio::test]
async fn a_waiting_poll_for_a_receipt_counts_for_its_futures() {
    const POLLS: usize = 500;
    let cluster = Cluster::start(2).await;
    cluster.hold(1, true);
    cluster.commit([]);
    let (node, mut client) = (&cluster.nodes[1], Client::connect(&cluster.nodes[1]).await);
    let poll = call(1, "eth_getTransactionReceipt", json!([hex([7; 32])])).to_string();
    for _ in 0..POLLS {
        client.0.feed(Message::text(poll.clone())).await.unwrap();
    }
    client.0.flush().await.unwrap();
    eventually(async || held_bytes(node).await > POLLS * 3000).await;
}

#[tokio::test]
async fn a_short_page_of_a_large_block_needs_room_for_the_block() {
    let options = Options { blocks_bytes: 1, ..TestChain::OPTIONS };
    let cluster = Cluster::with_options(1, Limits::default(), options).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    // Each makes 2,000 transfers from its sender.
    let code =
        [&hex!("6107d0 5b 80 33 7f")[..], &TRANSFER[..], &hex!("6020 5f a3 6001 90 03 80 6003 57")]
            .concat();
    cluster.commit((0..10).map(|_| wallet.sign(None.into(), U256::ZERO, &code)));
    (0..3).for_each(|_| drop(cluster.commit([])));
    let query = json!([{"account": wallet.address, "limit": 5}]);
    let mut stalled = Vec::new();
    for _ in 0..44 {
        stalled.push(send_fragment_and_stall(node).await);
    }
    assert_error(&node.error("forewarn_getTransfers", query.clone()).await, -32005, "memory");
    drop(stalled);
    eventually(async || node.try_ask("forewarn_getTransfers", query.clone()).await.is_ok()).await;
}

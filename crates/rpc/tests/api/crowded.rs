//! A node whose memory budget is nearly spent.

use forewarn_ledger::testing::Wallet;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, Node, assert_error, call, hex};

/// Sends all of a request but its last byte.
async fn upload(node: &Node, bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let head = format!("POST / HTTP/1.1\r\nhost: n\r\ncontent-length: {}\r\n\r\n", bytes + 1);
    stream.write_all((head + &" ".repeat(bytes)).as_bytes()).await.unwrap();
    stream
}

#[tokio::test]
async fn the_reads_that_go_with_a_payment_are_answered_for_as_long_as_it_is_taken() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let (balance, mut uploads) = (json!([wallet.address]), Vec::new());
    for _ in 0..224 {
        uploads.push(upload(node, 1 << 20).await);
    }
    while node.try_ask("eth_getBalance", balance.clone()).await.is_ok() {
        assert!(uploads.len() < 4_000, "the budget does not fill");
        uploads.push(upload(node, 40_000).await);
    }
    assert_error(&node.error("eth_getBalance", balance).await, -32005, "memory");
    let hash = node.ask("eth_sendRawTransaction", json!([hex(wallet.register(1, 1))])).await;
    assert_eq!(node.ask("eth_blockNumber", json!([])).await, "0x1");
    node.ask("eth_chainId", json!([])).await;
    assert_eq!(node.ask("eth_getTransactionReceipt", json!([hash])).await["status"], "0x1");
}

#[tokio::test]
async fn only_a_payment_runs_before_its_turn() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let gate = std::sync::Arc::new(tokio::sync::Barrier::new(3));
    cluster.script().gate = Some(gate.clone());
    let request = |start: &str, more: &str, body: String| {
        format!("{start} HTTP/1.1\r\nhost: n\r\n{more}content-length: {}\r\n\r\n{body}", body.len())
    };
    let [first, last] = [0, 1].map(|payer| {
        call(1, "eth_sendRawTransaction", json!([hex(Wallet::new(payer).register(1, 1))]))
    });
    let mut read = call(1, "eth_blockNumber", json!([]));
    read["id"] = "eth_sendRawTransaction".into();
    let requests = [
        request("POST /", "", first.to_string()),
        request("GET /health", "", last.to_string()),
        request("POST /", "", read.to_string()),
        request("POST /", "connection: close\r\n", last.to_string()),
    ];
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    stream.write_all(requests.concat().as_bytes()).await.unwrap();
    // Both payments are there, so all four have been read.
    gate.wait().await;
    let mut replies = String::new();
    stream.read_to_string(&mut replies).await.unwrap();
    assert_eq!(replies.matches("200 OK").count(), 4, "{replies}");
    assert!(!replies.contains(r#""head":0"#), "{replies}");
    assert!(!replies.contains(r#""result":"0x0""#), "{replies}");
}

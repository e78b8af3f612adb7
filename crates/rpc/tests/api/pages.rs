//! How much one poll returns, and how the polls of a batch share its reply.

use alloy_primitives::U256;
use forewarn_ledger::testing::Wallet;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, assert_error, call, hex};
use crate::polls::{CHANGES, poll};

/// Commits `count` transactions, each of which logs 128 KiB. Returns their hashes.
pub fn log_much(cluster: &Cluster, wallet: &mut Wallet, count: usize) -> Vec<Value> {
    let code = alloy_primitives::hex!("620200005fa000");
    let block = cluster.commit((0..count).map(|_| wallet.sign(None.into(), U256::ZERO, &code)));
    block.transactions.iter().map(|it| json!(it.hash)).collect()
}

#[tokio::test]
async fn no_poll_returns_more_than_viem_reads_however_large_a_block_is() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let logs = json!([node.ask("eth_newFilter", json!([{}])).await]);
    let whole = json!([node.ask("eth_newPendingTransactionFilter", json!([true])).await]);
    // Each has 49 KB of input, and logs 128 KiB.
    let mut code = alloy_primitives::hex!("620200005fa000").to_vec();
    code.resize(49_000, 0);
    let block = cluster.commit((0..120).map(|_| wallet.sign(None.into(), U256::ZERO, &code)));
    let last = cluster.commit([wallet.register(0, 1)]);
    let hashes = Vec::from_iter(
        block.transactions.iter().chain(&last.transactions).map(|it| json!(it.hash)),
    );
    for (id, field) in [(logs, "transactionHash"), (whole, "hash")] {
        let mut seen = Vec::new();
        while let Value::Array(page) = node.ask(CHANGES, id.clone()).await
            && !page.is_empty()
        {
            assert!(json!(page).to_string().len() < 10 << 20, "{field}");
            seen.extend(page.iter().map(|change| change[field].clone()));
        }
        assert_eq!(seen, hashes);
    }
}

#[tokio::test]
async fn the_polls_of_a_batch_keep_its_reply_within_what_viem_reads() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let node = &cluster.nodes[0];
    log_much(&cluster, &mut wallet, 16);
    let mut calls = Vec::new();
    for at in 0..3 {
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await])));
    }
    calls.push(call(3, "eth_getLogs", json!([{"fromBlock": "0x1", "toBlock": "0x1"}])));
    let (hashes, mut seen) = (log_much(&cluster, &mut wallet, 25), [(); 3].map(|()| Vec::new()));
    for _ in 0..20 {
        let replies = node.exchange(json!(calls)).await;
        assert!(replies.to_string().len() < 10 << 20, "the reply is too large");
        assert_eq!(replies[3]["result"].as_array().unwrap().len(), 16);
        for (at, seen) in seen.iter_mut().enumerate() {
            match replies[at]["result"].as_array() {
                Some(page) => seen.extend(page.iter().map(|it| it["transactionHash"].clone())),
                None => assert_error(&replies[at]["error"], -32005, "poll again"),
            }
        }
        if seen.iter().all(|seen| seen.len() >= hashes.len()) {
            break;
        }
    }
    assert_eq!(seen, [(); 3].map(|()| hashes.clone()));
}

#[tokio::test]
async fn a_poll_takes_nothing_beside_a_read_that_viem_would_drop() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newBlockFilter", json!([])).await]);
    log_much(&cluster, &mut Wallet::new(0), 42);
    let calls = json!([call(0, CHANGES, id.clone()), call(1, "eth_getLogs", json!([{}]))]);
    let replies = node.exchange(calls).await;
    assert_eq!(replies[1]["result"].as_array().unwrap().len(), 42);
    assert_error(&replies[0]["error"], -32005, "poll again");
    assert_eq!(poll(node, &id).await.unwrap().as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_busy_filter_has_the_room_that_the_idle_ones_of_its_batch_leave() {
    let cluster = Cluster::start(1).await;
    let (node, mut calls) = (&cluster.nodes[0], Vec::new());
    for at in 0..100 {
        let filter = if at == 50 { json!([{}]) } else { json!([{"fromBlock": "0xffff"}]) };
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", filter).await])));
    }
    log_much(&cluster, &mut Wallet::new(0), 25);
    assert_eq!(node.exchange(json!(calls)).await[50]["result"].as_array().unwrap().len(), 25);
}

#[tokio::test]
async fn the_busy_filters_of_a_batch_have_equal_shares_of_its_reply() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let (node, mut calls) = (&cluster.nodes[0], Vec::new());
    for count in [0, 0, 30, 2] {
        calls.push(call(
            calls.len(),
            CHANGES,
            json!([node.ask("eth_newFilter", json!([{}])).await]),
        ));
        log_much(&cluster, &mut wallet, count);
    }
    let replies = node.exchange(json!(calls)).await;
    let counts = [0, 1, 2, 3].map(|at| replies[at]["result"].as_array().map(Vec::len));
    // 31 fit in all.
    assert_eq!(counts, [9, 9, 9, 2].map(Some));
}

#[tokio::test]
async fn a_poll_leaves_room_for_the_receipts_of_its_batch() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let mut calls = vec![call(0, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await]))];
    log_much(&cluster, &mut Wallet::new(0), 32);
    // It logs 640 bytes.
    let raw = hex(Wallet::new(1).sign(None.into(), U256::ZERO, &[0x61, 2, 0x80, 0x5f, 0xa0]));
    calls.extend((1..1000).map(|at| call(at, "eth_sendRawTransactionSync", json!([raw]))));
    let replies = node.exchange(json!(calls)).await;
    assert!(replies[0]["result"].is_array() && replies[999]["result"].is_object());
    assert!(replies.to_string().len() < 10 << 20, "the reply is too large");
}

/// How many of their 8 changes, of 256 KiB each, six filters get in one batch that has these headers.
async fn counts_in_a_batch_with(headers: &str) -> [usize; 6] {
    let (cluster, mut calls) = (Cluster::start(1).await, Vec::new());
    let node = &cluster.nodes[0];
    for at in 0..6 {
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await])));
    }
    log_much(&cluster, &mut Wallet::new(0), 8);
    let (body, mut reply) = (json!(calls).to_string(), String::new());
    let head = format!("POST / HTTP/1.1\r\nhost: n\r\nconnection: close\r\n{headers}");
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let request = format!("{head}content-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut reply).await.unwrap();
    let replies: Value = serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    std::array::from_fn(|at| replies[at]["result"].as_array().unwrap().len())
}

/// ethers polls all its listeners in one batch every 4 s, and reads a reply of any size.
#[tokio::test]
async fn the_listeners_of_one_ethers_provider_keep_up_with_three_megabytes_a_second() {
    assert_eq!(counts_in_a_batch_with("accept-encoding: gzip\r\n").await, [8; 6]);
}

#[tokio::test]
async fn a_batch_that_may_be_viems_has_no_more_room_than_one_poll() {
    assert_eq!(counts_in_a_batch_with("").await, [5; 6]);
    for name in ["accept", "user-agent", "sec-fetch-mode", "cf-worker"] {
        let headers = format!("accept-encoding: gzip\r\n{name}: a\r\n");
        assert_eq!(counts_in_a_batch_with(&headers).await, [5; 6], "{name}");
    }
}

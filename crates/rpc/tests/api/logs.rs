//! `eth_getLogs`: a range is answered whole, or refused with a smaller one that will be.

use alloy_primitives::{B256, U64, U256};
use forewarn_ledger::testing::{REGISTER, Wallet};
use forewarn_rpc::Limits;
use serde_json::{Value, from_value, json};

use crate::cluster::{Cluster, assert_error, quantity};

/// The values that `REGISTER` logged.
pub fn values(logs: &Value) -> Vec<u64> {
    let value = |log: &Value| from_value::<U256>(log["data"].clone()).unwrap().to();
    logs.as_array().unwrap().iter().map(value).collect()
}

fn slot(number: u64) -> B256 {
    U256::from(number).into()
}

#[tokio::test]
async fn logs_match_by_address_and_by_topic_in_its_position() {
    let cluster = Cluster::start(1).await;
    let (mut first, mut second) = (Wallet::new(0), Wallet::new(1));
    let commit = |n| cluster.commit([first.register(n % 3, n), second.register(7, 100 + n)]);
    let blocks: Vec<_> = (1..=6).map(commit).collect();
    let (first, second) = (first.address.into_word(), second.address.into_word());
    for (filter, expected) in [
        (json!({}), vec![6, 106]),
        (json!({"blockHash": blocks[1].hash}), vec![2, 102]),
        (json!({"fromBlock": "0x5", "address": [REGISTER]}), vec![5, 105, 6, 106]),
        (json!({"fromBlock": "earliest", "topics": [first, slot(1)]}), vec![1, 4]),
        (json!({"fromBlock": "0x0", "topics": [null, [slot(0), slot(2)]]}), vec![2, 3, 5, 6]),
        (json!({"fromBlock": "0x0", "toBlock": "0x2", "topics": [second]}), vec![101, 102]),
        (json!({"fromBlock": "0x0", "topics": [null, second]}), vec![]),
        (json!({"topics": [[null, first], null]}), vec![6, 106]),
        (json!({"topics": [first, null, null]}), vec![]),
        (json!({"FromBlock": "0x5", "Topics": [first]}), vec![5, 6]),
        (json!({"fromBlock": "0x0", "address": Wallet::new(0).address}), vec![]),
    ] {
        let logs = cluster.nodes[0].ask("eth_getLogs", json!([filter])).await;
        assert_eq!(values(&logs), expected, "{filter}");
    }
}

#[tokio::test]
async fn a_range_is_never_clamped() {
    let cluster = Cluster::start(1).await;
    cluster.commit([Wallet::new(0).register(1, 1)]);
    let error = |filter| cluster.nodes[0].error("eth_getLogs", json!([filter]));
    for to in ["0x2", "0xffffffffffffffff"] {
        assert_error(&error(json!({"fromBlock": "0x0", "toBlock": to})).await, -32602, "beyond");
    }
    assert_error(&error(json!({"fromBlock": "0x1", "toBlock": "0x0"})).await, -32602, "range");
    assert_error(&error(json!({"blockHash": B256::ZERO})).await, -32000, "unknown block");
    let topics: Vec<_> = (0..1_001).map(slot).collect();
    assert_error(&error(json!({"topics": [topics]})).await, -32602, "limit 1000");
}

#[tokio::test]
async fn following_the_suggested_ranges_reads_every_log_once() {
    let limits = Limits { logs_max: 4, log_blocks_max: 3, ..Limits::default() };
    let cluster = Cluster::with(1, limits).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let sizes = [9, 1, 3, 2, 0, 0, 0, 0, 0, 1, 6, 1];
    for size in sizes {
        let register = |_| wallet.register(0, wallet.nonce);
        cluster.commit((0..size).map(register));
    }
    let (mut from, head, mut seen) = (0, sizes.len() as u64, Vec::new());
    let range =
        |from: u64, to: u64| json!([{"fromBlock": quantity(from), "toBlock": quantity(to)}]);
    while from <= head {
        let mut to = head;
        if let Err(error) = node.try_ask("eth_getLogs", range(from, to)).await {
            to = from_value::<U64>(error["data"]["to"].clone()).unwrap().to();
            assert_error(&error, -32005, &format!("[{from:#x}, {to:#x}]"));
            // FireFly shortens its pages only at these words.
            assert_error(&error, -32005, "Response size is larger than the limit");
            assert!((from..head).contains(&to));
        }
        seen.extend(values(&node.ask("eth_getLogs", range(from, to)).await));
        from = to + 1;
    }
    assert_eq!(seen, Vec::from_iter(0..wallet.nonce));
}

#[tokio::test]
async fn one_wallets_logs_open_only_that_wallets_blocks() {
    let cluster = Cluster::with(1, Limits { log_blocks_max: 2, ..Limits::default() }).await;
    let mut wallets = [Wallet::new(0), Wallet::new(1)];
    for number in 1..=100 {
        cluster.commit([wallets[usize::from(number % 40 == 0)].register(0, number)]);
    }
    let topic = wallets[1].address.into_word();
    let filter = json!([{"fromBlock": "earliest", "address": REGISTER, "topics": [topic]}]);
    assert_eq!(values(&cluster.nodes[0].ask("eth_getLogs", filter).await), [40, 80]);
}

#[tokio::test]
async fn the_suggested_range_is_small_enough_for_viem() {
    let cluster = Cluster::with(1, Limits { logs_max: 12, ..Limits::default() }).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    // Each creation logs 480 KiB, which is twice that as text.
    for _ in 0..13 {
        let code = alloy_primitives::hex!("62078000 5f a0");
        cluster.commit([wallet.sign(alloy_primitives::TxKind::Create, U256::ZERO, &code)]);
    }
    let error = node.error("eth_getLogs", json!([{"fromBlock": "0x0"}])).await;
    assert_eq!(error["data"], json!({"from": "0x0", "to": "0x8"}), "{error}");
}

//! Readers of many blocks that are in an archive, whose every answer takes a round trip.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{U256, hex};
use forewarn_ledger::Options;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet};
use forewarn_rpc::Limits;
use parking_lot::{Condvar, Mutex};
use serde_json::json;

use crate::cluster::{Cluster, PATIENT, quantity};
use crate::websocket::Client;

const BLOCKS: u64 = 30;
const AT_ONCE: usize = 12;

/// The reads that are under way, and the most that have been.
type Reads = Arc<(Mutex<[usize; 2]>, Condvar)>;

/// Each of its first [`BLOCKS`] has one log. Its archive is slow until it has had many reads at once.
async fn archived() -> (Cluster, Reads) {
    let options = Options { blocks_bytes: 8 << 20, ..TestChain::OPTIONS };
    let limits = Limits { latest_wait: PATIENT, ..Limits::default() };
    let (cluster, mut wallet) = (Cluster::with_options(1, limits, options).await, Wallet::new(0));
    (1..=BLOCKS).for_each(|it| drop(cluster.commit([wallet.register(it, 1)])));
    while cluster.ledger().recent_block(BLOCKS).is_some() {
        // It logs 256 KiB.
        cluster.commit([wallet.sign(None.into(), U256::ZERO, &hex!("620400005fa0"))]);
    }
    let reads = Reads::default();
    let own = reads.clone();
    cluster.archive(move || {
        let mut counts = own.0.lock();
        *counts = [counts[0] + 1, counts[1].max(counts[0] + 1)];
        own.1.notify_all();
        own.1.wait_while_for(&mut counts, |it| it[1] < AT_ONCE, Duration::from_secs(1));
        counts[0] -= 1;
    });
    (cluster, reads)
}

#[tokio::test]
async fn a_subscription_reads_many_archived_blocks_at_once() {
    let (cluster, reads) = archived().await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    client.ask("eth_subscribe", json!(["logs", {"address": REGISTER, "fromBlock": "0x1"}])).await;
    for number in 1..=BLOCKS {
        assert_eq!(client.next().await["params"]["result"]["blockNumber"], quantity(number));
    }
    assert!(reads.0.lock()[1] >= AT_ONCE);
}

#[tokio::test]
async fn a_query_of_logs_reads_many_archived_blocks_at_once() {
    let (cluster, reads) = archived().await;
    let query = json!([{"address": REGISTER, "fromBlock": "0x1"}]);
    let logs = cluster.nodes[0].ask("eth_getLogs", query).await;
    let numbers = logs.as_array().unwrap().iter().map(|it| it["blockNumber"].clone());
    assert!(numbers.eq((1..=BLOCKS).map(quantity)));
    assert!(reads.0.lock()[1] >= AT_ONCE);
}

#[tokio::test]
async fn a_client_that_asks_for_many_archived_blocks_has_them_read_at_once() {
    let (cluster, reads) = archived().await;
    let ask = |it| cluster.nodes[0].ask("eth_getBlockReceipts", json!([quantity(it)]));
    futures::future::join_all((1..=BLOCKS).map(ask)).await;
    assert!(reads.0.lock()[1] >= AT_ONCE);
}

#[tokio::test]
async fn a_call_reads_many_archived_slots_at_once_and_gets_no_guess() {
    let (cluster, reads) = archived().await;
    // Returns the sum of the slots 30 down to 1. Block N sets slot N to 1.
    let code = "0x5f601e5b8054820191506001900380600357505f5260205ff3";
    let call = json!([{"to": REGISTER}, "0x3", {REGISTER.to_string(): {"code": code}}]);
    assert_eq!(cluster.nodes[0].ask("eth_call", call).await, format!("0x{:064x}", 3));
    assert!(reads.0.lock()[1] >= AT_ONCE);
}

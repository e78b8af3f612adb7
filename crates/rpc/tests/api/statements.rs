//! Pages of logs and transfers, the block at a time, and the transaction of a nonce.

use alloy_primitives::{Address, B256, TxKind, U256, hex};
use bytes::Bytes;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet};
use forewarn_ledger::{Options, TRANSFER};
use forewarn_rpc::Limits;
use serde_json::{Value, json};

use crate::cluster::{Cluster, PATIENT, assert_error, quantity};

/// A new contract that logs a `Transfer` from its creator. With no `data`, the value is a fourth topic.
pub fn mint(wallet: &mut Wallet, to: Address, value: u8, data: u8, wei: u64) -> Bytes {
    let code = [
        &[0x60, value, 0x80, 0x5f, 0x52, 0x73][..],
        to.as_slice(),
        &hex!("33 7f"),
        TRANSFER.as_slice(),
        &[0x60, data, 0x5f, if data == 0 { 0xa4 } else { 0xa3 }],
    ];
    wallet.sign(TxKind::Create, U256::from(wei), &code.concat())
}

/// Every page, each through another node.
async fn all(cluster: &Cluster, list: &str, mut query: Value) -> Vec<Value> {
    let method = if list == "logs" { "forewarn_getLogs" } else { "forewarn_getTransfers" };
    let mut rows = Vec::new();
    for node in cluster.nodes.iter().cycle() {
        let page = node.ask(method, json!([query])).await;
        let more = page[list].as_array().unwrap();
        assert!(more.len() as u64 <= query["limit"].as_u64().unwrap_or(100));
        rows.extend(more.iter().cloned());
        query["cursor"] = page["nextCursor"].clone();
        if query["cursor"].is_null() {
            break;
        }
    }
    rows
}

async fn assert_pages(cluster: &Cluster, list: &str, mut query: Value, mut expected: Vec<Value>) {
    for order in ["asc", "desc"] {
        for limit in [1, 7, 1_000] {
            (query["order"], query["limit"]) = (order.into(), limit.into());
            assert_eq!(all(cluster, list, query.clone()).await, expected, "{query}");
        }
        expected.reverse();
    }
}

/// Its nodes keep only their newest block in memory.
async fn forgetful(limits: Limits) -> Cluster {
    let options = Options { blocks_bytes: 1, ..TestChain::OPTIONS };
    Cluster::with_options(2, Limits { latest_wait: PATIENT, ..limits }, options).await
}

#[tokio::test]
async fn pages_of_any_length_join_into_what_one_query_gives() {
    let cluster = forgetful(Limits { log_blocks_max: 5, ..Limits::default() }).await;
    let mut wallets = [0, 1, 2].map(Wallet::new);
    let [first, second, _] = wallets.each_ref().map(|it| it.address);
    for block in 0..24 {
        cluster.commit((0..block % 5).map(|at| match &mut wallets[(block * at % 3) as usize] {
            wallet if at == 2 => mint(wallet, second, 1, 32, 1),
            wallet => wallet.register(at, block),
        }));
    }
    let (first, second, slot) = (first.into_word(), second.into_word(), B256::with_last_byte(1));
    for filter in [
        json!({}),
        json!({"address": REGISTER}),
        json!({"topics": [second]}),
        json!({"topics": [first, [slot, B256::ZERO]]}),
        json!({"topics": [TRANSFER, null, second]}),
        json!({"topics": [TRANSFER, first, second]}),
        json!({"topics": [null, second]}),
        json!({"address": REGISTER, "topics": [TRANSFER, first]}),
    ] {
        let mut expected = Vec::new();
        for block in (0..=24u64).map(quantity) {
            let mut one = filter.clone();
            (one["fromBlock"], one["toBlock"]) = (block.clone(), block);
            let logs = cluster.nodes[0].ask("eth_getLogs", json!([one])).await;
            expected.extend(logs.as_array().unwrap().iter().cloned());
        }
        assert_pages(&cluster, "logs", filter, expected).await;
    }
}

#[tokio::test]
async fn a_statement_has_ether_and_tokens_in_and_out_each_once() {
    let cluster = forgetful(Limits::default()).await;
    let [mut own, mut other, mut crowd] = [0, 1, 2].map(Wallet::new);
    let (account, shop, token) = (own.address, other.address, other.address.create(0));
    cluster.commit([own.pay(shop, 1), mint(&mut other, account, 2, 32, 0), own.pay(account, 3)]);
    // Neither an empty payment, one that reverts, nor a log of another form is a transfer.
    let reverting = own.sign(TxKind::Create, U256::from(9), &hex!("5f5ffd"));
    cluster.commit([reverting, own.pay(shop, 0), mint(&mut other, account, 9, 31, 0)]);
    let strangers = (0..60).map(|at| crowd.pay(Address::repeat_byte(100 + at), 9));
    let block = cluster.commit(strangers.chain([mint(&mut own, shop, 5, 32, 4)]));
    cluster.commit([other.pay(account, 6), mint(&mut other, account, 77, 0, 0)]);
    (0..4).for_each(|_| drop(cluster.commit([])));

    let rows = all(&cluster, "transfers", json!({"account": account, "order": "asc"})).await;
    let values = Vec::from_iter(rows.iter().map(|it| it["value"].clone()));
    assert_eq!(values, [1u8, 2, 3, 4, 5, 6, 1].map(quantity));
    let ether = json!({
        "token": null, "from": account, "to": account.create(4), "value": "0x4", "logIndex": null,
        "transactionHash": block.transactions[60].hash, "transactionIndex": "0x3c", "blockHash": block.hash,
        "blockNumber": "0x3", "blockTimestamp": quantity(block.header.timestamp),
        "blockTimestampMillis": quantity(block.timestamp_ms), "cursor": rows[3]["cursor"],
    });
    assert_eq!(rows[3], ether);
    assert_eq!((&rows[1]["token"], &rows[6]["tokenId"]), (&json!(token), &json!("0x4d")));
    for (mut query, places) in [
        (json!({}), &[0, 1, 2, 3, 4, 5, 6][..]),
        (json!({"token": "ether"}), &[0, 2, 3, 5]),
        (json!({"token": token}), &[1]),
        (json!({"token": Address::ZERO}), &[]),
        (json!({"direction": "in"}), &[1, 2, 5, 6]),
        (json!({"direction": "out", "token": "ether"}), &[0, 2, 3]),
        (json!({"fromBlock": "0x2", "toBlock": "0x3"}), &[3, 4]),
    ] {
        query["account"] = json!(account);
        assert_pages(
            &cluster,
            "transfers",
            query,
            places.iter().map(|&at| rows[at].clone()).collect(),
        )
        .await;
    }
    assert_pages(&cluster, "transfers", json!({"account": [account, shop]}), rows.clone()).await;
    let after = json!({"account": account, "order": "asc", "cursor": rows[3]["cursor"]});
    assert_eq!(all(&cluster, "transfers", after).await, rows[4..]);
}

#[tokio::test]
async fn polling_from_the_end_gives_each_new_log_once_and_a_lagging_node_catches_up_first() {
    let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let poll = async |node: usize, cursor: &Value| {
        cluster.nodes[node].ask("forewarn_getLogs", json!([{"cursor": cursor}])).await
    };
    let mut page = poll(0, &Value::Null).await;
    for round in 0..6 {
        cluster.hold(1, true);
        cluster.commit((0..round % 3).map(|value| wallet.register(0, value)));
        let catch_up = async { cluster.hold(1, false) };
        (page, ()) = tokio::join!(poll(round as usize % 2, &page["endCursor"]), catch_up);
        assert_eq!(crate::logs::values(&page["logs"]), Vec::from_iter(0..round % 3));
        let again = poll(0, &page["endCursor"]).await;
        assert_eq!(again, json!({"logs": [], "nextCursor": null, "endCursor": page["endCursor"]}));
    }
    assert_eq!(poll(1, &page["logs"][0]).await["logs"], json!([page["logs"][1]]));
    assert_eq!(
        poll(1, &json!({"blockNumber": 6, "logIndex": 0})).await["logs"][0],
        page["logs"][1]
    );
}

#[tokio::test]
async fn a_bad_cursor_limit_or_field_is_refused_by_name() {
    let (cluster, foreign) = (Cluster::start(1).await, Cluster::start(1).await);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    foreign.commit([Wallet::new(0).register(0, 2)]);
    let end = foreign.nodes[0].ask("forewarn_getLogs", json!([{}])).await["endCursor"].take();
    let changed = end.as_str().unwrap().replacen("ff", "fe", 1);
    for (field, value, words) in [
        ("cursor", end, "unknown cursor: its block 1 is not in this chain"),
        ("cursor", json!({"blockNumber": 5_000, "logIndex": 0}), "unknown cursor: its block 5000"),
        ("cursor", json!(changed), "cursor: want one that a node gave"),
        ("cursor", json!(7), "cursor: want one that a node gave"),
        ("cursor", json!({"blockNumber": 1}), "logIndex"),
        ("limit", json!(0), "limit: want 1 to 10000"),
        ("limit", json!("0x2711"), "limit: want 1 to 10000"),
        ("limit", json!(-1), "limit: invalid"),
        ("order", json!("newest"), r#"order: want "asc" or "desc""#),
        ("token", json!("USDC"), r#"token: want an address or "ether""#),
        ("account", json!([]), "account: want 1 to 1000"),
        ("account", json!(null), r#"missing required field "account""#),
        ("toBlock", json!("0xffff"), "beyond"),
        ("offset", json!(1), r#"unknown field "offset""#),
    ] {
        let mut query = json!({"account": REGISTER});
        query[field] = value;
        assert_error(
            &cluster.nodes[0].error("forewarn_getTransfers", json!([query])).await,
            -32602,
            words,
        );
    }
}

#[tokio::test]
async fn a_block_is_found_by_its_time_and_a_transaction_by_its_nonce() {
    let (cluster, mut wallet) = (forgetful(Limits::default()).await, Wallet::new(0));
    let blocks = Vec::from_iter((0..5).map(|value| cluster.commit([wallet.register(0, value)])));
    let node = &cluster.nodes[1];
    let at = async |time_ms: u64| node.try_ask("forewarn_getBlockByTime", json!([time_ms])).await;
    let time_ms = blocks[2].timestamp_ms;
    for (time_ms, index) in [(time_ms - 1, 1), (time_ms, 2), (time_ms + 999, 2)] {
        assert_eq!(at(time_ms).await.unwrap()["hash"], json!(blocks[index].hash));
    }
    assert_error(&at(1_800_000_000).await.unwrap_err(), -32602, "milliseconds");
    assert_error(&at(blocks[4].timestamp_ms).await.unwrap_err(), -32000, "no block is past");

    let by_nonce = |nonce: u64| {
        node.ask("eth_getTransactionBySenderAndNonce", json!([wallet.address, quantity(nonce)]))
    };
    let by_hash = node.ask("eth_getTransactionByHash", json!([blocks[1].transactions[0].hash]));
    assert_eq!(by_nonce(1).await, by_hash.await);
    assert_eq!(by_nonce(5).await, Value::Null);
}

#[tokio::test]
async fn a_node_that_catches_up_only_after_the_wait_finds_the_block_by_its_time() {
    let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    cluster.hold(1, true);
    let blocks = [0, 1].map(|value| cluster.commit([wallet.register(0, value)]));
    let asked = cluster.nodes[1].ask("forewarn_getBlockByTime", json!([blocks[0].timestamp_ms]));
    let catch_up = async {
        tokio::time::sleep(std::time::Duration::from_millis(3_500)).await;
        cluster.hold(1, false);
    };
    assert_eq!(tokio::join!(asked, catch_up).0["hash"], json!(blocks[0].hash));
}

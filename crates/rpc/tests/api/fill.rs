//! `eth_fillTransaction`, which gives equal payments different bytes.

use std::collections::HashSet;

use alloy_consensus::{TxEnvelope, TypedTransaction};
use alloy_eips::Decodable2718;
use alloy_primitives::{Bytes, U256};
use forewarn_ledger::testing::{BALANCE, SPEC, Wallet};
use forewarn_types::NodeId;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Node, assert_error, quantity};

const FILL: &str = "eth_fillTransaction";

fn number(value: &Value) -> u128 {
    serde_json::from_value::<U256>(value.clone()).unwrap().to()
}

/// The `most` answers, or all until the payment's terms are used up. Its tip alone has as many as the base fee.
async fn fills(node: &Node, params: Value, most: usize) -> Vec<Value> {
    let mut all = Vec::new();
    while all.len() < most {
        match node.try_ask(FILL, params.clone()).await {
            Ok(mut filled) => all.push(filled["tx"].take()),
            Err(error) => {
                assert_error(&error, 3, "an equal transaction");
                assert_eq!(all.len() as u64, SPEC.first_rules().base_fee);
                break;
            }
        }
    }
    all
}

#[tokio::test]
async fn equal_payments_are_filled_in_differently_by_any_nodes_and_cost_the_same() {
    let cluster = Cluster::start(3).await;
    let (mut wallet, to, price) =
        (Wallet::new(0), Wallet::new(1).address, u128::from(SPEC.first_rules().base_fee));
    cluster.commit([wallet.pay(to, 1)]);
    for given in [
        json!({}),
        json!({"gas": "0x5208"}),
        json!({"nonce": "0x5", "maxPriorityFeePerGas": "0x0"}),
        json!({"maxFeePerGas": quantity(2 * price)}),
        json!({"type": "0x0"}),
        json!({"gasPrice": quantity(price), "accessList": []}),
    ] {
        let mut call = json!({"from": wallet.address, "to": to, "value": "0x1"});
        call.as_object_mut().unwrap().extend(given.as_object().unwrap().clone());
        let mut raws = HashSet::new();
        for node in cluster.nodes.iter().cycle().take(60) {
            let mut filled = node.ask(FILL, json!([call])).await;
            let tx = filled["tx"].take();
            for (field, value) in call.as_object().unwrap().iter().filter(|it| it.0 != "from") {
                assert_eq!(&tx[field], value, "{field} of {tx}");
            }
            assert_eq!(tx["nonce"], *given.get("nonce").unwrap_or(&json!("0x1")));
            assert!(number(&tx["gas"]) >= 21_000);
            let paid = match tx.get("maxPriorityFeePerGas") {
                Some(tip) => (price + number(tip)).min(number(&tx["maxFeePerGas"])),
                None => number(&tx["gasPrice"]),
            };
            assert_eq!(paid, price, "{tx}");
            let raw: Bytes = serde_json::from_value(filled["raw"].take()).unwrap();
            let decoded = TypedTransaction::from(TxEnvelope::decode_2718_exact(&raw).unwrap());
            assert_eq!(decoded, serde_json::from_value(tx).unwrap());
            assert!(raws.insert(raw), "{given}");
        }
    }
}

#[tokio::test]
async fn a_payer_with_nothing_to_spare_can_afford_what_is_filled_in() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    for spare in [0, 1, 21_000, 1 << 30] {
        let value = BALANCE - 21_000 * u128::from(SPEC.first_rules().base_fee) - spare;
        let call = json!([{"from": from, "to": to, "value": quantity(value)}]);
        for tx in fills(node, call, 20).await {
            assert!(number(&tx["gas"]) * number(&tx["maxFeePerGas"]) + value <= BALANCE, "{tx}");
        }
    }
    let too_much = json!([{"from": from, "to": to, "value": quantity(BALANCE + 1)}]);
    assert_error(&node.error(FILL, too_much).await, 3, "not filled in: insufficient funds");
    assert_error(&node.error(FILL, json!([{"to": to}])).await, 3, "from");
    let reverts = json!([{"from": from, "input": "0x5f5ffd"}]);
    assert_error(&node.error(FILL, reverts).await, 3, "reverted");
}

#[tokio::test]
async fn a_payment_that_follows_others_on_their_way_needs_at_most_twice_its_fee() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    let price = u128::from(SPEC.first_rules().base_fee);
    for mut call in [json!({}), json!({"gas": "0x5208"}), json!({"gasPrice": quantity(price)})] {
        (call["from"], call["to"], call["nonce"]) = (json!(from), json!(to), json!("0x9"));
        for tx in fills(node, json!([call]), 100).await {
            let cap = number(tx.get("maxFeePerGas").unwrap_or(&tx["gasPrice"]));
            // viem adds a fifth.
            assert!(number(&tx["gas"]) * (cap * 6 / 5) <= 2 * 21_000 * price, "{tx}");
        }
    }
}

#[tokio::test]
async fn with_one_price_and_a_given_gas_the_price_differs_a_little() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    let least = u128::from(SPEC.first_rules().base_fee);
    for kind in ["0x0", "0x1"] {
        let call = json!([{"from": from, "to": to, "gas": "0x5208", "type": kind}]);
        let mut prices = HashSet::new();
        for _ in 0..least {
            let tx = node.ask(FILL, call.clone()).await["tx"].take();
            assert_eq!([&tx["gas"], &tx["type"]], ["0x5208", kind]);
            let price = number(&tx["gasPrice"]);
            assert!((least..2 * least).contains(&price), "{tx}");
            assert!(prices.insert(price), "{tx}");
        }
    }
}

#[tokio::test]
async fn a_payment_that_follows_others_and_has_no_equal_needs_hardly_more_than_its_fee() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    for nonce in 1..50u8 {
        let call = json!([{"from": from, "to": to, "nonce": quantity(nonce)}]);
        let tx = node.ask(FILL, call).await["tx"].take();
        assert!(number(&tx["gas"]) <= 21_016, "{tx}");
        assert_eq!(number(&tx["maxFeePerGas"]), u128::from(SPEC.first_rules().base_fee));
    }
}

#[tokio::test]
async fn equal_payments_differ_whatever_is_filled_in_between_and_whichever_field_is_left() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    let least = u128::from(SPEC.first_rules().base_fee);
    let all = quantity(BALANCE - 21_000 * least);
    for mut call in [
        json!({"gas": "0x5208", "type": "0x0"}),
        json!({"gas": "0x5208", "maxFeePerGas": quantity(3 * least)}),
        json!({"value": all}),
    ] {
        (call["from"], call["to"]) = (json!(from), json!(to));
        let mut raws = HashSet::new();
        for _ in 0..least {
            let filled = node.ask(FILL, json!([call])).await;
            assert!(number(&filled["tx"]["gasPrice"]) < 2 * least, "{filled}");
            assert!(raws.insert(filled["raw"].to_string()), "{call}");
            for _ in 1..least {
                node.ask(FILL, json!([{"from": to, "to": from}])).await;
            }
        }
    }
}

#[tokio::test]
async fn members_fill_in_equal_payments_differently_whatever_their_ids() {
    let cluster = Cluster::start(18).await;
    let (from, to) = (Wallet::new(0).address, Wallet::new(1).address);
    for (nonce, removed) in [(1u8, vec![]), (2, vec![3, 9])] {
        cluster.script().removed.clone_from(&removed);
        // A nonce that is ahead gets the lowest limits first.
        let call = json!([{"from": from, "to": to, "nonce": quantity(nonce), "type": "0x0"}]);
        let members = (0..=NodeId::MAX).zip(&cluster.nodes).filter(|(id, _)| !removed.contains(id));
        let mut raws = HashSet::new();
        for (id, node) in members {
            for _ in 0..3 {
                let raw = node.ask(FILL, call.clone()).await["raw"].to_string();
                assert!(raws.insert(raw), "node {id}, without {removed:?}");
            }
        }
    }
}

#[tokio::test]
async fn equal_payments_differ_however_they_are_written() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    let mut raws = HashSet::new();
    for mut call in
        [json!({}), json!({"value": "0x0"}), json!({"data": "0x"}), json!({"input": "0x"})]
    {
        (call["from"], call["to"]) = (json!(from), json!(to));
        (call["gas"], call["type"]) = (json!("0x5208"), json!("0x0"));
        assert!(raws.insert(node.ask(FILL, json!([call])).await["raw"].to_string()), "{call}");
    }
}

#[tokio::test]
async fn the_gas_is_enough_at_the_price_that_is_filled_in() {
    let cluster = Cluster::start(1).await;
    let (node, from) = (&cluster.nodes[0], Wallet::new(0).address);
    // They store the gas price and the base fee, which costs far more unless that is zero.
    for input in ["0x3a5f55", "0x485f55"] {
        for mut call in [json!({}), json!({"type": "0x0"}), json!({"maxPriorityFeePerGas": "0x0"})]
        {
            // A nonce that is ahead gets hardly more gas than it needs.
            (call["from"], call["input"], call["nonce"]) =
                (json!(from), json!(input), json!("0x9"));
            let tx = node.ask(FILL, json!([call])).await["tx"].take();
            let terms = json!([{"from": from, "input": input, "gas": tx["gas"], "gasPrice": tx["gasPrice"]}]);
            assert_eq!(node.try_ask("eth_call", terms).await, Ok(json!("0x")), "{call}");
        }
    }
}

/// Gas is bought before the call, which may spend nearly all of the rest.
#[tokio::test]
async fn a_payer_with_code_gets_hardly_more_gas_than_it_needs() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let one_stop = alloy_primitives::hex!("60015ff3");
    cluster.commit([wallet.sign(None.into(), U256::from(BALANCE / 2), &one_stop)]);
    let (from, price) =
        (wallet.address.create(0), quantity(u128::from(SPEC.first_rules().base_fee)));
    let call =
        json!([{"from": from, "to": from, "maxFeePerGas": price, "maxPriorityFeePerGas": "0x0"}]);
    let mut limits = HashSet::new();
    for _ in 0..10 {
        let gas = number(&cluster.nodes[0].ask(FILL, call.clone()).await["tx"]["gas"]);
        assert!((21_000..=21_160).contains(&gas) && limits.insert(gas), "{gas}");
    }
}

#[tokio::test]
async fn a_given_type_is_kept_or_refused() {
    let cluster = Cluster::start(1).await;
    let (node, from, to) = (&cluster.nodes[0], Wallet::new(0).address, Wallet::new(1).address);
    for (mut call, fitting) in [
        (json!({}), 0..=2),
        (json!({"gasPrice": "0x1000"}), 0..=1),
        (json!({"maxFeePerGas": "0x1000"}), 2..=2),
        (json!({"accessList": []}), 1..=2),
    ] {
        for kind in 0..=4u8 {
            (call["from"], call["to"], call["type"]) = (json!(from), json!(to), quantity(kind));
            let filled = node.try_ask(FILL, json!([call])).await;
            let got = filled.map(|it| it["tx"]["type"].clone()).map_err(|it| it["code"].clone());
            let wanted = fitting.contains(&kind).then(|| quantity(kind)).ok_or(json!(3));
            assert_eq!(got, wanted, "{call}");
        }
    }
}

#[tokio::test]
async fn a_tip_above_its_fee_cap_is_refused_whether_or_not_gas_is_given() {
    let (cluster, from) = (Cluster::start(1).await, Wallet::new(0).address);
    for gas in [None, Some("0x5208")] {
        let call = json!([{"from": from, "to": from, "gas": gas, "maxFeePerGas": "0x10", "maxPriorityFeePerGas": "0x11"}]);
        let error = cluster.nodes[0].error(FILL, call).await;
        assert_error(&error, 3, "max priority fee per gas higher than max fee per gas");
    }
}

#[tokio::test]
async fn a_fill_is_estimated_with_the_nonce_that_it_gives() {
    let cluster = Cluster::start(1).await;
    let from = Wallet::new(0).address;
    // Fails unless it is created at the address of nonce 3.
    let input = format!("0x73{:x}3014601b57fe5b", from.create(3));
    let with = |nonce| json!([{"from": from, "nonce": nonce, "input": input}]);
    assert_eq!(cluster.nodes[0].ask(FILL, with("0x3")).await["tx"]["nonce"], "0x3");
    assert_error(&cluster.nodes[0].error(FILL, with("0x2")).await, 3, "invalid opcode");
}

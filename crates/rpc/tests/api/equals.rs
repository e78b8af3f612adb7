//! Equal payments whose terms leave `eth_fillTransaction` little or nothing to vary.

use std::collections::HashSet;

use forewarn_ledger::testing::{SPEC, Wallet};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::balancer::balanced;
use crate::cluster::{Cluster, assert_error, call, eventually, quantity};

const FILL: &str = "eth_fillTransaction";
const EQUAL: &str = "an equal transaction";

/// With its gas and its price.
fn fixed(value: u8) -> Value {
    let (from, to) = (Wallet::new(0).address, Wallet::new(1).address);
    let (value, price) = (quantity(value), quantity(SPEC.first_rules().base_fee));
    json!([{"from": from, "to": to, "value": value, "gas": "0x5208", "gasPrice": price}])
}

#[tokio::test]
async fn no_nodes_give_the_same_transaction_twice_however_few_values_it_has() {
    let cluster = Cluster::start(5).await;
    let mut legacy = fixed(2);
    (legacy[0]["gasPrice"], legacy[0]["type"]) = (Value::Null, json!("0x0"));
    let mut numbered = fixed(3);
    numbered[0]["nonce"] = json!("0x4");
    for (payment, values) in
        [(fixed(1), 1), (legacy, SPEC.first_rules().base_fee as usize), (numbered, 1)]
    {
        let nodes = cluster.nodes.iter().cycle().take(20);
        let mut raws = HashSet::new();
        for answer in join_all(nodes.map(|node| node.try_ask(FILL, payment.clone()))).await {
            match answer {
                Ok(filled) => assert!(raws.insert(filled["raw"].to_string()), "{payment}"),
                Err(error) => assert_error(&error, 3, EQUAL),
            }
        }
        assert_eq!(raws.len(), values, "{payment}");
    }
}

#[tokio::test]
async fn an_equal_payment_waits_for_the_next_nonce_and_another_payers_does_not() {
    let cluster = Cluster::start(3).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    assert_eq!(nodes[1].ask(FILL, fixed(1)).await["tx"]["nonce"], "0x0");
    let mut another = fixed(1);
    another[0]["from"] = json!(Wallet::new(2).address);
    assert_eq!(nodes[2].ask(FILL, another).await["tx"]["nonce"], "0x0");

    let before = cluster.script().messages;
    let pay = async {
        eventually(async || cluster.script().messages >= before + 2).await;
        cluster.commit([wallet.pay(Wallet::new(1).address, 1)]);
    };
    assert_eq!(tokio::join!(nodes[2].ask(FILL, fixed(1)), pay).0["tx"]["nonce"], "0x1");
}

#[tokio::test]
async fn a_new_leader_that_has_restarted_does_not_give_a_transaction_again() {
    let mut cluster = Cluster::start(5).await;
    // A nonce that is ahead gets its node's lowest values first.
    let mut ahead = fixed(2);
    (ahead[0]["gas"], ahead[0]["nonce"]) = (Value::Null, json!("0x9"));
    let first = cluster.nodes[1].ask(FILL, ahead.clone()).await;
    cluster.nodes[1].ask(FILL, fixed(1)).await;
    for id in [0, 1] {
        cluster.nodes[usize::from(id)] = cluster.run(id, Default::default(), async {}).await;
    }
    cluster.script().term = 1;
    let node = &cluster.nodes[1];
    let (error, second) = tokio::join!(node.error(FILL, fixed(1)), node.ask(FILL, ahead));
    assert_error(&error, 3, EQUAL);
    assert_ne!(second, first);
}

#[tokio::test]
async fn a_fill_needs_no_answer_from_a_minority_and_an_ordinary_one_asks_nobody() {
    let cluster = Cluster::start(3).await;
    let (from, to) = (Wallet::new(0).address, Wallet::new(1).address);
    // Until then they ask each other about filters.
    for node in &cluster.nodes {
        eventually(async || node.get("/health").await.status().is_success()).await;
    }
    let before = cluster.script().messages;
    cluster.nodes[1].ask(FILL, json!([{"from": from, "to": to}])).await;
    assert_eq!(cluster.script().messages, before);
    cluster.script().muted = Some(2);
    cluster.script().refused_messages = 3;
    cluster.nodes[1].ask(FILL, fixed(1)).await;
}

#[tokio::test]
async fn a_balancers_second_try_gets_what_its_first_was_given() {
    let cluster = Cluster::start(3).await;
    let mut payment = fixed(1);
    payment[0]["nonce"] = json!("0x0");
    let batch = json!([call(1, FILL, payment.clone()), call(2, FILL, payment)]);
    for (node, request, attempt, given) in
        [(1, "a", "first", 1), (0, "b", "again", 0), (2, "a", "again", 1)]
    {
        let replies = balanced(&cluster.nodes[node], request, attempt, &batch).await.1;
        let filled = replies.as_array().unwrap().iter().filter(|it| it["result"].is_object());
        assert_eq!(filled.count(), given, "{request}, {attempt}");
    }
}

/// After any other code viem prepares the payment by itself, and after HTTP 503 it first asks again.
#[tokio::test]
async fn a_node_that_cannot_fill_in_now_does_not_leave_viem_to_sign_equal_bytes() {
    let cluster = Cluster::start(3).await;
    cluster.script().only_recovering = Some(2);
    cluster.script().partitioned = true;
    for (node, words) in [(2, "recovering"), (1, "majority")] {
        let response = cluster.nodes[node].post(call(1, FILL, fixed(1))).await;
        assert_eq!(response.status(), 503);
        assert_error(&response.json::<Value>().await.unwrap()["error"], 3, words);
    }
}

/// viem's `estimateGas` is a fill too, of which it keeps only the gas.
#[tokio::test]
async fn the_gas_that_a_fill_chose_is_good_for_one_payment_that_gives_it() {
    let cluster = Cluster::start(3).await;
    for nonce in ["0x0", "0x4"] {
        let mut payment = fixed(1);
        (payment[0]["gas"], payment[0]["nonce"]) = (Value::Null, json!(nonce));
        payment[0]["gas"] = cluster.nodes[1].ask(FILL, payment.clone()).await["tx"]["gas"].take();
        let filled = cluster.nodes[1].ask(FILL, payment.clone()).await;
        assert_eq!(filled["tx"]["gas"], payment[0]["gas"]);
        assert_error(&cluster.nodes[2].error(FILL, payment).await, 3, EQUAL);
    }
}

#[tokio::test]
#[should_panic(expected = "known bug refused-payment-is-not-filled-in-again")]
async fn a_payment_that_was_refused_is_filled_in_again() {
    let cluster = Cluster::start(1).await;
    let (node, mut payment) = (&cluster.nodes[0], fixed(1));
    payment[0]["nonce"] = json!("0x0");
    let raw = node.ask(FILL, payment.clone()).await["raw"].take();
    let refusal = forewarn_types::Refusal::Invalid("insufficient funds".into());
    cluster.script().verdict = Some(forewarn_rpc::SubmitError::Refused(refusal));
    assert_error(&node.error("eth_sendRawTransaction", json!([raw])).await, -32000, "funds");
    let again = node.try_ask(FILL, payment).await;
    let is_claimed = again.is_err_and(|it| it.to_string().contains(EQUAL));
    assert!(!is_claimed, "known bug refused-payment-is-not-filled-in-again");
}

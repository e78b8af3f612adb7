//! Equal bytes sent twice pay once, so only one plain send may succeed.

use std::sync::Arc;

use alloy_primitives::keccak256;
use bytes::Bytes;
use forewarn_ledger::testing::Wallet;
use forewarn_rpc::SubmitError::{Refused, Unknown};
use forewarn_types::Refusal;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::Barrier;

use crate::cluster::{Cluster, Node, assert_error, eventually, hex};

async fn send(node: &Node, raw: &Bytes) -> Result<Value, Value> {
    node.try_ask("eth_sendRawTransaction", json!([hex(raw)])).await
}

fn assert_one_paid(answers: &[Result<Value, Value>], raw: &Bytes) {
    let hash = keccak256(raw);
    assert_eq!(Vec::from_iter(answers.iter().flatten()), [&json!(hash)], "{answers:?}");
    for error in answers.iter().filter_map(|answer| answer.as_ref().err()) {
        assert_error(error, 4, &format!("duplicate: applied as {hash}; do not sign again"));
        assert_eq!(error["data"], json!(hash));
    }
}

#[tokio::test]
async fn a_repeat_is_an_error_for_two_seconds_even_on_a_node_that_has_not_seen_the_block() {
    let cluster = Cluster::start(3).await;
    let raw = Wallet::new(0).register(1, 1);
    cluster.hold(2, true);
    let mut answers = vec![send(&cluster.nodes[1], &raw).await];
    let paid_ms = cluster.commit([]).timestamp_ms - 1_000;
    cluster.script().time_ms = Some(paid_ms + 1_999);
    answers.extend(join_all(cluster.nodes.iter().map(|node| send(node, &raw))).await);
    assert_one_paid(&answers, &raw);
    let receipt = cluster.nodes[1].ask("eth_sendRawTransactionSync", json!([hex(&raw)])).await;
    assert_eq!(receipt["blockNumber"], "0x1");

    cluster.script().time_ms = Some(paid_ms + 2_000);
    for answer in join_all(cluster.nodes.iter().map(|node| send(node, &raw))).await {
        assert_eq!(answer, Ok(json!(keccak256(&raw))));
    }
}

#[tokio::test]
async fn of_equal_sends_that_are_undecided_at_one_node_or_several_one_succeeds() {
    let cluster = Cluster::start(3).await;
    let raw = Wallet::new(0).register(1, 1);
    cluster.script().gate = Some(Arc::new(Barrier::new(6)));
    let sends = cluster.nodes.iter().cycle().take(6).map(|node| send(node, &raw));
    assert_one_paid(&join_all(sends).await, &raw);
}

#[tokio::test]
async fn a_change_of_leader_between_two_undecided_sends_does_not_let_both_succeed() {
    let cluster = Cluster::start(3).await;
    let raw = Wallet::new(0).register(1, 1);
    cluster.script().gate = Some(Arc::new(Barrier::new(2)));
    let second = async {
        eventually(async || cluster.script().last_timeout.is_some()).await;
        cluster.script().term = 1;
        send(&cluster.nodes[2], &raw).await
    };
    let (first, second) = tokio::join!(send(&cluster.nodes[2], &raw), second);
    assert_one_paid(&[first, second], &raw);
}

#[tokio::test]
async fn a_send_that_outlasts_two_leaders_succeeds_only_if_no_other_can_have() {
    for is_repeated in [true, false] {
        let cluster = Cluster::start(3).await;
        let (raw, gate) = (Wallet::new(0).register(1, 1), Arc::new(Barrier::new(2)));
        cluster.script().gate = Some(gate.clone());
        let meanwhile = async {
            eventually(async || cluster.script().last_timeout.is_some()).await;
            cluster.script().gate = None;
            cluster.script().term = 1;
            let repeat = if is_repeated { Some(send(&cluster.nodes[1], &raw).await) } else { None };
            cluster.script().term = 2;
            send(&cluster.nodes[1], &Wallet::new(1).register(1, 1)).await.unwrap();
            gate.wait().await;
            repeat
        };
        let (first, repeat) = tokio::join!(send(&cluster.nodes[0], &raw), meanwhile);
        assert_one_paid(&Vec::from_iter([first].into_iter().chain(repeat)), &raw);
    }
}

#[tokio::test]
async fn a_send_after_one_that_failed_succeeds() {
    let cluster = Cluster::start(3).await;
    let mut wallet = Wallet::new(0);
    for verdict in [Refused(Refusal::Overloaded), Unknown { hash: keccak256([]) }] {
        let raw = wallet.register(1, 1);
        cluster.script().verdict = Some(verdict);
        send(&cluster.nodes[1], &raw).await.unwrap_err();
        cluster.script().verdict = None;
        assert_eq!(send(&cluster.nodes[2], &raw).await, Ok(json!(keccak256(&raw))));
    }
}

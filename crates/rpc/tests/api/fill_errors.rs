//! viem must throw after a fill that fails, or it prepares the payment by itself and may sign equal bytes.

use forewarn_cluster::{Command, RuleChange};
use forewarn_ledger::testing::{BALANCE, Wallet};
use forewarn_rpc::Limits;
use serde_json::{Value, json};

use crate::balancer::balanced;
use crate::cluster::{Cluster, assert_error, call, quantity};

const FILL: &str = "eth_fillTransaction";
/// viem's `fallback` goes by these words, and not by the code.
const STOPS_FALLBACK: &str = "execution reverted";

fn fill(id: usize, value: u128) -> Value {
    let from = Wallet::new(0).address;
    call(id, FILL, json!([{"from": from, "to": from, "value": quantity(value)}]))
}

#[tokio::test]
async fn whatever_a_serving_node_refuses_stops_viem_and_its_fallback() {
    let cluster = Cluster::with(1, Limits { batch_calls_max: 2, ..Limits::default() }).await;
    let node = &cluster.nodes[0];
    let mut fixed = fill(1, 1);
    for (name, value) in [("gas", "0x5208"), ("gasPrice", "0x1000"), ("nonce", "0x0")] {
        fixed["params"][0][name] = json!(value);
    }
    assert!(node.exchange(&fixed).await["result"].is_object());
    let mut refusals = vec![
        (node.exchange(fill(1, BALANCE + 1)).await, "insufficient funds"),
        (node.exchange(fixed).await, "an equal transaction"),
        (node.exchange(call(1, FILL, json!({}))).await, "non-array args"),
    ];
    let too_many = node.exchange(Value::from_iter((0..3).map(|id| fill(id, 1)))).await;
    refusals.extend([0, 2].map(|at| (too_many[at].clone(), "batch too large")));
    for (reply, words) in refusals {
        assert_error(&reply["error"], 3, &format!("not filled in: {words}"));
        assert_error(&reply["error"], 3, STOPS_FALLBACK);
    }
}

/// From HTTP 503 viem reads only a single error, and a balancer passes on none of a second try's.
#[tokio::test]
async fn a_fill_is_handed_back_only_in_a_form_that_viem_would_throw() {
    let cluster = Cluster::start(3).await;
    cluster.script().only_recovering = Some(2);
    let (node, fills) = (&cluster.nodes[2], json!([fill(1, 1), fill(2, 1)]));

    let (status, reply) = balanced(node, "a", "first", &fills).await;
    assert_eq!(status, 503);
    assert_error(&reply["error"], 3, "not filled in: the node is recovering");
    assert!(!reply.to_string().contains(STOPS_FALLBACK), "another node may do better");

    let mixed = json!([fill(1, 1), call(2, "eth_blockNumber", json!([]))]);
    for (attempt, body, codes) in [("first", mixed, [3, -32002]), ("again", fills, [3, 3])] {
        let (status, reply) = balanced(node, "b", attempt, &body).await;
        assert_eq!(status, 200);
        assert_eq!([0, 1].map(|at| &reply[at]["error"]["code"]), codes);
    }
    assert_eq!(balanced(node, "c", "again", &fill(1, 1)).await.0, 200);
}

#[tokio::test]
async fn a_rise_of_the_base_fee_that_no_block_has_yet_fails_no_fill() {
    let cluster = Cluster::start(1).await;
    let at_ms = cluster.commit([Wallet::new(1).register(1, 1)]).header.timestamp * 1000 + 100_000;
    let change = RuleChange { base_fee: Some(0x1000), ..RuleChange::default() };
    cluster.order(Command::ChangeRules(change, Some(at_ms), cluster.ledger().head_rules()));
    for (time_ms, is_due) in [(at_ms - 1, false), (at_ms, true)] {
        cluster.script().time_ms = Some(time_ms);
        let filled = cluster.nodes[0].ask(FILL, fill(1, 1)["params"].take()).await;
        assert_eq!(filled["tx"]["gasPrice"] == "0x1000", is_due, "{filled}");
    }
}

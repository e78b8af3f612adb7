//! Polled filters, when nodes and links fail, and when a balancer sends a poll again.

use std::time::{Duration, Instant};

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::balancer::balanced;
use crate::cluster::{Cluster, Node, assert_error, call};
use crate::logs::values;

pub const CHANGES: &str = "eth_getFilterChanges";

/// The first answer that does not say to poll again.
pub async fn poll(node: &Node, id: &Value) -> Result<Value, Value> {
    for _ in 0..60 {
        match node.try_ask(CHANGES, id.clone()).await {
            Err(error) if error["code"] == -32005 => {}
            answer => return answer,
        }
    }
    panic!("the filter stays busy");
}

#[tokio::test]
async fn a_filter_goes_on_through_other_nodes_when_its_own_is_stuck() {
    let cluster = Cluster::with(2, Limits::default()).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[1].ask("eth_newFilter", json!([{"fromBlock": "0x0"}])).await]);
    cluster.hold(1, true);
    cluster.commit([wallet.register(0, 7)]);
    assert_eq!(values(&nodes[0].ask(CHANGES, id.clone()).await), [7]);
    assert_eq!(values(&nodes[0].ask("eth_getFilterLogs", id.clone()).await), [7]);

    cluster.commit([wallet.register(0, 8)]);
    let asked = [CHANGES, "eth_getFilterLogs"].map(|method| nodes[1].error(method, id.clone()));
    join_all(asked).await.iter().for_each(|it| assert_error(it, -32002, "cannot catch up"));
    assert_eq!(values(&poll(&nodes[0], &id).await.unwrap()), [8]);
}

#[tokio::test]
async fn changes_do_not_pass_between_nodes_and_a_full_link_only_delays_a_poll() {
    let cluster = Cluster::start(2).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[0].ask("eth_newFilter", json!([{"fromBlock": "0x0"}])).await]);
    cluster.commit((0..50).map(|value| wallet.register(0, value)));
    cluster.script().message_bytes_max = Some(1 << 10);
    cluster.script().refused_messages = 3;
    for method in [CHANGES, "eth_getFilterLogs"] {
        assert_eq!(values(&nodes[1].ask(method, id.clone()).await), Vec::from_iter(0..50));
    }
}

#[tokio::test]
async fn a_poll_that_a_balancer_sends_again_gets_the_changes_of_its_first_try() {
    let cluster = Cluster::start(3).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let body = call(1, CHANGES, id.clone());
    let ask = async |node: usize, request, attempt| {
        let mut reply = balanced(&nodes[node], request, attempt, &body).await.1;
        reply.get("result").map(values).ok_or_else(|| reply["error"].take())
    };
    cluster.commit([wallet.register(0, 1)]);
    assert_eq!(ask(1, "a", "first").await, Ok(vec![1]));
    cluster.commit([wallet.register(0, 2)]);
    assert_eq!(ask(2, "a", "again").await, Ok(vec![1, 2]));

    // The first try was at a frozen node, and comes last.
    cluster.commit([wallet.register(0, 3)]);
    assert_eq!(ask(0, "b", "again").await, Ok(vec![3]));
    cluster.commit([wallet.register(0, 4)]);
    assert!(ask(1, "b", "first").await.is_err());
    assert_eq!(ask(2, "c", "first").await, Ok(vec![4]));

    // Another poll has come between the two tries, so the first one's changes are lost.
    cluster.commit([wallet.register(0, 5)]);
    assert_eq!(ask(1, "d", "first").await, Ok(vec![5]));
    assert_error(&ask(1, "c", "again").await.unwrap_err(), -32000, "filter not found");
}

/// Polls as a balancer does.
async fn try_poll(node: &Node, id: &Value, request: &str, attempt: &str) -> Value {
    balanced(node, request, attempt, &call(1, CHANGES, id.clone())).await.1
}

#[tokio::test]
async fn a_filter_ends_if_two_later_tries_of_one_poll_reach_it() {
    let cluster = Cluster::start(3).await;
    let nodes = &cluster.nodes;
    let id = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&try_poll(&nodes[1], &id, "a", "again").await["result"]), [1]);
    let reply = try_poll(&nodes[2], &id, "a", "again").await;
    assert_eq!(reply.get("result"), None);
    assert_error(&reply["error"], -32000, "filter not found");
}

#[tokio::test]
async fn a_first_try_takes_nothing_however_many_polls_late_it_comes() {
    let cluster = Cluster::start(2).await;
    let (nodes, mut wallet) = (&cluster.nodes, Wallet::new(0));
    let id = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    for value in 0..40 {
        cluster.commit([wallet.register(0, value)]);
        let attempt = if value == 0 { "again" } else { "first" };
        let reply = try_poll(&nodes[0], &id, &value.to_string(), attempt).await;
        assert_eq!(values(&reply["result"]), [value]);
    }
    cluster.commit([wallet.register(0, 40)]);
    assert_eq!(try_poll(&nodes[1], &id, "0", "first").await.get("result"), None);
    assert_eq!(values(&poll(&nodes[0], &id).await.unwrap()), [40]);
}

/// Polls as a balancer does that stamps its requests. This one came `number` ms after the first.
async fn try_stamped(node: &Node, id: &Value, number: u64, attempt: &str) -> Value {
    let post = node.http.post(node.url("/")).json(&call(1, CHANGES, id.clone()));
    let post = post.header("forewarn-request", number).header("forewarn-try", attempt);
    let response = post.header("forewarn-time", 1_800_000_000_000 + number).send().await;
    response.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn a_late_try_takes_nothing_however_many_polls_were_tried_again_meanwhile() {
    let (cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let nodes = &cluster.nodes;
    let id = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    for number in 0..40 {
        assert_eq!(try_stamped(&nodes[0], &id, number, "again").await["result"], json!([]));
    }
    cluster.commit([wallet.register(0, 1)]);
    assert_eq!(try_stamped(&nodes[1], &id, 0, "first").await.get("result"), None);
    assert_eq!(try_stamped(&nodes[1], &id, 1, "again").await.get("result"), None);
    assert_eq!(values(&try_stamped(&nodes[1], &id, 40, "first").await["result"]), [1]);
}

#[tokio::test]
async fn a_filter_ends_if_it_has_forgotten_a_try_that_may_have_lost_changes() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let node = &cluster.nodes[0];
    let new = async || json!([node.ask("eth_newFilter", json!([{}])).await]);
    let id = new().await;
    for value in 0..40 {
        cluster.commit([wallet.register(0, value)]);
        assert_eq!(values(&try_stamped(node, &id, value, "first").await["result"]), [value]);
    }
    assert_error(&try_stamped(node, &id, 0, "again").await["error"], -32000, "filter not found");

    // With no stamps, a new poll cannot be told from an old one.
    let id = new().await;
    for number in 0..40 {
        try_poll(node, &id, &number.to_string(), "again").await;
    }
    cluster.commit([wallet.register(0, 40)]);
    assert_error(&try_poll(node, &id, "0", "first").await["error"], -32000, "filter not found");
}

#[tokio::test]
async fn a_node_that_is_recovering_says_that_it_has_lost_a_filter() {
    let cluster = Cluster::start(2).await;
    cluster.script().only_recovering = Some(1);
    let id = json!([format!("0x8{:031x}", 1)]);
    for method in [CHANGES, "eth_getFilterLogs"] {
        assert_error(&cluster.nodes[0].error(method, id.clone()).await, -32000, "filter not found");
    }
}

#[tokio::test]
async fn a_removed_node_is_not_asked_for_its_filters() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[1].ask("eth_newFilter", json!([{}])).await]);
    cluster.script().removed = vec![1];
    let before = cluster.script().messages;
    assert_error(&cluster.nodes[0].error(CHANGES, id).await, -32000, "filter not found");
    assert_eq!(cluster.script().messages, before);
}

#[tokio::test]
async fn a_lost_order_ends_no_filter_whose_node_answers_others() {
    let cluster = Cluster::start(2).await;
    let nodes = &cluster.nodes;
    let addresses = Vec::from_iter((0..100).map(alloy_primitives::Address::repeat_byte));
    let large = json!([nodes[0].ask("eth_newFilter", json!([{"address": addresses}])).await]);
    let small = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.script().message_bytes_max = Some(1 << 10);
    let others = async {
        loop {
            nodes[1].ask(CHANGES, small.clone()).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        error = nodes[1].error(CHANGES, large) => assert_error(&error, -32005, "poll again"),
        () = others => {}
    }
}

#[tokio::test]
async fn a_replicas_polls_stay_within_the_mail_that_its_source_passes_on() {
    let cluster = Cluster::start(2).await;
    let nodes = &cluster.nodes;
    cluster.script().replicas = vec![1];
    let id = json!([nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let batch = Value::from_iter((0..100).map(|number| call(number, CHANGES, id.clone())));
    let began = Instant::now();
    for _ in 0..60 {
        let replies = nodes[1].exchange(&batch).await;
        assert!(
            replies.as_array().unwrap().iter().all(|it| it["result"] == json!([])),
            "{replies}"
        );
    }
    assert!(began.elapsed() > Duration::from_millis(1500), "6,000 orders in {:?}", began.elapsed());
}

/// viem makes a lost filter again from the block after its last log.
#[tokio::test]
#[should_panic(expected = "known bug W19")]
async fn a_filter_that_is_made_again_as_viem_does_misses_nothing_of_a_large_block() {
    use alloy_primitives::{TxKind, U256, hex};

    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    wallet.gas_limit = 16_000_000;
    // Logs 30,000 times.
    let code = hex!("617530 5b 5f5fa0 60019003 80 600357 00");
    cluster.commit([wallet.sign(TxKind::Create, U256::ZERO, &code)]);
    let first_poll = async |from: &str| {
        let id = cluster.nodes[0].ask("eth_newFilter", json!([{"fromBlock": from}])).await;
        poll(&cluster.nodes[0], &json!([id])).await.unwrap().as_array().unwrap().len()
    };
    let (before, after) = (first_poll("0x1").await, first_poll("0x2").await);
    assert!(before > 0);
    assert_eq!(before + after, 30_000, "known bug W19: a poll ended within the block");
}

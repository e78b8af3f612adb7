//! A poll's second try that fails, after its first has taken changes which no client has read.

use std::num::NonZeroU32;

use forewarn_cluster::{ClientRole, Command, KeyHash, Terms};
use forewarn_ledger::testing::Wallet;
use serde_json::{Value, json};

use crate::balancer::balanced;
use crate::cluster::{Cluster, assert_error, call, eventually, hex};
use crate::logs::values;
use crate::polls::CHANGES;

#[tokio::test]
async fn one_that_is_past_its_quota_leaves_the_changes_to_the_next_poll() {
    let (cluster, key) = (Cluster::start(1).await, format!("fwk_{:032x}", 1));
    let (roles, reads_per_second) = ([ClientRole::Read].into_iter().collect(), NonZeroU32::new(2));
    let terms = Terms { roles, payments_per_second: None, reads_per_second };
    cluster.order(Command::AddClient("shop".into(), KeyHash::of(key.as_bytes()), terms));
    let node = &cluster.nodes[0];
    let send = async |request: &str, attempt: &str, body: &Value| -> Value {
        let post = node.http.post(node.url(&format!("/{key}"))).json(body);
        let post = post.header("forewarn-request", request).header("forewarn-try", attempt);
        post.send().await.unwrap().json().await.unwrap()
    };
    let id = send("a", "first", &call(1, "eth_newFilter", json!([{}]))).await["result"].take();
    let poll = call(1, CHANGES, json!([id]));
    cluster.commit([Wallet::new(0).register(0, 1)]);

    let mut batch = vec![call(2, "eth_chainId", json!([])); 100];
    batch.push(poll.clone());
    assert_eq!(values(&send("b", "first", &poll).await["result"]), [1]);
    assert_error(&send("b", "again", &json!(batch)).await[100]["error"], -32005, "quota");
    eventually(async || {
        let reply = send("c", "first", &poll).await;
        reply.get("result").inspect(|it| assert_eq!(values(it), [1])).is_some()
    })
    .await;
}

#[tokio::test]
async fn one_that_reaches_too_few_copies_does_not_say_to_poll_again() {
    let cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let poll = call(1, CHANGES, id);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&balanced(&cluster.nodes[0], "a", "first", &poll).await.1["result"]), [1]);

    cluster.script().cut_off = vec![2];
    let raw = json!([hex(Wallet::new(1).pay(Wallet::new(0).address, 1))]);
    let with_payment = json!([poll, call(2, "eth_sendRawTransaction", raw)]);
    let again = |body| balanced(&cluster.nodes[2], "a", "again", body);
    let (alone, (status, replies)) = tokio::join!(again(&poll), again(&with_payment));
    assert_eq!((alone.0, status), (503, 200));
    assert_error(&replies[0]["error"], -32000, "filter not found");
    // The balancer goes on to another node.
    assert_eq!(values(&balanced(&cluster.nodes[1], "a", "again", &poll).await.1["result"]), [1]);
}

/// Its order may have been carried out, and a third try at another node would then end the filter.
#[tokio::test]
async fn one_whose_filters_nodes_are_slow_waits_for_them() {
    let cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let poll = call(1, CHANGES, id.clone());
    cluster.commit([Wallet::new(0).register(0, 1)]);
    assert_eq!(values(&balanced(&cluster.nodes[0], "a", "first", &poll).await.1["result"]), [1]);

    cluster.script().cut_off = vec![2];
    let heal = async {
        // By then a try that does not wait has given up too.
        for _ in 0..2 {
            assert_error(&cluster.nodes[2].error(CHANGES, id.clone()).await, -32005, "poll again");
        }
        cluster.script().cut_off.clear();
    };
    let ((status, reply), ()) =
        tokio::join!(balanced(&cluster.nodes[2], "a", "again", &poll), heal);
    assert_eq!(status, 200);
    assert_eq!(values(&reply["result"]), [1]);
}

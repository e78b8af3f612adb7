//! Requests that a load balancer sends, and may send again.

use std::time::{Duration, Instant, SystemTime};

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::SubmitError::{Refused, Unavailable};
use forewarn_types::Refusal;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Node, assert_error, call, eventually, hex};

/// The status and the reply. `attempt` is `first` or `again`.
pub async fn balanced(node: &Node, request: &str, attempt: &str, body: &Value) -> (u16, Value) {
    let post = node.http.post(node.url("/")).json(body);
    let post = post.header("forewarn-request", request).header("forewarn-try", attempt);
    let response = post.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test]
async fn a_second_try_is_refused_only_if_the_first_cannot_be_applied_either() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let (raw, sender) = (wallet.register(1, 1), wallet.address);
    let hash = json!(alloy_primitives::keccak256(&raw));
    for method in ["eth_sendRawTransaction", "eth_sendRawTransactionSync"] {
        let send = call(1, method, json!([hex(&raw)]));
        let error = async |attempt| balanced(node, "a", attempt, &send).await.1["error"].take();
        for verdict in [
            Unavailable,
            Refused(Refusal::Overloaded),
            Refused(Refusal::TooLong),
            Refused(Refusal::Stranded),
            Refused(Refusal::NonceTooHigh { sender, nonce: 20, expected: 16 }),
            Refused(Refusal::Invalid("insufficient funds".into())),
        ] {
            cluster.script().verdict = Some(verdict);
            assert_ne!(error("first").await["code"], 4);
            let again = error("again").await;
            assert_error(&again, 4, "do not sign again");
            assert_eq!(again["data"], hash);
            // Libraries take these words for a refusal, whatever the code.
            assert!(!["nonce", "funds"].iter().any(|it| again.to_string().contains(it)), "{again}");
        }
        let used = Refusal::NonceTooLow { sender, nonce: 0, expected: 16 };
        cluster.script().verdict = Some(Refused(used));
        assert_error(&error("again").await, -32000, "nonce too low");
    }
}

#[tokio::test]
async fn a_payment_is_dated_from_when_it_came_to_the_balancer() {
    let cluster = Cluster::start(1).await;
    let (node, raw) = (&cluster.nodes[0], hex(Wallet::new(0).register(1, 1)));
    let send = call(1, "eth_sendRawTransactionSync", json!([raw]));
    // A new server takes its first bytes for old ones.
    eventually(async || {
        node.exchange(&send).await;
        cluster.script().last_arrival.unwrap().elapsed() < Duration::from_secs(1)
    })
    .await;
    for (attempt, lag_ms, ages) in [
        ("first", 3_000, 2_900..30_000),
        ("again", 0, 500_000..u128::MAX),
        // The balancer's clock is wrong.
        ("first", -3_600_000, 29_000..100_000),
        ("first", 3_600_000, 29_000..100_000),
    ] {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let check = node.http.get(node.url("/health"));
        check.header("forewarn-time", now_ms - lag_ms).send().await.unwrap();
        let post = node.http.post(node.url("/")).json(&send).header("forewarn-try", attempt);
        post.header("forewarn-time", now_ms - lag_ms).send().await.unwrap();
        let age = (Instant::now() - cluster.script().last_arrival.unwrap()).as_millis();
        assert!(ages.contains(&age), "{attempt}, {lag_ms}: {age}");
    }
}

/// Whether requests that a balancer holds up are dated in time, though its clock is as far ahead.
async fn hold_ups_show(stamps_checks: bool) -> bool {
    let cluster = Cluster::start(1).await;
    let (node, raw) = (&cluster.nodes[0], hex(Wallet::new(0).register(1, 1)));
    let send = call(1, "eth_sendRawTransactionSync", json!([raw]));
    let (held, ahead) = (Duration::from_secs(3), Duration::from_secs(3));
    let time_ms = || (SystemTime::UNIX_EPOCH.elapsed().unwrap() + ahead).as_millis() as u64;
    // A new or busy server takes its bytes for old ones.
    for _ in 0..10 {
        let (came, stamp) = (Instant::now(), time_ms());
        for _ in 0..6 {
            let check = node.http.get(node.url("/health?drain"));
            let check =
                if stamps_checks { check.header("forewarn-time", time_ms()) } else { check };
            check.send().await.unwrap();
            tokio::time::sleep(held / 6).await;
        }
        let post = node.http.post(node.url("/")).json(&send);
        post.header("forewarn-time", stamp).send().await.unwrap();
        let arrival = cluster.script().last_arrival.unwrap();
        if arrival >= came + Duration::from_secs(2) {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn a_balancer_whose_clock_is_ahead_hides_no_hold_up() {
    assert!(hold_ups_show(true).await, "it passes for late");
}

#[tokio::test]
async fn a_balancer_that_stamps_no_checks_hides_no_hold_up() {
    assert!(hold_ups_show(false).await, "it passes for late");
}

#[tokio::test]
async fn a_recovering_node_hands_a_request_back_to_a_balancer_that_will_try_another() {
    let cluster = Cluster::start(1).await;
    let (node, raw) = (&cluster.nodes[0], hex(Wallet::new(0).register(1, 1)));
    let send = call(1, "eth_sendRawTransactionSync", json!([raw]));
    cluster.script().recovering = true;
    assert_eq!(node.post(&send).await.status(), 200);
    for (attempt, code) in [("first", 5), ("again", 4)] {
        let (status, reply) = balanced(node, "a", attempt, &send).await;
        assert_eq!((status, &reply["error"]["code"]), (503, &json!(code)));
    }
    assert_eq!(cluster.script().last_timeout, None);
}

#[tokio::test]
async fn a_node_that_is_behind_hands_back_a_request_only_if_it_has_done_nothing() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    cluster.hold(1, true);
    let hash = cluster.commit([wallet.register(1, 1)]).transactions[0].hash;
    let receipt = call(1, "eth_getTransactionReceipt", json!([hash]));
    let send = call(2, "eth_sendRawTransaction", json!([hex(wallet.register(1, 2))]));
    let bodies = [
        json!([receipt, call(2, "eth_chainId", json!([]))]),
        call(1, "eth_getTransactionCount", json!([wallet.address])),
        json!([receipt, send]),
        call(1, "forewarn_report", json!([9])),
    ];
    let replies = join_all(bodies.iter().map(|body| balanced(node, "a", "first", body))).await;
    assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply.0)), [503, 503, 200, 200]);
}

#[tokio::test]
async fn a_node_that_is_too_late_for_receipts_fails_its_health_check_and_hands_payments_back() {
    let cluster = Cluster::start(1).await;
    let (node, raw) = (&cluster.nodes[0], hex(Wallet::new(0).register(1, 1)));
    let send = json!([0, 1].map(|id| call(id, "eth_sendRawTransactionSync", json!([raw]))));
    cluster.script().behind = true;
    assert_eq!(node.get("/health").await.status(), 503);
    assert_eq!(balanced(node, "a", "first", &send).await.0, 200, "it took them just before");
    cluster.script().verdict = Some(Unavailable);
    assert_eq!(node.post(&send).await.status(), 200);
    let (status, reply) = balanced(node, "b", "first", &send).await;
    assert_eq!((status, &reply[1]["error"]["code"]), (503, &json!(5)));
}

#[tokio::test]
async fn a_leader_is_drained_only_from_a_balancer_that_has_two_other_nodes() {
    let cluster = Cluster::start(2).await;
    let leader = usize::from(cluster.script().term);
    let check = async |node: usize, path, state: &str| {
        let node = &cluster.nodes[node];
        let get = node.http.get(node.url(path)).header("x-haproxy-server-state", state);
        get.send().await.unwrap().status()
    };
    for (state, weights, status) in [
        ("UP", "1/3", 404),
        ("UP", "1/2", 200),
        ("UP 1/3", "10/20", 200),
        ("NOLB", "1/2", 404),
        ("NOLB", "1/1", 200),
        ("DOWN", "1/0", 200),
        ("UP", "0/3", 200),
        ("UP", "x", 200),
    ] {
        let state = format!("{state}; address=::1; name=nodes/node0; weight={weights}; scur=0/0");
        assert_eq!(check(leader, "/health?drain", &state).await, status, "{state}");
        assert_eq!(check(leader, "/health", &state).await, 200);
        assert_eq!(check(1 - leader, "/health?drain", &state).await, 200);
    }
    assert_eq!(check(leader, "/health?followers", "").await, 404);
    assert_eq!(check(1 - leader, "/health?followers", "").await, 200);
}

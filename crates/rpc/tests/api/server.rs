//! JSON-RPC framing, limits, CORS, health, metrics and stopping.

use std::sync::Arc;
use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use forewarn_types::alarm;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Script, assert_error, call, eventually, hex};

#[tokio::test]
async fn a_malformed_call_is_told_what_is_wrong() {
    let cluster = Cluster::start(1).await;
    let with = |method, params| call(7, method, params).to_string();
    let address = Wallet::new(0).address;
    for (body, id, code, words) in [
        (String::new(), Value::Null, -32700, "parse error"),
        ("{\"id\":7,".into(), Value::Null, -32700, "parse error"),
        ("[]".into(), Value::Null, -32600, "empty batch"),
        ("7".into(), Value::Null, -32600, "no method"),
        (r#"{"id":"a","method":"eth_chainId"}"#.into(), json!("a"), -32600, "2.0"),
        (r#"{"jsonrpc":"2.0","method":5}"#.into(), Value::Null, -32600, "no method"),
        (r#"{"method":"eth_chainId"}"#.into(), Value::Null, -32600, "2.0"),
        (r#"{"jsonrpc":"2.0","method":"a","params":1}"#.into(), Value::Null, -32600, "an array"),
        (with("eth_getProof", json!([])), json!(7), -32601, "does not exist"),
        (with("eth_chainId", json!({})), json!(7), -32602, "non-array"),
        (with("eth_chainId", json!([1])), json!(7), -32602, "too many arguments"),
        (with("eth_getBalance", json!([])), json!(7), -32602, "required argument 0"),
        (with("eth_getBalance", json!(["0x12"])), json!(7), -32602, "invalid argument 0"),
        (with("eth_getBalance", json!([address, "next"])), json!(7), -32602, "invalid argument 1"),
    ] {
        let reply = cluster.nodes[0].exchange(&body).await;
        assert_eq!(reply["id"], id, "{body}");
        assert_error(&reply["error"], code, words);
    }
}

#[tokio::test]
async fn a_batch_answers_everything_but_its_notifications() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let notification = json!({"jsonrpc": "2.0", "method": "eth_chainId"});
    let null_id = json!({"jsonrpc": "2.0", "id": null, "method": "net_version", "params": null});
    let replies =
        node.exchange(json!([notification, null_id, [], call(2, "eth_chainId", json!([]))]));
    let replies = replies.await;
    assert_eq!(replies[0], json!({"jsonrpc": "2.0", "id": null, "result": "1337"}));
    assert_eq!(replies[1]["error"]["code"], -32600);
    assert_eq!(replies[2], json!({"jsonrpc": "2.0", "id": 2, "result": "0x539"}));
    for body in [json!(notification), json!([notification])] {
        assert_eq!(node.post(body).await.text().await.unwrap(), "");
    }
}

#[tokio::test]
async fn oversized_requests_and_batches_are_refused_whole() {
    let limits = Limits { request_bytes_max: 1 << 20, batch_calls_max: 2, ..Limits::default() };
    let cluster = Cluster::with(1, limits).await;
    let node = &cluster.nodes[0];
    let pay = call(1, "eth_sendRawTransaction", json!([hex(Wallet::new(0).register(1, 1))]));
    let (mut second, mut third) = (pay.clone(), pay.clone());
    (second["id"], third["id"]) = (json!("b"), json!(3));
    let replies = node.exchange(json!([pay, second, third])).await;
    let ids: Vec<_> = replies.as_array().unwrap().iter().map(|reply| &reply["id"]).collect();
    assert_eq!(json!(ids), json!([1, "b", 3]));
    (0..3).for_each(|at| assert_error(&replies[at]["error"], -32600, "limit 2"));
    assert_error(&node.exchange("[1,2,3]").await["error"], -32600, "limit 2");
    let padded = |bytes: usize| pay.to_string() + &" ".repeat(bytes - pay.to_string().len());
    let response = node.post(padded((1 << 20) + 1)).await;
    assert_eq!(response.status(), 413);
    assert_error(&response.json::<Value>().await.unwrap()["error"], -32600, "request too large");
    assert_eq!(cluster.script().last_timeout, None);
    assert!(node.exchange(padded(1 << 20)).await["result"].is_string());
}

#[tokio::test]
async fn a_reply_that_grows_too_large_drops_reads_but_never_a_payments_outcome() {
    let cluster = Cluster::start(1).await;
    let barrier = Arc::new(Barrier::new(2));
    cluster.script().barrier = Some(barrier.clone());
    // Returns 3 MiB, which is 6 MiB of hex.
    let code = json!({hex([0; 20]): {"code": "0x623000005ff3"}});
    let read = |id| call(id, "eth_call", json!([{"to": hex([0; 20])}, "latest", code]));
    let mut batch: Vec<_> = (0..6).map(read).collect();
    batch.push(call(6, "eth_sendRawTransactionSync", json!([hex(Wallet::new(0).register(1, 1))])));
    let release = async {
        sleep(Duration::from_millis(500)).await;
        barrier.wait().await
    };
    let replies = tokio::join!(cluster.nodes[0].exchange(json!(batch)), release).0;
    let refused =
        replies.as_array().unwrap().iter().filter(|reply| reply["error"]["code"] == -32003);
    assert_eq!(refused.count(), 2);
    assert_eq!(replies[6]["result"]["status"], "0x1");
}

#[tokio::test]
async fn a_connection_over_the_limit_is_told_so() {
    let cluster = Cluster::with(1, Limits { connections_max: 1, ..Limits::default() }).await;
    let node = &cluster.nodes[0];
    let first = TcpStream::connect(node.address).await.unwrap();
    assert_error(&node.error("eth_chainId", json!([])).await, -32005, "too many connections");
    drop(first);
    while node.try_ask("eth_chainId", json!([])).await.is_err() {}
}

#[tokio::test]
async fn a_browser_on_any_origin_may_call() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let preflight = node.http.request(reqwest::Method::OPTIONS, node.url("/"));
    let preflight = preflight.header("access-control-request-headers", "content-type").send();
    let preflight = preflight.await.unwrap();
    assert_eq!(preflight.headers()["access-control-allow-headers"], "content-type");
    for response in [preflight, node.post("{}").await] {
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}

#[tokio::test]
async fn health_names_what_is_wrong() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    assert_eq!(node.get("/health").await.status(), 200);
    for (script, problem) in [
        (Script { lag: 5_000, ..Script::default() }, "5000 blocks behind"),
        (Script { leaderless: true, ..Script::default() }, "no leader is known"),
        (Script { unlinked: true, ..Script::default() }, "no link to the leader"),
        (Script { recovering: true, ..Script::default() }, "recovering"),
        (Script { away: true, ..Script::default() }, "recovering"),
        (
            Script { alarms: vec![alarm!(StateDamaged, "damaged")], ..Script::default() },
            "alarm: damaged",
        ),
    ] {
        *cluster.script() = script;
        let response = node.get("/health").await;
        assert_eq!(response.status(), 503);
        assert_eq!(response.json::<Value>().await.unwrap()["problem"], problem);
    }
}

#[tokio::test]
async fn a_balancer_is_told_to_wait_out_a_problem_then_to_drain_the_node_and_then_to_leave_it() {
    let cluster = Cluster::start(1).await;
    let status = async || cluster.nodes[0].get("/health?drain").await.status();
    let began = std::time::Instant::now();
    cluster.script().lag = 5_000;
    for (before, after, seconds) in [(200, 404, 1), (404, 503, 10)] {
        eventually(async || status().await != before).await;
        assert!(began.elapsed() >= Duration::from_secs(seconds));
        assert_eq!(status().await, after);
    }
    cluster.script().lag = 0;
    eventually(async || status().await == 200).await;
    cluster.script().recovering = true;
    assert_eq!(status().await, 503);
}

#[tokio::test]
async fn a_public_alarm_names_no_folders() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let shown = "the disk fails reads";
    cluster.script().alarms =
        vec![alarm!(DiskUnreadable, "{}", shown).because("/srv/my bank/7.log")];
    let listed = json!([{"code": "disk-unreadable", "effect": "out-of-service", "since": 7, "detail": shown}]);
    assert_eq!(node.ask("forewarn_status", json!([])).await["alarms"], listed);
    assert_eq!(node.ask("forewarn_status", json!([])).await["alarm"], shown);
    assert_eq!(node.ask("forewarn_report", json!([])).await["status"]["alarm"], shown);
    let health: Value = node.get("/health").await.json().await.unwrap();
    assert_eq!(health["problem"], format!("alarm: {shown}"));
}

#[tokio::test]
async fn metrics_are_served_here_and_reported_through_any_node() {
    let cluster = Cluster::start(2).await;
    let node = &cluster.nodes[0];
    node.ask("eth_sendRawTransaction", json!([hex(Wallet::new(0).register(1, 1))])).await;
    let metrics = node.get("/metrics").await.text().await.unwrap();
    assert!(metrics.contains("# TYPE forewarn_receipt_seconds histogram"));
    assert!(!metrics.contains("forewarn_receipt_seconds_count 0"));
    assert_eq!(node.ask("forewarn_report", json!([1])).await["status"]["id"], 1);
    assert_error(&node.error("forewarn_report", json!([9])).await, -32002, "unreachable");
}

#[tokio::test]
async fn a_stop_answers_a_call_whose_timeout_outlasts_it() {
    let mut cluster = Cluster::start(1).await;
    cluster.script().gate = Some(Arc::new(Barrier::new(2)));
    let (node, raw) = (&cluster.nodes[0], hex(Wallet::new(0).register(1, 1)));
    let body = call(1, "eth_sendRawTransactionSync", json!([raw, 60_000]));
    let payment = tokio::spawn(node.http.post(node.url("/")).json(&body).send());
    while cluster.script().last_timeout.is_none() {
        sleep(Duration::from_millis(5)).await;
    }

    cluster.nodes[0].stop().await.unwrap().unwrap();
    let reply = timeout(Duration::from_secs(10), payment).await.expect("the stop has answered it");
    let reply: Value = reply.unwrap().unwrap().json().await.unwrap();
    assert_error(&reply["error"], 4, "may still be applied");
}

#[tokio::test]
async fn a_stop_lets_a_payment_in_flight_finish() {
    let mut cluster = Cluster::start(1).await;
    let barrier = Arc::new(Barrier::new(2));
    cluster.script().barrier = Some(barrier.clone());
    let node = &cluster.nodes[0];
    let (address, raw) = (node.address, hex(Wallet::new(0).register(1, 1)));
    let body = call(1, "eth_sendRawTransactionSync", json!([raw]));
    let payment = tokio::spawn(node.http.post(node.url("/")).json(&body).send());
    while cluster.script().last_timeout.is_none() {
        sleep(Duration::from_millis(5)).await;
    }

    let server = cluster.nodes[0].stop();
    while TcpStream::connect(address).await.is_ok() {}
    sleep(Duration::from_millis(400)).await;
    assert!(!server.is_finished());
    barrier.wait().await;
    let reply: Value = payment.await.unwrap().unwrap().json().await.unwrap();
    assert_eq!(reply["result"]["status"], "0x1");
    server.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_client_that_shuts_its_sending_side_still_gets_its_reply() {
    let cluster = Cluster::start(1).await;
    // A block that is yet to come, so that the reply waits and the shutdown is seen first.
    let body = call(1, "eth_getBlockByNumber", json!(["0x9", false])).to_string();
    let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    let request =
        format!("POST / HTTP/1.1\r\nhost: n\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.ends_with(r#""result":null}"#), "{reply}");
}

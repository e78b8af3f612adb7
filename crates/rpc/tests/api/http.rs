//! HTTP/1.1 as bytes: where a request ends, and when its connection does.

use std::time::{Duration, Instant};

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::cluster::{Cluster, Node, PATIENT, call, hex};

const CHAIN_ID: &str = r#""result":"0x539"}"#;

fn post(headers: &str, body: &str) -> String {
    format!("POST / HTTP/1.1\r\nhost: n\r\n{headers}\r\n\r\n{body}")
}

fn plain() -> String {
    let body = call(1, "eth_chainId", json!([])).to_string();
    post(&format!("Content-Length: {}", body.len()), &body)
}

/// Sends `text` in pieces of `piece` bytes, and returns all that comes back.
async fn talk(node: &Node, text: &str, piece: usize) -> String {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    for piece in text.as_bytes().chunks(piece) {
        stream.write_all(piece).await.unwrap();
        tokio::task::yield_now().await;
    }
    stream.shutdown().await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

fn statuses(reply: &str) -> Vec<&str> {
    reply.split("HTTP/1.1 ").skip(1).map(|rest| &rest[..3]).collect()
}

#[tokio::test]
async fn pipelined_and_chunked_requests_are_answered_in_turn_however_they_are_cut() {
    let cluster = Cluster::start(1).await;
    let body = call(1, "eth_chainId", json!([])).to_string();
    let (first, rest) = body.split_at(26);
    let chunks = format!("1A;a=b\r\n{first}\r\n{:x}\r\n{rest}\r\n0\r\nsum: 1\r\n\r\n", rest.len());
    let text = [
        &plain(),
        &post("transfer-encoding: Chunked", &chunks),
        "\r\nHEAD /health HTTP/1.1\r\nhost: n\r\n\r\n",
        "GET http://node/health?a=b HTTP/1.1\r\nhost: n\r\ncontent-length: 2\r\n\r\n{}",
        "PUT / HTTP/1.1\r\nhost: n\r\n\r\n",
        &plain(),
    ]
    .concat();
    for piece in [1, 2, 7, 64, text.len()] {
        let reply = talk(&cluster.nodes[0], &text, piece).await;
        assert_eq!(statuses(&reply), ["200", "200", "200", "200", "405", "200"], "{reply}");
        assert_eq!((reply.matches(CHAIN_ID).count(), reply.matches("healthy").count()), (3, 1));
    }
}

#[tokio::test]
async fn a_request_whose_end_is_in_doubt_is_refused_and_nothing_after_it_is_read() {
    let cluster = Cluster::start(1).await;
    let chunked = "transfer-encoding: chunked";
    for (request, status) in [
        (post("content-length: 5\r\ntransfer-encoding: chunked", "0\r\n\r\n"), "400"),
        (post("content-length: 1\r\ncontent-length: 2", "{}"), "400"),
        (post("content-length: +2", "{}"), "400"),
        (post("content-length: 2, 2", "{}"), "400"),
        (post("content-length : 2", "{}"), "400"),
        (post("content-length: 99999999999999999999", "{}"), "400"),
        (post("transfer-encoding: gzip, chunked", "0\r\n\r\n"), "400"),
        (post(&format!("{chunked}\r\n{chunked}"), "0\r\n\r\n"), "400"),
        (post(chunked, "0\r\n\r\n").replace("1.1", "1.0"), "400"),
        (post(chunked, "\r\n\r\n"), "400"),
        (post(chunked, "2;\n\r\n{}\r\n0\r\n\r\n"), "400"),
        (post(chunked, "2\r\n{}\n0\r\n\r\n"), "400"),
        (post(chunked, "1\r\n{}\r\n0\r\n\r\n"), "400"),
        (post(chunked, "0\r\n\n"), "400"),
        (post(chunked, "0\r\na: b\n\r\n"), "400"),
        (plain().replace("POST /", "POST a/b"), "400"),
        (format!("\r\n\r{}", plain()), "400"),
        (plain().replace("host: n\r\n", ""), "400"),
        (plain().replace("host: n", "host: n\r\nHost: n"), "400"),
        (plain().replace("host: n", "host: a b/c"), "400"),
        (post("content-length: 1000000000", ""), "413"),
        ("PRI * HTTP/2.0\r\n\r\n".into(), "400"),
        (post(&format!("a: {}", "b".repeat(16 << 10)), ""), "431"),
        (post(&["a: b"; 101].join("\r\n"), ""), "431"),
        (post("expect: 100-continue\r\ncontent-length: 6000000", ""), "413"),
    ] {
        let reply = talk(&cluster.nodes[0], &(request.clone() + &plain()), 1 << 20).await;
        assert_eq!(statuses(&reply), [status], "{request:.200}");
        assert!(reply.contains("connection: close"));
    }
}

#[tokio::test]
async fn a_connection_stays_open_as_its_version_and_its_header_say() {
    let cluster = Cluster::start(1).await;
    for (line, answers) in [
        ("HTTP/1.1\r\nConnection: te, Close", 1),
        ("HTTP/1.0", 1),
        ("HTTP/1.0\r\nconnection: keep-alive", 2),
    ] {
        let text = plain().replace("HTTP/1.1", line) + &plain();
        let reply = talk(&cluster.nodes[0], &text, text.len()).await;
        assert_eq!(reply.matches(CHAIN_ID).count(), answers, "{line}");
        assert_eq!(reply.contains("connection: keep-alive"), answers == 2);
    }
}

#[tokio::test]
async fn a_compressed_body_is_refused_as_such_and_every_reply_is_dated() {
    let cluster = Cluster::start(1).await;
    let coded = |coding: &str| {
        plain().replace("host: n", &format!("host: n\r\ncontent-encoding: {coding}"))
    };
    let reply = talk(&cluster.nodes[0], &(coded("gzip") + &coded("identity")), 1 << 20).await;
    assert_eq!(statuses(&reply), ["415", "200"]);
    let dates = reply.lines().filter_map(|line| line.strip_prefix("date: "));
    let age = |date| httpdate::parse_http_date(date).unwrap().elapsed().unwrap();
    assert_eq!(dates.filter(|date| age(date) < PATIENT).count(), 2);
}

#[tokio::test]
async fn a_balancers_options_request_is_a_health_check() {
    let cluster = Cluster::start(1).await;
    for (leaderless, status) in [(false, "200"), (true, "503")] {
        cluster.script().leaderless = leaderless;
        for path in ["/health", "/"] {
            let reply =
                talk(&cluster.nodes[0], &format!("OPTIONS {path} HTTP/1.0\r\n\r\n"), 99).await;
            assert_eq!(statuses(&reply), [status]);
        }
    }
    let browser = "OPTIONS / HTTP/1.0\r\naccess-control-request-method: POST\r\n\r\n";
    assert_eq!(statuses(&talk(&cluster.nodes[0], browser, 99).await), ["204"]);
}

#[tokio::test]
async fn a_connection_is_closed_when_it_has_been_idle_but_not_while_a_call_waits() {
    let limits = Limits { idle_timeout: Duration::from_millis(700), ..Limits::default() };
    assert!(Limits::default().idle_timeout > Duration::from_secs(600));
    let cluster = Cluster::with(1, limits).await;
    let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    // It waits a second for its block.
    let body = call(1, "eth_getBlockByNumber", json!(["0x9", false])).to_string();
    let (start, mut reply) = (Instant::now(), String::new());
    stream
        .write_all(post(&format!("content-length: {}", body.len()), &body).as_bytes())
        .await
        .unwrap();
    timeout(PATIENT, stream.read_to_string(&mut reply)).await.unwrap().unwrap();
    assert_eq!(statuses(&reply), ["200"]);
    assert!(start.elapsed() >= Duration::from_millis(1_700));
}

#[tokio::test]
async fn an_idle_timeout_of_zero_or_of_ages_means_never() {
    for idle_timeout in [Duration::ZERO, Duration::MAX] {
        let cluster = Cluster::with(1, Limits { idle_timeout, ..Limits::default() }).await;
        let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        let request = plain().replace("HTTP/1.1", "HTTP/1.1\r\nconnection: close");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        timeout(PATIENT, stream.read_to_string(&mut reply)).await.unwrap().unwrap();
        assert_eq!(statuses(&reply), ["200"]);
    }
}

#[tokio::test]
async fn a_client_that_asks_first_is_told_to_send_its_body() {
    let cluster = Cluster::start(1).await;
    let request =
        plain().replace("HTTP/1.1", "HTTP/1.1\r\nexpect: 100-continue\r\nconnection: close");
    let (head, body) = request.split_at(request.find('{').unwrap());
    let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    let (mut interim, mut reply) = ([0; 25], String::new());
    stream.read_exact(&mut interim).await.unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream.write_all(body.as_bytes()).await.unwrap();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.ends_with(CHAIN_ID), "{reply}");
}

#[tokio::test]
async fn a_refused_head_request_gets_no_body_that_would_pass_for_the_next_reply() {
    let cluster = Cluster::start(1).await;
    let large = post("content-length: 6000000", &" ".repeat(6_000_000)).replace("POST", "HEAD");
    let reply = talk(&cluster.nodes[0], &(large + &plain()), 1 << 20).await;
    assert_eq!(statuses(&reply), ["413", "200"]);
    assert!(reply.contains("\r\n\r\nHTTP/1.1 200"), "{reply}");
}

#[tokio::test]
async fn the_last_reply_arrives_though_the_client_sent_on() {
    let cluster = Cluster::start(1).await;
    let last = plain().replace("HTTP/1.1", "HTTP/1.1\r\nconnection: close");
    let reply = talk(&cluster.nodes[0], &(last + &plain().repeat(100_000)), 1 << 20).await;
    assert_eq!(statuses(&reply), ["200"]);
    assert!(reply.ends_with(CHAIN_ID), "{reply}");
}

#[tokio::test]
async fn a_request_that_stops_in_its_head_or_its_body_is_told_so() {
    let cluster = Cluster::start(1).await;
    let request = plain();
    let stall = async |bytes: usize| {
        let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
        stream.write_all(&request.as_bytes()[..bytes]).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert_eq!(statuses(&reply), ["408"]);
    };
    tokio::join!(stall(20), stall(request.len() - 1));
}

#[tokio::test]
async fn a_payment_is_dated_by_its_head_however_late_its_body_comes() {
    let cluster = Cluster::start(1).await;
    let body =
        call(1, "eth_sendRawTransaction", json!([hex(Wallet::new(0).register(1, 1))])).to_string();
    let head = post(&format!("expect: 100-continue\r\ncontent-length: {}", body.len()), "");
    let mut stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_u8().await.unwrap();
    let begun = Instant::now();
    stream.write_all(body.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(cluster.script().last_arrival.unwrap() < begun);
}

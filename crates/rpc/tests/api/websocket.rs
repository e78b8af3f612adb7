//! Calls over WebSocket: framing, closing, and clients that do not read.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{hex, keccak256};
use forewarn_ledger::testing::Wallet;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::frame::{CloseFrame, Frame};
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async};

use crate::cluster::{Cluster, Node, PATIENT, assert_error, call, eventually, hex};

pub struct Client(pub WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Client {
    pub async fn connect(node: &Node) -> Self {
        Self(connect_async(format!("ws://{}", node.address)).await.unwrap().0)
    }

    pub async fn message(&mut self) -> Message {
        loop {
            let message = timeout(PATIENT, self.0.next()).await.unwrap().unwrap().unwrap();
            if !message.is_ping() {
                return message;
            }
        }
    }

    pub async fn next(&mut self) -> Value {
        serde_json::from_slice(&self.message().await.into_data()).unwrap()
    }

    pub async fn ask(&mut self, method: &str, params: Value) -> Value {
        self.0.send(Message::text(call(1, method, params).to_string())).await.unwrap();
        let reply = self.next().await;
        reply.get("result").or(reply.get("error")).expect("a reply comes first").clone()
    }

    pub async fn close_code(&mut self) -> CloseCode {
        let Message::Close(Some(frame)) = self.message().await else { panic!("not closed") };
        frame.code
    }
}

#[tokio::test]
async fn a_recovering_node_takes_no_websocket_on_which_a_library_would_repeat_its_payments() {
    let cluster = Cluster::start(1).await;
    cluster.script().recovering = true;
    let refusal = connect_async(format!("ws://{}", cluster.nodes[0].address)).await.err();
    assert!(matches!(refusal, Some(Error::Http(response)) if response.status() == 503));
    cluster.script().recovering = false;
    Client::connect(&cluster.nodes[0]).await;
}

#[tokio::test]
async fn a_client_that_pings_and_never_reads_is_no_longer_read() {
    let cluster = Cluster::start(1).await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let ping = Message::Ping(vec![0; 125].into());
    // Several times what the sockets' buffers hold.
    for _ in 0..(128 << 20) / 125 {
        if timeout(Duration::from_secs(1), client.0.feed(ping.clone())).await.is_err() {
            return;
        }
    }
    panic!("the node keeps a pong for every ping");
}

#[tokio::test]
async fn a_client_that_is_still_sending_hears_why_it_is_closed() {
    let cluster = Cluster::start(1).await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    client.0.send(Message::text(" ".repeat(16 << 20))).await.unwrap();
    assert_eq!(client.close_code().await, CloseCode::Size);
}

#[tokio::test]
async fn a_stop_delivers_every_reply_to_a_client_that_keeps_sending() {
    let mut cluster = Cluster::start(1).await;
    let barrier = Arc::new(Barrier::new(2));
    cluster.script().barrier = Some(barrier.clone());
    let mut client = Client::connect(&cluster.nodes[0]).await;
    // Returns 256 KiB, so that the reply is more than the client's socket takes unread.
    let code = json!({hex([0; 20]): {"code": "0x620400005ff3"}});
    let batch = json!([
        call(0, "eth_call", json!([{"to": hex([0; 20])}, "latest", code])),
        call(1, "eth_sendRawTransactionSync", json!([hex(Wallet::new(0).register(1, 1))])),
    ]);
    client.0.send(Message::text(batch.to_string())).await.unwrap();
    while cluster.script().last_timeout.is_none() {
        sleep(Duration::from_millis(5)).await;
    }

    let server = cluster.nodes[0].stop();
    sleep(Duration::from_millis(400)).await;
    client.0.send(Message::Pong(Default::default())).await.unwrap();
    barrier.wait().await;
    sleep(Duration::from_millis(200)).await;
    assert_eq!(client.next().await[1]["result"]["status"], "0x1");
    assert_eq!(client.close_code().await, CloseCode::Away);
    drop(client);
    server.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_socket_that_a_stop_has_yet_to_close_turns_new_calls_away() {
    let mut cluster = Cluster::start(1).await;
    let gate = Arc::new(Barrier::new(2));
    cluster.script().gate = Some(gate.clone());
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let waiting =
        call(7, "eth_sendRawTransactionSync", json!([hex(Wallet::new(0).register(1, 1))]));
    client.0.send(Message::text(waiting.to_string())).await.unwrap();
    eventually(async || cluster.script().last_timeout.is_some()).await;

    let server = cluster.nodes[0].stop();
    let refusal = loop {
        let answer = timeout(PATIENT, client.ask("eth_blockNumber", json!([]))).await;
        match answer.expect("the socket is still read") {
            Value::String(_) => sleep(Duration::from_millis(20)).await,
            refusal => break refusal,
        }
    };
    assert_error(&refusal, -32002, "closing this connection");
    let late = json!([hex(Wallet::new(1).register(2, 1))]);
    assert_error(&client.ask("eth_sendRawTransactionSync", late).await, 5, "did not take");
    gate.wait().await;
    assert_eq!(client.next().await["result"]["status"], "0x1");
    assert_eq!(client.close_code().await, CloseCode::Away);
    drop(client);
    server.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_message_may_come_in_fragments_with_pings_between() {
    let cluster = Cluster::start(1).await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let data: Vec<u8> = (0..700_000u32).map(|at| (at % 251) as u8).collect();
    let text = call(1, "web3_sha3", json!([hex(&data)])).to_string();
    // Each of the three ways to write a length, and one that is no multiple of the mask's.
    let ends = [0, 0, 3, 1_004, 100_005, text.len()];
    for (at, range) in ends.windows(2).enumerate() {
        let kind = OpCode::Data(if at == 0 { Data::Text } else { Data::Continue });
        let part = text.as_bytes()[range[0]..range[1]].to_vec();
        client.0.send(Message::Ping(vec![at as u8].into())).await.unwrap();
        assert_eq!(client.message().await, Message::Pong(vec![at as u8].into()));
        let frame = Frame::message(part, kind, range[1] == text.len());
        client.0.send(Message::Frame(frame)).await.unwrap();
    }
    assert_eq!(client.next().await["result"], json!(keccak256(data)));
    client.0.close(None).await.unwrap();
    assert_eq!(client.close_code().await, CloseCode::Normal);
}

#[tokio::test]
async fn a_frame_that_breaks_the_protocol_closes_the_socket() {
    let cluster = Cluster::start(1).await;
    for (bytes, code) in [
        (&hex!("8100")[..], CloseCode::Protocol),
        (&hex!("c180 00000000"), CloseCode::Protocol),
        (&hex!("8380 00000000"), CloseCode::Protocol),
        (&hex!("8080 00000000"), CloseCode::Protocol),
        (&hex!("0180 00000000 8180 00000000"), CloseCode::Protocol),
        (&hex!("0980 00000000"), CloseCode::Protocol),
        (&hex!("89fe 007e 00000000"), CloseCode::Protocol),
        (&hex!("8181 00000000 ff"), CloseCode::Invalid),
        (&hex!("0181 00000000 22 8081 00000000 c3"), CloseCode::Invalid),
        (&hex!("8881 00000000 03"), CloseCode::Protocol),
        (&hex!("8882 00000000 03ed"), CloseCode::Protocol),
        (&hex!("8882 00000000 03e7"), CloseCode::Protocol),
        (&hex!("8883 00000000 03e8ff"), CloseCode::Invalid),
        (&hex!("0181 00000000 20 80ff ffffffffffffffff 00000000"), CloseCode::Size),
    ] {
        let mut client = Client::connect(&cluster.nodes[0]).await;
        client.0.get_mut().write_all(bytes).await.unwrap();
        assert_eq!(client.close_code().await, code, "{}", hex(bytes));
    }
}

#[tokio::test]
async fn a_character_may_span_fragments_and_a_close_is_echoed() {
    let cluster = Cluster::start(1).await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let frames = hex!("0182 00000000 22c3 8082 00000000 a922 8281 00000000 ff");
    client.0.get_mut().write_all(&frames).await.unwrap();
    let mut codes =
        [client.next().await, client.next().await].map(|it| it["error"]["code"].as_i64());
    codes.sort();
    assert_eq!(codes, [Some(-32700), Some(-32600)]);
    client.0.close(Some(CloseFrame { code: 4000.into(), reason: "é".into() })).await.unwrap();
    assert_eq!(client.close_code().await, 4000.into());
}

#[tokio::test]
async fn a_handshake_of_another_version_or_with_a_bad_key_is_told_what_is_spoken() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    for (key, version) in
        [("dGhlIHNhbXBsZSBub25jZQ==", "8"), ("a", "13"), ("dGhlIHNhbXBsZSBub25jZ!==", "13")]
    {
        let request = (node.http.get(node.url("/")))
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-key", key)
            .header("sec-websocket-version", version);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 400, "{key}");
        assert_eq!(response.headers()["sec-websocket-version"], "13");
    }
}

#[tokio::test]
async fn a_client_that_reads_no_replies_holds_up_nobody_elses_calls() {
    let cluster = Cluster::start(1).await;
    let (node, nobody) = (&cluster.nodes[0], hex([0; 20]));
    let mut stalled = Client::connect(node).await;
    // Returns 256 KiB, a hundred times: more results than a pool lets wait.
    let params = json!([{"to": nobody}, "latest", {&nobody: {"code": "0x620400005ff3"}}]);
    for id in 0..100 {
        let message = Message::text(call(id, "eth_call", params.clone()).to_string());
        stalled.0.feed(message).await.unwrap();
    }
    stalled.0.flush().await.unwrap();
    let first = stalled.next().await;
    assert_eq!(node.ask("eth_call", params).await, first["result"]);
    for _ in 1..100 {
        assert_eq!(stalled.next().await["result"], first["result"]);
    }
}

#[tokio::test]
async fn a_payment_is_dated_by_its_first_frame() {
    let cluster = Cluster::start(1).await;
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let body =
        call(1, "eth_sendRawTransaction", json!([hex(Wallet::new(0).register(1, 1))])).to_string();
    let frame =
        |text, kind, is_last| Message::Frame(Frame::message(text, OpCode::Data(kind), is_last));
    client.0.send(frame(body, Data::Text, false)).await.unwrap();
    client.0.send(Message::Ping("".into())).await.unwrap();
    assert!(client.message().await.is_pong());
    let begun = std::time::Instant::now();
    client.0.send(frame(" ".into(), Data::Continue, true)).await.unwrap();
    assert!(client.next().await["result"].is_string());
    assert!(cluster.script().last_arrival.unwrap() < begun);
}

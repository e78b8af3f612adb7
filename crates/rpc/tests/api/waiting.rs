//! Payments that wait for a verdict hold up nothing behind them, and outlive their connection.

use std::sync::Arc;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::SubmitError;
use forewarn_types::Refusal;
use futures::SinkExt;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Barrier;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use crate::cluster::{Cluster, PATIENT, call, eventually, hex};
use crate::websocket::Client;

/// The nonces that a sender may have undecided.
const WINDOW: usize = 16_384;

fn send(id: usize, raw: &[u8]) -> String {
    call(id, "eth_sendRawTransactionSync", json!([hex(raw)])).to_string()
}

fn post(body: &str) -> String {
    format!("POST / HTTP/1.1\r\nhost: n\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// No submission has its verdict until so many wait, as when the first nonce comes last.
async fn waiting_for(submissions: usize) -> (Cluster, Arc<Barrier>) {
    let (cluster, gate) = (Cluster::start(1).await, Arc::new(Barrier::new(submissions)));
    cluster.script().gate = Some(gate.clone());
    (cluster, gate)
}

async fn responses(mut stream: TcpStream, requests: String) -> Vec<Value> {
    let ((mut input, mut output), mut text) = (stream.split(), String::new());
    let write = async { output.write_all(requests.as_bytes()).await.and(output.shutdown().await) };
    let both = async { tokio::try_join!(write, input.read_to_string(&mut text)) };
    timeout(PATIENT, both).await.unwrap().unwrap();
    let bodies = text.split("HTTP/1.1 200").skip(1).map(|it| it.split_once("\r\n\r\n").unwrap().1);
    bodies.map(|body| serde_json::from_str(body).unwrap()).collect()
}

#[tokio::test]
async fn a_websocket_is_read_on_behind_a_whole_window_of_waiting_payments() {
    let (cluster, _) = waiting_for(WINDOW).await;
    cluster.script().verdict = Some(SubmitError::Refused(Refusal::Overloaded));
    let mut client = Client::connect(&cluster.nodes[0]).await;
    let feed = async {
        for id in 0..WINDOW {
            client.0.feed(Message::text(send(id, &[7; 200]))).await.unwrap();
        }
        client.0.flush().await.unwrap();
    };
    timeout(PATIENT, feed).await.unwrap();
    let mut ids = Vec::new();
    for _ in 0..WINDOW {
        ids.push(client.next().await["id"].as_u64().unwrap() as usize);
    }
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..WINDOW));
}

#[tokio::test]
async fn pipelined_payments_run_together_and_are_answered_in_turn() {
    let (cluster, _) = waiting_for(WINDOW).await;
    cluster.script().verdict = Some(SubmitError::Refused(Refusal::Overloaded));
    let stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    let requests = (0..WINDOW).map(|id| post(&send(id, &[7; 200]))).collect();
    let replies = responses(stream, requests).await;
    assert!(replies.iter().map(|it| it["id"].as_u64().unwrap() as usize).eq(0..WINDOW));
}

#[tokio::test]
async fn a_pipelined_read_sees_the_payment_before_it_and_holds_up_none_behind() {
    let (cluster, _) = waiting_for(2).await;
    let [first, second] = [0, 1].map(|key| Wallet::new(key).register(1, 1));
    let hash = alloy_primitives::keccak256(&first);
    let read = call(1, "eth_getTransactionReceipt", json!([hash])).to_string();
    let requests = [send(0, &first), read, send(2, &second)].map(|body| post(&body)).concat();
    let stream = TcpStream::connect(cluster.nodes[0].address).await.unwrap();
    let replies = responses(stream, requests).await;
    assert_eq!(replies[1]["result"], replies[0]["result"]);
    assert_eq!([0, 2].map(|at| &replies[at]["result"]["status"]), ["0x1"; 2]);
}

#[tokio::test]
async fn payments_that_were_read_are_made_however_their_connection_ends() {
    const PAYMENTS: usize = 4;
    for ending in ["close frame", "bad frame", "hang-up", "HTTP hang-up"] {
        let (cluster, gate) = waiting_for(PAYMENTS + 1).await;
        let node = &cluster.nodes[0];
        let calls = (0..PAYMENTS).map(|id| send(id, &Wallet::new(id as _).register(1, 1)));
        let mut client = Client::connect(node).await;
        if ending == "HTTP hang-up" {
            let mut stream = TcpStream::connect(node.address).await.unwrap();
            let requests: String = calls.map(|body| post(&body)).collect();
            stream.write_all(requests.as_bytes()).await.unwrap();
        } else {
            for call in calls {
                client.0.feed(Message::text(call)).await.unwrap();
            }
            client.0.flush().await.unwrap();
            match ending {
                "close frame" => client.0.close(None).await.unwrap(),
                "bad frame" => client.0.get_mut().write_all(&[0x81, 0]).await.unwrap(),
                _ => client.0.get_mut().shutdown().await.unwrap(),
            }
        }
        // Long enough for the node to see the end before any verdict.
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        timeout(PATIENT, gate.wait()).await.expect(ending);
        eventually(async || node.ask("eth_blockNumber", json!([])).await == "0x4").await;
        if ending == "bad frame" {
            for _ in 0..PAYMENTS {
                assert_eq!(client.next().await["result"]["status"], "0x1");
            }
            assert_eq!(client.close_code().await, CloseCode::Protocol);
        }
    }
}

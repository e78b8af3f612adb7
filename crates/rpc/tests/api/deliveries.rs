//! What becomes of a poll's changes when its client closes, resets or falls silent.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use futures::SinkExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Barrier;
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::Message;

use crate::cluster::{Cluster, Node, assert_error, call, eventually, hex};
use crate::logs::values;
use crate::polls::{CHANGES, poll};
use crate::websocket::Client;

#[tokio::test]
async fn a_poll_whose_client_has_closed_its_websocket_and_gone_takes_nothing() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let mut client = Client::connect(&cluster.nodes[1]).await;
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let before = cluster.script().messages;
    // One write, so the node reads the two together.
    client.0.feed(Message::text(call(1, CHANGES, id.clone()).to_string())).await.unwrap();
    client.0.send(Message::Close(None)).await.unwrap();
    drop(client);
    // Two questions to the filter's node, and their answers.
    eventually(async || cluster.script().messages >= before + 4).await;
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
}

/// Polls on a WebSocket that sends no more, with a closing frame and without. Returns each filter's next answer.
async fn poll_after_half_closed_polls() -> Vec<Result<Value, Value>> {
    let (cluster, mut wallet, mut answers) = (Cluster::start(2).await, Wallet::new(0), Vec::new());
    for (value, says_so) in [(1, false), (2, true)] {
        let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
        let mut client = Client::connect(&cluster.nodes[1]).await;
        cluster.commit([wallet.register(0, value)]);
        // The poll waits until the client has closed.
        cluster.script().leaderless = true;
        client.0.send(Message::text(call(1, CHANGES, id.clone()).to_string())).await.unwrap();
        if says_so {
            client.0.send(Message::Close(None)).await.unwrap();
        }
        let (stream, mut frames) = (client.0.get_mut(), Vec::new());
        stream.shutdown().await.unwrap();
        cluster.script().leaderless = false;
        stream.read_to_end(&mut frames).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&frames).matches("logIndex").count(), 1);
        answers.push(poll(&cluster.nodes[0], &id).await);
    }
    answers
}

#[tokio::test]
async fn a_poll_on_a_websocket_whose_client_only_sends_no_more_gets_its_changes_and_ends_the_filter()
 {
    // A proxy acknowledges as much for a client that has left the network.
    for answer in poll_after_half_closed_polls().await {
        assert_error(&answer.unwrap_err(), -32000, "filter not found");
    }
}

#[tokio::test]
async fn a_poll_that_is_read_on_a_closing_websocket_is_not_given_again() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let mut client = Client::connect(&cluster.nodes[1]).await;
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let gate = Arc::new(Barrier::new(2));
    cluster.script().barrier = Some(gate.clone());
    let raw = hex(Wallet::new(1).pay(Wallet::new(0).address, 1));
    for call in [call(1, "eth_sendRawTransaction", json!([raw])), call(2, CHANGES, id.clone())] {
        client.0.feed(Message::text(call.to_string())).await.unwrap();
    }
    client.0.send(Message::Close(None)).await.unwrap();
    assert_eq!(values(&client.next().await["result"]), [1]);
    drop(client);
    // The payment's reply draws a reset.
    gate.wait().await;
    assert_eq!(poll(&cluster.nodes[0], &id).await, Ok(json!([])));
}

fn post(body: &Value) -> String {
    let body = body.to_string();
    format!("POST / HTTP/1.1\r\nhost: n\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

#[tokio::test]
async fn a_poll_takes_nothing_if_its_client_has_gone_after_sending_more() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let before = cluster.script().messages;
    // The node reads no further than the last request, and so does not come to the end of its input.
    let request = post(&call(1, CHANGES, id.clone())).replace("host", "connection: close\r\nhost");
    let mut stream = std::net::TcpStream::connect(cluster.nodes[1].address).unwrap();
    std::io::Write::write_all(&mut stream, (request + "\r\n").as_bytes()).unwrap();
    drop(stream);
    // Two questions to the filter's node, and their answers.
    eventually(async || cluster.script().messages >= before + 4).await;
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
}

/// Polls with one more header, reads the changes, and resets the connection in place of an acknowledgement.
async fn poll_and_reset(node: &Node, id: &Value, header: &str) {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    stream.set_quickack(false).unwrap();
    stream.set_zero_linger().unwrap();
    let request = post(&call(1, CHANGES, id.clone())).replace("host", &format!("{header}\r\nhost"));
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = Vec::new();
    while !reply.ends_with(b"}]}") {
        assert_ne!(stream.read_buf(&mut reply).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn a_poll_that_a_proxy_has_read_is_settled_by_a_reset_in_place_of_its_acknowledgement() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let id = json!([node.ask("eth_newFilter", json!([{}])).await]);
    let names = ["Forewarn-Request", "Forwarded", "Via", "X-Forwarded-For", "X-Real-IP"];
    for (value, name) in (0..).zip(names) {
        cluster.commit([wallet.register(0, value)]);
        poll_and_reset(node, &id, &format!("{name}: a")).await;
        assert_eq!(poll(node, &id).await, Ok(json!([])), "{name}");
    }
}

/// The node gets the same packets as for a client that has read the reply.
#[tokio::test]
#[should_panic(expected = "known bug proxy-drops-a-reply")]
async fn a_poll_whose_reply_a_proxy_has_dropped_loses_nothing_in_silence() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    poll_and_reset(node, &id, "Via: a").await;
    assert_ne!(poll(node, &id).await, Ok(json!([])), "known bug proxy-drops-a-reply");
}

#[tokio::test]
async fn a_poll_that_a_client_has_read_is_not_given_again_after_a_reset() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    poll_and_reset(node, &id, "accept: */*").await;
    match poll(node, &id).await {
        Ok(changes) => assert_eq!(changes, json!([])),
        Err(error) => assert_error(&error, -32000, "filter not found"),
    }
}

/// Makes a filter, and polls 15 changes through node 1. The reply fits in the node's buffer and not in
/// the client's, so it is as if the link were cut.
async fn poll_and_read_nothing(cluster: &Cluster) -> (Value, TcpStream) {
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let mut wallet = Wallet::new(0);
    cluster.commit((0..15).map(|value| wallet.register(0, value)));
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    let mut stream = socket.connect(cluster.nodes[1].address).await.unwrap();
    stream.write_all(post(&call(1, CHANGES, id.clone())).as_bytes()).await.unwrap();
    stream.readable().await.unwrap();
    (id, stream)
}

#[tokio::test]
async fn a_filter_ends_if_its_changes_are_written_and_never_acknowledged() {
    let cluster = Cluster::start(2).await;
    let (id, _silent) = poll_and_read_nothing(&cluster).await;
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_poll_takes_nothing_if_its_client_is_killed_part_way_through_the_reply() {
    let cluster = Cluster::start(2).await;
    let (id, stream) = poll_and_read_nothing(&cluster).await;
    // With bytes unread, this resets the connection.
    drop(stream);
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), Vec::from_iter(0..15));
}

/// Polls through node 1, from a machine that gets nothing more, and resets the connection after `wait`.
#[expect(unsafe_code)]
async fn poll_and_reset_unheard(cluster: &Cluster, id: &Value, wait: Duration) {
    let (stream, gate) = poll_in_a_waiting_batch(cluster, id).await;
    let mut drop_all = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let program = libc::sock_fprog { len: 1, filter: &raw mut drop_all };
    let (value, bytes) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: the socket is open, and the program outlives the call.
    let failed = unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, bytes)
    };
    assert_eq!(failed, 0);
    gate.wait().await;
    // Two steps, so that the node, whose timers are this runtime's, has written before the wait.
    sleep(Duration::from_millis(20)).await;
    sleep(wait).await;
    stream.set_zero_linger().unwrap();
}

#[tokio::test]
async fn a_filter_ends_if_a_reset_comes_long_after_its_unacknowledged_changes() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    poll_and_reset_unheard(&cluster, &id, Duration::from_secs(2)).await;
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_poll_loses_nothing_if_its_client_aborts_while_the_reply_is_on_its_way() {
    // A round that a busy machine holds up does not show it.
    let mut polls = Vec::new();
    for _ in 0..10 {
        let cluster = Cluster::start(2).await;
        let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
        cluster.commit([Wallet::new(0).register(0, 1)]);
        poll_and_reset_unheard(&cluster, &id, Duration::ZERO).await;
        // The node meets the reset before the next round's start holds it up.
        sleep(Duration::from_millis(20)).await;
        polls.push(async move { poll(&cluster.nodes[0], &id).await });
    }
    for answer in join_all(polls).await {
        match answer {
            Ok(changes) => assert_eq!(values(&changes), [1]),
            Err(error) => assert_error(&error, -32000, "filter not found"),
        }
    }
}

/// Polls through node 1, in a batch whose payment then waits at the returned gate.
async fn poll_in_a_waiting_batch(cluster: &Cluster, id: &Value) -> (TcpStream, Arc<Barrier>) {
    let gate = Arc::new(Barrier::new(2));
    cluster.script().barrier = Some(gate.clone());
    let raw = hex(Wallet::new(1).pay(Wallet::new(0).address, 1));
    let body =
        json!([call(1, CHANGES, id.clone()), call(2, "eth_sendRawTransaction", json!([raw]))]);
    let mut stream = TcpStream::connect(cluster.nodes[1].address).await.unwrap();
    let before = cluster.script().messages;
    stream.write_all(post(&body).as_bytes()).await.unwrap();
    // Two questions to the filter's node, and their answers.
    eventually(async || cluster.script().messages >= before + 4).await;
    (stream, gate)
}

#[tokio::test]
async fn changes_that_could_not_be_written_come_with_the_next_poll() {
    let cluster = Cluster::start(2).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let (stream, gate) = poll_in_a_waiting_batch(&cluster, &id).await;
    stream.set_zero_linger().unwrap();
    drop(stream);
    assert_error(&cluster.nodes[0].error(CHANGES, id.clone()).await, -32005, "poll again");
    gate.wait().await;
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
}

#[tokio::test]
async fn a_filter_ends_if_a_node_falls_silent_while_it_has_changes_to_write() {
    let cluster = Cluster::start(2).await;
    cluster.script().replicas = vec![0];
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let _waiting = poll_in_a_waiting_batch(&cluster, &id).await;
    cluster.script().muted = Some(1);
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_poll_whose_client_has_gone_takes_nothing_and_one_that_only_sends_no_more_does() {
    let cluster = Cluster::start(2).await;
    let (node, mut wallet) = (&cluster.nodes[1], Wallet::new(0));
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    let body = call(1, CHANGES, id.clone()).to_string();
    for (value, more, is_gone) in
        [(1, "", true), (2, "connection: close\r\n", true), (3, "", false)]
    {
        cluster.commit([wallet.register(0, value)]);
        let (length, before) = (body.len(), cluster.script().messages);
        let request =
            format!("POST / HTTP/1.1\r\nhost: n\r\n{more}content-length: {length}\r\n\r\n{body}");
        // Blocking, so the node is as if paused until the client has closed.
        let mut stream = std::net::TcpStream::connect(node.address).unwrap();
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        if is_gone {
            drop(stream);
            // Two questions to the filter's node, and their answers.
            eventually(async || cluster.script().messages >= before + 4).await;
        } else {
            stream.set_nonblocking(true).unwrap();
            let mut reply = String::new();
            TcpStream::from_std(stream).unwrap().read_to_string(&mut reply).await.unwrap();
            assert!(reply.contains("logIndex"), "{reply}");
        }
        let expected = Vec::from_iter(is_gone.then_some(value));
        assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), expected);
    }
}

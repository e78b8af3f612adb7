//! Polled filters, when nodes, links and connections fail.

use std::future::pending;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use futures::SinkExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Barrier;
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::Message;

use crate::balancer::balanced;
use crate::cluster::{Cluster, Node, assert_error, call, eventually, hex};
use crate::logs::values;
use crate::websocket::Client;

const CHANGES: &str = "eth_getFilterChanges";

/// The first answer that does not say to poll again.
async fn poll(node: &Node, id: &Value) -> Result<Value, Value> {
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
    assert_eq!(values(&nodes[0].ask("eth_getFilterLogs", id.clone()).await), [7]);
    assert_eq!(values(&nodes[0].ask(CHANGES, id.clone()).await), [7]);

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
#[should_panic(expected = "known bug P-half-closed")]
async fn a_filter_goes_on_after_a_poll_on_a_websocket_whose_client_only_sends_no_more() {
    let answers = poll_after_half_closed_polls().await;
    assert_eq!(answers, [Ok(json!([])), Ok(json!([]))], "known bug P-half-closed");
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

#[tokio::test]
async fn a_poll_that_is_read_is_not_given_again_though_a_reset_comes_in_place_of_its_acknowledgement()
 {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let id = json!([node.ask("eth_newFilter", json!([{}])).await]);
    for value in 0..5 {
        cluster.commit([wallet.register(0, value)]);
        let mut stream = TcpStream::connect(node.address).await.unwrap();
        stream.set_quickack(false).unwrap();
        stream.set_zero_linger().unwrap();
        stream.write_all(post(&call(1, CHANGES, id.clone())).as_bytes()).await.unwrap();
        let mut reply = Vec::new();
        while !reply.ends_with(b"}]}") {
            assert_ne!(stream.read_buf(&mut reply).await.unwrap(), 0);
        }
        drop(stream);
        assert_eq!(poll(node, &id).await, Ok(json!([])));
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
#[should_panic(expected = "known bug W-reset")]
async fn a_poll_loses_nothing_if_its_client_aborts_while_the_reply_is_on_its_way() {
    // A round that a busy machine holds up does not show it.
    for _ in 0..10 {
        let cluster = Cluster::start(2).await;
        let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
        cluster.commit([Wallet::new(0).register(0, 1)]);
        poll_and_reset_unheard(&cluster, &id, Duration::ZERO).await;
        if let Ok(changes) = poll(&cluster.nodes[0], &id).await {
            assert_eq!(values(&changes), [1], "known bug W-reset");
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

#[tokio::test]
async fn no_poll_returns_more_than_viem_reads_however_large_a_block_is() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let logs = json!([node.ask("eth_newFilter", json!([{}])).await]);
    let whole = json!([node.ask("eth_newPendingTransactionFilter", json!([true])).await]);
    // Each has 49 KB of input, and logs 128 KiB.
    let mut code = alloy_primitives::hex!("620200005fa000").to_vec();
    code.resize(49_000, 0);
    let block = cluster.commit((0..120).map(|_| wallet.sign(None.into(), U256::ZERO, &code)));
    let last = cluster.commit([wallet.register(0, 1)]);
    let hashes = Vec::from_iter(
        block.transactions.iter().chain(&last.transactions).map(|it| json!(it.hash)),
    );
    for (id, field) in [(logs, "transactionHash"), (whole, "hash")] {
        let mut seen = Vec::new();
        while let Value::Array(page) = node.ask(CHANGES, id.clone()).await
            && !page.is_empty()
        {
            assert!(json!(page).to_string().len() < 10 << 20, "{field}");
            seen.extend(page.iter().map(|change| change[field].clone()));
        }
        assert_eq!(seen, hashes);
    }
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
async fn a_filter_goes_on_while_its_restarted_node_keeps_its_own_clients_waiting() {
    let (mut cluster, mut wallet) = (Cluster::start(2).await, Wallet::new(0));
    let id = json!([cluster.nodes[1].ask("eth_newFilter", json!([{}])).await]);
    // The second stop comes before it has opened.
    for value in [1, 2] {
        cluster.nodes[1].stop().await.unwrap().unwrap();
        cluster.script().only_recovering = Some(1);
        cluster.nodes[1] = cluster.run(1, Limits::default(), pending()).await;
        cluster.commit([wallet.register(0, value)]);
        assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [value]);
        assert_eq!(poll(&cluster.nodes[0], &id).await, Ok(json!([])));
    }
}

#[tokio::test]
async fn filters_that_no_other_node_has_vouched_for_neither_move_nor_pass_to_the_next_run() {
    let mut cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    for (is_cut_off, code, words) in [(true, -32005, "poll again"), (false, -32000, "not found")] {
        cluster.nodes[0].stop().await.unwrap().unwrap();
        cluster.script().partitioned = is_cut_off;
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_error(&cluster.nodes[0].error(CHANGES, id.clone()).await, code, words);
    }
}

#[tokio::test]
async fn a_filter_outlasts_a_restart_however_slow_the_other_nodes_disks_are() {
    let mut cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    cluster.script().sync_time = Duration::from_secs(2);
    cluster.nodes[0].stop().await.unwrap().unwrap();
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_eq!(values(&poll(&cluster.nodes[1], &id).await.unwrap()), [1]);
}

/// Stops node 0, and returns the file of its filters.
async fn stop_keeper(cluster: &mut Cluster) -> Vec<u8> {
    cluster.nodes[0].stop().await.unwrap().unwrap();
    cluster.script().left_filters.clone().unwrap()
}

#[tokio::test]
async fn two_runs_do_not_take_the_same_filters_whomever_they_take_for_members() {
    let mut cluster = Cluster::start(5).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    cluster.commit([Wallet::new(0).register(0, 1)]);
    let left = stop_keeper(&mut cluster).await;
    cluster.script().removed = vec![3, 4];
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_eq!(values(&poll(&cluster.nodes[0], &id).await.unwrap()), [1]);
    stop_keeper(&mut cluster).await;
    cluster.script().left_filters = Some(left);
    cluster.script().removed = vec![1, 2];
    cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
    assert_error(&poll(&cluster.nodes[0], &id).await.unwrap_err(), -32000, "filter not found");
}

#[tokio::test]
async fn a_filter_outlasts_a_stop_for_as_long_as_it_would_wait_for_a_poll() {
    let mut cluster = Cluster::start(3).await;
    let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
    for (stopped_ms, expected) in [(240_000, Ok(json!([]))), (300_000, Err(json!(-32000)))] {
        let mut left: Value = serde_json::from_slice(&stop_keeper(&mut cluster).await).unwrap();
        left["left_ms"] = json!(left["left_ms"].as_u64().unwrap() - stopped_ms);
        cluster.script().left_filters = Some(left.to_string().into());
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_eq!(
            poll(&cluster.nodes[0], &id).await.map_err(|mut it| it["code"].take()),
            expected
        );
    }
}

/// Commits `count` transactions, each of which logs 128 KiB. Returns their hashes.
fn log_much(cluster: &Cluster, wallet: &mut Wallet, count: usize) -> Vec<Value> {
    let code = alloy_primitives::hex!("620200005fa000");
    let block = cluster.commit((0..count).map(|_| wallet.sign(None.into(), U256::ZERO, &code)));
    block.transactions.iter().map(|it| json!(it.hash)).collect()
}

#[tokio::test]
async fn the_polls_of_a_batch_keep_its_reply_within_what_viem_reads() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let node = &cluster.nodes[0];
    log_much(&cluster, &mut wallet, 16);
    let mut calls = Vec::new();
    for at in 0..3 {
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await])));
    }
    calls.push(call(3, "eth_getLogs", json!([{"fromBlock": "0x1", "toBlock": "0x1"}])));
    let (hashes, mut seen) = (log_much(&cluster, &mut wallet, 25), [(); 3].map(|()| Vec::new()));
    for _ in 0..20 {
        let replies = node.exchange(json!(calls)).await;
        assert!(replies.to_string().len() < 10 << 20, "the reply is too large");
        assert_eq!(replies[3]["result"].as_array().unwrap().len(), 16);
        for (at, seen) in seen.iter_mut().enumerate() {
            match replies[at]["result"].as_array() {
                Some(page) => seen.extend(page.iter().map(|it| it["transactionHash"].clone())),
                None => assert_error(&replies[at]["error"], -32005, "poll again"),
            }
        }
        if seen.iter().all(|seen| seen.len() >= hashes.len()) {
            break;
        }
    }
    assert_eq!(seen, [(); 3].map(|()| hashes.clone()));
}

#[tokio::test]
async fn a_poll_takes_nothing_beside_a_read_that_viem_would_drop() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = json!([node.ask("eth_newBlockFilter", json!([])).await]);
    log_much(&cluster, &mut Wallet::new(0), 42);
    let calls = json!([call(0, CHANGES, id.clone()), call(1, "eth_getLogs", json!([{}]))]);
    let replies = node.exchange(calls).await;
    assert_eq!(replies[1]["result"].as_array().unwrap().len(), 42);
    assert_error(&replies[0]["error"], -32005, "poll again");
    assert_eq!(poll(node, &id).await.unwrap().as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_busy_filter_has_the_room_that_the_idle_ones_of_its_batch_leave() {
    let cluster = Cluster::start(1).await;
    let (node, mut calls) = (&cluster.nodes[0], Vec::new());
    for at in 0..100 {
        let filter = if at == 50 { json!([{}]) } else { json!([{"fromBlock": "0xffff"}]) };
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", filter).await])));
    }
    log_much(&cluster, &mut Wallet::new(0), 25);
    assert_eq!(node.exchange(json!(calls)).await[50]["result"].as_array().unwrap().len(), 25);
}

#[tokio::test]
async fn a_filter_outlasts_the_removal_of_half_its_witnesses_and_ends_at_once_after_more() {
    for (removed, expected) in [(vec![3, 4], Ok(json!([]))), (vec![2, 3, 4], Err(json!(-32000)))] {
        let mut cluster = Cluster::start(5).await;
        let id = json!([cluster.nodes[0].ask("eth_newFilter", json!([{}])).await]);
        stop_keeper(&mut cluster).await;
        for &gone in &removed {
            cluster.nodes[usize::from(gone)].stop().await.unwrap().unwrap();
        }
        cluster.script().removed = removed;
        cluster.nodes[0] = cluster.run(0, Limits::default(), async {}).await;
        assert_eq!(
            poll(&cluster.nodes[0], &id).await.map_err(|mut it| it["code"].take()),
            expected
        );
    }
}

#[tokio::test]
async fn the_busy_filters_of_a_batch_have_equal_shares_of_its_reply() {
    let (cluster, mut wallet) = (Cluster::start(1).await, Wallet::new(0));
    let (node, mut calls) = (&cluster.nodes[0], Vec::new());
    for count in [0, 0, 30, 2] {
        calls.push(call(
            calls.len(),
            CHANGES,
            json!([node.ask("eth_newFilter", json!([{}])).await]),
        ));
        log_much(&cluster, &mut wallet, count);
    }
    let replies = node.exchange(json!(calls)).await;
    let counts = [0, 1, 2, 3].map(|at| replies[at]["result"].as_array().map(Vec::len));
    // 31 fit in all.
    assert_eq!(counts, [9, 9, 9, 2].map(Some));
}

#[tokio::test]
async fn a_poll_leaves_room_for_the_receipts_of_its_batch() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let mut calls = vec![call(0, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await]))];
    log_much(&cluster, &mut Wallet::new(0), 32);
    // It logs 640 bytes.
    let raw = hex(Wallet::new(1).sign(None.into(), U256::ZERO, &[0x61, 2, 0x80, 0x5f, 0xa0]));
    calls.extend((1..1000).map(|at| call(at, "eth_sendRawTransactionSync", json!([raw]))));
    let replies = node.exchange(json!(calls)).await;
    assert!(replies[0]["result"].is_array() && replies[999]["result"].is_object());
    assert!(replies.to_string().len() < 10 << 20, "the reply is too large");
}

/// ethers polls all its listeners in one batch every 4 s, and reads a reply of any size.
#[tokio::test]
#[should_panic(expected = "known bug W-batch")]
async fn the_listeners_of_one_ethers_provider_keep_up_with_three_megabytes_a_second() {
    let (cluster, mut calls) = (Cluster::start(1).await, Vec::new());
    let node = &cluster.nodes[0];
    for at in 0..6 {
        calls.push(call(at, CHANGES, json!([node.ask("eth_newFilter", json!([{}])).await])));
    }
    log_much(&cluster, &mut Wallet::new(0), 8);
    let replies = node.exchange(json!(calls)).await;
    let counts = [0, 1, 2, 3, 4, 5].map(|at| replies[at]["result"].as_array().unwrap().len());
    assert_eq!(counts, [8; 6], "known bug W-batch");
}

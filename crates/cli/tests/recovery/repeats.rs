//! What a repeated payment is told by a node that has restarted, or was paused.

use alloy_primitives::bytes::Bytes;
use alloy_primitives::hex;

use super::*;
use crate::harness::Client;
use crate::harness::socket::{read_answer, write_call};

const SYNC: &str = "eth_sendRawTransactionSync";

/// Returns five nodes, a follower, a payment whose block it has noted as settled, and the receipt.
fn start_and_pay_until_noted() -> (Cluster, u8, Bytes, Value) {
    let mut cluster = Cluster::start(5);
    let (id, raw) = (cluster.nodes.follower(), cluster.wallet.pay(Address::repeat_byte(0x77), 1));
    let (client, path) = (cluster.nodes.client(id), cluster.nodes.node_dir(id).join("settled"));
    let receipt = client.send(&raw);
    let number = u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap();
    let noted = || fs::read_to_string(&path).ok()?.split_once(' ')?.0.parse::<u64>().ok();
    eventually("the block is noted", || noted().filter(|noted| *noted >= number));
    (cluster, id, raw, receipt)
}

fn repeat(client: &Client, method: &str, raw: &[u8]) -> Result<Value, Value> {
    client.try_call(method, json!([hex::encode_prefixed(raw)]))
}

/// Any other error is from a node that has not looked at the payment.
fn is_taken(answer: &Result<Value, Value>) -> bool {
    answer.as_ref().err().is_none_or(|error| error["code"] == 4)
}

fn note_as_0_4_0_did(cluster: &Cluster, id: u8, receipt: &Value) {
    let number = u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap();
    let note = format!("{number:020} {}\n", receipt["blockHash"].as_str().unwrap());
    fs::write(cluster.nodes.node_dir(id).join("settled"), note).unwrap();
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_has_just_restarted() {
    let (mut cluster, id, raw, receipt) = start_and_pay_until_noted();
    let client = cluster.nodes.client(id);
    let first_answer =
        || eventually("the node answers", || Some(repeat(&client, SYNC, &raw)).filter(is_taken));

    succeeds(&mut cluster.nodes.command(&["restart", &id.to_string()]));
    assert_eq!(first_answer(), Ok(receipt.clone()));
    for is_emptied in [false, true] {
        cluster.kill([id]);
        if is_emptied {
            fs::remove_dir_all(cluster.data(id)).unwrap();
        }
        cluster.run([id]);
        assert_eq!(first_answer(), Ok(receipt.clone()));
    }

    // A forced start without it keeps that block.
    cluster.kill(0..5);
    cluster.run((0..5).filter(|it| *it != id));
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", &id.to_string()]));
    cluster.run([id]);
    assert_eq!(first_answer(), Ok(receipt.clone()));

    cluster.kill([id]);
    note_as_0_4_0_did(&cluster, id, &receipt);
    cluster.run([id]);
    assert_eq!(first_answer(), Ok(receipt.clone()));

    // A note from another chain settles nothing.
    cluster.kill([id]);
    let path = cluster.nodes.node_dir(id).join("settled");
    let note = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{} {:064}\n", note.split_once(' ').unwrap().0, 0)).unwrap();
    let started = Instant::now();
    cluster.run([id]);
    match first_answer() {
        Ok(_) => assert!(started.elapsed() >= Duration::from_secs(2)),
        Err(error) => assert!(error["message"].as_str().unwrap().starts_with("undated: applied")),
    }
    assert_eq!(client.send(&raw), receipt);
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_rejoined_past_its_note() {
    repeat_after_a_rejoin(|_, _, _| ());
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_rejoined_past_a_note_of_0_4_0() {
    repeat_after_a_rejoin(note_as_0_4_0_did);
}

fn repeat_after_a_rejoin(while_down: fn(&Cluster, u8, &Value)) {
    let (mut cluster, id, raw, receipt) = start_and_pay_until_noted();
    let client = cluster.nodes.client(id);
    cluster.kill([id]);
    fs::remove_dir_all(cluster.data(id)).unwrap();
    while_down(&cluster, id, &receipt);

    // Enough blocks and bytes that the node serves before it has copied the noted block.
    let leader = cluster.nodes.client(cluster.nodes.leader());
    for _ in 0..400 {
        let noise = Vec::from_iter((0..60_000).map(|_| rand::random::<u8>()));
        leader.send(&cluster.wallet.sign(
            Address::repeat_byte(7).into(),
            Default::default(),
            &noise,
        ));
    }
    cluster.run([id]);
    let answer = eventually("the node finds the payment", || {
        let answer = repeat(&client, SYNC, &raw);
        answer.inspect_err(|error| assert!(!error.to_string().contains("undated"), "{error}")).ok()
    });
    assert_eq!(answer, receipt);
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_is_paused_just_after_its_restart() {
    repeat_in_a_pause_after_a_restart(false);
}

#[test]
fn a_repeat_gets_its_original_answer_from_such_a_node_though_it_has_no_note_of_the_block() {
    repeat_in_a_pause_after_a_restart(true);
}

fn repeat_in_a_pause_after_a_restart(loses_note: bool) {
    let mut cluster = Cluster::start(5);
    let (id, raw) = (cluster.nodes.follower(), cluster.wallet.pay(Address::ZERO, 1));
    let receipt = cluster.nodes.client(id).send(&raw);
    // The 2 s end while it is down.
    std::thread::sleep(Duration::from_millis(1500));
    cluster.kill([id]);
    if loses_note {
        let _ = fs::remove_file(cluster.nodes.node_dir(id).join("settled"));
    }
    std::thread::sleep(Duration::from_secs(2));
    cluster.run([id]);
    eventually("it serves", || {
        cluster.nodes.client(id).try_call("eth_blockNumber", json!([])).ok()
    });
    cluster.nodes.signal(id, Signal::STOP);
    std::thread::sleep(Duration::from_secs(2));
    // The kernel's time is not believed so near to the end of a pause.
    let call = write_call(&cluster.nodes, id, &raw);
    cluster.nodes.signal(id, Signal::CONT);
    let answer = read_answer(call);
    assert_eq!(answer["result"], receipt, "{answer}");
}

#[test]
fn equal_bytes_do_not_both_succeed_because_their_node_was_paused() {
    let mut cluster = Cluster::start(5);
    let (id, mut tried) = (cluster.nodes.follower(), 0);
    // Once on the first call's connection, and once on a new one.
    while tried < 2 {
        let (client, raw) = (cluster.nodes.client(id), cluster.wallet.pay(Address::ZERO, 1));
        let (began, receipt) = (Instant::now(), client.send(&raw));
        cluster.nodes.signal(id, Signal::STOP);
        let client = if tried == 0 { client } else { cluster.nodes.client(id) };
        let timed = || (began.elapsed(), repeat(&client, "eth_sendRawTransaction", &raw));
        let (sent_after, answer) = std::thread::scope(|scope| {
            let repeat = scope.spawn(timed);
            std::thread::sleep(Duration::from_millis(2500));
            cluster.nodes.signal(id, Signal::CONT);
            repeat.join().unwrap()
        });
        // Only a repeat that left within the 2 s, and that the node took, shows anything.
        if sent_after < Duration::from_secs(1) && is_taken(&answer) {
            assert_eq!(answer.unwrap_err()["data"], receipt["transactionHash"]);
            tried += 1;
        }
        eventually("a later one gets the original answer", || {
            repeat(&client, SYNC, &raw).ok().filter(|it| *it == receipt)
        });
    }
}

#[test]
fn a_late_repeat_gets_its_original_answer_from_a_node_that_was_held_up_since_the_commit() {
    let mut cluster = Cluster::start(5);
    let (id, raw) = (cluster.nodes.follower(), cluster.wallet.pay(Address::ZERO, 1));
    let receipt = cluster.nodes.client(id).send(&raw);
    // Out of the hold-up with which a server begins.
    std::thread::sleep(Duration::from_secs(1));
    cluster.nodes.signal(id, Signal::STOP);
    std::thread::sleep(Duration::from_millis(1500));
    let params = [hex::encode_prefixed(&raw)];
    let call =
        json!({"jsonrpc": "2.0", "id": 1, "method": "eth_sendRawTransaction", "params": params})
            .to_string();
    let head =
        "POST / HTTP/1.1\r\nhost: node\r\ncontent-type: application/json\r\nconnection: close";
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{call}", call.len());
    let mut stream = std::net::TcpStream::connect(cluster.nodes.host(id)).unwrap();
    std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    cluster.nodes.signal(id, Signal::CONT);
    let reply = std::io::read_to_string(stream).unwrap();
    assert!(reply.contains(&format!("\"result\":{}", receipt["transactionHash"])), "{reply}");
}

//! What a repeated payment is told by a node that has restarted, or was paused.

use super::*;

/// Returns a follower, a payment whose block it has noted as settled, and the receipt.
fn pay_until_noted(cluster: &mut Cluster) -> (u8, alloy_primitives::bytes::Bytes, Value) {
    let (id, raw) = (cluster.nodes.follower(), cluster.wallet.pay(Address::repeat_byte(0x77), 1));
    let (client, path) = (cluster.nodes.client(id), cluster.nodes.node_dir(id).join("settled"));
    let receipt = client.send(&raw);
    let number = u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap();
    let noted = || fs::read_to_string(&path).ok()?.split_once(' ')?.0.parse::<u64>().ok();
    eventually("the block is noted", || noted().filter(|noted| *noted >= number));
    (id, raw, receipt)
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_has_just_restarted() {
    let mut cluster = Cluster::start(5);
    let (id, raw, receipt) = pay_until_noted(&mut cluster);
    let client = cluster.nodes.client(id);
    let first_answer = || {
        let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
        let is_untaken = |error: &Value| error["code"] != 4;
        eventually("the node answers", || {
            Some(client.try_call("eth_sendRawTransactionSync", params.clone()))
                .filter(|answer| !answer.as_ref().is_err_and(is_untaken))
        })
    };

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
    let mut cluster = Cluster::start(5);
    let (id, raw, receipt) = pay_until_noted(&mut cluster);
    let client = cluster.nodes.client(id);
    cluster.kill([id]);
    fs::remove_dir_all(cluster.data(id)).unwrap();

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
    let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
    let answer = eventually("the node finds the payment", || {
        let answer = client.try_call("eth_sendRawTransactionSync", params.clone());
        answer.inspect_err(|error| assert!(!error.to_string().contains("undated"), "{error}")).ok()
    });
    assert_eq!(answer, receipt);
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
        let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
        let repeat = || (began.elapsed(), client.try_call("eth_sendRawTransaction", params));
        let (sent_after, answer) = std::thread::scope(|scope| {
            let repeat = scope.spawn(repeat);
            std::thread::sleep(Duration::from_millis(2500));
            cluster.nodes.signal(id, Signal::CONT);
            repeat.join().unwrap()
        });
        // Only a repeat that left within the 2 s, and that the node took, shows anything.
        let is_untaken = answer.as_ref().is_err_and(|error| error["code"] != 4);
        if sent_after < Duration::from_secs(1) && !is_untaken {
            assert_eq!(answer.unwrap_err()["data"], receipt["transactionHash"]);
            tried += 1;
        }
        eventually("a later one gets the original answer", || {
            let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
            client.try_call("eth_sendRawTransactionSync", params).ok().filter(|it| *it == receipt)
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
    let params = [alloy_primitives::hex::encode_prefixed(&raw)];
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

//! The fixed interfaces, on real processes.

mod harness;

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use alloy_primitives::{Address, U256};
use forewarn_config::FolderLock;
use harness::{Devnet, Ports, Process, Signal, Wallet, eventually, fails, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);

#[test]
fn a_payment_survives_reopening_and_the_stopped_nodes_check_out() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let receipt = devnet.client(devnet.follower()).send(&wallet.pay(PAYEE, 7));
    assert_eq!(receipt["status"], "0x1");
    for command in ["node", "replay", "verify"] {
        assert!(fails(&mut devnet.node_command(0, &[command])).contains("in use"));
    }
    assert!(fails(&mut devnet.command(&["devnet"])).contains("in use"));

    let nodes: Vec<_> = devnet.ids().into_iter().map(|id| Process::new(devnet.pid(id))).collect();
    devnet.signal(4, Signal::STOP);
    devnet.stop();
    assert!(nodes.iter().all(Process::is_gone));
    assert!(!devnet.dir().join("cluster.json").exists());
    for command in ["replay", "verify"] {
        succeeds(&mut devnet.node_command(1, &[command]));
    }

    devnet.open(&["--warming", "off"]);
    let client = devnet.client(devnet.follower());
    assert_eq!(
        client.call("eth_getTransactionReceipt", json!([receipt["transactionHash"]])),
        receipt
    );
    let second = client.send(&wallet.pay(PAYEE, 1));
    assert_eq!(client.balance(PAYEE, &second["blockNumber"]), U256::from(8));
}

#[test]
fn a_dead_node_is_reaped_and_left_for_its_operator_to_start() {
    let mut devnet = Devnet::start(4, &[]);
    let victim = devnet.leader();
    devnet.end_node(victim, Signal::KILL);
    let receipt = devnet.client(devnet.follower()).send(&Wallet::new(0).pay(PAYEE, 7));
    assert_eq!(devnet.client(victim).role(), None);
    let log = devnet.scratch().join("devnet.log");
    let reported = || fs::read_to_string(&log).unwrap().contains(&format!("node {victim} ended"));
    eventually("the death is reported", || reported().then_some(()));

    devnet.start_node(victim);
    devnet.wait_until_serving(victim);
    assert_eq!(devnet.client(victim).balance(PAYEE, &receipt["blockNumber"]), U256::from(7));
}

#[test]
fn a_killed_devnet_leaves_no_node_and_reopens_on_other_ports() {
    let (mut devnet, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    devnet.client(0).send(&wallet.pay(PAYEE, 7));
    devnet.kill_supervisor();
    for id in devnet.ids() {
        eventually("the node ends", || FolderLock::take(&devnet.node_dir(id)).ok().map(drop));
    }
    // Its process ids are stale, and the test must not mistake it for the new devnet's.
    fs::remove_file(devnet.dir().join("cluster.json")).unwrap();
    let _old_ports = std::mem::replace(&mut devnet.ports, Ports::take());
    devnet.open(&[]);
    let receipt = devnet.client(1).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(1).balance(PAYEE, &receipt["blockNumber"]), U256::from(8));
}

#[test]
fn a_start_waits_for_a_run_that_is_still_stopping() {
    let (mut devnet, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    devnet.client(0).send(&wallet.pay(PAYEE, 7));
    // Half a request keeps the node draining its clients for seconds.
    let mut slow = TcpStream::connect(("127.0.0.1", devnet.ports.base())).unwrap();
    slow.write_all(
        b"POST / HTTP/1.1\r\nhost: n\r\ncontent-type: application/json\r\ncontent-length: 9\r\n\r\n{",
    )
    .unwrap();
    devnet.client(0).role();
    devnet.kill_supervisor();
    let lock = devnet.node_dir(0).join("lock/lock");
    eventually("it is stopping", || fs::read_to_string(&lock).unwrap().find("stopping"));
    fs::remove_file(devnet.dir().join("cluster.json")).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(3));
        drop(slow);
    });
    devnet.open(&[]);
    let receipt = devnet.client(1).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(1).balance(PAYEE, &receipt["blockNumber"]), U256::from(8));
}

#[test]
fn a_signal_at_any_point_of_a_restart_stops_the_node_in_good_order() {
    let mut devnet = Devnet::start(4, &[]);
    let id = devnet.follower();
    devnet.end_node(id, Signal::TERM);
    let log = devnet.node_dir(id).join("node.log");
    let stops = || fs::read_to_string(&log).unwrap().matches("forewarn_node: stopping").count();
    for delay_ms in [0, 1, 2, 3, 5, 8, 13, 21] {
        devnet.start_node(id);
        devnet.wait_until_serving(id);
        let (before, mut restart) = (stops(), devnet.command(&["restart", &id.to_string()]));
        let mut restart = restart.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        while stops() == before && restart.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_micros(200));
        }
        std::thread::sleep(Duration::from_millis(delay_ms));
        let status = devnet.end_own_node(id, Signal::TERM);
        let _ = restart.kill().and_then(|()| restart.wait());
        assert!(status.success(), "after {delay_ms} ms: {status}");
    }
}

#[test]
fn an_idle_leader_names_no_pending_state_without_a_majority() {
    let (mut devnet, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    devnet.client(0).send(&wallet.pay(PAYEE, 7));
    let leader = devnet.leader();
    let client = devnet.client(leader);
    let nonce = || client.try_call("eth_getTransactionCount", json!([wallet.address, "pending"]));
    assert_eq!(eventually("the nonce is known", || nonce().ok()), "0x1");
    // For all that the leader can tell, they have been cut off and follow another.
    let gone = [(leader + 1) % 4, (leader + 2) % 4];
    gone.into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    assert_eq!(nonce().unwrap_err()["code"], -32002);
    gone.into_iter().for_each(|id| devnet.start_node(id));
    assert_eq!(eventually("the nonce is known again", || nonce().ok()), "0x1");
}

#[test]
fn a_node_that_cannot_start_stops_the_devnet_with_its_reason() {
    let devnet = Devnet::unstarted();
    let base_port = devnet.ports.base().to_string();
    let flags = ["devnet", "--nodes", "4", "--cache", "64MiB", "--base-port", &base_port];
    succeeds(devnet.command(&flags).arg("--create-only"));
    fs::remove_file(devnet.node_dir(2).join("keys/node.key")).unwrap();
    let error = fails(&mut devnet.command(&flags));
    assert!(error.contains("node 2 ended") && error.contains("node.key"), "{error}");
}

//! A real node whose reads of its own disk fail or hang.

mod harness;
#[path = "harness/read_faults.rs"]
mod read_faults;

use std::fs;
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};
use read_faults::ReadFaults;

/// A cluster, a follower of it that has just restarted, and what makes its reads fail.
fn start() -> (Devnet, u8, ReadFaults) {
    let mut nodes = Devnet::start(5, &["--disk", "io2"]);
    let (id, faults) = (nodes.follower(), ReadFaults::new(&mut nodes));
    nodes.end_node(id, Signal::TERM);
    nodes.start_node(id);
    nodes.wait_until_serving(id);
    (nodes, id, faults)
}

fn await_alarm(nodes: &Devnet, id: u8) {
    let is_named = |problem: &String| problem.contains("disk");
    eventually("it names its disk", || nodes.client(id).health_problem().filter(is_named));
}

fn await_health(nodes: &Devnet, id: u8) {
    eventually("it is healthy again", || nodes.client(id).health_problem().is_none().then_some(()));
}

#[test]
fn a_node_that_cannot_read_gives_up_the_lead_and_fails_health_until_it_can() {
    let (nodes, id, faults) = start();
    let other = nodes.ids().into_iter().find(|other| *other != id).unwrap();
    succeeds(&mut nodes.command(&["move-leader", "--to", &id.to_string()]));
    faults.fail(".entries");
    let raw = Wallet::new(0).pay(Address::repeat_byte(0x77), 1);
    let params = serde_json::json!([alloy_primitives::hex::encode_prefixed(&raw), 100]);
    // Its own gateway sends no witnesses, so it must read the sender's account.
    let _ = nodes.client(id).try_call("eth_sendRawTransactionSync", params);
    await_alarm(&nodes, id);
    eventually("another leads", || (nodes.leader() != id).then_some(()));
    nodes.client(other).send(&raw);
    faults.end();
    await_health(&nodes, id);

    faults.hang(".entries");
    await_alarm(&nodes, id);
    faults.end();
    await_health(&nodes, id);
}

#[test]
fn a_file_with_a_bad_sector_is_replaced_from_peers() {
    let (nodes, id, mut faults) = start();
    let store = forewarn_ledger::Folders::new(&nodes.node_dir(id).join("data")).store;
    let files = fs::read_dir(store).unwrap().map(|it| it.unwrap().path());
    let parts = files.filter(|path| path.extension().is_some_and(|it| it == "entries"));
    parts.for_each(|part| faults.spoil(&part, 0..u64::MAX));
    let params = serde_json::json!([Wallet::new(7).address, "latest"]);
    let balance = || nodes.client(id).try_call("eth_getBalance", params.clone()).ok();
    let deadline = Instant::now() + Duration::from_secs(10);
    let is_repaired = eventually("it is repaired, or should have been", || {
        balance().map(|_| true).or((Instant::now() > deadline).then_some(false))
    });
    faults.end();
    eventually("it answers once the device does", balance);
    assert!(is_repaired, "the node still cannot read what its peers have");
}

#[test]
fn a_leader_whose_reads_of_the_log_hang_gives_up_the_lead() {
    let (mut nodes, id, faults) = start();
    let behind = nodes.ids().into_iter().find(|other| *other != id).unwrap();
    nodes.end_node(behind, Signal::TERM);
    let receipt = nodes.client(id).send(&Wallet::new(0).pay(Address::repeat_byte(0x77), 1));
    // A receipt may come before the node's own log has the block. A read of that block's state cannot.
    nodes.client(id).balance(Address::ZERO, &receipt["blockNumber"]);
    // It then has that payment only on its disk.
    nodes.end_node(id, Signal::TERM);
    nodes.start_node(id);
    nodes.wait_until_serving(id);
    succeeds(&mut nodes.command(&["move-leader", "--to", &id.to_string()]));
    faults.hang(&format!("/node{id}/data/log/0"));
    nodes.start_node(behind);
    await_alarm(&nodes, id);
    nodes.wait_until_serving(behind);
    faults.end();
    await_health(&nodes, id);
}

#[test]
fn a_start_on_a_volume_that_is_read_only_waits_for_it() {
    let (mut nodes, id, faults) = start();
    nodes.end_own_node(id, Signal::TERM);
    faults.make_read_only(&nodes.node_dir(id));
    nodes.start_node(id);
    let said = || fs::read_to_string(nodes.node_dir(id).join("node.log")).unwrap();
    let is_named = |line: &&str| line.contains("Read-only file system");
    let line = eventually("it says why", || said().lines().find(is_named).map(String::from));
    assert!(!line.starts_with("error:"), "the node ends with {line}");
    eventually("status says why", || nodes.problems().contains("Read-only").then_some(()));
    // It holds its folder meanwhile, though it could not write the lock.
    let error = fails(forewarn(["node", "--dir"]).arg(nodes.node_dir(id)));
    assert!(error.contains("in use"), "{error}");
    faults.end();
    nodes.wait_until_serving(id);
    nodes.client(id).send_unrefused(&Wallet::new(0).pay(Address::ZERO, 1));
}

#[test]
fn a_refused_permission_is_not_taken_for_a_full_disk() {
    let (nodes, id, faults) = start();
    faults.forbid_writes(&nodes.node_dir(id).join("data"));
    // A new term is written to a new file.
    let leader = nodes.leader();
    let to = nodes.ids().into_iter().find(|it| ![id, leader].contains(it)).unwrap();
    succeeds(&mut nodes.command(&["move-leader", "--to", &to.to_string()]));
    let alarm = || nodes.client(id).call("forewarn_status", serde_json::json!([]))["alarm"].take();
    let is_of_disk = |it: &&str| it.contains("disk");
    let alarm =
        eventually("it has an alarm", || alarm().as_str().filter(is_of_disk).map(String::from));
    assert!(alarm.contains("lacks a permission") && !alarm.contains("full"), "{alarm}");
    assert!(nodes.problems().contains("Permission denied"));
    faults.end();
    await_health(&nodes, id);
}

/// Each channel to the leader has a thread that dials it, and all have one name.
#[test]
fn a_follower_that_has_lost_only_its_link_for_transactions_fails_health() {
    let (nodes, id, faults) = start();
    let tasks = format!("/proc/{}/task", nodes.pid(id).as_raw_nonzero());
    let loses_only_that = |thread: &fs::DirEntry| {
        await_health(&nodes, id);
        let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        if name.trim() != format!("link-to-{}", nodes.leader()) {
            return false;
        }
        faults.mute(thread.file_name().to_str().unwrap());
        std::thread::sleep(Duration::from_millis(1500));
        let problem = nodes.client(id).health_problem();
        faults.end();
        problem.is_some_and(|it| it.contains("no link to the leader"))
    };
    eventually("the loss of one link fails /health", || {
        fs::read_dir(&tasks).unwrap().flatten().find(loses_only_that)
    });
    await_health(&nodes, id);
    nodes.client(id).send_unrefused(&Wallet::new(0).pay(Address::ZERO, 1));
}

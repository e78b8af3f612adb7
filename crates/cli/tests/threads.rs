//! A real node that for a while cannot start threads.

mod harness;
#[path = "harness/read_faults.rs"]
mod read_faults;

use std::fs;
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually, succeeds};
use read_faults::ReadFaults;
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);

/// A cluster, and the one node of it that the faults reach. `starter` is refused threads.
fn start(starter: &str, runs_first: bool) -> (Devnet, u8, ReadFaults) {
    let mut nodes = Devnet::start(5, &[]);
    let (id, faults) = (nodes.follower(), ReadFaults::new(&mut nodes));
    nodes.end_node(id, Signal::TERM);
    if !runs_first {
        fs::remove_dir_all(nodes.node_dir(id).join("data")).unwrap();
        faults.refuse_threads(starter);
    }
    nodes.start_node(id);
    if runs_first {
        nodes.wait_until_serving(id);
        faults.refuse_threads(starter);
    }
    (nodes, id, faults)
}

fn has_met_the_limit(nodes: &Devnet, id: u8) -> bool {
    fs::read_to_string(nodes.node_dir(id).join("node.log")).unwrap().contains("(os error 11)")
}

#[test]
fn a_node_that_cannot_start_a_leaders_threads_hands_over_and_leads_later() {
    let (nodes, id, faults) = start("applier", true);
    let move_leader = || nodes.command(&["move-leader", "--to", &id.to_string()]);
    let (other, mut wallet) = (nodes.leader(), Wallet::new(0));
    move_leader().output().unwrap();
    eventually("it is refused a thread", || has_met_the_limit(&nodes, id).then_some(()));
    nodes.client(other).send_unrefused(&wallet.pay(PAYEE, 1));
    faults.end();
    succeeds(&mut move_leader());
    nodes.client(id).send_unrefused(&wallet.pay(PAYEE, 1));
}

#[test]
fn a_merge_that_gets_no_thread_is_put_off() {
    let (nodes, id, faults) = start("store-compact", true);
    let (mut wallet, backup) = (Wallet::new(0), nodes.scratch().join("backup"));
    eventually("it is refused a thread", || {
        nodes.client(id).send(&wallet.pay(PAYEE, 1));
        // Each flushes the store.
        succeeds(nodes.command(&["backup", "--node", &id.to_string()]).arg("--to").arg(&backup));
        has_met_the_limit(&nodes, id).then_some(())
    });
    nodes.client(id).send(&wallet.pay(PAYEE, 1));
    let store = forewarn_ledger::Folders::new(&nodes.node_dir(id).join("data")).store;
    let files = || fs::read_dir(&store).unwrap().count();
    let before = files();
    faults.end();
    eventually("it merges", || (files() < before).then_some(()));
}

#[test]
fn a_scan_that_gets_no_thread_waits_for_one() {
    let mut nodes = Devnet::start(5, &[]);
    let (id, faults) = (nodes.follower(), ReadFaults::new(&mut nodes));
    // A node that is emptied has its sums from the check of its copy.
    nodes.invent(id, &[]);
    faults.refuse_threads("sums");
    nodes.start_node(id);
    eventually("it is refused a thread", || has_met_the_limit(&nodes, id).then_some(()));
    faults.end();
    nodes.wait_until_serving(id);
    let is_ready = || nodes.client(id).metric("forewarn_witness_sums_ready") == 1.0;
    eventually("it has its sums", || is_ready().then_some(()));
}

#[test]
fn a_search_for_a_used_nonce_needs_no_new_thread() {
    let (nodes, id, faults) = start("none", true);
    nodes.client(id).send(&Wallet::new(0).pay(PAYEE, 1));
    // Longer than the runtime keeps an idle thread by default.
    std::thread::sleep(Duration::from_secs(11));
    faults.end();
    faults.refuse_threads("api");
    let rival = alloy_primitives::hex::encode_prefixed(Wallet::new(0).pay(PAYEE, 2));
    let answer = nodes.client(id).try_call("eth_sendRawTransactionSync", json!([rival]));
    let message = answer.unwrap_err()["message"].to_string();
    assert!(message.contains("nonce too low"), "{message}");
}

fn shortages(nodes: &Devnet, id: u8) -> usize {
    let said = fs::read_to_string(nodes.node_dir(id).join("node.log")).unwrap();
    assert!(!said.contains("\nerror:") && !said.contains("panicked"), "{said}");
    said.matches("as at a limit on tasks").count()
}

#[test]
fn a_start_that_is_short_of_threads_begins_again_until_it_has_them() {
    let (mut nodes, id, faults) = start("applier", true);
    nodes.end_own_node(id, Signal::TERM);
    nodes.start_node(id);
    eventually("it says why, and tries again", || (shortages(&nodes, id) >= 2).then_some(()));
    nodes.client(nodes.leader()).send_unrefused(&Wallet::new(0).pay(PAYEE, 1));
    faults.end();
    nodes.wait_until_serving(id);
    assert!(nodes.end_own_node(id, Signal::TERM).success());
}

#[test]
fn a_start_that_gets_no_thread_at_all_can_still_be_stopped() {
    let (mut nodes, id, faults) = start("none", true);
    nodes.end_own_node(id, Signal::TERM);
    faults.limit_threads(0);
    nodes.start_node(id);
    eventually("it says why, and tries again", || (shortages(&nodes, id) >= 2).then_some(()));
    assert!(nodes.end_own_node(id, Signal::TERM).success());
}

/// Each limit refuses another of the start's threads. Once it has those, its links wait for theirs, in silence.
#[test]
fn no_limit_on_threads_ends_a_start() {
    let (mut nodes, id, faults) = start("none", true);
    let mut begins_again = |spare: &usize| {
        nodes.end_own_node(id, Signal::KILL);
        let before = shortages(&nodes, id);
        faults.limit_threads(*spare);
        nodes.start_node(id);
        let deadline = Instant::now() + Duration::from_secs(15);
        eventually(&format!("with {spare} threads it begins again, or has started"), || {
            let has_said = shortages(&nodes, id) > before;
            // Only a node whose parts have all started knows its term.
            let status = || nodes.client(id).try_call("forewarn_status", json!([]));
            let has_started = || status().is_ok_and(|it| it["term"] != 0);
            (has_said || Instant::now() > deadline && has_started()).then_some(has_said)
        })
    };
    let enough = (0..).find(|spare| !begins_again(spare)).unwrap();
    assert!(enough > 20, "it started with {enough} threads");
    // The same process.
    faults.end();
    nodes.wait_until_serving(id);
    shortages(&nodes, id);
}

#[test]
fn a_node_that_can_start_no_more_threads_still_serves_every_kind_of_read() {
    let (nodes, id, faults) = start("none", true);
    let client = nodes.client(id);
    // A node may serve before the leader has dialled it for transactions, and that link takes a thread.
    eventually("it has its link", || client.health_problem().is_none().then_some(()));
    faults.limit_threads(0);
    assert_eq!(client.call("eth_getBalance", json!([PAYEE, "0x0"])), "0x0");
    assert_eq!(client.call("eth_call", json!([{"to": PAYEE}, "0x0"])), "0x");
    assert_eq!(client.call("eth_getLogs", json!([{"fromBlock": "0x0"}])), json!([]));
}

#[test]
fn a_lack_of_aio_contexts_is_not_blamed_on_threads() {
    let mut nodes = Devnet::start(4, &[]);
    nodes.stop();
    let mut strace = std::process::Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=io_setup:error=EAGAIN"]);
    strace.arg(harness::executable()).args(["verify", "--dir"]).arg(nodes.node_dir(0));
    let error = harness::fails(&mut strace);
    assert!(error.contains("fs.aio-max-nr") && !error.contains("thread"), "{error}");
}

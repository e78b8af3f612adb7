//! Faults of one machine that no alarm shows, or whose repair is refused.

use std::fs;

use serde_json::Value;

use crate::harness::Signal;
use crate::*;

/// `None` while the node does not answer.
fn alarms(devnet: &Devnet, id: u8) -> Option<Vec<Value>> {
    let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
    status["alarms"].as_array().cloned()
}

#[test]
#[should_panic(expected = "known bug self-repair-has-no-alarm")]
fn a_node_that_has_replaced_its_wrong_store_has_an_alarm() {
    let (mut devnet, wrong) =
        (Devnet::start(5, &["--witness-share", "0"]), Address::repeat_byte(7));
    devnet.rot(2, &[wrong]);
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    eventually("it finds the wrong value", || {
        let _ = devnet.client(2).try_call("eth_getBalance", json!([wrong, "latest"]));
        let log = fs::read_to_string(devnet.node_dir(2).join("node.log")).unwrap();
        log.contains("store contradicts its log").then_some(())
    });
    devnet.await_repair(2, "store contradicts its log");
    // A busy machine may raise others.
    let is_of_store = |it: &Value| it["detail"].as_str().unwrap().contains("store");
    let alarms = eventually("it answers", || alarms(&devnet, 2));
    assert!(alarms.iter().any(is_of_store), "known bug self-repair-has-no-alarm: {alarms:?}");
}

#[test]
#[should_panic(expected = "known bug lost-members-port-is-refused")]
fn a_replica_can_be_made_at_a_lost_members_host_and_port() {
    let mut devnet = Devnet::start(4, &[]);
    for id in 0..2 {
        devnet.end_node(id, Signal::KILL);
        fs::remove_dir_all(devnet.node_dir(id)).unwrap();
    }
    let add = |id| format!("add-node --replica --create-only --host {}", devnet.host(id));
    run(&devnet, &add(4));
    let output = from(&devnet, CLUSTER, &add(0)).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!said.contains("node 0 is there"), "known bug lost-members-port-is-refused: {said}");
    assert!(output.status.success() && devnet.node_dir(5).exists(), "{said}");
}

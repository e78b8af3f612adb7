//! Faults of one machine that no alarm shows, or whose repair is refused.

use std::fs;

use crate::harness::Signal;
use crate::*;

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

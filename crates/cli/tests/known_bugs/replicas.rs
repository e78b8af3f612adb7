//! A replica that follows a node which fails its own health check.

use std::process::Stdio;

use crate::*;

#[test]
#[should_panic(expected = "known bug H30")]
fn a_member_that_is_being_removed_is_no_source() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.add_replica(5);
    devnet.end_node(5, Signal::TERM);
    let is_removal = |why: &str| why.contains("about to be removed");
    let drains = |devnet: &Devnet, id| {
        devnet.client(id).health_problem().is_some_and(|why| is_removal(&why))
    };
    // A drain outlasts its command. With every member in one, the replica has no other choice.
    for id in 0..5 {
        let mut remove = from(&devnet, CLUSTER, &format!("remove-node {id} --drain 10m"));
        let mut remove = remove.stdout(Stdio::null()).spawn().unwrap();
        eventually("the member drains", || drains(&devnet, id).then_some(()));
        remove.kill().and_then(|()| remove.wait()).unwrap();
    }

    let log = devnet.node_dir(5).join("node.log");
    fs::write(&log, "").unwrap();
    devnet.start_node(5);
    let is_declined = eventually("a member takes the replica, or declines", || {
        let log = fs::read_to_string(&log).unwrap();
        (is_removal(&log) || log.contains("following the log")).then(|| is_removal(&log))
    });
    assert!(is_declined, "known bug H30: a member that drains calls itself fit");
}

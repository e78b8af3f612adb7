//! Operators' commands, and repairs, with replicas.

use std::fs;

use alloy_primitives::Address;

use crate::harness::{Signal, Wallet, eventually, fails};
use crate::{cluster, run, run_while_paying, source_of};

#[test]
fn no_payment_is_refused_when_the_source_leads_restarts_or_gets_new_keys() {
    let (devnet, mut wallet) = (cluster(5, 1, &[]), Wallet::new(0));
    let source = source_of(&devnet, 5);
    run_while_paying(&devnet, &mut wallet, 5, &format!("move-leader --to {source}"));
    let fed_by_leader = || devnet.client(devnet.leader()).metric("forewarn_replicas_fed");
    eventually("the leader feeds none", || (fed_by_leader() == 0.0).then_some(()));
    let restart = format!("restart {}", source_of(&devnet, 5));
    for line in [&restart, "renew-keys", "replace-authority"] {
        run_while_paying(&devnet, &mut wallet, 5, line);
    }
    assert!(run(&devnet, "restart --drain 0s").contains("node 5 is serving again"));
    assert_eq!(devnet.client(5).role().unwrap(), "replica");
}

#[test]
fn a_replica_serves_nothing_until_it_has_caught_up_and_never_makes_a_majority() {
    let (mut devnet, mut wallet) = (cluster(5, 2, &[]), Wallet::new(0));
    devnet.client(5).send(&wallet.pay(Address::ZERO, 1));
    [0, 1, 2, 5].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(5).join("data")).unwrap();
    [3, 4, 6]
        .into_iter()
        .for_each(|id| _ = eventually("it is unled", || devnet.client(id).health_problem()));
    devnet.start_node(5);
    let is_alarmed = |line: &str| line.starts_with("node 5") && line.contains("[no-source,");
    eventually("it says why", || devnet.problems().lines().any(is_alarmed).then_some(()));
    assert_eq!(devnet.client(5).role().unwrap(), "recovering");
    assert!(fails(&mut devnet.command(&["status"])).contains("no node leads"));
    // Nor does a cold start wait for one.
    devnet.end_node(6, Signal::KILL);
    (0..3).for_each(|id| devnet.start_node(id));
    devnet.wait_until_serving(5);
    devnet.client(5).send(&wallet.pay(Address::ZERO, 1));
}

#[test]
fn a_promoted_replica_leads_and_a_removed_one_is_fed_no_more() {
    let (devnet, mut wallet) = (cluster(4, 2, &[]), Wallet::new(0));
    assert!(
        fails(&mut devnet.command(&["add-node", "--host", &devnet.host(4)]))
            .contains("promote-node 4")
    );
    let mut interrupted = devnet.command(&["promote-node", "4"]).spawn().unwrap();
    eventually("it has its new key", || {
        devnet.node_dir(4).join("keys/renewed.key").exists().then_some(())
    });
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();
    for _ in 0..2 {
        assert_eq!(run(&devnet, "promote-node 4").trim(), "node 4 is a member");
    }
    run(&devnet, "move-leader --to 4");
    devnet.client(5).send(&wallet.pay(Address::ZERO, 1));
    for _ in 0..2 {
        run(&devnet, "remove-node 5");
    }
    let fed = || (0..5).map(|id| devnet.client(id).metric("forewarn_replicas_fed")).sum::<f64>();
    eventually("nobody feeds it", || (fed() == 0.0).then_some(()));
    assert!(devnet.client(5).health_problem().unwrap().contains("removed"));
    eventually("all is well", || devnet.problems().is_empty().then_some(()));
}

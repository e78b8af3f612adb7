//! Faults of one machine that hold up the others.

use std::fs;
use std::time::{Duration, Instant};

use crate::harness::Signal;
use crate::*;

#[test]
#[should_panic(expected = "known bug damaged-node-holds-up-a-cold-start")]
fn a_cold_start_does_not_wait_for_a_running_node_whose_state_is_damaged() {
    let mut devnet = Devnet::start(5, &[]);
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::write(devnet.node_dir(4).join("data/damaged-1"), "").unwrap();
    devnet.start_node(4);
    eventually("it has the alarm", || devnet.problems().find("state-damaged"));
    (0..4).for_each(|id| devnet.start_node(id));
    let mut since = None;
    let waits = eventually("it starts, or keeps waiting", || {
        if devnet.client(0).role()? != "recovering" {
            return Some(false);
        }
        devnet.problems().find("the members [4] do not answer")?;
        (since.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(10)).then_some(true)
    });
    // Its alarm's advice ends the wait.
    devnet.end_node(4, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(4).join("data")).unwrap();
    devnet.start_node(4);
    devnet.wait_until_serving(0);
    assert!(!waits, "known bug damaged-node-holds-up-a-cold-start");
}

#[test]
#[should_panic(expected = "known bug every-store-is-past-every-log")]
fn logs_that_all_end_before_their_stores_go_on_from_the_genesis() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.client(0).send(&Wallet::new(0).pay(Address::ZERO, 1));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    // Such stores cannot open, so they are moved aside.
    for id in 0..5 {
        fs::remove_dir_all(devnet.node_dir(id).join("data/store")).unwrap();
        devnet.start_node(id);
    }
    let has_started = eventually("it starts, or finds no store", || {
        let output = from(&devnet, CLUSTER, "resume --lost 0").output().unwrap();
        let finds_none = String::from_utf8_lossy(&output.stderr).contains("no peer answers. ");
        (output.status.success() || finds_none).then_some(output.status.success())
    });
    assert!(has_started, "known bug every-store-is-past-every-log");
}

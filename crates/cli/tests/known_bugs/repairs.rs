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

//! Real nodes on a machine that is slow for some of them.

mod harness;

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually};
use rustix::process::kill_process;

const PAUSE: &str = r#"forewarn_vital_seconds{vital="pause"}"#;
const HANDOVERS: &str = r#"forewarn_unfit_handovers_total{vital="pause"}"#;

/// Runs `watch` while the nodes `ids` are stopped for 140 ms in every 200, which is too short for
/// an election.
fn while_stuttering<T>(devnet: &Devnet, ids: &[u8], watch: impl FnOnce() -> T) -> T {
    let pids: Vec<_> = ids.iter().map(|id| devnet.pid(*id)).collect();
    let signal = |signal| pids.iter().for_each(|pid| kill_process(*pid, signal).unwrap());
    thread::scope(|scope| {
        let (_watching, ended) = channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(Duration::from_millis(60)) == Err(RecvTimeoutError::Timeout) {
                signal(Signal::STOP);
                thread::sleep(Duration::from_millis(140));
                signal(Signal::CONT);
            }
        });
        watch()
    })
}

#[test]
fn a_leader_that_is_frozen_by_turns_hands_over_unless_every_node_is() {
    let devnet = Devnet::start(5, &[]);
    let metric = |id, name| devnet.client(id).metric(name);
    let handovers = || devnet.ids().into_iter().map(|id| metric(id, HANDOVERS)).sum::<f64>();
    let mut wallet = Wallet::new(0);
    let mut pay = |id| devnet.client(id).send(&wallet.pay(Address::repeat_byte(7), 1));

    while_stuttering(&devnet, &devnet.ids(), || {
        for id in devnet.ids() {
            eventually("a node feels its pauses", || (metric(id, PAUSE) > 0.075).then_some(()));
        }
        // Twice what the rule takes.
        thread::sleep(Duration::from_secs(4));
    });
    pay(devnet.follower());
    assert_eq!(handovers(), 0.0);

    // On a busy machine an election may come first, and then its winner is tried.
    let slow = eventually("a leader hands over", || {
        let slow = devnet.leader();
        let has_left = || devnet.client(slow).role().filter(|role| role != "leader");
        while_stuttering(&devnet, &[slow], || eventually("it leaves office", has_left));
        (metric(slow, HANDOVERS) > 0.0).then_some(slow)
    });
    pay(slow);
    assert_eq!(handovers(), 1.0);
    let log = std::fs::read_to_string(devnet.node_dir(slow).join("node.log")).unwrap();
    assert!(log.contains("unfit to lead: the node is paused for"), "{log}");
}

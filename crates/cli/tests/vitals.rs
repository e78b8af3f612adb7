//! Real nodes on a machine that is slow for some of them.

mod harness;
#[path = "harness/read_faults.rs"]
mod read_faults;

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U256, hex};
use harness::{Devnet, PATIENCE, Signal, Wallet, eventually};
use read_faults::ReadFaults;
use rustix::process::kill_process;
use serde_json::json;

const PAUSE: &str = r#"forewarn_vital_seconds{vital="pause"}"#;
const HANDOVERS: &str = r#"forewarn_unfit_handovers_total{vital="pause"}"#;

/// Runs `watch` while the nodes `ids` are stopped for 140 ms in every 200, which is too short for
/// an election.
fn while_stuttering<T>(devnet: &Devnet, ids: &[u8], watch: impl FnOnce() -> T) -> T {
    while_frozen_by_turns(devnet, ids, [60, 140], watch)
}

fn while_frozen_by_turns<T>(
    devnet: &Devnet,
    ids: &[u8],
    turns_ms: [u64; 2],
    watch: impl FnOnce() -> T,
) -> T {
    let [running, frozen] = turns_ms.map(Duration::from_millis);
    let pids: Vec<_> = ids.iter().map(|id| devnet.pid(*id)).collect();
    let signal = |signal| pids.iter().for_each(|pid| kill_process(*pid, signal).unwrap());
    thread::scope(|scope| {
        let (_watching, ended) = channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(running) == Err(RecvTimeoutError::Timeout) {
                signal(Signal::STOP);
                thread::sleep(frozen);
                signal(Signal::CONT);
            }
        });
        watch()
    })
}

/// Runs `watch` while four wallets each pay through each of `ids`. None may be refused.
fn while_paying<T>(devnet: &Devnet, ids: &[u8], watch: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let pay = |(number, id): (usize, &u8)| {
            let (client, mut wallet) = (devnet.client(*id), Wallet::new(number as _));
            let (paying, ended) = channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout)
                {
                    client.send_unrefused(&wallet.pay(Address::repeat_byte(7), 1));
                }
            });
            paying
        };
        let _paying = Vec::from_iter(ids.iter().flat_map(|id| [id; 4]).enumerate().map(pay));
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

#[test]
fn a_leader_that_loses_most_of_its_time_in_short_pauses_hands_over_and_nothing_is_refused() {
    let devnet = Devnet::start(5, &[]);
    let handovers = r#"forewarn_unfit_handovers_total{vital="work"}"#;
    // On a busy machine an election may come first, and then its winner is tried.
    while_paying(&devnet, &[devnet.follower()], || {
        eventually("a leader hands over", || {
            let slow = devnet.leader();
            let has_left = || devnet.client(slow).role().filter(|role| role != "leader");
            while_frozen_by_turns(&devnet, &[slow], [8, 22], || eventually("it leaves", has_left));
            (devnet.client(slow).metric(handovers) == 1.0).then_some(())
        });
    });
}

#[test]
fn the_heir_is_not_a_slow_machine_and_leads_after_a_crash() {
    let mut devnet = Devnet::start(5, &[]);
    let (leader, next) = (devnet.leader(), (devnet.leader() + 1) % 5);
    let is_heir = |id: &u8| devnet.client(*id).metric("forewarn_is_heir") == 1.0;
    let heir = while_frozen_by_turns(&devnet, &[next], [8, 22], || {
        let heir = || devnet.ids().into_iter().find(is_heir);
        assert_ne!(eventually("an heir is named", heir), next);
        let knows =
            |id, heir| devnet.client(id).try_metric("forewarn_heir") == Some(f64::from(heir));
        eventually("all have heard of it", || {
            heir().filter(|heir| devnet.ids().into_iter().all(|id| knows(id, *heir)))
        })
    });
    devnet.end_node(leader, Signal::KILL);
    let leads = |id: &u8| devnet.client(*id).role().is_some_and(|role| role == "leader");
    assert_eq!(eventually("one leads", || devnet.ids().into_iter().find(leads)), heir);
}

#[test]
fn two_of_three_starved_followers_fail_their_health_check_until_they_are_fed() {
    let devnet = Devnet::start(7, &[]);
    let starved = [1, 2, 3].map(|step| (devnet.leader() + step) % 7);
    let is_too_slow =
        |id: &u8| devnet.client(*id).health_problem().is_some_and(|it| it.starts_with("too slow"));
    let failing = || Vec::from_iter(devnet.ids().into_iter().filter(is_too_slow));
    while_paying(&devnet, &starved, || {
        while_stuttering(&devnet, &starved, || {
            for id in starved {
                let is_strained = || devnet.client(id).metric("forewarn_strained") == 1.0;
                eventually("it feels the strain", || is_strained().then_some(()));
            }
            let first = eventually("two fail", || Some(failing()).filter(|ids| ids.len() >= 2));
            assert!(first.len() == 2 && first.iter().all(|id| starved.contains(id)), "{first:?}");
            (0..5).for_each(|_| assert!(failing().len() <= 2));
        });
        eventually("they pass again", || failing().is_empty().then_some(()));
    });
}

fn start_with_faults() -> (Devnet, ReadFaults) {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    let faults = ReadFaults::new(&mut devnet);
    devnet.open(&[]);
    (devnet, faults)
}

/// Large between nodes too, as forwards leave zeros out.
fn large_payment(wallet: &mut Wallet) -> Vec<u8> {
    wallet.sign(Address::repeat_byte(7).into(), U256::ZERO, &[1; 10_000]).into()
}

#[test]
fn a_leader_that_payments_cannot_reach_hands_over() {
    let (devnet, faults) = start_with_faults();
    let mut wallets = [0, 1, 2, 3].map(Wallet::new);
    // On a busy machine an election may come first, and then its winner is tried.
    eventually("a leader hands over", || {
        let leader = devnet.leader();
        faults.end();
        faults.narrow(devnet.ports.base() + 33 + u16::from(leader));
        thread::scope(|scope| {
            let followers = devnet.ids().into_iter().filter(|id| *id != leader);
            for (id, wallet) in followers.zip(&mut wallets) {
                let (client, raw) = (devnet.client(id), large_payment(wallet));
                scope.spawn(move || client.send(&raw));
            }
        });
        has_left_for_a_jam(&devnet, leader).then_some(())
    });
}

/// Sends large payments through the `followers` until `is_done`, or for `time`. Returns whether it is.
fn jam(devnet: &Devnet, followers: &[u8], time: Duration, is_done: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() > time {
            return false;
        }
        thread::scope(|scope| {
            for &id in followers {
                let raw = hex::encode_prefixed(large_payment(&mut Wallet::new(id.into())));
                let client = devnet.client(id);
                scope.spawn(move || {
                    client.try_call("eth_sendRawTransactionSync", json!([raw, 1000]))
                });
            }
        });
    }
    true
}

fn has_left_for_a_jam(devnet: &Devnet, id: u8) -> bool {
    let log = std::fs::read_to_string(devnet.node_dir(id).join("node.log")).unwrap();
    log.contains("unfit to lead: payments cannot pass")
}

#[test]
fn a_leader_hands_over_if_every_link_that_carries_payments_is_jammed() {
    let (devnet, faults) = start_with_faults();
    // On a busy machine an election may come first, and then its winner is tried.
    let has_left = eventually("a leader hands over, or stays though it knows", || {
        let leader = devnet.leader();
        let status = || devnet.client(leader).call("forewarn_status", json!([]));
        let (term, used) = (status()["term"].take(), [1, 2].map(|step| (leader + step) % 5));
        faults.end();
        faults.narrow(devnet.ports.base() + 33 + u16::from(leader));
        // Over twice what the rule takes.
        jam(&devnet, &used, Duration::from_secs(40), || status()["term"] != term);
        let (has_left, status) = (has_left_for_a_jam(&devnet, leader), status());
        let knows = status["alarm"].as_str().is_some_and(|it| it.contains("payments cannot pass"));
        (has_left || knows && status["term"] == term).then_some(has_left)
    });
    assert!(has_left, "it stays");
}

/// A successor could commit none of its own clients' large payments, and would be replaced in its turn.
#[test]
fn a_leader_stays_if_large_packets_reach_no_node() {
    let (devnet, faults) = start_with_faults();
    let (leader, mut followers) = (devnet.leader(), devnet.ids());
    followers.retain(|id| *id != leader);
    faults.narrow(0);
    let one_has_left = || (0..5).any(|id| has_left_for_a_jam(&devnet, id));
    assert!(!jam(&devnet, &followers, PATIENCE, one_has_left), "one has left");
}

//! What an operator's monitoring sees of real nodes.

mod harness;

use std::collections::BTreeSet;

use alloy_primitives::{Address, hex};
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds};
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;

const ALERTS: &str = include_str!("../../../packaging/monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../packaging/monitoring/dashboard.json");
const PAYEE: Address = Address::repeat_byte(7);

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with("forewarn_")).collect()
}

#[track_caller]
fn reads(devnet: &Devnet, id: u8, name: &str, value: f64) {
    let what = format!("{name} is {value} on node {id}");
    eventually(&what, || (devnet.client(id).metric(name) == value).then_some(()));
}

#[test]
fn every_metric_that_the_alerts_and_the_dashboard_name_is_served() {
    let devnet = Devnet::start(4, &[]);
    let client = devnet.client(devnet.follower());
    client.send(&Wallet::new(0).pay(PAYEE, 1));
    client.try_call("eth_sendRawTransactionSync", json!(["0x02c0"])).unwrap_err();
    let wanted = &metric_names(ALERTS) | &metric_names(DASHBOARD);
    assert!(wanted.len() > 20);
    reads(&devnet, devnet.follower(), "forewarn_has_leader", 1.0);
    assert_eq!(&wanted - &metric_names(&client.metrics()), BTreeSet::new());

    let version = format!("forewarn_build_info{{version=\"{}\"}}", env!("CARGO_PKG_VERSION"));
    assert_eq!(client.metric(&version), 1.0);
    let volume = rustix::fs::statvfs(devnet.dir()).unwrap();
    let size = (volume.f_blocks * volume.f_frsize) as f64;
    assert_eq!(client.metric("forewarn_disk_size_bytes"), size);
    assert!((1.0..size).contains(&client.metric("forewarn_disk_free_bytes")));
}

#[test]
fn a_member_that_is_down_shows_in_the_metrics_and_fails_status() {
    let mut devnet = Devnet::start(5, &[]);
    let (old, status) = (devnet.leader(), || devnet.command(&["status"]));
    let mut status = status();
    let mut is_well = || status.output().unwrap().status.success().then_some(());
    eventually("status succeeds", &mut is_well);
    reads(&devnet, old, "forewarn_members_reachable", 5.0);
    let term = devnet.client(old).metric("forewarn_term");

    devnet.end_node(old, Signal::KILL);
    let new = eventually("the metrics name a leader of a later term", || {
        devnet.ids().into_iter().find(|id| {
            let metric = |name| devnet.client(*id).metric(name);
            metric(r#"forewarn_role{role="leader"}"#) == 1.0 && metric("forewarn_term") > term
        })
    });
    reads(&devnet, new, "forewarn_members_reachable", 4.0);
    reads(&devnet, new, "forewarn_members", 5.0);
    eventually("status names the member", || {
        let error = fails(&mut devnet.command(&["status"]));
        error.contains(&format!("the members [{old}] are down")).then_some(())
    });

    devnet.start_node(old);
    eventually("status succeeds again", is_well);
}

#[test]
fn a_follower_that_cannot_store_entries_shows_its_lag_and_does_not_count_as_working() {
    let devnet = Devnet::start(5, &[]);
    let (leader, stuck, mut wallet) = (devnet.leader(), devnet.follower(), Wallet::new(0));
    reads(&devnet, leader, "forewarn_members_working", 5.0);
    // A limit on file sizes stands in for a full disk.
    let limit_files = |current| {
        prlimit(Some(devnet.pid(stuck)), Resource::Fsize, Rlimit { current, maximum: None })
    };
    limit_files(Some(1)).unwrap();
    (0..30).for_each(|_| _ = devnet.client(leader).send(&wallet.pay(PAYEE, 1)));
    let client = devnet.client(stuck);
    eventually("it shows its lag", || {
        let lag = client.call("forewarn_status", json!([]))["lag"].as_u64().unwrap();
        (lag >= 25 && client.metric("forewarn_lag_entries") >= 25.0).then_some(())
    });
    reads(&devnet, leader, "forewarn_members_working", 4.0);
    reads(&devnet, leader, "forewarn_members_reachable", 5.0);

    limit_files(None).unwrap();
    reads(&devnet, leader, "forewarn_members_working", 5.0);
    reads(&devnet, stuck, "forewarn_lag_entries", 0.0);
}

#[test]
fn a_removed_node_says_so_even_after_a_restart() {
    let mut devnet = Devnet::start(5, &[]);
    let removed = devnet.follower();
    let client = devnet.client(removed);
    let says_so = || {
        let status = client.try_call("forewarn_status", json!([])).ok()?;
        status["alarm"].as_str()?.contains("has been removed").then_some(())
    };
    assert_eq!(says_so(), None);
    succeeds(&mut devnet.command(&["remove-node", &removed.to_string()]));
    eventually("it says that it is removed", says_so);
    reads(&devnet, removed, "forewarn_halted", 1.0);
    let payment = json!([hex::encode_prefixed(Wallet::new(0).pay(PAYEE, 1))]);
    assert_eq!(client.try_call("eth_sendRawTransactionSync", payment).unwrap_err()["code"], 5);

    devnet.end_node(removed, Signal::TERM);
    devnet.start_node(removed);
    eventually("it says so again", says_so);
    eventually("the rest are well", || devnet.problems().is_empty().then_some(()));
}

#[test]
fn a_node_survives_sighup() {
    let devnet = Devnet::start(4, &[]);
    // A fatal signal ends a process before it runs again, so the payments need no wait.
    devnet.ids().into_iter().for_each(|id| devnet.signal(id, Signal::HUP));
    let mut wallet = Wallet::new(0);
    for id in devnet.ids() {
        devnet.client(id).send(&wallet.pay(PAYEE, 1));
    }
}

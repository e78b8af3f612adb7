//! A node's alarms, as a client, a balancer, a monitor and the operator see them.

use rustix::process::{Resource, Rlimit, prlimit};

use crate::harness::fails;
use crate::read_faults::ReadFaults;
use crate::*;

/// A limit on file sizes stands in for a full disk.
fn set_full(devnet: &Devnet, id: u8, is_full: bool) {
    let limit = Rlimit { current: is_full.then_some(1), maximum: None };
    prlimit(Some(devnet.pid(id)), Resource::Fsize, limit).unwrap();
}

/// Waits until the node has just these alarms, and returns its status.
#[track_caller]
fn await_codes(devnet: &Devnet, id: u8, codes: &[&str]) -> Value {
    eventually(&format!("node {id} has the alarms {codes:?}"), || {
        let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
        let found = status["alarms"].as_array()?.iter().map(|it| it["code"].as_str().unwrap());
        found.eq(codes.iter().copied()).then_some(status)
    })
}

#[test]
fn a_full_disk_hides_no_other_alarm_and_only_the_operator_is_told_of_paths() {
    let mut devnet = Devnet::start(5, &[]);
    let id = devnet.follower();
    devnet.end_node(id, Signal::TERM);
    let folder = NodeFolder::new(devnet.node_dir(id));
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![devnet.scratch().join("the secret bank/archive").into()];
    folder.save_config(&config).unwrap();
    devnet.shift_clock(id, 60);
    devnet.start_node(id);
    let before = await_codes(&devnet, id, &["clock-disputed", "archive-failing"]);
    let client = devnet.client(id);
    eventually("it is healthy", || client.health_problem().is_none().then_some(()));

    set_full(&devnet, id, true);
    let status = await_codes(&devnet, id, &["disk-full", "clock-disputed", "archive-failing"]);
    assert_eq!(status["alarms"][2]["since"], before["alarms"][1]["since"]);
    assert!(client.health_problem().unwrap().starts_with("alarm: the disk is full"));
    let problems = devnet.problems();
    for alarm in status["alarms"].as_array().unwrap() {
        let [code, effect, detail] =
            ["code", "effect", "detail"].map(|field| alarm[field].as_str().unwrap());
        assert!(status["alarm"].as_str().unwrap().contains(detail));
        assert!(problems.contains(&format!("[{code}, for ")), "{problems}");
        let metric =
            format!(r#"forewarn_alarm_start_time_seconds{{code="{code}",effect="{effect}"}}"#);
        eventually(&metric, || (client.metric(&metric) > 0.0).then_some(()));
    }
    assert_eq!(client.metric("forewarn_refusing_payments"), 1.0);
    assert!(problems.contains("the secret bank"), "{problems}");
    assert!(!client.call("forewarn_report", json!([])).to_string().contains("secret"));

    set_full(&devnet, id, false);
    await_codes(&devnet, id, &["clock-disputed", "archive-failing"]);
    client.send_unrefused(&Wallet::new(0).pay(PAYEE, 1));
}

/// Every disk fails reads, so a node with that alarm leads. With full disks none would for long.
#[test]
fn clear_halt_does_not_take_a_failing_disk_for_a_halt() {
    let mut devnet = Devnet::start(5, &["--disk", "io2"]);
    devnet.stop();
    let faults = ReadFaults::new(&mut devnet);
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    faults.hang(".entries");
    for id in 0..5 {
        eventually("its reads hang", || alarm(&devnet, id)?.find("the disk fails reads"));
    }
    let said = fails(&mut devnet.command(&["clear-halt"]));
    assert!(said.contains("commits are not halted. If copies"), "{said}");
}

//! `forewarn bench --faults`: a short run keeps every promise, and planted bugs are caught.

mod harness;

use harness::{Devnet, Ports, forewarn, succeeds};
use serde_json::Value;

fn last_line(output: &str) -> Value {
    serde_json::from_str(output.lines().last().expect("no verdict")).unwrap()
}

fn faults(ports: &Ports, flags: &str) -> std::process::Command {
    let line = format!("bench --nodes 5 --rate 500 --base-port {} {flags}", ports.base());
    forewarn(line.split_whitespace())
}

#[test]
fn one_fault_of_each_kind_breaks_no_promise() {
    let ports = Ports::take();
    let verdict = last_line(&succeeds(&mut faults(&ports, "--faults 13 --seed 1")));
    assert_eq!(verdict["faults"].as_object().unwrap().len(), 13);
    for (promise, finding) in verdict["promises"].as_object().unwrap() {
        assert!(finding["checks"].as_u64() > Some(0), "{promise} was not checked");
    }
}

#[test]
fn a_record_of_given_endpoints_can_be_judged_again() {
    let devnet = Devnet::start(5, &[]);
    let record = devnet.scratch().join("record.jsonl");
    let endpoints: Vec<_> = devnet.ids().into_iter().map(|id| devnet.url(id)).collect();
    let flags = "bench --faults 0 --seconds 2 --rate 500 --endpoints".split(' ');
    let first = succeeds(forewarn(flags).arg(endpoints.join(",")).arg("--record").arg(&record));
    assert_eq!(succeeds(forewarn(["bench", "--judge"]).arg(&record)), first);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn each_planted_bug_breaks_its_promise() {
    for (bug, flags, promise) in [
        (
            "no-lease-check",
            "--faults 0 --seconds 30 --rate 1500 --cache 256KiB --devnet=--fill-delay=20ms \
             --devnet=--audit-share=0",
            "exact-reads",
        ),
        ("receipt-before-fsync", "--faults 4 --fault-kinds blackout", "durable"),
        ("vote-while-recovering", "--faults 3 --fault-kinds amnesia", "durable"),
        ("serve-while-recovering", "--faults 10 --fault-kinds kill", "caught-up-first"),
        ("uncommitted-read", "--faults 6 --fault-kinds stall", "exact-reads"),
        ("uncommitted-refusal", "--faults 12 --fault-kinds mute", "refusals-rest-on-commits"),
    ] {
        let (ports, evidence) = (Ports::take(), tempfile::tempdir().unwrap());
        let mut command = faults(&ports, flags);
        command.args(["--seed", "1", "--states"]).arg(evidence.path());
        let output = command.env("FOREWARN_PLANTED_BUG", bug).output().unwrap();
        let verdict = last_line(&String::from_utf8_lossy(&output.stdout));
        assert!(verdict["promises"][promise]["broken"].as_u64() > Some(0), "{bug}: {verdict}");
    }
}

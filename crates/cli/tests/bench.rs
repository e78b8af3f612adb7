//! `forewarn bench`, small: every workload agrees with its model, and a wrong state is caught.

mod harness;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use harness::{Devnet, Ports, fails, forewarn, succeeds};
use serde_json::Value;

const SMALL: &str = "bench --wallets 500 --slots 20000 --rate 200 --seconds 1 --warm-up 0 \
                     --timeout 60 --check-values 2000";

fn bench(flags: &str) -> std::process::Command {
    forewarn(SMALL.split_whitespace().chain(flags.split_whitespace()))
}

/// Runs on a cluster of its own, and returns the last line.
fn report(flags: &str) -> Value {
    let ports = Ports::take();
    let output = succeeds(&mut bench(&format!("--nodes 5 --base-port {} {flags}", ports.base())));
    serde_json::from_str(output.lines().last().unwrap()).unwrap()
}

#[track_caller]
fn assert_checked(report: &Value) {
    let checked = &report["checked"];
    assert_eq!(checked["against_model"], true);
    assert_eq!(checked["wrong"]["count"], 0);
    assert!(checked["receipts"].as_u64() > Some(0), "{report}");
}

#[test]
fn pay_is_right_in_every_mode_and_replays() {
    let report = report("--warming hints,self,off --lookups 3 --replay");
    assert_eq!(report["runs"].as_array().unwrap().len(), 3);
    report["runs"].as_array().unwrap().iter().for_each(assert_checked);
}

#[test]
fn the_stores_are_aged_by_payments_that_are_checked_and_not_timed() {
    let ports = Ports::take();
    let flags = format!("--nodes 4 --base-port {} --cache 2MiB --age 1", ports.base());
    let output = succeeds(&mut bench(&flags));
    assert!(output.contains("by 1172 payments, which takes 6 s"), "{output}");
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_checked(&report);
    assert!(report["checked"]["receipts"].as_u64() > Some(1000), "{report}");
    assert_eq!(report["phases"].as_array().unwrap().len(), 1);
}

#[test]
fn look_ups_of_new_old_and_unknown_hashes_are_all_answered() {
    let report =
        report("--workload checkout --batch 1 --lookups 4 --old-lookups 1 --unknown-lookups 1");
    assert_checked(&report);
    let lookups = &report["phases"][0]["lookups"];
    assert!(lookups["due"].as_u64() > Some(0) && lookups["due"] == lookups["answered"], "{report}");
}

/// tests/clients/bench.test.mjs compares the calls with the real libraries', and spoils their answers.
#[test]
fn a_librarys_calls_are_all_answered_and_what_would_revert_is_not_sent() {
    for (client, estimate, calls) in [
        ("viem", "eth_fillTransaction", 3),
        ("viem-sync --websocket", "eth_fillTransaction", 2),
        ("ethers", "eth_estimateGas", 9),
        ("ethers-batched", "eth_estimateGas", 9),
    ] {
        let load = "--workload checkout --then mix:200 --seconds 3";
        let report = report(&format!("{load} --client {client}"));
        assert_checked(&report);
        let phase = &report["phases"][0];
        assert!(phase["declined"].as_u64() > Some(0), "{report}");
        assert!(phase["calls"][estimate]["answered"].as_u64() > Some(0), "{report}");
        let made =
            report["phases"].as_array().unwrap().iter().filter_map(|it| it["calls"].as_object());
        assert_eq!(BTreeSet::from_iter(made.flat_map(|it| it.keys())).len(), calls, "{report}");
    }
}

#[test]
fn statements_of_ether_and_tokens_agree_with_the_receipts() {
    let report = report(
        "--workload transfer --beside checkout:200 --statements 50 --reads-at all --seconds 3",
    );
    assert_checked(&report);
    assert!(report["phases"][0]["statements"]["mean_rows"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn subscribers_hear_each_transfer_once_though_their_node_is_killed() {
    let report =
        report("--workload transfer --subscribers 500 --reads-at leader --seconds 4 --kill-at 2");
    assert_checked(&report);
    assert!(report["phases"][0]["heard"]["per_second"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn a_budget_times_every_stage_of_a_hinted_payment_and_names_the_threads() {
    let report = report("--budget --starve");
    assert_checked(&report);
    let budget = &report["phases"][2]["budget"];
    let stages = budget["stages_ms"].as_array().unwrap();
    for stage in ["checking", "preparing", "sealing", "replicating", "delivering", "waking"] {
        let ms = stages.iter().find(|it| it[0] == stage).unwrap()[1].as_f64();
        assert!(ms > Some(0.0), "{stage} in {budget}");
    }
    assert!(budget["leader_sent_bytes"].as_f64() > Some(100.0), "{budget}");
    let counters = report["phases"][2]["costs"]["leader_counters"].as_object().unwrap();
    assert!(counters.contains_key(r#"forewarn_cpu_microseconds_total{thread="executor"}"#));
}

fn row<'a>(rows: &'a Value, name: &str) -> &'a Value {
    rows.as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()
}

#[test]
fn a_budget_shows_who_was_paused_and_the_distance_between_sites() {
    let report = report("--budget --seconds 3 --sites 100 --pause follower:10/50");
    assert_checked(&report);
    let budget = &report["phases"][0]["budget"];
    let machines = budget["machines"].as_array().unwrap();
    assert_eq!(machines.iter().filter(|it| it["paused"].as_f64() > Some(0.0)).count(), 1);
    // No site of five nodes can commit by itself.
    assert!(budget["limit_ms"].as_f64() > Some(100.0), "{budget}");
    let block = row(&budget["waits"]["parts"], "its block");
    assert!(block["p50_ms"].as_f64() > Some(100.0), "{budget}");
}

#[test]
fn a_sampler_gives_the_machines_times_of_nodes_that_others_started() {
    let files = tempfile::tempdir().unwrap();
    let [genesis, state] = ["genesis.json", "state.jsonl"].map(|name| files.path().join(name));
    succeeds(bench("--write-genesis").arg(files.path()));
    let [genesis, state] = [&genesis, &state].map(|path| path.to_str().unwrap());
    let devnet = Devnet::start(5, &["--genesis", genesis, "--state", state]);
    let urls = Vec::from_iter((0..5).map(|node| devnet.url(node))).join(",");
    let ports = Ports::take();
    let flags = format!("--endpoints {urls} --budget --sampler-port {}", ports.base());
    assert!(fails(&mut bench(&flags)).contains("run `forewarn bench --sampler"));

    let mut sampler = bench(&format!("--sampler 127.0.0.1:{}", ports.base()));
    let mut sampler = sampler.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(sampler.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let output = bench(&flags).output();
    sampler.kill().and_then(|()| sampler.wait()).unwrap();
    let output = String::from_utf8(output.unwrap().stdout).unwrap();
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    let machines = report["phases"][0]["budget"]["machines"].as_array().unwrap();
    assert_eq!(machines.len(), 6);
    for machine in machines {
        let shares = ["computing", "sending", "others", "disk", "stolen", "idle"];
        let sum: f64 = shares.iter().map(|it| machine[it].as_f64().unwrap()).sum();
        assert!(sum > 0.999, "{machine}");
    }
}

#[test]
fn the_other_workloads_agree_with_their_models() {
    for flags in [
        "--workload transfer --beside heavy:100 --confirm poll",
        "--workload hot --beside hot-chain:100 --batch 1",
        "--workload contended --beside escrow:100:20 --cache 4MiB --devnet=--fill-delay=5ms",
        "--workload wide --rate 3 --beside contended:100",
        "--beside unfunded:100",
    ] {
        assert_checked(&report(flags));
    }
}

#[test]
fn the_realistic_workloads_agree_with_their_models_under_either_call() {
    let steps = "--then bulk:1000,banks:500,auction:500,mix:1000 --lookups 1 --replay";
    for confirm in ["sync", "poll"] {
        let report = report(&format!("--workload checkout --rate 500 {steps} --confirm {confirm}"));
        assert_checked(&report);
        assert!(report["checked"]["reverted"].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn remit_agrees_with_its_model() {
    let report = report("--workload remit --rate 1000 --replay");
    assert_checked(&report);
    assert!(report["checked"]["reverted"].as_u64() > Some(0), "{report}");
}

/// scripts/test-clients runs the workloads on published contracts itself, since they need npm.
#[test]
fn safe_says_how_to_install_its_packages() {
    let empty = tempfile::tempdir().unwrap();
    let output = fails(bench("--workload safe").env("FOREWARN_BENCH_PACKAGES", empty.path()));
    assert!(
        output.contains("@openzeppelin/contracts 4.9.6") && output.contains("npm ci"),
        "{output}"
    );
}

#[test]
fn the_burdens_agree_with_their_models() {
    let steps = "--then spin:2,passkeys:1,shout:1,spin-unfunded:5,passkeys-unfunded:5";
    assert_checked(&report(&format!("--workload lottery --rate 20 {steps} --beside pay:50")));
}

#[test]
fn the_awkward_workloads_agree_with_their_models() {
    let steps =
        "--then queue:200,hashing:5,authorizations:2,cold-code:50,authorizations-unfunded:5";
    for beside in ["slow-total", "slow-number"] {
        let report = report(&format!("--workload till {steps} --beside {beside}:1/30 --replay"));
        assert_checked(&report);
        let offered = |phase: &Value| phase["beside"]["offered"] == 1;
        assert!(report["phases"].as_array().unwrap().iter().all(offered), "{report}");
    }
}

#[test]
fn awkward_senders_are_all_paid_over_either_transport() {
    for flags in [
        "--beside transfer:1/5:100 --withhold 100 --websocket --connections 1 --batch 1",
        "--beside transfer:200 --lone --ahead 20 --resend-after 50 --connections 64 --alone 4",
    ] {
        let report = report(&format!("{flags} --gas-limit 500000"));
        assert_checked(&report);
        let phase = &report["phases"][0];
        assert!(phase["beside"]["offered"].as_u64() >= Some(100), "{report}");
        assert_eq!(phase["beside"]["receipted"], phase["beside"]["offered"]);
        assert!(phase["alone_p99_ms"].is_number(), "{report}");
    }
}

#[test]
fn an_outage_is_seen_and_what_was_sent_again_is_paid_once() {
    for kind in ["cut --outage-seconds 4", "restart --outage-seconds 1"] {
        let report = report(&format!("--workload checkout --outage {kind}"));
        assert_checked(&report);
        assert!(report["outage_ms"].as_f64() > Some(0.0), "{report}");
        assert_eq!(report["checked"]["successes_not_applied"], 0);
    }
}

#[test]
fn a_payment_that_is_always_refused_is_tried_three_times_and_given_up() {
    let report = report("--workload transfer --gas-limit 20000 --tries 3 --seconds 3");
    let phase = &report["phases"][0];
    let count = |name: &str| phase[name].as_u64().unwrap();
    assert!(count("offered") > 0 && count("refused") == count("offered"), "{report}");
    let errors = report["errors"].as_object().unwrap().values().filter_map(Value::as_u64);
    assert_eq!(errors.sum::<u64>(), 3 * count("offered"), "{report}");
}

#[test]
fn the_faults_at_the_peak_happen_and_every_answer_is_right() {
    for (run, flags) in [("freezes-three", "--pause-at 1"), ("site-until", "--kill-at 1 --nodes 6")]
    {
        let ports = Ports::take();
        let small = "--scenario peak --holding checkout --fill-cache 0 --capacity 250 --seconds 8";
        let flags = format!("{small} --nodes 5 --only {run} {flags} --base-port {}", ports.base());
        // Its conditions are of speed, which a test does not judge.
        let output = String::from_utf8(bench(&flags).output().unwrap().stdout).unwrap();
        let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
        let report = &report["runs"][0];
        assert_checked(report);
        assert!(report["elections"].as_f64() > Some(0.0), "{report}");
        assert!(report["aftermath"]["slow_seconds"].is_number(), "{report}");
    }
}

#[test]
fn a_ramp_rises_from_a_tenth_to_a_share_of_the_capacity() {
    let report = report("--of-capacity 50 --capacity 800 --ramp 2");
    assert_checked(&report);
    let rates = report["phases"].as_array().unwrap().iter().map(|it| it["rate"].as_f64().unwrap());
    assert_eq!(Vec::from_iter(rates), [40.0, 160.0, 280.0, 400.0]);
}

#[test]
fn a_missed_condition_fails_the_command() {
    let ports = Ports::take();
    // No cluster refuses anything at this rate, so the run shows nothing about overload.
    let flags =
        "--scenario flood --only in-order --holding mix --beside bulk:100 --nodes 5 --base-port";
    let output = fails(bench(flags).arg(ports.base().to_string()));
    assert!(output.contains("of the scenario's conditions were missed"), "{output}");
}

#[test]
fn a_saved_model_checks_a_series_of_runs_and_notices_one_that_it_missed() {
    let files = tempfile::tempdir().unwrap();
    let [genesis, state, model] = ["genesis", "state", "model"].map(|name| files.path().join(name));
    for (name, path) in [("genesis", &genesis), ("state", &state)] {
        fs::write(path, succeeds(&mut bench(&format!("--holding mix --print {name}")))).unwrap();
    }
    let [genesis, state, model] = [&genesis, &state, &model].map(|path| path.to_str().unwrap());
    let devnet = Devnet::start(5, &["--genesis", genesis, "--state", state]);
    let unsaved = format!("--endpoints {}", devnet.url(devnet.follower()));
    let saved = format!("{unsaved} --model {model}");
    for workload in ["checkout", "auction", "mix", "checkout"] {
        let output = succeeds(&mut bench(&format!("{saved} --workload {workload}")));
        assert_checked(&serde_json::from_str(output.lines().last().unwrap()).unwrap());
    }
    assert!(succeeds(&mut bench(&unsaved)).contains("nonces only"));
    assert!(fails(&mut bench(&saved)).contains("has not seen"));
}

#[test]
fn one_wrong_slot_fails_the_run() {
    let files = tempfile::tempdir().unwrap();
    let [genesis, state] = ["genesis.json", "state.jsonl"].map(|name| files.path().join(name));
    succeeds(bench("--workload hot --write-genesis").arg(files.path()));
    // The hot value is in slot 1. With another, each deposit succeeds, but into the wrong pool.
    let (text, slot) = (fs::read_to_string(&state).unwrap(), format!(r#""0x{:064x}":"0x"#, 1));
    let (before, after) = text.split_once(&slot).unwrap();
    fs::write(&state, format!("{before}{slot}{}", &after[2..])).unwrap();

    let [genesis, state] = [&genesis, &state].map(|path| path.to_str().unwrap());
    let devnet = Devnet::start(5, &["--genesis", genesis, "--state", state]);
    let flags = format!("--workload hot --endpoints {}", devnet.url(devnet.follower()));
    assert!(fails(&mut bench(&flags)).contains("answers were wrong"));
}

#[test]
fn true_witnesses_fill_the_leaders_cache_and_forged_ones_change_nothing() {
    let report = report(
        "--workload heavy --beside contended:100 --warm-up 1 --seconds 2 --cache 2MiB --replay \
         --hint-fault forged",
    );
    assert_checked(&report);
    let counters = report["phases"][0]["costs"]["leader_counters"].as_object().unwrap();
    for moved in [r#"outcome="failed""#, r#"source="witness""#] {
        assert!(counters.keys().any(|series| series.contains(moved)), "{moved}: {counters:?}");
    }
}

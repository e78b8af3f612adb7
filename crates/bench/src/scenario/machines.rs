//! The scenarios in which machines are slow, or far apart. Nodes keep their default settings.

use super::{Judge, Runs, Scenario, last_phase};
use crate::latency::P99_LIMIT_MS;
use crate::report::Report;

const STARVED_TIMES_CALM_MAX: f64 = 1.2;
const PAUSED_TIMES_CALM_MAX: f64 = 1.5;
const SITES_P99_LIMIT_MS: f64 = 150.0;
const STEADY: &str = "--workload checkout --fill-cache 20000 --seconds 30 --budget";

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    if scenario == Scenario::Starved {
        for (workload, rate) in [("checkout", 60_000), ("bulk", 40_000), ("banks", 40_000)] {
            let load = format!("--workload {workload} --rate {rate} --fill-cache 20000");
            runs.add(workload, &format!("{load} --seconds 60 --alone 64 --starve"), "hints");
        }
    } else if scenario == Scenario::Noisy {
        runs.add("calm", &format!("{STEADY} --rate 20000"), "hints");
        let pauses =
            [("all", "all:10/50"), ("followers", "followers:10/50"), ("one", "follower:50/200")];
        for (name, pauses) in pauses {
            runs.add(name, &format!("{STEADY} --rate 20000 --pause {pauses}"), "hints");
        }
    } else if scenario == Scenario::Sites {
        runs.add("three", &format!("{STEADY} --rate 40000 --sites 30"), "hints");
    } else {
        for half in ["cores", "time"] {
            let load = "--workload checkout --rate 20000 --warm-up 0 --seconds 40";
            runs.add(half, &format!("{load} --halve-leader {half}"), "hints");
        }
    }
}

pub(super) fn judge(scenario: Scenario, report: &Report, all: &[Report], judge: &mut Judge) {
    let or_never = |second: Option<usize>| second.map_or(f64::INFINITY, |it| it as f64);
    if let (Scenario::Starved, [calm, starved, fed]) = (scenario, &report.phases[..]) {
        let others = "the other followers' p99, ms";
        judge.at_most(others, starved.main.others_p99_ms, P99_LIMIT_MS);
        // Elsewhere a sender's nonces go through every follower, and so wait for the starved one.
        if report.name.starts_with("checkout") {
            let times = starved.main.others_p99_ms / calm.main.others_p99_ms;
            judge.at_most("that, over its calm value", times, STARVED_TIMES_CALM_MAX);
        }
        if starved.main.worst_node_p99_ms > P99_LIMIT_MS {
            let second = or_never(starved.response.unhealthy_second());
            judge.at_most("seconds until the late one failed /health", second, 2.0);
        }
        let at_once = report.phases.iter().map(|it| it.response.unhealthy_max()).max();
        judge.at_most("nodes that failed /health at once", at_once.unwrap_or(0) as f64, 2.0);
        let at_end = fed.response.unhealthy.last().map_or(f64::NAN, |&count| count as f64);
        judge.at_most("nodes that failed it at the end", at_end, 0.0);
    } else if scenario == Scenario::Sites {
        judge.at_most("p99, ms", last_phase(report).main.p99_ms, SITES_P99_LIMIT_MS);
    } else if report.name.starts_with("one") {
        let others_ms = |it: &Report| last_phase(it).main.others_p99_ms;
        judge.at_most("the other followers' p99, ms", others_ms(report), P99_LIMIT_MS);
        if let Some(calm) = all.iter().find(|it| it.name.starts_with("calm")) {
            let times = others_ms(report) / others_ms(calm);
            judge.at_most("that, over its calm value", times, PAUSED_TIMES_CALM_MAX);
        }
    } else if scenario == Scenario::Noisy {
        judge.at_most("p99, ms", last_phase(report).main.p99_ms, P99_LIMIT_MS);
    } else {
        let second = or_never(last_phase(report).response.new_leader_second);
        judge.at_most("seconds until another node led", second, 30.0);
        judge.at_least("handovers to a fitter machine", report.fitter_handovers, 1.0);
    }
    let unpaid = report.phases.iter().map(|it| it.main.offered - it.main.receipted);
    judge.at_most("payments without a receipt", unpaid.sum::<usize>() as f64, 0.0);
    judge.at_most("elections", report.elections, 0.0);
}

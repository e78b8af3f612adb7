//! The scenarios in which one machine is slow. Nodes keep their default settings.

use super::{Judge, Runs, Scenario, last_phase};
use crate::latency::P99_LIMIT_MS;
use crate::report::Report;

const STARVED_TIMES_CALM_MAX: f64 = 1.2;

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    if scenario == Scenario::Starved {
        for (workload, rate) in [("checkout", 60_000), ("bulk", 40_000), ("banks", 40_000)] {
            let load = format!("--workload {workload} --rate {rate} --fill-cache 20000");
            runs.add(workload, &format!("{load} --seconds 60 --alone 64 --starve"), "hints");
        }
    } else {
        for half in ["cores", "time"] {
            let load = "--workload checkout --rate 20000 --warm-up 0 --seconds 40";
            runs.add(half, &format!("{load} --halve-leader {half}"), "hints");
        }
    }
}

pub(super) fn judge(scenario: Scenario, report: &Report, judge: &mut Judge) {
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
    } else {
        let second = or_never(last_phase(report).response.new_leader_second);
        judge.at_most("seconds until another node led", second, 30.0);
        judge.at_least("handovers to a fitter machine", report.fitter_handovers, 1.0);
    }
    let unpaid = report.phases.iter().map(|it| it.main.offered - it.main.receipted);
    judge.at_most("payments without a receipt", unpaid.sum::<usize>() as f64, 0.0);
    judge.at_most("elections", report.elections, 0.0);
}

//! The scenarios in which the traffic is what is hard: realistic, too much, costly or changing.
//! Nodes keep their default settings.

use super::{Judge, Runs, Scenario, last_phase, wasted_read_share};
use crate::latency::{Failover, Outcomes, P99_LIMIT_MS};
use crate::report::{Report, Span};

const REALISTIC: [&str; 5] = ["checkout", "bulk", "banks", "auction", "mix"];
const EVERYDAY: &str = "--rate 20000 --fill-cache 20000";
/// More than any of the realistic workloads has been carried at.
const TOO_MUCH: u32 = 160_000;
/// A client with few connections cannot send all that falls due, and does not keep it for ever.
const NARROW: [(&str, &str); 2] = [
    ("narrow-http", "--connections 64 --batch 16 --threads 2 --queue 2000 --alone 0"),
    ("narrow-websocket", "--websocket --connections 1 --queue 4000 --alone 0"),
];
const BEYOND_CACHE_MIB: f64 = 1_024.0;

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    let mut add = |name: &str, flags: &str| runs.add(name, flags, "hints");
    match scenario {
        Scenario::Realistic => {
            for workload in REALISTIC {
                add(workload, &format!("--workload {workload} {EVERYDAY} --seconds 60 --alone 64"));
            }
        }
        Scenario::Overload => {
            // A batch is answered whole, which would hide how soon a refusal comes.
            let flags = "--overload --warm-up 2 --seconds 5 --burst-seconds 20 --alone 64";
            for workload in REALISTIC {
                add(workload, &format!("--workload {workload} {EVERYDAY} {flags}"));
            }
            for (name, client) in NARROW.into_iter().chain([("plain", "--confirm poll")]) {
                add(name, &format!("--workload bulk {EVERYDAY} {flags} {client}"));
            }
        }
        Scenario::Costly => {
            for workload in ["spin", "passkeys"] {
                let beside = |rest| format!("--workload checkout --rate 20000 --beside {rest}");
                add(&format!("{workload}-many-senders"), &beside(format!("{workload}:1000")));
                let one_request = beside(format!("{workload}:1000:1000 --batch 1000"));
                add(&format!("{workload}-one-request"), &one_request);
                add(&format!("{workload}-unfunded"), &beside(format!("{workload}-unfunded:1000")));
            }
        }
        Scenario::Idle => add("lottery", "--workload lottery --rate 2 --warm-up 0 --seconds 30"),
        Scenario::Memory => {
            let shouts = "--workload checkout --rate 2000 --warm-up 0 --seconds 4 --batch 1000 \
                          --beside shout:1000";
            add("shouts-sync", shouts);
            add("shouts-plain", &format!("{shouts} --confirm poll"));
            // The first two keep a node busy into the next phase, so each has a run to itself.
            let kinds =
                ["frames", "transient", "logs,blocks,traces,calls,history,receipts,uploads"];
            for target in ["follower", "leader"] {
                for (name, reads) in ["frames", "transient", "reads"].into_iter().zip(kinds) {
                    let load = "--workload checkout --rate 10000 --seconds 4 --beside shout:1";
                    let flags = format!("{load} --reads {reads} --reads-at {target}");
                    add(&format!("{name}-{target}"), &flags);
                }
            }
            let overload = format!("--burst {TOO_MUCH} --burst-seconds 20 --lookups 3");
            add("overload", &format!("--workload mix {EVERYDAY} --seconds 1 {overload}"));
            let payouts = "--beside cold-code:1/4:6000 --withhold 1000 --batch 100 --apart";
            add("cold-code", &format!("--workload checkout --rate 2000 {payouts}"));
        }
        Scenario::Leadership => {
            // The cheapest first, so that whatever the leader learns is too hopeful for the rest.
            let changes = format!(
                "--workload transfer --rate 20000 --warm-up 20 --then auction:20000,transfer:40000,\
                 bulk:20000,checkout:20000,banks:20000,mix:{TOO_MUCH},passkeys:1000,mix:20000"
            );
            add("changes", &changes);
            add(
                "slow-leader",
                "--workload checkout --rate 20000 --warm-up 35 --seconds 15 --slow-at 1",
            );
        }
        Scenario::Outage => {
            let load = "--workload checkout --rate 40000 --warm-up 4 --seconds 5 --timeout 30";
            add("cut", &format!("{load} --outage cut"));
            add("restart", &format!("{load} --outage restart --outage-seconds 1"));
        }
        _ => unreachable!("another module's scenario"),
    }
}

pub(super) fn judge(scenario: Scenario, report: &Report, judge: &mut Judge) {
    let all = |count: fn(&Outcomes) -> usize| {
        report.phases.iter().map(|phase| count(&phase.main)).sum::<usize>() as f64
    };
    let main = &last_phase(report).main;
    match scenario {
        Scenario::Realistic => {
            judge.at_most("payments without a receipt", all(|it| it.offered - it.receipted), 0.0);
            judge.at_most("p99, ms", main.p99_ms, P99_LIMIT_MS);
        }
        Scenario::Overload => {
            let phase = |name| report.phases.iter().find(|phase| phase.name == name);
            let overload = phase("overload").expect("it was offered");
            let Span { main: over, rate, .. } = overload;
            judge.at_least("best rate", report.highest_rate.unwrap_or(0.0), 1.0);
            judge.at_least("receipts a second", over.receipts_per_second, 0.9 * rate / 2.0);
            // Otherwise the search stopped short of what the cluster can carry, and this was no overload.
            if report.name.starts_with("narrow") {
                judge.at_least("refused or unsent", (over.refused + over.unsent) as f64, 1.0);
                let refusals = over.refused_after_sending_p99_ms;
                judge.at_most("p99 of refusals, from sending, ms", refusals, P99_LIMIT_MS);
                judge.at_most("payments with no verdict", over.lost as f64, 0.0);
            } else {
                judge.at_least("payments refused", over.refused as f64, 1.0);
                judge.at_most("p99 of refusals, ms", over.refused_p99_ms, P99_LIMIT_MS);
                judge.at_most("payments with no verdict", (over.lost + over.unsent) as f64, 0.0);
            }
            let wasted = wasted_read_share(overload, last_phase(report));
            judge.at_most("share of reads wasted", wasted, 0.1);
            judge.at_most("p99 from a second after the load fell, ms", main.p99_ms, P99_LIMIT_MS);
        }
        Scenario::Costly => {
            judge.at_most(
                "payments' p99 on the worst follower, ms",
                main.worst_node_p99_ms,
                P99_LIMIT_MS,
            );
            judge.at_most("payments' p99, ms", main.p99_ms, P99_LIMIT_MS);
            let costly = last_phase(report).beside.clone().unwrap_or_default();
            judge.at_least(
                "costly transactions sent",
                (costly.offered - costly.unsent) as f64,
                1_000.0,
            );
            judge.at_most("costly calls with no verdict", costly.lost as f64, 0.0);
            judge.at_most("neither finished nor refused", report.checked.undecided as f64, 0.0);
            if !report.name.contains("unfunded") {
                judge.at_least("costly ones finished", report.checked.receipts_beside as f64, 1.0);
            }
        }
        Scenario::Idle => {
            judge.at_least("transactions sent", all(|it| it.offered), 1.0);
            judge.at_most("not applied at the first try", all(|it| it.offered - it.receipted), 0.0);
        }
        Scenario::Memory => {
            let beyond = report.resident_peak_bytes.zip(report.cache_bytes);
            let beyond = beyond.map_or(f64::NAN, |(peak, cache)| peak as f64 - cache as f64);
            judge.at_most(
                "peak MiB beyond the cache",
                beyond / f64::from(1 << 20),
                BEYOND_CACHE_MIB,
            );
            if report.name.starts_with("shouts") {
                judge.at_least("shouts applied", report.checked.receipts_beside as f64, 1.0);
            } else if report.name.starts_with("cold-code") {
                judge.at_least("payouts applied", report.checked.receipts_beside as f64, 1.0);
                judge.at_most("other payments' p99, ms", main.p99_ms, P99_LIMIT_MS);
            }
        }
        Scenario::Leadership if report.name.starts_with("slow") => {
            judge.at_least("another node leads", report.leader_moved.into(), 1.0);
            return;
        }
        Scenario::Leadership => {}
        Scenario::Outage => {
            let figure = |of: fn(&Failover) -> f64| report.failover.as_ref().map_or(f64::NAN, of);
            judge.at_least("ms for which nodes were away", report.outage_ms.unwrap_or(0.0), 1.0);
            judge.at_most(
                "ms for which new payments were shut out",
                figure(|it| it.shut_out_ms),
                1e3,
            );
            judge.at_most("ms until p99 was back", figure(|it| it.recovery_ms), 3e3);
            judge.at_most("p99 afterwards, ms", main.p99_ms, P99_LIMIT_MS);
            return;
        }
        _ => unreachable!("another module's scenario"),
    }
    // No machine is at fault in any of these.
    judge.at_most("elections", report.elections, 0.0);
}

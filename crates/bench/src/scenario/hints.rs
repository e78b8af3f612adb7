//! The scenarios that each reproduce one way in which hints could hurt. Runs in `self` and `off`
//! mode are there for comparison.

use super::{Judge, Runs, Scenario, last_phase, wasted_read_share};
use crate::costs::Costs;
use crate::latency::{Outcomes, P99_LIMIT_MS};
use crate::report::{Report, Span};

/// Twice the ceiling of `gp3`, at `heavy`'s eight cold reads, `pay`'s three and `checkout`'s seven.
const SATURATED_HEAVY: &str = "--workload heavy --disk gp3 --rate 19000";
const SATURATED_PAY: &str = "--workload pay --disk gp3 --rate 50000";
const SATURATED_CHECKOUT: &str = "--workload checkout --disk gp3 --rate 23000";
/// As an overload begins, a batch's receipts wait up to 8 s for its last call. They must not be counted later.
const PAST_THE_ONSET: &str = "--warm-up 18";
/// A payer is to have a yes or a no by then.
const VERDICT_MS: f64 = 5_000.0;
/// Begins the names of the runs that repeat others on `checkout`, and that are compared among themselves.
const CHECKOUT: &str = "checkout-";
/// And of those that repeat others without programs. Only then does the leader follow a hint's keys.
const REVM: &str = "revm-";
const NO_PROGRAMS: &str = "--devnet=--no-programs";
const FAULTS: [&str; 7] = ["missing", "late", "lagging", "wrong", "flood", "forged", "proofs"];
const LAGS: [u16; 2] = [100, 1_000];
const TOGGLE_SECONDS: u64 = 5;
/// Of the keys that `pay` uses, those outside its hot set: the payee's three records.
const PAY_COLD_KEYS: f64 = 3.0;
/// And of `checkout`'s: the card's three, the merchant's four and the order.
const CHECKOUT_COLD_KEYS: f64 = 8.0;
const EVICTION_RATE: u32 = 60_000;
const NONCE_RUN: u16 = 1_000;

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    let mut add = |name: &str, flags: &str, modes: &str| runs.add(name, flags, modes);
    let toggled = format!("--devnet=--hint-fault-period={TOGGLE_SECONDS}s");
    match scenario {
        Scenario::Lagging => {
            let workloads = ["pay", "hot", "checkout"];
            for ((prefix, flags), workload) in [("", ""), (REVM, NO_PROGRAMS)]
                .into_iter()
                .flat_map(|family| workloads.map(|workload| (family, workload)))
            {
                let load = format!("--workload {workload} --rate 10000 {flags}");
                add(&format!("{prefix}{workload}-honest"), &load, "hints self off");
                for (blocks, followers) in
                    LAGS.into_iter().flat_map(|it| [(it, 1), (it, 4), (it, 8)])
                {
                    let fault = format!(
                        "lagging --devnet=--hint-lag={blocks} --faulty-followers {followers}"
                    );
                    let name = format!("{prefix}{workload}-{blocks}-blocks-{followers}-followers");
                    add(&name, &format!("{load} --hint-fault {fault}"), "hints");
                }
            }
            let flags = format!("--rate 10000 --seconds 20 --series --hint-fault wrong {toggled}");
            add("trust-returns", &format!("{flags} {NO_PROGRAMS}"), "hints");
        }
        Scenario::Saturated => {
            // Witnesses would lift the ceiling that this is meant to hit.
            // Caches and recent blocks take 25 s to fill, and memory is judged from halfway.
            let flags = "--seconds 60 --series --devnet=--witness-share=0";
            // A batch is answered whole, which would hide how soon a refusal comes.
            add("heavy", &format!("{SATURATED_HEAVY} --batch 1 {flags}"), "hints self off");
            add("pay", &format!("{SATURATED_PAY} {flags}"), "hints self off");
            add("checkout", &format!("{SATURATED_CHECKOUT} --alone 16 {flags}"), "hints self off");
        }
        Scenario::Eviction => {
            // The hit rate rises for millions of payments, so every run has the same number
            // before the burst, at a rate that every mode carries.
            let load = format!(
                "--rate 25000 --warm-up 20 --seconds 1 --burst {EVICTION_RATE} --burst-seconds 5"
            );
            for (prefix, workload) in [("", "pay"), (CHECKOUT, "checkout")] {
                let load = format!("--workload {workload} {load}");
                add(&format!("{prefix}honest"), &load, "self hints");
                add(
                    &format!("{prefix}keys"),
                    &format!("{load} --devnet=--witness-share=0"),
                    "hints",
                );
                for fault in ["missing", "flood"] {
                    add(
                        &format!("{prefix}{fault}"),
                        &format!("{load} --hint-fault {fault}"),
                        "hints",
                    );
                }
            }
            let load = format!("--workload pay {load} {NO_PROGRAMS}");
            add(&format!("{REVM}honest"), &load, "self");
            for fault in ["missing", "flood"] {
                add(&format!("{REVM}{fault}"), &format!("{load} --hint-fault {fault}"), "hints");
            }
        }
        Scenario::HintFaults => {
            let revm = format!("{SATURATED_HEAVY} {NO_PROGRAMS}");
            for (prefix, load) in
                [("", SATURATED_HEAVY), (CHECKOUT, SATURATED_CHECKOUT), (REVM, &revm)]
            {
                let load = &format!("{load} {PAST_THE_ONSET}");
                add(&format!("{prefix}honest"), load, "self off hints");
                for fault in FAULTS {
                    for (who, followers) in [("one", "--faulty-followers 1"), ("all", "")] {
                        for (when, period) in [("steady", ""), ("toggled", &toggled)] {
                            let flags = format!("{load} --hint-fault {fault} {followers} {period}");
                            add(&format!("{prefix}{fault}-{who}-{when}"), &flags, "hints");
                        }
                    }
                }
            }
        }
        Scenario::Hot => {
            for workload in ["hot", "hot-chain"] {
                let flags = format!("--workload {workload} --rate 20000 --beside pay:2000");
                add(workload, &flags, "hints self off");
            }
        }
        Scenario::ShortHints => add("escrow", "--workload escrow --rate 20000", "hints self off"),
        Scenario::NonceRun => {
            add("pay", &format!("--beside pay:{NONCE_RUN}:{NONCE_RUN}"), "hints self off")
        }
        Scenario::Greedy => {
            for (workload, rate) in [("wide", 2), ("deep", 1), ("unfunded", 20_000)] {
                add(
                    workload,
                    &format!("--rate 10000 --beside {workload}:{rate}"),
                    "hints self off",
                );
            }
        }
        Scenario::Reads => {
            let reads = "--reads logs,blocks,traces,calls,history,receipts,uploads";
            for (target, readers) in [("follower", 32), ("leader", 32), ("all", 4)] {
                let flags = format!("--rate 15000 {reads} --reads-at {target} --readers {readers}");
                add(target, &flags, "hints");
            }
        }
        _ => unreachable!("the traffic's scenarios"),
    }
}

/// A condition that compares with a run that was left out is left out too.
pub(super) fn judge(scenario: Scenario, report: &Report, reports: &[Report], judge: &mut Judge) {
    let is_checkout = report.name.starts_with(CHECKOUT);
    let prefix = [CHECKOUT, REVM].into_iter().find(|it| report.name.starts_with(it)).unwrap_or("");
    let named = |name: String| reports.iter().find(|report| report.name == name);
    let rival = |name: &str| named(format!("{prefix}{name}"));
    let Span { main, beside, .. } = last_phase(report);
    let beside = &beside.clone().unwrap_or_default();
    let undecided = |it: &Outcomes| (it.lost + it.unsent) as f64;
    match scenario {
        Scenario::Lagging if !report.series.is_empty() => {
            let distrusted = |second: &Span| {
                second.costs.as_ref().is_some_and(|it| it.hints_ignored_share > 0.1)
            };
            let spells = report.series.split(|second| !distrusted(second));
            let longest = spells.map(<[_]>::len).max().unwrap_or(0) as u64;
            // Without a spell of distrust there is nothing to come back from.
            judge.at_least("seconds of distrust", longest as f64, 1.0);
            let after = longest.saturating_sub(TOGGLE_SECONDS);
            judge.at_most("seconds of distrust after the fault", after as f64, 3.0);
        }
        Scenario::Lagging if report.name.contains("honest") => {}
        Scenario::Lagging => {
            let load = report.name.split(char::is_numeric).next().unwrap_or_default();
            let honest = named(format!("{load}honest/hints")).map(last_phase);
            // This is all that the run is for, so it fails if the honest one was left out.
            let wasted = honest.map_or(f64::NAN, |it| wasted_read_share(last_phase(report), it));
            judge.at_most("share of reads wasted, against the honest run", wasted, 0.1);
            // A follower cannot be further behind than the chain is long.
            let length = cost(report, |it| it.first_block);
            judge.at_least("blocks before the measurement", length, LAGS[1].into());
        }
        Scenario::Saturated => {
            judge.at_least("share of the ceiling", cost(report, |it| it.ceiling_share), 0.9);
            judge.at_most("p99 of accepted payments, ms", main.receipted_p99_ms, 250.0);
            judge.at_most("payments with no verdict", undecided(main), 0.0);
            let other = report.errors.iter().filter(|(message, _)| *message != "txpool is full");
            judge.at_most(
                "errors other than overload",
                other.map(|(_, count)| count).sum::<u64>() as f64,
                0.0,
            );
            if !report.name.starts_with("pay") {
                judge.at_most("p99 of refusals, ms", main.refused_p99_ms, P99_LIMIT_MS);
            }
            let resident = |at: usize| {
                let bytes =
                    report.series[at].costs.as_ref().and_then(|it| it.leader_resident_bytes);
                bytes.map_or(f64::NAN, |bytes| bytes as f64)
            };
            let last = report.series.len() - 1;
            judge.at_most(
                "memory at the end over halfway",
                resident(last) / resident(last / 2),
                1.1,
            );
        }
        Scenario::Eviction => {
            let carried = 0.98 * f64::from(EVICTION_RATE);
            judge.at_least("receipts a second", main.receipts_per_second, carried);
            // `self` has no witness sums, and so more entries. `missing` has as many.
            let rivals = ["honest/self", "missing/hints"].into_iter().filter_map(rival);
            for rival in rivals.filter(|rival| rival.name != report.name) {
                let what = format!("the hot set's hit rate, against {}", rival.name);
                let cold_keys = if is_checkout { CHECKOUT_COLD_KEYS } else { PAY_COLD_KEYS };
                let hit_rate = |report| cost(report, |it| hot_hit_rate(it, cold_keys));
                judge.at_least(&what, hit_rate(report), hit_rate(rival) - 0.01);
            }
        }
        Scenario::HintFaults => {
            for (name, share) in [("honest/self", 0.9), ("honest/off", 1.0)] {
                let Some(rival) = rival(name) else { continue };
                let what = format!("receipts a second, against {}", rival.name);
                judge.at_least(&what, main.receipts_per_second, share * rival.receipts_per_second);
                if let Some((own, other)) = report.onset.as_ref().zip(rival.onset.as_ref()) {
                    let least = share * other.receipts_per_second;
                    judge.at_least(
                        &format!("{what}, in the onset"),
                        own.receipts_per_second,
                        least,
                    );
                }
            }
            if let Some(onset) = &report.onset {
                judge.at_most(
                    "the longest wait in the onset, ms",
                    onset.verdict_max_ms,
                    VERDICT_MS,
                );
                judge.at_most("calls with no answer in the onset", onset.timed_out as f64, 0.0);
            }
        }
        Scenario::Hot => {
            judge.at_most("p99, ms", main.p99_ms, P99_LIMIT_MS);
            judge.at_most("p99 of other traffic, ms", beside.p99_ms, P99_LIMIT_MS);
        }
        Scenario::ShortHints => judge.at_most("p99, ms", main.p99_ms, P99_LIMIT_MS),
        Scenario::NonceRun => {
            let rate = 1e3 * f64::from(NONCE_RUN) / beside.max_ms;
            judge.at_least("runs sent", (beside.offered / usize::from(NONCE_RUN)) as f64, 1.0);
            judge.at_least("nonces a second in the slowest run", rate, 5_000.0);
        }
        Scenario::Reads => {
            for Span { name, main, reads, .. } in &report.phases {
                judge.at_most(&format!("p99 in {name}, ms"), main.p99_ms, P99_LIMIT_MS);
                if name != "steady" {
                    let answered = reads.map_or(0, |it| it.answered) as f64;
                    judge.at_least(&format!("{name} answered"), answered, 1.0);
                }
            }
        }
        Scenario::Greedy => {
            judge.at_most("everyone else's p99, ms", main.p99_ms, P99_LIMIT_MS);
            let due =
                if report.name.starts_with("unfunded") { beside.refused } else { beside.receipted };
            let what = "greedy transactions with their due verdict";
            judge.at_least(what, due as f64, beside.offered.max(1) as f64);
        }
        _ => unreachable!("the traffic's scenarios"),
    }
}

fn cost(report: &Report, figure: impl Fn(&Costs) -> f64) -> f64 {
    last_phase(report).costs.as_ref().map_or(f64::NAN, figure)
}

fn hot_hit_rate(costs: &Costs, cold_keys: f64) -> f64 {
    let uses = costs.cache_uses_per_payment;
    costs.cache_hit_rate * uses / (uses - cold_keys)
}

//! The scenarios at the cluster's capacity and beyond it, with senders that try again. Nodes keep
//! their default settings.

use super::{Judge, Runs, Scenario, last_phase};
use crate::latency::{Aftermath, Outcomes, P99_LIMIT_MS};
use crate::report::{Report, Span};

const LOAD: &str = "--workload checkout --rate 20000 --fill-cache 20000 --warm-up 3";
const SENDERS: [(&str, &str); 2] = [("until-taken", "until-taken"), ("three-tries", "3")];
/// A batch is answered whole, which would hide how soon a refusal comes.
const SURGES: [(&str, &str); 2] =
    [("single", "--times 2 --batch 1"), ("batches", "--times 10 --batch 100 --alone 256")];
const PEAKS: [(&str, &str); 6] = [
    ("dies", "--of-capacity 80 --seconds 20 --kill-at 5"),
    ("freezes", "--of-capacity 80 --seconds 20 --pause leader:1/1 --pause-at 5"),
    ("halved", "--of-capacity 80 --seconds 20 --pause leader:10/20 --pause-at 5"),
    ("site", "--rate 60000 --seconds 20 --sites 30 --kill-at 5 --kill-site"),
    ("step", "--of-capacity 100 --seconds 10 --ramp 3"),
    ("one-key", "--seconds 20 --beside transfer:20000 --lone"),
];
const GOODPUT_MIN: f64 = 0.9;
const SURGE_RECEIPTS_P99_MS: f64 = 300.0;
const RECOVERY_MS: f64 = 5_000.0;

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    let (cases, common) = match scenario {
        Scenario::Surge => (&SURGES[..], "--overload --burst-seconds 30 --seconds 30"),
        _ => (&PEAKS[..], ""),
    };
    for (case, flags) in cases {
        for (senders, tries) in SENDERS {
            let flags = format!("{LOAD} {common} {flags} --tries {tries}");
            runs.add(&format!("{case}-{senders}"), &flags, "hints");
        }
    }
    if scenario == Scenario::Peak {
        let flood = "--seconds 5 --burst 160000 --burst-seconds 20 --tries 3 --hint-fault flood";
        runs.add("hint-flood", &format!("{LOAD} {flood}"), "hints self");
    }
}

pub(super) fn judge(scenario: Scenario, report: &Report, all: &[Report], judge: &mut Judge) {
    if scenario == Scenario::Surge {
        return judge_surge(report, judge);
    }
    let last = last_phase(report);
    if report.name.starts_with("hint-flood") {
        let unhinted = all.iter().find(|it| it.name.ends_with("/self"));
        let least = unhinted.map_or(f64::NAN, |it| last_phase(it).main.receipts_per_second);
        judge.at_least("payments refused", last.main.refused as f64, 1.0);
        return judge.at_least(
            "receipts a second, against self's",
            last.main.receipts_per_second,
            least,
        );
    }
    // A search's steps come before, and some of them are meant to fail.
    let measured = report.phases.iter().rposition(|it| it.name == "steady").unwrap_or(0);
    let sum = |count: fn(&Outcomes) -> usize| {
        report.phases[measured..].iter().map(|it| count(&it.main)).sum::<usize>() as f64
    };
    judge.at_most("payments refused", sum(|it| it.refused), 0.0);
    judge.at_most("payments never sent", sum(|it| it.unsent), 0.0);
    judge.at_most("neither applied nor refused", report.checked.undecided as f64, 0.0);
    if report.name.starts_with("site") {
        let pause_ms = report.failover.as_ref().map_or(f64::NAN, |it| it.pause_ms);
        judge.at_most("the longest pause, ms", pause_ms, RECOVERY_MS);
    } else if let Some(key) = &last.beside {
        judge.at_most(
            "the key's payments without a receipt",
            (key.offered - key.receipted) as f64,
            0.0,
        );
        judge.at_most("the others' p99, ms", last.main.p99_ms, P99_LIMIT_MS);
    } else if let Some(Aftermath { slow_seconds, .. }) = report.aftermath {
        judge.at_most("seconds with p99 over 250 ms", slow_seconds as f64, 3.0);
    }
}

fn judge_surge(report: &Report, judge: &mut Judge) {
    let surge = report.phases.iter().find(|it| it.name == "overload").expect("it was offered");
    let (Span { main, rate, .. }, best) = (surge, report.highest_rate.unwrap_or(f64::NAN));
    judge.at_least(
        "share of the overload that was sent",
        main.tries_per_second / rate,
        GOODPUT_MIN,
    );
    judge.at_least("payments refused", main.refused as f64, 1.0);
    judge.at_least("receipts, over the best rate", main.receipts_per_second / best, GOODPUT_MIN);
    judge.at_most("p99 of receipts, ms", main.receipted_p99_ms, SURGE_RECEIPTS_P99_MS);
    judge.at_most("p99 of refusals, ms", main.refused_p99_ms, P99_LIMIT_MS);
    let from_surge = report.phases.iter().skip_while(|it| it.name != "overload");
    let timed_out: usize = from_surge.map(|it| it.main.timed_out).sum();
    judge.at_most("calls that timed out", timed_out as f64, 0.0);
    let aftermath = report.aftermath.as_ref().expect("an overload has one");
    // What senders still hold is overload too, until the spare capacity has carried it. They hold a
    // second's worth at most: any more is the cluster's own backlog.
    let backlog_ms = match report.name.contains("until-taken") {
        true => 1e3 * rate.min(aftermath.backlog as f64) / (best - last_phase(report).rate),
        false => 0.0,
    };
    judge.at_most("ms until the usual p99", aftermath.usual_again_ms, RECOVERY_MS + backlog_ms);
    judge.at_most("elections", report.elections, 0.0);
}

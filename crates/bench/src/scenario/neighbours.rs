//! The scenarios in which some senders are awkward, and others must not suffer for it. Each run is
//! a row: its flags, and what must hold. Nodes keep their default settings.

use self::Must::*;
use super::{Judge, Runs, Scenario, last_phase};
use crate::latency::{Outcomes, P99_LIMIT_MS};
use crate::report::Report;

const CHECKOUT: &str = "--workload checkout --rate 20000 --alone 64";
const TILL: &str = "--workload till --rate 20000 --alone 64";
const TRANSFER: &str = "--workload transfer --rate 20000 --alone 64";
const TRICKLE: &str = "--workload transfer --rate 1000 --warm-up 2";
const OVERLOAD: &str = "--workload mix --rate 20000 --warm-up 2 --overload --capacity 80000 \
                        --burst-seconds 10 --seconds 5 --beside transfer:1000 --lone";
const TOO_LONG: &str = "transaction takes too long";

/// "Ordinary" payments are the main traffic's, and "awkward" ones those beside it, both in the last
/// phase.
#[derive(Clone, Copy)]
enum Must {
    /// Every ordinary payment is receipted, with p99 within this many milliseconds.
    Ordinary(f64),
    /// No call gets an error, not even in the warm-up, when nodes first meet the traffic.
    NoErrors,
    /// Every awkward one is receipted, the slowest within this many.
    AllWithin(f64),
    /// Every awkward one is refused, with p99 within 100 ms.
    AllRefusedAtOnce,
    /// Every awkward one is applied or refused.
    Decided,
    SomeApplied,
    SomeShed,
    /// An awkward one is refused only with the error for a long transaction.
    ToldWhy,
    /// An earlier phase was too much for the cluster.
    Overloaded,
}

const UNHARMED: Must = Ordinary(P99_LIMIT_MS);
/// A slow transaction may delay others by its own length.
const DELAYED: Must = Ordinary(P99_LIMIT_MS + 100.0);
const IN_ORDER: &[Must] = &[Ordinary(1e3), AllWithin(1e3)];
const SERVED_AGAIN: &[Must] = &[Overloaded, AllWithin(1e3)];
const SHED: &[Must] = &[UNHARMED, SomeShed, SomeApplied, Decided];
const HARMLESS: &[Must] = &[UNHARMED, Decided];
const SERVED: &[Must] = &[UNHARMED, Decided, SomeApplied];

/// The scenario, the run's name, its ordinary and its awkward traffic, and its conditions.
type Row = (Scenario, &'static str, &'static str, &'static str, &'static [Must]);

#[rustfmt::skip]
const ROWS: &[Row] = {
    use Scenario::*;
    &[
        (Disorder, "websocket-calls", TRICKLE, "--beside transfer:1/2:2000 --withhold 100 --websocket --connections 1 --batch 1", IN_ORDER),
        (Disorder, "websocket-batches", TRICKLE, "--beside transfer:1/2:8000 --withhold 100 --websocket --connections 1", IN_ORDER),
        (Disorder, "http", TRICKLE, "--beside transfer:1/2:2000 --connections 4 --batch 1000", IN_ORDER),
        (Disorder, "refused-gap", TRICKLE, "--beside gapped:400 --batch 1000", &[UNHARMED, AllRefusedAtOnce]),
        (Bank, "after-100ms", OVERLOAD, "--resend-after 100", SERVED_AGAIN),
        (Bank, "after-600ms", OVERLOAD, "--resend-after 600", SERVED_AGAIN),
        // To catch up, it must have three seconds of calls waiting: more requests than it has connections.
        (Bank, "after-3s", OVERLOAD, "--resend-after 3000 --streamed", SERVED_AGAIN),
        (Bank, "after-3s-http", OVERLOAD, "--resend-after 3000", SERVED_AGAIN),
        (Flood, "in-order", CHECKOUT, "--beside bulk:80000 --lone --queue 8000", SHED),
        (Flood, "far-nonce", CHECKOUT, "--beside bulk:80000 --lone --queue 8000 --ahead 16000", SHED),
        (Flood, "uncapped", CHECKOUT, "--beside bulk:80000 --lone", SHED),
        (Flood, "uncapped-far-nonce", CHECKOUT, "--beside bulk:80000 --lone --ahead 16000", SHED),
        (Neighbours, "early-nonces", CHECKOUT, "--beside penniless:8000 --ahead 1 --apart", HARMLESS),
        (Neighbours, "authorizations-unfunded", CHECKOUT, "--beside authorizations-unfunded:600 --apart", HARMLESS),
        (Neighbours, "authorizations-funded", CHECKOUT, "--beside authorizations:150 --apart", SERVED),
        (Neighbours, "serial", TILL, "--beside queue:3000", SERVED),
        (Neighbours, "second-each", CHECKOUT, "--beside passkeys:20 --apart", SERVED),
        (Generous, "transfer-at-cap", TRANSFER, "--gas-limit 16777216", &[UNHARMED, NoErrors]),
        (Generous, "checkout-at-cap", CHECKOUT, "--gas-limit 16777216", &[UNHARMED, NoErrors]),
        (Generous, "beside-costly", TRICKLE, "--gas-limit 3000000 --beside hashing:600", SERVED),
        (Slow, "hot-state", TILL, "--seconds 61 --beside slow-total:1/30", &[DELAYED, AllWithin(2e3)]),
        (Slow, "block-number", TILL, "--seconds 61 --beside slow-number:1/30", &[DELAYED, AllWithin(2e3)]),
        (Slow, "longer", TILL, "--seconds 31 --beside slowest:1/30", &[Decided, ToldWhy]),
        (Slow, "longer-when-idle", TRICKLE, "--rate 1 --beside slowest:1/4", &[AllWithin(10e3)]),
    ]
};

pub(super) fn add_runs(scenario: Scenario, runs: &mut Runs) {
    for (_, name, ordinary, awkward, _) in ROWS.iter().filter(|row| row.0 == scenario) {
        runs.add(name, &format!("{ordinary} {awkward}"), "hints");
    }
}

pub(super) fn judge(report: &Report, judge: &mut Judge) {
    let row = ROWS.iter().find(|row| report.name.split('/').next() == Some(row.1));
    let (main, beside) = (&last_phase(report).main, last_phase(report).beside.as_ref());
    let unpaid = |it: &Outcomes| (it.offered - it.receipted) as f64;
    if let Some(awkward) = beside {
        judge.at_least("awkward ones sent", (awkward.offered - awkward.unsent) as f64, 1.0);
    }
    let awkward = &beside.cloned().unwrap_or_default();
    for must in row.expect("every run has its row").4 {
        match *must {
            Ordinary(limit_ms) => {
                judge.at_most("ordinary payments without a receipt", unpaid(main), 0.0);
                judge.at_most("their p99, ms", main.p99_ms, limit_ms);
                judge.at_most(
                    "their p99 on the worst follower, ms",
                    main.worst_node_p99_ms,
                    limit_ms,
                );
            }
            NoErrors => judge.at_most("errors", report.errors.values().sum::<u64>() as f64, 0.0),
            AllWithin(limit_ms) => {
                judge.at_most("awkward ones without a receipt", unpaid(awkward), 0.0);
                judge.at_most("the slowest of them, ms", awkward.max_ms, limit_ms);
            }
            AllRefusedAtOnce => {
                judge.at_least(
                    "awkward ones refused",
                    awkward.refused as f64,
                    awkward.offered as f64,
                );
                judge.at_most("p99 of their refusals, ms", awkward.refused_p99_ms, P99_LIMIT_MS);
            }
            Decided => {
                judge.at_most("neither applied nor refused", report.checked.undecided as f64, 0.0)
            }
            SomeApplied => judge.at_least("awkward ones receipted", awkward.receipted as f64, 1.0),
            // Otherwise it was no flood.
            SomeShed => judge.at_least("awkward ones refused", awkward.refused as f64, 1.0),
            ToldWhy => {
                let told = report.errors.iter().filter(|(kind, _)| kind.starts_with(TOO_LONG));
                let told = told.map(|(_, count)| count).sum::<u64>() as f64;
                judge.at_least("told that they take too long", told, unpaid(awkward));
            }
            Overloaded => {
                let refused = report.phases.iter().map(|phase| phase.main.refused).sum::<usize>();
                judge.at_least("payments refused in the overload", refused as f64, 1.0);
            }
        }
    }
    judge.at_most("elections", report.elections, 0.0);
}

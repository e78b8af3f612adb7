//! A payment's time in each stage, from sums that each node keeps by its own clock, and the least
//! time that each could take.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::quantile;
use crate::costs::Sample;

/// The stages that follow one another, in order.
const TAKING: [&str; 3] = ["unchecked", "checking", "outbox"];
const LEADING: [&str; 7] =
    ["unhinted", "queued", "preparing", "ready", "open", "sealing", "replicating"];
const ANSWERING: [&str; 2] = ["delivering", "waking"];
/// The parts of `replicating` before the pass is proposed.
const WAITING: [&str; 6] = ["sending", "decoding", "queued", "running", "voting", "earlier"];
const STAGES: &str = "forewarn_stage_microseconds_total";
const RECEIPTS: &str = "forewarn_receipt_seconds_count";
pub(super) const APPLIED: &str = "forewarn_transactions_applied_total";
pub(super) const WHOLE: &str = "at the nodes";

/// What the least time is counted from, in ms.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Hardware {
    /// The quickest call from the generator to any node. The nodes of a site are taken to be as far apart.
    pub round_trip_ms: f64,
    pub disk_ms: f64,
    pub between_sites_ms: f64,
}

impl Hardware {
    /// For a payment whose reads are three deep, as `checkout`'s are.
    fn limit_ms(self, stage: &str) -> f64 {
        let Self { round_trip_ms, disk_ms, between_sites_ms } = self;
        let sum = |stages: &[&str]| stages.iter().map(|it| self.limit_ms(it)).sum::<f64>();
        match stage {
            "unhinted" | "hinting" => 3.0 * disk_ms,
            // A batch of signatures, and blocks of a millisecond.
            "preparing" => 0.3,
            "open" => 1.0,
            // A write and a sync, on a machine in another site too.
            "passing" => round_trip_ms + 2.0 * disk_ms + between_sites_ms,
            "replicating" => sum(&["sending", "passing"]),
            // The way back of a vote counts as `sending`.
            "hops" | "sending" => round_trip_ms,
            WHOLE => sum(&LEADING) + self.limit_ms("hops"),
            _ => 0.0,
        }
    }

    pub(super) fn client_limit_ms(self) -> f64 {
        self.limit_ms(WHOLE) + self.round_trip_ms
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Level {
    Whole,
    /// These add up to the whole. `hops` is what the others leave of it.
    Stage,
    /// These add up to `replicating`.
    Check,
    /// These overlap the stages.
    Meanwhile,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct Stage {
    pub name: String,
    pub level: Level,
    pub mean_ms: f64,
    pub limit_ms: f64,
    /// Its mean in the median second, and in the slowest 1% of them: under 100 s, the worst.
    pub seconds_ms: [f64; 2],
    /// Its mean in the second that most of the slowest 1% of the payments fell due in.
    pub worst_second_ms: f64,
    /// If followers do it: its mean on the median one, on the one at 90%, and on the last.
    pub machines_ms: Option<[f64; 3]>,
}

pub(super) fn stages(samples: &[Sample], hardware: Hardware, worst_second: usize) -> Vec<Stage> {
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    let known = || TAKING.into_iter().chain(LEADING).chain(ANSWERING);
    let series = last.answering().flat_map(|at| last.counters(first, at).into_keys());
    let names =
        series.filter_map(|it| Some(it.strip_prefix(STAGES)?.split('"').nth(1)?.to_owned()));
    let others = BTreeSet::from_iter(names.filter(|name| known().all(|it| it != name)));
    let mut rows = vec![(WHOLE, Level::Whole)];
    for name in known().chain(["hops"]) {
        rows.push((name, Level::Stage));
        if name == "replicating" {
            rows.extend(WAITING.into_iter().chain(["passing"]).map(|it| (it, Level::Check)));
        }
    }
    rows.extend(others.iter().map(|name| (name.as_str(), Level::Meanwhile)));
    let stage = |(name, level): (&str, Level)| {
        let seconds = samples.windows(2).map(|pair| mean_ms(&pair[0], &pair[1], name, level));
        let seconds = Vec::from_iter(seconds);
        let is_followers = [WHOLE, "hinting"].iter().chain(&TAKING).chain(&ANSWERING);
        let is_followers = level != Level::Check && is_followers.into_iter().any(|&it| it == name);
        let machines = last.answering().map(|at| own_mean_ms(first, last, at, name));
        Stage {
            name: name.to_owned(),
            level,
            mean_ms: mean_ms(first, last, name, level),
            limit_ms: hardware.limit_ms(name),
            worst_second_ms: seconds.get(worst_second).copied().unwrap_or(f64::NAN),
            seconds_ms: quantile(seconds.into_iter(), [0.5, 0.99]),
            machines_ms: is_followers.then(|| quantile(machines, [0.5, 0.9, 1.0])),
        }
    };
    rows.into_iter().map(stage).collect()
}

fn mean_ms(first: &Sample, last: &Sample, name: &str, level: Level) -> f64 {
    let all = |series, label: &str| -> f64 {
        last.answering().map(|at| last.moved(first, at, series, label)).sum()
    };
    let transactions = last.leader().map_or(0.0, |at| last.moved(first, at, APPLIED, ""));
    let each_ms = |series| all(series, &format!("\"{name}\"")) / 1e3 / transactions;
    let of = |names: &[&str], level| names.iter().map(|it| mean_ms(first, last, it, level)).sum();
    let rest = |whole: f64, parts: f64| whole - parts;
    match (level, name) {
        (Level::Whole, _) => 1e3 * all("forewarn_receipt_seconds_sum", "") / all(RECEIPTS, ""),
        (Level::Stage, "hops") => {
            let stages = [&TAKING[..], &LEADING, &ANSWERING].concat();
            rest(of(&[WHOLE], Level::Whole), of(&stages, Level::Stage))
        }
        (Level::Check, "passing") => rest(of(&["replicating"], Level::Stage), of(&WAITING, level)),
        (Level::Check, _) => each_ms("forewarn_audit_wait_microseconds_total"),
        _ => each_ms(STAGES),
    }
}

/// Of the payments that one node answered.
fn own_mean_ms(first: &Sample, last: &Sample, at: usize, name: &str) -> f64 {
    let total_ms = match name {
        WHOLE => 1e3 * last.moved(first, at, "forewarn_receipt_seconds_sum", ""),
        _ => last.moved(first, at, STAGES, &format!("\"{name}\"")) / 1e3,
    };
    total_ms / last.moved(first, at, RECEIPTS, "")
}

/// p50, p90 and p99 at the nodes. Each is placed within its histogram's bucket as if that were even.
pub(super) fn quantiles_ms(first: &Sample, last: &Sample) -> [f64; 3] {
    let mut buckets = BTreeMap::<u64, f64>::new();
    for at in last.answering() {
        for (labels, count) in last.each_moved(first, at, "forewarn_receipt_seconds_bucket") {
            let seconds = labels.split('"').nth(1).and_then(|it| it.parse::<f64>().ok());
            *buckets.entry((1e6 * seconds.unwrap_or(f64::INFINITY)) as u64).or_default() += count;
        }
    }
    [0.5, 0.9, 0.99].map(|share| interpolate(&buckets, share) / 1e3)
}

/// `buckets` has how many were at or below each time. The last has them all.
fn interpolate(buckets: &BTreeMap<u64, f64>, share: f64) -> f64 {
    let rank = share * buckets.last_key_value().map_or(f64::NAN, |(_, all)| *all);
    let (mut start, mut before) = (0, 0.0);
    for (&end, &count) in buckets {
        if count >= rank {
            let width = if end == u64::MAX { f64::INFINITY } else { (end - start) as f64 };
            return start as f64 + width * (rank - before) / (count - before);
        }
        (start, before) = (end, count);
    }
    f64::NAN
}

#[test]
fn a_quantile_lies_within_its_bucket() {
    let buckets = [(10, 0.0), (20, 80.0), (50, 95.0), (u64::MAX, 100.0)].into();
    let found = [0.5, 0.9, 0.99].map(|share| interpolate(&buckets, share));
    assert_eq!(found, [16.25, 40.0, f64::INFINITY]);
}

#[test]
fn the_limit_is_three_round_trips_and_the_clients_own_with_the_disks_time() {
    let hardware = Hardware { round_trip_ms: 3.0, disk_ms: 0.5, between_sites_ms: 0.0 };
    assert_eq!(hardware.client_limit_ms(), 4.0 * 3.0 + 5.0 * 0.5 + 1.3);
}

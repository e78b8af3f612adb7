//! Where a payment's time goes, beside the least that it could take; what the machines did meanwhile;
//! and why the last were last. No two machines' clocks are compared.

mod machines;
mod stages;
mod text;
mod waits;

use std::collections::BTreeMap;

use serde::Serialize;

use self::machines::Machine;
pub(crate) use self::stages::Hardware;
use self::stages::{APPLIED, Level, Stage};
pub(crate) use self::waits::Paid;
use self::waits::Waits;
use crate::costs::Sample;
use crate::latency::Outcomes;

/// The pieces of a share that can end last.
const PIECES: [&str; 5] = ["hinted", "unhinted", "costly", "roots", "stand-in"];
const LAST: &str = "forewarn_audit_last_microseconds_total";

/// "The leader" is the one at the last sample. Costs are means, for each transaction.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Budget {
    hardware: Hardware,
    limit_ms: f64,
    waits: Waits,
    stages: Vec<Stage>,
    /// The stages' means alone. They add up to the clients' mean: `client` is the time outside the
    /// nodes, with the wait for the others in a batch.
    stages_ms: Vec<(String, f64)>,
    /// p50, p90 and p99.
    nodes_ms: [f64; 3],
    /// The generator is the last.
    machines: Vec<Machine>,
    slowest: Slowest,
    /// The part of the wait for checks in which each piece came last, and each node by its id.
    last_piece_shares: Vec<(&'static str, f64)>,
    last_node_shares: BTreeMap<String, f64>,
    /// Checks without a hint's values, for each transaction. Stand-ins' are among them.
    unhinted_checks: f64,
    /// p50 and p99, by place among the endpoints that took payments.
    followers_ms: Vec<(f64, f64)>,
    hints_late_share: f64,
    hints_skipped_share: f64,
    leader_cpu_us: Threads,
    /// For one follower, on average.
    follower_cpu_us: Threads,
    generator_cpu_us: f64,
    leader_disk_reads: f64,
    leader_sent_bytes: f64,
}

/// Where the slowest 1% of the receipted payments were.
#[derive(Clone, Debug, Serialize)]
struct Slowest {
    /// The node that most went through, and their share.
    node: String,
    node_share: f64,
    /// The second that most fell due in, and their share.
    second: usize,
    second_share: f64,
    /// What each machine did in that second.
    machines: Vec<Machine>,
}

#[derive(Clone, Debug, Default, Serialize)]
struct Threads(BTreeMap<String, f64>);

impl Budget {
    /// `samples` has one for each second from `start_us`, and one for the end. `None` without a leader
    /// that answered at both ends, and applied something.
    pub fn of(
        samples: &[Sample],
        start_us: u64,
        clients: &Outcomes,
        payments: &[Paid],
        hardware: Hardware,
    ) -> Option<Self> {
        let (first, last) = (samples.first()?, samples.last()?);
        let leader = last.leader()?;
        let followers = Vec::from_iter(last.answering().filter(|&at| at != leader));
        let led = |name: &str, label: &str| last.moved(first, leader, name, label);
        let all = |name: &str, label: &str| -> f64 {
            last.answering().map(|at| last.moved(first, at, name, label)).sum()
        };
        let transactions = led(APPLIED, "");
        if transactions <= 0.0 {
            return None;
        }
        let threads = |nodes: &[usize]| {
            let mut threads = Threads::default();
            for (series, micros) in nodes.iter().flat_map(|&at| last.counters(first, at)) {
                if let Some(kind) = series.strip_prefix("forewarn_cpu_microseconds_total{thread=") {
                    let sum = threads.0.entry(kind.trim_matches(['"', '}']).into()).or_default();
                    *sum += micros / nodes.len() as f64 / transactions;
                }
            }
            threads
        };
        let (mut last_node_shares, waited_us) = (BTreeMap::new(), led(LAST, "").max(1.0));
        for (series, micros) in last.counters(first, leader) {
            if let Some((_, rest)) =
                series.strip_prefix(LAST).and_then(|it| it.split_once("follower=\""))
            {
                let id = String::from_iter(rest.chars().take_while(char::is_ascii_digit));
                *last_node_shares.entry(id).or_default() += micros / waited_us;
            }
        }

        let waits = Waits::of(payments, start_us);
        let most = |shares: &BTreeMap<usize, f64>| {
            let most = shares.iter().max_by(|a, b| a.1.total_cmp(b.1));
            most.map_or((0, f64::NAN), |(&key, &share)| (key, share))
        };
        let (node, node_share) = most(&waits.slowest_by_node);
        let (second, second_share) = most(&waits.slowest_by_second);
        let machines = |samples: &[Sample]| {
            let nodes = last.answering().map(|at| Machine::node(samples, at));
            Vec::from_iter(nodes.chain([Machine::generator(samples)]))
        };
        let stages = stages::stages(samples, hardware, second);
        let in_turn = stages.iter().filter(|it| it.level == Level::Stage);
        let mut stages_ms = Vec::from_iter(in_turn.map(|it| (it.name.clone(), it.mean_ms)));
        stages_ms.push(("client".to_owned(), clients.receipted_mean_ms - stages[0].mean_ms));
        let generator_seconds = last.generator.as_ref()?.own - first.generator.as_ref()?.own;
        Some(Self {
            hardware,
            limit_ms: hardware.client_limit_ms(),
            waits,
            stages,
            stages_ms,
            nodes_ms: stages::quantiles_ms(first, last),
            machines: machines(samples),
            slowest: Slowest {
                node: last.name(node),
                node_share,
                second,
                second_share,
                machines: machines(samples.get(second..second + 2)?),
            },
            last_piece_shares: PIECES
                .map(|it| (it, led(LAST, &format!("\"{it}\"")) / waited_us))
                .into(),
            last_node_shares,
            unhinted_checks: all("forewarn_audit_transactions_total", "\"read\"") / transactions,
            followers_ms: clients.nodes_ms.clone(),
            hints_late_share: led("forewarn_hints_late_total", "") / transactions,
            hints_skipped_share: all("forewarn_hints_skipped_total", "") / transactions,
            leader_cpu_us: threads(&[leader]),
            follower_cpu_us: threads(&followers),
            generator_cpu_us: 1e6 * generator_seconds / payments.len() as f64,
            leader_disk_reads: led("forewarn_cache_fills_total", "\"disk\"") / transactions,
            leader_sent_bytes: led("forewarn_peer_sent_bytes_total", "") / transactions,
        })
    }
}

/// The values at those shares of the finite ones, or NaN if there are none.
fn quantile<const N: usize>(values: impl Iterator<Item = f64>, shares: [f64; N]) -> [f64; N] {
    let mut values = Vec::from_iter(values.filter(|it| it.is_finite()));
    values.sort_unstable_by(f64::total_cmp);
    let rank = |share: f64| ((values.len() as f64 * share).ceil() as usize).saturating_sub(1);
    shares.map(|share| values.get(rank(share)).copied().unwrap_or(f64::NAN))
}

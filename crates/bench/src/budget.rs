//! Where a payment's time goes, and what it costs each kind of thread. It is made of sums that each
//! node keeps by its own clock, so it works on separate machines.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::costs::Sample;
use crate::latency::Outcomes;

/// The stages that follow one another, in order.
const TAKING: [&str; 3] = ["unchecked", "checking", "outbox"];
const LEADING: [&str; 7] =
    ["unhinted", "queued", "preparing", "ready", "open", "sealing", "replicating"];
const ANSWERING: [&str; 2] = ["delivering", "waking"];
/// The parts of `replicating` before the pass is proposed, and the pieces of a share that can end last.
const WAITING: [&str; 6] = ["sending", "decoding", "queued", "running", "voting", "earlier"];
const PIECES: [&str; 5] = ["hinted", "unhinted", "costly", "roots", "stand-in"];
const LAST: &str = "forewarn_audit_last_microseconds_total";
/// Cheaper kinds of thread are printed as one.
const CPU_SHOWN_US_MIN: f64 = 0.5;

/// Means, for each transaction. "The leader" is the one at the second sample.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Budget {
    /// They add up to the clients' mean. `hops` is what the stages leave of the time from a call's
    /// arrival to its answer, and `client` is the rest, with the wait for the others in its batch.
    stages_ms: Vec<(&'static str, f64)>,
    /// These overlap the stages.
    hinting_ms: f64,
    committing_ms: f64,
    /// They add up to `replicating`.
    checks_ms: Vec<(&'static str, f64)>,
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
    leader_disk_reads: f64,
    leader_sent_bytes: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
struct Threads(BTreeMap<String, f64>);

impl Budget {
    /// `None` without a leader that answered both times, and applied something.
    pub fn between(first: &Sample, last: &Sample, clients: &Outcomes) -> Option<Self> {
        let leader = last.leader()?;
        let followers = Vec::from_iter(last.answering().filter(|&at| at != leader));
        let led = |name: &str, label: &str| last.moved(first, leader, name, label);
        let all = |name: &str, label: &str| -> f64 {
            last.answering().map(|at| last.moved(first, at, name, label)).sum()
        };
        let transactions = led("forewarn_transactions_applied_total", "");
        if transactions <= 0.0 {
            return None;
        }
        let mean_ms = |stage: &str| {
            all("forewarn_stage_microseconds_total", &format!("\"{stage}\"")) / 1e3 / transactions
        };
        let stages = TAKING.into_iter().chain(LEADING).chain(ANSWERING);
        let mut stages_ms = Vec::from_iter(stages.map(|stage| (stage, mean_ms(stage))));
        let in_nodes_ms = 1e3 * all("forewarn_receipt_seconds_sum", "")
            / all("forewarn_receipt_seconds_count", "");
        let hops_ms = in_nodes_ms - stages_ms.iter().map(|(_, ms)| ms).sum::<f64>();
        stages_ms.extend([("hops", hops_ms), ("client", clients.receipted_mean_ms - in_nodes_ms)]);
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
        let waited_ms = |stage| {
            all("forewarn_audit_wait_microseconds_total", &format!("\"{stage}\""))
                / 1e3
                / transactions
        };
        let mut checks_ms = Vec::from(WAITING.map(|stage| (stage, waited_ms(stage))));
        let voted_ms = checks_ms.iter().map(|(_, ms)| ms).sum::<f64>();
        checks_ms.push(("passing", mean_ms("replicating") - voted_ms));
        let (mut last_node_shares, waited_us) = (BTreeMap::new(), led(LAST, "").max(1.0));
        for (series, micros) in last.counters(first, leader) {
            if let Some((_, rest)) =
                series.strip_prefix(LAST).and_then(|it| it.split_once("follower=\""))
            {
                let id = String::from_iter(rest.chars().take_while(char::is_ascii_digit));
                *last_node_shares.entry(id).or_default() += micros / waited_us;
            }
        }
        Some(Self {
            checks_ms,
            last_piece_shares: PIECES
                .map(|it| (it, led(LAST, &format!("\"{it}\"")) / waited_us))
                .into(),
            last_node_shares,
            unhinted_checks: all("forewarn_audit_transactions_total", "\"read\"") / transactions,
            stages_ms,
            hinting_ms: mean_ms("hinting"),
            committing_ms: mean_ms("committing"),
            followers_ms: clients.nodes_ms.clone(),
            hints_late_share: led("forewarn_hints_late_total", "") / transactions,
            hints_skipped_share: all("forewarn_hints_skipped_total", "") / transactions,
            leader_cpu_us: threads(&[leader]),
            follower_cpu_us: threads(&followers),
            leader_disk_reads: led("forewarn_cache_fills_total", "\"disk\"") / transactions,
            leader_sent_bytes: led("forewarn_peer_sent_bytes_total", "") / transactions,
        })
    }
}

impl fmt::Display for Threads {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut shown = Vec::from_iter(self.0.iter().filter(|(_, us)| **us >= CPU_SHOWN_US_MIN));
        shown.sort_by(|a, b| b.1.total_cmp(a.1));
        let total: f64 = self.0.values().sum();
        write!(out, "{total:.1} = ")?;
        shown.iter().try_for_each(|(kind, us)| write!(out, "{kind} {us:.1}, "))?;
        let others = self.0.values().filter(|us| **us < CPU_SHOWN_US_MIN);
        write!(out, "others {:.1}", others.fold(0.0, |sum, us| sum + us))
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { hinting_ms, committing_ms, leader_disk_reads, leader_sent_bytes, .. } = self;
        let total: f64 = self.stages_ms.iter().map(|(_, ms)| ms).sum();
        let stages = self.stages_ms.iter().map(|(stage, ms)| format!("{stage} {ms:.1}"));
        writeln!(
            out,
            "    mean ms {total:.1} = {}; meanwhile hinting {hinting_ms:.1}, committing \
             {committing_ms:.1}",
            Vec::from_iter(stages).join(", "),
        )?;
        if !self.last_node_shares.is_empty() {
            let stages = self.checks_ms.iter().map(|(stage, ms)| format!("{stage} {ms:.1}"));
            let percent = |name: &str, share: f64| format!("{name} {:.0}%", 100.0 * share);
            let pieces = self.last_piece_shares.iter().map(|(piece, share)| percent(piece, *share));
            let nodes =
                self.last_node_shares.iter().map(|(id, share)| percent(&format!("{id}:"), *share));
            writeln!(
                out,
                "    replicating = {}; last were {}; on node {}; {}",
                Vec::from_iter(stages).join(", "),
                Vec::from_iter(pieces).join(", "),
                Vec::from_iter(nodes).join(", "),
                percent("checks without hints", self.unhinted_checks),
            )?;
        }
        let followers = self.followers_ms.iter().map(|(p50, p99)| format!("{p50:.0}/{p99:.0}"));
        writeln!(
            out,
            "    p50/p99 by follower: {}; hints {:.1}% late, {:.1}% skipped",
            Vec::from_iter(followers).join(" "),
            100.0 * self.hints_late_share,
            100.0 * self.hints_skipped_share,
        )?;
        writeln!(
            out,
            "    leader: {leader_disk_reads:.2} disk reads, {leader_sent_bytes:.0} bytes sent, \
             CPU µs {}",
            self.leader_cpu_us
        )?;
        writeln!(out, "    each follower: CPU µs {}", self.follower_cpu_us)
    }
}

//! What the payments cost, from samples of each node's `/metrics` and of `/proc`.
//!
//! A figure that cannot be had, such as an older release's CPU time on another machine,
//! is NaN, and `null` in JSON.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;

use crate::client::{Client, Endpoint};
use crate::cluster::{Role, Status};
use crate::system::{self, Usage};

/// Takes samples of a fixed list of nodes.
pub(crate) struct Probe {
    nodes: Vec<(Client, Option<u32>)>,
}

pub(crate) struct Sample {
    at: Instant,
    /// `None` for a node that does not answer as Forewarn.
    nodes: Vec<Option<NodeSample>>,
    generator_cpu_seconds: f64,
    machine_cpu_seconds: f64,
}

struct NodeSample {
    role: Role,
    term: Option<u64>,
    is_healthy: bool,
    usage: Option<Usage>,
    /// By name and labels, as Prometheus writes them.
    metrics: BTreeMap<String, f64>,
}

impl Probe {
    /// Each node's endpoint and, if it is on this machine, its process.
    pub fn new<'a>(nodes: impl Iterator<Item = (&'a Endpoint, Option<u32>)>) -> Self {
        Self { nodes: nodes.map(|(endpoint, pid)| (Client::new(endpoint), pid)).collect() }
    }

    pub fn sample(&mut self) -> Sample {
        let node = |(client, pid): &mut (Client, Option<u32>)| {
            let (Status { role, term }, text) = (client.status()?, client.get("/metrics").ok()?);
            let lines = text.lines().filter(|line| line.starts_with("forewarn_"));
            let metrics = lines.filter_map(|line| {
                let (name, value) = line.rsplit_once(' ')?;
                Some((name.to_owned(), value.parse().ok()?))
            });
            let is_healthy = client.get("/health").is_ok_and(|it| it.contains(r#""healthy":true"#));
            let mut node =
                NodeSample { role, term, is_healthy, usage: None, metrics: metrics.collect() };
            node.usage = pid.and_then(system::usage).or_else(|| node.stated_usage());
            Some(node)
        };
        Sample {
            at: Instant::now(),
            nodes: self.nodes.iter_mut().map(node).collect(),
            generator_cpu_seconds: system::usage(std::process::id())
                .map_or(f64::NAN, |it| it.cpu_seconds),
            machine_cpu_seconds: system::machine_cpu_seconds().unwrap_or(f64::NAN),
        }
    }
}

impl Sample {
    pub fn leader(&self) -> Option<usize> {
        self.nodes.iter().position(|node| node.as_ref().is_some_and(|it| it.role == Role::Leader))
    }

    /// Of the nodes that answered.
    pub fn unhealthy(&self) -> usize {
        self.nodes.iter().flatten().filter(|node| !node.is_healthy).count()
    }

    /// The places of the nodes that answered.
    pub fn answering(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&at| self.nodes[at].is_some())
    }

    /// How far a node's [`NodeSample::sum`] has moved since `first`, if it answered both times.
    pub fn moved(&self, first: &Self, at: usize, name: &str, label: &str) -> f64 {
        let pair = first.nodes[at].as_ref().zip(self.nodes[at].as_ref());
        pair.map_or(0.0, |(before, after)| after.sum(name, label) - before.sum(name, label))
    }

    /// Each of a node's counters that has moved since `first`, and how far.
    pub fn counters(&self, first: &Self, at: usize) -> BTreeMap<String, f64> {
        let Some((before, after)) = first.nodes[at].as_ref().zip(self.nodes[at].as_ref()) else {
            return BTreeMap::new();
        };
        let counters = after.metrics.iter().filter(|(series, _)| series.contains("_total"));
        let counters = counters.map(|(series, value)| {
            (series.clone(), value - before.metrics.get(series).unwrap_or(&0.0))
        });
        counters.filter(|&(_, moved)| moved != 0.0).collect()
    }

    /// The leader's setting.
    pub fn cache_bytes(&self) -> Option<u64> {
        Some(self.nodes[self.leader()?].as_ref()?.sum("forewarn_cache_capacity_bytes", "") as u64)
    }

    /// The share of the leader's cache setting that is in use.
    pub fn cache_fill(&self) -> Option<f64> {
        let leader = self.nodes[self.leader()?].as_ref()?;
        Some(
            leader.sum("forewarn_cache_bytes", "")
                / leader.sum("forewarn_cache_capacity_bytes", ""),
        )
    }

    /// The highest of any node.
    pub fn term(&self) -> f64 {
        let terms = self.nodes.iter().flatten().filter_map(|node| node.term);
        terms.max().map_or(f64::NAN, |term| term as f64)
    }

    pub fn resident_peak_bytes(&self) -> Option<u64> {
        self.nodes.iter().flatten().filter_map(|node| Some(node.usage?.resident_peak_bytes)).max()
    }
}

impl NodeSample {
    fn stated_usage(&self) -> Option<Usage> {
        Some(Usage {
            cpu_seconds: self.sum("forewarn_cpu_microseconds_total", "") / 1e6,
            resident_bytes: *self.metrics.get("forewarn_resident_bytes")? as u64,
            resident_peak_bytes: *self.metrics.get("forewarn_resident_peak_bytes")? as u64,
        })
    }

    /// The sum of the series called `name` whose labels contain `label`.
    fn sum(&self, name: &str, label: &str) -> f64 {
        let series = self.metrics.iter().filter(|(series, _)| {
            let (own_name, labels) = series.split_once('{').unwrap_or((series, ""));
            own_name == name && labels.contains(label)
        });
        series.fold(0.0, |sum, (_, value)| sum + value)
    }
}

/// Between two samples. "The leader" is the one at the second.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Costs {
    /// The leader's head at the first sample.
    pub first_block: f64,
    /// Values that the leader took from its disk or from witnesses, needed or not.
    pub cold_reads_per_payment: f64,
    /// Of the leader's uses of state, the share that found it in the cache before any prefetch.
    pub cache_hit_rate: f64,
    pub cache_uses_per_payment: f64,
    pub cache_fill: f64,
    /// The leader's cold reads, as a share of its disk's operations a second.
    pub ceiling_share: f64,
    /// Of the hinted keys that the leader acted on, the share that execution used.
    pub hint_accuracy: f64,
    /// Of the cold keys in the followers' hints, the share that the leader would not read.
    pub hints_ignored_share: f64,
    pub unhinted_misses_per_payment: f64,
    pub leader_cpu_us_per_payment: f64,
    /// For one follower, on average.
    pub follower_cpu_us_per_payment: f64,
    pub generator_cpu_us_per_payment: f64,
    /// Cores busy on this machine, and how many of those with something other than the benchmark.
    pub busy_cores: f64,
    pub foreign_cores: f64,
    pub leader_resident_bytes: Option<u64>,
    pub leader_changed: bool,
    /// How far each of the leader's counters moved.
    pub leader_counters: BTreeMap<String, f64>,
}

impl Costs {
    /// `receipts` is what this generator received in between. `None` without a leader.
    pub fn between(
        first: &Sample,
        last: &Sample,
        receipts: usize,
        disk_operations: Option<f64>,
    ) -> Option<Self> {
        let pair = |at: usize| first.nodes[at].as_ref().zip(last.nodes[at].as_ref());
        let leader = last.leader()?;
        let (before, after) = pair(leader)?;
        let moved = |name: &str, label: &str| after.sum(name, label) - before.sum(name, label);
        let seconds = (last.at - first.at).as_secs_f64();
        // The leader's count includes other generators' payments.
        let payments =
            Some(moved("forewarn_transactions_applied_total", "")).filter(|&count| count > 0.0);
        let payments = payments.unwrap_or(receipts as f64);

        let cpu = |at| {
            let (before, after) = pair(at)?;
            Some(after.usage?.cpu_seconds - before.usage?.cpu_seconds)
        };
        let leader_cpu = cpu(leader).unwrap_or(f64::NAN);
        let followers: Vec<_> =
            (0..last.nodes.len()).filter(|&at| at != leader).filter_map(cpu).collect();
        let followers_cpu: f64 = followers.iter().sum();
        let generator_cpu = last.generator_cpu_seconds - first.generator_cpu_seconds;
        let machine_cpu = last.machine_cpu_seconds - first.machine_cpu_seconds;

        let cold_reads = moved("forewarn_cache_fills_total", "");
        let hits = moved("forewarn_cache_hits_total", "");
        let uses = hits + moved("forewarn_cache_misses_total", "");
        // The leader of 0.1.0 scores its own guesses too, under names instead of ids.
        let [used, wasted, ignored] = ["used", "wasted", "ignored"].map(|outcome| {
            let keys = |labels: String| moved("forewarn_hint_keys_total", &labels);
            let own =
                ["self", "scout"].map(|name| keys(format!(r#""{name}",outcome="{outcome}""#)));
            keys(format!(r#"outcome="{outcome}""#)) - own.iter().sum::<f64>()
        });
        Some(Self {
            first_block: before.sum("forewarn_head", ""),
            cold_reads_per_payment: cold_reads / payments,
            cache_hit_rate: hits / uses,
            cache_uses_per_payment: uses / payments,
            cache_fill: last.cache_fill()?,
            ceiling_share: cold_reads / seconds / disk_operations.unwrap_or(f64::NAN),
            hint_accuracy: used / (used + wasted),
            hints_ignored_share: ignored / (used + wasted + ignored),
            unhinted_misses_per_payment: moved("forewarn_unhinted_misses_total", "") / payments,
            leader_cpu_us_per_payment: 1e6 * leader_cpu / payments,
            follower_cpu_us_per_payment: 1e6 * followers_cpu / followers.len() as f64 / payments,
            generator_cpu_us_per_payment: 1e6 * generator_cpu / receipts as f64,
            busy_cores: machine_cpu / seconds,
            // The machine's total is sampled at timer ticks, and can come out a core or two short.
            foreign_cores: ((machine_cpu - leader_cpu - followers_cpu - generator_cpu) / seconds)
                .clamp(0.0, f64::MAX),
            leader_resident_bytes: after.usage.map(|usage| usage.resident_bytes),
            leader_changed: before.role != Role::Leader,
            leader_counters: last.counters(first, leader),
        })
    }
}

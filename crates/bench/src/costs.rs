//! What the payments cost, from samples of each node's `/metrics` and of `/proc`.
//!
//! A figure that cannot be had, such as an older release's CPU time on another machine,
//! is NaN, and `null` in JSON.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use crate::client::{Client, Endpoint};
use crate::cluster::{Role, Status};
use crate::sampler::{Reading, Source};
use crate::system::{self, Usage};

const ROUND_TRIPS: usize = 10;

/// Takes samples of a fixed list of nodes.
pub(crate) struct Probe {
    nodes: Vec<Target>,
    /// By place: how long the benchmark has kept each stopped.
    pub paused_us: Arc<[AtomicU64]>,
    /// The places of those that it has stopped for good. They are not asked.
    pub frozen: Vec<usize>,
    reads_machines: bool,
}

struct Target {
    client: Client,
    pid: Option<u32>,
    source: Option<Source>,
}

pub(crate) struct Sample {
    at: Instant,
    /// `None` for a node that does not answer as Forewarn.
    nodes: Vec<Option<NodeSample>>,
    paused_us: Vec<u64>,
    pub generator: Option<Reading>,
    generator_cpu_seconds: f64,
    machine_cpu_seconds: f64,
}

struct NodeSample {
    role: Role,
    id: Option<u32>,
    term: Option<u64>,
    is_healthy: bool,
    usage: Option<Usage>,
    reading: Option<Reading>,
    /// By name and labels, as Prometheus writes them.
    metrics: BTreeMap<String, f64>,
}

impl Probe {
    /// Each node's endpoint and, if it is on this machine, its process.
    pub fn new<'a>(nodes: impl Iterator<Item = (&'a Endpoint, Option<u32>)>) -> Self {
        let target = |(endpoint, pid)| Target { client: Client::new(endpoint), pid, source: None };
        let nodes = Vec::from_iter(nodes.map(target));
        let paused_us = nodes.iter().map(|_| AtomicU64::new(0)).collect();
        Self { nodes, paused_us, frozen: Vec::new(), reads_machines: false }
    }

    /// Later samples have a [`Reading`] of the generator, and of each node that is here or has a sampler.
    pub fn read_machines(&mut self, nodes: &[Endpoint], sampler_port: Option<u16>) -> Result<()> {
        self.reads_machines = true;
        for (target, node) in self.nodes.iter_mut().zip(nodes) {
            let sampler = sampler_port.map(|port| Source::beside(node, port)).transpose()?;
            target.source = sampler.or(target.pid.map(Source::Here));
        }
        Ok(())
    }

    /// The least time of a call to any node, which it can answer without asking others.
    pub fn round_trip_ms(&mut self) -> f64 {
        let mut least = f64::NAN;
        for Target { client, .. } in &mut self.nodes {
            let times = std::iter::from_fn(|| {
                let asked = Instant::now();
                client.call::<String>("eth_chainId", json!([])).ok()?;
                Some(1e3 * asked.elapsed().as_secs_f64())
            });
            least = times.take(ROUND_TRIPS).fold(least, f64::min);
        }
        least
    }

    /// Asks all nodes at once, so that a slow one does not shift the others' samples.
    pub fn sample(&mut self) -> Sample {
        let at = Instant::now();
        let generator = self.reads_machines.then(|| Reading::of(std::process::id())).flatten();
        let generator_cpu_seconds =
            system::usage(std::process::id()).map_or(f64::NAN, |it| it.cpu_seconds);
        let machine_cpu_seconds = system::machine_cpu_seconds().unwrap_or(f64::NAN);
        let paused_us = self.paused_us.iter().map(|it| it.load(Relaxed)).collect();
        let nodes = std::thread::scope(|scope| {
            let threads = self.nodes.iter_mut().enumerate().map(|(at, target)| {
                (!self.frozen.contains(&at)).then(|| scope.spawn(|| target.sample()))
            });
            let threads = Vec::from_iter(threads).into_iter();
            threads.map(|it| it?.join().expect("a sample does not panic")).collect()
        });
        Sample { at, nodes, paused_us, generator, generator_cpu_seconds, machine_cpu_seconds }
    }
}

impl Target {
    fn sample(&mut self) -> Option<NodeSample> {
        let Self { client, pid, source } = self;
        let Status { role, id, term } = client.status()?;
        let text = client.get("/metrics").ok()?;
        let lines = text.lines().filter(|line| line.starts_with("forewarn_"));
        let metrics = lines.filter_map(|line| {
            let (name, value) = line.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        });
        let (metrics, reading) = (metrics.collect(), source.as_mut().and_then(|it| it.read().ok()));
        let is_healthy = client.get("/health").is_ok_and(|it| it.contains(r#""healthy":true"#));
        let mut node = NodeSample { role, id, term, is_healthy, usage: None, reading, metrics };
        node.usage = pid.and_then(system::usage).or_else(|| node.stated_usage());
        Some(node)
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

    /// The same for each of its series called `name`, by their labels.
    pub fn each_moved(&self, first: &Self, at: usize, name: &str) -> Vec<(&str, f64)> {
        let Some((before, after)) = first.nodes[at].as_ref().zip(self.nodes[at].as_ref()) else {
            return Vec::new();
        };
        let moved = after.series(name).map(|(series, value)| {
            (&series[name.len()..], value - before.metrics.get(series).unwrap_or(&0.0))
        });
        moved.collect()
    }

    pub fn gauge(&self, at: usize, name: &str) -> Option<f64> {
        self.nodes[at].as_ref()?.metrics.get(name).copied()
    }

    pub fn reading(&self, at: usize) -> Option<&Reading> {
        self.nodes[at].as_ref()?.reading.as_ref()
    }

    pub fn seconds_since(&self, first: &Self) -> f64 {
        (self.at - first.at).as_secs_f64()
    }

    pub fn paused_seconds(&self, first: &Self, at: usize) -> f64 {
        (self.paused_us[at] - first.paused_us[at]) as f64 / 1e6
    }

    pub fn name(&self, at: usize) -> String {
        let id = self.nodes[at].as_ref().and_then(|node| node.id);
        id.map_or_else(|| format!("endpoint {at}"), |id| format!("node {id}"))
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
        let series = self.series(name).filter(|(series, _)| series[name.len()..].contains(label));
        series.fold(0.0, |sum, (_, value)| sum + value)
    }

    fn series(&self, name: &str) -> impl Iterator<Item = (&String, &f64)> + use<'_> {
        let length = name.len();
        let series = self.metrics.range(name.to_owned()..format!("{name}|"));
        series.filter(move |(it, _)| it.as_bytes().get(length).is_none_or(|&next| next == b'{'))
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

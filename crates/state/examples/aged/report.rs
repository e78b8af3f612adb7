//! The costs of a payment over a span of the run.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use crate::Settings;
use crate::meters::Meters;
use crate::traffic::Traffic;

/// docs/ageing.md says what each is.
#[derive(Debug)]
pub struct Costs {
    pub pace: f64,
    pub hinted: f64,
    state_gb: f64,
    peak_gb: f64,
    disk_load: f64,
    rewrites: f64,
    cold_keys: f64,
    pub reads: f64,
    pub written_kb: f64,
    pub witness_kb: f64,
    withheld: f64,
    pub failed: f64,
}

impl Costs {
    pub fn print_heading() {
        println!(
            "minute  pace hinted |    GB  peak  disk rewrites | cold  reads written witnesses withheld failed"
        );
    }

    pub fn print(&self, name: &str) {
        let Self { pace, hinted, state_gb, peak_gb, disk_load, rewrites, .. } = self;
        let Self { cold_keys, reads, written_kb, witness_kb, withheld, failed, .. } = self;
        let failed = failed * 100.0;
        println!(
            "{name:>6} {pace:5.2} {hinted:6.2} | {state_gb:5.0} {peak_gb:5.0} {disk_load:5.2} {rewrites:8} | \
             {cold_keys:4.1} {reads:6.2} {written_kb:7.2} {witness_kb:9.2} {withheld:8.2} {failed:5.1}%"
        );
    }
}

#[derive(Clone)]
pub struct Span<'a> {
    traffic: &'a Traffic,
    meters: &'a Meters,
    first: [u64; 10],
    sampled_at: Instant,
    /// The payments that the rate called for.
    offered: f64,
    seconds: f64,
    busy_seconds: f64,
    peak_bytes: u64,
}

fn totals(traffic: &Traffic, meters: &Meters) -> [u64; 10] {
    let (counts, usage) = (&traffic.counts, traffic.state.usage());
    let written = |by| meters.count(&format!("store_written_bytes_total {by}"));
    [
        counts.payments.load(Relaxed),
        counts.hints.load(Relaxed),
        counts.witness_bytes.load(Relaxed),
        counts.judged.load(Relaxed),
        counts.failed.load(Relaxed),
        usage.misses,
        usage.witnesses_withheld,
        meters.count("disk_operations_total needed"),
        ["flush", "merge", "rewrite"].map(written).iter().sum(),
        meters.count("store_rewrites_total"),
    ]
}

impl<'a> Span<'a> {
    pub fn begin(traffic: &'a Traffic, meters: &'a Meters) -> Self {
        let (first, sampled_at) = (totals(traffic, meters), Instant::now());
        let (offered, seconds, busy_seconds, peak_bytes) = Default::default();
        Self { traffic, meters, first, sampled_at, offered, seconds, busy_seconds, peak_bytes }
    }

    pub fn sample(&mut self, rate: u64, store: &Path) {
        let seconds =
            std::mem::replace(&mut self.sampled_at, Instant::now()).elapsed().as_secs_f64();
        self.offered += seconds * rate as f64;
        self.seconds += seconds;
        self.busy_seconds += seconds * self.meters.gauge("disk_load");
        let files = store.read_dir().into_iter().flatten();
        let bytes = files.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum();
        self.peak_bytes = self.peak_bytes.max(bytes);
    }

    pub fn costs(&self, settings: &Settings) -> Costs {
        let last = totals(self.traffic, self.meters);
        let [
            payments,
            hints,
            witness_bytes,
            judged,
            failed,
            cold_keys,
            withheld,
            reads,
            written,
            rewrites,
        ] = std::array::from_fn(|at| (last[at] - self.first[at]) as f64);
        let gigabytes = |bytes: u64| (bytes * settings.scale) as f64 / 1e9;
        Costs {
            pace: payments / self.offered,
            hinted: hints * settings.followers as f64 / payments,
            state_gb: gigabytes(self.traffic.state.store().entry_bytes()),
            peak_gb: gigabytes(self.peak_bytes),
            disk_load: self.busy_seconds / self.seconds,
            rewrites,
            cold_keys: cold_keys / hints,
            reads: reads / cold_keys,
            written_kb: written / payments / 1e3,
            witness_kb: witness_bytes / hints / 1e3,
            withheld: withheld / hints,
            failed: failed / judged.max(1.0),
        }
    }
}

//! The process's metrics recorder, and its Prometheus text form.
//!
//! Every series is a fixed set of atomics, so recording takes no lock and memory does not grow
//! when nobody scrapes. The usual exporter keeps each histogram sample until the next scrape.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use metrics::{
    Counter, Gauge, GaugeFn, Histogram, HistogramFn, Key, KeyName, Metadata, SharedString, Unit,
};
use parking_lot::Mutex;

/// Bucket bounds for a histogram whose name ends in `_seconds`: densest around the latency target.
const SECONDS: [f64; 22] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05,
    0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0,
];

static REGISTRY: Registry = Registry::new();

/// Makes `GET /metrics` serve this process's metrics. Handles made before the call record nothing.
pub fn install_metrics() {
    // A second call, as from tests that share a process, finds the same recorder in place.
    let _ = metrics::set_global_recorder(&REGISTRY);
}

pub(crate) fn render() -> String {
    crate::process::measure();
    REGISTRY.render(|_| true)
}

/// For the status page, which asks every node each second. Clients may have thousands of series.
pub(crate) fn render_without_clients() -> String {
    crate::process::measure();
    REGISTRY.render(|labels| !labels.starts_with("client="))
}

pub(crate) fn forget_client(name: &str) {
    let label = format!("client={name:?}");
    REGISTRY.series.lock().retain(|(_, labels), _| !labels.starts_with(&label));
}

struct Registry {
    /// By name, then by rendered labels.
    series: Mutex<BTreeMap<(String, String), Series>>,
    help: Mutex<BTreeMap<String, SharedString>>,
}

#[derive(Clone)]
enum Series {
    Counter(Arc<AtomicU64>),
    /// The bits of an `f64`.
    Gauge(Arc<AtomicU64>),
    Histogram(Arc<Buckets>),
}

struct Buckets {
    /// Ascending; the last is infinite.
    bounds: Vec<f64>,
    counts: Vec<AtomicU64>,
    /// The bits of an `f64`.
    sum: AtomicU64,
}

impl Buckets {
    fn for_name(name: &str) -> Self {
        let mut bounds = if name.ends_with("_seconds") {
            SECONDS.to_vec()
        } else {
            (0..16).map(|power| 4f64.powi(power)).collect()
        };
        bounds.push(f64::INFINITY);
        let counts = bounds.iter().map(|_| AtomicU64::new(0)).collect();
        Self { bounds, counts, sum: AtomicU64::new(0) }
    }
}

impl HistogramFn for Buckets {
    fn record(&self, value: f64) {
        self.record_many(value, 1);
    }

    fn record_many(&self, value: f64, count: usize) {
        let bucket = self.bounds.partition_point(|&bound| bound < value);
        self.counts[bucket].fetch_add(count as u64, Relaxed);
        GaugeFn::increment(&self.sum, value * count as f64);
    }
}

impl Registry {
    const fn new() -> Self {
        Self { series: Mutex::new(BTreeMap::new()), help: Mutex::new(BTreeMap::new()) }
    }

    fn series(&self, key: &Key, make: impl FnOnce() -> Series) -> Series {
        let labels: Vec<_> =
            key.labels().map(|label| format!("{}={:?}", label.key(), label.value())).collect();
        let id = (key.name().to_owned(), labels.join(","));
        self.series.lock().entry(id).or_insert_with(make).clone()
    }

    fn describe(&self, name: KeyName, help: SharedString) {
        self.help.lock().insert(name.as_str().to_owned(), help);
    }

    fn render(&self, wants_labels: fn(&str) -> bool) -> String {
        let (mut text, mut family) = (String::new(), "");
        // A copy, because a low-priority thread may be rendering, and any thread needs the lock.
        let all = self.series.lock().clone();
        for ((name, labels), series) in all.iter().filter(|it| wants_labels(&it.0.1)) {
            if family != name {
                family = name;
                if let Some(help) = self.help.lock().get(name) {
                    let _ = writeln!(text, "# HELP {name} {help}");
                }
                let _ = writeln!(text, "# TYPE {name} {}", series.kind());
            }
            let _ = series.write(&mut text, name, labels);
        }
        text
    }
}

impl Series {
    fn kind(&self) -> &'static str {
        match self {
            Self::Counter(_) => "counter",
            Self::Gauge(_) => "gauge",
            Self::Histogram(_) => "histogram",
        }
    }

    fn write(&self, text: &mut String, name: &str, labels: &str) -> std::fmt::Result {
        let (braced, comma) =
            if labels.is_empty() { (String::new(), "") } else { (format!("{{{labels}}}"), ",") };
        let float = |bits: &AtomicU64| f64::from_bits(bits.load(Relaxed));
        match self {
            Self::Counter(count) => writeln!(text, "{name}{braced} {}", count.load(Relaxed)),
            Self::Gauge(bits) => writeln!(text, "{name}{braced} {}", float(bits)),
            Self::Histogram(buckets) => {
                let mut total = 0;
                for (bound, count) in buckets.bounds.iter().zip(&buckets.counts) {
                    total += count.load(Relaxed);
                    let bound = if bound.is_finite() { bound.to_string() } else { "+Inf".into() };
                    writeln!(text, "{name}_bucket{{{labels}{comma}le=\"{bound}\"}} {total}")?;
                }
                writeln!(text, "{name}_sum{braced} {}", float(&buckets.sum))?;
                writeln!(text, "{name}_count{braced} {total}")
            }
        }
    }
}

/// A name that is registered again as another kind gets a handle that records nothing.
impl metrics::Recorder for Registry {
    fn describe_counter(&self, name: KeyName, _: Option<Unit>, help: SharedString) {
        self.describe(name, help);
    }

    fn describe_gauge(&self, name: KeyName, _: Option<Unit>, help: SharedString) {
        self.describe(name, help);
    }

    fn describe_histogram(&self, name: KeyName, _: Option<Unit>, help: SharedString) {
        self.describe(name, help);
    }

    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        match self.series(key, || Series::Counter(Arc::default())) {
            Series::Counter(count) => Counter::from_arc(count),
            _ => Counter::noop(),
        }
    }

    fn register_gauge(&self, key: &Key, _: &Metadata) -> Gauge {
        match self.series(key, || Series::Gauge(Arc::default())) {
            Series::Gauge(bits) => Gauge::from_arc(bits),
            _ => Gauge::noop(),
        }
    }

    fn register_histogram(&self, key: &Key, _: &Metadata) -> Histogram {
        match self.series(key, || Series::Histogram(Arc::new(Buckets::for_name(key.name())))) {
            Series::Histogram(buckets) => Histogram::from_arc(buckets),
            _ => Histogram::noop(),
        }
    }
}

#[cfg(test)]
mod tests {
    use metrics::{counter, gauge, histogram};

    use super::*;

    #[test]
    fn renders_each_kind_in_prometheus_text() {
        let registry = Registry::new();
        metrics::with_local_recorder(&registry, || {
            counter!("hints_total", "follower" => "1").increment(2);
            counter!("hints_total", "follower" => "1").increment(3);
            counter!("hints_total", "follower" => "2").increment(1);
            gauge!("load").set(0.5);
            histogram!("wait_seconds").record_many(0.01, 2);
            histogram!("wait_seconds").record(60.0);
        });
        let text = registry.render(|_| true);
        for expected in [
            "# TYPE hints_total counter\nhints_total{follower=\"1\"} 5\nhints_total{follower=\"2\"} 1\n",
            "# TYPE load gauge\nload 0.5\n",
            "wait_seconds_bucket{le=\"0.0075\"} 0\nwait_seconds_bucket{le=\"0.01\"} 2\n",
            "wait_seconds_bucket{le=\"+Inf\"} 3\nwait_seconds_sum 60.02\nwait_seconds_count 3\n",
        ] {
            assert!(text.contains(expected), "{expected} is not in {text}");
        }
    }
}

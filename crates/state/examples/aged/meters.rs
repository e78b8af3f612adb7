//! Reads the product's own metrics, so that a count here means what it does on a node.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

/// By name without `forewarn_`, and then each label's value after a space.
#[derive(Clone, Default)]
pub struct Meters(Arc<Mutex<HashMap<String, Arc<AtomicU64>>>>);

impl Meters {
    pub fn install() -> Self {
        let meters = Self::default();
        metrics::set_global_recorder(meters.clone()).expect("it is the first");
        meters
    }

    pub fn count(&self, name: &str) -> u64 {
        self.0.lock().get(name).unwrap_or_else(|| panic!("{name} is no metric")).load(Relaxed)
    }

    pub fn gauge(&self, name: &str) -> f64 {
        f64::from_bits(self.count(name))
    }

    fn cell(&self, key: &Key) -> Arc<AtomicU64> {
        let name = [key.name().trim_start_matches("forewarn_")].into_iter();
        let name = Vec::from_iter(name.chain(key.labels().map(|it| it.value()))).join(" ");
        self.0.lock().entry(name).or_default().clone()
    }
}

impl Recorder for Meters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        Counter::from_arc(self.cell(key))
    }

    fn register_gauge(&self, key: &Key, _: &Metadata) -> Gauge {
        Gauge::from_arc(self.cell(key))
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

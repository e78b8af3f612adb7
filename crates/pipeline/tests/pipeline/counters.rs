//! The metrics of whatever one test's thread creates.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Counters(Mutex<BTreeMap<Key, Arc<AtomicU64>>>);

impl Counters {
    /// The sum of the counters of that name whose labels have all these values.
    pub fn get(&self, name: &str, values: &[&str]) -> u64 {
        let has = |key: &Key, value: &&str| key.labels().any(|label| label.value() == *value);
        let is_meant = |key: &Key| key.name() == name && values.iter().all(|it| has(key, it));
        self.0.lock().iter().filter(|(key, _)| is_meant(key)).map(|it| it.1.load(Relaxed)).sum()
    }
}

impl Recorder for Counters {
    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        Counter::from_arc(self.0.lock().entry(key.clone()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}

//! What the cache has done. Shards count under their own locks, which costs a look-up nothing,
//! and a thread adds them up for the metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use metrics::{counter, gauge};

use crate::State;

const PUBLISH_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Taken by entries now. The store's memory is not included.
    pub bytes: usize,
    /// Real uses of an entry that had been really used before.
    pub hits: u64,
    /// First real uses: the entry had to be brought in, even if a prefetch hid the wait.
    pub misses: u64,
    /// The misses that the store could not answer from memory.
    pub cold_reads: u64,
    /// Disk reads, whether or not they were ever used.
    pub disk_fills: u64,
    /// Disk reads that a witness saved.
    pub witness_fills: u64,
}

impl Usage {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            hits: self.hits + other.hits,
            misses: self.misses + other.misses,
            cold_reads: self.cold_reads + other.cold_reads,
            disk_fills: self.disk_fills + other.disk_fills,
            witness_fills: self.witness_fills + other.witness_fills,
        }
    }
}

pub(crate) fn publish_while_open(state: &State, cache_bytes: usize) {
    gauge!("forewarn_cache_capacity_bytes").set(cache_bytes as f64);
    let bytes = gauge!("forewarn_cache_bytes");
    let hits = counter!("forewarn_cache_hits_total");
    let misses = counter!("forewarn_cache_misses_total");
    let cold_reads = counter!("forewarn_cold_reads_total");
    let disk_fills = counter!("forewarn_cache_fills_total", "source" => "disk");
    let witness_fills = counter!("forewarn_cache_fills_total", "source" => "witness");
    let sums_bytes = state.0.sums.as_ref().map_or(0, |sums| sums.bytes());
    // The thread never holds the store, whose folder must be free as soon as the state is dropped.
    let shards = Arc::downgrade(&state.0.shards);
    let store_bytes = state.0.store_bytes.clone();
    let publish = move || {
        let mut last = Usage::default();
        while let Some(usage) = shards.upgrade().map(|shards| shards.usage()) {
            bytes.set((usage.bytes + sums_bytes + store_bytes.load(Ordering::Relaxed)) as f64);
            hits.increment(usage.hits - last.hits);
            misses.increment(usage.misses - last.misses);
            cold_reads.increment(usage.cold_reads - last.cold_reads);
            disk_fills.increment(usage.disk_fills - last.disk_fills);
            witness_fills.increment(usage.witness_fills - last.witness_fills);
            last = usage;
            thread::sleep(PUBLISH_EVERY);
        }
    };
    thread::Builder::new().name("cache-metrics".into()).spawn(publish).expect("spawn a thread");
}

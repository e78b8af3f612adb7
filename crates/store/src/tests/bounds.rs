//! What the store may cost in reads, memory and space.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use metrics::{Counter, Gauge, Histogram, KeyName, Metadata, Recorder, SharedString, Unit};

use super::*;

/// Counts a disk's operations at the priorities that reads use here.
#[derive(Default)]
struct Reads(Arc<AtomicU64>);

impl Recorder for Reads {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &metrics::Key, _: &Metadata) -> Counter {
        let is_read = key.labels().any(|it| ["needed", "guess", "query"].contains(&it.value()));
        if is_read { Counter::from_arc(self.0.clone()) } else { Counter::noop() }
    }

    fn register_gauge(&self, _: &metrics::Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &metrics::Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

impl Reads {
    fn open(&self, dir: &Path, memory_bytes: usize) -> Store {
        metrics::with_local_recorder(self, || {
            open(dir, Options { memory_bytes, ..Options::default() })
        })
    }

    /// The mean cost of `read`.
    fn each(&self, count: u64, read: impl FnMut(u64)) -> f64 {
        let before = self.0.load(SeqCst);
        (0..count).for_each(read);
        (self.0.load(SeqCst) - before) as f64 / count as f64
    }
}

/// One of the two fields of a struct.
fn field(of: u64, field: u8) -> Key {
    let mut slot = keccak256(of.to_le_bytes());
    slot[31] = field;
    Key::Slot(Address::repeat_byte(of as u8 % 4), slot)
}

fn import(dir: &Path, keys: impl Iterator<Item = Key>, value: &Value) {
    let importer = Importer::new(dir, SALT, 64 << 20).unwrap();
    let mut writer = importer.writer();
    keys.for_each(|key| writer.put(&key, value).unwrap());
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
}

#[test]
fn a_cold_key_costs_one_read_even_if_its_neighbour_was_written() {
    const STRUCTS: u64 = 50_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    let (old, new) = (Value::slot(U256::from(u64::MAX)), Value::slot(U256::ONE));
    import(dir.path(), (0..2 * STRUCTS).map(|it| field(it / 2, it as u8 % 2)), &old);
    let genesis = Checkpoint::read(dir.path()).unwrap().files.remove(0);
    assert!(genesis.1 <= 50 * 2 * STRUCTS, "{genesis:?}");

    let store = reads.open(dir.path(), 16 << 20);
    let written = |of| field(of, 1);
    for block in 0..10 {
        let keys = (block * 200..block * 200 + 200).map(written);
        let writes: Vec<_> =
            keys.map(|key| Write { key, old: old.clone(), new: new.clone() }).collect();
        store.apply(at(block + 1), &writes).unwrap();
        store.flush().unwrap();
    }
    for (number, expected) in [(0, &old), (1, &new), (2, &Value::Absent)] {
        let cost =
            reads.each(2_000, |of| assert_eq!(&get(&store, &field(of, number)).unwrap(), expected));
        assert!((0.99..1.01).contains(&cost), "field {number} costs {cost} reads");
    }
    // A fifth of the buckets have a written key.
    let cost = reads.each(2_000, |prefix| drop(bucket(&store, prefix, 13).unwrap()));
    assert!(cost < 1.4, "a bucket costs {cost} reads");
    assert!(named_files(dir.path()).contains(&genesis.0));
}

#[test]
fn a_cold_key_costs_little_more_once_whole_filters_no_longer_fit() {
    cost_without_whole_filters(false);
}

#[test]
fn so_it_does_once_a_merge_that_was_cut_short_has_been_made_up_for() {
    cost_without_whole_filters(true);
}

fn cost_without_whole_filters(closes_in_a_merge: bool) {
    const MEMORY_BYTES: usize = 150 << 10;
    const KEYS: u64 = 400_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    let (old, new) = (Value::slot(U256::MAX), Value::slot(U256::ONE));
    import(dir.path(), (0..KEYS).map(|of| field(of, 0)), &old);
    // A genesis that others share is not rewritten so soon.
    for other in ["genesis", "neighbour"] {
        Checkpoint::link(dir.path(), &dir.path().join(other)).unwrap();
    }

    // Whole filters for these would take about half as much again as the filters' room.
    let (store, written) = (reads.open(dir.path(), MEMORY_BYTES), 50_000);
    let write = |block: u64| {
        let keys = (block * 100..block * 100 + 100).map(|of| field(of % written, 0));
        let writes: Vec<_> =
            keys.map(|key| Write { key, old: old.clone(), new: new.clone() }).collect();
        store.apply(at(block + 1), &writes).unwrap();
    };
    (0..written / 100).for_each(write);
    store.flush().unwrap();
    // Half-merged runs keep their filters twice.
    let await_merges = |it: &Store| {
        eventually("the merges have ended", || crate::compaction::is_idle(it.shared()))
    };
    match closes_in_a_merge {
        true => (written / 100..)
            .take_while(|_| store.shared().progress.lock().merges == 0)
            .for_each(write),
        false => await_merges(&store),
    }
    drop(store);
    let store = reads.open(dir.path(), MEMORY_BYTES);
    if closes_in_a_merge {
        await_merges(&store);
    }
    let cost = reads.each(KEYS / 100, |number| {
        let expected = if 100 * number < written { &new } else { &old };
        assert_eq!(&get(&store, &field(100 * number, 0)).unwrap(), expected);
    });
    assert!(cost < 1.1, "a key costs {cost} reads");
}

#[test]
fn a_state_whose_index_would_fill_the_memory_keeps_its_filters() {
    const MEMORY_BYTES: usize = 16 << 10;
    const KEYS: u64 = 400_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    let (old, new) = (Value::slot(U256::MAX), Value::slot(U256::ONE));
    import(dir.path(), (0..KEYS).map(|of| field(of, 0)), &old);
    let store = reads.open(dir.path(), MEMORY_BYTES);
    assert!(store.entry_bytes() / 1024 > MEMORY_BYTES as u64);
    for block in 0..3 {
        let write = |of| Write { key: field(of, 0), old: old.clone(), new: new.clone() };
        let writes = Vec::from_iter((block * 300..block * 300 + 300).map(write));
        store.apply(at(block + 1), &writes).unwrap();
        store.flush().unwrap();
    }
    let cost = reads.each(2_000, |of| {
        assert_eq!(&get(&store, &field(of, 0)).unwrap(), if of < 900 { &new } else { &old });
    });
    assert!(cost < 1.1, "a key costs {cost} reads");
    assert!(crate::shared::index_bytes(&store.shared().version().runs) < MEMORY_BYTES as u64 / 2);
}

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

#[test]
fn a_cold_key_costs_one_read_even_if_its_neighbour_was_written() {
    const STRUCTS: u64 = 50_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    let (old, new) = (Value::slot(U256::from(u64::MAX)), Value::slot(U256::ONE));
    let importer = Importer::new(dir.path(), SALT, 64 << 20).unwrap();
    let mut writer = importer.writer();
    (0..2 * STRUCTS).for_each(|it| writer.put(&field(it / 2, it as u8 % 2), &old).unwrap());
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
    let genesis = Checkpoint::read(dir.path()).unwrap().files.remove(0);
    assert!(genesis.1 <= 50 * 2 * STRUCTS, "{genesis:?}");

    let store = reads.open(dir.path(), 16 << 20);
    let written = |of| field(of, 1);
    for block in 0..10 {
        let keys = (block * 200..block * 200 + 200).map(written);
        let writes: Vec<_> =
            keys.map(|key| Write { key, old: old.clone(), new: new.clone() }).collect();
        store.apply(at(block + 1), &writes, &[]).unwrap();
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
    const MEMORY_BYTES: usize = 256 << 10;
    const KEYS: u64 = 400_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    let (old, new) = (Value::slot(U256::MAX), Value::slot(U256::ONE));
    let importer = Importer::new(dir.path(), SALT, 64 << 20).unwrap();
    let mut writer = importer.writer();
    (0..KEYS).for_each(|of| writer.put(&field(of, 0), &old).unwrap());
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
    // A genesis that others share is not rewritten so soon.
    for other in ["genesis", "neighbour"] {
        Checkpoint::link(dir.path(), &dir.path().join(other)).unwrap();
    }

    // Whole filters for these would take about half as much again as the filters' room.
    let (store, written) = (reads.open(dir.path(), MEMORY_BYTES), 50_000);
    for block in 0..written / 100 {
        let keys = (block * 100..block * 100 + 100).map(|of| field(of, 0));
        let writes: Vec<_> =
            keys.map(|key| Write { key, old: old.clone(), new: new.clone() }).collect();
        store.apply(at(block + 1), &writes, &[]).unwrap();
    }
    store.flush().unwrap();
    drop(store);
    let store = reads.open(dir.path(), MEMORY_BYTES);
    let cost = reads.each(KEYS / 100, |number| {
        let expected = if 100 * number < written { &new } else { &old };
        assert_eq!(&get(&store, &field(100 * number, 0)).unwrap(), expected);
    });
    assert!(cost < 1.1, "a key costs {cost} reads");
}

#[test]
fn history_does_not_grow_memory_and_stays_a_few_reads_away() {
    const MEMORY_BYTES: usize = 1 << 20;
    const BLOCKS: u64 = 3_000;
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    Store::create(dir.path(), SALT).unwrap();
    let store = reads.open(dir.path(), MEMORY_BYTES);
    let hot = store.tag(TagKind::Topic, b"Transfer");
    let runs = || store.shared().version().tables[1].len();
    for block in 1..=BLOCKS {
        let tags = (block * 250..block * 250 + 250).map(tag).chain([hot]);
        let postings: Vec<_> = tags.map(|tag| Posting { tag, block }).collect();
        store.apply(at(block), &[], &postings).unwrap();
        assert!(store.memory_bytes() <= MEMORY_BYTES, "{} bytes", store.memory_bytes());
    }
    store.flush().unwrap();
    eventually("merges catch up", || runs() <= 15);

    assert!(store.postings(hot, 0..=u64::MAX, usize::MAX).unwrap().into_iter().eq(1..=BLOCKS));
    let next = |after| assert_eq!(store.postings(hot, after + 1..=BLOCKS, 1).unwrap(), [after + 1]);
    assert!(reads.each(BLOCKS, next) <= 3.0);
    let unknown = |number: u64, first| {
        let tag = store.tag(TagKind::Transaction, &number.to_be_bytes()[1..]);
        assert!(store.postings(tag, first..=BLOCKS, 1).unwrap().is_empty());
    };
    assert!(reads.each(200, |number| unknown(number, 0)) <= 3.0 * 15.0);
    let files = Checkpoint::read(dir.path()).unwrap().files;
    assert!(files.iter().map(|(_, size)| size).sum::<u64>() <= 12 * 251 * BLOCKS);
}

#[test]
fn an_unknown_hash_costs_no_read_of_recent_history() {
    let (dir, reads) = (tempfile::tempdir().unwrap(), Reads::default());
    Store::create(dir.path(), SALT).unwrap();
    let (store, mut model) = (reads.open(dir.path(), 16 << 20), Model::default());
    for block in 0..9 {
        model.apply(&store, 200, &mut seeded(block)).unwrap();
        store.flush().unwrap();
    }
    let unknown = |number: u64| store.tag(TagKind::Transaction, &number.to_be_bytes()[1..]);
    assert!(reads.each(2_000, |it| drop(store.postings(unknown(it), 0..=9, 1))) < 0.01);
}

#[test]
fn merges_drop_only_the_key_postings_outside_the_window() {
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), SALT).unwrap();
    let store = open(dir.path(), SMALL);
    let tags = [store.key_tag(&key(0)), store.tag(TagKind::Topic, &[])];
    store.forget_keys_before(3);
    for block in 1..=4 {
        store.apply(at(block), &[], &tags.map(|tag| Posting { tag, block })).unwrap();
        store.flush().unwrap();
    }
    eventually("old postings go", || store.postings(tags[0], 0..=9, 9).unwrap() == [3, 4]);
    assert_eq!(store.postings(tags[1], 0..=9, 9).unwrap(), [1, 2, 3, 4]);
    drop(store);
    assert_eq!(open(dir.path(), SMALL).keys_kept_from(), 3);
}

#[test]
fn restored_postings_outlive_merges_and_are_promised_only_once_durable() {
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), SALT).unwrap();
    let store = open(dir.path(), SMALL);
    let tag = store.key_tag(&key(0));
    store.forget_keys_before(6);
    for block in 1..=6 {
        store.apply(at(block), &[], &[Posting { tag, block }]).unwrap();
        store.flush().unwrap();
    }
    eventually("old postings go", || !store.postings(tag, 0..=9, 9).unwrap().contains(&1));
    store.restore_postings(&[Posting { tag, block: 5 }]).unwrap();
    drop(store);

    let store = open(dir.path(), SMALL);
    for block in (1..=5).rev() {
        assert_eq!(store.keys_kept_from(), block + 1);
        store.restore_postings(&[Posting { tag, block }]).unwrap();
        store.keys_restored_from(block).unwrap();
    }
    drop(store);
    let store = open(dir.path(), SMALL);
    assert_eq!((store.keys_kept_from(), store.position()), (1, at(6)));
    assert_eq!(store.postings(tag, 0..=9, 9).unwrap(), [1, 2, 3, 4, 5, 6]);
    let counts = store.snapshot().unwrap().scan_postings(2, |count: &mut u64, _| *count += 1);
    assert_eq!(counts.unwrap().iter().sum::<u64>(), 6);
}

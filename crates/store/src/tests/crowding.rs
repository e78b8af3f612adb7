//! The reads that a witness takes, as a store is written.

use super::*;
use crate::prefix::prefix_range;
use crate::read::holders;
use crate::survey::{Covers, Reads, Sought, survey};

const BITS: u8 = 12;
const KEYS: u64 = 20_000;

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, B256::from(U256::from(number << 5)))
}

/// The mean over all buckets.
fn reads_per_bucket(store: &Store) -> f64 {
    let (shared, version) = (store.shared(), store.shared().version());
    let reads = |bucket| holders(shared, &version, prefix_range(bucket, BITS.into())).len();
    (0..1 << BITS).map(reads).sum::<usize>() as f64 / f64::from(1 << BITS)
}

fn witness(store: &Store, random: &mut SmallRng) {
    let ask = |tag| {
        let (key, priority) = (slot(random.random_range(0..KEYS)), Priority::Guess);
        Ask { key, place: SALT.place(&key), priority, bucket_bits: Some(BITS), tag }
    };
    let (asks, mut lookups) = (Vec::from_iter((0..1000).map(ask)), store.lookups());
    let mut answers = 0;
    lookups.start(&asks, |_, _| answers += 1);
    while answers < asks.len() {
        thread::yield_now();
        lookups.poll(|_| answers += 1);
    }
}

#[test]
fn a_busy_disk_merges_the_runs_that_witnesses_pay_for_and_an_idle_one_does_not() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    Store::create(dir.path(), SALT).unwrap();
    let store = Store::open(dir.path(), Disk::cached().unwrap(), Options::default()).unwrap();
    // Too few runs, and too small beside the first, for any merge by size.
    for (block, step) in [(1, 1), (2, 5), (3, 6), (4, 7)] {
        let new = Value::slot(U256::MAX - U256::from(block));
        let write = |number| Write { key: slot(number), old: Value::Absent, new: new.clone() };
        store.apply(at(block), &Vec::from_iter((0..KEYS).step_by(step).map(write))).unwrap();
        store.flush().unwrap();
    }
    let before = scan(&store).unwrap();

    *store.shared().load.lock() = Some(0.2);
    (0..10).for_each(|_| witness(&store, &mut random));
    assert!(reads_per_bucket(&store) > 2.5);
    *store.shared().load.lock() = Some(0.6);
    eventually("a witness takes one read", || {
        witness(&store, &mut random);
        reads_per_bucket(&store) <= 1.0
    });
    assert_eq!(scan(&store).unwrap(), before);
}

#[test]
fn a_rewritten_part_needs_no_run_that_was_flushed_before_it() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(2));
    let mut model = Model::import(dir.path(), random);
    let store = open(dir.path(), Options { memory_bytes: 64 << 20, ..SMALL });
    *store.shared().merges_are_manual.lock() = true;
    let mut write = |model: &mut Model| {
        model.apply(&store, 60, random).unwrap();
        store.flush().unwrap();
    };
    write(&mut model);
    let job = crate::rewrite::Job::new(&store.shared().version().runs, true);
    write(&mut model);
    let taken_in = store.shared().version().runs[0].id;
    model.apply(&store, 0, &mut seeded(0)).unwrap();
    store.flush().unwrap();
    job.run(store.shared()).unwrap();
    write(&mut model);

    let version = store.shared().version();
    let is_read = |number: &u64| {
        let (key, mut covers, mut reads) = (key(*number), Covers::new(), Reads::new());
        let mut sought = [Sought::new(&key, SALT.place(&key), Some(16))];
        survey(store.shared(), &version, &mut sought, &mut covers);
        sought[0].bucket_reads(&version, &covers, u64::MAX, &mut reads);
        reads.iter().any(|it| it.spot.run(&version).id == taken_in)
    };
    // But for buckets at the edges of parts.
    assert!(version.runs[1].id == taken_in && (0..Model::KEYS).filter(is_read).count() < 60);
    (0..100).for_each(|seed| model.check_lookups(&store, &mut seeded(seed)));
    model.check_all(&store);
}

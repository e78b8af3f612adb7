//! The reads that a witness takes, as a store is written.

use super::*;
use crate::prefix::prefix_range;
use crate::read::holders;

const BITS: u8 = 12;
const KEYS: u64 = 20_000;

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, B256::from(U256::from(number << 5)))
}

/// The mean over all buckets.
fn reads_per_bucket(store: &Store) -> f64 {
    let (shared, version) = (store.shared(), store.shared().version());
    let reads =
        |bucket| holders(shared, &version, prefix_range(bucket, BITS.into()), |_, _| true).count();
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

//! The cache against a plain map, and its promises about memory and the hot set.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256};
use forewarn_disk::Priority;
use forewarn_state::{Backing, Fetch, Result, State, Use, Waiter};
use forewarn_store::Posting;
use forewarn_types::{Account, Key, Position, Value, Write};
use parking_lot::Mutex;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

type Done = Box<dyn FnOnce(Result<Value>) + Send>;

/// Its reads end when the test says so.
#[derive(Default)]
struct ManualStore {
    values: Mutex<HashMap<Key, Value>>,
    reads: Mutex<Vec<(Value, Done)>>,
}

impl ManualStore {
    fn value(&self, key: &Key) -> Value {
        self.values.lock().get(key).cloned().unwrap_or_default()
    }

    fn finish_reads(&self) {
        let reads = std::mem::take(&mut *self.reads.lock());
        reads.into_iter().for_each(|(value, done)| done(Ok(value)));
    }
}

impl Backing for ManualStore {
    fn get(
        &self,
        key: &Key,
        _: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        self.reads.lock().push((self.value(key), Box::new(done)));
        None
    }

    fn apply(&self, _: Position, writes: &[Write], _: &[Posting]) -> Result<()> {
        self.values.lock().extend(writes.iter().map(|write| (write.key, write.new.clone())));
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

#[derive(Default)]
struct Answers(Mutex<Vec<Result<Value>>>);

impl Waiter for Answers {
    fn loaded(&self, _: &Key, value: Result<Value>) {
        self.0.lock().push(value);
    }
}

fn waiter() -> Arc<dyn Waiter> {
    Arc::new(Answers::default())
}

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number).into())
}

/// Keys of all kinds whose bytes coincide.
fn any_key(number: u8) -> Key {
    let hash = B256::repeat_byte(number / 3);
    [Key::Account(Address::from_word(hash)), Key::Slot(Address::ZERO, hash), Key::Code(hash)]
        [usize::from(number % 3)]
}

fn value_for(key: &Key, seed: u8) -> Value {
    let word = U256::MAX - U256::from(seed);
    match key {
        _ if seed.is_multiple_of(4) => Value::Absent,
        Key::Account(_) => Value::Account(Account {
            nonce: !u64::from(seed),
            balance: word,
            code_hash: if seed % 2 == 1 { word.into() } else { KECCAK256_EMPTY },
        }),
        Key::Slot(..) => Value::slot(word),
        Key::Code(_) => Value::code(vec![seed; usize::from(seed) * 8].into()),
    }
}

fn write(state: &State<ManualStore>, key: Key, new: Value) {
    let write = Write { key, old: state.store().value(&key), new };
    state.apply(Position::default(), &[write], &[]).unwrap();
}

fn prefetch(state: &State<ManualStore>, key: &Key) {
    state.fetch(key, Priority::Guess, &waiter());
    state.store().finish_reads();
}

/// Whether it was a hit.
fn execute(state: &State<ManualStore>, key: &Key) -> bool {
    let hit = state.resident(key, Use::Real).is_some();
    if !hit {
        prefetch(state, key);
        state.resident(key, Use::Real).expect("just filled");
    }
    hit
}

proptest! {
    #[test]
    fn the_cache_never_differs_from_the_store(
        bytes in 0..20_000usize,
        steps in prop::collection::vec((0..8, 0..150u8, any::<u8>()), 0..1500),
    ) {
        let state = State::over(ManualStore::default(), bytes);
        let answers = Arc::new(Answers::default());
        let (mut pins, mut waits) = (Vec::new(), 0);
        for (step, key, seed) in steps {
            let key = any_key(key);
            match step {
                0 | 1 => match state.fetch(&key, Priority::ALL[seed as usize % 5], &(answers.clone() as _)) {
                    Fetch::Resident(value) => prop_assert_eq!(value, state.store().value(&key)),
                    Fetch::Started | Fetch::Joined => waits += 1,
                },
                2 => write(&state, key, value_for(&key, seed)),
                3 => pins.push((key, state.pin(&key), state.resident(&key, Use::Speculative).is_some())),
                4 if !pins.is_empty() => {
                    let (key, _pin, was_resident) = pins.swap_remove(seed as usize % pins.len());
                    prop_assert!(!was_resident || state.resident(&key, Use::Speculative).is_some());
                }
                5 if !state.store().reads.lock().is_empty() => {
                    let mut reads = state.store().reads.lock();
                    let at = seed as usize % reads.len();
                    let (value, done) = reads.swap_remove(at);
                    done(Ok(value));
                }
                _ => if let Some(value) = state.resident(&key, Use::Real) {
                    prop_assert_eq!(value, state.store().value(&key));
                },
            }
        }
        state.store().finish_reads();
        prop_assert_eq!(answers.0.lock().len(), waits);
    }
}

#[test]
fn a_failed_read_reaches_every_waiter_and_is_not_remembered() {
    let state = State::over(ManualStore::default(), 1 << 20);
    let answers = Arc::new(Answers::default());
    let fetch = || state.fetch(&slot(1), Priority::Needed, &(answers.clone() as _));
    assert_eq!([fetch(), fetch()], [Fetch::Started, Fetch::Joined]);
    let (_, done) = state.store().reads.lock().pop().unwrap();
    done(Err(io::Error::other("bad").into()));
    assert!(matches!(answers.0.lock()[..], [Err(_), Err(_)]));
    assert_eq!(fetch(), Fetch::Started);
}

#[test]
fn memory_returns_to_its_budget_after_pins_overrun_it() {
    const BYTES: usize = 2 << 20;
    let state = State::over(ManualStore::default(), BYTES);
    let pins: Vec<_> = (0..60_000).map(|number| state.pin(&slot(number))).collect();
    (0..60_000).for_each(|number| prefetch(&state, &slot(number)));
    assert!((0..60_000).all(|number| state.resident(&slot(number), Use::Real).is_some()));
    drop(pins);
    for number in 0..200 {
        let key = Key::Code(U256::from(number).into());
        write(&state, key, Value::code(vec![1; 24_000].into()));
        execute(&state, &key);
    }
    (60_000..90_000).for_each(|number| _ = execute(&state, &slot(number)));
    let bytes = state.usage().bytes;
    assert!((BYTES * 9 / 10..BYTES + 30_000).contains(&bytes), "{bytes}");
}

#[test]
fn accounts_that_gain_and_lose_code_stay_within_the_budget() {
    const BYTES: usize = 1 << 20;
    let state = State::over(ManualStore::default(), BYTES);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..200_000 {
        let key =
            Key::Account(Address::from_word(U256::from(random.random_range(0..20_000)).into()));
        write(&state, key, value_for(&key, random.random()));
        execute(&state, &key);
        assert_eq!(state.resident(&key, Use::Real), Some(state.store().value(&key)));
    }
    // Code's quarter is empty.
    let bytes = state.usage().bytes;
    assert!((BYTES * 7 / 10..BYTES * 77 / 100).contains(&bytes), "{bytes}");
}

#[test]
fn a_flood_of_prefetches_does_not_evict_the_hot_set() {
    let hot_hit_rate = |flood: u64| {
        let state = State::over(ManualStore::default(), 2 << 20);
        let mut random = SmallRng::seed_from_u64(1);
        let mut hits = 0;
        for step in 0..100_000 {
            let hit = execute(&state, &slot(random.random_range(0..5_000)));
            hits += u32::from(hit && step >= 50_000);
            execute(&state, &slot(random.random()));
            (0..flood).for_each(|_| prefetch(&state, &slot(random.random())));
        }
        f64::from(hits) / 50_000.0
    };
    let (calm, flooded) = (hot_hit_rate(0), hot_hit_rate(10));
    assert!(calm > 0.98 && flooded > calm - 0.01, "{calm} against {flooded}");
}

#[test]
fn only_a_read_that_execution_used_is_a_cold_read() {
    let state = State::over(ManualStore::default(), 1 << 20);
    (0..3).for_each(|number| prefetch(&state, &slot(number)));
    state.resident(&slot(0), Use::Speculative);
    state.resident(&slot(1), Use::Real);
    state.resident(&slot(1), Use::Real);
    let usage = state.usage();
    assert_eq!((usage.disk_fills, usage.cold_reads, usage.misses, usage.hits), (3, 1, 1, 1));
}

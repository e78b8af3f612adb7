//! Tests of the whole store, against a model.

mod annex;
mod bounds;
mod crowding;
mod damage;
mod faults;
mod format;
mod graft;
mod import;
mod merge;
mod model;
mod power;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, U256, keccak256};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_types::{Account, Key, Position, Value, Write};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{Ask, Checkpoint, Error, Found, Importer, Options, Salt, Store, Tie};

const SALT: Salt = Salt([7; 16]);

/// So small that a few blocks make a flush, and a merge writes many parts.
const SMALL: Options = Options { memory_bytes: 192 << 10, part_bytes: 8 << 10, shrunk_by: 1 };

fn open(dir: &Path, options: Options) -> Store {
    Store::open(dir, Disk::new(DiskModel::None).unwrap(), options).unwrap()
}

/// Accounts, their small slots, fields of hashed structs, and code.
fn key(number: u64) -> Key {
    let hash = keccak256((number / 16).to_be_bytes());
    let address = Address::from_word(keccak256((number / 16 % 50).to_le_bytes()));
    match number % 16 {
        0 => Key::Account(Address::from_word(hash)),
        1 if number % 64 == 1 => Key::Code(hash),
        1..6 => Key::Slot(Address::from_word(hash), B256::from(U256::from(number % 16 * 9 - 9))),
        _ => Key::Slot(address, B256::from(U256::from_be_bytes(hash.0) + U256::from(number % 16))),
    }
}

fn value(key: &Key, random: &mut SmallRng) -> Value {
    let word = (U256::MAX - U256::from(random.random::<u64>())) >> random.random_range(0..256usize);
    match key {
        Key::Account(_) => {
            Value::Account(Account { nonce: random.random(), balance: word, ..Account::default() })
        }
        Key::Slot(..) => Value::slot(word),
        Key::Code(_) => {
            let length = random.random_range(1..20_000) >> random.random_range(0..8);
            Value::code(vec![random.random(); length + 1].into())
        }
    }
}

fn at(block: u64) -> Position {
    Position { index: block + 1, block }
}

fn get(store: &Store, key: &Key) -> crate::Result<Value> {
    let (sender, receiver) = mpsc::channel();
    let now = store.get(key, Priority::Needed, move |value| sender.send(value).unwrap());
    now.map_or_else(|| receiver.recv().unwrap(), Ok)
}

fn bucket(store: &Store, prefix: u64, bits: u8) -> crate::Result<Vec<(Key, Value)>> {
    let (sender, receiver) = mpsc::channel();
    store.bucket(prefix, bits, Priority::Guess, move |entries| sender.send(entries).unwrap());
    receiver.recv().unwrap()
}

fn sorted(mut entries: Vec<(Key, Value)>) -> Vec<(Key, Value)> {
    entries.sort_by_key(|(key, _)| *key);
    entries
}

fn scan(store: &Store) -> crate::Result<Vec<(Key, Value)>> {
    let snapshot = store.snapshot()?;
    snapshot.check(2)?;
    let tallies =
        snapshot.scan(2, |all: &mut Vec<_>, key, value| all.push((*key, value.clone())))?;
    Ok(sorted(tallies.concat()))
}

/// Waits for the background threads to bring something about.
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "never saw that {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

fn file_names(dir: &Path) -> BTreeSet<String> {
    dir.read_dir().unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
}

fn named_files(dir: &Path) -> BTreeSet<String> {
    Checkpoint::read(dir).unwrap().files.into_iter().map(|(name, _)| name).collect()
}

#[derive(Clone, Default)]
struct Model {
    position: Position,
    entries: BTreeMap<Key, Value>,
}

impl Model {
    const KEYS: u64 = 2_000;

    /// Imports every other key.
    fn import(dir: &Path, random: &mut SmallRng) -> Self {
        let importer = Importer::new(dir, SALT, 1 << 20).unwrap();
        let (mut model, mut writer) = (Self::default(), importer.writer());
        for key in (0..Self::KEYS).map(key) {
            let value = value(&key, random);
            if random.random() && !value.is_absent() {
                writer.put(&key, &value).unwrap();
                model.entries.insert(key, value);
            }
        }
        drop(writer);
        importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).unwrap();
        model
    }

    /// Applies a random block to both, unless the store refuses it.
    fn apply(&mut self, store: &Store, size: usize, random: &mut SmallRng) -> crate::Result<()> {
        let position = at(self.position.block + 1);
        let writes: Vec<_> = (0..size)
            .map(|_| {
                let key = key(random.random_range(0..Self::KEYS));
                let new =
                    if random.random_ratio(1, 4) { Value::Absent } else { value(&key, random) };
                Write { key, old: Value::Absent, new }
            })
            .collect();
        store.apply(position, &writes)?;
        self.position = position;
        self.entries.extend(writes.into_iter().map(|write| (write.key, write.new)));
        self.entries.retain(|_, value| !value.is_absent());
        Ok(())
    }

    fn value(&self, key: &Key) -> Value {
        self.entries.get(key).cloned().unwrap_or_default()
    }

    /// Compares a sample of every kind of read.
    fn check(&self, store: &Store, random: &mut SmallRng) {
        assert_eq!(store.position(), self.position);
        for _ in 0..20 {
            let key = key(random.random_range(0..Self::KEYS + 100));
            assert_eq!(get(store, &key).unwrap(), self.value(&key), "{key:?}");
            assert_eq!(store.get_blocking(&key, Priority::Needed).unwrap(), self.value(&key));
        }
        self.check_lookups(store, random);
        for bits in [0, 3, 7, 12, 32] {
            let top = |key: &Key| SALT.place(key) >> 32 >> (32 - bits);
            let prefix = top(&key(random.random_range(0..Self::KEYS)));
            let mut expected = self.all();
            expected.retain(|(key, _)| top(key) == prefix && !matches!(key, Key::Code(_)));
            assert_eq!(sorted(bucket(store, prefix, bits).unwrap()), expected);
        }
    }

    /// Neighbours and repeats share reads, across priorities and with their buckets.
    fn check_lookups(&self, store: &Store, random: &mut SmallRng) {
        let first = random.random_range(0..Self::KEYS);
        let ask = |tag| {
            let key = key(first + random.random_range(0..100));
            let priority = Priority::ALL[random.random_range(1..5)];
            let bucket_bits = [None, None, Some(0), Some(8), Some(32), Some(200)][tag as usize % 6];
            Ask { key, place: SALT.place(&key), priority, bucket_bits, tag }
        };
        let asks: Vec<_> = (0..60).map(ask).collect();
        let (mut lookups, mut values) = (store.lookups(), BTreeMap::new());
        for asks in asks.chunks(40) {
            lookups.start(asks, |tag, value| assert!(values.insert(tag, value).is_none()));
        }
        while values.len() < asks.len() {
            thread::yield_now();
            lookups.poll(|Found { tag, value, bucket }| {
                assert!(values.insert(tag, value.unwrap()).is_none());
                let Some((&Ask { place, bucket_bits, .. }, entries)) = bucket else { return };
                assert_eq!(place, asks[tag as usize].place);
                let top = |place: u64| place >> 32 >> (32 - bucket_bits.unwrap());
                let all = self.entries.iter().filter(|(key, _)| !matches!(key, Key::Code(_)));
                let expected = all.filter(|(key, _)| top(SALT.place(key)) == top(place));
                assert!(
                    sorted(entries.decoded().unwrap())
                        .iter()
                        .map(|(key, it)| (key, it))
                        .eq(expected)
                );
            });
        }
        assert!(values.into_values().eq(asks.iter().map(|ask| self.value(&ask.key))));
    }

    /// Compares everything.
    fn check_all(&self, store: &Store) {
        assert_eq!(scan(store).unwrap(), self.all());
        let snapshot = store.snapshot().unwrap();
        assert_eq!(snapshot.position(), self.position);
    }

    fn all(&self) -> Vec<(Key, Value)> {
        self.entries.clone().into_iter().collect()
    }
}

fn seeded(seed: u64) -> SmallRng {
    SmallRng::seed_from_u64(seed)
}

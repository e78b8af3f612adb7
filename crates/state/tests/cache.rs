//! The cache and its readers against a plain map, and its promises about memory and the hot set.

use std::collections::HashMap;

use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256};
use forewarn_disk::Priority;
use forewarn_state::{Loaded, Reader, Simulated, Source, State, Use, Want};
use forewarn_types::{Account, Key, Position, Value, Witnesses, Write};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const BITS: u8 = 3;

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number).into())
}

/// Keys of all kinds whose bytes coincide, and slots in families.
fn any_key(number: u8) -> Key {
    let hash = B256::repeat_byte(number / 4);
    let member = slot(u64::from(number) / 4 * 3 + 1);
    [
        Key::Account(Address::from_word(hash)),
        Key::Slot(Address::ZERO, hash),
        Key::Code(hash),
        member,
    ][usize::from(number % 4)]
}

/// Accounts fall on both sides of what an entry can hold.
fn value_for(key: &Key, seed: u8) -> Value {
    let word = U256::MAX - U256::from(seed);
    match key {
        _ if seed.is_multiple_of(4) => Value::Absent,
        Key::Account(_) => Value::Account(Account {
            nonce: !u64::from(seed) >> [0, 31, 32, 33, 60][usize::from(seed % 5)],
            balance: word >> [0, 159, 160, 160, 161, 200, 250][usize::from(seed % 7)],
            code_hash: if seed % 2 == 1 { word.into() } else { KECCAK256_EMPTY },
        }),
        Key::Slot(..) => Value::slot(word),
        Key::Code(_) => Value::code(vec![seed; usize::from(seed) * 8].into()),
    }
}

fn want(key: Key, usage: Use) -> Want<'static> {
    let (priority, witnesses) = (Priority::Needed, Witnesses::NONE);
    Want { key, token: 0, priority, usage, witnesses, testify: None }
}

struct Node {
    state: State<Simulated>,
    reader: Reader<Simulated>,
}

impl Node {
    fn new(bytes: usize) -> Self {
        let state = State::simulated([], bytes, BITS, bytes as u64);
        Self { reader: state.reader(), state }
    }

    fn write(&self, key: Key, new: Value) {
        let write = Write { key, old: self.state.store().value(&key), new };
        self.state.apply(Position::default(), &[write]).unwrap();
    }

    fn read(&mut self, wants: &[Want]) -> Vec<Loaded> {
        let mut answers = Vec::new();
        self.reader.read(wants, |loaded| answers.push(loaded));
        self.state.store().end_reads(|| true);
        self.reader.poll(|loaded| answers.push(loaded));
        answers
    }

    /// Whether it was a hit.
    fn touch(&mut self, key: Key, usage: Use) -> bool {
        self.read(&[want(key, usage)])[0].source == Source::Memory
    }
}

proptest! {
    /// Witnesses are kept while blocks overtake them, and some are made to lie.
    #[test]
    fn every_answer_was_committed_since_it_was_wanted(
        bytes in 0..20_000usize,
        steps in prop::collection::vec((0..9, 0..150u8, any::<u8>()), 0..1500),
    ) {
        let mut node = Node::new(bytes);
        let mut readers = [node.state.reader(), node.state.reader()];
        let mut witnesses = HashMap::<Key, Witnesses>::new();
        // Each unanswered want's key, and the values that it has had since.
        let mut waiting = HashMap::<u64, (Key, Vec<Value>)>::new();
        for (index, (step, number, seed)) in (0..).zip(steps) {
            let (key, mut answers) = (any_key(number), Vec::new());
            let (reader, store) = (&mut readers[usize::from(seed % 2)], node.state.store());
            match step {
                0..3 => {
                    let wants: Vec<_> = (0..seed % 7 + 1).map(|at| {
                        let (key, token) = (any_key(number + at % 5), 8 * index + u64::from(at));
                        waiting.insert(token, (key, vec![store.value(&key)]));
                        let witnesses = witnesses.get(&key).unwrap_or(Witnesses::NONE);
                        let usage = [Use::Speculative, Use::Real, Use::Real, Use::Confirmed, Use::Witnessed][usize::from(seed % 5)];
                        Want { token, witnesses, testify: Some(BITS), ..want(key, usage) }
                    }).collect();
                    reader.read(&wants, |loaded| answers.push(loaded));
                }
                3 | 4 => {
                    if seed % 3 == 0 {
                        node.state.keep_next_writes();
                    }
                    node.write(key, value_for(&key, seed));
                    let wanted = waiting.values_mut().filter(|(other, _)| *other == key);
                    wanted.for_each(|(_, values)| values.push(value_for(&key, seed)));
                }
                5 => {
                    let mut picks = (0..8).cycle().map(|bit| number >> bit & 1 == 1);
                    store.end_reads(|| picks.next().unwrap());
                }
                6 => reader.poll(|loaded| answers.push(loaded)),
                7 => prop_assert_eq!(node.state.load_blocking(key, Priority::Needed).unwrap(), store.value(&key)),
                _ => prop_assert!(node.state.resident(&key, Use::Real).is_none_or(|it| it == store.value(&key))),
            }
            for Loaded { token, value, witness, .. } in answers {
                let (key, values) = waiting.remove(&token).expect("a want is answered once");
                prop_assert!(values.contains(&value.unwrap()));
                let kept = witnesses.entry(key).insert_entry(Witnesses::default()).into_mut();
                let lie = witness.as_ref().filter(|_| token % 3 == 0).map(|it| it.falsified(token / 3));
                lie.or(witness).into_iter().for_each(|witness| kept.push(witness));
            }
        }
        prop_assert_eq!(readers[0].in_flight() + readers[1].in_flight(), waiting.len());
        node.read(&[]);
        readers.iter_mut().for_each(|it| it.poll(|loaded| drop(waiting.remove(&loaded.token))));
        prop_assert!(waiting.is_empty());
    }
}

#[test]
fn a_failed_read_reaches_every_want_and_is_not_remembered() {
    let mut node = Node::new(1 << 20);
    node.reader.read(&[want(slot(1), Use::Real); 2], |_| unreachable!());
    node.state.store().spoil_reads();
    assert!(matches!(
        node.read(&[])[..],
        [Loaded { value: Err(_), .. }, Loaded { value: Err(_), .. }]
    ));
    assert_eq!([(); 2].map(|()| node.touch(slot(1), Use::Real)), [false, true]);
}

#[test]
fn slots_and_code_fill_the_budget_and_no_more() {
    const BYTES: usize = 2 << 20;
    let mut node = Node::new(BYTES);
    for number in 0..200 {
        let key = Key::Code(U256::from(number).into());
        node.write(key, Value::code(vec![1; 24_000].into()));
        node.touch(key, Use::Real);
    }
    (0..90_000).for_each(|number| _ = node.touch(slot(number), Use::Real));
    let bytes = node.state.entry_bytes();
    assert!((BYTES * 9 / 10..=BYTES).contains(&bytes), "{bytes}");
}

#[test]
fn accounts_that_gain_and_lose_code_stay_within_the_budget() {
    const BYTES: usize = 1 << 20;
    let (mut node, mut random) = (Node::new(BYTES), SmallRng::seed_from_u64(1));
    for _ in 0..200_000 {
        let key =
            Key::Account(Address::from_word(U256::from(random.random_range(0..20_000)).into()));
        node.write(key, value_for(&key, random.random()));
        node.touch(key, Use::Real);
        assert_eq!(node.state.resident(&key, Use::Real), Some(node.state.store().value(&key)));
    }
    let bytes = node.state.entry_bytes();
    assert!((BYTES * 9 / 10..=BYTES).contains(&bytes), "{bytes}");
}

#[test]
fn only_the_block_that_is_to_be_kept_gets_entries_and_they_outlast_a_flood_of_prefetches() {
    let (mut node, value) = (Node::new(1 << 20), Value::slot(U256::ONE));
    node.write(slot(0), value.clone());
    for _ in 0..2 {
        node.state.keep_next_writes();
        node.state.apply(Position::default(), &[]).unwrap();
        node.write(slot(1), value.clone());
    }
    node.write(slot(2), value.clone());
    (3..50_000).for_each(|number| _ = node.touch(slot(number), Use::Speculative));
    let resident = [0, 1, 2].map(|number| node.state.resident(&slot(number), Use::Speculative));
    assert_eq!(resident, [None, Some(value), None]);
}

#[test]
fn a_flood_of_prefetches_does_not_evict_the_hot_set() {
    let hot_hit_rate = |flood: u64| {
        let (mut node, mut random) = (Node::new(2 << 20), SmallRng::seed_from_u64(1));
        let mut hits = 0;
        for step in 0..100_000 {
            let hit = node.touch(slot(random.random_range(0..5_000)), Use::Real);
            hits += u32::from(hit && step >= 50_000);
            node.touch(slot(random.random()), Use::Real);
            (0..flood).for_each(|_| _ = node.touch(slot(random.random()), Use::Speculative));
        }
        f64::from(hits) / 50_000.0
    };
    let (calm, flooded) = (hot_hit_rate(0), hot_hit_rate(10));
    assert!(calm > 0.98 && flooded > calm - 0.01, "{calm} against {flooded}");
}

#[test]
fn a_flood_of_code_does_not_evict_the_code_in_use() {
    let mut node = Node::new(8 << 20);
    let code = |number: u64| Key::Code(U256::from(number).into());
    (0..1000).for_each(|number| node.write(code(number), Value::code(vec![1; 24_000].into())));
    (0..40).for_each(|number| _ = node.touch(code(number), Use::Real));
    (40..5000).for_each(|number| _ = node.touch(code(40 + number % 960), Use::Speculative));
    assert!((0..40).all(|number| node.touch(code(number), Use::Real)));
}

#[test]
fn only_a_read_for_a_real_use_is_a_cold_read() {
    let mut node = Node::new(1 << 20);
    node.touch(slot(0), Use::Speculative);
    node.touch(slot(1), Use::Speculative);
    (0..2).for_each(|_| _ = node.touch(slot(1), Use::Real));
    (0..2).for_each(|_| _ = node.touch(slot(2), Use::Real));
    let usage = node.state.usage();
    assert_eq!((usage.disk_fills, usage.cold_reads, usage.misses, usage.hits), (3, 1, 2, 2));
}

//! A client's read needs two of the node's records to agree.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use alloy_primitives::{Address, U256, keccak256};
use forewarn_disk::Priority;
use forewarn_state::Confirmation::{Agreed, Alone, Disputed, StaleCache};
use forewarn_state::{Backing, Confirmation, Simulated, State};
use forewarn_types::{Key, Position, Value, Write};

fn key(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number).into())
}

fn word(number: u64) -> Value {
    Value::slot(U256::from(number))
}

/// With so many later writes that only the sums know the first keys.
fn state(first: impl IntoIterator<Item = (Key, Value)>) -> State<Simulated> {
    let later = (100..1000).map(|number| (key(number), word(number)));
    State::simulated(first.into_iter().chain(later), 8 << 10, 8, 1)
}

fn rot(state: &State<Simulated>, key: Key, new: Value) {
    state.store().apply(Position::default(), &[Write { key, old: Value::Absent, new }]).unwrap();
}

fn confirm(state: &State<Simulated>, key: Key) -> Confirmation {
    state.confirm(key, Priority::Query)().unwrap()
}

fn confirm_in_a_batch(state: &State<Simulated>, key: Key) -> Option<Value> {
    let (mut confirmer, mut answers) = (state.confirmer(), Vec::new());
    confirmer.start(vec![(key, ()); 40]);
    state.store().end_reads(|| true);
    confirmer.poll(|(), value| answers.push(value));
    assert_eq!(answers, vec![answers[0].clone(); 40]);
    answers.swap_remove(0)
}

#[test]
fn a_batch_gives_only_what_the_sums_or_a_checksum_confirm() {
    for (right, wrong) in [(word(1), word(2)), (word(1), Value::Absent), (Value::Absent, word(2))] {
        let state = state([(key(1), right.clone())]);
        for _ in ["by the sums", "by the checksum"] {
            rot(&state, key(1), wrong.clone());
            assert_eq!(confirm_in_a_batch(&state, key(1)), None);
            rot(&state, key(1), right.clone());
            assert_eq!(confirm_in_a_batch(&state, key(1)), Some(right.clone()));
        }
    }
}

#[test]
fn a_stored_value_that_is_changed_lost_or_invented_is_disputed_even_once_it_is_cached() {
    let (code, other) = (Value::code([1].into()), Value::code([2].into()));
    let cases = [
        (key(1), word(1), word(2)),
        (key(1), word(1), Value::Absent),
        (key(1), Value::Absent, word(2)),
        (Key::Code(keccak256([1])), code, other),
    ];
    for (key, right, wrong) in cases {
        let state = state([(key, right.clone())]);
        assert_eq!(confirm(&state, key), Agreed(right));
        rot(&state, key, wrong.clone());
        assert_eq!(state.load_blocking(key, Priority::Needed).unwrap(), wrong);
        assert_eq!(confirm(&state, key), Disputed(wrong));
        assert_eq!(state.resident_confirmed(&key), None);
    }
}

#[test]
fn a_cached_value_is_given_from_memory_only_once_it_is_confirmed() {
    let state = state([(key(1), word(1))]);
    state.load_blocking(key(1), Priority::Needed).unwrap();
    assert_eq!(state.resident_confirmed(&key(1)), None);
    assert_eq!(confirm(&state, key(1)), Agreed(word(1)));
    assert_eq!(state.resident_confirmed(&key(1)), Some(word(1)));
    state.apply(Position::default(), &[Write { key: key(1), old: word(1), new: word(2) }]).unwrap();
    assert_eq!(state.resident_confirmed(&key(1)), Some(word(2)));
}

#[test]
fn a_wrong_fill_is_laid_to_the_cache() {
    let state = state([(key(1), word(1))]);
    rot(&state, key(1), word(2));
    state.load_blocking(key(1), Priority::Needed).unwrap();
    rot(&state, key(1), word(1));
    assert_eq!(state.resident_confirmed(&key(1)), None);
    assert_eq!(confirm_in_a_batch(&state, key(1)), None);
    assert_eq!(confirm(&state, key(1)), StaleCache(word(1)));
}

#[test]
fn a_block_that_is_being_applied_raises_no_dispute() {
    let (state, is_done) = (state([(key(1), word(1))]), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for block in 1..5_000 {
                // The others push the key's checksum out, so that the sums are asked too.
                let same = |it| Write { key: key(it), old: word(it), new: word(it) };
                let step = Write { key: key(1), old: word(block), new: word(block + 1) };
                let writes = [step].into_iter().chain((100..100 + block % 2 * 40).map(same));
                state.apply(Position { index: block, block }, &Vec::from_iter(writes)).unwrap();
            }
            is_done.store(true, Relaxed);
        });
        while !is_done.load(Relaxed) {
            state.load_blocking(key(1), Priority::Needed).unwrap();
            assert!(matches!(confirm(&state, key(1)), Agreed(_)));
        }
    });
}

#[test]
fn a_value_with_no_second_record_gets_a_checksum_only_from_its_reader() {
    let state = state([]);
    let lost = Key::Code(keccak256([1]));
    assert!(matches!(confirm(&state, lost), Alone(Value::Absent, _)));
    let Alone(value, known) = confirm(&state, lost) else { panic!("it confirmed itself") };
    state.note_confirmed(known, &value);
    assert_eq!(confirm(&state, lost), Agreed(Value::Absent));
}

#[test]
#[cfg(feature = "planted-bugs")]
fn the_sums_overrule_the_checksum_of_another_key_with_the_same_tag() {
    let state = state([(key(1), word(1))]);
    state.spoil_checksum(&key(1), &word(2));
    assert_eq!(confirm(&state, key(1)), Agreed(word(1)));
    assert_eq!(confirm_in_a_batch(&state, key(1)), Some(word(1)));
}

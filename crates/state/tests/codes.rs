//! One batch that wants more than a reader may have under way.

use alloy_primitives::{Address, U256};
use forewarn_disk::Priority;
use forewarn_state::{State, Use, Want};
use forewarn_types::{Key, Value, Witnesses};

#[test]
fn much_code_arrives_a_little_at_a_time() {
    let code =
        |it: u64| (Key::Code(U256::from(it).into()), Value::code(it.to_be_bytes().to_vec().into()));
    assert_arrive((0..1000).map(code).collect(), Priority::Needed, 128);
}

#[test]
fn many_guesses_arrive_a_few_at_a_time() {
    let slot = |it: u64| {
        (Key::Slot(Address::ZERO, U256::from(it).into()), Value::slot(U256::from(it + 1)))
    };
    assert_arrive((0..1000).map(slot).collect(), Priority::Guess, 256);
}

#[test]
fn all_readers_together_have_little_code_under_way() {
    let key = |it: u64| Key::Code(U256::from(it).into());
    let entries = (0..16 * 128).map(|it| (key(it), Value::code(it.to_be_bytes().to_vec().into())));
    let state = State::simulated(entries, 1 << 20, 8, 0);
    let (priority, usage, witnesses) = (Priority::Guess, Use::Real, Witnesses::NONE);
    let want = |token| Want { key: key(token), token, priority, usage, witnesses, testify: None };
    let (mut readers, mut arrived) = (Vec::from_iter((0..16).map(|_| state.reader())), 0);
    for (first, reader) in (0..).step_by(128).zip(&mut readers) {
        reader.read(&Vec::from_iter((first..first + 128).map(want)), drop);
    }
    state.store().end_reads(|| true);
    readers.iter_mut().for_each(|reader| reader.poll(|_| arrived += 1));
    assert!(arrived <= 512, "{arrived} codes were under way at once");
}

fn assert_arrive(entries: Vec<(Key, Value)>, priority: Priority, at_once_max: usize) {
    let state = State::simulated(entries.clone(), 1 << 20, 8, 0);
    let (usage, witnesses) = (Use::Real, Witnesses::NONE);
    let want = |(token, &(key, _))| Want { key, token, priority, usage, witnesses, testify: None };
    let (mut reader, mut arrived) = (state.reader(), Vec::new());
    reader.read(&Vec::from_iter((0..).zip(&entries).map(want)), |it| arrived.push(it));
    while reader.in_flight() > 0 {
        let before = arrived.len();
        state.store().end_reads(|| true);
        reader.poll(|it| arrived.push(it));
        assert!((1..=at_once_max).contains(&(arrived.len() - before)));
    }
    arrived.sort_by_key(|it| it.token);
    assert!(arrived.into_iter().map(|it| it.value.unwrap()).eq(entries.into_iter().map(|it| it.1)));
}

//! One batch that wants more code than a reader may have under way.

use alloy_primitives::U256;
use forewarn_disk::Priority;
use forewarn_state::{State, Use, Want};
use forewarn_types::{Key, Value, Witnesses};

#[test]
fn much_code_arrives_a_little_at_a_time() {
    let code = |it: u64| Value::code(it.to_be_bytes().to_vec().into());
    let entries = Vec::from_iter((0..1000).map(|it| (Key::Code(U256::from(it).into()), code(it))));
    let state = State::simulated(entries.clone(), 1 << 20, 8, 0);
    let (priority, usage, witnesses) = (Priority::Needed, Use::Real, Witnesses::NONE);
    let want = |(token, &(key, _))| Want { key, token, priority, usage, witnesses, testify: None };
    let (mut reader, mut arrived) = (state.reader(), Vec::new());
    reader.read(&Vec::from_iter((0..).zip(&entries).map(want)), |it| arrived.push(it));
    while reader.in_flight() > 0 {
        let before = arrived.len();
        state.store().end_reads(|| true);
        reader.poll(|it| arrived.push(it));
        assert!((1..=128).contains(&(arrived.len() - before)));
    }
    arrived.sort_by_key(|it| it.token);
    assert!(arrived.into_iter().map(|it| it.value.unwrap()).eq((0..1000).map(code)));
}

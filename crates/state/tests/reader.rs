//! Readers over a simulated store.

use alloy_primitives::{Address, U256};
use forewarn_disk::Priority;
use forewarn_state::{Loaded, Simulated, Source, State, Use, Want};
use forewarn_types::{Key, Value, Witnesses};

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number << 5).into())
}

fn node(seed: u64) -> State<Simulated> {
    let entries = (0..100).map(|number| (slot(number), Value::slot(U256::from(number + 1))));
    State::simulated(entries, 1 << 20, 4, seed)
}

fn read(state: &State<Simulated>, witnesses: &Witnesses, testify: Option<u8>) -> Loaded {
    let (mut reader, mut answers) = (state.reader(), Vec::new());
    let (priority, usage) = (Priority::Needed, Use::Real);
    let want = Want { key: slot(7), token: 9, priority, usage, witnesses, testify };
    reader.read(&[want], |loaded| answers.push(loaded));
    state.store().end_reads(|| true);
    reader.poll(|loaded| answers.push(loaded));
    assert_eq!((answers.len(), reader.in_flight()), (1, 0));
    assert_eq!(answers[0].value.as_ref().unwrap().word(), U256::from(8));
    answers.remove(0)
}

#[test]
fn a_true_witness_spares_the_leader_a_read_and_a_false_one_is_doubted() {
    let witness = read(&node(1), Witnesses::NONE, Some(4)).witness.unwrap();
    let lie = witness.falsified(0);
    for (witness, expected) in [(witness, (Source::Witness, false)), (lie, (Source::Disk, true))] {
        let (leader, mut witnesses) = (node(2), Witnesses::default());
        witnesses.push(witness);
        let loaded = read(&leader, &witnesses, None);
        assert_eq!((loaded.source, loaded.doubted), expected);
        assert_eq!(read(&leader, &witnesses, None).source, Source::Memory);
    }
}

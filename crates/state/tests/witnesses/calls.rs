//! What a client's call reads is confirmed by its own witnesses, which the payment that follows then takes.

use super::*;

const BITS: u8 = 8;

fn node(chain: &Arc<Mutex<Chain>>) -> Node {
    Node::open(Node::imported(chain), chain.clone(), BITS, |_| ()).ready()
}

fn read(node: &Node, key: Key, usage: Use) -> Loaded {
    let (priority, witnesses) = (Priority::Query, Witnesses::NONE);
    let want = Want { key, token: 0, priority, usage, witnesses, testify: Some(BITS) };
    read_all(&mut node.state.reader(), &[want], || ()).remove(0)
}

/// The value, where it came from, and whether it is confirmed.
fn call(node: &Node, key: Key) -> (Value, Source, bool) {
    let Loaded { value, source, witness, .. } = read(node, key, Use::Confirmed);
    let value = value.unwrap();
    let agrees = node.state.confirm_read(&[(key, value.clone())], witness.as_slice());
    (value, source, agrees[0])
}

#[test]
fn a_call_reads_a_key_once_even_if_only_the_cache_had_it() {
    let node = node(&Chain::new());
    node.state.load_blocking(key(4), Priority::Needed).unwrap();
    for (number, seed) in [(4, 5), (7, 8), (KEYS + 100, 0)] {
        let (key, value) = (key(number), value(&key(number), seed));
        assert_eq!(node.state.resident(&key, Use::Confirmed), None);
        assert_eq!(call(&node, key), (value.clone(), Source::Disk, true));
        assert_eq!(call(&node, key), (value, Source::Memory, true));
    }
}

#[test]
fn no_other_value_is_confirmed() {
    let (node, key) = (node(&Chain::new()), key(4));
    let witness = read(&node, key, Use::Confirmed).witness.unwrap();
    let is_confirmed = |seed, witness: &Witness| {
        node.state.confirm_read(&[(key, value(&key, seed))], std::slice::from_ref(witness))[0]
    };
    assert!(!node.state.confirm_read(&[(key, value(&key, 5))], &[])[0]);
    assert!(!is_confirmed(0, &witness.falsified(0)) && !is_confirmed(6, &witness.falsified(1)));
    // The second time it has a checksum.
    for _ in 0..2 {
        assert_eq!([0, 6, 5].map(|seed| is_confirmed(seed, &witness)), [false, false, true]);
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_call_leaves_a_wrong_entry_of_the_cache_to_be_found() {
    let (node, key) = (node(&Chain::new()), key(4));
    node.state.load_blocking(key, Priority::Needed).unwrap();
    node.state.spoil_cache(&key, &value(&key, 99));
    assert!(!call(&node, key).2);
    let found = node.state.confirm(key, Priority::Query)().unwrap();
    assert_eq!(found, forewarn_state::Confirmation::StaleCache(value(&key, 5)));
}

#[test]
fn the_payment_that_follows_reads_nothing_and_has_witnesses_that_the_leader_takes() {
    let chain = Chain::new();
    let (follower, leader) = (node(&chain), node(&chain));
    follower.state.set_leaders_horizon(1);
    // The second is written between the two.
    for (number, seed) in [(4, 5), (40, 77), (KEYS + 100, 0)] {
        let key = key(number);
        assert_eq!(call(&follower, key).1, Source::Disk);
        chain.lock().commit([(number, seed)].into_iter().filter(|_| number == 40));
        [&follower, &leader].into_iter().for_each(Node::catch_up);
        let Loaded { value: hinted, source, witness, .. } = read(&follower, key, Use::Witnessed);
        assert_eq!((hinted.unwrap(), source), (value(&key, seed), Source::Memory));
        assert_eq!(leader.hear(&key, &alone(witness.unwrap())), Witnessed::Filled);
    }
}

//! A state that outgrows its buckets.

use super::*;

#[test]
fn a_state_that_outgrows_its_buckets_gets_witnesses_without_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let store = dir.path().join("store");
    Store::create(&store, SALT).unwrap();
    let write =
        |number| Write { key: key(number * 8), old: Value::Absent, new: Value::slot(U256::MAX) };
    let writes: Vec<_> = (0..KEYS).map(write).collect();
    let open = || {
        let blocks = [writes.clone()];
        let roots = Box::new(move |block| Ok(root(&blocks[..block as usize])));
        let (file, history) = (dir.path().join("sums"), Box::new(|_| Ok((B256::ZERO, Vec::new()))));
        let witnessing = Witnessing { file, bytes_max: 1 << 16, bits_min: 2, history, roots };
        let state =
            State::open(&store, Disk::cached().unwrap(), 1 << 20, Some(witnessing)).unwrap();
        wait_until(|| state.bucket_bits().is_some());
        state
    };
    let state = open();
    state.apply(Position { index: 1, block: 1 }, &writes).unwrap();
    state.store().flush().unwrap();
    let takes_witnesses = (0..300).any(|_| {
        thread::sleep(Duration::from_millis(10));
        state.bucket_bits().is_some()
    });
    drop(state);
    assert!(open().bucket_bits() > Some(2), "a restart makes more buckets");
    assert!(takes_witnesses, "it takes no witnesses until it restarts");
}

#[test]
fn larger_sums_that_are_built_beside_writes_are_exact_and_the_cache_makes_room() {
    let chain = Arc::<Mutex<Chain>>::default();
    chain.lock().commit([(0, 1)]);
    let mut node = Node::open_with(
        Node::create(&chain),
        chain.clone(),
        Disk::new(DiskModel::Io2).unwrap(),
        1,
        16,
        |_| (),
    );
    wait_until(|| node.state.bucket_bits().is_some());
    let first_bits = node.state.bucket_bits().unwrap();
    let fill_cache = |state: &State| {
        for number in (0..30_000).flat_map(|number| [number; 2]) {
            let absent = Key::Account(Address::from_word(U256::from(1 << 30 | number).into()));
            state.load_blocking(absent, Priority::Needed).unwrap();
        }
        state.entry_bytes()
    };
    let before = fill_cache(&node.state);

    chain.lock().commit((0..3 * KEYS).map(|number| (number, u64::MAX - number)));
    node.catch_up();
    node.state.store().flush().unwrap();
    // Without a pause, so that blocks come between the new sums' start and their snapshot.
    let mut block = 2;
    node.bits = loop {
        if let Some(bits) = node.state.bucket_bits().filter(|bits| *bits != first_bits) {
            break bits;
        }
        chain.lock().churn();
        block += 1;
        let writes = chain.lock().blocks.last().unwrap().clone();
        node.state.apply(Position { index: block, block }, &writes).unwrap();
        // Each is in the cache, and must stay true while that shrinks.
        for Write { key, new, .. } in &writes[..2] {
            assert_eq!(node.state.load_blocking(*key, Priority::Query).unwrap(), *new);
        }
        assert!(block < 1_000_000, "it gets no more buckets");
    };
    assert!(node.bits > first_bits);
    node.assert_every_bucket_is_summed();
    assert!(fill_cache(&node.state) + (8 << node.bits) <= before + (8 << first_bits));
    node.saved().restart(|_| ()).ready().assert_every_bucket_is_summed();
}

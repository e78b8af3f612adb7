//! A state that outgrows its buckets.

use forewarn_state::{Claim, Confirmation};

use super::*;

/// It has four buckets, and room for 2^16.
fn outgrown(chain: &Arc<Mutex<Chain>>, dir: Arc<TempDir>) -> Node {
    save_sums(&dir, 2);
    let node = Node::open(dir, chain.clone(), 16, |_| ());
    wait_until(|| node.state.sums_claim() == Some(Claim::Waiting));
    node
}

fn save_sums(dir: &TempDir, bits: u8) {
    let (store, file) = (dir.path().join("store"), dir.path().join("sums"));
    save_first_sums(&store, B256::from(U256::ONE), None, 8 << bits, &[file]).unwrap();
}

fn confirm(node: &Node, number: u64) -> Confirmation {
    node.state.confirm(key(number), Priority::Query)().unwrap()
}

fn filed_bits(node: &Node) -> u8 {
    fs::read(node.sums_file()).unwrap()[8]
}

#[test]
fn outgrown_sums_outlast_a_restart_and_confirm_reads_until_their_turn() {
    let chain = Arc::<Mutex<Chain>>::default();
    chain.lock().commit((0..2 * KEYS).map(|number| (number, u64::MAX - number)));
    let node = outgrown(&chain, Node::create(&chain));
    assert_eq!(node.state.bucket_bits(), None);
    assert_eq!(confirm(&node, 5), Confirmation::Agreed(value(&key(5), u64::MAX - 5)));
    assert_eq!(filed_bits(&node), 2);
    node.state.grow_sums();
    wait_until(|| node.state.bucket_bits().is_some());
    assert_eq!(node.state.sums_claim(), None);
}

#[test]
fn old_sums_serve_and_are_saved_during_the_scan_and_a_restart_in_it_finds_them() {
    let chain = Chain::new();
    let dir = Node::create(&chain);
    save_sums(&dir, 6);
    let (release, held) = mpsc::channel::<()>();
    let (held, log) = (Mutex::new(held), chain.clone());
    let (file, history) = (dir.path().join("sums"), history(&chain, |_| ()));
    let roots = Box::new(move |block| {
        _ = held.lock().recv();
        Ok(log.lock().root(block))
    });
    let witnessing = Witnessing { file, bytes_max: 8 << 12, bits_min: 2, history, roots };
    let (store, disk) = (dir.path().join("store"), Disk::cached().unwrap());
    let state = State::open(&store, disk, 1 << 20, Some(witnessing)).unwrap();
    let node = Node { state, dir, chain: chain.clone(), bits: 6, blocks_read: Arc::default() };
    wait_until(|| node.state.sums_claim() == Some(Claim::Waiting));
    node.state.grow_sums();
    // Twice, so that the second save is after the scan's start.
    for _ in 0..2 {
        let saved = fs::read(node.sums_file()).unwrap();
        wait_until(|| {
            chain.lock().churn();
            node.catch_up();
            fs::read(node.sums_file()).unwrap() != saved
        });
    }
    assert_eq!((node.state.sums_claim(), filed_bits(&node)), (Some(Claim::Scanning(0)), 6));
    node.assert_every_bucket_is_summed();

    let Node { state, dir, .. } = node;
    state.store().flush().unwrap();
    drop((state, release));
    let node = Node { bits: 6, ..reopen(dir, &chain, 12) }.ready();
    node.assert_every_bucket_is_summed();
}

/// With room for `bits`.
fn reopen(dir: Arc<TempDir>, chain: &Arc<Mutex<Chain>>, bits: u8) -> Node {
    Node::open(dir, chain.clone(), bits, |_| ())
}

#[test]
fn a_scan_that_contradicts_the_root_does_not_replace_sums_that_would_show_it() {
    let chain = Chain::new();
    let node = outgrown(&chain, Node::create(&chain));
    let rot = Write { key: key(5), old: Value::Absent, new: value(&key(5), 99) };
    node.state.store().apply(Position { index: 1, block: 1 }, &[rot]).unwrap();
    node.state.grow_sums();
    wait_until(|| node.state.root_mismatch() == Some(1));
    wait_until(|| node.state.sums_claim().is_none());
    assert_eq!(confirm(&node, 5), Confirmation::Disputed(value(&key(5), 99)));
    assert_eq!(filed_bits(&node), 2);
}

#[test]
fn a_larger_cache_gives_finer_sums_by_itself() {
    let chain = Chain::new();
    let Node { state, dir, .. } = Node::new(&chain, 6).ready().saved();
    assert_eq!(state.sums_claim(), None);
    drop(state);
    let node = Node { bits: 7, ..reopen(dir, &chain, 7) };
    wait_until(|| node.state.sums_claim() == Some(Claim::Waiting));
    node.state.grow_sums();
    wait_until(|| node.state.bucket_bits().expect("witnesses are never off") == 7);
    node.assert_every_bucket_is_summed();
    wait_until(|| filed_bits(&node) == 7);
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
    )
    .saved();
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
        node.state.grow_sums();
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
    wait_until(|| filed_bits(&node) == node.bits);
    node.restart(|_| ()).ready().assert_every_bucket_is_summed();
}

//! Witnesses that leave out recent writes, and bare values.

use std::os::unix::fs::FileExt;

use super::*;

const BITS: u8 = 10;

fn open(dir: Arc<TempDir>, chain: Arc<Mutex<Chain>>, bits: u8) -> Node {
    Node::open_with(dir, chain, Disk::cached().unwrap(), bits, bits, |_| ()).ready()
}

fn node(chain: &Arc<Mutex<Chain>>, bits: u8) -> Node {
    open(Node::imported(chain), chain.clone(), bits)
}

fn bare(key: &Key, value: &Value) -> Witnesses {
    alone(Witness::bare(SALT.place(key), Family::of(key).unwrap().1, value))
}

/// Closes it with nothing in its buffers, and waits for its prints.
fn reopened(node: Node, horizon: u64) -> Node {
    node.state.store().flush().unwrap();
    drop(node.state);
    let node = open(node.dir, node.chain, node.bits);
    wait_until(|| node.state.horizon() <= horizon);
    node
}

#[test]
fn the_oldest_run_alone_gives_witnesses_to_any_leader_and_to_one_that_has_restarted() {
    let chain = Chain::new();
    let first = Chain { state: chain.lock().state.clone(), ..Chain::default() };
    let [follower, leader, restarted] = [(); 3].map(|()| node(&chain, BITS));
    for round in 0..3 {
        chain.lock().commit((round..KEYS + 200).step_by(19).map(|number| (number, number % 5)));
        [&follower, &leader, &restarted].into_iter().for_each(Node::catch_up);
        follower.state.store().flush().unwrap();
    }
    let restarted = reopened(restarted, 1);
    follower.state.set_leaders_horizon(leader.state.horizon());
    for key in (0..KEYS + 400).step_by(7).map(key) {
        let witnesses = alone(follower.read(key, Witnesses::NONE, Some(BITS)).witness.unwrap());
        let now = chain.lock().state.get(&key).cloned();
        let is_written = chain.lock().blocks[1..].iter().flatten().any(|it| it.key == key);
        let (opened, closed) = split(&key, &first.bucket(leader.bucket_of(&key)));
        match now.filter(|_| is_written) {
            None => assert_eq!(witnesses, testimony(&key, BITS, &opened, &closed)),
            Some(Value::Absent) => {}
            Some(value) => assert_eq!(witnesses, bare(&key, &value)),
        }
        assert_eq!(leader.hear(&key, &witnesses), Witnessed::Filled);
        assert_eq!(restarted.hear(&key, &witnesses), Witnessed::Filled);
    }
}

#[test]
fn a_cached_key_that_was_lately_written_is_witnessed_without_a_read() {
    let (chain, key) = (Chain::new(), key(5));
    let node = node(&chain, BITS);
    chain.lock().commit([(5, 77)]);
    node.catch_up();
    node.state.store().flush().unwrap();
    node.state.load_blocking(key, Priority::Needed).unwrap();
    let (priority, usage, witnesses) = (Priority::Needed, Use::Witnessed, Witnesses::NONE);
    let want = Want { key, token: 0, priority, usage, witnesses, testify: Some(BITS) };
    for (horizon, source) in [(1, Source::Memory), (3, Source::Disk)] {
        node.state.set_leaders_horizon(horizon);
        let loaded = read_all(&mut node.state.reader(), &[want], || ()).remove(0);
        let is_bare = alone(loaded.witness.unwrap()) == bare(&key, &value(&key, 77));
        assert_eq!((loaded.source, is_bare), (source, source == Source::Memory));
    }
}

/// Offers all that each key has ever been, bare and in its bucket of that time. `hear` checks the answers.
fn replay_history(node: &Node, numbers: impl Iterator<Item = u64> + Clone) {
    let mut past = Chain::default();
    for writes in node.chain.lock().blocks.clone() {
        past.state.extend(writes.into_iter().map(|it| (it.key, it.new)));
        for key in numbers.clone().map(key) {
            node.hear(&key, &bare(&key, &past.state.get(&key).cloned().unwrap_or_default()));
            node.offer(&key, &past.bucket(node.bucket_of(&key)));
        }
    }
}

#[test]
fn no_earlier_value_passes_whether_prints_are_live_evicted_or_refilled() {
    // The smaller has room for a part of these writes.
    for bits in [5, BITS] {
        let chain = Chain::new();
        let mut node = node(&chain, bits).saved();
        for round in 1..=6 {
            let numbers = (0..180).filter(|number| number % round == 0 || number % 7 == round);
            chain.lock().commit(numbers.map(|number| (number, (number + round) % 4 * round)));
            node.catch_up();
            node.state.store().flush().unwrap();
            if round % 3 == 0 {
                replay_history(&node, (0..180).step_by(5));
                node = reopened(node, if bits == BITS { 1 } else { round + 1 });
                replay_history(&node, (0..180).step_by(5));
            }
        }
    }
}

#[test]
fn a_refill_goes_no_further_than_a_run_that_it_cannot_read() {
    let (chain, key) = (Chain::new(), key(0));
    let Node { state, dir, .. } = node(&chain, BITS).saved();
    let files = || {
        Vec::from_iter(dir.path().join("store").read_dir().unwrap().map(|it| it.unwrap().path()))
    };
    let mut before = Vec::new();
    for block in [2, 3] {
        before = files();
        chain.lock().commit([(0, block)]);
        state.apply(Position { index: block, block }, chain.lock().blocks.last().unwrap()).unwrap();
        state.store().flush().unwrap();
    }
    drop(state);
    let newest = files().into_iter().find(|it| !before.contains(it)).unwrap();
    fs::File::options().write(true).open(newest).unwrap().write_all_at(b"noise", 100).unwrap();
    let node = open(dir.clone(), chain, BITS);
    let (found, damage) = mpsc::channel();
    node.state.store().on_damage(move |_| found.send(()).unwrap());
    damage.recv().unwrap();
    for _ in 0..50 {
        assert!(node.read(key, &bare(&key, &value(&key, 2)), None).value.is_err());
    }
}

#[test]
fn keys_of_one_class_do_not_share_values_nor_absence() {
    let mut classes = BTreeMap::new();
    let class =
        |key| (Bucket::of(SALT.place(&key), 8).number, token(&(key, value(&key, 1)))[..2].to_vec());
    let twins = |number| Some((classes.insert(class(key(number)), number)?, number));
    let (kept, other) = (KEYS..).step_by(2).find_map(twins).unwrap();
    let chain = Chain::new();
    let node = node(&chain, 8);
    for change in [(kept, 7), (other, 8), (other, 0), (other, 9), (kept, 0)] {
        chain.lock().commit([change]);
        node.catch_up();
        replay_history(&node, [kept, other].into_iter());
    }
}

#[test]
fn a_block_that_two_threads_apply_reaches_the_sums_and_the_cache_whole() {
    let chain = Chain::new();
    let node = node(&chain, BITS);
    let numbers = || 0..KEYS + 1000;
    numbers().for_each(|it| drop(node.state.load_blocking(key(it), Priority::Needed).unwrap()));
    chain.lock().commit(numbers().map(|number| (number, number % 9)));
    node.catch_up();
    for (key, value) in &chain.lock().state {
        assert_eq!(node.state.load_blocking(*key, Priority::Needed).unwrap(), *value);
    }
    let fresh = self::node(&chain, BITS);
    fresh.assert_every_bucket_is_summed();
}

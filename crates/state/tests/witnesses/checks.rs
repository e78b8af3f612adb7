//! True witnesses fill the cache, and nothing else does.

use super::*;

#[test]
fn a_follower_witnesses_a_cached_key_until_it_is_in_frequent_use() {
    let (node, key) = (Node::new(&Chain::new(), 8), key(5));
    let (priority, usage, witnesses) = (Priority::Needed, Use::Witnessed, Witnesses::NONE);
    let want = Want { key, token: 0, priority, usage, witnesses, testify: Some(8) };
    let witnessed =
        [(); 5].map(|()| read_all(&mut node.state.reader(), &[want], || ())[0].witness.is_some());
    assert_eq!(witnessed, [true, true, true, false, false]);
}

#[test]
fn a_wide_batch_is_read_and_witnessed_by_other_workers_too() {
    let (chain, (errands, handed)) = (Chain::new(), mpsc::channel());
    let (follower, leader) = (Node::new(&chain, 8), Node::new(&chain, 8).ready());
    let (mut reader, mut runner) = (follower.state.reader(), ErrandRunner::new(&follower.state));
    reader.share_reads(move |some| errands.send(some).unwrap());
    let (priority, usage, witnesses) = (Priority::Needed, Use::Witnessed, Witnesses::NONE);
    let want =
        |token| Want { key: key(token), token, priority, usage, witnesses, testify: Some(8) };
    let mut count = 0;
    let mut loaded = read_all(&mut reader, &Vec::from_iter((0..150).map(want)), || {
        runner.turn(handed.try_iter().flatten().inspect(|_| count += 1).collect());
    });
    loaded.sort_by_key(|it| it.token);
    assert_eq!((count, loaded.len()), (4, 150));
    for (number, Loaded { value: read, witness, .. }) in (0..).zip(loaded) {
        assert_eq!(read.unwrap(), value(&key(number), number + 1));
        assert_eq!(leader.hear(&key(number), &alone(witness.unwrap())), Witnessed::Filled);
    }
}

#[test]
fn a_followers_witnesses_fill_any_leaders_cache_without_a_read() {
    let chain = Chain::new();
    let [follower, leader, next_leader] = [(); 3].map(|()| Node::new(&chain, 8).ready());
    for round in 0..30 {
        chain.lock().churn();
        [&follower, &leader, &next_leader].into_iter().for_each(Node::catch_up);
        if round % 10 == 0 {
            follower.state.store().flush().unwrap();
        }
    }
    let (mut read, mut witnessed, mut absent) = (0, 0, 0);
    for key in (0..KEYS + 400).step_by(7).map(key) {
        let expected = chain.lock().state.get(&key).cloned().unwrap_or_default();
        let loaded = follower.read(key, Witnesses::NONE, Some(8));
        assert_eq!(loaded.value.unwrap(), expected);
        read += u64::from(loaded.source == Source::Disk);
        // Only an absence can go unproved.
        assert!(
            loaded.witness.is_some() || loaded.source == Source::Memory || expected.is_absent()
        );
        let Some(witness) = loaded.witness else { continue };
        (witnessed, absent) = (witnessed + 1, absent + u64::from(expected.is_absent()));
        for leader in [&leader, &next_leader] {
            let loaded = leader.read(key, &alone(witness.clone()), None);
            assert_eq!((loaded.source, loaded.value.unwrap()), (Source::Witness, expected.clone()));
        }
    }
    assert!(witnessed > 300 && absent > 0, "{witnessed} and {absent}");
    assert_eq!(follower.state.usage().witnesses_withheld, read - witnessed);
    let usage = leader.state.usage();
    assert_eq!((usage.disk_fills, usage.witness_fills), (0, witnessed));
}

#[test]
fn no_altered_bucket_fills_anything() {
    let chain = Chain::new();
    let leader = Node::new(&chain, 8).ready();
    let (target, bucket) = (key(2), leader.bucket_of(&key(2)));
    let (own, others) = split(&target, &chain.lock().bucket(bucket));
    assert!(own.len() == 2 && own[0].0 == target && others.len() > 2);
    let foreign = chain.lock().bucket(Bucket { number: bucket.number ^ 1, ..bucket });
    type Alter<'a> = &'a dyn Fn(&mut Entries, &mut Entries);
    let altered = |alter: Alter| {
        let (mut own, mut others) = (own.clone(), others.clone());
        alter(&mut own, &mut others);
        leader.hear(&target, &testimony(&target, 8, &own, &others))
    };
    let lies: [(&str, Alter); 12] = [
        ("forged", &|own, _| own[0].1 = value(&target, 99)),
        ("false absence", &|own, _| drop(own.remove(0))),
        ("an absent value", &|own, _| own[0].1 = Value::Absent),
        ("truncated", &|_, others| drop(others.pop())),
        ("empty", &|own, others| (*own, *others) = Default::default()),
        ("a token twice", &|_, others| others.push(others[0].clone())),
        ("opened and closed", &|own, others| others.push(own[0].clone())),
        ("a second value", &|own, _| own.push((target, value(&target, 99)))),
        ("swapped", &|own, _| (own[0].0, own[1].0) = (own[1].0, own[0].0)),
        ("another family's value", &|own, others| std::mem::swap(&mut own[0], &mut others[0])),
        ("an added entry", &|_, others| others.push(foreign[0].clone())),
        ("another bucket", &|own, others| (*own, *others) = (Vec::new(), foreign.clone())),
    ];
    for (name, lie) in lies {
        assert_eq!(altered(lie), Witnessed::Failed, "{name}");
    }
    // The sum is right, but the token's mark gives the hidden entry away.
    assert_eq!(altered(&|own, others| others.push(own.remove(0))), Witnessed::Untried);
    assert_eq!(leader.hear(&target, &testimony(&target, 9, &own, &others)), Witnessed::Untried);

    let truth = testimony(&target, 8, &own, &others);
    let bytes = truth.to_bytes();
    for bit in 0..bytes.len() * 8 {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(flipped) = Witnesses::from_bytes(&bytes.into()) {
            assert_ne!(leader.hear(&target, &flipped), Witnessed::Filled, "bit {bit}");
        }
    }
    // A true witness says nothing of another family, or of code.
    for key in [others[0].0, foreign[0].0, Key::Code(B256::ZERO)] {
        assert_eq!(leader.hear(&key, &truth), Witnessed::Untried);
    }
    // The last is an absent member.
    let between = Key::Slot(Address::repeat_byte(1), U256::from(33).into());
    for key in [target, own[1].0, between] {
        assert_eq!(leader.hear(&key, &truth), Witnessed::Filled);
    }
}

#[test]
fn only_the_committed_version_of_a_bucket_passes() {
    let chain = Chain::new();
    let leader = Node::new(&chain, 8).ready();
    let (target, bucket) = (key(0), leader.bucket_of(&key(0)));
    let replayed = chain.lock().bucket(bucket);
    let discarded = {
        let other_history = Chain::new();
        other_history.lock().commit([(0, 50)]);
        other_history.lock().bucket(bucket)
    };
    chain.lock().commit([(0, 60)]);
    let committed = chain.lock().bucket(bucket);
    assert_eq!(leader.offer(&target, &discarded), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &committed), Witnessed::Failed, "not yet applied");
    leader.catch_up();
    assert_eq!(leader.offer(&target, &discarded), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &replayed), Witnessed::Failed);
    assert_eq!(leader.offer(&target, &committed), Witnessed::Filled);
}

/// A client that knows the salt can choose a slot whose label is that of another family.
#[test]
fn families_that_share_a_label_do_not_share_values() {
    let mut labels = BTreeMap::new();
    let twins = |number| Some((labels.insert(SALT.place(&key(number)) >> 32, number)?, number));
    let (present, absent) = (KEYS..).step_by(2).find_map(twins).unwrap();
    let chain = Chain::new();
    let node = Node::new(&chain, 8).ready();
    chain.lock().commit([(present, 7)]);
    node.catch_up();
    let keys = [key(present), key(absent)];
    let (opened, closed) = split(&keys[0], &chain.lock().bucket(node.bucket_of(&keys[0])));
    let witnesses = &testimony(&keys[0], node.bits, &opened, &closed);
    let (priority, usage) = (Priority::Needed, Use::Speculative);
    let want =
        |at| Want { key: keys[at], token: at as u64, priority, usage, witnesses, testify: None };
    let (mut reader, mut answers) = (node.state.reader(), BTreeMap::new());
    let mut note = |it: Loaded| drop(answers.insert(it.token, (it.value.unwrap(), it.source)));
    reader.read(&[want(0), want(1)], &mut note);
    while reader.in_flight() > 0 {
        reader.poll(&mut note);
    }
    assert_eq!(answers[&0], (value(&keys[0], 7), Source::Witness));
    assert_eq!(answers[&1].0, Value::Absent);
}

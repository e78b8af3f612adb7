//! The sums survive restarts, or are built again.

use super::*;

#[test]
fn sums_that_are_built_and_saved_beside_writes_are_exact() {
    let chain = Chain::new();
    let node = Node::new(&chain, 16);
    while !node.sums_file().exists() {
        chain.lock().churn();
        node.catch_up();
        thread::sleep(Duration::from_millis(1));
    }
    node.assert_every_bucket_is_summed();
    assert_eq!(fs::metadata(node.sums_file()).unwrap().permissions().mode() & 0o777, 0o600);
    node.restart(|_| ()).ready().assert_every_bucket_is_summed();
}

#[test]
fn a_restart_serves_from_the_disk_until_the_saved_sums_have_caught_up() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let (release, held) = mpsc::channel::<()>();
    let held = Mutex::new(held);
    let node = node.restart(move |block| _ = (block == 5).then(|| held.lock().recv()));
    chain.lock().churn();
    node.catch_up();

    let target = key(0);
    let truth = chain.lock().bucket(node.bucket_of(&target));
    assert_eq!(node.state.bucket_bits(), None);
    assert_eq!([node.offer(&target, &truth), node.offer(&target, &[])], [Witnessed::Untried; 2]);
    let loaded = node.state.load_blocking(target, Priority::Query).unwrap();
    assert_eq!(loaded, chain.lock().state[&target]);
    drop(release);
    let node = node.ready();
    node.assert_every_bucket_is_summed();
    assert_eq!(*node.blocks_read.lock(), Vec::from_iter(1..=11));
}

/// A node whose sums were saved at block 1, with two files of changes since, and some blocks in none.
fn with_changes(chain: &Arc<Mutex<Chain>>) -> (Node, Vec<PathBuf>) {
    let node = Node::new(chain, 18).ready().saved();
    let files = || {
        let entries = fs::read_dir(node.dir.path().join("sums.changes")).into_iter().flatten();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    let is_whole = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap();
        bytes.split_last_chunk().is_some_and(|(it, sum)| crc32fast::hash(it).to_le_bytes() == *sum)
    };
    for count in 1..=2 {
        (0..820).for_each(|_| chain.lock().churn());
        node.catch_up();
        wait_until(|| files().iter().filter(|path| is_whole(path)).count() == count);
    }
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let mut files = files();
    files.sort_by_key(|path| !path.file_name().unwrap().to_str().unwrap().starts_with("2-"));
    (node, files)
}

#[test]
fn a_restart_takes_from_the_log_only_the_blocks_that_no_file_of_changes_has() {
    let chain = Chain::new();
    let (node, files) = with_changes(&chain);
    assert_eq!(fs::metadata(&files[0]).unwrap().permissions().mode() & 0o777, 0o600);
    // A block that two files have is added once.
    fs::copy(&files[0], files[0].with_file_name("3-9")).unwrap();
    let node = node.restart(|_| ()).ready();
    node.assert_every_bucket_is_summed();
    assert!(node.blocks_read.lock().len() < 100, "of 1,650");
}

#[test]
fn changes_that_are_missing_damaged_or_foreign_come_from_the_log() {
    let chain = Chain::new();
    let (mut node, files) = with_changes(&chain);
    let sound = fs::read(&files[0]).unwrap();
    // These two also change what is added, behind a checksum that is right.
    fn forge(bytes: &mut [u8], at: usize) {
        bytes[60] ^= 1;
        bytes[at] ^= 1;
        let (rest, checksum) = bytes.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(rest).to_le_bytes();
    }
    type Spoil = fn(&mut Vec<u8>);
    let spoilers: [(&str, Spoil); 6] = [
        ("another secret", |bytes| forge(bytes, 30)),
        ("another chain", |bytes| {
            let in_hash = bytes.len() - 10;
            forge(bytes, in_hash);
        }),
        ("a flipped bit", |bytes| bytes[60] ^= 1),
        ("a hole", |bytes| bytes[4096..8192].fill(0)),
        ("cut short", |bytes| bytes.truncate(10_000)),
        ("missing", Vec::clear),
    ];
    for (name, spoil) in spoilers {
        let mut bytes = sound.clone();
        spoil(&mut bytes);
        match bytes.is_empty() {
            true => fs::remove_file(&files[0]).unwrap(),
            false => fs::write(&files[0], bytes).unwrap(),
        }
        node = node.restart(|_| ()).ready();
        node.assert_every_bucket_is_summed();
        let read = node.blocks_read.lock().clone();
        assert!(read.contains(&2) && !read.contains(&1200), "{name}");
    }
}

#[test]
fn a_save_removes_the_changes_that_it_covers() {
    let chain = Chain::new();
    let (node, files) = with_changes(&chain);
    (0..1700).for_each(|_| chain.lock().churn());
    node.catch_up();
    wait_until(|| !files.iter().any(|file| file.exists()));
    let node = node.restart(|_| ());
    node.catch_up();
    node.ready().assert_every_bucket_is_summed();
}

#[test]
fn saved_sums_catch_up_once_a_block_that_could_not_be_read_is_back() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    (0..10).for_each(|_| chain.lock().churn());
    node.catch_up();
    node.state.store().flush().unwrap();
    let lost = chain.lock().blocks.split_off(5);
    let node = node.restart(|_| ());
    wait_until(|| !node.sums_file().exists());
    assert_eq!(node.state.bucket_bits(), None);
    chain.lock().blocks.extend(lost);
    node.ready().saved().assert_every_bucket_is_summed();
}

#[test]
fn condemned_sums_pass_nothing_but_confirm_reads_and_are_built_again() {
    let chain = Chain::new();
    let node = Node::new(&chain, 12).ready().saved();
    node.state.condemn_sums();
    let truth = chain.lock().bucket(node.bucket_of(&key(0)));
    assert_eq!((node.offer(&key(0), &truth), node.state.bucket_bits()), (Witnessed::Untried, None));
    let confirmed = node.state.confirm(key(1), Priority::Query)().unwrap();
    assert_eq!(confirmed, forewarn_state::Confirmation::Agreed(value(&key(1), 2)));
    wait_until(|| !node.sums_file().exists() && node.state.sums_claim().is_some());
    node.state.grow_sums();
    let node = node.ready().saved();
    node.assert_every_bucket_is_summed();
    node.restart(|_| ()).ready().assert_every_bucket_is_summed();
}

#[test]
fn saved_sums_that_are_old_damaged_or_of_another_chain_are_built_again() {
    let chain = Chain::new();
    let mut node = Node::new(&chain, 8).ready().saved();
    let secret = |bytes: &[u8]| bytes[25..41].to_vec();
    let spoilers: [fn(&mut Vec<u8>, &mut Chain); 7] = [
        // Version 1 summed other things, in the same layout.
        |bytes, _| {
            bytes[6] = 1;
            let (rest, checksum) = bytes.split_last_chunk_mut().unwrap();
            *checksum = crc32fast::hash(rest).to_le_bytes();
        },
        |bytes, _| bytes[8] = 200,
        |bytes, _| bytes[41] ^= 2,
        |bytes, _| bytes[100..2000].fill(0),
        |bytes, _| bytes.truncate(1000),
        |bytes, _| bytes.clear(),
        |_, chain| chain.fork += 1,
    ];
    for spoil in spoilers {
        let mut bytes = fs::read(node.sums_file()).unwrap();
        let old_secret = secret(&bytes);
        spoil(&mut bytes, &mut chain.lock());
        fs::write(node.sums_file(), &bytes).unwrap();
        node = node.restart(|_| ()).ready();
        node.assert_every_bucket_is_summed();
        wait_until(|| fs::read(node.sums_file()).unwrap() != bytes);
        assert_ne!(secret(&fs::read(node.sums_file()).unwrap()), old_secret);
    }
}

/// The sums were saved at block 3, and the store at block 1. A forced start may then replace the
/// log's end at any moment, such as just after the node has found that the sums fit it.
#[test]
fn saved_sums_that_are_ahead_of_the_store_wait_for_their_last_block_to_commit() {
    for is_given_up in [false, true] {
        let chain = Chain::new();
        let (dir, ahead) = (Node::create(&chain), Node::new(&chain, 8));
        (0..2).for_each(|_| chain.lock().churn());
        ahead.catch_up();
        ahead.state.store().checkpoint(&dir.path().join("ahead")).unwrap();
        let (hash, file) = (B256::from(U256::from(3)), dir.path().join("sums"));
        save_first_sums(&dir.path().join("ahead"), hash, None, 8 << 8, &[file]).unwrap();

        let (log, reads) = (chain.clone(), Mutex::new(0));
        let replace = move || {
            let mut other = Arc::into_inner(Chain::new()).unwrap().into_inner();
            (0..2).for_each(|_| other.churn());
            *log.lock() = Chain { fork: 1, ..other };
        };
        let (release, held) = mpsc::channel::<()>();
        let held = Mutex::new(held);
        let node = Node::open(dir, chain.clone(), 8, move |_| {
            *reads.lock() += 1;
            if *reads.lock() > 1 {
                _ = held.lock().recv();
            }
        });
        if is_given_up {
            replace();
        }
        drop(release);
        node.catch_up();
        if is_given_up {
            // It scans. Sums of the other blocks would fail this.
            let node = node.ready();
            node.assert_every_bucket_is_summed();
            node.restart(|_| ()).ready().assert_every_bucket_is_summed();
        } else {
            node.ready().assert_every_bucket_is_summed();
        }
    }
}

#[test]
fn saved_sums_do_not_wait_for_a_block_that_has_left_the_log() {
    let chain = Chain::new();
    let (dir, ahead) = (Node::create(&chain), Node::new(&chain, 8));
    chain.lock().churn();
    ahead.catch_up();
    ahead.state.store().checkpoint(&dir.path().join("ahead")).unwrap();
    let (hash, file) = (B256::from(U256::from(2)), dir.path().join("sums"));
    save_first_sums(&dir.path().join("ahead"), hash, None, 8 << 8, &[file]).unwrap();
    let node = Node::open(dir, chain.clone(), 8, |_| ());
    assert!(!node.state.has_sums());
    *chain.lock() = Arc::into_inner(Chain::new()).unwrap().into_inner();
    wait_until(|| node.state.has_sums());
    node.assert_every_bucket_is_summed();
}

#[test]
fn sums_made_for_a_new_cluster_are_whole_and_each_has_its_own_secret() {
    let chain = Chain::new();
    let dirs = [(); 3].map(|()| Node::create(&chain));
    let files = dirs.each_ref().map(|dir| dir.path().join("sums"));
    let hash = B256::from(U256::from(1));
    save_first_sums(
        &dirs[0].path().join("store"),
        hash,
        Some(chain.lock().root(1)),
        8 << 8,
        &files,
    )
    .unwrap();
    let saved = files.each_ref().map(|file| fs::read(file).unwrap());
    assert!(saved[0] != saved[1] && saved[1] != saved[2] && saved[0] != saved[2]);
    chain.lock().churn();
    for (dir, saved) in dirs.into_iter().zip(saved) {
        let node = Node::open(dir, chain.clone(), 8, |_| ()).ready();
        node.assert_every_bucket_is_summed();
        assert_eq!(*node.blocks_read.lock(), [1]);
        assert_eq!(fs::read(node.sums_file()).unwrap(), saved, "a scan would have replaced it");
    }
}

#[test]
fn a_scan_that_fails_is_made_again() {
    let chain = Chain::new();
    let dir = Node::create(&chain);
    let (store, file) = (dir.path().join("store"), dir.path().join("sums"));
    let mut paths = store.read_dir().unwrap().map(|it| it.unwrap().path());
    let part = paths.find(|it| it.extension().is_some_and(|it| it == "entries")).unwrap();
    let (first, scans) = (std::fs::read(&part).unwrap()[0], Mutex::new(0));
    let part = std::fs::File::options().write(true).open(part).unwrap();
    // Each scan begins here, and only the first meets a bad page.
    let roots = Box::new(move |block| {
        *scans.lock() += 1;
        std::os::unix::fs::FileExt::write_all_at(
            &part,
            &[first ^ u8::from(*scans.lock() == 1)],
            0,
        )?;
        Ok(chain.lock().root(block))
    });
    let history = Box::new(|_| Ok((B256::ZERO, Vec::new())));
    let witnessing = Witnessing { file, bytes_max: 1 << 16, bits_min: 2, history, roots };
    let state = State::open(&store, Disk::cached().unwrap(), 1 << 20, Some(witnessing)).unwrap();
    wait_until(|| state.bucket_bits().is_some());
}

#[test]
fn saved_sums_that_still_fit_outlast_a_larger_cache() {
    let Node { state, dir, chain, .. } = Node::new(&Chain::new(), 8).ready().saved();
    drop(state);
    let node = Node::open(dir, chain, 12, |_| ());
    wait_until(|| node.state.bucket_bits().is_some());
    assert_eq!(node.state.bucket_bits(), Some(8));
}

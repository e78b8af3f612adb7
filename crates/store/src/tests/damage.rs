//! Damaged files, and decoders given arbitrary bytes.

use std::fs;
use std::sync::{Arc, OnceLock};

use forewarn_types::wire::DecodeError;
use proptest::prelude::*;

use super::faults::set_fault;
use super::*;

/// A genesis and one flush, which is too small to start a merge.
fn small_store(dir: &Path) -> Model {
    let mut model = Model::import(dir, &mut seeded(4));
    let store = open(dir, Options::default());
    model.apply(&store, 300, &mut seeded(5)).unwrap();
    store.apply(at(2), &[]).unwrap();
    store.flush().unwrap();
    model
}

#[test]
fn a_flipped_bit_in_any_block_is_found_and_never_served() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(6));
    let model = small_store(dir.path());
    let disk = Disk::new(DiskModel::None).unwrap();
    for name in file_names(dir.path()) {
        let path = dir.path().join(&name);
        let good = fs::read(&path).unwrap();
        for (number, block) in good.chunks(4096).enumerate() {
            // The checksum, the length, or anything else.
            let within = random.random_range([0..4, 4..8, 8..block.len()][number % 3].clone());
            let (mut bad, flipped) = (good.clone(), number * 4096 + within);
            bad[flipped] ^= 1 << random.random_range(0..8);
            fs::write(&path, bad).unwrap();
            let scanned = Store::open(dir.path(), disk.clone(), SMALL).and_then(|store| {
                for key in (0..Model::KEYS).step_by(37).map(key) {
                    assert!(get(&store, &key).ok().is_none_or(|value| value == model.value(&key)));
                }
                scan(&store)
            });
            let Err(Error::Damaged { path: blamed, offset, .. }) = scanned else {
                panic!("{name} at {flipped} went unnoticed");
            };
            assert!(*blamed == path && flipped.abs_diff(offset as usize) < 24 << 10);
        }
        fs::write(&path, good).unwrap();
    }
}

#[test]
fn a_part_that_is_cut_short_under_an_open_store_is_damaged() {
    let blocking = |store: &Store, key: &Key| store.get_blocking(key, Priority::Query);
    for read in [get, blocking] {
        let dir = tempfile::tempdir().unwrap();
        let model = small_store(dir.path());
        let (store, (sender, alarms)) = (open(dir.path(), SMALL), mpsc::channel());
        store.on_damage(move |error| sender.send(error.clone()).unwrap());
        for name in file_names(dir.path()).into_iter().filter(|name| name.ends_with(".entries")) {
            fs::File::create(dir.path().join(name)).unwrap();
        }
        let error = model.entries.keys().find_map(|key| read(&store, key).err());
        assert!(matches!(error, Some(Error::Damaged { .. })), "{error:?}");
        assert!(matches!(alarms.try_recv(), Ok(Error::Damaged { .. })));
    }
}

#[test]
fn every_kind_of_read_raises_the_alarm_for_pages_that_changed_places() {
    let dir = tempfile::tempdir().unwrap();
    let model = small_store(dir.path());
    for name in file_names(dir.path()).into_iter().filter(|name| name != "manifest") {
        let mut bytes = fs::read(dir.path().join(&name)).unwrap();
        bytes[..8192].rotate_left(4096);
        fs::write(dir.path().join(name), bytes).unwrap();
    }
    let keys = || model.entries.keys();
    let reads = [
        &(|store: &Store| keys().find_map(|key| get(store, key).err())) as &dyn Fn(&Store) -> _,
        &|store| keys().find_map(|key| store.get_blocking(key, Priority::Query).err()),
        &|store| bucket(store, 0, 0).err(),
        &|store| scan(store).err(),
    ];
    for read in reads {
        let (store, (sender, alarms)) = (open(dir.path(), SMALL), mpsc::channel());
        store.on_damage(move |error| sender.send(error.clone()).unwrap());
        assert!(matches!(read(&store), Some(Error::Damaged { .. })));
        assert!(matches!(alarms.recv().unwrap(), Error::Damaged { .. }));
    }
}

#[test]
fn a_value_that_does_not_decode_is_noted_by_any_read_of_its_bucket() {
    let (dir, word) = (tempfile::tempdir().unwrap(), [0xab; 9]);
    let key = Key::Slot(Default::default(), Default::default());
    Store::create(dir.path(), SALT).unwrap();
    let (store, new) = (open(dir.path(), SMALL), Value::slot(U256::from_be_slice(&word)));
    store.apply(at(1), &[Write { key, old: Value::Absent, new }]).unwrap();
    store.flush().unwrap();
    drop(store);
    let name = file_names(dir.path()).into_iter().find(|it| it.ends_with(".entries")).unwrap();
    let mut bytes = fs::read(dir.path().join(&name)).unwrap();
    let length = bytes.windows(word.len()).position(|it| it == word).unwrap() - 1;
    bytes[length] ^= 1;
    let checksum =
        crate::page::checksum(u64::from_str_radix(&name[..16], 16).unwrap(), 0, &bytes[4..4096]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(dir.path().join(name), bytes).unwrap();

    let store = open(dir.path(), SMALL);
    assert!(matches!(bucket(&store, 0, 0), Err(Error::Malformed(_))));
    assert!(store.take_malformed() && !store.take_malformed());
    // As for a hint with a witness.
    let (mut lookups, mut found) = (store.lookups(), None);
    let ask = Ask {
        key,
        place: SALT.place(&key),
        priority: Priority::Guess,
        bucket_bits: Some(0),
        tag: 0,
    };
    lookups.start(&[ask], |_, _| panic!("it is on the disk"));
    eventually("it is read", || {
        lookups.poll(|it| found = Some(it.value));
        found.is_some()
    });
    assert!(matches!(found, Some(Err(Error::Malformed(_)))) && store.take_malformed());
}

/// Its owner removes the manifest, so that the next start copies another store.
#[test]
fn a_condemned_store_writes_no_manifest_again() {
    let dir = tempfile::tempdir().unwrap();
    small_store(dir.path());
    let (store, manifest) = (open(dir.path(), SMALL), dir.path().join("manifest"));
    store.condemn("planted");
    fs::remove_file(&manifest).unwrap();
    store.apply(at(3), &[]).unwrap();
    let flushed = store.flush();
    drop(store);
    assert!(!manifest.exists());
    assert!(matches!(flushed, Err(Error::Damaged { .. })), "{flushed:?}");
}

/// A node restarts by itself only if it has heard the alarm by the time that it sees the error.
#[test]
fn no_caller_hears_of_damage_before_the_alarm_has_run() {
    let dir = tempfile::tempdir().unwrap();
    small_store(dir.path());
    let store = open(dir.path(), Options::default());
    let damage = Error::damaged(dir.path(), 0)(DecodeError("planted"));
    let (planted, (begin, begun), alarmed) =
        (damage.clone(), mpsc::channel(), Arc::new(OnceLock::new()));
    set_fault(&store, move |_| Err(planted.clone()));
    let finished = alarmed.clone();
    store.on_damage(move |_| {
        begin.send(()).unwrap();
        thread::sleep(Duration::from_millis(200));
        finished.set(()).unwrap();
    });
    store.apply(at(3), &[]).unwrap();
    thread::scope(|scope| {
        let (store, alarmed) = (&store, &alarmed);
        scope.spawn(move || {
            begun.recv_timeout(Duration::from_secs(60)).unwrap();
            store.shared().noticed(damage);
            assert!(alarmed.get().is_some(), "a second finder");
        });
        assert!(matches!(store.flush(), Err(Error::Damaged { .. })));
        assert!(alarmed.get().is_some(), "a flush's caller");
    });
}

#[test]
fn a_short_or_missing_part_is_named() {
    let dir = tempfile::tempdir().unwrap();
    small_store(dir.path());
    let (name, size) = Checkpoint::read(dir.path()).unwrap().files.remove(0);
    let error = || Store::open(dir.path(), Disk::new(DiskModel::None).unwrap(), SMALL).err();
    let path = dir.path().join(&name);
    fs::File::options().write(true).open(&path).unwrap().set_len(size - 4096).unwrap();
    assert!(error().unwrap().to_string().contains(&name));
    fs::remove_file(path).unwrap();
    assert!(error().unwrap().to_string().contains(&name));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    /// Small bytes are likelier, so that counts and lengths often fit.
    #[test]
    fn decoders_never_panic(
        bytes in prop::collection::vec(prop_oneof![3 => 0..2u8, 1 => any::<u8>()], 0..200),
        spot: u64,
    ) {
        crate::fuzzing::decode(&bytes, spot);
    }
}

#[test]
fn entries_out_of_order_behind_a_right_checksum_are_damage_to_a_merge() {
    for run in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        let mut model = Model { position: at(2), ..small_store(dir.path()) };
        let name = named_files(dir.path())
            .into_iter()
            .filter(|it| it.ends_with(".entries"))
            .nth(run)
            .unwrap();
        let (path, id) = (dir.path().join(&name), u64::from_str_radix(&name[..16], 16).unwrap());
        let mut bytes = fs::read(&path).unwrap();
        // The second page begins with its whole prefix. Without the top digit, it is before the first page.
        let size = |page: &[u8]| {
            crate::page::page_bytes(u32::from_le_bytes(page[4..8].try_into().unwrap()) as usize)
        };
        let start = size(&bytes);
        let end = start + size(&bytes[start..]);
        let page = &mut bytes[start..end];
        let first = 10 + 20 * usize::from(u16::from_le_bytes([page[8], page[9]]));
        *page[first..].iter_mut().find(|digit| **digit < 0x80).unwrap() = 0;
        let checksum = crate::page::checksum(id, start as u64, &page[4..]);
        page[..4].copy_from_slice(&checksum.to_le_bytes());
        fs::write(&path, bytes).unwrap();

        let (store, found, random) =
            (open(dir.path(), SMALL), Arc::new(OnceLock::new()), &mut seeded(7));
        let alarm = found.clone();
        store.on_damage(move |error| _ = alarm.set(error.to_string()));
        eventually("a merge meets it", || {
            let _ = model.apply(&store, 100, random);
            found.get().is_some()
        });
        assert!(found.wait().contains(&name) && found.wait().contains("out of order"), "{found:?}");
    }
}

#[test]
fn a_wrong_bit_behind_a_right_checksum_fails_the_check_or_changes_no_look_up() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(8));
    let model = small_store(dir.path());
    let (right, mut causes) = (scan(&open(dir.path(), SMALL)).unwrap(), Vec::new());
    for name in named_files(dir.path()).into_iter().filter(|it| it.ends_with(".entries")) {
        let (path, id) = (dir.path().join(&name), u64::from_str_radix(&name[..16], 16).unwrap());
        let (good, mut pages, mut start) = (fs::read(&path).unwrap(), Vec::new(), 0);
        while start < good.len() {
            let length = u32::from_le_bytes(good[start + 4..][..4].try_into().unwrap()) as usize;
            pages.push((start, length));
            start += crate::page::page_bytes(length);
        }
        // The index, any filter, and entries.
        for &(start, length) in pages.iter().rev().take(3).cycle().take(120) {
            let mut bad = good.clone();
            let page = &mut bad[start..][..crate::page::page_bytes(length)];
            page[8 + random.random_range(0..length)] ^= 1 << random.random_range(0..8);
            let checksum = crate::page::checksum(id, start as u64, &page[4..]);
            page[..4].copy_from_slice(&checksum.to_le_bytes());
            fs::write(&path, bad).unwrap();
            let Ok(store) = Store::open(dir.path(), Disk::cached().unwrap(), SMALL) else {
                continue;
            };
            match scan(&store) {
                Err(Error::Damaged { cause, .. }) => causes.push(cause),
                // The state root would show it.
                Ok(scanned) if scanned != right => {}
                scanned => {
                    scanned.unwrap();
                    for key in (0..Model::KEYS).map(key) {
                        let found = store.get_blocking(&key, Priority::Query).unwrap();
                        assert_eq!(found, model.value(&key), "{name} at {start}");
                    }
                }
            }
        }
        fs::write(&path, good).unwrap();
    }
    for words in ["index does not fit", "filter lacks", "not where its key belongs"] {
        assert!(causes.iter().any(|it| it.contains(words)), "{words}: {causes:?}");
    }
}

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Apply { size: usize },
    Flush,
    Reopen,
    Checkpoint,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => (0..80usize).prop_map(|size| Step::Apply { size }),
        1 => Just(Step::Apply { size: 1_500 }),
        2 => Just(Step::Flush),
        2 => Just(Step::Reopen),
        1 => Just(Step::Checkpoint),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 30, ..Default::default() })]

    #[test]
    fn every_read_matches_the_model(
        seed: u64,
        imported: bool,
        memory_kib in prop::sample::select(vec![16, 256, 1024]),
        steps in prop::collection::vec(step(), 1..90),
    ) {
        let (root, random) = (tempfile::tempdir().unwrap(), &mut seeded(seed));
        let options = Options { memory_bytes: memory_kib << 10, ..SMALL };
        let mut dir = root.path().join("first");
        let mut model = match imported {
            true => Model::import(&dir, random),
            false => Store::create(&dir, SALT).map(|()| Model::default()).unwrap(),
        };
        let mut history = vec![model.clone()];
        let mut store = open(&dir, options.clone());
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Apply { size } => {
                    model.apply(&store, size, random).unwrap();
                    history.push(model.clone());
                }
                Step::Flush => model.check_all(&store),
                Step::Reopen => {
                    let saved = store.saved();
                    drop(store);
                    store = open(&dir, options.clone());
                    prop_assert!(store.position() >= saved);
                    history.truncate(store.position().block as usize + 1);
                    model = history.last().unwrap().clone();
                }
                Step::Checkpoint => {
                    dir = root.path().join(number.to_string());
                    let checkpoint = store.checkpoint(&dir).unwrap();
                    prop_assert_eq!(checkpoint.position, model.position);
                    prop_assert_eq!(&checkpoint, &Checkpoint::read(&dir).unwrap());
                    for (name, size) in checkpoint.files {
                        prop_assert_eq!(dir.join(name).metadata().unwrap().len(), size);
                    }
                    store = open(&dir, options.clone());
                }
            }
            model.check(&store, random);
        }
        model.check_all(&store);
    }
}

/// Block `n` sets a tenth of the keys to `n`.
#[test]
fn a_read_beside_the_applier_is_never_stale() {
    const KEYS: u64 = 500;
    const BLOCKS: u64 = 1_500;
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), SALT).unwrap();
    let (store, applied) = (open(dir.path(), SMALL), AtomicU64::new(0));
    let key = |number: u64| Key::Slot(Address::ZERO, U256::from(number * 11).into());
    let read = |seed| {
        let random = &mut seeded(seed);
        while let before @ ..BLOCKS = applied.load(SeqCst) {
            let number = random.random_range(0..KEYS);
            let (key, oldest) = (key(number), before.saturating_sub(9));
            let value = if random.random() {
                get(&store, &key).unwrap()
            } else {
                let entries = bucket(&store, store.place(&key) >> 58, 6).unwrap();
                entries.into_iter().find(|it| it.0 == key).map(|it| it.1).unwrap_or_default()
            };
            let block = value.word().to::<u64>();
            assert!(before < 10 || block >= oldest, "saw block {block} after {before}");
            if block > 0 {
                assert_eq!(block % 10, number % 10);
            }
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|seed| drop(scope.spawn(move || read(seed))));
        for block in 1..=BLOCKS {
            let keys = (block % 10..KEYS).step_by(10).map(key);
            let new = Value::slot(U256::from(block));
            let writes = keys.map(|key| Write { key, old: Value::Absent, new: new.clone() });
            store.apply(at(block), &writes.collect::<Vec<_>>()).unwrap();
            applied.store(block, SeqCst);
        }
    });
}

#[test]
fn a_get_is_not_overtaken_by_a_later_write() {
    let dir = tempfile::tempdir().unwrap();
    let model = Model::import(dir.path(), &mut seeded(0));
    let disk = Disk::new(DiskModel::Io2).unwrap();
    disk.delay_reads(Duration::from_millis(100));
    let store = Store::open(dir.path(), disk, SMALL).unwrap();
    let (key, old) = model.all().remove(0);
    let (sender, receiver) = mpsc::channel();
    assert!(store.get(&key, Priority::Needed, move |value| sender.send(value).unwrap()).is_none());
    store.apply(at(1), &[Write { key, old: old.clone(), new: Value::Absent }]).unwrap();
    store.flush().unwrap();
    assert_eq!(receiver.recv().unwrap().unwrap(), old);
}

#[test]
fn a_folder_has_one_opener_and_one_store() {
    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), SALT).unwrap();
    let _store = open(dir.path(), SMALL);
    let second = Store::open(dir.path(), Disk::new(DiskModel::None).unwrap(), SMALL);
    assert!(matches!(second, Err(Error::Locked(_))));
    assert!(Store::create(dir.path(), SALT).unwrap_err().to_string().contains("already here"));
}

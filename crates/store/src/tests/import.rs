use super::*;

#[test]
fn unsorted_input_many_times_the_memory_is_imported_whole() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(7));
    let entries = (0..60_000).map(key).map(|key| (key, value(&key, random)));
    let mut entries: Vec<_> = entries.collect::<BTreeMap<_, _>>().into_iter().collect();
    let importer = Importer::new(dir.path(), SALT, 32 << 10).unwrap();
    // The threads' shares overlap, so identical duplicates must collapse.
    thread::scope(|scope| {
        for start in [0, 15_000, 30_000] {
            let (mut writer, share) = (importer.writer(), entries.iter().skip(start).take(30_000));
            scope.spawn(move || share.for_each(|(key, value)| writer.put(key, value).unwrap()));
        }
    });
    let visit = |all: &mut Vec<_>, key: &Key, value: &Value| all.push((*key, value.clone()));
    let visited = importer.finish(|_, _, _| None, visit).unwrap().concat();
    entries.retain(|(_, value)| !value.is_absent());
    assert!(sorted(visited) == entries);
    assert_eq!(file_names(dir.path()), named_files(dir.path()));

    let store = open(dir.path(), SMALL);
    assert!(scan(&store).unwrap() == entries);
    entries
        .iter()
        .step_by(50)
        .for_each(|(key, value)| assert_eq!(&get(&store, key).unwrap(), value));
}

#[test]
fn a_closed_store_is_read_exactly_in_however_little_memory() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(8));
    let entries: BTreeMap<_, _> = (0..10_000).map(key).map(|it| (it, value(&it, random))).collect();
    let importer = Importer::new(dir.path(), SALT, 1 << 30).unwrap();
    let mut writer = importer.writer();
    entries.iter().for_each(|(key, value)| writer.put(key, value).unwrap());
    drop(writer);
    importer.finish(|_, _, _| None, |(), _, _| {}).unwrap();
    for memory_bytes in [64, 1 << 10, 1 << 20] {
        let sparse =
            crate::Sparse::open(dir.path(), Disk::cached().unwrap(), memory_bytes).unwrap();
        assert!(sparse.memory_bytes() <= memory_bytes);
        for key in (0..12_000).map(key) {
            let value = sparse.get_blocking(&key, Priority::Query).unwrap();
            assert_eq!(&value, entries.get(&key).unwrap_or(&Value::Absent));
        }
    }
}

fn import_three_values(dir: &Path, resolve: bool) -> crate::Result<Vec<()>> {
    let importer = Importer::new(dir, SALT, 1 << 30)?;
    for word in [1, 0, 4, 1] {
        importer.writer().put(&key(7), &Value::slot(U256::from(word)))?;
    }
    importer.finish(|_, a, b| resolve.then(|| Value::slot(a.word() + b.word())), |(), _, _| {})
}

#[test]
fn different_values_of_one_key_are_resolved_or_refused() {
    let dir = tempfile::tempdir().unwrap();
    let refused = import_three_values(dir.path(), false);
    assert!(matches!(refused, Err(Error::Conflict(conflict)) if conflict.key == key(7)));
    assert!(file_names(dir.path()).is_empty());

    import_three_values(dir.path(), true).unwrap();
    assert_eq!(scan(&open(dir.path(), SMALL)).unwrap(), [(key(7), Value::slot(U256::from(5)))]);
    let files = Checkpoint::read(dir.path()).unwrap().files;
    assert!(files.iter().map(|(_, size)| size).sum::<u64>() < 9 << 10);
}

#[test]
fn a_linked_copy_changes_without_touching_its_source() {
    let (root, random) = (tempfile::tempdir().unwrap(), &mut seeded(8));
    let (source, copy) = (root.path().join("genesis"), root.path().join("store"));
    let genesis = Model::import(&source, random);
    Checkpoint::link(&source, &copy).unwrap();
    let (store, mut model) = (open(&copy, SMALL), genesis.clone());
    while named_files(&copy).is_superset(&named_files(&source)) {
        model.apply(&store, 50, random).unwrap();
    }
    model.check_all(&store);
    genesis.check_all(&open(&source, SMALL));
}

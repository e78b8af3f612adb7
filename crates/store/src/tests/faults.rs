//! Crashes and failures at each step of a flush or merge.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use parking_lot::Mutex;

use super::*;

const STEPS: [&str; 5] =
    ["flush begun", "entries written", "records merged", "parts written", "manifest replaced"];

pub(super) fn set_fault(
    store: &Store,
    fault: impl Fn(&'static str) -> crate::Result<()> + Send + Sync + 'static,
) {
    *store.shared().fault.lock() = Some(Arc::new(fault));
}

/// Copies what a power cut could leave, where a file that no manifest names may be cut short.
fn copy_crashed(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    fs::copy(from.join("manifest"), to.join("manifest")).unwrap();
    let named = named_files(to);
    for name in file_names(from).into_iter().filter(|name| name != "manifest") {
        // A part that the last edit dropped may be removed meanwhile.
        let Ok(bytes) = fs::read(from.join(&name)) else { continue };
        let kept = if named.contains(&name) { bytes.len() } else { bytes.len() / 2 };
        fs::write(to.join(name), &bytes[..kept]).unwrap();
    }
}

#[test]
fn a_crash_at_any_step_leaves_the_state_at_one_position() {
    let (root, random) = (tempfile::tempdir().unwrap(), &mut seeded(1));
    let dir = root.path().join("store");
    let mut history = vec![Model::import(&dir, random)];
    let genesis = named_files(&dir);
    let store = open(&dir, Options { part_bytes: 48 << 10, ..SMALL });
    let crashes = Arc::new(Mutex::new(Vec::new()));
    let (shared, taken) = (Arc::downgrade(store.shared()), crashes.clone());
    set_fault(&store, move |step| {
        // The copy must be of one instant. The last two steps already hold the lock.
        let shared = shared.upgrade().unwrap();
        let _saving = STEPS[..3].contains(&step).then(|| shared.saved.lock());
        let copy = shared.dir.with_file_name(taken.lock().len().to_string());
        copy_crashed(&shared.dir, &copy);
        taken.lock().push((step, copy, shared.progress.lock().saved));
        Ok(())
    });
    while history.len() < 30 || named_files(&dir).is_superset(&genesis) {
        let mut model = history.last().unwrap().clone();
        model.apply(&store, 50, random).unwrap();
        history.push(model);
    }
    drop(store);

    let crashes = crashes.lock();
    assert!(STEPS.iter().all(|step| crashes.iter().any(|crash| crash.0 == *step)));
    for (number, (step, copy, saved)) in crashes.iter().enumerate() {
        let store = open(copy, SMALL);
        assert!(store.position() >= *saved, "{step}");
        let mut model = history[store.position().block as usize].clone();
        model.check_all(&store);
        // Half-merged runs must serve, and merge again, like any others.
        if number % 8 == 0 {
            (0..20).for_each(|_| model.apply(&store, 50, random).unwrap());
            model.check(&store, random);
            model.check_all(&store);
        }
        drop(store);
        assert_eq!(file_names(copy), named_files(copy), "{step}");
    }
}

#[test]
fn a_failing_disk_refuses_blocks_and_loses_nothing() {
    for step in ["flush begun", "entries written", "parts written", "manifest replaced"] {
        let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(2));
        let mut model = Model::import(dir.path(), random);
        let (store, full) = (open(dir.path(), SMALL), Arc::new(AtomicBool::new(true)));
        let is_full = full.clone();
        set_fault(&store, move |at| match at == step && is_full.load(SeqCst) {
            true => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
            false => Ok(()),
        });
        model.apply(&store, 40, random).unwrap();
        assert!(store.flush().is_err());
        let error = (0..100).find_map(|_| model.apply(&store, 40, random).err()).unwrap();
        assert!(error.to_string().contains("no storage space"), "{error}");
        assert!(store.flush().is_err());
        model.check(&store, random);

        full.store(false, SeqCst);
        eventually("flushing works again", || store.flush().is_ok());
        drop(store);
        if step != "manifest replaced" {
            assert_eq!(file_names(dir.path()), named_files(dir.path()), "{step}");
        }
        model.check_all(&open(dir.path(), SMALL));
    }
}

#[test]
fn saves_come_unasked_and_their_failure_refuses_blocks() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(5));
    let mut model = Model::import(dir.path(), random);
    let (genesis, store) = (model.position, open(dir.path(), SMALL));
    while store.shared().progress.lock().frozen == 0 {
        model.apply(&store, 40, random).unwrap();
    }
    eventually("a save comes", || store.saved() > genesis);

    set_fault(&store, |step| match step {
        "parts written" => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
        _ => Ok(()),
    });
    eventually("a block is refused", || model.apply(&store, 40, random).is_err());
    model.check(&store, random);
}

#[test]
fn blocks_are_applied_while_a_save_hangs() {
    let (root, random) = (tempfile::tempdir().unwrap(), &mut seeded(4));
    let (dir, copy) = (root.path().join("store"), root.path().join("copy"));
    let mut model = Model::import(&dir, random);
    let (genesis, store, gate) = (model.clone(), open(&dir, SMALL), Arc::new(Mutex::new(())));
    let (closed, waiting) = (gate.lock(), gate.clone());
    set_fault(&store, move |step| {
        drop((step == "parts written").then(|| waiting.lock()));
        Ok(())
    });
    (0..40).for_each(|_| model.apply(&store, 40, random).unwrap());
    assert!(store.shared().progress.lock().flushed > 5);
    model.check(&store, random);
    copy_crashed(&dir, &copy);
    genesis.check_all(&open(&copy, SMALL));
    drop(closed);
    model.check_all(&store);
    assert_eq!(store.saved(), model.position);
}

#[test]
fn flushes_go_on_while_merges_hang_and_after_they_fail() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(3));
    let mut model = Model::import(dir.path(), random);
    let (store, gate) = (open(dir.path(), SMALL), Arc::new(Mutex::new(())));
    let (closed, waiting) = (gate.lock(), gate.clone());
    set_fault(&store, move |step| match step {
        "records merged" => Err((waiting.lock(), io::Error::other("failed")).1.into()),
        _ => Ok(()),
    });
    (0..60).for_each(|_| model.apply(&store, 40, random).unwrap());
    model.check_all(&store);
    assert!(store.shared().version().runs.len() > 8);
    drop(closed);
    model.apply(&store, 40, random).unwrap();
    model.check_all(&store);
    drop(store);
    assert_eq!(file_names(dir.path()), named_files(dir.path()));
}

#[test]
fn a_crash_at_any_step_of_a_migration_leaves_the_postings_or_the_tie() {
    let root = tempfile::tempdir().unwrap();
    let (dir, tie) = (root.path().join("store"), Tie { hash: B256::ZERO, corrected: 7 });
    let model = Model::import(&dir, &mut seeded(9));
    crate::rewrite_as_legacy(&dir, &[(b"one", 7), (b"other", 2), (b"one", 1)]).unwrap();
    let (store, copies) = (open(&dir, SMALL), Arc::new(Mutex::new(Vec::new())));
    let (from, noted) = (dir.clone(), copies.clone());
    set_fault(&store, move |step| {
        copy_crashed(&from, &from.with_file_name(step));
        noted.lock().push(from.with_file_name(step));
        Ok(())
    });
    store.adopt(tie);
    drop(store);
    assert!(file_names(&dir).iter().all(|name| !name.ends_with("postings")));
    let state = |copy: &std::path::PathBuf| {
        let store = open(copy, SMALL);
        model.check_all(&store);
        assert_eq!(file_names(copy), named_files(copy));
        (store.tie(), store.legacy_blocks(b"one").unwrap())
    };
    let states = Vec::from_iter(copies.lock().iter().map(state));
    assert_eq!(states, [(None, vec![1, 7]), (Some(tie), vec![])]);
}

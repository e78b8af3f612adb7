//! Power cuts, which lose what was not synced. There is one before every sync, so that no window
//! depends on timing.

use forewarn_disk::power::{Remains, Watch};

use super::*;

/// The store in each of `cuts` holds exactly the state at its position, which is at least `floor`.
fn check(cuts: BTreeSet<Remains>, history: &[Model], floor: Position) {
    for remains in cuts {
        let dir = tempfile::tempdir().unwrap();
        remains.write_to(dir.path()).unwrap();
        let store = Store::open(dir.path(), Disk::cached().unwrap(), SMALL).unwrap();
        assert!(store.position() >= floor, "{:?} is before {floor:?}", store.position());
        history[store.position().block as usize].check_all(&store);
    }
}

fn apply(store: &Store, history: &mut Vec<Model>, blocks: usize, random: &mut SmallRng) {
    for _ in 0..blocks {
        let mut model = history.last().unwrap().clone();
        model.apply(store, 50, random).unwrap();
        history.push(model);
    }
}

#[test]
fn a_power_cut_leaves_a_whole_import_or_no_store() {
    let dir = tempfile::tempdir().unwrap();
    let watch = Watch::new(dir.path());
    let history = [Model::import(dir.path(), &mut seeded(1))];
    let (mut cuts, genesis) = (watch.take(), history[0].position);
    cuts.retain(|remains| remains.has("manifest"));
    assert!(!cuts.is_empty());
    check(cuts, &history, genesis);
    check(watch.cut().unwrap(), &history, genesis);
}

#[test]
fn a_power_cut_leaves_the_state_at_one_position_and_all_that_was_saved() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(2));
    let watch = Watch::new(dir.path());
    let mut history = vec![Model::import(dir.path(), random)];
    watch.take();
    let genesis = named_files(dir.path());
    let store = open(dir.path(), Options { part_bytes: 48 << 10, ..SMALL });
    // Until merges have replaced saved parts, the oldest too.
    while history.len() < 30 || named_files(dir.path()).is_superset(&genesis) {
        let floor = store.saved();
        apply(&store, &mut history, random.random_range(1..12), random);
        store.flush().unwrap();
        check(watch.cut().unwrap(), &history, store.position());
        check(watch.take(), &history, floor);
    }
}

/// The manifest that a dead process left unsynced can still be lost, after the next has read it.
#[test]
fn a_power_cut_just_after_a_restart_leaves_the_state_at_one_position() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut seeded(3));
    let watch = Watch::new(dir.path());
    let mut history = vec![Model::import(dir.path(), random)];
    watch.take();
    let (mut floor, mut retirements) = (history[0].position, 0);
    loop {
        let store = open(dir.path(), SMALL);
        // However long the checks take, it is the fatal save that drops a merge's inputs.
        let saving = store.shared().saved.lock();
        check(watch.cut().unwrap(), &history, store.saved());
        check(watch.take(), &history, floor);
        history.truncate(store.position().block as usize + 1);

        floor = store.saved();
        apply(&store, &mut history, 8, random);
        if retirements == 3 {
            drop(saving);
            store.flush().unwrap();
            return check(watch.take(), &history, floor);
        }
        let before = named_files(dir.path());
        watch.kill_at_next_replacement();
        drop(saving);
        eventually("a merge has saved, or none is left", || {
            named_files(dir.path()) != before || crate::compaction::is_idle(store.shared())
        });
        assert!(store.flush().is_err());
        drop(store);
        retirements += usize::from(!named_files(dir.path()).is_superset(&before));
        watch.restart();
    }
}

//! Stores that lack parts: repaired from another's, or hollow.

use std::fs;

use super::*;
use crate::manifest::Manifest;
use crate::run::EXTENSION;
use crate::{Graft, Sparse};

/// A closed store of the chain that `seed` draws. It cuts its runs as no other does.
fn grow(dir: &Path, seed: u64, blocks: u64) -> Model {
    Store::create(dir, SALT).unwrap();
    let (store, mut model, mut random) = (open(dir, SMALL), Model::default(), seeded(seed));
    for block in 0..blocks {
        model.apply(&store, if block < 20 { 200 } else { 6 }, &mut random).unwrap();
        if rand::random_ratio(1, 8) {
            store.flush().unwrap();
        }
    }
    store.flush().unwrap();
    model
}

#[test]
fn whichever_parts_are_lost_a_graft_has_the_donors_state() {
    let (mut grafts, mut cheap) = (0, 0);
    for seed in 0..6 {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), seeded(seed));
        let [own, donor] = ["own", "donor"].map(|name| dir.path().join(name));
        let blocks = 40 + 15 * seed;
        grow(&own, seed, blocks);
        let model = grow(&donor, seed, blocks + seed % 3 * 4);
        let offered = fs::read(donor.join("manifest")).unwrap();
        let whole: u64 = Checkpoint::read(&donor).unwrap().files.iter().map(|it| it.1).sum();
        let runs = Manifest::read(&own).unwrap().runs;
        for round in 0..2 * runs.len() {
            let lost = [round % runs.len(), round / 2].map(|run| {
                let parts = &runs[run].parts;
                parts[random.random_range(0..parts.len())].file_name(EXTENSION)
            });
            let is_lost = |name: &str| lost.iter().any(|it| it == name);
            let Some(graft) = Graft::plan(&own, is_lost, &offered) else { continue };
            let (repaired, mut copied) = (tempfile::tempdir_in(dir.path()).unwrap(), 0);
            for (name, bytes) in graft.checkpoint.files.iter().filter(|it| it.0 != "manifest") {
                let is_kept = own.join(name).exists() && !is_lost(name);
                let from = if is_kept { &own } else { &donor };
                fs::hard_link(from.join(name), repaired.path().join(name)).unwrap();
                copied += if is_kept { 0 } else { *bytes };
            }
            fs::write(repaired.path().join("manifest"), graft.manifest).unwrap();
            let store = open(repaired.path(), SMALL);
            model.check(&store, &mut random);
            model.check_all(&store);
            (grafts, cheap) = (grafts + 1, cheap + u32::from(copied < whole / 2));
        }
    }
    assert!(grafts > 10 && cheap > 0, "{cheap} of {grafts} grafts copied under half of the store");
}

#[test]
fn a_hollow_store_takes_no_room_and_is_never_taken_for_an_empty_one() {
    let dir = tempfile::tempdir().unwrap();
    let [genesis, store, copy] = ["genesis", "store", "copy"].map(|name| dir.path().join(name));
    let model = Model::import(&genesis, &mut seeded(1));
    Checkpoint::link(&genesis, &store).unwrap();
    Checkpoint::hollow(&genesis).unwrap();
    assert_eq!(file_names(&genesis), ["manifest".into()].into());
    assert!(Checkpoint::link(&genesis, &copy).unwrap().is_hollow);
    let disk = || Disk::cached().unwrap();
    assert!(matches!(Store::open(&copy, disk(), SMALL), Err(Error::Hollow(_))));
    assert!(matches!(Sparse::open(&copy, disk(), 1 << 20), Err(Error::Hollow(_))));
    model.check_all(&open(&store, SMALL));
}

#[test]
fn a_bucket_never_skips_a_run_that_lies_over_one_with_later_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let mut model = Model::import(dir.path(), &mut seeded(1));
    let store = open(dir.path(), Options::default());
    *store.shared().merges_are_manual.lock() = true;
    let oldest = crate::rewrite::Job::new(&store.shared().version().runs, true);
    for block in [1, 2] {
        let new = Value::slot(U256::from(block));
        let write = |it: u64| Write { key: key(16 * it + 8), old: Value::Absent, new: new.clone() };
        let writes = Vec::from_iter((0..100).map(write));
        store.apply(at(block), &writes).unwrap();
        model.entries.extend(writes.into_iter().map(|it| (it.key, it.new)));
        store.flush().unwrap();
    }
    let swap = |runs: &mut Vec<crate::run::Run>| (runs[0].blocks, runs[1].blocks) = (0..=1, 1..=2);
    store.shared().edit(None, swap).unwrap();
    oldest.run(store.shared()).unwrap();
    (0..100).for_each(|seed| model.check_lookups(&store, &mut seeded(seed)));
}

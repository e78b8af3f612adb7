//! An archive's folder that is moved, unmounted or emptied while nodes write to it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_archive::testing::Chain;
use forewarn_archive::{Archive, folder, lack_the_tip, remnant};
use forewarn_types::tagged::Raw;

use crate::heads::gives_all;
use crate::objects::DEADLINE;
use crate::world::{CLUSTER, TIMING, World};

#[test]
fn a_folder_that_is_moved_under_its_writers_is_not_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let [root, away] = ["root", "away"].map(|it| dir.path().join(it));
    fs::create_dir(&root).unwrap();
    let (objects, is_over) = (folder(&root, DEADLINE).unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for nth in (0..1000).take_while(|_| !is_over.load(Relaxed)) {
                let _ = objects.replace(&format!("home/{nth}/object"), "x".into());
            }
        });
        while !writer.is_finished() && !is_over.load(Relaxed) {
            fs::rename(&root, &away).unwrap();
            std::thread::yield_now();
            is_over.store(root.exists() || fs::rename(&away, &root).is_err(), Relaxed);
        }
    });
    assert!(!is_over.into_inner(), "the folder was made again");
}

#[test]
fn an_archive_does_not_write_into_a_folder_that_has_taken_its_place() {
    let dir = tempfile::tempdir().unwrap();
    let [root, away] = ["root", "away"].map(|it| dir.path().join(it));
    fs::create_dir(&root).unwrap();
    let stores = vec![folder(&root, DEADLINE).unwrap()];
    let mut world = World::new(1, 4, (stores, true), Chain::new(1, 3, 10));
    world.run_until(World::is_settled);
    // With the objects that a head's writer reads first, as if it had gone just after those reads.
    fs::rename(&root, &away).unwrap();
    assert!(
        std::process::Command::new("cp").arg("-r").args([&away, &root]).status().unwrap().success()
    );
    world.pin(0, 0);
    assert!(!root.join(CLUSTER).join("heads").exists());
    world.pins = true;
    world.run_until(|it| gives_all(it, 0));
}

#[test]
fn a_head_alone_does_not_give_a_place_the_old_id() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(3, 3, 10));
    world.pins = true;
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    stores[0].shelf().objects.retain(|name, _| name.contains("/heads/"));
    let fresh = Raw([9; 16]);
    assert_eq!(Archive::reach(stores[0].clone(), CLUSTER, fresh).unwrap().id(), fresh);
}

#[test]
fn other_users_can_read_only_the_heads_in_a_folder() {
    let dir = tempfile::tempdir().unwrap();
    let objects = folder(dir.path(), DEADLINE).unwrap();
    let mut world = World::new(1, 4, (vec![objects], true), Chain::new(9, 3, 100));
    world.pins = true;
    world.run_until(|it| {
        it.is_settled() && gives_all(it, 0) && dir.path().join(CLUSTER).join("summaries").exists()
    });
    fs::create_dir(dir.path().join("usual")).unwrap();
    let (home, mode) =
        (dir.path().join(CLUSTER), |it: &Path| it.metadata().unwrap().mode() & 0o007);
    let usual = mode(&dir.path().join("usual"));
    let within =
        |dir: &Path| Vec::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    let folders = Vec::from_iter(within(&home).into_iter().filter(|it| it.is_dir()));
    assert_eq!((mode(&home), folders.len()), (usual, 5));
    for folder in folders {
        assert_eq!(mode(&folder), if folder.ends_with("heads") { usual } else { 0 }, "{folder:?}");
    }
    for head in within(&home.join("heads")).iter().map(|it| fs::read(it).unwrap()) {
        let is_in_it = |part: &[u8]| head.windows(part.len()).any(|it| it == part);
        assert!(!world.chain.blocks.iter().any(|it| is_in_it(&it[it.len() - 32..])));
    }
}

#[test]
fn an_archive_that_has_gone_back_past_the_logs_still_gives_the_blocks_that_it_holds() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(12, 3, 10));
    (world.pins, world.ready_periods) = (true, 4);
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    let snapshot = stores[0].shelf().objects.clone();
    world.ready_periods = 12;
    world.run_until(World::is_settled);
    stores[0].shelf().objects = snapshot;
    for node in 0..5 {
        world.nodes[node].log.first_period = 8;
        world.restart(node);
    }
    world.run_for(3 * TIMING.scrub);
    assert!(world.has(0, 0));
    let (node, state) = (&world.nodes[0], world.state.archives());
    assert!(lack_the_tip(state, &node.archives()).unwrap());
    let find = |is_ours| remnant(state, &node.archives(), 8, |_| Ok(is_ours)).unwrap();
    assert_eq!([false, true].map(find), [None, Some(world.truth[3].0)]);
    node.history.set_remnant(find(true));
    for (number, block) in (1..).zip(&world.chain.blocks) {
        assert_eq!(node.block(number).ok().as_ref(), Some(block).filter(|_| number <= 12));
    }
}

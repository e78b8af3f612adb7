//! A period's objects, and reading blocks from them.

use std::sync::Arc;

use forewarn_archive::testing::{Chain, S3Server, decode};
use forewarn_archive::{Error, Objects, folder};

use crate::objects::DEADLINE;
use crate::world::{CLUSTER, World};

/// The last seal's digest covers every byte of every period. Nodes of two releases must agree on it.
#[test]
fn the_format_is_pinned() {
    let (seal, objects) = Chain::new(3, 10, 100).objects(CLUSTER).pop().unwrap();
    let name = "cluster/periods/0000/002/f2ffe77e8d3bd5f73fde970600de5d9cb8aa7a5bae6e9e3ee1c724b9c7ac1ca9.seal";
    assert!(objects.contains_key(name) && seal.last_block == 30, "{:?}", objects.keys());
    for object in objects.values() {
        (0..object.len()).for_each(|end| decode(&object[8.min(end)..end]));
    }
}

#[test]
fn a_block_takes_five_requests_at_most_and_its_neighbour_one() {
    let (mut world, stores) = World::in_memory(1, 4, (1, true), Chain::new(600, 2, 10));
    world.run_until(World::is_settled);
    for period in 0..600 {
        world.restart(0);
        world.run_until(|it| !matches!(it.nodes[0].block(1200), Err(Error::NotHeld(_))));
        // That has read the newest seal, which is the fifth request.
        let requests = [1, 2].map(|nth| {
            let (before, number) = (stores[0].shelf().requests, 2 * period + nth);
            let block = world.nodes[0].block(number).unwrap();
            assert_eq!(block, world.chain.blocks[number as usize - 1]);
            stores[0].shelf().requests - before
        });
        assert!(requests[0] <= 4 && requests[1] == 1, "{requests:?}");
    }
    assert!([0, 1201].iter().all(|&it| matches!(world.nodes[0].block(it), Err(Error::NotHeld(_)))));
}

#[test]
fn no_changed_byte_gives_a_wrong_block_and_a_second_archive_gives_the_right_one() {
    for places in [1, 2] {
        let (mut world, stores) = World::in_memory(1, 4, (places, true), Chain::new(2, 4, 10));
        world.run_until(World::is_settled);
        let (state, archives) = (world.state.archives(), world.nodes[0].archives());
        let objects = world.truth.iter().flat_map(|it| &it.1);
        let mut failures = 0;
        for (name, sound) in objects.filter(|it| !it.0.ends_with(".index")) {
            for at in 0..sound.len() {
                let mut bytes = sound.to_vec();
                bytes[at] ^= 1;
                stores[0].shelf().objects.insert(name.clone(), bytes.into());
                for (number, block) in (1..).zip(&world.chain.blocks) {
                    match forewarn_archive::History::default().block(state, &archives, number) {
                        Err(Error::Damaged(_)) => failures += 1,
                        read => assert_eq!(read.unwrap(), block),
                    }
                }
            }
            stores[0].shelf().objects.insert(name.clone(), sound.clone());
        }
        assert_eq!(failures > 0, places == 1);
    }
}

fn holds_periods_of_many_objects(place: impl Fn(&str) -> Arc<dyn Objects>) {
    for (name, chain, objects) in
        [("large", Chain::new(2, 20, 1 << 20), 6), ("small", Chain::new(1, 3000, 5), 6)]
    {
        let mut world = World::new(1, 4, (vec![place(name)], true), chain);
        assert_eq!(world.truth[0].1.len(), objects);
        world.run_until(World::is_settled);
        let mut names = world.truth[0].1.keys();
        world.stores[0].replace(names.next().unwrap(), "rot".into()).unwrap();
        names.for_each(|name| world.stores[0].delete(name).unwrap());
        world.run_until(|it| it.safe_periods() == 0);
        world.run_until(World::is_settled);
        assert!(world.has(0, 0) && crate::checkpoints::has_the_state(&world, 0));
        let blocks = &world.chain.blocks;
        for (number, block) in (1..).zip(blocks).step_by(blocks.len() / 40) {
            assert_eq!(world.nodes[0].block(number).unwrap(), block);
        }
    }
}

#[test]
fn a_folder_is_filled_repaired_and_read() {
    let dir = tempfile::tempdir().unwrap();
    holds_periods_of_many_objects(|name| {
        std::fs::create_dir(dir.path().join(name)).unwrap();
        folder(&dir.path().join(name), DEADLINE).unwrap()
    });
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_is_filled_repaired_and_read() {
    let server = S3Server::start();
    holds_periods_of_many_objects(|name| server.objects(name, DEADLINE));
}

//! Checkpoints of the state.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use forewarn_archive::Checkpoint;
use forewarn_archive::testing::{Chain, Memory};
use forewarn_cluster::archives::Checkpoints;
use forewarn_types::alarm::Code;

use crate::world::{TIMING, World};

/// Whether the newest checkpoint there reads as the state at the head.
pub fn has_the_state(world: &World, place: usize) -> bool {
    let mut entries = Vec::new();
    let mut read = || {
        let archive = world.nodes[0].archives().into_iter().nth(place)?;
        let id = world.state.archives().get(&archive.id())?.checkpoints.newest?;
        Checkpoint::read(&archive, id, &|_| Ok(()), |key, value| entries.push((key, value))).ok()
    };
    read().is_some() && world.chain.state(world.head()).eq(entries)
}

fn start() -> (World, Arc<Memory>) {
    let (mut world, mut stores) = World::in_memory(1, 5, (1, true), Chain::new(60, 2, 10));
    (world.ready_periods, world.pins) = (1, true);
    (world, stores.remove(0))
}

fn kept(world: &World) -> Checkpoints {
    world.state.archives().iter().map(|it| it.1.checkpoints.clone()).next().unwrap_or_default()
}

/// How many checkpoints have any object there.
fn stored(store: &Memory) -> usize {
    BTreeSet::from_iter(
        store
            .shelf()
            .objects
            .keys()
            .filter(|it| it.contains("/checkpoints/"))
            .filter_map(|it| Some(it.split_once('-')?.0)),
    )
    .len()
}

#[test]
fn one_is_made_for_every_eight_periods_and_three_at_most_are_stored() {
    let ((mut world, store), mut blocks) = (start(), BTreeSet::new());
    for periods in 1..=57 {
        world.ready_periods = periods;
        world.run_for(TIMING.patience);
        blocks.insert(kept(&world).newest.unwrap().block);
        assert_eq!(stored(&store), blocks.len().min(3));
        let archive = &world.nodes[0].archives()[0];
        let read = |id| Checkpoint::read(archive, id, &|_| Ok(()), |_, _| ()).is_ok();
        assert!(kept(&world).older.is_none_or(read));
    }
    assert!(blocks.into_iter().eq((2..=114).step_by(16)) && has_the_state(&world, 0));
}

#[test]
fn none_counts_before_its_block_is_checked_or_with_a_part_missing() {
    let (mut world, store) = start();
    world.unchecked = 1;
    world.run_for(TIMING.checkpoint);
    let Checkpoints { newest: None, offer: Some((offer, _)), .. } = kept(&world) else {
        panic!("{:?}", kept(&world));
    };
    store.shelf().objects.retain(|name, _| !name.ends_with(".state"));
    world.unchecked = 0;
    world.run_until(|it| kept(it).newest.is_some());
    assert!(kept(&world).newest != Some(offer) && has_the_state(&world, 0));
    assert_eq!(stored(&store), 1);
}

#[test]
fn none_counts_unless_two_nodes_agree_and_those_that_fail_do_not_pile_up() {
    let (mut world, store) = start();
    world.run_until(|it| kept(it).newest.is_some());
    let first = kept(&world).newest;
    for (bytes, node) in (11..).zip(&mut world.nodes) {
        node.log.chain = Rc::new(Chain::new(1, 2, bytes));
    }
    world.run_for(3 * TIMING.checkpoint);
    assert!(kept(&world).newest == first && stored(&store) <= 2);
    assert!(world.alarms().contains(&Code::ArchiveBehind));
}

#[test]
fn none_counts_with_its_tail_missing() {
    let (mut world, store) = start();
    (world.ready_periods, world.unchecked) = (30, 1);
    world.run_until(|it| kept(it).offer.is_some());
    let (offer, count) = (kept(&world).offer.unwrap().0, store.shelf().objects.len());
    store.shelf().objects.retain(|name, _| !name.ends_with(".tail"));
    assert!(store.shelf().objects.len() < count);
    world.unchecked = 0;
    world.run_until(|it| kept(it).newest.is_some());
    assert_ne!(kept(&world).newest, Some(offer));
}

#[test]
fn the_older_one_moves_on_though_the_archive_always_lags_by_more_than_eight_periods() {
    let (mut world, _) = World::in_memory(1, 5, (1, true), Chain::new(120, 2, 10));
    let stored = |it: &World| it.state.archives().iter().map(|it| it.1.periods()).max();
    world.stop_scrub();
    world.run_until(|it| {
        it.ready_periods = stored(it).unwrap_or(0) + 12;
        it.ready_periods > 100
    });
    // It bounds what may be thinned.
    assert!(kept(&world).older.unwrap().block > 2 * 60, "{:?}", kept(&world));
}

#[test]
fn the_older_one_of_a_quiet_chain_is_read_though_new_ones_come_more_often_than_reviews() {
    let (mut world, store) = start();
    world.slow_scrub();
    world.run_until(|it| kept(it).newest.is_some());
    // The chain goes on a little, and fills no period.
    world.unsealed = 1;
    world.run_for(2 * TIMING.checkpoint);
    let older = kept(&world).older.unwrap();
    world.run_for(2 * TIMING.checkpoint);
    assert_eq!(kept(&world).older, Some(older));
    let is_its_state =
        |it: &str| it.contains(&format!("/{}-", older.step)) && it.ends_with(".state");
    store.shelf().objects.retain(|name, _| !is_its_state(name));
    world.run_for(9 * TIMING.checkpoint);
    assert_ne!(kept(&world).older, Some(older), "its damage is never found");
}

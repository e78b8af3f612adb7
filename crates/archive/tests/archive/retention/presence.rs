//! Archives that keep their id and lose objects, with no scrub and no read to find that.

use std::sync::Arc;

use forewarn_archive::testing::{Chain, Memory, Mishap};
use forewarn_archive::{Checkpoint, sees_safe};

use crate::world::{TIMING, World};

const PERIODS: u64 = 100;
const BLOCKS: u64 = 4;

fn filled(stores: usize, periods: u64) -> (World, Vec<Arc<Memory>>) {
    let chain = Chain::new(PERIODS, BLOCKS, 10);
    let (mut world, stores) = World::in_memory(1, 5, (stores, stores == 1), chain);
    world.stop_scrub();
    (world.pins, world.ready_periods) = (true, periods);
    world.run_until(World::is_settled);
    world.run_for(10 * TIMING.patience);
    (world, stores)
}

/// After one look, whenever there is no alarm, the store has every period.
#[track_caller]
fn is_mended_under_an_alarm(world: &mut World, store: usize) {
    world.run_for(TIMING.look);
    world.run_until(|it| it.alarms().is_empty());
    let absent = Vec::from_iter((0..world.ready_periods).filter(|it| !world.has(store, *it)));
    assert_eq!(absent, [0; 0]);
}

#[test]
fn an_archive_that_is_emptied_at_any_pace_is_filled_again() {
    for (objects, pause_ms) in [(40, 100), (4, 100), (4, 1000)] {
        let (mut world, stores) = filled(2, PERIODS);
        world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
        let names = Vec::from_iter(stores[0].shelf().objects.keys().cloned());
        // The marker, which the nodes make again from a head.
        stores[0].shelf().objects.remove(&names[0]);
        world.run_for(2 * TIMING.look);
        for some in names[1..].chunks(objects) {
            stores[0].shelf().objects.retain(|name, _| !some.contains(name));
            world.run_for(pause_ms);
        }
        is_mended_under_an_alarm(&mut world, 0);
        world.run_until(|it| {
            let archive = &it.nodes[0].archives()[0];
            let newest = it.state.archives().get(&archive.id()).unwrap().checkpoints.newest;
            newest.is_some_and(|id| Checkpoint::open(archive, id).is_ok())
        });
    }
}

#[test]
fn an_archive_that_goes_back_to_a_snapshot_gets_its_end_again() {
    let (mut world, stores) = filled(1, PERIODS - 6);
    let snapshot = stores[0].shelf().objects.clone();
    world.ready_periods = PERIODS;
    world.run_until(World::is_settled);
    stores[0].shelf().objects = snapshot;
    is_mended_under_an_alarm(&mut world, 0);
}

#[test]
fn a_copy_that_takes_an_archives_place_node_by_node_gets_every_period() {
    let (mut world, stores) = filled(1, PERIODS - 24);
    let objects = stores[0].shelf().objects.clone();
    world.ready_periods = PERIODS;
    world.run_until(World::is_settled);
    world.unmount(0, 0).shelf().objects = objects;
    for node in 0..5 {
        world.nodes[node].places[0].store = 1;
        world.restart(node);
        world.run_for(TIMING.patience);
    }
    is_mended_under_an_alarm(&mut world, 1);
}

#[test]
fn one_object_that_is_lost_in_the_middle_is_found() {
    let (mut world, stores) = filled(1, PERIODS);
    let is_lost = |name: &str| world.truth[41].1.contains_key(name) && name.ends_with(".index");
    stores[0].shelf().objects.retain(|name, _| !is_lost(name));
    world.run_for(4 * TIMING.look);
    is_mended_under_an_alarm(&mut world, 0);
}

#[test]
fn blocks_are_dropped_only_if_they_are_seen_in_enough_archives() {
    let (world, stores) = filled(2, PERIODS);
    let archives = world.nodes[0].archives();
    let look = |archives: &[_], blocks| {
        let mut doubts = Vec::new();
        (sees_safe(&world.state, archives, blocks, |_, period| doubts.push(period)), doubts)
    };
    assert_eq!(look(&archives, 1..=PERIODS * BLOCKS), (true, vec![]));
    assert!(!look(&archives, 1..=PERIODS * BLOCKS + 1).0);
    assert!(!look(&[archives[0].clone(), archives[0].clone()], 1..=9).0);
    let is_lost = |name: &str| world.truth[7].1.contains_key(name) && name.ends_with(".blocks");
    stores[1].shelf().objects.retain(|name, _| !is_lost(name));
    assert_eq!(look(&archives, 1..=7 * BLOCKS), (true, vec![]));
    assert_eq!(look(&archives, 1..=7 * BLOCKS + 1), (false, vec![7]));
    assert_eq!(look(&archives, 8 * BLOCKS..=9 * BLOCKS), (false, vec![7]));
    assert_eq!(look(&archives, 8 * BLOCKS + 1..=9 * BLOCKS), (true, vec![]));
    stores[0].shelf().mishap = Some(Box::new(|_, _, _| Some(Mishap::Refused)));
    assert_eq!(look(&archives, 1..=9), (false, vec![]));
}

#[test]
fn a_volume_that_a_command_asks_about_passes_only_once_it_has_every_object_again() {
    let (mut world, stores) = World::with_volumes(1, 4, Chain::new(PERIODS, BLOCKS, 10));
    world.stop_scrub();
    world.run_until(|it| {
        (0..4).all(|node| it.has(node, PERIODS - 1) && it.see(node, 0) == Ok(Some(0)))
    });
    for (token, period) in [(1, 41), (2, 7), (3, 80)] {
        world.run_for(2 * TIMING.patience);
        let lost = world.truth[period as usize].1.keys().find(|it| it.ends_with(".index")).unwrap();
        stores[0].shelf().objects.remove(lost);
        world.run_until(|it| it.see(0, token) == Ok(Some(0)));
        assert!(world.has(0, period));
    }
}

#[test]
fn a_new_archive_has_an_alarm_until_it_has_all_that_the_nodes_have_dropped() {
    let (mut world, stores) = filled(2, PERIODS);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
    stores[0].shelf().objects.clear();
    is_mended_under_an_alarm(&mut world, 0);
}

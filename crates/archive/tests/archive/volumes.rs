//! Nodes that each have an archive of their own.

use std::sync::Arc;

use forewarn_archive::testing::{Chain, Memory};
use forewarn_archive::{Archive, Visit};
use forewarn_cluster::archives::{Archives, Cover, Finding, Job, Keeping, Task};
use forewarn_types::alarm::Code;
use forewarn_types::tagged::Raw;
use rand::RngExt;

use crate::storms::harm;
use crate::world::{CLUSTER, TICK_MS, TIMING, World};

const PERIODS: u64 = 16;

fn cover(world: &World, node: usize) -> Cover {
    world.state.archives().cover(world.state.nodes(), world.nodes[node].id, Some(Keeping::Own), 0)
}

fn is_whole(world: &mut World) -> bool {
    let has_all =
        |at| cover(world, at).safe == world.head() && (0..PERIODS).all(|it| world.has(at, it));
    (0..world.nodes.len()).all(has_all) && world.alarms().is_empty()
}

/// Two volumes of five are harmed at will, and a third fails but loses nothing.
fn storm(seed: u64) {
    println!("seed {seed}");
    let (mut world, stores) = World::with_volumes(seed, 5, Chain::new(PERIODS, 3, 20));
    (world.is_lossy, world.ready_periods, world.pins) = (true, 0, seed.is_multiple_of(2));
    let heal = |world: &mut World| {
        world.nodes.iter_mut().for_each(|it| it.is_paused = false);
        for mut shelf in stores.iter().map(|it| it.shelf()) {
            (shelf.is_away, shelf.is_full, shelf.drops_writes) = (false, false, false);
        }
        world.latency_ms.fill(TICK_MS);
    };
    for round in 0..PERIODS * 8 {
        world.ready_periods = round / 8 + 1;
        let node = world.rng.random_range(0..5);
        match world.rng.random_range(0..14) {
            0 | 1 => world.restart(node),
            2 => world.nodes[node].is_paused = true,
            3 => stores[node % 3].shelf().is_away = true,
            4 => stores[node % 3].shelf().is_full = true,
            5 => stores[node % 3].shelf().drops_writes = true,
            6 => world.latency_ms[node] = 3 * TIMING.patience,
            7..10 => harm(&mut world, &stores[node % 2]),
            _ => heal(&mut world),
        }
        let calm_ms = world.rng.random_range(0..TIMING.patience);
        world.run_for(calm_ms);
        for (at, store) in stores.iter().enumerate() {
            let safe = world.truth.partition_point(|it| it.0.last_block <= cover(&world, at).safe);
            let names = || world.truth[..safe].iter().flat_map(|it| it.1.keys());
            assert!(at < 2 || names().all(|it| store.shelf().objects.contains_key(it)));
            let log = &mut world.nodes[at].log;
            log.first_period = log.first_period.max(safe as u64);
        }
        assert_eq!(world.safe_periods(), 0, "volumes have passed for shared archives");
    }
    heal(&mut world);
    world.run_until(is_whole);
}

#[test]
fn a_node_drops_only_what_its_own_volume_holds_and_volumes_repair_each_other() {
    (0..30).for_each(storm);
}

fn can_be_restored(world: &World, store: usize) -> bool {
    let archive = world.nodes[store].archives().pop();
    archive
        .and_then(|it| world.state.archives().get(&it.id()))
        .is_some_and(|it| it.has_checkpoint())
}

#[test]
fn a_node_drops_nothing_until_its_volume_can_be_restored() {
    let (mut world, _) = World::with_volumes(1, 4, Chain::new(60, 3, 20));
    world.run_until(|it| {
        assert!((0..4).all(|at| cover(it, at).safe == 0 || can_be_restored(it, at)));
        (0..4).all(|at| cover(it, at).safe == it.head())
    });
}

/// An operator who replaces the volumes in turn waits for the alarms, and `remove-node` for [`World::see`].
#[test]
fn a_volume_that_is_filled_again_counts_only_once_it_can_be_restored() {
    let (mut world, stores) = World::with_volumes(1, 4, Chain::new(PERIODS, 3, 20));
    world.run_until(is_whole);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
    // Its checkpoint cannot be confirmed meanwhile.
    world.unchecked = 1;
    stores[0].shelf().objects.clear();
    world.run_until(|it| !can_be_restored(it, 0));
    world.run_until(|it| cover(it, 0).held == it.head());
    world.run_for(TIMING.patience);
    assert!(!can_be_restored(&world, 0) && world.alarms().contains(&Code::ArchiveBehind));
    assert!(world.see(0, 1).unwrap_err().contains("no checkpoint"));
    world.unchecked = 0;
    world.run_until(is_whole);
    assert!(can_be_restored(&world, 0) && world.see(0, 1).is_ok());
}

#[test]
fn a_copy_of_another_nodes_volume_lets_neither_drop_anything() {
    let (mut world, stores) = World::with_volumes(1, 4, Chain::new(PERIODS, 3, 20));
    world.run_until(is_whole);
    let copy = stores[0].shelf().objects.clone();
    stores[1..3].iter().for_each(|it| it.shelf().objects = copy.clone());
    world.run_until(|it| it.alarms().contains(&Code::ArchiveUnshared));
    assert_eq!([cover(&world, 0).safe, cover(&world, 1).safe, world.safe_periods()], [0; 3]);
    stores[1..3].iter().for_each(|it| it.shelf().objects.clear());
    world.run_until(is_whole);
}

#[test]
fn damage_that_a_read_meets_is_repaired_long_before_the_scrub_comes_by() {
    let chain = || Chain::new(PERIODS, 3, 20);
    for (mut world, stores) in
        [World::with_volumes(1, 4, chain()), World::in_memory(1, 4, (1, true), chain())]
    {
        world.run_until(|it| it.has(0, PERIODS - 1));
        let (seal, objects) = world.truth[9].clone();
        stores[0]
            .shelf()
            .objects
            .remove(objects.keys().find(|it| it.ends_with(".blocks")).unwrap());
        world.nodes[0].block(seal.last_block).unwrap_err();
        world.run_for(TIMING.patience);
        assert!(world.has(0, 9) && world.now_ms < TIMING.scrub);
        world.run_until(|it| it.alarms().is_empty());
    }
}

#[test]
fn a_new_volume_takes_the_seals_that_most_others_have() {
    let chain = Chain::new(PERIODS, 3, 20);
    let (mut spoilt, truth) = (chain.clone(), chain.objects(CLUSTER));
    spoilt.spoil_index(0);
    let (mut state, mut archives) = (Archives::default(), Vec::new());
    for (id, periods) in (0..).zip([&[][..], &spoilt.objects(CLUSTER), &truth[..9], &truth[..10]]) {
        let store = Arc::<Memory>::default();
        store.shelf().objects.extend(periods.iter().flat_map(|it| it.1.clone()));
        archives.push(Archive::reach(store, CLUSTER, Raw([id; 16])).unwrap());
        state = state.with(Raw([id; 16]), periods.last().map(|it| it.0));
    }
    let job = Job { archive: archives[0].id(), task: Task::Add, period: 0, step: 0 };
    let (state, archives, source) = (&state, &archives[..], &Chain::default());
    let (finding, _) = Visit { job, state, archives, source, pace: &|_| Ok(()) }.run().unwrap();
    assert_eq!(finding, Finding::Written(truth[0].0));
}

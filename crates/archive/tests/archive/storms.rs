//! Every fault at once, by seed. `FOREWARN_ARCHIVE_SEEDS=A..B` runs others.

use std::rc::Rc;
use std::sync::Arc;

use forewarn_archive::testing::{Chain, Memory};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::checkpoints::has_the_state;
use crate::world::{TICK_MS, TIMING, World};

const PERIODS: u64 = 24;

fn storm(seed: u64, pins: bool) {
    println!("seed {seed}");
    let (nodes, places) = ([4, 5, 9][seed as usize % 3], 1 + seed as usize / 3 % 3);
    let chain = Chain::new(PERIODS, 3, 20);
    let (mut world, stores) = World::in_memory(seed, nodes, (places, places == 1), chain);
    // Then the nodes drop what is safe, and only the first archive is ever harmed.
    let trims = places > 1 && world.rng.random_bool(0.5);
    let wrong = world.rng.random_range(0..world.nodes.len());
    world.nodes[wrong].log.chain = Rc::new(Chain::new(PERIODS, 3, 21));
    (world.is_lossy, world.ready_periods, world.pins) = (true, 0, pins);
    for round in 0..PERIODS * 8 {
        world.ready_periods = round / 8 + 1;
        strike(&mut world, &stores, trims);
        let calm_ms = world.rng.random_range(0..TIMING.patience);
        world.run_for(calm_ms);
        let safe = if trims { world.safe_periods() } else { 0 };
        for node in &mut world.nodes {
            node.log.first_period = node.log.first_period.max(safe);
            let at = world.rng.random_range(0..world.chain.blocks.len());
            assert!(node.block(at as u64 + 1).ok().is_none_or(|it| it == world.chain.blocks[at]));
        }
    }

    heal(&mut world, &stores);
    (world.is_lossy, world.nodes[wrong].log.chain) = (false, world.chain.clone());
    let has_all = |it: &World| (0..places).all(|store| (0..PERIODS).all(|at| it.has(store, at)));
    world.run_until(|it| {
        it.is_settled() && has_all(it) && (0..places).all(|place| has_the_state(it, place))
    });
    assert_eq!(world.safe_periods(), PERIODS);
    for (number, block) in (1..).zip(&world.chain.blocks) {
        assert_eq!(world.nodes[0].block(number).unwrap(), block);
    }
    if pins {
        world.run_until(|it| (0..places).all(|store| crate::heads::gives_all(it, store)));
    }
}

fn heal(world: &mut World, stores: &[Arc<Memory>]) {
    for node in &mut world.nodes {
        node.is_paused = false;
        node.places.iter_mut().enumerate().for_each(|(store, place)| place.store = store);
    }
    for mut shelf in stores.iter().map(|it| it.shelf()) {
        (shelf.is_away, shelf.is_full, shelf.drops_writes) = (false, false, false);
        shelf.fails_at = 0;
    }
    world.latency_ms.fill(TICK_MS);
    world.leader = world.nodes.iter().map(|it| it.id).choose(&mut world.rng);
}

fn strike(world: &mut World, stores: &[Arc<Memory>], trims: bool) {
    let node = world.rng.random_range(0..world.nodes.len());
    let place = world.rng.random_range(0..stores.len());
    match world.rng.random_range(0..20) {
        0 | 1 => world.restart(node),
        2 | 3 => world.nodes[node].is_paused = true,
        4 => world.leader = None,
        5 => _ = world.unmount(node, place),
        6 => stores[place].shelf().is_away = true,
        7 => stores[place].shelf().is_full = true,
        8 => stores[place].shelf().drops_writes = true,
        9 => world.latency_ms[place] = 3 * TIMING.patience,
        10 => {
            let mut shelf = stores[place].shelf();
            shelf.fails_at = shelf.requests + world.rng.random_range(1..30);
        }
        11 => {
            world.nodes[node].id = world.nodes.iter().map(|it| it.id).max().unwrap() + 1;
            world.restart(node);
            world.log_members(0);
        }
        12..15 => harm(world, &stores[if trims { 0 } else { place }]),
        _ => heal(world, stores),
    }
}

pub fn harm(World { rng, .. }: &mut World, store: &Memory) {
    let objects = &mut store.shelf().objects;
    let Some(name) = objects.keys().choose(rng).cloned() else { return };
    let mut bytes = objects[&name].to_vec();
    let at = rng.random_range(0..bytes.len().max(1));
    match rng.random_range(0..12) {
        0 => return objects.clear(),
        // As from an old snapshot.
        1 => return drop(objects.split_off(&name)),
        2..5 => return drop(objects.remove(&name)),
        5..8 => bytes.truncate(at),
        _ => bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= 4),
    }
    objects.insert(name, bytes.into());
}

#[test]
fn nothing_wrong_is_recorded_or_read_and_every_archive_ends_whole() {
    let seeds = std::env::var("FOREWARN_ARCHIVE_SEEDS").unwrap_or("0..90".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    (first.parse().unwrap()..end.parse().unwrap())
        .for_each(|seed| [false, true].into_iter().for_each(|pins| storm(seed, pins)));
}

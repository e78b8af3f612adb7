//! Nodes are emptied in turn, or left behind, and crash between any two calls while their bases move.
//!
//! No disk is damaged, so no log may ever look so. In the end each holds all that no archive does.

use forewarn_disk::simulated::Snapshot;
use forewarn_types::NodeId;
use rand::RngExt;

use super::{Report, SETTLE_MS_MAX, Storm};
use crate::checkers::Violation;
use crate::disk::{Files, STORE};
use crate::network::Weather;
use crate::payments::Load;
use crate::world::{Crash, Setup, World};

pub fn run_with_crashes(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, |setup| {
        (setup.members, setup.spares, setup.load) = (setup.members.min(5), 0, Load::LIGHT);
        (setup.block_gap_ms_max, setup.segment_bytes) = (100, 2_000);
        (setup.has_bases, setup.has_archive, setup.copy_ms_max) = (true, seed.is_multiple_of(2), 0);
        adjust(setup);
    });
    let world = &mut storm.world;
    world.weather = Weather::CALM;
    world.ids().for_each(|id| world.start(id));
    world.settle(SETTLE_MS_MAX)?;
    for id in world.ids() {
        match world.rng.random_range(0..5) {
            0 | 1 => world.isolate(id),
            2 => world.crash(id, Crash::PowerLoss),
            _ => world.swap_disk(id, &Snapshot::default()),
        }
        let away_ms = world.rng.random_range(0..4_000);
        world.run_for(away_ms)?;
        if world.is_up(id) && world.setup.has_archive {
            // Until the others have dropped what it needs next, if they ever do.
            let end = world.backup(id).shape().last().index;
            let has_passed = |it: &World, other: NodeId| {
                let process = it.nodes[usize::from(other)].process.as_ref();
                other == id || process.is_some_and(|it| it.reader.base().index > end)
            };
            world.run_until(away_ms, |it| it.ids().all(|other| has_passed(it, other)))?;
        }
        world.heal();
        // A start would copy that without being asked.
        if world.is_up(id) && away_ms % 2 == 0 {
            world.settle(SETTLE_MS_MAX)?;
        }
        for _ in 0..world.rng.random_range(0..6) {
            world.start(id);
            let memory = world.nodes[usize::from(id)].disk.memory.clone();
            memory.kill_after(world.rng.random_range(0..80));
            world.run_until(SETTLE_MS_MAX, |_| memory.is_dead())?;
            let how = [Crash::Kill, Crash::PowerLoss][world.rng.random_range(0..2)];
            let had_caught_up = world.is_recovered(id);
            world.crash(id, how);
            world.check_base(id, had_caught_up)?;
        }
        world.start(id);
        world.settle(SETTLE_MS_MAX)?;
        world.scrub(SETTLE_MS_MAX)?;
    }
    Ok(storm.report())
}

/// A forced start keeps two members of five that have been away, and one whose disk may lack anything.
pub fn run_left_behind(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, |setup| {
        (setup.members, setup.spares, setup.load) = (5, 0, Load::LIGHT);
        (setup.block_gap_ms_max, setup.segment_bytes) = (40, 2_000 << (seed % 4));
        (setup.has_bases, setup.has_archive, setup.copy_ms_max) = (true, true, 0);
        adjust(setup);
    });
    let world = &mut storm.world;
    world.weather = Weather::CALM;
    world.ids().for_each(|id| world.start(id));
    for away in [0, 1] {
        world.settle(SETTLE_MS_MAX)?;
        world.crash(away, Crash::PowerLoss);
        let for_ms = world.rng.random_range(0..3_000);
        world.run_for(for_ms)?;
    }
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    world.run_for(SETTLE_MS_MAX)?;
    match world.rng.random_range(0..3) {
        0 => world.swap_disk(2, &Snapshot::default()),
        1 => world.swap_disk(2, &Files::without(world.files(2), STORE.as_ref())),
        _ => world.damage(2, world.archived().index),
    }
    world.force_without(&[3, 4]);
    for id in 0..3 {
        world.start(id);
        let for_ms = world.rng.random_range(0..100);
        world.run_for(for_ms)?;
        world.restart(id, Crash::PowerLoss);
    }
    // Peers are tried again between the archive's failures.
    world.settle(world.setup.consensus.forced_patience_ms + 4 * SETTLE_MS_MAX)?;
    Ok(storm.report())
}

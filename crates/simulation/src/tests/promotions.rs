//! Forced starts that put replicas in the places of the lost. A spare with a copy of a committed log stands for one.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::checkers::Checked;
use crate::world::{Crash, Setup, World};

/// Any of the members are lost, and any node has the best log. One that is left crashes during the start.
#[test]
fn a_forced_start_keeps_what_any_promoted_node_holds_and_dismisses_the_lost() -> Checked {
    for seed in 0..100 {
        let mut world = World::new(Setup { members: 5, spares: 4, ..Setup::nine(seed) });
        (0..5).for_each(|id| world.start(id));
        world.settle(2_000)?;
        let (mut members, mut replicas) = ([0, 1, 2, 3, 4], [5, 6, 7, 8]);
        members.shuffle(&mut world.rng);
        replicas.shuffle(&mut world.rng);
        let (kept, lost) = members.split_at(world.rng.random_range(0..5));
        for (nth, replica) in replicas.into_iter().enumerate() {
            world.run_for(100)?;
            let mut image = world.backup(world.leader().expect("it has a majority"));
            image.log.truncate(world.committed() as usize);
            world.restore(replica, image);
            if nth == 1 {
                kept.iter().take(seed as usize % 3).for_each(|&id| world.crash(id, Crash::Kill));
                world.settle(5_000)?;
            }
        }
        world.run_for(seed % 2 * 100)?;
        (0..5).for_each(|id| world.crash(id, Crash::PowerLoss));
        world.promoted = replicas.into();
        world.force_without(lost);
        let (mut left, force) = ([kept, &replicas].concat(), world.force.clone());
        left.iter().for_each(|&id| world.start(id));

        let terms = world.history.terms_led();
        world.run_until(10_000, |it| it.history.terms_led() > terms)?;
        let (delay_ms, victim) =
            (world.rng.random_range(0..12), *left.choose(&mut world.rng).unwrap());
        world.run_for(delay_ms)?;
        let victims = if seed % 4 == 0 { left.clone() } else { vec![victim] };
        victims.iter().for_each(|&id| world.crash(id, Crash::PowerLoss));
        victims.iter().for_each(|&id| world.start(id));
        // The operator runs the command again.
        world.force = force;
        world.run_until(20_000, |it| it.leader().is_some() && it.history.members.contains(5))?;
        world.settle(10_000)?;
        world.run_for(500)?;
        let mut now = Vec::from_iter(world.history.members.ids());
        [&mut now, &mut left].into_iter().for_each(|it| it.sort());
        assert_eq!(now, left, "seed {seed}");

        // No later start needs the lost, or an order.
        world.force = None;
        left.iter().for_each(|&id| world.crash(id, Crash::PowerLoss));
        left.iter().for_each(|&id| world.start(id));
        world.settle(10_000)?;
    }
    Ok(())
}

//! Cold starts beside disks that are old, damaged, full or empty.

use super::*;

#[test]
fn three_old_disks_wait_for_two_late_nodes() {
    needs_its_rule(Bug::MusterWithoutLateNodes, 9, |world| {
        relapse(world, &[0, 1, 2], 7, |world| {
            (3..7).for_each(|id| world.isolate(id));
            Ok(())
        })
    });
}

#[test]
fn nine_logs_that_are_damaged_in_different_places_repair_each_other() {
    needs_its_rule(Bug::VoteWithCutLog, 9, |world| {
        world.run_for(1_000)?;
        world.ids().for_each(|id| world.damage(id, 1 + 3 * u64::from(id)));
        Ok(())
    });
}

#[test]
fn one_damaged_log_is_waited_for_when_its_four_fellow_holders_are_old() {
    needs_its_rule(Bug::VoteWithCutLog, 9, |world| {
        let index = world.committed() + 10;
        relapse(world, &[0, 1, 2, 3], 0, |world| {
            (5..9).for_each(|id| world.isolate(id));
            Ok(())
        })?;
        let whole = world.backup(4);
        world.damage(4, index);
        world.ids().for_each(|id| world.start(id));
        world.run_for(5_000)?;
        assert!(world.lacks_a_last_copy() && world.leader().is_none());
        world.restore(4, whole);
        Ok(())
    });
}

#[test]
fn a_cold_start_does_not_wait_for_entries_that_a_full_disk_never_stored() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.ids().for_each(|id| world.stall_disk(id, 60_000, true));
    world.run_for(2_000)?;
    (0..5).for_each(|id| world.restore(id, world.backup(id)));
    let newest = world.ids().map(|id| world.backup(id).shape().last()).max();
    assert!(Some(world.status(8).expect("it runs").last) > newest);
    (0..5).for_each(|id| world.start(id));
    assert!(world.run_until(5_000, |world| world.leader().is_some())?.is_some());
    world.run_for(60_000)?;
    world.settle(5_000).map(drop)
}

#[test]
fn a_cold_start_does_not_wait_for_disks_that_store_nothing() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[], 0, |_| Ok(()))?;
    // All logs are equal, so the first to stand is among the four.
    let disk = world.backup(0);
    world.ids().for_each(|id| world.restore(id, disk.clone()));
    world.ids().for_each(|id| world.history.flushed(id, &disk.log));
    world.ids().for_each(|id| world.start(id));
    (0..4).for_each(|id| world.stall_disk(id, 60_000, id % 2 == 1));
    let committed = world.committed();
    world.run_until(10_000, |world| world.committed() > committed + 5)?.expect("it goes on");
    Ok(())
}

#[test]
fn a_cold_start_takes_the_newest_entries_from_a_disk_that_stores_nothing() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[1, 2, 3, 4], 0, |world| {
        (5..9).for_each(|id| world.isolate(id));
        Ok(())
    })?;
    world.ids().for_each(|id| world.start(id));
    world.stall_disk(0, 60_000, true);
    let committed = world.committed();
    world.run_until(20_000, |world| world.committed() > committed + 5)?.expect("it goes on");
    Ok(())
}

/// All five holders go back, and only one of them keeps its note.
#[test]
fn one_note_stops_a_majority_of_old_disks() {
    needs_its_rule(Bug::MusterPastRememberedEntry, 9, |world| {
        world.setup.remembers = true;
        let old: Vec<_> = (0..5).map(|id| world.backup(id)).collect();
        relapse(world, &[], 0, |world| {
            (5..9).for_each(|id| world.isolate(id));
            Ok(())
        })?;
        let newest = world.backup(0);
        (0..).zip(old).for_each(|(id, image)| world.restore(id, image));
        (0..4).for_each(|id| world.nodes[id].note = Default::default());
        world.ids().for_each(|id| world.start(id));
        world.run_for(60_000)?;
        let waiting = world.status(8).expect("it runs").waiting;
        assert!(matches!(waiting, Some(Wait::Forgotten { node: 4, .. })), "{waiting:?}");
        world.restore(0, newest);
        Ok(())
    });
}

#[test]
fn a_cold_start_does_not_wait_while_four_empty_disks_copy_the_chain() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[], 0, |world| {
        (5..9).for_each(|id| world.isolate(id));
        Ok(())
    })?;
    (0..4).for_each(|id| world.restore(id, Image::default()));
    world.setup.copy_ms_max = u64::from(u32::MAX);
    world.ids().for_each(|id| world.start(id));
    let committed = world.committed();
    world.run_until(1_000, |world| world.committed() > committed + 5)?.expect("it goes on");
    let copying = world.ids().filter(|&id| world.is_starting(id)).count();
    assert_eq!((world.leader(), copying), (Some(4), 4));
    Ok(())
}

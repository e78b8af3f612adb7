//! Folders that have never run must not pass for sound disks.

use super::*;

#[test]
fn first_folders_that_are_deployed_again_do_not_outvote_empty_disks() -> Checked {
    let mut world = World::new(Setup::nine(0));
    let first = world.backup(0);
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.run_for(500)?;
    world.restore(0, first.clone());
    (1..9).for_each(|id| world.restore(id, Image { copied: true, ..first.clone() }));
    world.ids().for_each(|id| world.start(id));
    world.run_for(5_000)?;
    assert!(matches!(world.status(0).expect("it runs").waiting, Some(Wait::EmptyDisks(_))));
    Ok(())
}

/// The three that went on without the first leader are deployed afresh, and it then wakes.
#[test]
fn unused_disks_do_not_pass_for_sound_once_a_late_message_has_given_them_a_term() -> Checked {
    let mut world = World::new(Setup { members: 5, ..Setup::nine(0) });
    let unused = world.backup(2);
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.isolate(0);
    world.pause(0, 6_000);
    world.crash(1, Crash::PowerLoss);
    world.run_for(3_000)?;
    assert!(world.leader() > Some(1));
    (2..5).for_each(|id| world.restore(id, unused.clone()));
    world.run_for(2_000)?;
    world.heal();
    (2..5).for_each(|id| world.start(id));
    world.run_for(2_000)?;
    assert!((2..5).all(|id| world.backup(id).term > 0));
    for _ in 0..2 {
        world.ids().for_each(|id| world.start(id));
        world.run_for(5_000)?;
        assert_eq!(
            world.status(0).expect("it runs").waiting,
            Some(Wait::EmptyDisks(vec![2, 3, 4]))
        );
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    }
    Ok(())
}

/// With a term it would pass for sound in a later muster, though it has not recovered.
#[test]
fn an_unused_disk_takes_no_entries_from_a_node_that_cannot_lead() -> Checked {
    let mut world = World::new(Setup { members: 5, ..Setup::nine(0) });
    let unused = world.backup(0);
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[], 0, |world| {
        world.isolate(3);
        world.run_for(2_000)
    })?;
    let (newest, behind) = (world.backup(0), world.backup(3));
    world.restore(0, unused.clone());
    (1..4).for_each(|id| world.restore(id, behind.clone()));
    world.restore(4, newest);
    world.copy_for(4, 60_000);
    (0..4).for_each(|id| world.start(id));
    world.run_until(100, |world| (0..4).all(|id| world.is_up(id)))?;
    let status = |world: &World, id| world.status(id).expect("it runs");
    world.run_until(5_000, |world| status(world, 1).last.index > behind.log.len() as u64 + 8)?;
    assert_eq!(status(&world, 0).waiting, Some(Wait::NewestUnable(4)));
    assert_eq!(world.backup(0), unused);
    assert!(world.run_until(5_000, |world| world.leader().is_some())?.is_some());
    Ok(())
}

#[test]
fn slow_disks_do_not_pass_for_unused_when_a_first_start_is_cut_short() -> Checked {
    let mut world = World::new(Setup::nine(0));
    let first = world.backup(1);
    world.ids().for_each(|id| world.start(id));
    (5..9).for_each(|id| world.stall_disk(id, 60_000, false));
    world.run_for(1_000)?;
    for id in world.ids() {
        world.nodes[usize::from(id)].disk.unsynced.clear();
        world.crash(id, Crash::PowerLoss);
    }
    world.restore(1, first);
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000).map(drop)
}

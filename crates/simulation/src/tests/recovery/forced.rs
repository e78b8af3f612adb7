//! Forced starts: what each still waits for.

use super::*;

#[test]
fn a_forced_start_waives_nothing_for_later_additions() {
    needs_its_rule(Bug::LearnerCommitsItsAddition, 8, |world| {
        world.ids().for_each(|id| world.crash(id, Crash::Kill));
        world.force_without(&[7]);
        (0..7).for_each(|id| world.start(id));
        world.run_until(10_000, |world| world.leader() == Some(0))?.expect("it is forced");
        world.ids().for_each(|id| world.start(id));
        world.settle(1_000)?;
        add_to_a_bare_half(world)
    });
}

#[test]
fn forced_old_founders_give_way_to_running_nodes_with_a_better_log() -> Checked {
    let mut world = World::new(Setup { members: 4, spares: 5, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[0, 1, 2, 3], 0, |world| {
        (4..9).try_for_each(|id| {
            assert_eq!(add(world, id)?, Ok(()));
            world.run_for(200)
        })
    })?;
    (0..8).for_each(|id| world.start(id));
    world.force_without(&[8]);
    world.settle(10_000).map(drop)
}

#[test]
fn forced_old_founders_wait_for_members_that_only_the_operator_knows() {
    needs_its_rule(Bug::ForceOfOldMembers, 4, |world| {
        relapse(world, &[0, 1, 2, 3], 4, |world| grow(world, 4..9))?;
        world.force_without(&[8]);
        world.run_for(10_000)?;
        let waiting = world.status(1).expect("it runs").waiting;
        assert_eq!(waiting, Some(Wait::Members(vec![4, 5, 6, 7])));
        (4..8).for_each(|id| world.start(id));
        world.settle(5_000).map(drop)
    });
}

/// Of the five that hold the last entries, one is gone, one is empty, and three are late.
#[test]
fn a_forced_start_waits_for_every_member_that_is_not_named() {
    needs_its_rule(Bug::ForceOfMajority, 9, |world| {
        relapse(world, &[], 0, |world| {
            (5..9).for_each(|id| world.isolate(id));
            Ok(())
        })?;
        world.restore(1, Image::default());
        world.force_without(&[0]);
        [1, 5, 6, 7, 8].into_iter().for_each(|id| world.start(id));
        world.run_for(60_000)?;
        assert_eq!(world.status(5).expect("it runs").waiting, Some(Wait::Members(vec![2, 3, 4])));
        (2..5).for_each(|id| world.start(id));
        world.settle(5_000).map(drop)
    });
}

/// The disks are as after an entry has committed two terms later, and only the lost knew that.
#[test]
fn a_forced_start_does_not_choose_between_rival_ends() {
    needs_its_rule(Bug::ForceOfRival, 5, |world| {
        relapse(world, &[], 0, |_| Ok(()))?;
        let mut disk = Image { commit_mark: None, applied: 0, ..world.backup(0) };
        disk.cut_after(world.committed());
        world.restore(1, disk.clone());
        let LogId { term, index } = disk.log.pop().expect("it has run").id;
        disk.log.push(Entry { id: LogId { term: term + 1, index }, payload: Payload::NoOp });
        world.restore(2, disk);
        world.restore(3, Image::default());
        world.force_without(&[0, 3, 4]);
        (1..4).for_each(|id| world.start(id));
        world.run_for(60_000)?;
        let waiting = world.status(2).expect("it runs").waiting;
        assert_eq!(waiting, Some(Wait::Rival { newest: 2, rival: 1 }));
        let deadline_ms = world.now_ms + 5_000;
        world.choose_sides(5_000)?;
        world.settle(deadline_ms - world.now_ms).map(drop)
    });
}

#[test]
fn an_abandoned_force_lapses() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[], 7, |_| Ok(()))?;
    world.force_without(&[8]);
    world.run_for(1_000)?;
    world.force = None;
    world.run_for(Force::LAPSE_MS)?;
    world.start(7);
    world.run_for(60_000)?;
    assert_eq!(world.status(0).expect("it runs").waiting, Some(Wait::Members(vec![8])));
    Ok(())
}

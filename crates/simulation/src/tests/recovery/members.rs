//! Changes of members, and cold starts in which old disks do not know of them.

use super::*;

#[test]
fn four_old_founders_wait_for_the_five_that_joined() {
    needs_its_rule(Bug::MusterOfFounders, 4, |world| {
        relapse(world, &[0, 1, 2, 3], 4, |world| {
            (4..9).try_for_each(|id| {
                assert_eq!(add(world, id)?, Ok(()));
                world.run_for(200)
            })
        })?;
        assert_eq!(world.status(1).expect("it runs").waiting, Some(Wait::Word));
        Ok(())
    });
}

#[test]
fn a_cluster_does_not_outgrow_members_that_are_behind() {
    needs_its_rule(Bug::GrowWithMembersBehind, 7, |world| {
        let fourth = world.backup(3);
        relapse(world, &[0, 1, 2], 0, |world| {
            (4..7).for_each(|id| world.isolate(id));
            assert_eq!(add(world, 7)?, Ok(()));
            world.run_for(200)?;
            assert!(matches!(add(world, 8)?, Ok(()) | Err(ChangeError::Behind(4))));
            Ok(())
        })?;
        if world.history.members.0.len() == 9 {
            world.restore(3, fourth);
        }
        (0..7).for_each(|id| world.start(id));
        world.run_for(5_000)
    });
}

#[test]
fn five_founders_never_become_a_minority() {
    needs_its_rule(Bug::OutgrowEarlierMembers, 5, |world| {
        let old: Vec<_> = (0..5).map(|id| world.backup(id)).collect();
        for id in 5..10 {
            assert_eq!(add(world, id)?, Ok(()));
            world.run_for(200)?;
        }
        if let Err(refusal) = add(world, 10)? {
            assert_eq!(refusal, ChangeError::Outgrown { size: 5, member: 1 });
            assert_eq!(world.command(0, |core, now| core.remove_member(now, 1))?, Some(Ok(())));
            world.run_for(200)?;
            world.restore(1, Image::default());
            world.ids().skip(10).try_for_each(|id| {
                assert_eq!(add(world, id)?, Ok(()));
                world.run_for(200)
            })?;
        }
        world.run_for(500)?;
        assert!(world.history.members.0.len() >= 11);
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        for (id, image) in (0..).zip(old) {
            if world.history.members.contains(id) {
                world.restore(id, image);
                world.start(id);
            }
        }
        world.run_for(5_000)
    });
}

#[test]
fn a_new_node_does_not_help_to_commit_its_own_addition() {
    needs_its_rule(Bug::LearnerCommitsItsAddition, 8, add_to_a_bare_half);
}

#[test]
fn a_node_whose_removal_is_in_doubt_is_waited_for() {
    needs_its_rule(Bug::MusterWithoutRemovedNode, 9, |world| {
        relapse(world, &[4, 5, 6, 7], 8, |world| {
            (0..4).for_each(|id| world.isolate(id));
            assert_eq!(world.command(0, |core, now| core.remove_member(now, 8))?, Some(Ok(())));
            world.run_for(2_000)
        })?;
        assert_eq!(world.status(0).expect("it runs").waiting, Some(Wait::Members(vec![8])));
        Ok(())
    });
}

#[test]
fn a_removed_node_is_not_waited_for_once_its_removal_is_reported() -> Checked {
    let mut world = World::new(Setup::nine(0));
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    let old: Vec<_> = (0..3).map(|id| world.backup(id)).collect();
    assert_eq!(world.command(0, |core, now| core.remove_member(now, 8))?, Some(Ok(())));
    world.run_until(1_000, |world| world.changes_reported > 0)?.expect("it is reported");
    for id in world.ids() {
        world.crash(id, Crash::PowerLoss);
        let unmarked = Image { commit_mark: None, applied: 0, ..world.backup(id) };
        world.restore(id, old.get(usize::from(id)).cloned().unwrap_or(unmarked));
    }
    (0..8).for_each(|id| world.start(id));
    world.settle(1_000).map(drop)
}

/// Five of seven disks are old, which is past what is tolerated.
#[test]
fn old_founders_wait_for_a_later_member_that_they_hear() {
    needs_its_rule(Bug::MusterPastStranger, 5, |world| {
        relapse(world, &[0, 1, 2, 3, 4], 0, |world| grow(world, 5..7))?;
        // So that the later members cannot muster first.
        (5..7).for_each(|id| world.cut(id, 4));
        (0..7).for_each(|id| world.start(id));
        world.run_for(10_000)?;
        assert!(matches!(world.status(0).expect("it runs").waiting, Some(Wait::Stranger(5 | 6))));
        Ok(())
    });
}

/// The same, and neither of them can stand. The muster must not slip in between their pre-votes, nor
/// between the end of a copy and the first timeout.
#[test]
fn old_founders_wait_for_later_members_that_are_copying_their_stores() {
    needs_its_rule(Bug::MusterPastStranger, 5, |world| {
        relapse(world, &[0, 1, 2, 3, 4], 0, |world| grow(world, 5..7))?;
        (0..5).for_each(|id| world.start(id));
        (5..7).for_each(|id| world.copy_for(id, 10_000));
        (5..7).for_each(|id| world.cut(id, 4));
        world.run_for(15_000)?;
        assert!(matches!(world.status(0).expect("it runs").waiting, Some(Wait::Stranger(5 | 6))));
        Ok(())
    });
}

#[test]
fn old_founders_wait_for_later_members_whose_disks_fail() {
    needs_its_rule(Bug::MusterPastStranger, 5, |world| {
        let backups = Vec::from_iter((0..5).map(|id| world.backup(id)));
        grow(world, 5..7)?;
        (5..7).for_each(|id| world.stall_disk(id, 20_000, true));
        world.run_for(2_000)?;
        for (id, image) in (0..5).zip(backups) {
            world.crash(id, Crash::PowerLoss);
            world.restore(id, image);
        }
        (0..5).for_each(|id| world.start(id));
        world.run_for(10_000)?;
        assert!(matches!(world.status(0).expect("it runs").waiting, Some(Wait::Stranger(5 | 6))));
        world.run_for(10_000)
    });
}

#[test]
fn a_newcomer_that_stores_nothing_does_not_hold_up_other_changes() -> Checked {
    let mut world = World::new(Setup { members: 5, spares: 1, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.stall_disk(5, 60_000, true);
    assert_eq!(add(&mut world, 5)?, Ok(()));
    world.run_for(world.setup.consensus.learner_silence_ms + 1_000)?;
    assert!(!world.history.members.contains(5));
    remove(&mut world, 4)
}

fn remove(world: &mut World, id: NodeId) -> Checked {
    assert_eq!(world.command(0, |core, now| core.remove_member(now, id))?, Some(Ok(())));
    world.run_for(200)
}

/// Founder 1 is down when it is removed, and returns with four old disks: five of eleven.
#[test]
fn five_founders_are_not_outgrown_while_a_removed_one_may_not_know() {
    needs_its_rule(Bug::OutgrowUnawareNode, 5, |world| {
        let old: Vec<_> = (0..5).map(|id| world.backup(id)).collect();
        grow(world, 5..10)?;
        world.crash(1, Crash::Kill);
        remove(world, 1)?;
        grow(world, [10])?;
        if let Err(refusal) = add(world, 11)? {
            assert_eq!(refusal, ChangeError::Unaware { size: 5, node: 1 });
            world.start(1);
            world.run_for(500)?;
            grow(world, [11])?;
        }
        world.run_for(500)?;
        assert_eq!(world.history.members.0.len(), 11);
        for (id, image) in (0..).zip(old) {
            world.restore(id, image);
        }
        relapse(world, &[], 5, |_| Ok(()))
    });
}

#[test]
fn a_node_whose_addition_failed_does_not_make_four_old_founders_five() {
    needs_its_rule(Bug::MusterOfFoundersAndLearner, 4, |world| {
        let old: Vec<_> = (0..4).map(|id| world.backup(id)).collect();
        assert_eq!(add(world, 4)?, Ok(()));
        let lists_five = |it: &World| it.status(0).is_some_and(|it| it.members.0.len() == 5);
        world.run_until(1_000, lists_five)?.expect("the leader appends the addition");
        // Only the newcomer stores it, and is then stopped.
        let failed = Image { log: world.nodes[0].disk.written.log.clone(), ..world.backup(4) };
        world.isolate(0);
        world.restore(4, failed);
        for id in 0..4 {
            let mut image = world.backup(id);
            image.cut_after(world.backup(4).log.len() as u64 - 1);
            world.restore(id, image);
        }
        world.run_for(100)?;
        world.heal();
        (0..4).for_each(|id| world.start(id));
        world.settle(5_000)?;
        let leader = world.leader().expect("it has settled");
        world.command(leader, |core, now| core.transfer_leadership(now, Some(0)))?;
        world.run_for(500)?;
        world.nodes.push(Node::default());
        world.start(9);
        grow(world, 5..10)?;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        (0..).zip(old).for_each(|(id, image)| world.restore(id, image));
        (0..5).for_each(|id| world.start(id));
        world.run_for(5_000)
    });
}

#[test]
fn old_disks_cannot_tell_a_member_that_it_was_removed() -> Checked {
    let mut world = World::new(Setup { spares: 1, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    relapse(&mut world, &[1, 2, 3, 4], 0, |world| {
        world.isolate(7);
        grow(world, [9])?;
        remove(world, 8)
    })?;
    (1..10).for_each(|id| world.start(id));
    world.run_for(5_000)?;
    world.start(0);
    world.settle(1_000)?;
    assert!(world.is_recovered(9) && !world.is_up(8));
    Ok(())
}

#[test]
fn old_founders_wait_for_a_later_member_whose_disk_hangs_while_it_stands() -> Checked {
    // An idle spare would ask for pre-votes in its place.
    let world = &mut World::new(Setup { members: 5, spares: 1, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    let backups = Vec::from_iter((0..5).map(|id| world.backup(id)));
    grow(world, [5])?;
    world.run_for(1_000)?;
    for id in world.ids() {
        world.command(id, |core, _| core.set_heir(Some(5)))?;
    }
    world.run_for(100)?;
    world.stall_disk(5, 20_000, false);
    world.crash(0, Crash::Kill);
    world.run_for(100)?;
    for (id, image) in (0..5).zip(backups) {
        world.crash(id, Crash::PowerLoss);
        world.restore(id, image);
    }
    (0..5).for_each(|id| world.start(id));
    world.run_for(20_000)?;
    world.settle(10_000).map(drop)
}

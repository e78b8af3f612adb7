//! Histories too particular for a storm to draw often. Each loses nothing, and is shown to lose a
//! committed entry once the rule that it is about is taken away.

use forewarn_consensus::{Bug, ChangeError, Force, Wait};
use forewarn_types::{Entry, LogId, NodeId, Payload};

use crate::checkers::{Checked, Promise, Violation};
use crate::disk::Image;
use crate::node::Node;
use crate::world::{Crash, Setup, World};

fn needs_its_rule(bug: Bug, members: NodeId, story: impl Fn(&mut World) -> Checked) {
    let tell = |bug| {
        let mut setup =
            Setup { members, spares: if members == 5 { 7 } else { 9 - members }, ..Setup::nine(0) };
        setup.consensus.bug = bug;
        let mut world = World::new(setup);
        world.ids().for_each(|id| world.start(id));
        world.settle(1_000)?;
        assert_eq!(world.leader(), Some(0));
        story(&mut world)?;
        world.heal();
        world.ids().for_each(|id| world.start(id));
        world.settle(5_000)
    };
    tell(None).unwrap();
    // A leader that lacks the lost history may also take one of its terms.
    let broken = tell(Some(bug)).unwrap_err();
    assert!(matches!(broken.promise, Promise::NeverLost | Promise::OneLeader), "{broken}");
}

fn add(world: &mut World, id: NodeId) -> Result<Result<(), ChangeError>, Violation> {
    let accepted = world.command(0, |core, now| core.add_member(now, World::member(id)))?;
    Ok(accepted.expect("the leader runs"))
}

/// Runs `story`, cuts the power, and starts the nodes below `started`. `old` have the disks that
/// they had before the story.
fn relapse(
    world: &mut World,
    old: &[NodeId],
    started: NodeId,
    story: impl Fn(&mut World) -> Checked,
) -> Checked {
    let backups: Vec<_> = old.iter().map(|&id| world.backup(id)).collect();
    story(world)?;
    world.run_for(500)?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    old.iter().zip(backups).for_each(|(&id, image)| world.restore(id, image));
    world.heal();
    (0..started).for_each(|id| world.start(id));
    world.run_for(5_000)
}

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
    needs_its_rule(Bug::JoinerCommitsItsAddition, 8, add_to_a_bare_half);
}

fn add_to_a_bare_half(world: &mut World) -> Checked {
    let fourth = world.backup(3);
    relapse(world, &[0, 1, 2], 0, |world| {
        // Node 4 helps to admit the newcomer, and is cut off just before the change.
        (5..8).for_each(|id| world.isolate(id));
        assert_eq!(add(world, 8)?, Ok(()));
        let is_admitted = |world: &World| world.is_recovered(8);
        world.cut(8, 0);
        world.run_for(50)?;
        world.network.cuts.remove(&(8, 0));
        world.run_until(1_000, is_admitted)?.expect("it is admitted");
        world.isolate(4);
        Ok(())
    })?;
    if world.history.members.0.len() == 9 {
        world.restore(3, fourth);
    }
    (0..8).for_each(|id| world.start(id));
    world.run_for(5_000)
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
fn nine_logs_that_are_damaged_in_different_places_mend_each_other() {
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
fn a_forced_start_waives_nothing_for_later_additions() {
    needs_its_rule(Bug::JoinerCommitsItsAddition, 8, |world| {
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

/// The same, and neither of them can stand. The muster must not slip in between their polls, nor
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
        disk.log.push(Entry { id: LogId { term: term + 1, index }, payload: Payload::Blank });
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

#[test]
fn a_newcomer_that_stores_nothing_does_not_hold_up_other_changes() -> Checked {
    let mut world = World::new(Setup { members: 5, spares: 1, ..Setup::nine(0) });
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.stall_disk(5, 60_000, true);
    assert_eq!(add(&mut world, 5)?, Ok(()));
    world.run_for(world.setup.consensus.joiner_silence_ms + 1_000)?;
    assert!(!world.history.members.contains(5));
    remove(&mut world, 4)
}

fn grow(world: &mut World, ids: impl IntoIterator<Item = NodeId>) -> Checked {
    ids.into_iter().try_for_each(|id| {
        assert_eq!(add(world, id)?, Ok(()));
        world.run_for(200)
    })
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
    needs_its_rule(Bug::MusterOfFoundersAndJoiner, 4, |world| {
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

#[test]
fn old_founders_wait_for_a_later_member_whose_disk_hangs_while_it_stands() -> Checked {
    // An idle spare would poll in its place.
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

//! Particular faults on nine nodes, and how the cluster must behave. Times are simulated, so they
//! test the protocol's timers and not the machine. `--nocapture` prints them.

use forewarn_consensus::{ChangeError, Role, Wait};

use forewarn_types::NodeId;

use crate::checkers::{Checked, Violation};
use crate::disk::Image;
use crate::world::{Crash, Setup, World};

const SEEDS: u64 = 50;

fn running(setup: Setup) -> Result<(World, NodeId), Violation> {
    let mut world = World::new(setup);
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    let leader = world.leader().expect("it has settled");
    Ok((world, leader))
}

fn others(leader: NodeId) -> Vec<NodeId> {
    (0..9).filter(|id| *id != leader).collect()
}

fn term(world: &World, id: NodeId) -> u64 {
    world.status(id).expect("it runs").term
}

/// How long until a node other than `old` leads.
fn succession_ms(world: &mut World, old: NodeId) -> Result<u64, Violation> {
    let took_ms = world.run_until(10_000, |world| world.leader().is_some_and(|id| id != old))?;
    Ok(took_ms.expect("nobody took over"))
}

fn assert_within(
    limit_ms: u64,
    name: &str,
    story: impl Fn(&mut World, NodeId) -> Result<u64, Violation>,
) {
    let tell = |seed| {
        let (mut world, leader) = running(Setup::nine(seed))?;
        world.run_for(100 + seed)?;
        story(&mut world, leader)
    };
    let tell = |seed| tell(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let mut times: Vec<u64> = (0..SEEDS).map(tell).collect();
    times.sort();
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{name}: median {median} ms, worst {worst} ms");
    assert!(worst <= limit_ms, "{name} took {worst} ms");
}

#[test]
fn a_killed_leader_is_replaced_without_a_timeout() {
    assert_within(250, "leader killed", |world, leader| {
        world.crash(leader, Crash::Kill);
        succession_ms(world, leader)
    });
}

/// It is the last by id.
fn name_heir(world: &mut World, leader: NodeId) -> Result<NodeId, Violation> {
    let heir = (leader + 8) % 9;
    for id in world.ids() {
        world.command(id, |core, _| core.set_heir(Some(heir)))?;
    }
    Ok(heir)
}

#[test]
fn an_heir_that_notices_the_crash_late_still_succeeds() {
    assert_within(250, "leader killed, heir late", |world, leader| {
        let heir = name_heir(world, leader)?;
        // So that all have the same log.
        world.pause(leader, 100);
        world.run_for(20)?;
        world.pause(heir, 100);
        world.crash(leader, Crash::Kill);
        let took_ms = succession_ms(world, leader)?;
        assert_eq!(world.leader(), Some(heir));
        Ok(took_ms)
    });
}

#[test]
fn an_heir_that_cannot_win_is_waited_for_only_if_it_is_silent_and_not_for_long() {
    type Harm = fn(&mut World, NodeId, NodeId);
    let harms: [(_, _, Harm); 3] = [
        (150, "leader and heir killed", |world, _, heir| world.crash(heir, Crash::Kill)),
        (150, "leader killed, heir behind", |world, leader, heir| world.cut(leader, heir)),
        (500, "leader killed, heir silent", |world, _, heir| world.crash(heir, Crash::PowerLoss)),
    ];
    for (limit_ms, name, harm) in harms {
        assert_within(limit_ms, name, |world, leader| {
            let heir = name_heir(world, leader)?;
            harm(world, leader, heir);
            world.run_for(50)?;
            world.crash(leader, Crash::Kill);
            succession_ms(world, leader)
        });
    }
}

#[test]
fn a_silent_leader_is_replaced_even_with_three_more_dead() {
    assert_within(800, "leader and three followers lose power", |world, leader| {
        others(leader)[..3]
            .iter()
            .chain([&leader])
            .for_each(|&id| world.crash(id, Crash::PowerLoss));
        succession_ms(world, leader)
    });
}

#[test]
fn a_leader_that_is_heard_but_cannot_commit_is_replaced() {
    assert_within(6_000, "leader reaches four, and one has a full disk", |world, leader| {
        world.stall_disk(others(leader)[0], 60_000, true);
        for &far in &others(leader)[4..] {
            world.cut(leader, far);
            world.cut(far, leader);
        }
        succession_ms(world, leader)
    });
}

/// From half of what counts as hung, to nearly that.
const SLOW_SYNCS_MS: [u64; 3] = [700, 1_000, 1_400];

#[test]
fn an_election_outlasts_the_slow_disks_whose_votes_it_needs() {
    for sync_ms in SLOW_SYNCS_MS {
        assert_within(
            30_000,
            &format!("leader killed, four syncs of {sync_ms} ms"),
            |world, old| {
                for &slow in &others(old)[4..] {
                    world.nodes[usize::from(slow)].disk.sync_ms = sync_ms;
                }
                world.crash(old, Crash::Kill);
                Ok(world.run_until(60_000, |it| it.leader().is_some())?.expect("nobody took over"))
            },
        );
    }
}

#[test]
fn an_election_outlasts_slow_disks_though_a_node_that_cannot_stand_refuses_it() {
    for sync_ms in SLOW_SYNCS_MS {
        assert_within(
            30_000,
            &format!("leader refuses, four syncs of {sync_ms} ms"),
            |world, old| {
                for &slow in &others(old)[4..] {
                    world.nodes[usize::from(slow)].disk.sync_ms = sync_ms;
                }
                world.isolate(old);
                world.run_for(300)?;
                world.stall_disk(old, 120_000, false);
                world.run_for(700)?;
                world.network.cuts.clear();
                let is_replaced = |world: &World| world.leader().is_some_and(|id| id != old);
                Ok(world.run_until(60_000, is_replaced)?.expect("nobody took over"))
            },
        );
    }
}

#[test]
fn a_first_start_outlasts_one_slow_disk() -> Checked {
    for sync_ms in SLOW_SYNCS_MS {
        let mut world = World::new(Setup::nine(sync_ms));
        world.nodes[8].disk.sync_ms = sync_ms;
        world.ids().for_each(|id| world.start(id));
        world.run_until(30_000, |it| it.leader().is_some())?.expect("nobody leads");
    }
    Ok(())
}

#[test]
fn a_leader_that_hears_nobody_resigns() {
    assert_within(900, "leader deaf", |world, leader| {
        others(leader).into_iter().for_each(|id| world.cut(id, leader));
        succession_ms(world, leader)
    });
}

#[test]
fn a_leader_with_a_hung_disk_resigns_and_stays_out() {
    assert_within(2_000, "leader's disk hung", |world, leader| {
        world.stall_disk(leader, 60_000, false);
        let took_ms = succession_ms(world, leader)?;
        world.crash(world.leader().expect("one took over"), Crash::Kill);
        succession_ms(world, leader).map(|_| took_ms)
    });
}

#[test]
fn a_leader_whose_write_fails_resigns_at_once() {
    assert_within(250, "leader's write failed", |world, leader| {
        world.stall_disk(leader, 60_000, true);
        succession_ms(world, leader)
    });
}

#[test]
fn a_leader_that_cannot_apply_hands_over() {
    assert_within(3_500, "leader's store hung", |world, leader| {
        world.stall_applier(leader, 60_000);
        succession_ms(world, leader)
    });
}

#[test]
fn leadership_moves_to_the_chosen_node() {
    assert_within(50, "transfer", |world, leader| {
        let to = others(leader)[4];
        let accepted =
            world.command(leader, |core, now| core.transfer_leadership(now, Some(to)))?;
        assert_eq!(accepted, Some(Ok(to)));
        let took_ms = succession_ms(world, leader)?;
        assert_eq!(world.leader(), Some(to));
        Ok(took_ms)
    });
}

#[test]
fn leadership_does_not_move_to_a_dead_node() -> Checked {
    let (mut world, leader) = running(Setup::nine(0))?;
    let dead = others(leader)[0];
    world.crash(dead, Crash::Kill);
    world.run_for(10)?;
    let refused = world.command(leader, |core, now| core.transfer_leadership(now, Some(dead)))?;
    assert_eq!(refused, Some(Err(ChangeError::NoSuccessor)));
    Ok(())
}

#[test]
fn a_power_cut_with_four_old_or_empty_disks_loses_nothing() {
    assert_within(250, "cold start", |world, _| {
        let backups = [world.backup(0), world.backup(1), Image::default(), Image::default()];
        world.run_for(300)?;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        (0..).zip(backups).for_each(|(id, image)| world.restore(id, image));
        (0..8).for_each(|id| world.start(id));
        world.run_for(2_000)?;
        assert_eq!(world.leader(), None, "the ninth may hold the only copy");
        world.start(8);
        world.settle(10_000)
    });
}

#[test]
fn five_restarts_at_once_need_no_operator() {
    assert_within(500, "five followers restarted", |world, leader| {
        for &id in &others(leader)[..5] {
            world.crash(id, Crash::Kill);
            world.start(id);
        }
        world.settle(10_000)
    });
}

#[test]
fn troubled_followers_never_unseat_the_leader() -> Checked {
    let (mut world, leader) = running(Setup::nine(1))?;
    let (before, followers) = (term(&world, leader), others(leader));
    world.isolate(followers[0]);
    world.cut(leader, followers[1]);
    world.pause(followers[2], 3_000);
    world.restore(followers[3], Image::default());
    followers.iter().skip(4).take(1).for_each(|&id| world.reset_link(id, leader));
    let committed = world.committed();
    world.run_for(3_000)?;
    assert!(world.committed() > committed + 200, "commits paused");
    world.heal();
    world.start(followers[3]);
    world.settle(1_000)?;
    assert_eq!((world.leader(), term(&world, leader)), (Some(leader), before));
    Ok(())
}

#[test]
fn a_node_far_behind_in_applying_does_not_stand_first() -> Checked {
    let (mut world, leader) = running(Setup::nine(2))?;
    world.run_for(3_000)?;
    world.crash(leader, Crash::Kill);
    let next_in_turn = (leader + 1) % 9;
    world.command(next_in_turn, |core, now| {
        core.applied(0);
        core.link_reset(now, leader);
    })?;
    succession_ms(&mut world, leader)?;
    assert_ne!(world.leader(), Some(next_in_turn));
    Ok(())
}

#[test]
fn an_idle_cluster_sends_only_heartbeats() -> Checked {
    let (mut world, _) = running(Setup { block_gap_ms_max: u32::MAX.into(), ..Setup::nine(3) })?;
    world.run_for(200)?;
    let before = world.messages;
    world.run_for(1_000)?;
    assert!(world.messages - before <= 21 * 8 * 2);
    Ok(())
}

#[test]
fn a_stopped_cluster_waits_for_its_last_member_however_late() -> Checked {
    let (mut world, _) = running(Setup::nine(4))?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    (0..8).for_each(|id| world.start(id));
    world.run_for(180_000)?;
    assert_eq!(world.leader(), None);
    assert_eq!(world.status(0).expect("it runs").waiting, Some(Wait::Members(vec![8])));
    world.start(8);
    world.settle(1_000).map(drop)
}

#[test]
fn five_empty_disks_wait_for_the_operator() -> Checked {
    let (mut world, _) = running(Setup::nine(5))?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    (0..5).for_each(|id| world.restore(id, Image::default()));
    world.ids().for_each(|id| world.start(id));
    world.run_for(120_000)?;
    assert_eq!(world.leader(), None);
    world.force_without(&[0, 1, 2, 3, 4]);
    world.run_for(world.setup.consensus.forced_patience_ms)?;
    world.settle(1_000).map(drop)
}

#[test]
fn after_a_forced_restore_a_node_from_the_lost_history_raises_the_alarm() -> Checked {
    let (mut world, _) = running(Setup::nine(6))?;
    let backups: Vec<_> = (0..5).map(|id| world.backup(id)).collect();
    let kept = backups.iter().map(|image| image.log.len() as u64).max().expect("five backups");
    world.run_for(2_000)?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    (0..).zip(backups).for_each(|(id, image)| world.restore(id, image));
    world.force_without(&[5, 6, 7, 8]);
    (0..5).for_each(|id| world.start(id));
    world.settle(5_000)?;

    let leader = world.leader();
    // Its store never flushed, so only the mark shows what was committed.
    world.restore(8, Image { applied: 0, ..world.backup(8) });
    world.start(8);
    world.run_for(1_000)?;
    assert!(world.alarm(8).unwrap().starts_with(&format!("entry {} is committed", kept + 1)));
    assert_eq!(world.leader(), leader);
    Ok(())
}

#[test]
fn a_new_node_counts_only_once_it_has_caught_up() -> Checked {
    let (mut world, leader) = running(Setup { spares: 1, ..Setup::nine(7) })?;
    let members = |world: &World| world.status(leader).expect("it runs").members.0.len();
    world.isolate(9);
    assert_eq!(
        world.command(leader, |core, now| core.add_member(now, World::member(9)))?,
        Some(Ok(()))
    );
    world.run_for(2_000)?;
    assert_eq!(members(&world), 9);
    let second = world.command(leader, |core, now| core.remove_member(now, others(leader)[0]))?;
    assert_eq!(second, Some(Err(ChangeError::Busy)));
    world.heal();
    world.run_for(500)?;
    assert_eq!((members(&world), world.status(9).expect("it runs").role), (10, Role::Follower));
    Ok(())
}

#[test]
fn a_barred_id_is_refused_by_later_leaders_too() -> Checked {
    let (mut world, leader) = running(Setup { spares: 1, ..Setup::nine(7) })?;
    let member = others(leader)[0];
    let refusal = world.command(leader, |core, now| core.bar(now, member))?;
    assert_eq!(refusal, Some(Err(ChangeError::AlreadyMember(member))));
    assert_eq!(world.command(leader, |core, now| core.bar(now, 9))?, Some(Ok(())));
    world.run_for(500)?;
    world.crash(leader, Crash::PowerLoss);
    succession_ms(&mut world, leader)?;
    let leader = world.leader().expect("one took over");
    let addition = world.command(leader, |core, now| core.add_member(now, World::member(9)))?;
    assert_eq!(addition, Some(Err(ChangeError::Removed(9))));
    let again = world.command(leader, |core, now| core.bar(now, 9))?;
    assert_eq!(again, Some(Err(ChangeError::NotMember(9))));
    Ok(())
}

#[test]
fn members_are_removed_down_to_four_and_no_further() -> Checked {
    let (mut world, leader) = running(Setup::nine(8))?;
    for (count, id) in others(leader).into_iter().enumerate().take(6) {
        let expected = if count < 5 { Ok(()) } else { Err(ChangeError::TooFew) };
        assert_eq!(world.command(leader, |core, now| core.remove_member(now, id))?, Some(expected));
        world.run_for(1_000)?;
    }
    assert_eq!(world.leader(), Some(leader), "the removed nodes still run, and must not matter");
    world.settle(1_000).map(drop)
}

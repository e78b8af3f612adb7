//! Followers poll each other. Each must then have all that was committed when it asked.

use forewarn_consensus::{Bug, Config};

use super::storms::{assert_caught, assert_often, check_seeds};
use crate::checkers::{Checked, Promise};
use crate::checks::Fault;
use crate::storm::{run, run_forced, run_with_loss, run_with_snapshots};
use crate::world::{Crash, Setup, World};

#[test]
fn no_poll_confirms_an_old_head() {
    let reports = check_seeds(|seed, trace| {
        let run = [run, run_forced, run, run_with_loss, run_with_snapshots][seed as usize % 5];
        let fault = (seed % 5 < 2).then_some(Fault::FlippedBit);
        run(seed, |it: &mut Setup| (it.trace, it.polls, it.fault) = (trace, true, fault))
    });
    assert_often(&reports, 50, "withdrew blocks", |it| it.withdrawals > 0);
    assert_often(&reports, 50, "gave blocks up", |it| it.given_up > 0);
    assert_often(&reports, 5, "changed members", |it| it.member_changes > 0);
    assert_often(&reports, 2, "had old disks", |it| it.old_disks > 0);
}

#[test]
fn an_answer_to_an_earlier_poll_is_caught() {
    let bug = Some(Bug::PollTakesOldAnswers);
    assert_caught(|it| (it.polls, it.consensus.bug) = (true, bug), Promise::CurrentHead);
}

/// Node 0 leads five. Polls begin once `story` has ended, and later all links heal. No follower gives its
/// leader up, and one that is behind catches up entry by entry.
fn needs_its_rule(bug: Bug, story: impl Fn(&mut World) -> Checked) {
    let tell = |bug| {
        let (election_ms, window_bytes, message_bytes) = (60_000, 1, 1);
        let consensus =
            Config { election_ms, window_bytes, message_bytes, bug, ..Config::default() };
        let mut world = World::new(Setup { members: 5, spares: 2, consensus, ..Setup::nine(0) });
        world.ids().for_each(|id| world.start(id));
        world.settle(1_000)?;
        assert_eq!(world.leader(), Some(0));
        story(&mut world)?;
        world.run_for(200)?;
        world.setup.polls = true;
        world.run_for(200)?;
        world.heal();
        world.run_for(2_000)
    };
    tell(None).unwrap();
    assert_eq!(tell(Some(bug)).unwrap_err().promise, Promise::CurrentHead);
}

#[test]
fn two_of_five_do_not_confirm_each_other() {
    needs_its_rule(Bug::PollOfMinority, |world| {
        (0..3).for_each(|from| (3..5).for_each(|to| world.cut(from, to)));
        Ok(())
    });
}

#[test]
fn a_node_with_an_old_disk_does_not_answer() {
    needs_its_rule(Bug::RecoveringNodeAnswersPoll, |world| {
        let old = world.backup(2);
        (0..2).for_each(|from| (3..5).for_each(|to| world.cut(from, to)));
        world.run_for(200)?;
        world.cut(0, 2);
        world.crash(2, Crash::Kill);
        world.restore(2, old);
        world.start(2);
        Ok(())
    });
}

#[test]
fn a_follower_that_has_missed_two_additions_asks_again() {
    needs_its_rule(Bug::PollOfOldMembers, |world| {
        (0..2).for_each(|from| world.cut(from, 4));
        for id in 5..7 {
            let added = world.command(0, |core, now| core.add_member(now, World::member(id)))?;
            assert_eq!(added, Some(Ok(())));
            world.run_until(1_000, |it| it.history.members.contains(id))?.expect("it is added");
            world.run_for(50)?;
        }
        (2..4).for_each(|to| world.cut(0, to));
        Ok(())
    });
}

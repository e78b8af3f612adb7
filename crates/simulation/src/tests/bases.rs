//! Storms in which logs have bases, and proof that they find mistakes in how those move.

use forewarn_types::{Entry, LogId, Payload};

use super::storms::{assert_often, check_seeds};
use crate::checkers::{Checked, Violation};
use crate::disk::{Image, STORE};
use crate::payments::WiringBug;
use crate::storm::{
    Report, run, run_forced, run_left_behind, run_on_bad_volumes, run_with_crashes,
};
use crate::world::{Crash, Setup, World};

/// Two seeds in three have an archive.
fn with_bases(setup: &mut Setup, trace: bool) {
    (setup.has_bases, setup.has_archive, setup.trace) =
        (true, !(setup.seed / 8).is_multiple_of(3), trace);
    setup.segment_bytes = setup.segment_bytes.min(4_000);
}

#[test]
fn no_crash_makes_a_moving_base_look_like_damage() {
    let reports = check_seeds(|seed, trace| run_with_crashes(seed, |it| it.trace = trace));
    assert_often(&reports, 3, "trimmed", |it| it.bases.trims > 0);
    assert_often(&reports, 3, "copied history", |it| it.bases.copied_back > 0);
    assert_often(&reports, 20, "left a running node behind", |it| it.bases.stranded > 0);
}

#[test]
fn bases_on_bad_volumes_break_no_promise() {
    let reports = check_seeds(|seed, trace| run_on_bad_volumes(seed, |it| with_bases(it, trace)));
    assert_often(&reports, 5, "trimmed", |it| it.bases.trims > 0);
    assert_often(&reports, 50, "copied history", |it| it.bases.copied_back > 0);
}

/// Three of four lose their logs, keep their stores, and copy a deposed leader's long end.
#[test]
fn a_forced_start_takes_the_archives_entries_over_a_dead_end_that_reaches_past_the_store() {
    assert!(run_on_bad_volumes(5705, |it| with_bases(it, false)).unwrap().was_forced);
}

/// The only log that joins theirs has a hole, and the leader's begins after it.
#[test]
fn emptied_nodes_turn_to_another_donor_when_the_one_that_suits_keeps_failing() {
    assert!(run_on_bad_volumes(5743, |it| with_bases(it, false)).unwrap().was_forced);
}

/// Node 0's log ends with entry 72 of an old file. Its peers have the entry 72 that its store has applied.
#[test]
fn a_start_replaces_the_entries_of_an_old_file_that_end_before_its_store() {
    run_on_bad_volumes(4214, |it| with_bases(it, false)).unwrap();
}

#[test]
fn bases_break_no_promise_in_storms_and_forced_starts() {
    let reports = check_seeds(|seed, trace| {
        [run, run_forced][seed as usize % 2](seed, |it: &mut Setup| with_bases(it, trace))
    });
    assert_often(&reports, 3, "trimmed", |it| it.bases.trims > 0);
}

/// The seed that catches `bug` must pass without it.
fn assert_found(bug: &'static str, run: fn(u64, Option<WiringBug>) -> Result<Report, Violation>) {
    let broken = |seed| {
        let violation = run(seed, Some(WiringBug::Recovery(bug))).err()?;
        run(seed, None).unwrap_or_else(|it| panic!("seed {seed}, with no bug: {it}"));
        Some((seed, violation))
    };
    let (seed, violation) =
        (0..2_000).find_map(broken).unwrap_or_else(|| panic!("{bug} is missed"));
    println!("{bug} is caught by seed {seed}: {violation}");
}

#[test]
fn mistakes_in_moving_a_base_are_found() {
    for bug in [
        "segments-go-before-the-base-moves",
        "the-base-moves-before-its-segment-is-there",
        "trimming-outruns-the-archive",
        "trimming-outruns-the-store",
        "a-stranded-follower-waits",
    ] {
        assert_found(bug, |seed, bug| run_with_crashes(seed, |it| it.wiring_bug = bug));
    }
}

#[test]
fn a_forced_start_keeps_what_the_archive_holds() {
    check_seeds(|seed, trace| run_left_behind(seed, |it| it.trace = trace));
    assert_found("forced-start-ignores-the-archive", |seed, bug| {
        run_left_behind(seed, |it| it.wiring_bug = bug)
    });
}

/// Five nodes that trim. Node 4 has been stopped while the others went far on, in a later term.
fn left_behind(seed: u64, bug: Option<WiringBug>) -> Result<(World, Image), Violation> {
    let setup = Setup { members: 5, segment_bytes: 2_000, has_bases: true, ..Setup::nine(seed) };
    let mut world = World::new(Setup { wiring_bug: bug, ..setup });
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000)?;
    world.run_for(500)?;
    world.ids().for_each(|id| world.crash(id, Crash::Kill));
    let old = world.backup(4);
    world.ids().for_each(|id| world.start(id));
    world.settle(5_000)?;
    world.crash(4, Crash::Kill);
    world.setup.has_archive = true;
    let has_passed = |it: &World| {
        (0..4).all(|id| {
            it.nodes[id]
                .process
                .as_ref()
                .is_some_and(|it| it.reader.base().index > old.log.len() as u64)
        })
    };
    world.run_until(30_000, has_passed)?.expect("they trim");
    world.setup.has_archive = false;
    Ok((world, old))
}

fn returns_with_a_long_dead_end(seed: u64, bug: Option<WiringBug>) -> Checked {
    let (mut world, mut old) = left_behind(seed, bug)?;
    let LogId { term, index } = old.shape().last();
    let dead = |index| Entry { id: LogId { term, index }, payload: Payload::NoOp };
    old.log.extend((index + 1..=world.committed()).map(dead));
    world.restore(4, old);
    world.start(4);
    world.settle(5_000).and_then(|_| world.scrub(5_000))
}

#[test]
fn entries_that_never_committed_and_reach_past_every_base_give_way() -> Checked {
    (0..5).try_for_each(|seed| returns_with_a_long_dead_end(seed, None))?;
    let bug = WiringBug::Recovery("a-dead-end-passes-for-the-base");
    assert!(returns_with_a_long_dead_end(0, Some(bug)).is_err());
    Ok(())
}

/// No state is left that its entries follow, so the operator must do as its alarm says.
#[test]
fn a_forced_start_goes_on_from_an_older_log_once_the_newest_that_has_no_store_is_named() -> Checked
{
    let (mut world, _) = left_behind(0, None)?;
    world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
    world.bases.safe_block = 0;
    world.swap_disk(0, &world.files(0).without(STORE.as_ref()));
    [1, 2].into_iter().for_each(|id| world.restore(id, Image::default()));
    world.force_without(&[1, 2, 3]);
    [0, 1, 2, 4].into_iter().for_each(|id| world.start(id));
    let advises = |it: &World| it.describe(0).contains("stop this node and name it too");
    world.run_until(10_000, advises)?.expect("it says how to go on");
    assert!(world.settle(10_000).is_err());
    world.crash(0, Crash::Kill);
    world.force_without(&[0, 1, 2, 3]);
    world.settle(10_000).map(drop)
}

#[test]
fn an_unused_disk_counts_as_emptied_from_the_moment_that_it_has_a_base() -> Checked {
    for bug in [None, Some(WiringBug::Recovery("a-new-base-hides-an-unused-disk"))] {
        let (mut world, old) = left_behind(0, bug)?;
        world.restore(4, Image { log: old.log[..1].into(), ..Image::default() });
        world.start(4);
        world.run_until(5_000, |it| it.files(4).base().index > 0)?.expect("it begins anew");
        assert_eq!(world.backup(4).copied, bug.is_none());
    }
    Ok(())
}

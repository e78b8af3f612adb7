//! Storms on bad volumes, and proof that they find the bugs that once lost data.

use std::panic::catch_unwind;

use forewarn_disk::simulated::Faults;

use super::storms::{assert_often, check_seeds};
use crate::checkers::Checked;
use crate::checkers::Promise::{self, HonestDisk, LastCopy, Live, NeverLost, Salvaged};
use crate::payments::WiringBug;
use crate::storm::run_on_bad_volumes;
use crate::world::{Setup, World};

#[test]
fn bad_volumes_break_no_promise() {
    let reports = check_seeds(|seed, trace| run_on_bad_volumes(seed, |it| it.trace = trace));
    assert_often(&reports, 2, "harmed three disks", |it| it.harms >= 3);
    assert_often(&reports, 5, "ended in a forced start", |it| it.was_forced);
    assert_often(&reports, 3, "came back by themselves", |it| !it.was_forced);
}

/// In each, an old file is named for a block that never committed.
#[test]
fn segments_with_false_names_are_set_aside() {
    for seed in [428, 554, 1142, 1168, 1176, 1276] {
        run_on_bad_volumes(seed, |_| {}).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

#[test]
fn a_start_that_cuts_its_log_back_into_a_bad_sector_begins_again() {
    run_on_bad_volumes(5556, |_| {}).unwrap();
}

/// The first seed of each kind of storm. They alternate.
const TOLERATED: u64 = 0;
const BEYOND: u64 = 1;

/// `bug` is named as its file in `journal/bugs`. The seed that catches it must pass without it.
fn assert_found(bug: &'static str, first: u64, by: &[Promise]) {
    let broken = |seed| {
        let run = || run_on_bad_volumes(seed, |it| it.wiring_bug = Some(WiringBug::Recovery(bug)));
        let violation = catch_unwind(run).ok()?.err().filter(|it| by.contains(&it.promise))?;
        run_on_bad_volumes(seed, |_| {})
            .unwrap_or_else(|it| panic!("seed {seed}, with no bug: {it}"));
        Some((seed, violation))
    };
    let (seed, violation) =
        (first..20_000).step_by(2).find_map(broken).expect("no seed caught the bug");
    println!("caught by seed {seed}: {violation}");
}

#[test]
fn damage_that_hides_a_lost_write_is_found() {
    assert_found("damage-hides-a-lost-write", BEYOND, &[HonestDisk]);
}

#[test]
fn a_forced_start_that_drops_a_term_is_found() {
    assert_found("forced-start-drops-a-term", BEYOND, &[Salvaged]);
}

#[test]
fn a_copy_that_hides_an_old_disk_is_found() {
    assert_found("copying-hides-an-old-disk", BEYOND, &[HonestDisk]);
}

#[test]
fn blanking_the_only_copies_for_a_passing_fault_is_found() {
    assert_found("passing-fault-blanks-the-only-copies", BEYOND, &[LastCopy]);
}

#[test]
fn work_by_path_on_a_late_volume_is_found() {
    assert_found("late-volume-is-overwritten", TOLERATED, &[HonestDisk]);
}

#[test]
fn a_forced_start_that_gives_up_after_any_failure_is_found() {
    assert_found("forced-start-gives-up-after-any-failure", BEYOND, &[Salvaged]);
}

/// The node never comes back, or its peers take the dead entries.
#[test]
fn the_splicing_of_a_stale_segment_is_found() {
    assert_found("stale-segment-is-spliced", TOLERATED, &[Live, NeverLost]);
}

#[test]
fn records_that_never_committed_and_are_kept_are_found() {
    assert_found("repair-keeps-foreign-records", TOLERATED, &[NeverLost]);
}

/// The start cannot write its mark, and goes on without a copy. The first write that works is then the core's.
#[test]
fn an_unused_disk_that_was_full_at_its_start_is_marked_before_it_takes_a_term() -> Checked {
    let mut world = World::new(Setup { members: 5, segment_bytes: 500, ..Setup::nine(0) });
    let unused = world.backup(4);
    world.ids().for_each(|id| world.start(id));
    world.settle(1_000)?;
    world.run_for(1_000)?;
    world.restore(4, unused);
    world.fail_device(4, Faults { room_bytes: Some(0), ..Faults::default() }, 1_000);
    world.start(4);
    world.run_until(5_000, |it| it.backup(4).term > 0)?.expect("it takes a term");
    assert!(world.backup(4).copied);
    Ok(())
}

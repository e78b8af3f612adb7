//! Storms on bad volumes, and proof that they find the bugs that once lost data.

use std::panic::catch_unwind;

use super::storms::{assert_often, check_seeds};
use crate::checkers::Promise;
use crate::payments::WiringBug;
use crate::storm::run_on_bad_volumes;

#[test]
fn bad_volumes_break_no_promise() {
    let reports = check_seeds(|seed, trace| run_on_bad_volumes(seed, |it| it.trace = trace));
    assert_often(&reports, 2, "harmed three disks", |it| it.harms >= 3);
    assert_often(&reports, 5, "ended in a forced start", |it| it.was_forced);
    assert_often(&reports, 3, "came back by themselves", |it| !it.was_forced);
}

/// `bug` is named as its file in `journal/bugs`. The seed that catches it must pass without it.
fn assert_found(bug: &'static str, by: Promise) {
    let broken = |seed| {
        let run = || run_on_bad_volumes(seed, |it| it.wiring_bug = Some(WiringBug::Recovery(bug)));
        let violation = catch_unwind(run).ok()?.err().filter(|it| it.promise == by)?;
        run_on_bad_volumes(seed, |_| {}).is_ok().then_some((seed, violation))
    };
    let (seed, violation) = (0..10_000).find_map(broken).expect("no seed caught the bug");
    println!("caught by seed {seed}: {violation}");
}

#[test]
fn damage_that_hides_a_lost_write_is_found() {
    assert_found("damage-hides-a-lost-write", Promise::HonestDisk);
}

#[test]
fn a_forced_start_that_drops_a_term_is_found() {
    assert_found("forced-start-drops-a-term", Promise::NeverLost);
}

#[test]
fn a_copy_that_hides_an_old_disk_is_found() {
    assert_found("copying-hides-an-old-disk", Promise::HonestDisk);
}

#[test]
fn blanking_the_only_copies_for_a_passing_fault_is_found() {
    assert_found("passing-fault-blanks-the-only-copies", Promise::LastCopy);
}

#[test]
fn work_by_path_on_a_late_volume_is_found() {
    assert_found("late-volume-is-overwritten", Promise::HonestDisk);
}

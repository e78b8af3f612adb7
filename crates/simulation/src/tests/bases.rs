//! Storms in which logs have bases, and proof that they find mistakes in how those move.

use super::storms::{assert_often, check_seeds};
use crate::checkers::Violation;
use crate::payments::WiringBug;
use crate::storm::{Report, run, run_forced, run_on_bad_volumes, run_with_crashes};
use crate::world::Setup;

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
    assert_often(&reports, 50, "left a running node behind", |it| it.bases.stranded > 0);
}

#[test]
fn bases_on_bad_volumes_break_no_promise() {
    let reports = check_seeds(|seed, trace| run_on_bad_volumes(seed, |it| with_bases(it, trace)));
    assert_often(&reports, 5, "trimmed", |it| it.bases.trims > 0);
    assert_often(&reports, 50, "copied history", |it| it.bases.copied_back > 0);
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
        run(seed, None).is_ok().then_some((seed, violation))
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
        "a-stranded-follower-waits",
    ] {
        assert_found(bug, |seed, bug| run_with_crashes(seed, |it| it.wiring_bug = bug));
    }
}

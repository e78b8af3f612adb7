//! Storms with nodes of two versions.

use super::storms::{assert_often, check_seeds};
use crate::storm::run_with_upgrade;

#[test]
fn an_upgrade_in_a_storm_strands_no_node_and_ends() {
    let reports = check_seeds(|seed, trace| run_with_upgrade(seed, trace, true));
    assert_often(&reports, 10, "were finalized during the storm", |it| it.was_finalized);
    assert_often(&reports, 5, "were mixed throughout", |it| !it.was_finalized);
}

#[test]
fn going_back_without_leave_is_caught() {
    let broken = |seed| Some((seed, run_with_upgrade(seed, false, false).err()?));
    let (seed, violation) = (0..200).find_map(broken).expect("no seed stranded a node");
    assert!(violation.detail.contains("cannot follow"));
    run_with_upgrade(seed, false, true)
        .unwrap_or_else(|it| panic!("seed {seed}, with leave: {it}"));
}

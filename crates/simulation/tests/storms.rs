//! A quick set of seeds, and proof that the checkers catch planted bugs.

use forewarn_consensus::Bug;
use forewarn_simulation::{Promise, run};

#[test]
fn storms_break_no_promise() {
    for seed in 0..200 {
        if let Err(violation) = run(seed, |_| {}) {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 0..5 {
        assert_eq!(run(seed, |_| {}), run(seed, |_| {}));
    }
}

/// A bug may also trip the core's own assertions, which proves nothing about the checkers.
fn assert_caught(bug: Bug, by: &[Promise]) {
    let broken = |seed| {
        let outcome = std::panic::catch_unwind(|| run(seed, |it| it.consensus.bug = Some(bug)));
        outcome.ok()?.err().filter(|it| by.contains(&it.promise)).map(|it| (seed, it))
    };
    let (seed, violation) = (0..5_000).find_map(broken).expect("no seed caught the bug");
    println!("{bug:?} was caught by seed {seed}: {violation}");
}

#[test]
fn a_commit_before_the_leaders_flush_is_caught() {
    assert_caught(Bug::CommitBeforeLeaderFlush, &[Promise::Durable]);
}

#[test]
fn an_acknowledgement_before_the_flush_is_caught() {
    assert_caught(Bug::AckBeforeFlush, &[Promise::Durable]);
}

#[test]
fn a_vote_from_an_emptied_node_is_caught() {
    assert_caught(Bug::RecoveringNodeVotes, &[Promise::NeverLost]);
}

#[test]
fn counting_a_recovering_nodes_copy_is_caught() {
    assert_caught(Bug::RecoveringAckCounts, &[Promise::NeverLost, Promise::CaughtUpFirst]);
}

#[test]
fn an_early_admission_is_caught() {
    assert_caught(Bug::AdmitBeforeBarrierCommits, &[Promise::NeverLost, Promise::CaughtUpFirst]);
}

#[test]
fn a_cold_start_by_a_bare_majority_is_caught() {
    assert_caught(Bug::MusterOfMajority, &[Promise::NeverLost]);
}

use forewarn_cluster::archives::SealId;
use forewarn_types::Member;
use forewarn_types::tagged::Raw;

use super::*;
use crate::LastEntry;

fn list(ids: impl IntoIterator<Item = NodeId>) -> Members {
    Members(ids.into_iter().map(|id| Member::new(id, String::new())).collect())
}

fn ending_at(index: u64) -> Report {
    let last_entry = Some(LastEntry { term: 1, index, emptied: false });
    Report { last_entry, members: list(0..5), ..Report::default() }
}

/// The members 2 to 4 run. The operator's folder knows of no replica, and node 3 has heard of node 5.
fn survivors() -> Census {
    let mut reports = BTreeMap::from_iter((2..5).map(|id| (id, ending_at(10))));
    reports.insert(3, Report { known_replicas: list([5]), ..ending_at(9) });
    Census { members: (0..5).collect(), reports, ..Census::default() }
}

fn force(census: &Census, named: &[NodeId]) -> Result<(), Objection> {
    let ends = census.voters().into_iter().map(|id| (id, Archived::default()));
    census.check(Stake::End(&ends.collect()), named)
}

#[test]
fn a_replica_that_any_node_knows_must_show_that_it_is_no_further_or_be_named() {
    let cases = [
        (None, Err(Objection::SilentReplicas(vec![5]))),
        (Some(Report::default()), Err(Objection::SilentReplicas(vec![5]))),
        (Some(ending_at(11)), Err(Objection::ReplicaAhead(5))),
        (Some(Report { claimed: Some((1, 11)), ..ending_at(3) }), Err(Objection::ReplicaAhead(5))),
        (
            Some(Report { has_unread: true, ..ending_at(3) }),
            Err(Objection::Unread("replicas", vec![5])),
        ),
        (Some(ending_at(10)), Ok(())),
    ];
    for (report, verdict) in cases {
        let mut census = survivors();
        census.reports.extend(report.map(|it| (5, it)));
        assert_eq!(force(&census, &[0, 1]), verdict);
        assert_eq!(force(&census, &[0, 1, 5]), Ok(()));
    }
}

#[test]
fn every_member_of_the_newest_log_must_have_read_its_archives_or_be_named() {
    let mut census = survivors();
    assert_eq!(force(&census, &[0, 5]), Err(Objection::SilentMembers(vec![1])));
    let unasked = census.check(Stake::End(&[(2, Archived::default())].into()), &[0, 1, 5]);
    assert_eq!(unasked, Err(Objection::SilentMembers(vec![3, 4])));

    // It has been promoted since the folder was made.
    census.replicas.push(5);
    census.reports.insert(2, Report { members: list(0..6), ..ending_at(11) });
    assert_eq!(force(&census, &[0, 1]), Err(Objection::SilentMembers(vec![5])));
    assert_eq!(force(&census, &[0, 1, 5]), Ok(()));
}

#[test]
fn a_node_that_has_not_served_since_its_machine_booted_may_also_run_beside_the_silent() {
    let mut census = survivors();
    for id in 2..5 {
        assert!(census.may_be_outvoted());
        census.reports.insert(id, Report { has_served_here: true, ..ending_at(10) });
    }
    assert!(!census.may_be_outvoted());
}

fn serving(held: Held) -> Report {
    Report { role: Role::Follower, history: Some(held), ..ending_at(10) }
}

const TRIMMED: Held = Held {
    base: 900,
    lacks_through: 0,
    first_period: 9,
    archives: 2,
    archives_reached: 2,
    annexed: 0,
};

#[test]
fn history_is_not_given_up_while_a_node_or_an_archive_may_have_it() {
    let cases = [
        (4, None, Err(Objection::HistoryUnknown(vec![4]))),
        (5, None, Err(Objection::HistoryUnknown(vec![5]))),
        (4, Some(Held { archives_reached: 1, ..TRIMMED }), Err(Objection::ArchiveAway(vec![4]))),
        (5, Some(Held::default()), Err(Objection::ReplicaHasHistory(5))),
        (
            5,
            Some(Held { base: 200, first_period: 2, ..TRIMMED }),
            Err(Objection::ReplicaHasHistory(5)),
        ),
        (5, Some(Held { annexed: 4, ..TRIMMED }), Err(Objection::ReplicaHasHistory(5))),
        (5, Some(TRIMMED), Ok(())),
    ];
    for stake in [Stake::Beginning { unused_are_lost: false }, Stake::Periods(&(3..4), None)] {
        for (id, history, verdict) in cases.clone() {
            let mut reports = BTreeMap::from_iter((0..6).map(|id| (id, serving(TRIMMED))));
            reports.insert(id, Report { history, ..serving(TRIMMED) });
            let census = Census { replicas: vec![5], reports, ..Census::default() };
            assert_eq!(census.check(stake, &[]), verdict);
            assert_eq!(census.check(stake, &[id]), Ok(()));
        }
    }
}

#[test]
fn a_holder_of_any_part_of_a_gap_is_asked_for() {
    let mut reports = BTreeMap::from_iter((0..6).map(|id| (id, serving(TRIMMED))));
    let census = Census { replicas: vec![5], reports: reports.clone(), ..Census::default() };
    let tip = Some(SealId { period: 4, last_block: 400, digest: [0; 32] });
    let unused = Archives::default().with(Raw([1; 16]), tip);
    let verdict = |gap| census.check(Stake::Periods(&gap, Some(&unused)), &[]);
    assert_eq!(verdict(2..9), Err(Objection::UnusedArchive(2, 4)));
    assert_eq!(verdict(5..9), Ok(()));

    reports.insert(5, serving(Held { annexed: 5, ..TRIMMED }));
    let census = Census { reports, ..census };
    let verdict = |gap| census.check(Stake::Periods(&gap, None), &[]);
    assert_eq!(verdict(2..9), Err(Objection::ReplicaHasHistory(5)));
    assert_eq!(verdict(5..9), Ok(()));
}

#[test]
fn a_node_is_replaced_only_by_one_that_says_that_it_has_as_much() {
    let lacking = serving(Held { lacks_through: 900, ..TRIMMED });
    let cases = [
        (None, false),
        (Some(ending_at(10)), false),
        (Some(lacking), false),
        (Some(serving(TRIMMED)), true),
    ];
    for (new, may_go) in cases {
        let old = (0..5).map(|id| (id, serving(Held::default())));
        let census =
            Census { reports: old.chain(new.map(|it| (5, it))).collect(), ..Census::default() };
        assert_eq!(census.check(Stake::Node { old: 4, new: 5 }, &[]).is_ok(), may_go);
    }
}

#[test]
fn a_node_that_is_restarting_is_not_replaced_while_it_may_have_what_most_others_lack() {
    let lacking = Held { lacks_through: 900, ..TRIMMED };
    for old in [None, Some(ending_at(10))] {
        for (held, may_go) in [(lacking, false), (TRIMMED, true)] {
            let report = Report { members: list(0..6), ..serving(held) };
            let others = [0, 1, 2, 3, 5].map(|id| (id, report.clone()));
            let reports = others.into_iter().chain(old.clone().map(|it| (4, it))).collect();
            let census = Census { reports, ..Census::default() };
            assert_eq!(census.check(Stake::Node { old: 4, new: 5 }, &[]).is_ok(), may_go);
        }
    }
}

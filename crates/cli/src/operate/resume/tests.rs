use clap::{Args as _, FromArgMatches};
use forewarn_admin::LastEntry;
use forewarn_cluster::ClusterState;
use forewarn_config::OperatorFolder;
use forewarn_peers::{Authority, Operator, Roots};
use forewarn_types::{Member, Versions};

use super::*;

fn list(count: NodeId) -> Members {
    Members((0..count).map(|id| Member::new(id, "127.0.0.1:1".into())).collect())
}

/// The verdict on `--lost 0,1`, once the members 2 to 4 have answered, and found a head with these `decrees`. Their
/// logs and the operator's folder are from before node 5 was added, which is stopped. No node is left to ask.
fn weigh(decrees: Decrees) -> Result<(), Error> {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::generate().unwrap();
    authority.save(dir.path()).unwrap();
    let nodes = Vec::from_iter((0..5).map(|id| Host::new(id, "127.0.0.1", 1 + id).unwrap()));
    let (genesis, retired, silenced) = Default::default();
    let cluster = Cluster {
        folder: OperatorFolder::new(dir.path()),
        roster: Roster { genesis, for_testing: true, retired, silenced, nodes },
        roots: Roots::load(dir.path()).unwrap(),
        operator: Operator::new(&authority).unwrap(),
    };
    let line = ["resume", "--dir", "unused", "--lost", "0,1", "--lost-are-stopped"];
    let matches = Args::augment_args(clap::Command::new("resume")).get_matches_from(line);
    let args = Args::from_arg_matches(&matches).unwrap();

    let last_entry = Some(LastEntry { term: 1, index: 10, emptied: false });
    let report = Report {
        last_entry,
        members: list(5),
        newest_version: Versions::SIXTH,
        ..Report::default()
    };
    let left = &cluster.roster.nodes[2..];
    let survey = Survey(left.iter().map(|it| (it.clone(), Ok(report.clone()))).collect());
    let mut resumption = Resumption::new(&cluster, &args);
    resumption.ends = left.iter().map(|it| (it.id, Archived::default())).collect();
    resumption.decrees = Some(decrees);
    resumption.weigh(&survey, &cluster.census(&survey))
}

/// Such a head does not show that no member was added, so the start needs the operator's word.
#[test]
#[should_panic(expected = "known bug unlisted-member")]
fn a_start_is_not_forced_past_a_later_member_though_the_head_names_no_members() {
    let naming = |count| {
        let mut decrees = ClusterState::default().decrees(LogId::default());
        decrees.members = Some(list(count));
        decrees
    };
    weigh(naming(5)).unwrap();
    assert!(weigh(naming(6)).unwrap_err().to_string().contains("the archives name more nodes"));
    // As 0.5.0 wrote them, with none of the later fields.
    assert!(weigh(Decrees::default()).is_err(), "known bug unlisted-member: node 5 is not asked");
}

//! Sites in the cluster's state, and whose loss would stop payments.

use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer, Outcome};
use forewarn_types::wire::Wire;
use forewarn_types::{Member, Members, NodeId};

fn nodes(founded_at: u64, count: usize) -> Nodes {
    let voters = Members((0..count as NodeId).map(|id| Member::new(id, "h:1".into())).collect());
    Nodes { founded_at, voters }
}

fn order(state: &mut ClusterState, command: Command) -> Outcome {
    state.apply(2, &Order { by: Orderer::Operator, at_ms: 0, command })
}

/// A letter for each member's site, or `-`.
fn cluster(letters: &str) -> (ClusterState, Vec<NodeId>) {
    let mut state = ClusterState::default();
    state.set_nodes(nodes(1, letters.len()));
    for (id, letter) in (0..).zip(letters.chars()).filter(|it| it.1 != '-') {
        order(&mut state, Command::SetSite(vec![id], Some(letter.into()))).unwrap();
    }
    (state, (0..letters.len() as NodeId).collect())
}

fn but(all: &[NodeId], down: &[NodeId]) -> Vec<NodeId> {
    all.iter().copied().filter(|id| !down.contains(id)).collect()
}

#[test]
fn a_site_is_critical_if_the_working_members_elsewhere_are_no_majority() {
    for (letters, down, expected) in [
        ("aaabbbccc", &[][..], ""),
        ("aaabbbccc", &[0], ""),
        ("aaabbbccc", &[0, 1], "bc"),
        ("aaabbbccc", &[0, 3], "c"),
        ("aaabbbccc", &[0, 1, 2], "bc"),
        ("aaabb", &[], "a"),
        ("aabb", &[], "ab"),
        ("aabbc", &[], ""),
        ("aabb-", &[], "ab"),
        ("-----", &[], ""),
    ] {
        let (state, members) = cluster(letters);
        let critical = state.sites().critical(&members, &but(&members, down));
        assert_eq!(String::from_iter(critical), expected, "{letters} without {down:?}");
    }
}

#[test]
fn a_restart_or_a_removal_is_blamed_only_for_what_it_adds() {
    for (letters, down, node, by_restart, by_removal) in [
        ("aaabbbccc", &[][..], 0, "", ""),
        ("aaabbbccc", &[3], 0, "c", "c"),
        ("aaabbbccc", &[0], 0, "", ""),
        ("aaabbbccc", &[6, 7, 8], 0, "", ""),
        // No restart could be safer.
        ("aabbc", &[], 0, "", "b"),
        ("aabbc", &[4], 4, "", "ab"),
        ("aaabb", &[], 3, "", ""),
        ("aaaaa", &[1], 0, "", ""),
        // No member.
        ("aabbc", &[0], 7, "", ""),
    ] {
        let (state, members) = cluster(letters);
        let (sites, working) = (state.sites(), but(&members, down));
        let risked = [
            sites.risked_by_restart(node, &members, &working),
            sites.risked_by_removal(node, &members, &working),
        ];
        assert_eq!(
            risked.map(String::from_iter),
            [by_restart, by_removal],
            "{letters} {down:?} {node}"
        );
    }
}

#[test]
fn names_are_plain_and_bounded_and_only_operators_give_them() {
    let (mut state, _) = cluster("aabbc");
    let before = state.sites().clone();
    for name in ["", "-a", "a b", "a\n", "é", &"a".repeat(100_000)] {
        assert!(order(&mut state, Command::SetSite(vec![0], Some(name.into()))).is_err());
        assert!(order(&mut state, Command::PreferSite(Some(name.into()))).is_err());
    }
    assert!(order(&mut state, Command::SetSite((0..60_000).collect(), Some("a".into()))).is_err());
    assert!(order(&mut state, Command::PreferSite(Some("d".into()))).is_err());
    for command in [Command::SetSite(vec![0], None), Command::PreferSite(Some("a".into()))] {
        assert!(state.apply(3, &Order { by: Orderer::Node(0), at_ms: 0, command }).is_err());
    }
    assert_eq!(*state.sites(), before);
    assert!(state.to_bytes().len() < 4096);
}

#[test]
fn sites_are_saved_with_the_state_and_a_restored_cluster_has_none() {
    let (mut state, _) = cluster("aabbc");
    order(&mut state, Command::PreferSite(Some("b".into()))).unwrap();
    let mut loaded = ClusterState::from_bytes(&state.to_bytes()).unwrap();
    loaded.set_nodes(nodes(1, 5));
    assert_eq!(loaded, state);
    assert!(loaded.sites().is_preferred(2) && !loaded.sites().is_preferred(1));
    loaded.set_nodes(nodes(9, 5));
    assert!(loaded.sites().is_empty() && loaded.sites().preferred().is_none());
}

//! Runs the model: as it is, and with each planted bug.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn check(cluster: Cluster) -> impl Checker<Cluster> {
    let threads = crate::threads();
    cluster.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

#[test]
fn recovery_holds_in_every_short_history() {
    let setting =
        |name| std::env::var(name).ok().map(|it| it.parse::<u8>().expect("a small number"));
    let (nodes, steps) = (setting("MODEL_NODES").unwrap_or(3), setting("MODEL_STEPS").unwrap_or(3));
    let scenes = [
        (Scene::Fixed, nodes, steps),
        (Scene::Growing, nodes, steps),
        (Scene::Blackout, 5, steps - 1),
        (Scene::Forced, 5, steps - 2),
        (Scene::Shrinking, 5, steps - 1),
    ];
    for (scene, nodes, steps) in scenes {
        let checker = check(Cluster::new(scene, nodes.into(), steps, None));
        let states = checker.unique_state_count();
        println!("{scene:?}, {nodes} nodes, {steps} steps: {states} distinct states");
        checker.assert_properties();
    }
}

fn assert_caught(bug: Bug) {
    assert_caught_in(Scene::Fixed, 3, bug);
}

fn assert_caught_in(scene: Scene, nodes: NodeId, bug: Bug) {
    let find = |steps| check(Cluster::new(scene, nodes, steps, Some(bug))).discovery(SAFE);
    let path = (1..=4).find_map(find).expect("the bug went unnoticed");
    let broken = path.last_state().broken;
    println!("{bug:?} breaks {broken:?}: {:?}", path.into_actions());
}

#[test]
fn a_cold_start_by_old_founders_is_caught() {
    assert_caught_in(Scene::Blackout, 5, Bug::MusterOfFounders);
}

#[test]
fn a_cold_start_without_a_late_node_is_caught() {
    assert_caught_in(Scene::Blackout, 5, Bug::MusterWithoutLateNodes);
}

#[test]
fn a_forced_start_by_a_bare_majority_is_caught() {
    assert_caught_in(Scene::Forced, 5, Bug::ForceOfMajority);
}

#[test]
fn a_forced_start_by_an_old_list_of_members_is_caught() {
    assert_caught_in(Scene::Forced, 5, Bug::ForceOfOldMembers);
}

#[test]
fn a_dismissal_before_its_commit_is_caught() {
    assert_caught_in(Scene::Shrinking, 5, Bug::DismissBeforeCommit);
}

#[test]
fn a_vote_with_a_log_cut_at_its_damage_is_caught() {
    assert_caught(Bug::VoteWithCutLog);
}

#[test]
fn a_second_vote_in_one_term_is_caught() {
    assert_caught(Bug::VoteTwice);
}

#[test]
fn a_vote_from_an_emptied_node_is_caught() {
    assert_caught(Bug::RecoveringNodeVotes);
}

#[test]
fn counting_a_recovering_nodes_copy_is_caught() {
    assert_caught(Bug::RecoveringAckCounts);
}

#[test]
fn an_early_admission_is_caught() {
    assert_caught(Bug::AdmitBeforeBarrierCommits);
}

#[test]
fn a_cold_start_by_a_bare_majority_is_caught() {
    assert_caught(Bug::MusterOfMajority);
}

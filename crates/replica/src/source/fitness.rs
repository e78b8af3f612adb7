//! Whether a node would serve a replica's clients: by the rule of its own `/health`.

use forewarn_rpc::Status;
use forewarn_types::alarm::Code;

/// Old blocks are nothing to a replica. Nor is a halt a reason to leave, and it must be heard of.
pub(super) fn problem(status: &Status, is_late: bool) -> Option<String> {
    let refusing = status.alarms.iter().filter(|it| it.code.effect().refuses_payments());
    let (halts, faults): (Vec<_>, Vec<_>) = refusing.partition(|it| it.code == Code::Halted);
    if !faults.is_empty() {
        return Some("it takes no payments".into());
    }
    let (runs, alarms) = (halts.is_empty(), Default::default());
    let is_behind = status.is_behind && runs;
    Status { alarms, is_behind, is_copying_history: false, ..status.clone() }
        .problem(is_late && runs)
}

#[test]
fn a_node_that_fails_its_own_clients_is_no_source() {
    let sound = Status { role: forewarn_rpc::Role::Follower, leader: Some(1), ..Status::default() };
    assert_eq!(problem(&sound, false), None);
    assert_eq!(problem(&Status { is_copying_history: true, ..sound.clone() }, false), None);
    assert!(problem(&sound, true).is_some());
    assert!(problem(&Status { is_behind: true, ..sound.clone() }, false).is_some());
    assert!(problem(&Status { is_being_removed: true, ..sound }, false).is_some());
}

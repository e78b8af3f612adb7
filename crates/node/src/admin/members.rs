//! An operator's changes to the members, or to which of them leads.

use forewarn_admin::Declined;
use forewarn_replication::ChangeError;
use forewarn_types::{AgreedClock, Member, Moment, NodeId};
use serde_json::Value;

use crate::replica::Replica;
use crate::strength::{self, check_newcomer, is_down};
use crate::vitals::Means;

pub(super) fn move_leader(replica: &Replica, to: Option<NodeId>) -> Result<Value, Declined> {
    answer(replica.replication.transfer_leadership(to))
}

pub(super) fn add(replica: &Replica, member: &Member) -> Result<Value, Declined> {
    check_id(replica, member)?;
    answer(replica.replication.add_member(member.clone()))
}

pub(super) fn add_if_fit(
    replica: &Replica,
    own: NodeId,
    member: &Member,
    wall_ms: u64,
    has_room: bool,
    replaces: Option<NodeId>,
) -> Result<Value, Declined> {
    check_id(replica, member)?;
    let is_able = Moment::now().wall_ms.abs_diff(wall_ms) <= AgreedClock::TOLERANCE_MS;
    let means = Means { is_able, has_room, has_history: false };
    let turn = check_newcomer(replica, own, member.id, means)?;
    let added = replica.replication.add_member(member.clone());
    drop(turn);
    answer(match added {
        // From an even size, so the rest tolerate as many faults as before.
        Err(ChangeError::Behind(id)) if Some(id) == replaces && is_down(replica, id) => {
            // The command then asks again.
            strength::remove(replica, own, id, false, None)?.and(Err(ChangeError::Busy))
        }
        added => added,
    })
}

pub(super) fn remove(
    replica: &Replica,
    own: NodeId,
    id: NodeId,
    is_lost: bool,
    working: Option<&[NodeId]>,
) -> Result<Value, Declined> {
    match strength::remove(replica, own, id, is_lost, working)? {
        // An earlier attempt got there.
        Err(ChangeError::NotMember(_)) => Ok(Value::Null),
        removed => answer(removed),
    }
}

/// A listed replica's id is only for that machine.
fn check_id(replica: &Replica, member: &Member) -> Result<(), Declined> {
    match replica.ledger.cluster().replicas().get(member.id) {
        Some(listed) if listed.key != member.key => {
            Err(Declined::ForGood(ChangeError::Taken(member.id).to_string()))
        }
        _ => Ok(()),
    }
}

fn answer(changed: Result<impl Into<Value>, ChangeError>) -> Result<Value, Declined> {
    changed.map(Into::into).or_else(|error| match error {
        // An earlier attempt got there.
        ChangeError::AlreadyMember(_) => Ok(Value::Null),
        ChangeError::NotMember(_)
        | ChangeError::TooFew
        | ChangeError::TooMany
        | ChangeError::Removed(_)
        | ChangeError::Taken(_)
        | ChangeError::Outgrown { .. }
        | ChangeError::Unaware { .. }
        | ChangeError::RemovesLeader => Err(Declined::ForGood(error.to_string())),
        _ => Err(Declined::ForNow(error.to_string())),
    })
}

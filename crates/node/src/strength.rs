//! Whether the cluster can commit without one of its members, or with one more.
//!
//! A member's own account does not show that: it may be cut off from the leader, or have a full
//! disk that nothing has yet been written to. So the leader appends an entry, and counts who stores it.
//! Nor does one entry show that a member could carry payments, so its [`Means`] count too.
//! One that is on [leave](forewarn_cluster::Leaves) never counts. Nor, for a removal, does one that lacks history.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_admin::Declined;
use forewarn_cluster::ClusterState;
use forewarn_replication::{ChangeError, Role};
use forewarn_types::{Members, NodeId};
use parking_lot::MutexGuard;

use crate::replica::Replica;
use crate::vitals::{MEANS_DELAY, Means};

/// A member that takes longer than this to store an entry could not carry payments.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub(crate) enum Absence {
    /// It stays a member, so the majority stays as large.
    Restart,
    Removal,
    /// It makes the majority larger, and cannot be counted on.
    WeakNewcomer,
}

/// Succeeds once enough of the other members have stored an entry appended after this call, and have
/// the means that the spared one has. So a cluster in which all are short of room can be restarted.
/// Returns those, and the spared one too if it has stored the entry.
pub(crate) fn spare(
    Replica { replication, vitals, ledger, .. }: &Replica,
    own: NodeId,
    spared: NodeId,
    absence: Absence,
) -> Result<Vec<NodeId>, Declined> {
    let before = replication.status();
    let others = before.members.0.iter().filter(|member| member.id != spared);
    let others = Members(others.cloned().collect());
    let (size, model) = match absence {
        Absence::Restart => (before.members.0.len(), spared),
        Absence::Removal => (others.0.len(), spared),
        Absence::WeakNewcomer => (others.0.len() + 1, own),
    };
    let needed = Members::majority_of(size);
    replication.confirm(before.term, Box::new(|| {}));
    let deadline = Instant::now() + PATIENCE;
    thread::sleep(MEANS_DELAY);
    loop {
        let now = replication.status();
        if now.role != Role::Leader || now.term != before.term || now.members != before.members {
            return Err(Declined::ForNow(ChangeError::NotLeader.to_string()));
        }
        let has_stored = |id: &NodeId| {
            let mut followers = now.followers.iter().filter(|it| it.id == *id && !it.recovering);
            *id == own || followers.any(|follower| follower.durable > before.last.index)
        };
        let (able, unable): (Vec<_>, Vec<_>) = others.ids().partition(has_stored);
        let wanted = vitals.means(model).unwrap_or_default();
        let has_means = |id: &NodeId| vitals.means(*id).unwrap_or_default().covers(wanted);
        let state = ledger.cluster();
        let is_away = |id: &NodeId| state.leaves().of(*id).is_some();
        let (mut strong, weak): (Vec<_>, Vec<_>) =
            able.iter().copied().partition(|id| has_means(id) || is_away(id));
        let (has_enough, verdict) =
            (strong.len() >= needed, state.leaves().check(spared, &strong, needed));
        strong.retain(|id| !is_away(id));
        if verdict.is_ok() || Instant::now() > deadline && has_enough {
            strong.extend(Some(spared).filter(has_stored));
            return verdict.map(|()| strong).map_err(Declined::ForGood);
        } else if Instant::now() > deadline {
            let weak = (!weak.is_empty()).then(|| {
                format!(". Of the first, {weak:?} have a nearly full disk or a wrong clock, cannot use their disk, or are restarting")
            });
            return Err(Declined::ForGood(format!(
                "without node {spared} there would be no majority: a commit needs {needed} nodes, \
                 {able:?} store the leader's entries, and {unable:?} do not{}; see `forewarn status`",
                weak.unwrap_or_default()
            )));
        }
        thread::sleep(POLL);
    }
}

/// Removes a member that can be spared. The inner error is that of consensus.
///
/// No length of silence tells a death from a pause. So a silent member counts as holding history,
/// unless the operator says that it `is_lost`. One that lacks some may have the only copy of the rest, or a volume
/// that is only away. So without that word it goes only if another member has all.
pub(crate) fn remove(
    replica: &Replica,
    own: NodeId,
    id: NodeId,
    is_lost: bool,
    working: Option<&[NodeId]>,
) -> Result<Result<(), ChangeError>, Declined> {
    let before = replica.vitals.means(id);
    let mut able = spare(replica, own, id, Absence::Removal)?;
    let reports = [before, replica.vitals.means(id)].into_iter().flatten();
    let has_history = reports.map(|it| it.has_history).max().or(able.contains(&id).then_some(true));
    // No leave, and no other removal, may come between the count and the change.
    let _turn = replica.orders.take_turn()?;
    let rest = Vec::from_iter(replica.replication.status().members.ids().filter(|it| *it != id));
    able.retain(|it| rest.contains(it));
    let needed = Members::majority_of(rest.len());
    replica.ledger.cluster().leaves().check(id, &able, needed).map_err(Declined::ForNow)?;
    if let Some(working) = working {
        let members = Vec::from_iter(replica.replication.status().members.ids());
        check_sites(&replica.ledger.cluster(), id, Absence::Removal, &members, working)?;
    }
    match has_history {
        Some(true) => check_history(replica, id).map_err(Declined::ForNow)?,
        None if !is_lost => check_history(replica, id).map_err(|why| {
            Declined::ForNow(format!(
                "{why}. Node {id} is silent, and may still have its copy. If that is gone for good, \
                 run `forewarn remove-node {id} --lost`"
            ))
        })?,
        Some(false) if !is_lost && !rest.iter().any(|it| holds_history(replica, *it)) => {
            return Err(Declined::ForNow(format!(
                "no other member is known to hold all of history, and node {id} may have what they lack. \
                 To do without that, run `forewarn remove-node {id} --lost`"
            )));
        }
        _ => {}
    }
    Ok(replica.replication.remove_member(id))
}

/// The operator's command has checked the sites, and has found those members `working`. Another may have taken
/// some away since.
pub(crate) fn check_sites(
    state: &ClusterState,
    id: NodeId,
    absence: Absence,
    members: &[NodeId],
    working: &[NodeId],
) -> Result<(), Declined> {
    let working = state.leaves().staying_for(id, working);
    let risked = match absence {
        Absence::Restart => state.sites().risked_by_restart(id, members, &working),
        _ => state.sites().risked_by_removal(id, members, &working),
    };
    let Some(site) = risked.first() else { return Ok(()) };
    Err(Declined::ForGood(format!(
        "losing site {site} would then stop payments, since another command has just taken a member away. Run \
         this again once that has ended"
    )))
}

fn holds_history(replica: &Replica, id: NodeId) -> bool {
    replica.vitals.means(id).is_some_and(|it| it.has_history)
}

/// Fails unless a majority of the members other than `id` are known to hold all of history.
fn check_history(replica: &Replica, id: NodeId) -> Result<(), String> {
    let has_history = |id: &NodeId| holds_history(replica, *id);
    let (holders, lacking): (Vec<_>, Vec<_>) =
        replica.replication.status().members.ids().filter(|it| *it != id).partition(has_history);
    if holders.len() < Members::majority_of(holders.len() + lacking.len()) {
        return Err(format!(
            "without node {id} no majority would hold all of history, since {lacking:?} are still \
             copying it, or do not answer; see `forewarn status`"
        ));
    }
    Ok(())
}

/// Fails if the larger majority would need a newcomer that lacks the means that the leader has.
/// For such a newcomer it returns the turn for orders, to hold until the change is made.
pub(crate) fn check_newcomer(
    replica: &Replica,
    own: NodeId,
    id: NodeId,
    means: Means,
) -> Result<Option<MutexGuard<'_, ()>>, Declined> {
    let wanted = Means { is_able: true, ..replica.vitals.means(own).unwrap_or_default() };
    let counted = replica.replication.status().members;
    if counted.contains(id) || means.covers(wanted) {
        return Ok(None);
    }
    // Only for now, since one that has just opened its data has yet to measure its room.
    spare(replica, own, id, Absence::WeakNewcomer).map_err(|why| {
        Declined::ForNow(format!(
            "node {id} has a nearly full disk or a wrong clock, or has just started; {why}"
        ))
    })?;
    // No other weak newcomer, and no removal, may come between the count and the change.
    let (turn, _) = replica.orders.take_turn()?;
    if replica.replication.status().members != counted {
        return Err(Declined::ForNow(ChangeError::Busy.to_string()));
    }
    Ok(Some(turn))
}

/// Whether the leader has not heard from a member for longer than any check here waits.
pub(crate) fn is_down(replica: &Replica, id: NodeId) -> bool {
    let followers = replica.replication.status().followers;
    followers.iter().any(|it| it.id == id && Duration::from_millis(it.silent_ms) > PATIENCE)
}

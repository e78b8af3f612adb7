//! Whether the cluster can commit without one of its members, or with one more.
//!
//! A member's own account does not show that: it may be cut off from the leader, or have a full
//! disk that nothing has yet been written to. So the leader appends an entry, and counts who stores it.
//! Nor does one entry show that a member could carry payments, so its [`Means`] count too.
//! A node that has been spared still answers for a moment, so it is on *leave*, and does not count.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use forewarn_admin::Declined;
use forewarn_replication::{ChangeError, Role};
use forewarn_types::{Members, NodeId};
use parking_lot::Mutex;

use crate::replica::Replica;
use crate::vitals::{MEANS_DELAY, Means};

/// A member that takes longer than this to store an entry could not carry payments.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);
/// For a command that never ends its leave. By then the node has tried its program and has stopped.
const LEAVE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Leaves {
    open: Mutex<Vec<Leave>>,
    next: AtomicU64,
}

struct Leave {
    number: u64,
    node: NodeId,
    given: Instant,
}

impl Leaves {
    /// An earlier run's numbers must be below `first`.
    pub fn numbered_from(first: u64) -> Self {
        Self { open: Mutex::default(), next: first.into() }
    }

    pub fn end(&self, number: u64) {
        self.open.lock().retain(|leave| leave.number != number);
    }
}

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
/// Returns the number of its leave.
pub(crate) fn spare(
    Replica { replication, vitals, .. }: &Replica,
    Leaves { open, next }: &Leaves,
    own: NodeId,
    spared: NodeId,
    absence: Absence,
) -> Result<u64, Declined> {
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
        let (strong, weak): (Vec<_>, Vec<_>) = able.iter().copied().partition(has_means);
        let mut leaves = open.lock();
        leaves.retain(|leave| leave.given.elapsed() < LEAVE_MAX);
        let is_away = |id: &NodeId| leaves.iter().any(|leave| leave.node == *id);
        let (away, staying): (Vec<_>, Vec<_>) = strong.iter().copied().partition(is_away);
        if staying.len() >= needed {
            let number = next.fetch_add(1, Ordering::Relaxed);
            leaves.push(Leave { number, node: spared, given: Instant::now() });
            return Ok(number);
        } else if Instant::now() > deadline && strong.len() >= needed {
            return Err(Declined::ForGood(format!(
                "without node {spared} there would be no majority, since another command is taking \
                 {away:?} away. Try again once that has ended, or {LEAVE_MAX:?} after it was interrupted"
            )));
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
        drop(leaves);
        thread::sleep(POLL);
    }
}

/// Fails if the larger majority would need a newcomer that lacks the means that the leader has.
pub(crate) fn check_newcomer(
    replica: &Replica,
    leaves: &Leaves,
    own: NodeId,
    id: NodeId,
    means: Means,
) -> Result<(), Declined> {
    let wanted = Means { is_able: true, ..replica.vitals.means(own).unwrap_or_default() };
    if replica.replication.status().members.contains(id) || means.covers(wanted) {
        return Ok(());
    }
    // Only for now, since one that has just opened its data has yet to measure its room.
    let leave = spare(replica, leaves, own, id, Absence::WeakNewcomer).map_err(|why| {
        Declined::ForNow(format!(
            "node {id} has a nearly full disk or a wrong clock, or has just started; {why}"
        ))
    })?;
    leaves.end(leave);
    Ok(())
}

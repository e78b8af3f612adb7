//! Whether the cluster can commit without one of its members.
//!
//! A member's own account does not show that: it may be cut off from the leader, or have a full
//! disk that nothing has yet been written to. So the leader appends an entry, and counts who stores it.
//! Nor does one entry show that a member could carry payments, so its [`Means`] count too.
//!
//! [`Means`]: crate::vitals::Means

use std::thread;
use std::time::{Duration, Instant};

use forewarn_admin::Declined;
use forewarn_replication::{ChangeError, Role};
use forewarn_types::{Members, NodeId};

use crate::replica::Replica;
use crate::vitals::MEANS_DELAY;

/// A member that takes longer than this to store an entry could not carry payments.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Absence {
    /// It stays a member, so the majority stays as large.
    Restart,
    Removal,
}

/// Succeeds once enough of the other members have stored an entry appended after this call, and have
/// the means that the spared one has. So a cluster in which all are short of room can be restarted.
pub(crate) fn can_spare(
    Replica { replication, vitals, .. }: &Replica,
    own: NodeId,
    spared: NodeId,
    absence: Absence,
) -> Result<(), Declined> {
    let before = replication.status();
    let others = before.members.0.iter().filter(|member| member.id != spared);
    let others = Members(others.cloned().collect());
    let needed = if absence == Absence::Removal { &others } else { &before.members }.majority();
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
        let wanted = vitals.means(spared).unwrap_or_default();
        let has_means = |id: &NodeId| vitals.means(*id).unwrap_or_default().covers(wanted);
        let (strong, weak): (Vec<_>, Vec<_>) = able.iter().copied().partition(has_means);
        if strong.len() >= needed {
            return Ok(());
        } else if Instant::now() > deadline {
            let weak = (!weak.is_empty()).then(|| {
                format!(". Of the first, {weak:?} have a nearly full disk or a wrong clock")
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

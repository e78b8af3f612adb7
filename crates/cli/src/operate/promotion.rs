//! The replicas' part in a forced start: they can take the places of the lost members.
//! No step needs a leader, or anything of a lost node's.

use anyhow::{Result, ensure};
use forewarn_admin::{Declined, Report};
use forewarn_config::{Host, Roster};
use forewarn_types::{Members, NodeId};

use super::keys::Lifetime;
use super::{Cluster, LEADER_PATIENCE, retry};
use crate::process::print;
use crate::threads::each_at_once;

/// The hosts of `ids`.
pub(super) fn choose(found: &Roster, ids: &[NodeId], lost: &[NodeId]) -> Result<Vec<Host>> {
    for id in ids {
        ensure!(!lost.contains(id), "node {id} cannot be both lost and promoted");
        ensure!(found.ids().any(|it| it == *id), "the cluster has no node {id}");
    }
    Ok(found.nodes.iter().filter(|it| ids.contains(&it.id)).cloned().collect())
}

pub(super) fn check_size(size: usize) -> Result<()> {
    ensure!(
        Members::VOTERS.contains(&size),
        "that would leave {size} members, and a cluster has {} to {}. `forewarn add-node --replica \
         --create-only` makes a node that can be started and promoted too",
        Members::VOTERS_MIN,
        Members::VOTERS_MAX
    );
    Ok(())
}

impl Cluster {
    /// All at once, since the cluster is down meanwhile.
    pub(super) fn restart_as_newcomers(&self, hosts: &[Host], lifetime: &Lifetime) -> Result<()> {
        each_at_once(hosts, |host| self.restart_as_newcomer(host, lifetime)).into_iter().collect()
    }

    /// Until the log has dismissed the `lost`, after which no start waits for them.
    pub(super) fn await_promoted(&mut self, promoted: &[Host], lost: &[NodeId]) -> Result<()> {
        if promoted.is_empty() {
            return Ok(());
        }
        let (_, Report { members, .. }) = self.follow_leader(None)?;
        ensure!(
            promoted.iter().all(|it| members.contains(it.id)),
            "the cluster has a leader without this order, and its members are as they were. Change them \
             with `forewarn promote-node` and `forewarn remove-node`"
        );
        let gone = Vec::from_iter(lost.iter().filter(|id| !members.contains(**id)));
        retry("removing the lost members", LEADER_PATIENCE, || {
            let register = self.register().ok().flatten();
            let is_done =
                register.is_some_and(|it| gone.iter().any(|id| it.0.removed.contains(id)));
            match is_done || gone.is_empty() {
                true => Ok(()),
                false => Err(Declined::ForNow("that has yet to commit".into()).into()),
            }
        })?;
        self.follow_log(None)?;
        print(format_args!(
            "the members are {:?}. Never start the nodes {gone:?} again, and destroy their keys/",
            Vec::from_iter(members.ids())
        ));
        Ok(())
    }
}

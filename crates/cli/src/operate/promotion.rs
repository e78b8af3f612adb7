//! The replicas' part in a forced start: their data is not given up unawares, and they can take the places of
//! the lost members. No step needs a leader, or anything of a lost node's.

use std::thread;

use anyhow::{Result, ensure};
use forewarn_admin::{Declined, Report};
use forewarn_config::Host;
use forewarn_types::{Members, NodeId};

use super::keys::Lifetime;
use super::{Cluster, LEADER_PATIENCE, Survey, retry};
use crate::process::print;

impl Cluster {
    /// The hosts of `ids`, which join `members`.
    pub(super) fn choose_promoted(
        &self,
        ids: &[NodeId],
        lost: &[NodeId],
        members: &mut Vec<NodeId>,
    ) -> Result<Vec<Host>> {
        let mut hosts = Vec::new();
        for id in ids {
            ensure!(!lost.contains(id), "node {id} cannot be both lost and promoted");
            let host = self.host(*id)?;
            hosts.extend((!hosts.contains(host)).then(|| host.clone()));
            members.extend((!members.contains(id)).then_some(id));
        }
        let size = members.iter().filter(|id| !lost.contains(id)).count();
        ensure!(
            ids.is_empty() || Members::VOTERS.contains(&size),
            "that would leave {size} members, and a cluster has {} to {}. `forewarn add-node --replica \
             --create-only` makes a node that can be started and promoted too",
            Members::VOTERS_MIN,
            Members::VOTERS_MAX
        );
        Ok(hosts)
    }

    /// All at once, since the cluster is down meanwhile.
    pub(super) fn restart_as_newcomers(&self, hosts: &[Host], lifetime: &Lifetime) -> Result<()> {
        thread::scope(|scope| {
            let restart = |host| scope.spawn(move || self.restart_as_newcomer(host, lifetime));
            let restarts = Vec::from_iter(hosts.iter().map(restart));
            restarts.into_iter().try_for_each(|it| it.join().expect("a restart does not panic"))
        })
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

impl Survey {
    /// A replica has only committed entries. So one that is further than all the `members` has what a forced
    /// start must keep, and one that is silent may have.
    pub(super) fn check_replicas(
        &self,
        members: &[NodeId],
        lost: &[NodeId],
    ) -> Result<(), Declined> {
        let end = |it: &Report| it.last_entry.map(|last| (last.term, last.index));
        let voters = self.reports().filter(|(host, _)| members.contains(&host.id));
        let best = voters.filter_map(|(_, it)| end(it)).max();
        let is_left_out =
            |it: &Host| it.is_replica && ![members, lost].iter().any(|ids| ids.contains(&it.id));
        let ends = self.0.iter().filter(|(host, _)| is_left_out(host));
        let ends = Vec::from_iter(ends.map(|(host, it)| (it.as_ref().ok().and_then(end), host.id)));
        let silent = Vec::from_iter(ends.iter().filter(|it| it.0.is_none()).map(|it| it.1));
        match ends.iter().max().filter(|it| it.0 > best) {
            Some((_, id)) => Err(Declined::ForNow(format!(
                "replica {id} has entries that no member has, which may be receipted blocks. Keep them \
                 with --promote {id}, or give them up by naming it in --lost"
            ))),
            None if silent.is_empty() => Ok(()),
            None => Err(Declined::ForNow(format!(
                "the replicas {silent:?} show no log, and may hold the only copy of a receipted block. \
                 Start them, or name them in --lost"
            ))),
        }
    }
}

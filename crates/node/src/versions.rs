//! This node's part in an upgrade: saying what its executable supports, and heeding the cluster's version.

use std::sync::atomic::Ordering::Relaxed;

use forewarn_admin::Declined;
use forewarn_cluster::{Command, Orderer};
use forewarn_peers::{Channel, Peers, Profile};
use forewarn_types::alarm::Alarm;
use forewarn_types::wire::Wire;
use forewarn_types::{Version, Versions, alarm};

use crate::Node;
use crate::orders::Orders;
use crate::replica::Replica;

/// Keeps out the peers whose executables do not reach `version`.
pub(crate) fn heed(peers: &Peers, version: Version) {
    peers.set_profile(Profile { versions: Versions::SUPPORTED.since(version) });
}

pub(crate) fn follow(node: &Node, orders: &Orders) {
    let (folder, peers) = (node.folder.clone(), node.peers.clone());
    let (mut noted, leave) = (folder.version(), node.restarting.leave.clone());
    for name in &node.config.ignored {
        tracing::warn!("ignoring {}", forewarn_config::ignoring(name));
    }
    orders.pursue(move |state| {
        let (id, version, own) = (peers.id(), state.version(), Versions::SUPPORTED);
        if noted < version && folder.raise_version(version).is_ok() {
            noted = version;
        }
        metrics::gauge!("forewarn_cluster_version").set(version);
        // In a cold start the store may be from before the raise, and no old executable may then come to lead.
        heed(&peers, version.max(noted));
        state.duty_of(id, own, *leave.lock())
    });
    #[cfg(feature = "next-version")]
    crate::next_version::follow(node, orders);
}

impl Replica {
    /// Why a cluster that has a leader serves nobody.
    pub(crate) fn too_old(&self) -> Option<Alarm> {
        let state = self.ledger.cluster();
        let old = (state.must_rise() && self.caught_up.load(Relaxed)).then(|| state.old_members());
        old.filter(|it| !it.is_empty()).map(|old| {
            alarm!(
                ClusterTooOld,
                "the cluster is at version {}, and serves nobody until the nodes {:?} run this release too. Start \
                 them with it, or remove them",
                state.version(),
                old
            )
        })
    }
}

impl Node {
    /// As far as this node has applied the log.
    pub(crate) fn cluster_version(&self) -> Version {
        self.replica.get().map_or_else(|| self.folder.version(), |it| it.ledger.cluster().version())
    }

    /// On the leader. Raises the cluster's version to the newest that any node's executable has. Returns
    /// the versions before and after.
    pub(crate) fn finalize_upgrade(
        &self,
        replica: &Replica,
        by: Orderer,
    ) -> Result<[Version; 2], Declined> {
        replica.orders.confirm_lead()?;
        let state = replica.ledger.cluster();
        if let Some(id) = self.peers.members().ids().find(|&id| state.nodes().get(id).is_none()) {
            return Err(Declined::ForNow(format!("node {id} is being added")));
        }
        let running = |id| {
            let heard =
                self.peers.profile(id).filter(|_| self.peers.is_connected(id, Channel::Control));
            (id == self.config.id).then_some(Versions::SUPPORTED).or(heard.map(|it| it.versions))
        };
        let to = state.version_to_raise_to(running).map_err(Declined::ForNow)?;
        replica.orders.take(by, &Command::RaiseVersion(to).to_bytes())?;
        Ok([state.version(), to])
    }
}

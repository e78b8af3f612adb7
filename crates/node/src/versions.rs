//! This node's part in an upgrade: saying what its program supports, and heeding the cluster's version.

use forewarn_admin::Declined;
use forewarn_cluster::{Command, Orderer};
use forewarn_peers::{Channel, Profile};
use forewarn_types::wire::Wire;
use forewarn_types::{Version, Versions};

use crate::Node;
use crate::orders::Orders;
use crate::replica::Replica;

pub(crate) fn follow(Node { folder, peers, .. }: &Node, orders: &Orders) {
    let (folder, peers, mut noted) = (folder.clone(), peers.clone(), Versions::FIRST);
    orders.pursue(move |state| {
        let (id, version, own) = (peers.id(), state.version(), Versions::SUPPORTED);
        if noted < version && folder.raise_version(version).is_ok() {
            noted = version;
        }
        metrics::gauge!("forewarn_cluster_version").set(version);
        let (role, _) = state.nodes().get(id)?;
        peers.set_profile(Profile { versions: Versions { oldest: version, ..own }, role });
        (state.versions_of(id) != own).then_some(Command::Announce(own))
    });
}

impl Node {
    /// As far as this node has applied the log.
    pub(crate) fn cluster_version(&self) -> Version {
        self.replica.get().map_or_else(|| self.folder.version(), |it| it.ledger.cluster().version())
    }

    /// On the leader. Raises the cluster's version to the newest that any node's program has. Returns
    /// the versions before and after.
    pub(crate) fn finalize_upgrade(&self, replica: &Replica) -> Result<[Version; 2], Declined> {
        replica.orders.confirm_lead()?;
        let state = replica.ledger.cluster();
        let mut running = Vec::new();
        // The log has only a node's last word, and one that is down may have been given another program.
        for id in state.nodes().ids() {
            let heard =
                self.peers.profile(id).filter(|_| self.peers.is_connected(id, Channel::Control));
            let own = (id == self.config.id).then_some(Versions::SUPPORTED);
            match own.or(heard.map(|it| it.versions)).map(|it| it.newest) {
                Some(newest) if newest == state.versions_of(id).newest => running.push(newest),
                Some(_) => return Err(Declined::ForNow(format!("node {id} has not caught up"))),
                None => {
                    return Err(Declined::ForNow(format!(
                        "node {id} is down or cut off, so nothing shows that it could follow. Start \
                         it, or remove it"
                    )));
                }
            }
        }
        let to = running.into_iter().fold(state.version(), Version::max);
        replica.orders.take(Orderer::Operator, &Command::RaiseVersion(to).to_bytes())?;
        Ok([state.version(), to])
    }
}

//! Each node's role and key.

use forewarn_types::{Member, Members, NodeId, NodeRole};

/// As the log's lists have them. Consensus must know those before they commit, so no command changes them,
/// and they are not saved a second time: two records of the members could drift apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Nodes {
    /// The index of the entry with which `init` or `restore` made the cluster. Before it, the same ids
    /// named other nodes.
    pub founded_at: u64,
    pub voters: Members,
    pub replicas: Members,
}

impl Nodes {
    pub fn iter(&self) -> impl Iterator<Item = (NodeRole, &Member)> {
        let voters = self.voters.0.iter().map(|it| (NodeRole::Voter, it));
        voters.chain(self.replicas.0.iter().map(|it| (NodeRole::Replica, it)))
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.iter().map(|(_, member)| member.id)
    }

    pub fn get(&self, id: NodeId) -> Option<(NodeRole, &Member)> {
        self.iter().find(|(_, member)| member.id == id)
    }
}

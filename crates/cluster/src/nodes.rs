//! The members.

use forewarn_types::{Member, Members, NodeId};

/// As the log's lists have them. Consensus must know those before they commit, so no command changes them,
/// and they are not saved a second time: two records of the members could drift apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Nodes {
    /// The index of the entry with which `init` or `restore` made the cluster. Before it, the same ids
    /// named other nodes.
    pub founded_at: u64,
    pub voters: Members,
}

impl Nodes {
    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.voters.ids()
    }

    pub fn get(&self, id: NodeId) -> Option<&Member> {
        self.voters.get(id)
    }
}

//! The nodes that may follow the log without a vote.
//!
//! No majority counts them, so consensus does not know them. The list tells a node whom it may feed, and
//! a replica where the others are.

use forewarn_types::{Member, Members, NodeId};

use crate::{Nodes, Outcome};

/// Every save of the store carries the list.
const REPLICAS_MAX: usize = 256;
/// The longest host name, and a port.
const ADDRESS_BYTES_MAX: usize = 260;

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Replicas {
    /// By id.
    #[n(0)]
    pub list: Members,
    /// That of the cluster whose replicas these are.
    #[n(1)]
    founded_at: u64,
}

impl Replicas {
    pub fn add(&mut self, replica: &Member, nodes: &Nodes) -> Outcome {
        let id = replica.id;
        if nodes.voters.contains(id) {
            return Err(format!("node {id} is a member"));
        } else if self.list.get(id).is_some_and(|it| it.key != replica.key) {
            return Err(format!("another machine is a replica as node {id}"));
        } else if replica.key.is_none() || replica.address.len() > ADDRESS_BYTES_MAX {
            return Err("a replica needs a certificate, and an address of a usual length".into());
        }
        self.remove(id);
        self.list.0.push(replica.clone());
        self.list.0.sort_by_key(|it| it.id);
        self.founded_at = nodes.founded_at;
        match self.list.0.len() > REPLICAS_MAX {
            true => Err(format!("a cluster has at most {REPLICAS_MAX} replicas")),
            false => Ok(()),
        }
    }

    pub fn remove(&mut self, id: NodeId) {
        self.list.0.retain(|it| it.id != id);
    }

    /// One that has been promoted leaves the list by that, and a restored cluster has none.
    pub fn follow(&mut self, nodes: &Nodes) {
        self.list
            .0
            .retain(|it| self.founded_at == nodes.founded_at && !nodes.voters.contains(it.id));
    }
}

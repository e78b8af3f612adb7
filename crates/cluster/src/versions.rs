//! The cluster's version, and those that each node's executable supports.

use std::collections::BTreeMap;

use forewarn_types::{NodeId, Version, Versions};

use crate::periods::UNDATED;
use crate::{Leaves, Nodes, Orderer, Outcome, Stamp};

/// What a node supports until it says otherwise, so that an executable with no more has nothing to announce.
const UNANNOUNCED: Versions = Versions { oldest: Versions::FIRST, newest: Versions::FIRST };

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Versioning {
    /// `None` at the first version.
    #[n(0)]
    raised: Option<(Version, Stamp)>,
    /// Each with the index of its announcement.
    #[n(1)]
    announced: BTreeMap<NodeId, (Versions, u64)>,
    /// Each version but the first, after the first block that was made at it. Oldest first.
    #[cbor(n(2), default)]
    eras: Vec<(u64, Version)>,
}

impl Versioning {
    pub fn current(&self) -> Version {
        self.raised.as_ref().map_or(Versions::FIRST, |(version, _)| *version)
    }

    pub fn at(&self, block: u64) -> Version {
        let era = self.eras.iter().rfind(|(from, _)| *from <= block);
        era.map_or(Versions::FIRST, |(_, version)| *version)
    }

    pub fn date(&mut self, next_block: u64) {
        self.eras.iter_mut().for_each(|(from, _)| *from = next_block.min(*from));
    }

    pub fn of(&self, node: NodeId) -> Versions {
        self.announced.get(&node).map_or(UNANNOUNCED, |(versions, _)| *versions)
    }

    pub fn announce(&mut self, versions: Versions, stamp: &Stamp, nodes: &Nodes) -> Outcome {
        match stamp.by {
            Orderer::Node(id) if self.of(id) == versions => {}
            Orderer::Node(id) if nodes.get(id).is_some() => {
                self.announced.insert(id, (versions, stamp.index));
            }
            _ => return Err("only a node of the cluster can announce its versions".into()),
        }
        Ok(())
    }

    pub fn raise(&mut self, to: Version, stamp: &Stamp, nodes: &Nodes, leaves: &Leaves) -> Outcome {
        if to < self.current() {
            return Err(format!(
                "the cluster is at version {}, and cannot go back",
                self.current()
            ));
        } else if to == self.current() {
            return Ok(());
        }
        if let Some(id) = nodes.ids().find(|&id| !self.of(id).contains(to)) {
            return Err(format!("node {id} supports {}, and could not follow", self.of(id)));
        }
        if let Some(id) = nodes.ids().find(|&id| leaves.of(id).is_some()) {
            return Err(format!("node {id} is restarting, perhaps with the old executable"));
        }
        self.raise_again(to, stamp);
        Ok(())
    }

    /// To a version that every node has been seen to support, perhaps in entries that were given up.
    pub fn raise_again(&mut self, to: Version, stamp: &Stamp) {
        if to > self.current() {
            self.raised = Some((to, stamp.clone()));
            self.eras.push((UNDATED, to));
        }
    }

    pub fn forget_all_but(&mut self, nodes: &Nodes) {
        self.announced.retain(|&id, (_, at)| *at > nodes.founded_at && nodes.get(id).is_some());
    }
}

//! The nodes that are restarting on an operator's order.
//!
//! Such a node still answers for a while, so only this keeps other commands from counting on it. It is in
//! the log, so every leader knows it. The node itself takes its *leave* just before it stops, and its next
//! run ends it. So no command that is slow or interrupted holds one, and none needs a time limit.

use std::collections::BTreeMap;

use forewarn_types::NodeId;

use crate::{Nodes, Orderer, Outcome, Stamp};

/// For each node, a number that tells its leave from its earlier ones, and the index of the order.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Leaves(#[n(0)] BTreeMap<NodeId, (u64, u64)>);

impl Leaves {
    /// The number of the node's leave, if it has one.
    pub fn of(&self, node: NodeId) -> Option<u64> {
        self.0.get(&node).map(|(number, _)| *number)
    }

    /// Those of `nodes` that have no leave, or took it after `node` took its own.
    pub fn staying_for(&self, node: NodeId, nodes: &[NodeId]) -> Vec<NodeId> {
        let taken_at = |id| self.0.get(&id).map_or(u64::MAX, |(_, at)| *at);
        nodes.iter().copied().filter(|id| taken_at(*id) >= taken_at(node)).collect()
    }

    /// Fails unless `needed` of the `able` would stay if `spared` went too.
    pub fn check(&self, spared: NodeId, able: &[NodeId], needed: usize) -> Outcome {
        let others = able.iter().filter(|id| **id != spared);
        let (away, staying): (Vec<NodeId>, Vec<_>) = others.partition(|id| self.0.contains_key(id));
        let why = match away.is_empty() {
            _ if staying.len() >= needed => return Ok(()),
            true => format!("only {staying:?} are left; see `forewarn status`"),
            false => {
                format!("another command is taking {away:?} away. Try again once that has ended")
            }
        };
        Err(format!("without node {spared} there would be no majority, since {why}"))
    }

    pub(crate) fn take(
        &mut self,
        number: u64,
        able: &[NodeId],
        stamp: &Stamp,
        nodes: &Nodes,
    ) -> Outcome {
        match stamp.by {
            Orderer::Node(id) if self.of(id) == Some(number) => {}
            Orderer::Node(id) if nodes.voters.contains(id) => {
                let able = Vec::from_iter(nodes.voters.ids().filter(|it| able.contains(it)));
                self.check(id, &able, nodes.voters.majority())?;
                self.0.insert(id, (number, stamp.index));
            }
            // Nobody counts on it.
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn end(&mut self, number: u64, stamp: &Stamp) {
        self.0.retain(|id, leave| stamp.by != Orderer::Node(*id) || leave.0 != number);
    }

    pub(crate) fn forget_all_but(&mut self, nodes: &Nodes) {
        self.0.retain(|&id, (_, at)| *at > nodes.founded_at && nodes.voters.contains(id));
    }
}

//! Whether this node can say that there is no halt. It does no I/O.
//!
//! One that has lost its alarm file cannot, until a majority that are sure have told it what they
//! know. One peer's word would not do: it may have an empty disk, or have been down during the halt.
//! For the same reason no node that knows of such a peer takes transactions until a majority has said so.

use std::collections::BTreeMap;

use forewarn_types::NodeId;

/// Whether each peer is sure, by its last word. It speaks at each change, and on each new link.
#[derive(Default)]
pub(super) struct Certainty(BTreeMap<NodeId, bool>);

impl Certainty {
    pub fn hear(&mut self, from: NodeId, is_sure: bool) {
        self.0.insert(from, is_sure);
    }

    pub fn is_vouched_for(&self, members: &[NodeId]) -> bool {
        is_majority(members, |id| self.0.get(id) == Some(&true))
    }

    /// A silent member may be unsure too.
    pub fn is_outnumbered(&self, own: NodeId, members: &[NodeId]) -> bool {
        members.iter().any(|id| self.0.get(id) == Some(&false))
            && !is_majority(members, |id| *id == own || self.0.get(id) == Some(&true))
    }

    pub fn note_clearing(&mut self) {
        self.0.values_mut().for_each(|is_sure| *is_sure = true);
    }
}

pub(super) fn is_majority(members: &[NodeId], counts: impl Fn(&NodeId) -> bool) -> bool {
    2 * members.iter().filter(|id| counts(id)).count() > members.len()
}

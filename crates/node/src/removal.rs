//! A node that has learnt of its removal. It keeps its ports open to say so, and does nothing else.

use std::sync::atomic::Ordering;

use anyhow::Context;

use crate::Node;

pub(crate) const REMOVED: &str =
    "this node has been removed from the cluster, and never votes again; stop it";

impl Node {
    pub(crate) fn is_removed(&self) -> bool {
        self.removed.load(Ordering::SeqCst)
    }

    /// Only for a removal that has committed. If the record fails, this run is silent all the same.
    pub(crate) fn retire(&self) -> anyhow::Result<()> {
        if !self.removed.swap(true, Ordering::SeqCst) {
            tracing::error!("{REMOVED}");
        }
        self.peers.withhold_copies(true);
        self.voting.with(|voter, _| voter.retire());
        self.replica.get().inspect(|replica| replica.replication.retire());
        self.folder.note_removed().context("cannot record the removal")
    }

    /// The same, on a member's word.
    pub(crate) fn take_dismissal(&self) {
        self.retire().unwrap_or_else(|error| tracing::error!("{error:#}"));
    }
}

//! Signs, from outside the members, that the cluster has gone on without them.
//!
//! Members that were all lost, or were all put back from snapshots, agree with each other, and look as they would
//! after a power cut. So a cold start also waits for what others show. A forced start does not: its operator has
//! been asked about each of those.

use forewarn_types::{LogId, NodeId};

use crate::{Core, Wait};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Doubt {
    /// It has seen that entry commit.
    Replica(NodeId, LogId),
    /// The last entry that one knows of.
    Archive(LogId),
    /// A node of this cluster does not accept this node's keys or version, and so cannot say how far it is.
    Refused,
    /// No replica has answered, and these may have been promoted.
    ReplicasSilent(Vec<NodeId>),
    /// No member can say which replicas there are.
    ReplicasUnknown,
}

impl Core {
    /// In place of any earlier ones. They lapse once there is a leader.
    pub fn set_doubts(&mut self, doubts: Vec<Doubt>) {
        self.campaign.doubts = doubts;
    }

    /// The operator's word settles what nobody has contradicted.
    pub(crate) fn check_doubts(&self) -> Result<(), Wait> {
        let (last, has_word) = (self.log.last(), self.campaign.word.is_some());
        self.campaign.doubts.iter().try_for_each(|doubt| match *doubt {
            Doubt::Replica(id, committed) if committed > last => Err(Wait::ReplicaAhead(id)),
            Doubt::Archive(committed) if committed > last => Err(Wait::ArchiveAhead(self.id)),
            Doubt::Refused => Err(Wait::Refused(self.id)),
            Doubt::ReplicasSilent(ref ids) if !has_word => Err(Wait::ReplicasSilent(ids.clone())),
            Doubt::ReplicasUnknown if !has_word => Err(Wait::ReplicasUnknown),
            _ => Ok(()),
        })
    }
}

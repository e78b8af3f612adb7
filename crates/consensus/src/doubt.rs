//! Signs, from outside the members, that the cluster has gone on without them.
//!
//! Members that were all lost, or were all put back from snapshots, agree with each other, and look as they would
//! after a power cut. So a cold start also waits for what others show. A forced start does not: its operator has
//! been asked about each of those.

use forewarn_types::{LogId, NodeId};

use crate::message::Body;
use crate::{Core, Wait};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Doubt {
    /// It has seen that entry commit.
    Replica(NodeId, LogId),
    /// The last entry that one knows of.
    Archive(LogId),
    /// A node of this cluster does not accept this node's keys or version, and so cannot say how far it is.
    Refused,
    /// These replicas have shown nothing, and may have been promoted.
    ReplicasSilent(Vec<NodeId>),
    /// No member can say which replicas there are.
    ReplicasUnknown,
}

impl Core {
    /// In place of any earlier ones. They lapse once there is a leader.
    pub fn set_doubts(&mut self, doubts: Vec<Doubt>) {
        self.campaign.doubts = doubts;
    }

    /// Fails if anything shows that a log which ends with `last` is behind. Each voter may have seen other signs.
    pub(crate) fn check_signs(&self, last: LogId) -> Result<(), Wait> {
        self.campaign.doubts.iter().try_for_each(|doubt| match *doubt {
            Doubt::Replica(id, committed) if committed > last => Err(Wait::ReplicaAhead(id)),
            Doubt::Archive(committed) if committed > last => Err(Wait::ArchiveAhead(self.id)),
            Doubt::Refused => Err(Wait::Refused(self.id)),
            _ => Ok(()),
        })
    }

    /// For the candidate. The operator's word settles a silence, unless it names a member that this log lacks.
    pub(crate) fn check_doubts(&self) -> Result<(), Wait> {
        self.check_signs(self.log.last())?;
        let (members, word) = (self.electorate(), self.campaign.word.as_ref());
        let has_word = word.is_some_and(|ids| ids.iter().all(|id| members.contains(id)));
        self.campaign.doubts.iter().filter(|_| !has_word).try_for_each(|doubt| match doubt {
            Doubt::ReplicasSilent(ids) => Err(Wait::ReplicasSilent(ids.clone())),
            Doubt::ReplicasUnknown => Err(Wait::ReplicasUnknown),
            _ => Ok(()),
        })
    }

    /// Whether that asks for a vote in a cold start which this node has seen a sign against.
    pub(crate) fn doubts(&self, body: &Body) -> bool {
        matches!(body, Body::RequestVote { muster: Some(_), forced: false, last, .. } if self.check_signs(*last).is_err())
    }
}

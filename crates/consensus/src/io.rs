//! What passes between the core and its driver.

use forewarn_types::alarm::{Code, Public};
use forewarn_types::{Entry, LogId, Member, Members, NodeId, alarm};

use crate::{LogShape, Message};

/// What a node found when it started. Any of it may be out of date.
#[derive(Clone, Debug)]
pub struct Boot {
    /// Names this run of the node, and seeds its timers. Fresh from the operating system: a value
    /// that repeats would let messages meant for an earlier run vouch for this one. Nor may it be the
    /// [`Voter`](crate::Voter)'s, whose votes until now no term records.
    pub nonce: u64,
    /// The last [`LogWrite::Term`], or 0.
    pub term: u64,
    pub log: LogShape,
    /// The index that the node's state has applied, which is therefore committed.
    pub applied: u64,
    /// An entry that an earlier run announced as committed. It is ignored unless the log holds it.
    pub commit_mark: Option<LogId>,
    /// The log was copied from a peer after the disk was emptied, or lost an unreadable last write.
    /// It may lack what this node once promised, so a muster counts the disk as empty until the node
    /// is trusted again.
    pub copied: bool,
}

/// What a node has told the others of its disk. One that later shows less of either has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskReport {
    /// It is durable as the node's next [`Past::remembered`](crate::Past::remembered), which no copy from a peer can move.
    pub noted: LogId,
    /// It is committed, and durable in the node's log. That takes no further sync, so it is more recent.
    pub applied: LogId,
}

/// Whether a node's folder is the one that it last ran in. A muster counts a copy, of any age, as an
/// empty disk. But where no folder is an original, the whole cluster has been moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Origin {
    #[default]
    Unknown,
    Original,
    Copy,
    /// It came as a copy, and last ran for so short a time that the rest of a moved cluster may not
    /// have caught up. It is an original only beside a copy that has.
    Settling,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    Send {
        to: NodeId,
        message: Message,
    },
    /// Tickets count up from 1.
    Write {
        ticket: u64,
        write: LogWrite,
    },
    /// Asks for entries from `first` on, for [`Core::loaded`](crate::Core::loaded): at least one,
    /// and no more once they reach `bytes_max`.
    Read {
        to: NodeId,
        first: u64,
        bytes_max: u64,
    },
    /// The nodes to keep links to have changed: the members, and any node being added.
    Peers(Vec<Member>),
    Event(Event),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum LogWrite {
    Term(u64),
    /// Sets [`Boot::copied`] for later runs, until the node has caught up.
    Copied,
    /// Removes every entry after this index.
    TruncateAfter(u64),
    Append(Vec<Entry>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Entries up to this index are committed, though perhaps not yet durable here.
    Decided(u64),
    /// Entries up to this index are committed, and durable here.
    Committed(u64),
    /// This node leads, and its term's first entry is committed. It takes proposals from now on.
    Leading { term: u64 },
    /// This node does not lead (any more), and knows this leader.
    Following { term: u64, leader: Option<NodeId> },
    /// Recovery is over: all that was committed before this boot has been announced. Comes once.
    CaughtUp,
    /// For the oldest [`Core::question`](crate::Core::question) or [`Core::poll`](crate::Core::poll) that is
    /// open: all that any node had committed when it was asked has been announced.
    Confirmed,
    /// The end of a change that `add_member` or `remove_member` accepted.
    MembersChanged(Result<(), ChangeError>),
    /// The node must stop. The core does nothing more.
    Diverged(Alarm),
    /// This node is no member, and never will be. The core does nothing more. The driver records
    /// that where it outlasts the log, and never starts a core again.
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error(
    "entry {index} is committed here, but leader {leader} of term {term} has another: the cluster \
     has lost committed entries, or this disk belongs to another history"
)]
pub struct Alarm {
    pub index: u64,
    pub leader: NodeId,
    pub term: u64,
}

/// Why leadership or membership did not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum ChangeError {
    #[error("this node is not the leader")]
    NotLeader,
    #[error("another change is under way")]
    Busy,
    #[error("node {0} is already a member")]
    AlreadyMember(NodeId),
    #[error("another machine is a member as node {0}")]
    Taken(NodeId),
    #[error("node {0} is not a member")]
    NotMember(NodeId),
    #[error("the leader cannot remove itself: move leadership first")]
    RemovesLeader,
    #[error("a majority would be fewer than three nodes")]
    TooFew,
    #[error("a cluster has at most {} members", Members::VOTERS_MAX)]
    TooMany,
    #[error("too few of the remaining members are up to form a majority")]
    NoMajority,
    #[error("node {0} must catch up, or be removed, before the cluster can grow")]
    Behind(NodeId),
    #[error("node {0} was removed, and an id is never used twice")]
    Removed(NodeId),
    #[error(
        "{size} nodes were once the whole cluster, and on old disks could start without the rest. \
         Before it grows further, remove one of them while it runs, such as node {member}"
    )]
    Outgrown { size: usize, member: NodeId },
    #[error(
        "{size} nodes were once the whole cluster, and on old disks could start without the rest. \
         Node {node} is removed, but may not know it. If no copy of its keys can ever be started, \
         run `forewarn remove-node {node} --destroyed`"
    )]
    Unaware { size: usize, node: NodeId },
    #[error("no such follower is healthy and caught up")]
    NoSuccessor,
    #[error("node {0} does not answer")]
    Silent(NodeId),
    #[error("node {0} answers, but stores no entries; its disk may be full")]
    NotStoring(NodeId),
    #[error("leadership ended first, so the change may or may not take effect")]
    Interrupted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Until [`Event::CaughtUp`].
    Recovering,
    Follower,
    /// From [`Event::Leading`].
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub last: LogId,
    pub durable: u64,
    pub committed: u64,
    /// The last entry that it has heard to be committed, whether or not its own disk holds it.
    pub heard_committed: u64,
    pub members: Members,
    /// Empty except on a leader.
    pub followers: Vec<FollowerStatus>,
    /// What this node's last pre-vote lacked, while it has no leader.
    pub waiting: Option<Wait>,
    /// As [`Boot::copied`], or the log is empty.
    pub emptied: bool,
}

/// Why a cluster that has no leader does not choose one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Wait {
    #[error(
        "the members {0:?} do not answer, and may hold the only copy of a receipted block. Start \
         them, or repair the network: if they are only cut off, they may be going on. Name only those \
         that are stopped for good in `forewarn resume --lost`"
    )]
    Members(Vec<NodeId>),
    #[error(
        "the members {0:?} are lost, and the rest are too few to commit. Make sure that their \
         machines are not running, or the chain would fork. Then put replicas or new nodes in \
         their places, with `forewarn resume --promote`, so that there are at least four"
    )]
    NoMajority(Vec<NodeId>),
    #[error(
        "the members {0:?} are copying the chain, or their disks are full or hung, and the rest are \
         too few to commit"
    )]
    Unable(Vec<NodeId>),
    #[error("node {0} has the newest log, but is copying the chain, or cannot write its disk")]
    NewestUnable(NodeId),
    #[error(
        "the logs of nodes {newest} and {rival} end differently, and either may hold a receipted \
         block that the other lacks. To choose, stop the nodes that hold the other end, and name \
         them too in `forewarn resume --lost`"
    )]
    Rival { newest: NodeId, rival: NodeId },
    #[error(
        "the members {0:?} have lost their disks or their last writes, or were put back from \
         copies, and may have held the only copy of a receipted block. \
         To go on without it, name them in `forewarn resume --lost`"
    )]
    EmptyDisks(Vec<NodeId>),
    #[error(
        "the members {empty:?} have lost their disks or their last writes, and {absent:?} were \
         already away when the cluster stopped. So nobody would know if the other disks had been \
         put back from snapshots. If they have not, nothing is lost by naming {empty:?} in \
         `forewarn resume --lost`"
    )]
    Unattested { empty: Vec<NodeId>, absent: Vec<NodeId> },
    #[error(
        "node {node} once saw entry {index} commit, and every log that answers is older. Start any \
         other members. If none has it, give it up with `forewarn resume --lost {node}`"
    )]
    Forgotten { node: NodeId, index: u64 },
    #[error(
        "so few members could all be old disks of a cluster that has since grown; if they are \
         not, as at a first start, run `forewarn resume`"
    )]
    Word,
    #[error(
        "entry {index} is committed on node {node}, but the newest log has another. Keep both. To \
         give up one history, stop the nodes that hold it, and name them in `forewarn resume --lost`"
    )]
    OtherHistory { node: NodeId, index: u64 },
    #[error(
        "node {0} is no member by this log, but has a newer one. Start more of its cluster. To give \
         up what only it holds, stop it, and name it in `forewarn resume --lost`"
    )]
    Stranger(NodeId),
    #[error(
        "replica {0} has seen entries commit that no member has. Keep what it holds with \
         `forewarn resume --promote {0}`, or give that up with `forewarn resume --lost {0}`"
    )]
    ReplicaAhead(NodeId),
    #[error(
        "an archive has entries that no member has. If other nodes have taken these members' places, \
         stop these. If these were put back from snapshots, `forewarn resume --lost {0}` goes on from \
         the archive"
    )]
    ArchiveAhead(NodeId),
    #[error(
        "a node of this cluster refuses this node's keys or version, so the cluster may have gone on \
         without these members. If it has, stop them, or give them new keys and its executable. To give \
         up what only such nodes hold, stop those, and run `forewarn resume --lost {0}`"
    )]
    Refused(NodeId),
    #[error(
        "none of the replicas {0:?} answers from a disk of its own, and they may have taken these \
         members' places. Start them, or repair the network. If none was promoted, run `forewarn resume`"
    )]
    ReplicasSilent(Vec<NodeId>),
    #[error(
        "no member can read its list of the replicas, which may have taken these members' places. If \
         none was promoted, run `forewarn resume`"
    )]
    ReplicasUnknown,
}

impl Public for Wait {}

impl Wait {
    pub fn alarm(&self) -> alarm::Alarm {
        let code = match self {
            Self::Members(_) => Code::MembersSilent,
            Self::NoMajority(_) => Code::NoMajority,
            Self::Unable(_) | Self::NewestUnable(_) => Code::MembersUnable,
            Self::Rival { .. } => Code::RivalLogs,
            Self::EmptyDisks(_) | Self::Unattested { .. } => Code::DisksLost,
            Self::Forgotten { .. } | Self::ReplicaAhead(_) | Self::ArchiveAhead(_) => {
                Code::EntryLost
            }
            Self::Word | Self::ReplicasSilent(_) | Self::ReplicasUnknown => Code::ResumeNeeded,
            Self::OtherHistory { .. } => Code::OtherHistory,
            Self::Stranger(_) | Self::Refused(_) => Code::StrangerAhead,
        };
        alarm!(code = code, "no leader: {}", *self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowerStatus {
    pub id: NodeId,
    pub durable: u64,
    pub recovering: bool,
    pub silent_ms: u64,
}

//! What an operator can ask of a running node, over its admin port.
//!
//! A connection carries one request and one reply, each a frame of JSON. `forewarn-peers` has
//! authenticated both ends by then. After the reply to [`Request::Backup`], the connection goes on
//! in the protocol of `forewarn_archive::backup`.

#![forbid(unsafe_code)]

pub mod holders;

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fmt, io};

use forewarn_cluster::Sites;
use forewarn_peers::{Connection, Operator};
use forewarn_types::alarm::Conditions;
use forewarn_types::{Address, Member, Members, NodeId, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Well within the two seconds of silence that end a connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered by a [`Report`].
    Status,
    /// Answered by a [`Register`](forewarn_types::Register).
    Register,
    /// To the leader. Answered by the id of the node that then leads.
    MoveLeader {
        to: Option<NodeId>,
    },
    /// To the leader. Answered once the node has caught up and the change has committed.
    AddMember(Member),
    /// To the leader. Answered once the change has committed. Declined unless a majority of those
    /// that would remain show that they can commit.
    RemoveMember(NodeId),
    /// The same, with the operator's word that its copy of history is gone, which counts only if it is silent.
    RemoveLost(NodeId),
    /// Either of those. Declined if, with only those members `working`, and less any that are
    /// restarting, one more site's loss would then stop payments.
    RemoveIfSitesHold {
        id: NodeId,
        is_lost: bool,
        working: Vec<NodeId>,
    },
    /// To the leader. Granted once a majority without this node have shown that they can commit.
    /// Answered by those, and by this node too if it stores the leader's entries.
    Spare(NodeId),
    /// As `AddMember`, with what the newcomer has just reported. Declined if it would stop the cluster.
    /// It is one request, so that no other change comes between the check and the addition.
    AddIfFit {
        member: Member,
        wall_ms: u64,
        has_room: bool,
        /// This member is removed first, if it is down and the cluster cannot grow until it is back.
        replaces: Option<NodeId>,
    },
    /// The operator's word that the cluster has no members but these.
    Resume {
        members: Vec<NodeId>,
    },
    /// The operator's order to go on without the `lost`, once every other member has been heard. It
    /// lapses within seconds unless it is repeated.
    Force {
        members: Vec<NodeId>,
        /// Nodes, and the ids of archives.
        lost: Vec<NodeId>,
        /// Named as lost too, but they run. Only what they cannot read is done without.
        running: Vec<NodeId>,
        /// The furthest that any node has found.
        archived: Archived,
        /// They take the places of the lost.
        promoted: Vec<Member>,
        /// The latest that any node has found.
        decrees: Option<Encoded>,
    },
    /// Reads the heads of the node's archives, but for those whose ids are among the `lost`.
    /// Answered by the furthest [`Archived`], and their latest decrees, encoded.
    Archived {
        lost: Vec<NodeId>,
        /// The members that run no node. Their volumes are read too, if they are in reach.
        absent: Vec<NodeId>,
    },
    /// Answered by the term of the latest forced start and the last block that it kept, if there was one.
    LastForced,
    /// The same of the first forced start after that term.
    ForcedAfter(u64),
    /// To a node whose removal has committed. Answered once it has recorded that.
    Retire,
    /// To the leader: these removed nodes can never vote again. Answered by a warning, if the cluster
    /// has outgrown earlier members that still could.
    Silenced(Vec<NodeId>),
    /// Reads the node's whole state. Answered by a [`Scan`].
    Scan,
    /// Answered by whether the next block has set the state root to the scan's. If not, the node
    /// seals that block when it next takes office.
    CorrectRoot(Scan),
    /// Halts commits on every node, since a majority's scans contradict the state root. Answered by
    /// whether the halt has taken effect here.
    HaltForRoot,
    /// Lifts the audit's halt, on every node.
    ClearHalt,
    /// Ends the alarm about retired programs, on every node. Answered by that alarm, if there is one.
    AcknowledgePrograms,
    /// Stop in good order, and start again in the same process from the executable and the
    /// configuration now on disk, unless they would fail. Answered before the stop begins.
    Restart {
        /// A new executable must have this digest. `None` allows any.
        #[serde(rename = "program")]
        executable: Option<[u8; 32]>,
        /// The answer to [`Request::Spare`]. Declined unless a majority of the members are among these,
        /// and are not restarting.
        able: Vec<NodeId>,
        /// See [`Request::RemoveIfSitesHold`]. `None` ignores the sites.
        #[serde(default)]
        working: Option<Vec<NodeId>>,
        /// For how long it first fails `/health`.
        drain: Duration,
    },
    /// Fail `/health` for this long from now, in place of any earlier such time, and go on serving.
    Drain(Duration),
    /// To the leader. Answered by the number and hash of a block that is no earlier than any that had
    /// a receipt before this request.
    Head,
    Backup,
    /// Answered by an [`Oldest`]. Declined for good if the node has, or reaches, the first blocks.
    Oldest,
    /// Answered by an [`Encoded`] `Bridge` of `forewarn-cluster`, if the node's archives have all lost the newest
    /// seal, and have an earlier one of its chain, from before that period and before its log.
    Remnant {
        before: u64,
    },
    /// Has the node look for every period in its own volume, once for each such random number. Answered by how many
    /// it has yet to see, or by `None` if no volume holds its history. Declined while one is missing.
    SeeVolume(u64),
    /// Answered by [`BackupNotes`].
    BackupNotes,
    /// To the leader: an encoded command of `forewarn-cluster`. Answered, once it has committed, by
    /// whether it changed anything.
    Order(Encoded),
    /// To the leader. Answered by the [`Encoded`] state that such commands have made.
    ClusterState,
    /// To the leader. Answered by its head's time, in Unix milliseconds, and [rules](forewarn_types::Rules).
    Rules,
    /// To the leader. Answered by the hash of each one's code, once the last system call is in a block.
    CodeHashes(Vec<Address>),
    /// To the leader. Answered by the cluster's version before and after.
    FinalizeUpgrade,
    /// An encoded `Trust`. Answered once the node has merged it into its own, and saved that.
    Trust(Encoded),
    /// Answered by the [`Encoded`] trust by which the node judges certificates.
    Trusted,
    /// Answered by the [`Encoded`] public half of a new key.
    MakeKey,
    /// A certificate for that key, as PEM. Answered once the node has saved both, and uses them.
    Install(Encoded),
}

/// The start of the first period that a node's log has from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Oldest {
    /// A `Beginning` of `forewarn-cluster`.
    pub beginning: Encoded,
    /// The node cannot know where periods begin, so this is the start of its log, under a new number.
    pub is_invented: bool,
}

/// Bytes that stay out of a node's log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded(pub Vec<u8>);

impl fmt::Debug for Encoded {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} bytes", self.0.len())
    }
}

impl Request {
    /// A node that takes longer than this is hung. `None` for work that grows with the chain.
    fn patience(&self) -> Option<Duration> {
        match self {
            Self::Scan | Self::AddMember(_) | Self::AddIfFit { .. } => None,
            Self::Status | Self::BackupNotes | Self::Trusted => Some(Duration::from_secs(5)),
            _ => Some(Duration::from_secs(60)),
        }
    }
}

/// What a backup keeps besides the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupNotes {
    /// Those that the node runs with, as a `forewarn.toml`.
    pub settings: String,
    /// The retired programs, encoded.
    pub retirements: Vec<u8>,
    /// The block for which the audit has halted the cluster.
    pub wrong_block: Option<u64>,
    /// What operators have ordered. 0.5.0 gives none.
    #[serde(default)]
    pub decrees: Option<Encoded>,
    /// `None` if the node has no archive, or runs 0.5.0.
    #[serde(default)]
    pub archived_order: Option<ArchivedOrder>,
    /// While it is leaving a shared archive: the file `archive-places` for a new member.
    #[serde(default)]
    pub former_archives: Option<String>,
}

/// The last order that a node has seen in the heads of all its archives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedOrder {
    pub index: u64,
    /// The members and replicas that each head names. 0.6.0 does not say.
    #[serde(default)]
    pub nodes: Vec<Vec<NodeId>>,
    /// How many it shares with others. None, if it has a volume of its own.
    pub shared: usize,
}

/// One node's account of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub role: Role,
    pub head: u64,
    pub term: u64,
    /// Committed blocks that it has yet to apply.
    pub lag: u64,
    #[serde(default)]
    pub alarms: Conditions,
    /// The words of those for which it takes no transactions.
    pub alarm: Option<String>,
    /// The words of the others, such as a wrong clock or a lost archive.
    pub warning: Option<String>,
    /// It knows of no leader.
    #[serde(default)]
    pub leaderless: bool,
    /// It runs as a replica, even while it is recovering.
    #[serde(default)]
    pub is_replica: bool,
    /// It has taken an order to restart.
    #[serde(default)]
    pub is_restarting: bool,
    /// The node that a replica follows.
    #[serde(default)]
    pub source: Option<NodeId>,
    /// It is recovering only from a long pause or cut, and still serves.
    #[serde(default)]
    pub is_away: bool,
    /// From a leader: the followers that it has not heard lately.
    #[serde(default)]
    pub unheard: Vec<NodeId>,
    /// The voters, by its log. Empty while it has none.
    pub members: Members,
    /// As far as it has applied the log.
    #[serde(default)]
    pub replicas: Members,
    /// The same.
    #[serde(default)]
    pub sites: Sites,
    /// Where its log ends, once it has looked.
    #[serde(default)]
    pub last_entry: Option<LastEntry>,
    pub version: String,
    /// As far as it has applied the log. 0 from a release that has none.
    #[serde(default)]
    pub cluster_version: Version,
    /// The newest that its executable supports.
    #[serde(default)]
    pub newest_version: Version,
    /// The names of those in its `forewarn.toml` that only a later release has.
    #[serde(default)]
    pub ignored_settings: Vec<String>,
    /// From a leader: the follower that would take over has had time to cache the hot keys.
    #[serde(default)]
    pub has_warm_heir: bool,
    /// The entry of the last order that it has applied.
    #[serde(default)]
    pub last_order: u64,
    /// Unix time. It tells a restarted node from one that has yet to stop.
    pub started_ms: u64,
    /// Unix time, by its own clock.
    #[serde(default)]
    pub wall_ms: u64,
    /// Its disk is known not to be nearly full.
    #[serde(default)]
    pub has_room: bool,
    /// It cannot read sectors of its log's end, which may hold entries that nothing else names.
    #[serde(default)]
    pub has_unread: bool,
    /// The term and index that its log once reached, while it repairs that.
    #[serde(default)]
    pub claimed: Option<(u64, u64)>,
    /// The replicas that it has heard of in any way, even with no data open.
    #[serde(default)]
    pub known_replicas: Members,
    /// The nodes with which it has a link of consensus, be they members by its log or not.
    #[serde(default)]
    pub linked: Members,
    /// `None` until it has caught up.
    #[serde(default)]
    pub history: Option<Held>,
    /// It has caught up since its machine booted, so it is no snapshot or new machine beside its original.
    #[serde(default)]
    pub has_served_here: bool,
}

/// What a node has of the old blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// Its log begins after this block.
    pub base: u64,
    /// The same, or 0 if archives keep all before that.
    pub lacks_through: u64,
    /// The oldest in its own index.
    pub first_period: u64,
    /// How many its settings name.
    pub archives: usize,
    /// How many of those it has told the log that it reaches. A replica tells nothing.
    pub archives_reached: usize,
    /// Its annex has the periods before this one.
    #[serde(default)]
    pub annexed: u64,
}

/// Of two logs, the one whose last entry has the later term is the newer, and then the longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastEntry {
    pub term: u64,
    pub index: u64,
    /// The node's own log was lost, or its last write was unreadable.
    pub emptied: bool,
}

/// The last entry that an archive holds, and the last block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Archived {
    pub term: u64,
    pub index: u64,
    pub block: u64,
}

/// What a node's store holds after `block`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub block: u64,
    /// Encoded.
    pub lattice: Vec<u8>,
    /// Whether that is what the block's state root commits to.
    pub matches_root: bool,
}

impl fmt::Debug for Scan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "a scan at block {}", self.block)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
    Replica,
    #[default]
    Recovering,
}

/// A node's reason for not doing what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Declined {
    /// Asking again, of whoever leads by then, may work.
    #[error("{0}")]
    ForNow(String),
    #[error("{0}")]
    ForGood(String),
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Unreachable(#[from] io::Error),
    #[error(transparent)]
    Declined(#[from] Declined),
}

/// Asks node `id`, and waits for as long as it says that it is working.
pub fn ask<T: DeserializeOwned>(
    operator: &Operator,
    id: NodeId,
    address: &str,
    request: &Request,
) -> Result<(T, Connection), Error> {
    let mut connection = operator.connect(id, address)?;
    // A node that refuses the certificate hangs up, but has said why.
    send(&mut connection, request).map_err(|error| connection.receive().err().unwrap_or(error))?;
    let reply: Result<T, Declined> =
        serde_json::from_slice(&connection.receive()?).map_err(io::Error::from)?;
    Ok((reply?, connection))
}

/// The node's side: reads a request, and replies with what `work` makes of it. Returns the request
/// if it was granted.
pub fn answer(
    connection: &mut Connection,
    work: impl FnOnce(&Request) -> Result<serde_json::Value, Declined> + Send,
) -> io::Result<Option<Request>> {
    let Ok(request) = serde_json::from_slice::<Request>(&connection.receive()?) else {
        let unknown = Declined::ForGood("this node's version does not know that request".into());
        return send(connection, &Err::<(), _>(unknown)).map(|()| None);
    };
    let (sender, outcome) = mpsc::sync_channel(1);
    let deadline = request.patience().map(|patience| Instant::now() + patience);
    // The reply goes from inside, since the scope does not end while the work is stuck.
    let is_granted = std::thread::scope(|scope| {
        let request = &request;
        std::thread::Builder::new().spawn_scoped(scope, move || sender.send(work(request)))?;
        let reply = loop {
            match outcome.recv_timeout(KEEPALIVE_INTERVAL) {
                Err(RecvTimeoutError::Timeout)
                    if deadline.is_some_and(|at| Instant::now() > at) =>
                {
                    break Err(Declined::ForNow("the node is hung".into()));
                }
                Err(RecvTimeoutError::Timeout) => connection.send_keepalive()?,
                reply => break reply.map_err(io::Error::other)?,
            }
        };
        send(connection, &reply).map(|()| reply.is_ok())
    })?;
    Ok(is_granted.then_some(request))
}

fn send(connection: &mut Connection, message: &impl Serialize) -> io::Result<()> {
    connection.send(&[serde_json::to_vec(message)?])
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::{Arc, Mutex};

    use forewarn_peers::{Authority, Keyring, serve_operators};

    use super::*;

    #[test]
    fn a_node_that_is_stuck_does_not_keep_its_operator_waiting() {
        let (authority, lock) = (Authority::generate().unwrap(), Arc::new(Mutex::new(())));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, needed) = (listener.local_addr().unwrap().to_string(), lock.clone());
        let _held = lock.lock();
        serve_operators(
            listener,
            Keyring::new(1, authority.issue(1).unwrap()).unwrap(),
            move |mut call| answer(&mut call, |_| Ok(needed.lock().is_ok().into())).map(drop),
        )
        .unwrap();
        let (operator, (sender, reply)) = (Operator::new(&authority).unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            sender.send(ask::<bool>(&operator, 1, &address, &Request::Status).map(drop))
        });
        let error = reply.recv_timeout(Duration::from_secs(60)).unwrap().unwrap_err();
        assert_eq!(error.to_string(), "the node is hung");
    }
}

//! What the API needs from the node that it runs in.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forewarn_cluster::Access;
use forewarn_gateway::{Answer, Arrival, Batch};
use forewarn_ledger::Ledger;
use forewarn_types::alarm::{Conditions, Effect};
use forewarn_types::{Address, NodeId, Refusal};
use forewarn_warm::Lessons;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

/// Its methods are called on the server's own threads, so none may block unless it says so.
pub trait Backend: Send + Sync + 'static {
    /// The committed chain, or `None` while the node is recovering. Called once per request.
    fn ledger(&self) -> Option<Ledger>;

    /// The first block that is known to be wrong, until an operator accepts it. Called for each payment.
    fn wrong_block(&self) -> Option<u64> {
        None
    }

    /// What the node has learnt of contracts, which names a call's keys. Called once, after it has a ledger.
    fn lessons(&self) -> Option<Lessons> {
        None
    }

    fn status(&self) -> Status;

    /// Who may see the node's status and metrics until it has a ledger. Called once.
    fn remembered_access(&self) -> Access {
        Access::default()
    }

    /// What a member has said since. It takes the place of that.
    fn heard_access(&self) -> Option<Arc<Access>> {
        None
    }

    /// For the node's next run. One call is made at a time. May block.
    fn remember_access(&self, _access: &Access) {}

    /// Unix time, unless no majority of the members agrees with this node's clock.
    fn time_ms(&self) -> Option<u64>;

    /// The latest Unix time that it may be, by the members' clocks, even if this node's is wrong.
    fn latest_time_ms(&self) -> u64 {
        forewarn_types::Moment::now().wall_ms
    }

    /// Queues a signed transaction at once, not when the future is first polled.
    fn submit(
        &self,
        raw: Bytes,
        batch: Option<Batch>,
        arrived: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer>;

    /// Says that a call of that batch was refused, with this sender and nonce. No other should wait for it.
    fn strand(&self, _batch: &Batch, _place: (Address, u64), _refusal: &Refusal) {}

    /// Says that the server is turning payments away, since its threads are behind. Called many times a second.
    fn note_overrun(&self) {}

    /// A block number that covers every answer that [`Self::submit`] has given. The ledger may not
    /// have it yet.
    fn answered(&self) -> u64;

    /// A block number that covers everything receipted anywhere so far; `None` if this node
    /// cannot ask. It waits for as long as there is no leader. One call is made at a time.
    fn leader_head(&self) -> BoxFuture<'static, Option<u64>>;

    /// The cluster's members, in any order.
    fn members(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// False for a node that has been removed, or has never been heard of.
    fn has_peer(&self, _id: NodeId) -> bool {
        true
    }

    /// Whether the log, as far as this node has it, has removed that one.
    fn has_removed(&self, _id: NodeId) -> bool {
        false
    }

    /// Sends a message to another node's API server. False if it was dropped.
    fn send_to_peer(&self, to: NodeId, message: Bytes) -> bool;

    /// The same for every other node.
    fn send_to_all(&self, message: Bytes) {
        let own = self.status().id;
        let others = self.members().into_iter().filter(|it| *it != own);
        others.for_each(|to| _ = self.send_to_peer(to, message.clone()));
    }

    /// Names the receiver of what other nodes pass to [`Self::send_to_peer`]. Called once.
    fn on_peer_message(&self, handler: PeerHandler);

    /// Where recent fills are kept for the node's next run, on a file system in memory. Called once.
    fn fills_file(&self) -> Option<std::path::PathBuf> {
        None
    }

    /// The time since the first block, before which nothing was filled in. `None` stands for any long time.
    fn chain_age(&self) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Keeps the filters of a server that has stopped, for the node's next run. May block.
    fn leave_filters(&self, _filters: &[u8]) {}

    /// Gives them at most once, since their cursors then move on. May block.
    fn take_filters(&self) -> Option<Vec<u8>> {
        None
    }

    /// Durably notes that another node's `run` has taken the filters of a `handover`. False if a different
    /// run has. One call is made at a time. May block.
    fn arbitrate_filters(&self, _handover: u64, _run: u64) -> std::io::Result<bool> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

pub type PeerHandler = Box<dyn Fn(NodeId, Bytes) + Send + Sync>;

/// The reply to `forewarn_status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    pub role: Role,
    /// The newest block that this node serves.
    pub head: u64,
    pub id: NodeId,
    /// What the nodes send and store. It rises when an operator finalizes an upgrade.
    pub cluster_version: u32,
    pub term: u64,
    pub leader: Option<NodeId>,
    /// Blocks that this node knows to be committed and checked, and has not applied yet.
    pub lag: u64,
    /// What is wrong, and needs an operator.
    #[serde(default)]
    pub alarms: Conditions,
    /// All their details.
    pub alarm: Option<String>,
    /// It is recovering only from a long pause or cut, and still serves.
    #[serde(skip)]
    pub is_away: bool,
    /// Its machine makes its clients late, and the cluster can spare it.
    #[serde(skip)]
    pub is_starved: bool,
    /// It learns of commits so late that it turns payments away.
    #[serde(skip)]
    pub is_behind: bool,
    /// It lacks old blocks that a peer has, and so gives an error for every unknown hash.
    #[serde(skip)]
    pub is_copying_history: bool,
    /// It is about to, and serves until then.
    #[serde(skip)]
    pub is_restarting: bool,
    /// The same before its removal.
    #[serde(skip)]
    pub is_being_removed: bool,
    /// The link that takes its transactions to the leader is down, whatever the others do.
    #[serde(skip)]
    pub is_unlinked: bool,
    /// Every member, as the leader sees it. Empty on other nodes.
    pub nodes: Vec<NodeStatus>,
}

impl Status {
    pub fn refuses_payments(&self) -> bool {
        self.alarms.any(Effect::refuses_payments)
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    pub id: NodeId,
    pub role: Role,
    /// Whether the leader has heard from it lately.
    pub reachable: bool,
    /// Log entries that the leader has and this node has not acknowledged.
    pub lag: u64,
}

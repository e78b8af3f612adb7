//! This node's place in the tree by which replicas follow the log: as a source, and as a replica.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_peers::Peers;
use forewarn_replica::{Host, Post, Source, Uplink};
use forewarn_rpc::{Answer, Arrival, Batch, SubmitError};
use forewarn_types::NodeId;
use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::Node;
use crate::replica::Replica;

pub(crate) struct Tree {
    pub post: Arc<Post>,
    /// Both once the data is open, and the second only on a replica.
    pub source: OnceLock<Arc<Source>>,
    pub uplink: OnceLock<Arc<Uplink>>,
    runtime: Handle,
}

impl Tree {
    pub fn new(peers: Peers, runtime: Handle) -> Self {
        Self { post: Post::new(peers), source: OnceLock::new(), uplink: OnceLock::new(), runtime }
    }

    pub fn start(
        &self,
        node: &Arc<Node>,
        Replica { replication, ledger, .. }: &Replica,
    ) -> io::Result<()> {
        let (Self { post, runtime, .. }, peers) = (self, &node.peers);
        self.source.get_or_init(|| {
            Source::start(node.clone(), peers, replication.clone(), post.clone(), runtime.clone())
        });
        if peers.is_replica() {
            let data = (replication.clone(), ledger.clone());
            let uplink = Uplink::start(node.clone(), peers.clone(), data, post.clone(), runtime)?;
            self.uplink.get_or_init(|| uplink);
        }
        Ok(())
    }

    /// The node that this one follows, if it is a replica that has one.
    pub fn followed(&self) -> Option<NodeId> {
        self.uplink.get()?.source()
    }
}

/// A replica's answer comes from its own ledger, so the client's next read here shows the payment.
///
/// A call with a `tag` is another replica's. This one's own get theirs here.
pub(crate) fn submit(
    (uplink, Replica { router, .. }): (&Arc<Uplink>, &Replica),
    (raw, tag): (Bytes, Option<u64>),
    batch: Option<Batch>,
    arrival: Arrival,
    timeout: Duration,
) -> impl Future<Output = Answer> + use<> {
    let (uplink, router, at) = (uplink.clone(), router.clone(), Instant::now());
    let (own_tag, for_release) = (tag.is_none().then(rand::random), uplink.clone());
    let tag = tag.or(own_tag);
    let answer = async move {
        let (through, is_first) = uplink.submit((&raw, tag), batch, arrival, at + timeout).await?;
        let applied = (through, is_first == Some(true));
        match router.gateway().applied_elsewhere((raw, tag), applied, (arrival, at)).await {
            Some(Err(SubmitError::Duplicate)) if is_first.is_none() => Err(SubmitError::Undated),
            answer => answer.ok_or(SubmitError::Unknown)?,
        }
    };
    async move {
        let answer =
            tokio::time::timeout(timeout, answer).await.unwrap_or(Err(SubmitError::Unknown));
        if let (Some(tag), Err(SubmitError::Unknown)) = (own_tag, &answer) {
            for_release.release(tag);
        }
        answer
    }
}

impl Host for Node {
    fn submit_tagged(
        &self,
        call: (Bytes, Option<u64>),
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer> {
        self.take_call(call, batch, arrival, timeout)
    }

    fn release(&self, tag: u64) {
        match self.tree.uplink.get() {
            Some(uplink) => uplink.release(tag),
            None => self.replica.wait().router.gateway().release(tag),
        }
    }

    fn settled(&self, at: Instant) -> u64 {
        self.replica.wait().router.gateway().settled(at)
    }

    fn audit_briefing(&self) -> Vec<Bytes> {
        self.replica.wait().auditor.briefing()
    }

    fn hear_source(&self, source: NodeId, message: &Bytes) {
        self.replica.wait().auditor.receive(source, message);
    }

    fn hear_replica(&self, replica: NodeId, message: &Bytes) {
        if forewarn_audit::Message::may_come_from_replica(message) {
            self.replica.wait().auditor.receive(replica, message);
        }
    }
}

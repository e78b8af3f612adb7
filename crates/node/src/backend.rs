//! The node, as its API sees it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_cluster::Access;
use forewarn_ledger::Ledger;
use forewarn_peers::Channel;
use forewarn_rpc::{
    Answer, Arrival, Backend, Batch, NodeStatus, PeerHandler, Role, Status, SubmitError,
};
use forewarn_types::alarm::Audience;
use forewarn_types::{
    Address, Moment, NodeId, Refusal, SystemCall, TRANSACTION_BYTES_MAX, Transaction,
};
use forewarn_warm::Lessons;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

use crate::replica::Replica;
use crate::{Node, access, filters, machine, tree};

/// A follower that the leader has not heard from for this long is shown as unreachable.
const SILENCE_MS_MAX: u64 = 1000;

impl Node {
    /// The replica, once clients may see it.
    pub(crate) fn serving(&self) -> Option<&Replica> {
        // The other conditions mostly hold only once a node has caught up, and so would hide that bug.
        #[cfg(feature = "planted-bugs")]
        if forewarn_types::planted("serve-while-recovering") {
            return self.replica.get().map(AsRef::as_ref);
        }
        self.replica
            .get()
            .map(AsRef::as_ref)
            .filter(|replica: &&Replica| replica.caught_up.load(Ordering::Acquire))
            .filter(|replica| replica.ledger.state().has_sums())
            .filter(|replica| replica.auditor.is_informed() && !replica.auditor.is_damaged())
            .filter(|it| !it.holds_doubtful_blocks() && !self.owed.is_due(it))
    }

    /// A client's call, or a replica's with its tag.
    pub(crate) fn take_call(
        &self,
        (raw, tag): (Bytes, Option<u64>),
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer> {
        match self.serving().filter(|_| !self.alarms.refuse_payments()) {
            _ if SystemCall::has_signed(&raw) => {
                ready(Err(SubmitError::Refused(SystemCall::refusal()))).boxed()
            }
            // No queue would take it, and its client would be told to retry.
            Some(Replica { ledger, .. })
                if raw.len() > TRANSACTION_BYTES_MAX
                    && let Err(refusal) =
                        Transaction::decode_submitted(raw.clone(), ledger.spec().chain_id) =>
            {
                ready(Err(SubmitError::Refused(refusal))).boxed()
            }
            Some(replica) if let Some(uplink) = self.tree.uplink.get() => {
                tree::submit((uplink, replica), (raw, tag), batch, arrival, timeout).boxed()
            }
            Some(replica) => {
                let (vitals, arrived) = (replica.vitals.clone(), Instant::now());
                let tally = move |answer: &Answer| {
                    answer
                        .iter()
                        .for_each(|(block, _)| vitals.call_answered(block.number(), arrived));
                };
                let answer =
                    replica.router.gateway().submit_tagged((raw, tag), batch, arrival, timeout);
                answer.inspect(tally).boxed()
            }
            None => ready(Err(SubmitError::Unavailable)).boxed(),
        }
    }
}

impl Backend for Node {
    fn ledger(&self) -> Option<Ledger> {
        self.serving().map(|replica| replica.ledger.clone())
    }

    fn wrong_block(&self) -> Option<u64> {
        self.replica.get()?.auditor.wrong_block()
    }

    fn note_overrun(&self) {
        self.replica
            .get()
            .inspect(|replica| replica.vitals.is_overrun.store(true, Ordering::Relaxed));
    }

    fn lessons(&self) -> Option<Lessons> {
        Some(self.replica.get()?.router.gateway().lessons().clone())
    }

    fn status(&self) -> Status {
        let (id, cluster_version) = (self.config.id, self.cluster_version());
        let alarms = self.conditions(Audience::Client);
        let alarm = alarms.text(|_| true);
        let Some(replica) = self.replica.get() else {
            return Status { id, cluster_version, alarms, alarm, ..Status::default() };
        };
        let (consensus, position) = (replica.replication.status(), replica.ledger.position());
        // It serves nobody until `clear-halt`, which must find it.
        let holds_wrong_block =
            replica.auditor.wrong_block().is_some() && replica.holds_doubtful_blocks();
        let leads = consensus.role == forewarn_replication::Role::Leader;
        let is_serving = self.serving().is_some();
        let is_member = !self.peers.is_replica();
        let is_away = is_serving && is_member && replica.gossip.is_away(leads);
        let role = match consensus.role {
            forewarn_replication::Role::Leader if holds_wrong_block => Role::Leader,
            _ if !is_serving || is_away => Role::Recovering,
            forewarn_replication::Role::Leader if replica.router.leader().is_some() => Role::Leader,
            _ if is_member => Role::Follower,
            _ => Role::Replica,
        };
        let followers = consensus.followers.iter().map(|follower| NodeStatus {
            id: follower.id,
            role: if follower.recovering { Role::Recovering } else { Role::Follower },
            reachable: follower.silent_ms < SILENCE_MS_MAX,
            lag: consensus.last.index.saturating_sub(follower.durable),
        });
        let own =
            (role == Role::Leader).then_some(NodeStatus { id, role, reachable: true, lag: 0 });
        let mut nodes: Vec<_> = followers.chain(own).collect();
        nodes.sort_by_key(|node| node.id);
        Status {
            role,
            head: position.block,
            id,
            cluster_version,
            term: consensus.term,
            leader: consensus.leader,
            is_restarting: self.restarting.is_draining(),
            is_being_removed: self.restarting.is_being_removed(),
            lag: replica.replication.lag(position.block, consensus.heard_committed),
            is_away,
            is_starved: replica.vitals.is_relieved(),
            is_behind: replica.router.gateway().is_behind(),
            is_copying_history: self.site.is_copying_history()
                || alarms.is_indexing() && replica.vitals.have_most_an_index(),
            is_unlinked: self.tree.uplink.get().is_some_and(|it| it.is_late())
                || is_member
                    && consensus.leader.is_some_and(|it| {
                        it != id && !self.peers.is_connected(it, Channel::Gateway)
                    }),
            alarm,
            alarms,
            nodes,
        }
    }

    fn time_ms(&self) -> Option<u64> {
        match self.tree.uplink.get() {
            Some(uplink) => uplink.time_ms(),
            None => self.replica.get()?.timekeeper.clock.now_ms(),
        }
    }

    fn latest_time_ms(&self) -> u64 {
        let by_source = self.tree.uplink.get().and_then(|it| it.latest_time_ms());
        let by_members = || self.replica.get().map(|replica| replica.timekeeper.latest_time_ms());
        by_source.or_else(by_members).unwrap_or_else(|| Moment::now().wall_ms)
    }

    fn submit(
        &self,
        raw: Bytes,
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer> {
        self.take_call((raw, None), batch, arrival, timeout)
    }

    fn strand(&self, batch: &Batch, place: (Address, u64), refusal: &Refusal) {
        match (self.serving(), self.tree.uplink.get()) {
            (Some(replica), None) => replica.router.gateway().strand(batch, place, refusal),
            (Some(_), Some(uplink)) => uplink.strand(batch, place),
            _ => {}
        }
    }

    fn answered(&self) -> u64 {
        self.replica.get().map_or(0, |replica| replica.router.gateway().answered())
    }

    fn leader_head(&self) -> BoxFuture<'static, Option<u64>> {
        match self.serving() {
            Some(_) if let Some(uplink) = self.tree.uplink.get() => uplink.leader_head().boxed(),
            Some(replica) => replica.router.gateway().leader_head().boxed(),
            None => ready(None).boxed(),
        }
    }

    fn members(&self) -> Vec<NodeId> {
        self.peers.members().ids().collect()
    }

    fn fills_file(&self) -> Option<PathBuf> {
        machine::file(machine::MEMORY, "fills", &self.authority, self.config.id)
            .or_else(|| machine::process_file("fills").ok())
    }

    fn chain_age(&self) -> Option<Duration> {
        let began_ms = *self.replica.get()?.chain_began_ms.get()?;
        Some(Duration::from_millis(self.latest_time_ms().saturating_sub(began_ms)))
    }

    fn has_peer(&self, id: NodeId) -> bool {
        self.peers.known().contains(&id)
            || self.replica.get().is_some_and(|it| it.ledger.cluster().replicas().contains(id))
    }

    fn has_removed(&self, id: NodeId) -> bool {
        self.peers.is_removed(id)
    }

    fn send_to_peer(&self, to: NodeId, message: Bytes) -> bool {
        self.tree.post.send(Some(to), message)
    }

    fn send_to_all(&self, message: Bytes) {
        self.tree.post.send(None, message);
    }

    fn remembered_access(&self) -> Access {
        access::load(&self.folder)
    }

    fn heard_access(&self) -> Option<Arc<Access>> {
        self.hearsay.access()
    }

    fn remember_access(&self, access: &Access) {
        if let Err(error) = access::save(&self.folder, access) {
            tracing::warn!(%error, "cannot keep the list of clients for the next start");
        }
    }

    fn leave_filters(&self, left: &[u8]) {
        filters::leave(self.folder.dir(), left);
    }

    fn take_filters(&self) -> Option<Vec<u8>> {
        filters::take(self.folder.dir())
    }

    fn arbitrate_filters(&self, handover: u64, run: u64) -> io::Result<bool> {
        filters::arbitrate(self.folder.dir(), handover, run)
    }

    fn on_peer_message(&self, handler: PeerHandler) {
        self.tree.post.open(handler);
    }
}

//! Carries messages between gateways and the leader, on this node or another.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forewarn_audit::Auditor;
use forewarn_block::Block;
use forewarn_gateway::drive::{GatewayDriver, Link};
use forewarn_leader::drive::{Cluster, LeaderDriver};
use forewarn_ledger::Ledger;
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_protocol::Message;
use forewarn_replication::Replication;
use forewarn_types::wire::Wire;
use forewarn_types::{AgreedClock, NodeId};
use parking_lot::RwLock;

pub(crate) struct Router {
    peers: Peers,
    ledger: Ledger,
    gateway: OnceLock<GatewayDriver>,
    /// Present while this node leads.
    leader: RwLock<Option<Arc<LeaderDriver>>>,
    halted: AtomicBool,
}

impl Router {
    pub fn start(
        peers: Peers,
        ledger: Ledger,
        gateway: impl FnOnce(Link) -> io::Result<GatewayDriver>,
    ) -> io::Result<Arc<Self>> {
        let (gateway_place, leader, halted) = Default::default();
        let router = Arc::new(Self { peers, ledger, gateway: gateway_place, leader, halted });
        let sender = router.clone();
        let gateway = gateway(Box::new(move |to, message| sender.send(to, message)))?;
        router.gateway.get_or_init(|| gateway);
        let receiver = router.clone();
        router.peers.on(Channel::Gateway, move |from, incoming| match incoming {
            Incoming::LinkReset => {
                receiver.gateway().link_reset(from);
                receiver.leader().inspect(|leader| leader.link_reset(from));
            }
            Incoming::Message(bytes) => match Message::from_bytes(&bytes) {
                Ok(message) => receiver.deliver(from, message),
                Err(error) => tracing::warn!(from, %error, "dropped a gateway message"),
            },
        });
        Ok(router)
    }

    pub fn gateway(&self) -> &GatewayDriver {
        self.gateway.wait()
    }

    pub fn leader(&self) -> Option<Arc<LeaderDriver>> {
        self.leader.read().clone()
    }

    /// While halted, this node refuses whatever is forwarded to it.
    pub fn halt(&self, halted: bool) {
        self.halted.store(halted, Ordering::Relaxed);
    }

    pub fn step_down(&self) {
        self.leader.write().take().into_iter().for_each(|leader| leader.stop());
    }

    /// Starts leading. Messages wait meanwhile, since a leader announces itself at once.
    pub fn lead(&self, start: impl FnOnce() -> io::Result<LeaderDriver>) -> io::Result<()> {
        let mut leader = self.leader.write();
        *leader = Some(Arc::new(start()?));
        Ok(())
    }

    fn send(&self, to: NodeId, message: Message) -> bool {
        if to == self.peers.id() {
            self.deliver(to, message);
            return true;
        }
        self.peers.send(to, Channel::Gateway, message.to_bytes())
    }

    /// What comes for a leader that is gone is dropped. Its gateway sends it to the next one.
    fn deliver(&self, from: NodeId, message: Message) {
        match message {
            Message::Downward(message) => self.gateway().hear(from, message),
            Message::Head { question, number } => self.gateway().head_answered(question, number),
            Message::Cue(cue) => self.gateway().cue(from, cue),
            Message::Rehearsed { id } => _ = self.leader().inspect(|leader| leader.rehearsed(id)),
            Message::Upward(message) => {
                if let Some(leader) = self.leader() {
                    leader.hear(from, message);
                }
            }
            Message::AskHead { term, question } => {
                if let Some(leader) = self.leader() {
                    leader.ask_head(from, term, question);
                }
            }
        }
    }
}

/// The cluster, as the leader of one term sees it.
pub(crate) struct Term {
    pub term: u64,
    pub router: Arc<Router>,
    pub replication: Replication,
    pub auditor: Arc<Auditor>,
    pub clock: AgreedClock,
}

impl Cluster for Term {
    fn time_ms(&self) -> Option<u64> {
        self.clock.now_ms()
    }

    fn is_halted(&self) -> bool {
        self.router.halted.load(Ordering::Relaxed)
    }

    fn members(&self) -> Vec<NodeId> {
        self.router.peers.members().ids().collect()
    }

    fn id(&self) -> NodeId {
        self.router.peers.id()
    }

    fn checkers(&self) -> Vec<NodeId> {
        // Every answer would wait for a stand-in for what a restarting one left unchecked.
        let (mut fit, state) = (self.auditor.checkers(), self.router.ledger.cluster());
        let stays = |id: &NodeId| state.leaves().of(*id).is_none();
        if fit.iter().any(stays) {
            fit.retain(stays);
        }
        fit
    }

    fn propose(&self, block: &Arc<Block>, bytes: Bytes) {
        assert!(block.shares.is_some(), "a block without shares would be applied unchecked");
        #[cfg(feature = "planted-bugs")]
        let bytes = crate::planted::garble(block, bytes);
        // If it is refused, the applier is about to hear that the term is over.
        if self.replication.propose(self.term, block.number(), bytes) {
            self.auditor.proposed(self.term, block);
        }
    }

    fn confirm(&self, done: Box<dyn FnOnce() + Send>) {
        self.replication.confirm(self.term, done);
    }

    fn when_current(&self, done: Box<dyn FnOnce() + Send>) {
        self.replication.when_current(self.term, done);
    }

    fn send(&self, to: NodeId, message: Message) {
        self.router.send(to, message);
    }
}

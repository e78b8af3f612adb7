//! Carries messages between gateways and the leader's sequencer, on this node or another.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forewarn_gateway::{Gateway, Link};
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_replication::Replication;
use forewarn_sequencer::protocol::{Form, Message};
use forewarn_sequencer::{Cluster, Sequencer};
use forewarn_types::wire::Wire;
use forewarn_types::{AgreedClock, NodeId};
use parking_lot::{Mutex, RwLock};

pub(crate) struct Router {
    peers: Peers,
    gateway: OnceLock<Gateway>,
    /// Present while this node leads.
    sequencer: RwLock<Option<Arc<Sequencer>>>,
    halted: AtomicBool,
    leaders_form: Mutex<Form>,
}

impl Router {
    pub fn start(
        peers: Peers,
        gateway: impl FnOnce(Link) -> io::Result<Gateway>,
    ) -> io::Result<Arc<Self>> {
        let router = Arc::new(Self {
            peers,
            gateway: OnceLock::new(),
            sequencer: RwLock::default(),
            halted: false.into(),
            leaders_form: Mutex::default(),
        });
        let sender = router.clone();
        let gateway = gateway(Box::new(move |to, message| sender.send(to, message)))?;
        router.gateway.get_or_init(|| gateway);
        let receiver = router.clone();
        router.peers.on(Channel::Gateway, move |from, incoming| match incoming {
            Incoming::LinkReset => receiver.gateway().link_reset(from),
            Incoming::Message(bytes) => match Message::from_bytes(&bytes) {
                Ok(message) => receiver.deliver(from, message),
                Err(error) => tracing::warn!(from, %error, "dropped a gateway message"),
            },
        });
        Ok(router)
    }

    pub fn gateway(&self) -> &Gateway {
        self.gateway.wait()
    }

    pub fn sequencer(&self) -> Option<Arc<Sequencer>> {
        self.sequencer.read().clone()
    }

    /// The last that any leader told this node.
    pub fn leaders_form(&self) -> Form {
        *self.leaders_form.lock()
    }

    /// While halted, this node refuses whatever is forwarded to it.
    pub fn halt(&self, halted: bool) {
        self.halted.store(halted, Ordering::Relaxed);
    }

    pub fn step_down(&self) {
        *self.sequencer.write() = None;
    }

    /// Starts a sequencer. Messages wait meanwhile, since it announces itself at once.
    pub fn lead(&self, start: impl FnOnce() -> io::Result<Sequencer>) -> io::Result<()> {
        let mut sequencer = self.sequencer.write();
        *sequencer = Some(Arc::new(start()?));
        Ok(())
    }

    fn send(&self, to: NodeId, message: Message) -> bool {
        if to == self.peers.id() {
            self.deliver(to, message);
            return true;
        }
        self.peers.send(to, Channel::Gateway, message.to_bytes())
    }

    /// What comes for a sequencer that is gone is dropped. Its gateway sends it to the next leader.
    fn deliver(&self, from: NodeId, message: Message) {
        match message {
            // A witness of its own would cost the leader more reads than it saves.
            Message::Open { term, .. } if from == self.peers.id() => {
                self.gateway().open(from, term, Default::default())
            }
            Message::Open { term, witnesses } => self.gateway().open(from, term, witnesses),
            Message::Replies { round, replies } => self.gateway().replies(round, replies),
            Message::Form(form) => *self.leaders_form.lock() = form,
            Message::Forward { round, transactions } => match self.sequencer() {
                Some(sequencer) if self.halted.load(Ordering::Relaxed) => {
                    sequencer.refuse(from, round, &transactions)
                }
                Some(sequencer) => sequencer.forward(from, round, transactions),
                None => {}
            },
            Message::AskHead { round, question } => {
                if let Some(sequencer) = self.sequencer() {
                    sequencer.ask_head(from, round, question);
                }
            }
        }
    }
}

/// The cluster, as the sequencer of one term sees it.
pub(crate) struct Term {
    pub term: u64,
    pub router: Arc<Router>,
    pub replication: Replication,
    pub clock: AgreedClock,
}

impl Cluster for Term {
    fn time_ms(&self) -> Option<u64> {
        self.clock.now_ms()
    }

    fn is_halted(&self) -> bool {
        self.router.halted.load(Ordering::Relaxed)
    }

    fn propose(&self, number: u64, block: Bytes) {
        // If it is refused, the applier is about to hear that the term is over.
        self.replication.propose(self.term, number, block);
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

    fn broadcast(&self, message: Message) {
        self.router.peers.members().ids().for_each(|id| self.send(id, message.clone()));
    }

    fn start_handover(&self) {
        if let Some(successor) = self.replication.start_handover(self.term) {
            tracing::warn!(successor, "handing over, as this node has become too slow to lead");
        }
    }
}

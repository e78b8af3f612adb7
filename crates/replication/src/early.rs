//! Runs a node's [`Voter`] over real links until replication starts, so that a cold start need not wait for
//! a copy.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_consensus::{Message, Past, Reply, Shown, Voter};
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

/// Holds the channel `Control` until [`Self::end`].
pub struct EarlyVoting {
    peers: Peers,
    started: Instant,
    voter: Mutex<Option<Voter>>,
    node: OnceLock<Arc<dyn StartingNode>>,
}

pub trait StartingNode: Send + Sync {
    fn shown(&self) -> Option<Shown>;
    /// See [`Voter::has_unread`].
    fn has_unread(&self) -> bool;
    /// It has been removed.
    fn dismissed(&self);
}

impl EarlyVoting {
    /// The voter only tells the others what it remembers, until it has a [node](Self::speak_for).
    pub fn start(peers: &Peers, past: Past) -> io::Result<Arc<Self>> {
        let voter = Some(Voter::new(peers.id(), rand::random(), past)).into();
        let this = Arc::new(Self {
            peers: peers.clone(),
            started: Instant::now(),
            voter,
            node: OnceLock::new(),
        });
        let (handler, asker) = (this.clone(), this.clone());
        peers.on(Channel::Control, move |from, incoming| match incoming {
            Incoming::Message(bytes) => {
                Message::from_bytes(&bytes).iter().for_each(|it| handler.receive(from, it))
            }
            // A cold start may not listen until the next pre-vote.
            Incoming::LinkReset => _ = handler.pre_vote([from]),
        });
        thread::Builder::new().name("early-voting".into()).spawn(move || {
            while asker.pre_vote(asker.peers.known()).is_some() {
                thread::sleep(Duration::from_millis(Voter::PRE_VOTE_MS));
            }
        })?;
        Ok(this)
    }

    pub fn speak_for(&self, node: Arc<dyn StartingNode>) {
        self.node.get_or_init(|| node);
    }

    /// With the time by the voter's clock. `None` once it has ended.
    pub fn with<T>(&self, work: impl FnOnce(&mut Voter, u64) -> T) -> Option<T> {
        Some(work(self.voter.lock().as_mut()?, self.started.elapsed().as_millis() as u64))
    }

    /// Gives up the voter, for [`Replication::start`](crate::Replication::start).
    pub fn end(&self) -> Voter {
        let voter = self.voter.lock().take();
        self.peers.off(Channel::Control);
        voter.expect("a node starts once")
    }

    fn shown(&self) -> Option<Shown> {
        self.node.get()?.shown()
    }

    fn pre_vote(&self, ids: impl IntoIterator<Item = NodeId>) -> Option<()> {
        let committed = self.shown().unwrap_or_default().committed;
        self.with(|voter, _| {
            ids.into_iter().for_each(|id| self.send(id, &voter.pre_vote(committed)))
        })
    }

    fn receive(&self, from: NodeId, message: &Message) {
        let Some(node) = self.node.get() else { return };
        let disk = node.shown();
        let receive = |voter: &mut Voter, now_ms| {
            voter.has_unread = node.has_unread();
            voter.receive(now_ms, from, message, disk)
        };
        match self.with(receive).flatten() {
            Some(Reply::Send(reply)) => self.send(from, &reply),
            Some(Reply::Dismissed) => node.dismissed(),
            None => {}
        }
    }

    fn send(&self, to: NodeId, message: &Message) {
        self.peers.send(to, Channel::Control, message.to_bytes());
    }
}

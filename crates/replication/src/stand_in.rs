//! Runs a [`consensus::StandIn`] over real links, so that a cold start need not wait for a copy.

use std::sync::{Arc, Weak};

use forewarn_consensus::{self as consensus, Message};
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_types::LogId;
use forewarn_types::wire::Wire;

/// Holds the channel `Control` until it is dropped, which must be before replication starts.
pub struct StandIn(Arc<Peers>);

impl StandIn {
    /// It is silent while `may_vote` is false.
    pub fn start(
        peers: &Peers,
        remembered: LogId,
        may_vote: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let (voter, links) =
            (consensus::StandIn { nonce: rand::random(), remembered }, Arc::new(peers.clone()));
        let while_alive: Weak<Peers> = Arc::downgrade(&links);
        peers.on(Channel::Control, move |from, incoming| {
            if let Incoming::Message(bytes) = incoming
                && let Some(reply) =
                    Message::from_bytes(&bytes).ok().and_then(|it| voter.reply(&it))
                && let Some(peers) = while_alive.upgrade().filter(|_| may_vote())
            {
                peers.send(from, Channel::Control, reply.to_bytes());
            }
        });
        Self(links)
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.0.off(Channel::Control);
    }
}

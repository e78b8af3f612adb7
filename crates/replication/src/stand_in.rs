//! Runs a [`consensus::StandIn`] over real links, so that a cold start need not wait for a copy.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use forewarn_consensus::{self as consensus, Message, Shown};
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use crate::Options;
use crate::dismissals::Dismissals;

/// Holds the channel `Control` until it is dropped, which must be before replication starts.
pub struct StandIn(Arc<Peers>);

impl StandIn {
    /// It is silent while `shown` gives nothing, and calls `dismissed` if its node has been removed.
    pub fn start(
        peers: &Peers,
        Options { remembered, origin, witnessed, missed, abstention, .. }: &Options,
        shown: impl Fn() -> Option<Shown> + Send + Sync + 'static,
        dismissed: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let voter =
            consensus::StandIn { nonce: rand::random(), remembered: *remembered, origin: *origin };
        let (witnessed, missed, abstention) =
            (witnessed.clone(), missed.clone(), abstention.clone());
        let links = Arc::new(peers.clone());
        let (while_alive, asker) = (Arc::downgrade(&links), Arc::downgrade(&links));
        let dismissals = Mutex::new(Dismissals::default());
        let shown = Arc::new(shown);
        let own = shown.clone();
        let poll = move || {
            consensus::StandIn::poll(own().unwrap_or_default().committed, voter.remembered)
                .to_bytes()
        };
        let greeting = poll.clone();
        peers.on(Channel::Control, move |from, incoming| {
            let Incoming::Message(bytes) = incoming else {
                // A muster may not listen until the next poll.
                while_alive.upgrade().inspect(|it| _ = it.send(from, Channel::Control, greeting()));
                return;
            };
            let Ok(message) = Message::from_bytes(&bytes) else { return };
            if message.is_dismissal() && dismissals.lock().is_seconded(from) {
                dismissed();
            } else if !abstention.ignores(&message)
                && let Some(reply) = shown().and_then(|disk| voter.reply(&message, disk))
                && let Some(peers) = while_alive.upgrade()
            {
                let reply = consensus::StandIn::testify(reply, &witnessed, &missed);
                peers.send(from, Channel::Control, reply.to_bytes());
            }
        });
        if let Err(error) = thread::Builder::new().spawn(move || keep_asking(&asker, poll)) {
            tracing::warn!("cannot ask whether this node has been removed: {error}");
        }
        Self(links)
    }
}

fn keep_asking(while_alive: &Weak<Peers>, poll: impl Fn() -> Bytes) {
    while let Some(peers) = while_alive.upgrade() {
        let question = poll();
        for id in peers.known() {
            peers.send(id, Channel::Control, question.clone());
        }
        drop(peers);
        thread::sleep(Duration::from_millis(consensus::StandIn::POLL_MS));
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.0.off(Channel::Control);
    }
}

//! Carries the leader's ordered messages, and sends only about one copy of a large one.
//!
//! ```text
//!           +-- the message --> one follower, in turn
//! leader ---+                        | copies
//!           +-- a notice -----> every other follower
//! ```
//!
//! The notice keeps the message's place on the direct link, and starts a clock. A follower that has
//! no copy after [`PATIENCE_US`] asks the leader for one, and that route is then avoided.
//!
//! Consensus sees what a link would give it: each sender's messages unchanged, in order and at most
//! once. Some are lost only if a link with the sender itself breaks, fills, or stalls for a second.
//!
//! This is a state machine with no clock, thread or I/O. journal/relaying.md has the alternatives.

mod frame;
mod inbox;
mod recent;
mod routes;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;

pub use self::frame::Frame;
use self::inbox::Inbox;
use self::recent::Recent;
use self::routes::{Plan, Routes};

/// A smaller message costs the sender little more than a notice does, so it goes directly.
const RELAYED_BYTES_MIN: usize = 8 << 10;
/// This, and a round trip, is what a relay that dies can add to a block.
const PATIENCE_US: u64 = 15_000;
/// For each list of messages: twice the window that consensus allows a follower.
const KEPT_BYTES_MAX: usize = 32 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    Send { to: NodeId, frame: Bytes, purpose: Purpose },
    Deliver { from: NodeId, message: Bytes },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It stands for one of this node's messages, which is lost if the link refuses it.
    Own,
    Forward,
    Repair,
    Feedback,
}

pub struct Relay {
    id: NodeId,
    next_message_id: u64,
    routes: Routes,
    /// With each follower's relay.
    sent: Recent<BTreeMap<NodeId, NodeId>>,
    inboxes: BTreeMap<NodeId, Inbox>,
    /// Only a tick moves it later, so that a timer need not be set for each message.
    deadline_us: u64,
    outputs: VecDeque<Output>,
}

impl Relay {
    /// `nonce` is new in each run, so that an earlier run's copy is not taken for this one's.
    pub fn new(id: NodeId, nonce: u64) -> Self {
        Self {
            id,
            next_message_id: nonce,
            routes: Routes::default(),
            sent: Recent::default(),
            inboxes: BTreeMap::new(),
            deadline_us: u64::MAX,
            outputs: VecDeque::new(),
        }
    }

    /// Sends one message to each of `followers`, which are distinct.
    pub fn send(&mut self, now_us: u64, followers: &[NodeId], message: Bytes) {
        if message.len() < RELAYED_BYTES_MIN || followers.len() < 2 {
            return self.emit(followers.iter().copied(), Frame::Direct(message), Purpose::Own);
        }
        let id = self.next_message_id;
        self.next_message_id = id.wrapping_add(1);
        let Plan { carriers, relayed } = self.routes.plan(now_us, followers);
        let (alone, relays): (Vec<_>, Vec<_>) =
            carriers.into_iter().partition(|it| it.1.is_empty());
        let carry = |onward| Frame::Carry { id, onward, message: message.clone() };
        for (relay, onward) in relays {
            self.emit([relay], carry(onward), Purpose::Own);
        }
        self.emit(alone.into_iter().map(|(to, _)| to), carry(Vec::new()), Purpose::Own);
        self.emit(relayed.keys().copied(), Frame::Notice { id }, Purpose::Own);
        self.sent.push(now_us, id, relayed, message);
        self.deadline_us = self.deadline_us.min(self.sent.deadline_us());
    }

    pub fn receive(&mut self, now_us: u64, from: NodeId, frame: Frame) {
        match frame {
            Frame::Direct(message) => self.with_inbox(from, |inbox| inbox.push(message)),
            Frame::Carry { id, onward, message } => {
                let copy = Frame::Copy { origin: from, id, message: message.clone() };
                self.emit(onward, copy, Purpose::Forward);
                self.with_inbox(from, |inbox| inbox.announce(now_us, id, Some(message)));
            }
            Frame::Notice { id } => self.with_inbox(from, |inbox| inbox.announce(now_us, id, None)),
            Frame::Copy { origin, id, message } => {
                let relay = (from != origin).then_some(from);
                self.with_inbox(origin, |inbox| inbox.copy(now_us, relay, id, message));
            }
            Frame::Missing { id } => {
                let Some((relayed, message)) = self.sent.get(id) else { return };
                let Some(relay) = relayed.get(&from) else { return };
                self.routes.miss(*relay, from);
                let copy = Frame::Copy { origin: self.id, id, message: message.clone() };
                self.emit([from], copy, Purpose::Repair);
            }
            Frame::Report(delays) => {
                delays.into_iter().for_each(|(relay, us)| self.routes.report(relay, from, us));
            }
        }
    }

    /// The link with `peer` is down, or has refused a frame.
    pub fn link_reset(&mut self, peer: NodeId) {
        self.routes.forget(peer);
        // Delivered later, they would make a dead leader seem alive.
        self.inboxes.get_mut(&peer).into_iter().for_each(Inbox::lose_held);
    }

    pub fn tick(&mut self, now_us: u64) {
        self.sent.expire(now_us);
        self.deadline_us = self.sent.deadline_us();
        for origin in self.inboxes.keys().copied().collect::<Vec<_>>() {
            for frame in self.with_inbox(origin, |inbox| inbox.tick(now_us)) {
                self.emit([origin], frame, Purpose::Feedback);
            }
        }
    }

    /// When [`Self::tick`] is next due.
    pub fn deadline_us(&self) -> u64 {
        self.deadline_us
    }

    pub fn output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn with_inbox<T>(&mut self, from: NodeId, change: impl FnOnce(&mut Inbox) -> T) -> T {
        let inbox = self.inboxes.entry(from).or_default();
        let result = change(inbox);
        let ready = std::iter::from_fn(|| inbox.pop());
        self.outputs.extend(ready.map(|message| Output::Deliver { from, message }));
        self.deadline_us = self.deadline_us.min(inbox.deadline_us());
        result
    }

    fn emit(&mut self, to: impl IntoIterator<Item = NodeId>, frame: Frame, purpose: Purpose) {
        let mut bytes = None;
        for to in to {
            let frame = bytes.get_or_insert_with(|| frame.to_bytes()).clone();
            self.outputs.push_back(Output::Send { to, frame, purpose });
        }
    }
}

#[cfg(test)]
mod tests;

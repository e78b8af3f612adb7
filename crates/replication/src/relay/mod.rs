//! Carries the leader's ordered messages, and sends only about one copy of a large one.
//!
//! ```text
//!           +-- the message --> one follower, in turn
//! leader ---+                        | copies
//!           +-- a notice -----> every other follower
//! ```
//!
//! The notice keeps the message's place on the direct link, and starts a clock. A follower that has
//! no copy after [`PATIENCE_US`] asks the leader for one, and that route is then avoided. A long
//! message is cut into pieces, each with a relay of its own, so that no relay sends a long burst.
//!
//! Consensus sees what a link would give it: each sender's messages unchanged, in order and at most
//! once. Some are lost only if a link with the sender itself breaks, fills, or stalls for a second.
//!
//! This is a state machine with no clock, thread or I/O. journal/relaying.md has the alternatives.

mod backlog;
mod frame;
mod inbox;
mod recent;
mod routes;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;

pub use self::frame::Frame;
use self::frame::Piece;
use self::inbox::Inbox;
use self::recent::Recent;
use self::routes::{Plan, Routes};

/// A smaller message costs the sender little more than a notice does, so it goes directly.
const RELAYED_BYTES_MIN: usize = 8 << 10;
/// The most that a relay should forward for one piece: 4 ms at 1 Gbit/s, and pieces of 64 KiB for nine
/// members. Smaller pieces would cost every follower more wake-ups.
const BURST_BYTES: usize = 448 << 10;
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
    /// With each follower's relay, for each piece.
    sent: Recent<Vec<BTreeMap<NodeId, NodeId>>>,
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
        let forwarded_bytes = message.len() * (followers.len() - 1);
        let pieces = forwarded_bytes.div_ceil(BURST_BYTES).min(followers.len()) as u8;
        let mut loads: BTreeMap<NodeId, Vec<Piece>> = BTreeMap::new();
        let plan = |place| {
            let Plan { carriers, relayed } = self.routes.plan(now_us, followers);
            for (carrier, onward) in carriers {
                let bytes = cut(&message, pieces, place);
                loads.entry(carrier).or_default().push(Piece { place, onward, bytes });
            }
            relayed
        };
        let relays = (0..pieces).map(plan).collect();
        let others = Vec::from_iter(followers.iter().copied().filter(|to| !loads.contains_key(to)));
        let notice = |carried| Frame::Notice { id, sent_us: now_us, pieces, carried };
        for (to, carried) in loads {
            self.emit([to], notice(carried), Purpose::Own);
        }
        self.emit(others, notice(Vec::new()), Purpose::Own);
        self.sent.push(now_us, id, relays, message);
        self.deadline_us = self.deadline_us.min(self.sent.deadline_us());
    }

    pub fn receive(&mut self, now_us: u64, from: NodeId, frame: Frame) {
        match frame {
            Frame::Direct(message) => self.with_inbox(from, |inbox| inbox.push(now_us, message)),
            Frame::Notice { id, sent_us, pieces, carried } => {
                let mut here = vec![None; pieces.into()];
                for Piece { place, onward, bytes } in carried {
                    here[usize::from(place)] = Some(bytes.clone());
                    self.emit(
                        onward,
                        Frame::Copy { origin: from, id, place, bytes },
                        Purpose::Forward,
                    );
                }
                self.with_inbox(from, |inbox| inbox.announce(now_us, sent_us, id, here));
            }
            Frame::Copy { origin, id, place, bytes } => {
                let relay = (from != origin).then_some(from);
                self.with_inbox(origin, |inbox| inbox.copy(now_us, relay, id, place, bytes));
            }
            Frame::Missing { id, place } => {
                let Some((relays, message)) = self.sent.get(id) else { return };
                let Some(relay) = relays.get(usize::from(place)).and_then(|it| it.get(&from))
                else {
                    return;
                };
                self.routes.miss(*relay, from);
                let bytes = cut(message, relays.len() as u8, place);
                self.emit(
                    [from],
                    Frame::Copy { origin: self.id, id, place, bytes },
                    Purpose::Repair,
                );
            }
            Frame::Report { backlog_us, delays_us } => {
                self.routes.report(now_us, from, backlog_us, &delays_us);
            }
        }
    }

    /// Drops what is held from `peer`. Delivered later, it would make a dead leader seem alive.
    pub fn link_reset(&mut self, peer: NodeId) {
        self.inboxes.remove(&peer);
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

fn cut(message: &Bytes, pieces: u8, place: u8) -> Bytes {
    let edge = |place: usize| message.len() * place / usize::from(pieces);
    message.slice(edge(place.into())..edge(usize::from(place) + 1))
}

#[cfg(test)]
mod tests;

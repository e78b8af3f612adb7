//! Carries the leader's ordered messages. While it can afford to, it sends every follower a copy. In a
//! burst it sends little more than one in all:
//!
//! ```text
//!           +-- each piece, and a spare --> a follower of its own, in turn
//! leader ---+                                   | copies
//!           +-- a notice -----------------> every other follower
//! ```
//!
//! Any one piece can be done without, so no follower waits for one slow relay. The notice keeps the
//! message's place on the direct link, and starts a clock. A follower that still has too few pieces
//! after [`PATIENCE_US`] asks the leader for them.
//!
//! Consensus sees what a link would give it: each sender's messages unchanged, in order and at most
//! once. Some are lost only if a link with the sender itself breaks, fills, or stalls for a second.
//!
//! This is a state machine with no clock, thread or I/O. journal/relaying.md has the alternatives.

mod allowance;
mod backlog;
mod frame;
mod inbox;
mod pieces;
mod recent;
mod routes;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;

use self::allowance::Allowance;
pub use self::frame::Frame;
use self::frame::Piece;
use self::inbox::{Announcement, Inbox};
use self::recent::Recent;
use self::routes::{Plan, Routes};

/// A smaller message costs the sender little more than a notice does, so it goes directly.
const RELAYED_BYTES_MIN: usize = 8 << 10;
/// The most that a relay should forward for one piece: 3 ms at 1 Gbit/s, and pieces of 56 KiB for nine
/// members. Smaller pieces would cost every follower more wake-ups.
const BURST_BYTES: usize = 392 << 10;
/// With fewer, the spare would be a whole second copy.
const PIECES_MIN: usize = 2;
/// This, and a round trip, is what relays that die can add to a block.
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
    allowance: Allowance,
    /// With its pieces.
    sent: Recent<Vec<Bytes>>,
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
            allowance: Allowance::default(),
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
        let (origin, bytes) = (self.id, message.len() as u64);
        let notice =
            |sources, carried| Frame::Notice { id, sent_us: now_us, bytes, sources, carried };
        let is_strained = self.routes.is_strained(now_us, followers);
        if self.allowance.covers(now_us, message.len() * followers.len(), is_strained) {
            let whole = Piece { place: 0, onward: Vec::new(), bytes: message };
            let frame = notice(vec![origin], vec![whole]);
            return self.emit(followers.iter().copied(), frame, Purpose::Own);
        }
        let others = followers.len() - 1;
        let count = (message.len() * others).div_ceil(BURST_BYTES).max(PIECES_MIN).min(others);
        let (pieces, plans) =
            (pieces::cut(&message, count), self.routes.plan(now_us, followers, count));
        // Relays first, since their pieces have further to go.
        let mut in_order = followers.to_vec();
        in_order.sort_by_key(|to| !plans.iter().any(|plan| plan.carriers.contains_key(to)));
        for to in in_order {
            let source = |plan: &Plan| plan.relayed.get(&to).copied().unwrap_or(origin);
            let carried =
                plans.iter().zip(&pieces).zip(0..).filter_map(|((plan, bytes), place)| {
                    Some(Piece {
                        place,
                        onward: plan.carriers.get(&to)?.clone(),
                        bytes: bytes.clone(),
                    })
                });
            let frame = notice(plans.iter().map(source).collect(), carried.collect());
            self.emit([to], frame, Purpose::Own);
        }
        self.sent.push(now_us, id, pieces, message);
        self.deadline_us = self.deadline_us.min(self.sent.deadline_us());
    }

    pub fn receive(&mut self, now_us: u64, from: NodeId, frame: Frame) {
        match frame {
            Frame::Direct(message) => self.with_inbox(from, |inbox| inbox.push(now_us, message)),
            Frame::Notice { id, sent_us, bytes, sources, carried } => {
                let mut pieces = vec![None; sources.len()];
                for Piece { place, onward, bytes } in carried {
                    pieces[usize::from(place)] = Some(bytes.clone());
                    self.emit(
                        onward,
                        Frame::Copy { origin: from, id, place, bytes },
                        Purpose::Forward,
                    );
                }
                let relays =
                    (0..=u8::MAX).zip(sources).filter(|(_, source)| *source != from).collect();
                let notice = Announcement { id, sent_us, bytes: bytes as usize, pieces, relays };
                self.with_inbox(from, |inbox| inbox.announce(now_us, notice));
            }
            Frame::Copy { origin, id, place, bytes } => {
                let is_repair = from == origin;
                self.with_inbox(origin, |inbox| inbox.copy(now_us, is_repair, id, place, bytes));
            }
            Frame::Missing { id, place } => {
                let piece = self.sent.get(id).and_then(|pieces| pieces.get(usize::from(place)));
                let Some(bytes) = piece.cloned() else { return };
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

#[cfg(test)]
mod tests;

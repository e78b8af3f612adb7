//! One sender's messages at a receiver: put back in order, and timed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use forewarn_types::NodeId;

use super::frame::Frame;
use super::recent::Recent;
use super::{KEPT_BYTES_MAX, PATIENCE_US};

/// A message that has still not come after this long is lost, with all that waited behind it.
const GIVE_UP_US: u64 = 1_000_000;
const HELD_MAX: usize = 4096;
/// Of the latest messages, whose copies can still be timed.
const ANNOUNCED_MAX: usize = 256;
const REPORT_GAP_US: u64 = 200_000;

#[derive(Default)]
pub struct Inbox {
    /// In the sender's order. Between calls, the first is awaited.
    held: VecDeque<Held>,
    held_bytes: usize,
    /// Copies that came before the sender's own frame.
    early: Recent<NodeId>,
    /// When the sender's own frame came, for each id.
    announced: VecDeque<(u64, u64)>,
    /// The worst for each relay since the last report.
    delays_us: BTreeMap<NodeId, u64>,
    next_report_us: u64,
}

enum Held {
    Here(Bytes),
    Awaited { id: u64, since_us: u64, asked: bool },
}

impl Inbox {
    /// The sender's next message is here.
    pub fn push(&mut self, message: Bytes) {
        self.held_bytes += message.len();
        self.hold(Held::Here(message));
    }

    /// The sender's next message is `id`, which came with the frame or must come as a copy.
    pub fn announce(&mut self, now_us: u64, id: u64, mut message: Option<Bytes>) {
        if self.announced.len() == ANNOUNCED_MAX {
            self.announced.pop_front();
        }
        self.announced.push_back((id, now_us));
        while let Some((relay, copy)) = self.early.take(id) {
            self.time(relay, 0);
            message = Some(copy);
        }
        match message {
            Some(message) => self.push(message),
            None => self.hold(Held::Awaited { id, since_us: now_us, asked: false }),
        }
    }

    /// `relay` is `None` for a copy from the sender itself.
    pub fn copy(&mut self, now_us: u64, relay: Option<NodeId>, id: u64, message: Bytes) {
        let announced = self.announced.iter().rfind(|(known, _)| *known == id).copied();
        if let (Some(relay), Some((_, at_us))) = (relay, announced) {
            self.time(relay, now_us - at_us);
        }
        let is_it = |held: &&mut Held| matches!(held, Held::Awaited { id: it, .. } if *it == id);
        if let Some(held) = self.held.iter_mut().find(is_it) {
            self.held_bytes += message.len();
            *held = Held::Here(message);
        } else if let (Some(relay), None) = (relay, announced) {
            self.early.push(now_us, id, relay, message);
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        match self.held.pop_front_if(|held| matches!(held, Held::Here(_)))? {
            Held::Here(message) => {
                self.held_bytes -= message.len();
                Some(message)
            }
            Held::Awaited { .. } => None,
        }
    }

    /// What is due to the sender by now.
    pub fn tick(&mut self, now_us: u64) -> Vec<Frame> {
        self.early.expire(now_us);
        if matches!(self.held.front(), Some(Held::Awaited { since_us, .. }) if now_us >= since_us + GIVE_UP_US)
        {
            self.lose_held();
        }
        let mut frames = Vec::new();
        for held in &mut self.held {
            if let Held::Awaited { id, since_us, asked: asked @ false } = held
                && now_us >= *since_us + PATIENCE_US
            {
                *asked = true;
                frames.push(Frame::Missing { id: *id });
            }
        }
        if now_us >= self.next_report_us && !self.delays_us.is_empty() {
            self.next_report_us = now_us + REPORT_GAP_US;
            frames.push(Frame::Report(std::mem::take(&mut self.delays_us).into_iter().collect()));
        }
        frames
    }

    pub fn deadline_us(&self) -> u64 {
        let waits = self.held.iter().filter_map(|held| match held {
            Held::Awaited { since_us, asked: false, .. } => Some(since_us + PATIENCE_US),
            Held::Awaited { since_us, asked: true, .. } => Some(since_us + GIVE_UP_US),
            Held::Here(_) => None,
        });
        let report = (!self.delays_us.is_empty()).then_some(self.next_report_us);
        waits.chain(report).fold(self.early.deadline_us(), u64::min)
    }

    pub fn lose_held(&mut self) {
        (self.held, self.held_bytes) = (VecDeque::new(), 0);
    }

    fn hold(&mut self, held: Held) {
        if self.held.len() >= HELD_MAX || !self.held.is_empty() && self.held_bytes > KEPT_BYTES_MAX
        {
            return self.lose_held();
        }
        self.held.push_back(held);
    }

    fn time(&mut self, relay: NodeId, delay_us: u64) {
        let worst = self.delays_us.entry(relay).or_default();
        *worst = delay_us.max(*worst);
    }
}

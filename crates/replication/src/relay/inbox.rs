//! One sender's messages at a receiver: put back in order, and timed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use forewarn_types::NodeId;

use super::backlog::Backlog;
use super::frame::Frame;
use super::recent::Recent;
use super::{KEPT_BYTES_MAX, PATIENCE_US, pieces};

/// A message that has still not come after this long is lost, with all that waited behind it.
const GIVE_UP_US: u64 = 1_000_000;
const HELD_MAX: usize = 4096;
/// Of the latest messages, whose copies can still be timed.
const ANNOUNCED_MAX: usize = 256;
const REPORT_GAP_US: u64 = 200_000;
/// How late a copy counts as, at most, and if it never comes.
const LOST_US: u64 = 2 * PATIENCE_US;

/// The sender's next message.
pub struct Announcement {
    pub id: u64,
    pub sent_us: u64,
    pub bytes: usize,
    pub pieces: Vec<Option<Bytes>>,
    /// The places that are to come as copies, and from whom.
    pub relays: Vec<(u8, NodeId)>,
}

/// A message whose copies are timed, whether or not they are still needed.
struct Timed {
    id: u64,
    due_us: u64,
    awaited: Vec<(u8, NodeId)>,
}

#[derive(Default)]
pub struct Inbox {
    /// In the sender's order. Between calls, the first is awaited.
    held: VecDeque<Held>,
    held_bytes: usize,
    /// Copies that came before the sender's own frame, each with its place.
    early: Recent<u8>,
    backlog: Backlog,
    announced: VecDeque<Timed>,
    /// Of each relay's copies since the last report.
    delays_us: BTreeMap<NodeId, Vec<u64>>,
    /// The least since the last report, if any notice has come.
    backlog_us: Option<u64>,
    next_report_us: u64,
}

struct Held {
    /// `None` for a message that came whole.
    id: Option<u64>,
    pieces: Vec<Option<Bytes>>,
    message_bytes: usize,
    due_us: u64,
    asked: bool,
}

impl Held {
    fn is_whole(&self) -> bool {
        pieces::lacking(&self.pieces) == 0
    }

    fn bytes(&self) -> usize {
        self.pieces.iter().flatten().map(Bytes::len).sum()
    }
}

impl Inbox {
    /// The sender's next message is here.
    pub fn push(&mut self, now_us: u64, message: Bytes) {
        self.hold(now_us, None, message.len(), vec![Some(message)]);
    }

    pub fn announce(&mut self, now_us: u64, announcement: Announcement) {
        let Announcement { id, sent_us, bytes, pieces, relays } = announcement;
        if self.announced.len() == ANNOUNCED_MAX {
            self.announced.pop_front();
        }
        let backlog_us = self.backlog.measure(now_us, sent_us);
        self.backlog_us = Some(self.backlog_us.map_or(backlog_us, |least| least.min(backlog_us)));
        let due_us = now_us + backlog_us;
        self.announced.push_back(Timed { id, due_us, awaited: relays });
        self.hold(due_us, Some(id), bytes, pieces);
        while let Some((place, bytes)) = self.early.take(id) {
            self.copy(now_us, false, id, place, bytes);
        }
    }

    /// A repair comes from the sender itself.
    pub fn copy(&mut self, now_us: u64, is_repair: bool, id: u64, place: u8, bytes: Bytes) {
        match self.announced.iter_mut().rfind(|timed| timed.id == id) {
            _ if is_repair => {}
            Some(Timed { due_us, awaited, .. }) => {
                for (_, relay) in awaited.extract_if(.., |(at, _)| *at == place) {
                    let delay_us = now_us.saturating_sub(*due_us).min(LOST_US);
                    self.delays_us.entry(relay).or_default().push(delay_us);
                }
            }
            None if self.held.iter().all(|held| held.id != Some(id)) => {
                return self.early.push(now_us, id, place, bytes);
            }
            None => {}
        }
        if let Some(held) = self.held.iter_mut().find(|held| held.id == Some(id))
            && let Some(piece @ None) = held.pieces.get_mut(usize::from(place))
        {
            self.held_bytes += bytes.len();
            *piece = Some(bytes);
        }
    }

    /// The next message, if it is whole.
    pub fn pop(&mut self) -> Option<Bytes> {
        let held = self.held.pop_front_if(|held| held.is_whole())?;
        self.held_bytes -= held.bytes();
        Some(pieces::join(&held.pieces, held.message_bytes))
    }

    /// What is due to the sender by now.
    pub fn tick(&mut self, now_us: u64) -> Vec<Frame> {
        self.early.expire(now_us);
        if self.held.iter().any(|held| now_us >= held.due_us + GIVE_UP_US) {
            self.lose_held();
        }
        let mut frames = Vec::new();
        for held in self.held.iter_mut().filter(|it| !it.asked && now_us >= it.due_us + PATIENCE_US)
        {
            held.asked = true;
            let missing = held.pieces.iter().zip(0..=u8::MAX).filter(|(piece, _)| piece.is_none());
            let missing = missing.take(pieces::lacking(&held.pieces));
            frames.extend(
                missing.filter_map(|(_, place)| Some(Frame::Missing { id: held.id?, place })),
            );
        }
        if now_us >= self.next_report_us && self.has_news() {
            self.next_report_us = now_us + REPORT_GAP_US;
            frames.push(self.report(now_us));
        }
        frames
    }

    /// A relay is judged by its median. The spare covers its stumbles, and one of this node's own
    /// would make every relay look slow.
    fn report(&mut self, now_us: u64) -> Frame {
        let overdue = self.announced.iter_mut().filter(|timed| now_us >= timed.due_us + LOST_US);
        for (_, relay) in overdue.flat_map(|timed| timed.awaited.drain(..)) {
            self.delays_us.entry(relay).or_default().push(LOST_US);
        }
        let median = |(relay, mut delays_us): (NodeId, Vec<u64>)| {
            delays_us.sort_unstable();
            (relay, delays_us[(delays_us.len() - 1) / 2])
        };
        Frame::Report {
            backlog_us: self.backlog_us.take().unwrap_or(0),
            delays_us: std::mem::take(&mut self.delays_us).into_iter().map(median).collect(),
        }
    }

    pub fn deadline_us(&self) -> u64 {
        let waits = (self.held.iter().filter(|held| !held.is_whole()))
            .map(|held| held.due_us + if held.asked { GIVE_UP_US } else { PATIENCE_US });
        let report = self.has_news().then_some(self.next_report_us);
        waits.chain(report).fold(self.early.deadline_us(), u64::min)
    }

    fn has_news(&self) -> bool {
        self.backlog_us.is_some() || !self.delays_us.is_empty()
    }

    fn lose_held(&mut self) {
        (self.held, self.held_bytes) = (VecDeque::new(), 0);
    }

    fn hold(
        &mut self,
        due_us: u64,
        id: Option<u64>,
        message_bytes: usize,
        pieces: Vec<Option<Bytes>>,
    ) {
        if self.held.len() >= HELD_MAX || self.held_bytes > KEPT_BYTES_MAX {
            self.lose_held();
        }
        let held = Held { id, pieces, message_bytes, due_us, asked: false };
        self.held_bytes += held.bytes();
        self.held.push_back(held);
    }
}

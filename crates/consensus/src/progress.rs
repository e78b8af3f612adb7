//! A leader's view of one follower: what it holds, what is on its way, and whether it counts.

use std::collections::VecDeque;

use crate::message::{Ack, Admission};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Progress {
    /// The run of the follower that the rest describes.
    nonce: Option<u64>,
    pub trust: Trust,
    pub fit: bool,
    pub heard_ms: u64,
    pub matched: u64,
    pub durable: u64,
    /// The first entry not yet sent.
    pub next: u64,
    /// No entries go out until the follower confirms the one before `next`.
    pub probing: bool,
    pub reading: bool,
    pub commit_sent: u64,
    /// The last call for a read index that it answered.
    pub present_at: u64,
    matched_at_last_beat: u64,
    durable_at_last_beat: u64,
    /// When it was last seen to store something, or to have nothing to store.
    stored_ms: u64,
    /// The last index and size of each message that is not yet durable there.
    in_flight: VecDeque<(u64, u64)>,
    in_flight_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Trust {
    Unknown,
    /// Recovering, until the entry at `barrier` has committed without it.
    Waiting {
        barrier: u64,
    },
    /// Recovering, until it has flushed the entry at `index`.
    Admitted {
        index: u64,
    },
    Trusted,
}

impl Progress {
    pub fn new(next: u64, now_ms: u64) -> Self {
        Self {
            nonce: None,
            trust: Trust::Unknown,
            fit: false,
            heard_ms: now_ms,
            matched: 0,
            durable: 0,
            next,
            probing: false,
            reading: false,
            commit_sent: 0,
            present_at: 0,
            matched_at_last_beat: 0,
            durable_at_last_beat: 0,
            stored_ms: now_ms,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    /// Notes a message from the follower. A new run of it may hold less than the last one did.
    pub fn hear(&mut self, nonce: u64, now_ms: u64) {
        if self.nonce.is_some_and(|known| known != nonce) {
            *self = Self { probing: true, reading: self.reading, ..Self::new(self.next, now_ms) };
        }
        self.nonce = Some(nonce);
        self.heard_ms = now_ms;
    }

    pub fn acknowledge(&mut self, ack: &Ack) {
        self.fit = ack.fit;
        self.matched = self.matched.max(ack.matched);
        self.durable = self.durable.max(ack.durable);
        if ack.trusted {
            self.trust = Trust::Trusted;
        }
        if self.matched + 1 >= self.next {
            self.next = self.matched + 1;
            self.probing = false;
        }
        let durable = self.durable;
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(last, _)| *last <= durable) {
            self.in_flight_bytes -= bytes;
        }
    }

    /// One lost message makes the follower refuse all that were sent after it. Only the first
    /// refusal is news.
    pub fn heeds_mismatch(&self, previous: u64) -> bool {
        previous > self.matched
            && previous < self.next
            && (!self.probing || previous + 1 == self.next)
    }

    pub fn rewind(&mut self, previous: u64) {
        self.next = previous.max(self.matched) + 1;
        self.probing = true;
        let next = self.next;
        while let Some((_, bytes)) = self.in_flight.pop_back_if(|(last, _)| *last >= next) {
            self.in_flight_bytes -= bytes;
        }
    }

    pub fn sent(&mut self, last: u64, bytes: u64) {
        self.next = last + 1;
        self.in_flight.push_back((last, bytes));
        self.in_flight_bytes += bytes;
    }

    pub fn has_room(&self, window_bytes: u64) -> bool {
        !self.probing && self.in_flight_bytes < window_bytes
    }

    /// Called once a heartbeat. If the last entries sent were lost, only a probe will show it.
    pub fn needs_probe(&mut self) -> bool {
        let stuck = self.matched == self.matched_at_last_beat && self.matched + 1 < self.next;
        self.matched_at_last_beat = self.matched;
        self.probing || stuck
    }

    /// Called once a heartbeat, with the index of the leader's last entry.
    pub fn note_storing(&mut self, last_index: u64, now_ms: u64) {
        let has_moved =
            std::mem::replace(&mut self.durable_at_last_beat, self.durable) < self.durable;
        if has_moved || self.durable >= last_index {
            self.stored_ms = now_ms;
        }
    }

    /// One that only answers, because its disk is full or no entries reach it, is no help in a commit.
    pub fn is_storing(&self, now_ms: u64, stall_ms: u64) -> bool {
        now_ms <= self.stored_ms + stall_ms
    }

    pub fn admission(&self) -> Option<Admission> {
        let Trust::Admitted { index } = self.trust else { return None };
        Some(Admission { nonce: self.nonce?, index })
    }

    pub fn is_heard(&self, now_ms: u64, silence_ms: u64) -> bool {
        now_ms <= self.heard_ms + silence_ms
    }
}

//! Decides when the lead returns to the preferred site. It does no I/O and reads no clock.
//!
//! Whatever drives the lead out again, be it a crash, a flapping link or an illness, makes the next
//! return wait longer. Every node counts the returns that it sees, so that takes no message.

use std::collections::VecDeque;

use forewarn_types::NodeId;

use super::rule::HANDOVERS_SPAN_MS;

/// For so long the heir must have been fit, which also warms its cache.
const WAIT_MS: u64 = 10_000;
/// For each return in the last [`HANDOVERS_SPAN_MS`]. So that has room for five.
const TIMES_LONGER: u64 = 3;
/// A handover has ended by then, one way or another.
const HANDOVER_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Homing {
    /// The members in the preferred site.
    home: Vec<NodeId>,
    /// Whether the last leader that was known is elsewhere.
    is_away: bool,
    /// Attempts too. The newest first.
    returns_ms: VecDeque<u64>,
}

impl Homing {
    pub fn step(&mut self, now_ms: u64, home: &[NodeId], leader: Option<NodeId>) {
        if self.home != home {
            // An operator has changed something, so the past says nothing.
            *self = Self { home: home.into(), ..Self::default() };
        }
        self.returns_ms.retain(|at_ms| now_ms < at_ms + HANDOVERS_SPAN_MS);
        let Some(is_away) = leader.map(|it| !home.contains(&it)) else { return };
        let is_counted = self.returns_ms.front().is_some_and(|at_ms| now_ms < at_ms + HANDOVER_MS);
        if std::mem::replace(&mut self.is_away, is_away) && !is_away && !is_counted {
            self.note_return(now_ms);
        }
    }

    pub fn note_return(&mut self, now_ms: u64) {
        self.returns_ms.push_front(now_ms);
    }

    /// Whether to hand over to an heir that has been fit since then.
    pub fn is_due(&self, now_ms: u64, heir_since_ms: u64) -> bool {
        let since_ms = heir_since_ms.max(self.returns_ms.front().copied().unwrap_or(0));
        let times = TIMES_LONGER.saturating_pow(self.returns_ms.len() as u32);
        now_ms.saturating_sub(since_ms) >= WAIT_MS.saturating_mul(times)
    }
}

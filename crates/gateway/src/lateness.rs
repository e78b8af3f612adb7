//! Whether this node learns of commits too late to give receipts.
//!
//! It goes by the heads that the leader names, and not by how long calls wait. A stalled cluster or a gap in
//! nonces is as slow through every other node. Nor does it go by consensus, whose link may be what is late.

use std::collections::VecDeque;
use std::time::Duration;

/// A load balancer has by then seen a busy node fail `/health` for its lag, and most of a call's time is left.
pub const LATE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Lateness {
    term: u64,
    /// Each new head of the last [`LATE_MAX`], with when it was first named.
    recent: VecDeque<(Duration, u64)>,
    /// The newest before those.
    pub due: u64,
}

impl Lateness {
    pub fn hear(&mut self, (term, head): (u64, u64), now: Duration) {
        // A forced start may have given up the last leader's blocks.
        if term != self.term {
            *self = Self { term, ..Self::default() };
        }
        if head > self.recent.back().map_or(self.due, |(_, newest)| *newest) {
            self.recent.push_back((now, head));
        }
        while let Some((_, head)) = self.recent.pop_front_if(|(at, _)| now > *at + LATE_MAX) {
            self.due = head;
        }
    }
}

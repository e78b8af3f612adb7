//! Decides whether a follower's clients would do better elsewhere. It does no I/O and reads no clock.
//!
//! That takes two things at once: its calls are late, and its machine is much slower than most. An
//! overload, a slow leader or a client's own gaps give only the first, and a small machine that
//! keeps up only the second.

use std::collections::VecDeque;
use std::time::Duration;

/// The rest of a client's 100 ms goes in the network, the socket's queue and its batch.
const LATE: Duration = Duration::from_millis(70);
/// A node's delays keep calls in order, but for a hint. So a call that arrived this long before
/// another, yet is in a later block, was kept by the leader: for its nonce, or for its cost.
const OVERTAKEN: Duration = Duration::from_millis(50);
/// Of a quarter of a second each.
const PERIODS: usize = 4;
const LATE_ONE_IN: u64 = 100;
const LATE_CALLS_MIN: u64 = 3;
/// Than the median member.
const TIMES_SLOWER: f64 = 1.5;
const TIMES_SLOWER_RECOVERED: f64 = 1.25;
/// A node that is still slow, and has lost its clients, tries them again after this long.
const RETRY_MS: u64 = 60_000;
/// One that has kept them passes once it has answered as many as these seconds would have brought.
const PROOF_SECONDS: u64 = 3;

/// The successful send calls of a period, without those that the leader kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Calls {
    pub all: u64,
    pub late: u64,
}

#[derive(Default)]
pub(super) struct Tally {
    pub calls: Calls,
    block: u64,
    /// The latest arrival among the calls of that block, and among those of earlier ones.
    newest: Duration,
    newest_before: Duration,
}

impl Tally {
    pub fn answered(&mut self, block: u64, arrived: Duration, now: Duration) {
        if block > self.block {
            (self.block, self.newest_before) = (block, self.newest);
        }
        if arrived + OVERTAKEN >= self.newest_before {
            self.calls.all += 1;
            self.calls.late += u64::from(now > arrived + LATE);
        }
        self.newest = self.newest.max(arrived);
    }
}

#[derive(Default)]
pub(super) struct Strain {
    /// The newest first.
    periods: VecDeque<Calls>,
    /// While it is strained: when its calls were last late, and how many in time would end that.
    since: Option<(u64, u64)>,
}

impl Strain {
    /// Takes a period, and says whether the node is strained.
    pub fn step(&mut self, now_ms: u64, calls: Calls, times_slower: f64) -> bool {
        self.periods.push_front(calls);
        self.periods.truncate(PERIODS);
        let (all, late) =
            self.periods.iter().fold((0, 0), |(all, late), it| (all + it.all, late + it.late));
        let is_late = late >= LATE_CALLS_MIN && late * LATE_ONE_IN > all;
        self.since =
            match self.since {
                None => (is_late && times_slower >= TIMES_SLOWER)
                    .then_some((now_ms, PROOF_SECONDS * all)),
                Some(_) if times_slower < TIMES_SLOWER_RECOVERED => None,
                Some((_, owed)) if is_late => Some((now_ms, owed.max(PROOF_SECONDS * all))),
                Some((at_ms, owed)) => (owed > calls.all && now_ms < at_ms + RETRY_MS)
                    .then(|| (at_ms, owed - calls.all)),
            };
        self.since.is_some()
    }
}

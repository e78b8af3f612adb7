//! How much of a sender's run of nonces may be in the backlog. The rest is [parked](super::parking).
//!
//! A run that is paced takes only what other senders leave. And its client is slowed without being refused,
//! which would leave a gap. Later nonces then fill a pool of connections, and the gap's own finds none.

use super::backlog::Backlog;

/// In seconds of the leader's work: what a sender may always have in the backlog, and the wait up to which
/// it may have more. That covers a hint's trip from another site, and is short of any refusal.
const SHARE_MIN: f32 = 0.0015;
const WAIT_MAX: f32 = 0.075;
/// A shorter run that is in time is never paced, so calm traffic waits for no second trip. And a sender that
/// was refused returns only so much at a time, since a full backlog would have it refused again.
const SHARE_SHORT: f32 = 0.025;
/// The capacity may be only assumed. So runs go by the best recent rate, or else this part of it.
const CAPACITY_TRUSTED: f32 = 0.25;
/// Each sender's first payment counts so many times more. So runs give way while others' wait is still short.
const FIRSTS_WEIGHT: u64 = 3;

/// The leader's speed, in [cost](crate::cost::Cost) a second.
#[derive(Clone, Copy)]
pub(super) struct Pace(f32);

/// A sender, as the pace sees it.
#[derive(Clone, Copy)]
pub(super) struct Run {
    /// Its part of the backlog, without the job in question.
    pub queued: u64,
    pub was_shed: bool,
}

impl Pace {
    pub fn new(capacity: f32, best_rate: f32) -> Self {
        Self(best_rate.clamp(capacity * CAPACITY_TRUSTED, capacity))
    }

    /// For a job that has just come. `has_company` if others have work in the backlog.
    pub fn lets_in(self, run: Run, is_in_time: bool, has_company: bool, backlog: &Backlog) -> bool {
        is_in_time && (!has_company || !run.was_shed && self.is_short(run))
            || self.has_room(run, backlog)
    }

    /// For one that is parked.
    pub fn lets_back(self, run: Run, backlog: &Backlog) -> bool {
        (!run.was_shed || self.is_short(run)) && self.has_room(run, backlog)
    }

    fn is_short(self, run: Run) -> bool {
        (run.queued as f32) < self.0 * SHARE_SHORT
    }

    fn has_room(self, Run { queued, .. }: Run, backlog: &Backlog) -> bool {
        let wait = || backlog.up_to(queued) + FIRSTS_WEIGHT * backlog.firsts();
        queued as f32 <= self.0 * SHARE_MIN || (wait() as f32) < self.0 * WAIT_MAX
    }
}

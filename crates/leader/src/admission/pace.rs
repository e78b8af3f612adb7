//! How much of a sender's run of nonces may be in the backlog. The rest is [parked](super::waiting).
//!
//! A run that is paced takes only what other senders leave. And its client is slowed without being refused,
//! which would leave a gap. Later nonces then fill a pool of connections, and the gap's own finds none.

use std::mem::take;
use std::time::Duration;

use super::backlog::Backlog;
use super::flight::Flight;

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

/// Single payments are late if they spend longer on the leader than this and two blocks that meet no queue.
const SINGLES_TIME: Duration = Duration::from_millis(25);
/// A flood gives way to them only if they are one in so many, or it would leave the cluster idle for a few.
const SINGLES_ONE_IN: u32 = 8;
/// Followers have no more to give if one hint in so many is late. One that is slow stays below this.
const LATE_HINTS_ONE_IN: u32 = 5;
/// The most that [`WAIT_MAX`] is stretched, and by how much at a sample.
const STRETCH_MAX: f32 = 3.0;
const STRETCH_STEP: f32 = 0.1;
/// What a sample leaves of a flood's share, or gives back.
const YIELD_FACTOR: f32 = 0.7;
const YIELD_STEP: f32 = 0.005;
const SHARE_YIELDED_MIN: f32 = SHARE_MIN / 3.0;

/// Corrects the pace by what comes of it, since the backlog shows neither the followers' load nor the time that
/// a run spends waiting for its slowest hint.
#[derive(Default)]
pub(crate) struct Trim {
    // Since the last sample.
    turns: u32,
    slack_turns: u32,
    was_paused: bool,
    applied: u32,
    singles: u32,
    singles_waited: Duration,
    pub late_hints: u32,
    pub has_unparked: bool,
    /// The part of [`WAIT_MAX`] that is added while runs are parked and the leader idles.
    stretch: f32,
    /// The part of [`SHARE_SHORT`] that refused senders give up while others are late.
    yielded: f32,
}

impl Trim {
    pub fn note_turn(&mut self, has_slack: bool, is_paused: bool) {
        self.was_paused |= is_paused;
        self.turns += 1;
        self.slack_turns += u32::from(has_slack);
    }

    /// With its wait, if it is a single payment.
    pub fn note_applied(&mut self, waited: Option<Duration>) {
        self.applied += 1;
        self.singles += u32::from(waited.is_some());
        self.singles_waited += waited.unwrap_or_default();
    }

    pub fn sample(&mut self, flight: &Flight, is_flooded: bool) {
        let last = take(self);
        let took = last.singles_waited.checked_div(last.singles).map(|it| it + flight.last_delay);
        let has_singles = last.singles * SINGLES_ONE_IN >= last.applied;
        let are_late = has_singles && took > Some(SINGLES_TIME + 2 * flight.least_delay());
        let is_starved = last.has_unparked && 4 * last.slack_turns > last.turns;
        let step = match is_starved {
            _ if last.was_paused => -STRETCH_MAX,
            _ if are_late || last.late_hints * LATE_HINTS_ONE_IN > last.applied => -STRETCH_STEP,
            true => STRETCH_STEP,
            false => -STRETCH_STEP / 8.0,
        };
        self.stretch = (last.stretch + step).clamp(0.0, STRETCH_MAX - 1.0);
        self.yielded = match is_flooded && (last.singles > 0 || last.applied == 0) {
            true if are_late || last.applied == 0 => 1.0 - (1.0 - last.yielded) * YIELD_FACTOR,
            true => (last.yielded - YIELD_STEP).max(0.0),
            false => last.yielded * YIELD_FACTOR,
        };
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The leader's, in [cost](forewarn_protocol::cost::Cost) a second.
    speed: f32,
    wait_max: f32,
    /// What a sender that was refused has in place of [`SHARE_SHORT`].
    share_shed: f32,
}

/// A sender, as the pace sees it.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    /// Its part of the backlog, without the job in question.
    pub queued: u64,
    pub was_shed: bool,
}

impl Pace {
    pub fn new(capacity: f32, best_rate: f32, trim: &Trim) -> Self {
        let speed = best_rate.clamp(capacity * CAPACITY_TRUSTED, capacity);
        let share_shed = SHARE_YIELDED_MIN.max(SHARE_SHORT * (1.0 - trim.yielded));
        Self { speed, wait_max: WAIT_MAX * (1.0 + trim.stretch), share_shed }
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
        (run.queued as f32) < self.speed * self.share(run)
    }

    fn share(self, run: Run) -> f32 {
        if run.was_shed { self.share_shed } else { SHARE_SHORT }
    }

    fn has_room(self, run @ Run { queued, .. }: Run, backlog: &Backlog) -> bool {
        let wait = || backlog.up_to(queued) + FIRSTS_WEIGHT * backlog.firsts();
        queued as f32 <= self.speed * SHARE_MIN.min(self.share(run))
            || (wait() as f32) < self.speed * self.wait_max
    }
}

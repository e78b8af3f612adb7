//! How much work may wait: what the leader completes in [`DELAY`], and a credit.

use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use forewarn_protocol::cost::Cost;

use super::pace::{Pace, Trim};
use super::queue::PILE_WEIGHT;

/// The delay that a standing queue is held to, in seconds.
const DELAY: f32 = 0.1;
/// Further delay that is borne for a while: after calm, and by a new leader.
const CREDIT_CALM: f32 = 0.3;
const CREDIT_NEW: f32 = 1.2;
/// Seconds of credit that a second of overload spends, or a second of calm gives back.
const CREDIT_PACE: f32 = 0.25;
/// The credit is reckoned in a capacity that no queue may have tested, so what it admits can be seconds of
/// work. That may shut out senders who have nothing waiting for only so many seconds.
const SHUT_OUT_MAX: f32 = 0.5;
/// Seconds of work, at the best recent rate, that may wait in all before a run is refused and not paced.
const PACED_MAX: f32 = 2.0;
/// That rate fades over so many seconds, so that it outlasts a stall.
const BEST_RATE_FADES: f32 = 16.0;
/// Cost a second that is assumed until a queue shows less.
pub const CAPACITY_ASSUMED: u32 = 40_000 * Cost::PAYMENT.0;
const CAPACITY_MIN: f32 = 64.0 * Cost::PAYMENT.0 as f32;
/// The weight of the newest sample in an average.
const SMOOTHING: f32 = 0.25;
/// How long after a refusal the gateways go on waiting for admission before they hint, in seconds.
const WARY_FOR: f32 = 0.5;
/// Offered work, over the capacity. Refused payments that come again after an overload stay below this.
const PRESSED: Range<f32> = 1.5..2.0;
/// The backlog's fullness over so many seconds. It shows an overload of a leader that is slower than assumed.
const PRESSED_FULL: Range<f32> = 0.4..0.7;
const FULL_OVER: f32 = 0.3;

/// All amounts are in units of [`Cost`].
pub(crate) struct Meter {
    // Since the last sample.
    backlog_min: u64,
    had_slack: bool,
    arrived: u64,
    completed: u64,
    /// Whether a newcomer was admitted, if any came.
    has_let_in: Option<bool>,
    shut_out_for: f32,
    /// As of the last turn.
    has_pile: bool,
    /// Offered in a second, lately, whether it was admitted or not.
    offered: f32,
    lately_full: f32,
    /// Completed in a second, lately.
    rate: f32,
    best_rate: f32,
    /// What could be completed in a second. Only a standing queue shows it to be less than assumed.
    capacity: f32,
    /// The capacity when the queue was last short, which a stall does not touch.
    calm_capacity: f32,
    /// In seconds of that.
    credit: f32,
    since_refusal: f32,
    since_newcomer_refused: f32,
    /// Senders have shown that waiting does not slow them, and refusals have not ended since.
    is_flooded: bool,
    since_paced: f32,
    capacity_assumed: f32,
}

impl Meter {
    /// Starts from the last leader's `capacity`, since the load is the same.
    pub fn new(capacity: u32, capacity_assumed: u32) -> Self {
        let capacity = capacity.max(capacity_assumed) as f32;
        Self {
            backlog_min: 0,
            had_slack: false,
            arrived: 0,
            completed: 0,
            has_let_in: None,
            shut_out_for: 0.0,
            has_pile: false,
            offered: 0.0,
            lately_full: 0.0,
            rate: 0.0,
            best_rate: 0.0,
            capacity,
            calm_capacity: capacity,
            credit: CREDIT_NEW,
            since_refusal: WARY_FOR,
            since_newcomer_refused: WARY_FOR,
            is_flooded: false,
            since_paced: WARY_FOR,
            capacity_assumed: capacity_assumed as f32,
        }
    }

    pub fn limit(&self) -> u64 {
        if self.has_pile {
            return (self.capacity * DELAY) as u64 / u64::from(PILE_WEIGHT + 1);
        }
        (self.capacity * DELAY + self.calm_capacity * self.credit) as u64
    }

    /// A backlog's share of what may stand, up to one.
    pub fn fullness(&self, backlog: u64) -> f32 {
        if self.has_pile { 1.0 } else { (backlog as f32 / (self.capacity * DELAY)).min(1.0) }
    }

    pub fn time_of(&self, amount: u64) -> Duration {
        Duration::from_nanos((amount as f32 * 1e9 / self.capacity) as u64)
    }

    pub fn note_refusal(&mut self) {
        self.since_refusal = 0.0;
    }

    pub fn is_refusing(&self) -> bool {
        self.since_refusal < WARY_FOR
    }

    /// Of a payment whose sender has no earlier nonce undecided.
    pub fn note_newcomer(&mut self, is_admitted: bool) {
        *self.has_let_in.get_or_insert(false) |= is_admitted;
        self.is_flooded |= !is_admitted;
        if !is_admitted {
            self.since_newcomer_refused = 0.0;
        }
    }

    pub fn is_refusing_newcomers(&self) -> bool {
        self.since_newcomer_refused < WARY_FOR
    }

    /// Whether a run that is beyond the limit may wait all the same, if all jobs come to `total`.
    pub fn may_pace(&mut self, total: u64, has_memory: bool) -> bool {
        self.is_flooded |= !has_memory || total as f32 >= self.best_rate * PACED_MAX;
        !self.is_flooded
    }

    pub fn note_paced(&mut self) {
        self.since_paced = 0.0;
    }

    /// Whether newcomers have been shut out for too long, so that the line must become a [pile](super::queue).
    pub fn take_shut_out(&mut self) -> bool {
        self.shut_out_for >= SHUT_OUT_MAX && take(&mut self.shut_out_for) > 0.0
    }

    /// `has_slack` if the executor had nothing to do, and no payment waited for a preparer.
    pub fn note_turn(&mut self, backlog: u64, has_slack: bool, has_pile: bool) {
        self.has_pile = has_pile;
        self.backlog_min = self.backlog_min.min(backlog);
        self.had_slack |= has_slack;
    }

    /// From zero to one, as what is offered crosses [`PRESSED`], or the backlog [`PRESSED_FULL`].
    pub fn pressure(&self) -> f32 {
        let across = |value: f32, Range { start, end }| (value - start) / (end - start);
        let offered: f32 = across(self.offered / self.capacity, PRESSED);
        offered.max(across(self.lately_full, PRESSED_FULL)).clamp(0.0, 1.0)
    }

    /// Whether far too much is offered, though there is room for the single payments.
    pub fn has_flooders(&self) -> bool {
        self.offered > self.rate * PRESSED.start && !self.is_refusing_newcomers()
    }

    pub fn arrive(&mut self, cost: Cost) {
        self.arrived += u64::from(cost.0);
    }

    pub fn complete(&mut self, cost: Cost) {
        self.completed += u64::from(cost.0);
    }

    /// Takes the time since the last sample, a few dozen milliseconds. `firsts` is a payment's worth of each sender's backlog.
    pub fn sample(&mut self, backlog: u64, firsts: u64, elapsed: Duration) {
        let seconds = elapsed.as_secs_f32();
        let smooth = |average: &mut f32, sample: f32| *average += SMOOTHING * (sample - *average);
        smooth(&mut self.rate, take(&mut self.completed) as f32 / seconds);
        self.best_rate = self.rate.max(self.best_rate * (1.0 - seconds / BEST_RATE_FADES));
        smooth(&mut self.offered, take(&mut self.arrived) as f32 / seconds);
        // Work that waits for a follower or a sender says nothing of the leader. Taken for a queue,
        // it would lower the limit, and so the rate, and so the limit again.
        let has_queue = self.has_pile || self.backlog_min as f32 > self.rate * DELAY / 2.0;
        if !take(&mut self.had_slack) && has_queue {
            smooth(&mut self.capacity, self.rate.max(CAPACITY_MIN));
        } else {
            let recovered = (self.capacity + self.calm_capacity * seconds)
                .min(self.capacity_assumed.max(self.calm_capacity));
            self.capacity = self.rate.max(recovered);
        }
        self.lately_full +=
            (self.fullness(backlog) - self.lately_full) * (seconds / FULL_OVER).min(1.0);
        let is_still_shut = self.shut_out_for > 0.0 && backlog > self.limit();
        let is_shut = take(&mut self.has_let_in).map_or(is_still_shut, |it| !it);
        self.shut_out_for =
            if is_shut && !self.has_pile { self.shut_out_for + seconds } else { 0.0 };
        let step = CREDIT_PACE * seconds;
        // A backlog of runs is held down by their pace, and is no overload until one is refused.
        let is_full = self.fullness(backlog) == 1.0;
        if is_full && 2 * firsts > backlog || self.since_refusal == 0.0 {
            self.credit = (self.credit - step).max(0.0);
        } else if !is_full {
            self.credit += (CREDIT_CALM - self.credit).clamp(-step / 8.0, step);
            self.calm_capacity = self.calm_capacity.max(self.capacity);
            // What other traffic showed long ago says little of the next overload.
            let shown = self.capacity.min(self.rate.max(self.capacity_assumed));
            self.calm_capacity += (shown - self.calm_capacity) * seconds.min(1.0) / 2.0;
        }
        self.is_flooded &= self.is_refusing();
        self.since_paced += seconds;
        self.since_newcomer_refused += seconds;
        (self.since_refusal, self.backlog_min) = (self.since_refusal + seconds, backlog);
    }

    /// Whether gateways should wait to be asked for hints, which might else be refused or grow old.
    pub fn is_wary(&self, backlog: u64) -> bool {
        self.since_refusal.min(self.since_paced) < WARY_FOR
            || 4 * backlog > 3 * self.limit()
            || self.fullness(backlog) == 1.0
    }

    pub fn pace(&self, trim: &Trim) -> Pace {
        Pace::new(self.capacity, self.best_rate, trim)
    }

    pub fn capacity(&self) -> f32 {
        self.capacity
    }

    pub fn calm_capacity(&self) -> f32 {
        self.calm_capacity
    }
}

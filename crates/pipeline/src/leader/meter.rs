//! How much work may wait: what the leader completes in [`DELAY`], and a credit.

use std::mem::take;
use std::time::Duration;

/// The delay that a standing queue is held to, in seconds.
const DELAY: f32 = 0.1;
/// The time from admitting an offer to its transaction's coming is no queue of the leader's. What is
/// over the first of these is allowed on top, up to the second. Otherwise a long trip would leave the
/// leader idle, and that would be taken for a lower capacity, again and again.
const TRIP_SHORT: f32 = DELAY / 4.0;
const TRIP_MAX: f32 = 0.3;
/// Further delay that is borne for a while: after calm, and by a new leader.
const CREDIT_CALM: f32 = 0.3;
const CREDIT_NEW: f32 = 1.2;
/// Seconds of credit that a second of overload spends, or a second of calm gives back.
const CREDIT_PACE: f32 = 0.25;
/// Weight a second that is assumed until a queue shows less: 40,000 ordinary payments.
pub const CAPACITY_ASSUMED: u32 = 400_000;
const CAPACITY_MIN: f32 = 2_000.0;
/// The weight of the newest sample in an average.
const SMOOTHING: f32 = 0.25;
/// How long after a refusal the gateways go on offering first, in seconds.
const WARY_FOR: f32 = 0.5;

/// All amounts are weights.
pub(super) struct Meter {
    backlog: u64,
    // Since the last sample.
    backlog_min: u64,
    had_slack: bool,
    completed: u64,
    trips: (Duration, u32),
    /// The delay that is allowed for long trips, in seconds.
    detour: f32,
    /// Completed in a second, lately.
    rate: f32,
    /// What could be completed in a second. Only a standing queue shows that it has fallen.
    capacity: f32,
    /// The capacity when the queue was last short, which a stall does not touch.
    calm_capacity: f32,
    /// In seconds of that.
    credit: f32,
    since_refusal: f32,
    capacity_assumed: f32,
}

impl Meter {
    /// Starts from the last leader's `capacity`, since the load is the same.
    pub fn new(capacity: u32, capacity_assumed: u32) -> Self {
        let capacity = capacity.max(capacity_assumed) as f32;
        Self {
            backlog: 0,
            backlog_min: 0,
            had_slack: false,
            completed: 0,
            trips: (Duration::ZERO, 0),
            detour: 0.0,
            rate: 0.0,
            capacity,
            calm_capacity: capacity,
            credit: CREDIT_NEW,
            since_refusal: WARY_FOR,
            capacity_assumed: capacity_assumed as f32,
        }
    }

    fn limit(&self) -> u64 {
        (self.capacity * (DELAY + self.detour) + self.calm_capacity * self.credit) as u64
    }

    /// Whether a sender may have `share` waiting. It may have as much as is still free, so the
    /// busiest senders are refused first, and one alone can take only half.
    pub fn has_room(&self, share: u64) -> bool {
        self.backlog == 0 || self.backlog + share <= self.limit()
    }

    pub fn is_empty(&self) -> bool {
        self.backlog == 0
    }

    pub fn refuse_if(&mut self, is_refused: bool) {
        if is_refused {
            self.since_refusal = 0.0;
        }
    }

    pub fn enter(&mut self, weight: u64) {
        self.backlog += weight;
    }

    pub fn leave(&mut self, weight: u64) {
        self.backlog -= weight;
        self.backlog_min = self.backlog_min.min(self.backlog);
    }

    /// The executor had nothing to do, and nothing of this class waited for a preparer.
    pub fn note_slack(&mut self) {
        self.had_slack = true;
    }

    pub fn complete(&mut self, weight: u64) {
        self.completed += weight;
    }

    /// A transaction has come, this long after its offer was admitted.
    pub fn arrive(&mut self, trip: Duration) {
        self.trips = (self.trips.0 + trip, self.trips.1 + 1);
    }

    /// Takes the time since the last sample, a few dozen milliseconds.
    pub fn sample(&mut self, elapsed: Duration) {
        let seconds = elapsed.as_secs_f32();
        let smooth = |average: &mut f32, sample: f32| *average += SMOOTHING * (sample - *average);
        smooth(&mut self.rate, self.completed as f32 / seconds);
        let (total, count) = take(&mut self.trips);
        if count > 0 || !self.is_wary() {
            let trip = (total / count.max(1)).as_secs_f32();
            smooth(&mut self.detour, trip.clamp(TRIP_SHORT, TRIP_MAX) - TRIP_SHORT);
        }
        // Work that waits for a follower or a sender says nothing of the leader. Taken for a queue,
        // it would lower the limit, and so the rate, and so the limit again.
        let is_standing = !take(&mut self.had_slack)
            && self.backlog_min as f32 > self.rate * (DELAY / 2.0 + self.detour);
        if is_standing {
            smooth(&mut self.capacity, self.rate.max(CAPACITY_MIN));
        } else {
            let recovered = (self.capacity + self.calm_capacity * seconds)
                .min(self.capacity_assumed.max(self.calm_capacity));
            self.capacity = self.capacity.max(self.rate).max(recovered);
        }
        let step = CREDIT_PACE * seconds;
        if self.backlog as f32 > self.capacity * (DELAY + self.detour) || self.since_refusal == 0.0
        {
            self.credit = (self.credit - step).max(0.0);
        } else {
            self.credit += (CREDIT_CALM - self.credit).clamp(-step / 8.0, step);
            self.calm_capacity = self.calm_capacity.max(self.capacity);
            self.calm_capacity += (self.capacity - self.calm_capacity) * seconds.min(1.0) / 2.0;
        }
        self.since_refusal += seconds;
        (self.backlog_min, self.completed) = (self.backlog, 0);
    }

    /// Whether refusals are near enough that gateways should ask before they work.
    pub fn is_wary(&self) -> bool {
        self.since_refusal < WARY_FOR || 4 * self.backlog > 3 * self.limit()
    }

    pub fn capacity(&self) -> f32 {
        self.capacity
    }

    pub fn calm_capacity(&self) -> f32 {
        self.calm_capacity
    }

    /// How long the backlog will take.
    pub fn delay(&self) -> Duration {
        Duration::from_secs_f32(self.backlog as f32 / self.capacity)
    }
}

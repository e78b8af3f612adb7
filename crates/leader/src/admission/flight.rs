//! How much work may be in blocks that have yet to pass.
//!
//! Those blocks are a queue that nobody can overtake, and in which hints grow too old for their checks. So where
//! followers are the limit, the leader executes only as fast as blocks pass, and the wait stays in its fair queue.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

/// Beyond the least time that a block takes: the delay from which work is bounded, and the delay that it is held to.
const UNBOUNDED: Duration = Duration::from_millis(80);
const QUEUED_MAX: Duration = Duration::from_millis(130);
/// Seconds of the assumed capacity that may always be under way. So little makes no queue of its own.
const LIGHT: f32 = 0.025;
const RATE_OVER: Duration = Duration::from_millis(400);
const LEAST_OVER: Duration = Duration::from_secs(2);

/// All amounts are in units of [cost](forewarn_protocol::cost::Cost).
#[derive(Default)]
pub(crate) struct Flight {
    light: u64,
    open: u64,
    /// Each with when it was cut, and whether the flight before it was light.
    blocks: VecDeque<(u64, Duration, bool)>,
    total: u64,
    /// In the [`RATE_OVER`] up to the last, each with its time.
    passed: VecDeque<(u64, Duration)>,
    passed_total: u64,
    /// The least delay in the last span, and in the present one. Only a block that met no queue ends a span.
    least: Option<[Duration; 2]>,
    span_began: Duration,
    pub last_delay: Duration,
}

impl Flight {
    pub fn new(capacity_assumed: u32) -> Self {
        Self { light: (capacity_assumed as f32 * LIGHT) as u64, ..Self::default() }
    }

    pub fn include(&mut self, cost: u64) {
        self.open += cost;
    }

    pub fn cut(&mut self, now: Duration) {
        self.blocks.push_back((self.open, now, self.total <= self.light));
        self.total += take(&mut self.open);
    }

    pub fn pass(&mut self, now: Duration) {
        let (cost, cut_at, was_light) = self.blocks.pop_front().expect("each was cut");
        let delay = now - cut_at;
        (self.total, self.last_delay) = (self.total - cost, delay);
        self.passed.push_back((cost, now));
        self.passed_total += cost;
        while let Some((cost, _)) = self.passed.pop_front_if(|(_, at)| *at + RATE_OVER < now) {
            self.passed_total -= cost;
        }
        let [last, present] = self.least.get_or_insert([delay; 2]);
        *present = delay.min(*present);
        if was_light && now >= self.span_began + LEAST_OVER {
            (*last, *present, self.span_began) = (*present, delay, now);
        }
    }

    /// What a block takes with no queue.
    pub fn least_delay(&self) -> Duration {
        self.least.map_or(Duration::ZERO, |[last, present]| last.min(present))
    }

    pub fn is_full(&self, now: Duration) -> bool {
        let least = self.least_delay();
        let most = || self.passed_total as f32 * (least + QUEUED_MAX).div_duration_f32(RATE_OVER);
        self.blocks.front().is_some_and(|(_, cut_at, _)| now > *cut_at + least + UNBOUNDED)
            && self.total + self.open > self.light.max(most() as u64)
    }
}

//! How large a state a cache can serve at full speed, and whether the state will soon be larger.

use std::collections::VecDeque;

use forewarn_types::alarm::Alarm;
use forewarn_types::{Value, Write, alarm};
use metrics::gauge;

const HOUR_MS: u64 = 3_600_000;
/// Growth is taken over so long, so that a peak is not mistaken for the trend.
const DAY_MS: u64 = 24 * HOUR_MS;
/// Time to order memory, and to restart every node.
const NOTICE_DAYS: u64 = 28;
/// About what an account or a slot takes on disk.
const ENTRY_BYTES: i64 = 60;

/// A state of so many times the cache costs a payment twice the writes and witnesses that one of twenty times does:
/// docs/ageing.md.
const TIMES_CACHE_MAX: u64 = 50;

pub(crate) fn state_bytes_max(cache_bytes: usize) -> u64 {
    (cache_bytes as u64).saturating_mul(TIMES_CACHE_MAX)
}

/// The cache that suits a state of this size: a twentieth, in whole GiB. The state can then double.
pub fn cache_bytes_for(state_bytes: u64) -> u64 {
    (state_bytes / 20).max(1).next_multiple_of(1 << 30)
}

pub(crate) struct Capacity {
    state_bytes_max: u64,
    /// Since the start. The store's size would not do, since it also rises and falls with merges.
    grown_bytes: i64,
    /// That, and the time, at each of the last day's hours.
    past: VecDeque<(u64, i64)>,
    /// In this hour.
    was_logged: bool,
}

impl Capacity {
    pub fn new(state_bytes_max: u64) -> Self {
        gauge!("forewarn_state_capacity_bytes").set(state_bytes_max as f64);
        Self { state_bytes_max, grown_bytes: 0, past: VecDeque::new(), was_logged: false }
    }

    pub fn note(&mut self, writes: &[Write]) {
        let bytes = |value: &Value| match value {
            Value::Absent => 0,
            Value::Code(_) => crate::cache::large_bytes(value) as i64,
            _ => ENTRY_BYTES,
        };
        self.grown_bytes += writes.iter().map(|it| bytes(&it.new) - bytes(&it.old)).sum::<i64>();
    }

    pub fn alarm(&mut self, now_ms: u64, state_bytes: u64) -> Option<Alarm> {
        if self.past.back().is_none_or(|(at_ms, _)| at_ms + HOUR_MS <= now_ms) {
            self.past.retain(|(at_ms, _)| now_ms <= at_ms + DAY_MS);
            self.past.push_back((now_ms, self.grown_bytes));
            self.was_logged = false;
        }
        let daily_bytes = (self.grown_bytes - self.past.front()?.1).max(0) as u64;
        let outlook = match self.state_bytes_max.checked_sub(state_bytes) {
            None => "has outgrown",
            Some(room) if room < NOTICE_DAYS * daily_bytes => "is within four weeks of outgrowing",
            Some(room) if room < self.state_bytes_max / 4 => "has nearly outgrown",
            Some(_) => return None,
        };
        let alarm =
            alarm!(CacheTooSmall, "the state {} the memory for witnesses and filters", outlook);
        let in_full = format!(
            "the state {outlook} the memory for witnesses and filters: it has {} MB, and there is room \
             for {} MB. Raise `cache` to {}GiB or more, with the default `witness_share`",
            state_bytes / 1_000_000,
            self.state_bytes_max / 1_000_000,
            cache_bytes_for(state_bytes.max(NOTICE_DAYS * daily_bytes / 2)) >> 30,
        );
        if !std::mem::replace(&mut self.was_logged, true) {
            tracing::warn!("{in_full}");
        }
        Some(alarm.in_full(in_full))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    /// The first hour with an alarm, for 100 GB of state in room for 1,000.
    fn first_alarm(growth_in_hour: impl Fn(u64) -> u64) -> Option<u64> {
        let mut capacity = Capacity::new(1_000 * GB);
        (0..24 * 365).find(|&hour| {
            capacity.grown_bytes += growth_in_hour(hour) as i64;
            capacity.alarm(hour * HOUR_MS, 100 * GB + capacity.grown_bytes as u64).is_some()
        })
    }

    #[test]
    fn the_alarm_comes_four_weeks_ahead_or_at_three_quarters_and_not_for_a_peak() {
        let full_at = 900;
        assert_eq!(first_alarm(|_| GB), Some(full_at - 28 * 24));
        assert_eq!(first_alarm(|_| GB / 10), Some(6_500));
        assert_eq!(first_alarm(|hour| if hour == 1 { 10 * GB } else { 0 }), None);
    }

    #[test]
    fn a_state_that_grows_slowly_has_its_alarm_at_under_forty_times_the_cache() {
        let mut capacity = Capacity::new(state_bytes_max(4 * GB as usize));
        assert_eq!(
            [20, 37, 38].map(|times| capacity.alarm(0, times * 4 * GB).is_some()),
            [false, false, true]
        );
    }

    #[test]
    fn a_cache_is_a_twentieth_of_the_state_and_a_gibibyte_at_least() {
        assert_eq!([0, 20, 78, 400].map(|it| cache_bytes_for(it * GB) >> 30), [1, 1, 4, 19]);
    }
}

//! Exact latency figures from a load's records. A payment without a receipt is infinitely late,
//! which JSON shows as `null`.

use std::ops::Range;

use serde::Serialize;

use crate::load::{Fate, Load, Record, SECOND_US};

/// The p99 that a rate must keep.
pub(crate) const P99_LIMIT_MS: f64 = 100.0;

/// What became of the payments that fell due in a span of time.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Outcomes {
    pub offered: usize,
    pub receipted: usize,
    pub refused: usize,
    pub lost: usize,
    pub unsent: usize,
    pub resubmitted: usize,
    /// Receipts that arrived within the span, whenever they fell due.
    pub receipts_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// Among receipted payments only.
    pub receipted_p99_ms: f64,
    /// How long refusals took.
    pub refused_p99_ms: f64,
}

impl Outcomes {
    pub fn of(load: &Load, stream: usize, span_us: Range<u64>) -> Self {
        let own = |record: &&Record| usize::from(record.stream) == stream;
        let due = || load.records_due(span_us.clone()).filter(own);
        let sorted = |fate| {
            let mut times: Vec<_> =
                due().filter(|it| it.fate == fate).map(Record::latency_us).collect();
            times.sort_unstable();
            times
        };
        let (receipted, refused, offered) =
            (sorted(Fate::Receipted), sorted(Fate::Refused), due().count());
        let arrived = arrivals(load, span_us.clone()).filter(own).count();
        Self {
            offered,
            receipted: receipted.len(),
            refused: refused.len(),
            lost: due().filter(|record| record.fate == Fate::Lost).count(),
            unsent: due().filter(|record| record.fate == Fate::Unsent).count(),
            resubmitted: due().filter(|record| record.resubmitted).count(),
            receipts_per_second: (arrived as u64 * SECOND_US / (span_us.end - span_us.start))
                as f64,
            p50_ms: quantile_ms(&receipted, offered, 0.5),
            p99_ms: quantile_ms(&receipted, offered, 0.99),
            p999_ms: quantile_ms(&receipted, offered, 0.999),
            max_ms: quantile_ms(&receipted, offered, 1.0),
            receipted_p99_ms: quantile_ms(&receipted, receipted.len(), 0.99),
            refused_p99_ms: quantile_ms(&refused, refused.len(), 0.99),
        }
    }
}

/// The payments whose receipts arrived within the span.
pub(crate) fn arrivals(load: &Load, span_us: Range<u64>) -> impl Iterator<Item = &Record> {
    // A payment is given up at the first tick past its timeout.
    let reach_us = load.settings().timeout.as_micros() as u64 + SECOND_US;
    load.records_due(span_us.start.saturating_sub(reach_us)..span_us.end).filter(move |record| {
        record.fate == Fate::Receipted && span_us.contains(&record.decided_us)
    })
}

/// A quantile of `count` times, of which those not in `sorted_us` are infinite. Zero if none.
fn quantile_ms(sorted_us: &[u64], count: usize, quantile: f64) -> f64 {
    let Some(rank) = ((count as f64 * quantile).ceil() as usize).checked_sub(1) else { return 0.0 };
    sorted_us.get(rank).map_or(f64::INFINITY, |&time_us| time_us as f64 / 1e3)
}

/// What clients saw when nodes were killed.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Failover {
    /// The longest time without any receipt, from the kill on.
    pub pause_ms: f64,
    /// From the kill to the start of the first whole second whose payments have p99 within 100 ms.
    pub recovery_ms: f64,
}

impl Failover {
    /// `span_us` runs from the kill to the end of the load.
    pub fn of(load: &Load, span_us: Range<u64>) -> Self {
        let mut times: Vec<_> = arrivals(load, span_us.clone()).map(|it| it.decided_us).collect();
        times.extend([span_us.start, span_us.end]);
        times.sort_unstable();
        let pause_us = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
        let recovered_us = (span_us.start..span_us.end.saturating_sub(SECOND_US))
            .step_by(100_000)
            .find(|&at| Outcomes::of(load, 0, at..at + SECOND_US).p99_ms <= P99_LIMIT_MS);
        Self {
            pause_ms: pause_us as f64 / 1e3,
            recovery_ms: recovered_us.map_or(f64::INFINITY, |at| (at - span_us.start) as f64 / 1e3),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payments_without_receipts_are_infinitely_late() {
        let times_us: Vec<u64> = (1..=99).map(|ms| ms * 1_000).collect();
        assert_eq!(quantile_ms(&times_us, 100, 0.99), 99.0);
        assert_eq!(quantile_ms(&times_us[..98], 100, 0.99), f64::INFINITY);
        assert_eq!(quantile_ms(&times_us[..98], 100, 0.5), 50.0);
    }
}

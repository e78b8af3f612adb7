//! Exact latency figures from a load's records. A payment without a receipt is infinitely late,
//! which JSON shows as `null`.

use std::ops::Range;

use serde::Serialize;

use crate::load::{Fate, Load, Record, SECOND_US, Stream};

/// The p99 that a rate must keep.
pub(crate) const P99_LIMIT_MS: f64 = 100.0;
const SLOW_P99_MS: f64 = 250.0;
const USUAL_TIMES_MAX: f64 = 1.2;

/// What became of the payments that fell due in a span of time.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Outcomes {
    pub offered: usize,
    pub receipted: usize,
    pub refused: usize,
    pub lost: usize,
    pub unsent: usize,
    /// Their estimates reverted, so they were never sent. They are not among the offered.
    pub declined: usize,
    pub resubmitted: usize,
    /// Further tries, each made to close a gap in a sender's nonces. They are not among the offered.
    pub resent: usize,
    /// Of all tries, first or further: those sent within the span, those that got no verdict in time, and
    /// those that were refused and were their payment's last.
    pub tries_per_second: f64,
    pub timed_out: usize,
    pub abandoned: usize,
    /// Among the receipted, as far as their receipts have been read.
    pub reverted: usize,
    /// Receipts that arrived within the span, whenever they fell due.
    pub receipts_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The longest time in which no receipt arrived.
    pub pause_ms: f64,
    /// Of the payments that had a request each, and so waited for no other's answer.
    pub alone_p99_ms: Option<f64>,
    /// The highest of the p99s of each endpoint's payments.
    pub worst_node_p99_ms: f64,
    /// Of all the other endpoints' payments together.
    pub others_p99_ms: f64,
    /// Each endpoint's p50 and p99.
    #[serde(skip)]
    pub nodes_ms: Vec<(f64, f64)>,
    /// From falling due to being sent. Past a few milliseconds, the generator is part of the result.
    pub send_delay_p99_ms: f64,
    /// Among receipted payments only.
    pub receipted_p99_ms: f64,
    pub receipted_mean_ms: f64,
    /// The longest wait for a receipt or a refusal.
    pub verdict_max_ms: f64,
    /// From falling due to being refused. With `--alone`, only of the payments that went alone.
    pub refused_p50_ms: f64,
    pub refused_p99_ms: f64,
    pub refused_max_ms: f64,
    /// The same, from being sent, for a client whose own queue is long.
    pub refused_after_sending_p99_ms: f64,
}

impl Outcomes {
    pub fn of(load: &Load, streams: impl Fn(&Stream) -> bool, span_us: Range<u64>) -> Self {
        let settings = load.settings();
        let streams: Vec<_> = settings.streams.iter().map(streams).collect();
        let own = |record: &&Record| streams[usize::from(record.stream)];
        let all = || load.records_due(span_us.clone()).filter(own).flat_map(by_weight);
        let tries = || all().filter(|record| record.fate != Fate::Declined);
        let due = || tries().filter(|record| record.earlier_tries == 0);
        let count = |wanted: fn(&Record) -> bool| due().filter(|it| wanted(it)).count();
        let sorted = |wanted: &dyn Fn(&Record) -> bool| {
            let mut times: Vec<_> = due().filter(|it| wanted(it)).map(Record::latency_us).collect();
            times.sort_unstable();
            times
        };
        let receipted = sorted(&|it| it.fate == Fate::Receipted);
        let is_alone = |it: &Record| settings.batch_calls_max == 1 || settings.is_alone(it);
        let alone = due().filter(|it| is_alone(it)).count();
        let receipted_alone = sorted(&|it| it.fate == Fate::Receipted && is_alone(it));
        let is_timed = |it: &Record| it.fate == Fate::Refused && (alone == 0 || is_alone(it));
        let refused = sorted(&is_timed);
        let after_sending = |it: &Record| Some(it.decided_us.saturating_sub(it.sent?.0));
        let mut after_sending: Vec<_> =
            due().filter(|it| is_timed(it)).filter_map(after_sending).collect();
        after_sending.sort_unstable();
        let mut delays = Vec::new();
        let mut by_node = vec![(0, Vec::new()); settings.endpoints.len()];
        for (record, (sent_us, node)) in due().filter_map(|it| Some((it, it.sent?))) {
            delays.push(sent_us.saturating_sub(record.due_us));
            let (sent, times) = &mut by_node[usize::from(node)];
            *sent += 1;
            times.extend((record.fate == Fate::Receipted).then(|| record.latency_us()));
        }
        delays.sort_unstable();
        let nodes_ms = by_node.iter_mut().map(|(sent, times)| {
            times.sort_unstable();
            (quantile_ms(times, *sent, 0.5), quantile_ms(times, *sent, 0.99))
        });
        let nodes_ms = Vec::from_iter(nodes_ms);
        let worst = (0..nodes_ms.len()).max_by(|&a, &b| nodes_ms[a].1.total_cmp(&nodes_ms[b].1));
        worst.into_iter().for_each(|at| drop(by_node.remove(at)));
        let mut others = Vec::from_iter(by_node.iter().flat_map(|(_, times)| times).copied());
        others.sort();
        let (offered, arrived) = (
            due().count(),
            arrivals(load, span_us.clone()).filter(own).flat_map(by_weight).count(),
        );
        Self {
            pause_ms: pause_ms(load, &span_us),
            offered,
            receipted: receipted.len(),
            refused: count(|it| it.fate == Fate::Refused),
            lost: count(|it| it.fate == Fate::Lost),
            unsent: count(|it| it.fate == Fate::Unsent),
            declined: all().filter(|it| it.fate == Fate::Declined).count(),
            resubmitted: count(|it| it.resubmitted),
            resent: tries().count() - offered,
            tries_per_second: tries()
                .filter(|it| it.sent.is_some_and(|it| it.0 < span_us.end))
                .count() as f64
                / ((span_us.end - span_us.start) as f64 / SECOND_US as f64),
            timed_out: tries().filter(|it| it.fate == Fate::Lost).count(),
            abandoned: tries().filter(|it| it.fate == Fate::Refused && !it.resent).count(),
            reverted: count(|it| it.inclusion.is_some_and(|it| it.outcome.reverted)),
            receipts_per_second: (arrived as u64 * SECOND_US / (span_us.end - span_us.start))
                as f64,
            p50_ms: quantile_ms(&receipted, offered, 0.5),
            p99_ms: quantile_ms(&receipted, offered, 0.99),
            p999_ms: quantile_ms(&receipted, offered, 0.999),
            max_ms: quantile_ms(&receipted, offered, 1.0),
            alone_p99_ms: (alone > 0).then(|| quantile_ms(&receipted_alone, alone, 0.99)),
            worst_node_p99_ms: nodes_ms.iter().map(|&(_, p99)| p99).fold(0.0, f64::max),
            others_p99_ms: quantile_ms(&others, by_node.iter().map(|(sent, _)| sent).sum(), 0.99),
            nodes_ms,
            receipted_mean_ms: receipted.iter().sum::<u64>() as f64 / 1e3 / receipted.len() as f64,
            send_delay_p99_ms: quantile_ms(&delays, delays.len(), 0.99),
            receipted_p99_ms: quantile_ms(&receipted, receipted.len(), 0.99),
            verdict_max_ms: due()
                .filter(|it| matches!(it.fate, Fate::Receipted | Fate::Refused))
                .map(|it| it.latency_us() as f64 / 1e3)
                .fold(0.0, f64::max),
            refused_p50_ms: quantile_ms(&refused, refused.len(), 0.5),
            refused_p99_ms: quantile_ms(&refused, refused.len(), 0.99),
            refused_max_ms: quantile_ms(&refused, refused.len(), 1.0),
            refused_after_sending_p99_ms: quantile_ms(&after_sending, after_sending.len(), 0.99),
        }
    }
}

/// A transaction, once for each payment that it counts as.
fn by_weight(record: &Record) -> impl Iterator<Item = &Record> {
    std::iter::repeat_n(record, record.weight.into())
}

/// The transactions whose receipts arrived within the span.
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

/// What clients saw from when nodes were killed, or came back.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Failover {
    /// The longest time without any receipt.
    pub pause_ms: f64,
    /// The longest time in which no payment fell due that got its receipt within a second.
    pub shut_out_ms: f64,
    /// Until the start of the first whole second whose payments have p99 within 100 ms.
    pub recovery_ms: f64,
}

impl Failover {
    /// `span_us` runs from then to the end of the load.
    pub fn of(load: &Load, span_us: Range<u64>) -> Self {
        let served = load.records_due(span_us.clone()).filter(|it| {
            it.fate == Fate::Receipted && it.earlier_tries == 0 && it.latency_us() <= SECOND_US
        });
        let recovered_us =
            (span_us.start..span_us.end.saturating_sub(SECOND_US)).step_by(100_000).find(|&at| {
                Outcomes::of(load, Stream::is_main, at..at + SECOND_US).p99_ms <= P99_LIMIT_MS
            });
        Self {
            pause_ms: pause_ms(load, &span_us),
            shut_out_ms: longest_gap_ms(served.map(|it| it.due_us), &span_us),
            recovery_ms: recovered_us.map_or(f64::INFINITY, |at| (at - span_us.start) as f64 / 1e3),
        }
    }
}

/// What clients saw from the end of an overload, or from the start of a fault, to the end of the load.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Aftermath {
    /// That of the steady phase's median second before that, so that one stall cannot excuse a slow recovery.
    pub usual_p99_ms: f64,
    /// Until three seconds in a row had p99 within [`USUAL_TIMES_MAX`] of that, or within 100 ms.
    pub usual_again_ms: f64,
    /// Earlier payments that were receipted only afterwards.
    pub backlog: usize,
    /// Those with p99 over 250 ms.
    pub slow_seconds: usize,
}

impl Aftermath {
    pub fn of(load: &Load, calm_us: Range<u64>, span_us: Range<u64>) -> Self {
        let p99_ms = |span_us| Outcomes::of(load, Stream::is_main, span_us).p99_ms;
        let each_second = |span_us: Range<u64>| {
            Vec::from_iter(span_us.step_by(SECOND_US as usize).map(|at| p99_ms(at..at + SECOND_US)))
        };
        let (mut calm, seconds) = (each_second(calm_us), each_second(span_us.clone()));
        calm.sort_unstable_by(f64::total_cmp);
        let usual_p99_ms = calm[(calm.len() - 1) / 2];
        let limit_ms = match usual_p99_ms.is_finite() {
            true => P99_LIMIT_MS.max(USUAL_TIMES_MAX * usual_p99_ms),
            false => P99_LIMIT_MS,
        };
        let usual_again = seconds.windows(3).position(|it| it.iter().all(|&ms| ms <= limit_ms));
        let late = arrivals(load, span_us.start..u64::MAX);
        Self {
            usual_p99_ms,
            usual_again_ms: usual_again.map_or(f64::INFINITY, |second| 1e3 * second as f64),
            backlog: late.filter(|it| it.first_due_us < span_us.start).count(),
            slow_seconds: seconds.iter().filter(|&&ms| ms > SLOW_P99_MS).count(),
        }
    }
}

fn pause_ms(load: &Load, span_us: &Range<u64>) -> f64 {
    longest_gap_ms(arrivals(load, span_us.clone()).map(|it| it.decided_us), span_us)
}

fn longest_gap_ms(times_us: impl Iterator<Item = u64>, span_us: &Range<u64>) -> f64 {
    let mut times = Vec::from_iter(times_us.chain([span_us.start, span_us.end]));
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default() as f64 / 1e3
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

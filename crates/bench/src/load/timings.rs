//! How long calls took, kept in little room since there are several for each payment.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

/// Times are counted by the slice in which they fell due, and in buckets that grow by an eighth at most.
const SLICE_US: u64 = 100_000;
const BUCKETS: usize = 200;

#[derive(Default)]
pub(super) struct Timings {
    slices: Vec<Slice>,
}

#[derive(Clone)]
struct Slice {
    due: u64,
    answered: [u32; BUCKETS],
}

impl Timings {
    pub fn expect(&mut self, due_us: u64) {
        self.slice(due_us).due += 1;
    }

    pub fn answer(&mut self, due_us: u64, now_us: u64) {
        self.slice(due_us).answered[bucket_of(now_us.saturating_sub(due_us))] += 1;
    }

    fn slice(&mut self, due_us: u64) -> &mut Slice {
        let at = (due_us / SLICE_US) as usize;
        if at >= self.slices.len() {
            self.slices.resize(at + 1, Slice { due: 0, answered: [0; BUCKETS] });
        }
        &mut self.slices[at]
    }
}

/// Its power of two, and the next three bits.
fn bucket_of(time_us: u64) -> usize {
    let shift = (time_us | 8).ilog2() - 3;
    (BUCKETS - 1).min(8 * shift as usize + (time_us >> shift) as usize)
}

/// The first time that is past it.
fn end_of(bucket: usize) -> u64 {
    let shift = (bucket / 8).saturating_sub(1);
    ((bucket - 8 * shift + 1) as u64) << shift
}

/// What became of the calls that fell due in a span. One without an answer is infinitely late.
#[derive(Clone, Debug, Serialize)]
pub struct Timed {
    pub due: u64,
    pub answered: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Timed {
    pub(super) fn of<'a>(threads: impl Iterator<Item = &'a Timings>, span_us: Range<u64>) -> Self {
        let [first, end] = [span_us.start, span_us.end].map(|us| (us / SLICE_US) as usize);
        let (mut due, mut counts) = (0, [0; BUCKETS]);
        for slice in threads.flat_map(|it| it.slices.iter().take(end).skip(first)) {
            due += slice.due;
            counts.iter_mut().zip(slice.answered).for_each(|(sum, it)| *sum += u64::from(it));
        }
        let quantile_ms = |share: f64| {
            let mut sum = 0;
            let bucket = counts.iter().position(|count| {
                sum += count;
                sum as f64 >= share * due as f64
            });
            bucket.map_or(f64::INFINITY, |it| end_of(it) as f64 / 1e3)
        };
        let (p50_ms, p99_ms) = (quantile_ms(0.5), quantile_ms(0.99));
        Self { due, answered: counts.iter().sum(), p50_ms, p99_ms }
    }
}

impl fmt::Display for Timed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { due, answered, p50_ms, p99_ms } = self;
        write!(out, "{answered} of {due} answered; ms: p50 {p50_ms:.1}, p99 {p99_ms:.1}")
    }
}

#[test]
fn a_time_is_rounded_up_by_an_eighth_at_most() {
    for time_us in (0..100).chain((100..60_000_000).step_by(997)) {
        let end_us = end_of(bucket_of(time_us));
        assert!(time_us < end_us && end_us <= time_us + time_us / 8 + 1, "{time_us}: {end_us}");
    }
}

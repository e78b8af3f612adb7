//! One thread's receipt look-ups: which are due, and how long they took. No I/O.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;

use alloy_primitives::B256;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Serialize;

use super::book::{Book, Fate};
use crate::client::Receipt;

/// Past this, look-ups are dropped and counted as errors.
const QUEUED_MAX: usize = 1 << 18;
/// Times are counted by the slice in which they fell due, and in buckets that grow by an eighth at most.
const SLICE_US: u64 = 100_000;
const BUCKETS: usize = 200;

/// The look-ups for each payment.
#[derive(Clone, Copy, Debug, Default)]
pub struct LookupMix {
    /// One is made as the payment is sent, and the rest once it has its receipt.
    pub all: u8,
    /// Of the rest, these ask for any earlier payment of the run.
    pub old: u8,
    /// And these for a hash that no transaction has.
    pub unknown: u8,
}

#[derive(Clone, Copy)]
pub(super) struct Lookup {
    subject: Subject,
    due_us: u64,
}

/// With a record, or the seed of a hash.
#[derive(Clone, Copy)]
enum Subject {
    Own(usize),
    Old(usize),
    Unknown(u64),
}

pub(super) struct Lookups {
    mix: LookupMix,
    random: SmallRng,
    pub queue: VecDeque<Lookup>,
    slices: Vec<Slice>,
}

#[derive(Clone)]
struct Slice {
    due: u64,
    answered: [u32; BUCKETS],
}

impl Lookup {
    pub fn hash(self, book: &Book) -> B256 {
        match self.subject {
            Subject::Own(id) | Subject::Old(id) => book.records[id].hash,
            Subject::Unknown(seed) => B256::from_slice([seed.to_le_bytes(); 4].as_flattened()),
        }
    }
}

impl Lookups {
    pub fn new(mix: LookupMix, random: SmallRng) -> Self {
        Self { mix, random, queue: VecDeque::new(), slices: Vec::new() }
    }

    pub fn after_sending(&mut self, book: &mut Book, id: usize, now_us: u64) {
        if self.mix.all > 0 {
            self.push(book, Subject::Own(id), now_us);
        }
    }

    pub fn after_receipt(&mut self, book: &mut Book, id: usize, now_us: u64) {
        let LookupMix { all, old, unknown } = self.mix;
        for nth in 0..all.saturating_sub(1) {
            let subject = if nth < old {
                let earlier = self.random.random_range(0..=id);
                Subject::Old(if book.records[earlier].fate == Fate::Receipted {
                    earlier
                } else {
                    id
                })
            } else if nth - old < unknown {
                Subject::Unknown(self.random.random())
            } else {
                Subject::Own(id)
            };
            self.push(book, subject, now_us);
        }
    }

    fn push(&mut self, book: &mut Book, subject: Subject, due_us: u64) {
        self.slice(due_us).due += 1;
        match self.queue.len() < QUEUED_MAX {
            true => self.queue.push_back(Lookup { subject, due_us }),
            false => book.count_error("look-up not sent"),
        }
    }

    /// Checks and times an answer.
    pub fn take(&mut self, book: &mut Book, it: Lookup, answer: Option<&Receipt>, now_us: u64) {
        self.slice(it.due_us).answered[bucket_of(now_us.saturating_sub(it.due_us))] += 1;
        match (it.subject, answer) {
            (Subject::Own(id) | Subject::Old(id), Some(receipt)) => drop(book.include(id, receipt)),
            (Subject::Own(_) | Subject::Unknown(_), None) => {}
            (Subject::Old(_), None) => {
                book.wrong.add(format!("{} had a receipt, and then had none", it.hash(book)))
            }
            (Subject::Unknown(_), Some(_)) => {
                book.wrong.add(format!("{} has a receipt, and was never sent", it.hash(book)))
            }
        }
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

/// What became of the look-ups that fell due in a span. One without an answer is infinitely late.
#[derive(Clone, Debug, Serialize)]
pub struct LookedUp {
    pub due: u64,
    pub answered: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl LookedUp {
    pub(super) fn of<'a>(threads: impl Iterator<Item = &'a Lookups>, span_us: Range<u64>) -> Self {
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

impl fmt::Display for LookedUp {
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

//! One thread's receipt look-ups: which are due, and how long they took. No I/O.

use std::collections::VecDeque;

use alloy_primitives::B256;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::book::{Book, Fate};
use super::timings::Timings;
use crate::client::Receipt;

/// Past this, look-ups are dropped and counted as errors.
const QUEUED_MAX: usize = 1 << 18;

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
    pub timings: Timings,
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
        Self { mix, random, queue: VecDeque::new(), timings: Timings::default() }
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
        self.timings.expect(due_us);
        match self.queue.len() < QUEUED_MAX {
            true => self.queue.push_back(Lookup { subject, due_us }),
            false => book.count_error("look-up not sent"),
        }
    }

    /// Checks and times an answer.
    pub fn take(&mut self, book: &mut Book, it: Lookup, answer: Option<&Receipt>, now_us: u64) {
        self.timings.answer(it.due_us, now_us);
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
}

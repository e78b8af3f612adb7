//! When one thread's payments fall due, and who sends them. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::book::Book;
use super::{Pace, Phase, SECOND_US, Shared, Stream};
use crate::workload::{Payment, Senders};

/// How long after a phase begins its first regular turn comes.
const FIRST_TURN_US: f64 = 500_000.0;

/// A payment that an earlier one has set the time of.
enum Sequel {
    /// The next of a run, of which `left` are still to come.
    Run {
        stream: usize,
        sender: u32,
        left: u16,
        gap_us: u64,
    },
    Answer {
        stream: usize,
        payment: Payment,
    },
}

/// One of a stream's few busy senders.
#[derive(Clone, Copy, Default)]
struct Busy {
    wallet: Option<u32>,
    run_ends_us: u64,
}

pub(super) struct Traffic {
    shared: Arc<Shared>,
    thread: u32,
    random: SmallRng,
    /// By stream: the mean time between arrivals, and the next one's. An arrival is a turn, a run,
    /// or a payment with its answer.
    mean_gaps_us: Vec<f64>,
    arrivals_us: Vec<f64>,
    busy: Vec<Vec<Busy>>,
    /// By time, and then in the order made.
    sequels: BTreeMap<(u64, u64), Sequel>,
    sequels_made: u64,
}

impl Traffic {
    /// For generator thread number `lane`, counted over all shards.
    pub fn new(shared: Arc<Shared>, lane: u32, random: SmallRng) -> Self {
        let lanes = shared.settings.threads * shared.settings.shard.count;
        let busy = shared.settings.streams.iter().map(|stream| match stream.senders {
            Senders::Runs { count, .. } | Senders::Answered { count, .. } => {
                vec![Busy::default(); ((count + lanes - 1 - lane) / lanes).max(1) as usize]
            }
            Senders::Waiting | Senders::Crowd => vec![Busy::default(); stream.quirks.lone.into()],
        });
        let (mean_gaps_us, arrivals_us, sequels) = Default::default();
        let busy = busy.collect();
        let thread = lane / shared.settings.shard.count;
        Self { shared, thread, random, mean_gaps_us, arrivals_us, busy, sequels, sequels_made: 0 }
    }

    pub fn begin(&mut self, phase: &Phase, start_us: u64) {
        let settings = &self.shared.settings;
        let mean_gaps_us = settings.streams.iter().enumerate().map(|(at, stream)| {
            let payments_each = match stream.senders {
                Senders::Waiting | Senders::Crowd => f64::from(stream.turn),
                Senders::Runs { shortest, longest, .. } => {
                    f64::from(longest - shortest) / (f64::from(longest) / f64::from(shortest)).ln()
                }
                Senders::Answered { .. } => 2.0,
            };
            let rate = stream.rate(phase) * settings.share(stream, self.thread);
            SECOND_US as f64 * payments_each * self.shared.workload(at).mean_weight() / rate
        });
        self.mean_gaps_us = mean_gaps_us.collect();
        let streams = 0..self.mean_gaps_us.len();
        let is_measured = ![Phase::FILL, Phase::WARM_UP].contains(&phase.name);
        let first_us = |stream: usize| match self.shared.settings.streams[stream].pace {
            Pace::Every { .. } if is_measured && self.mean_gaps_us[stream].is_finite() => {
                FIRST_TURN_US
            }
            Pace::Every { .. } => f64::INFINITY,
            _ => self.gap_us(stream),
        };
        self.arrivals_us = streams.map(first_us).map(|it| start_us as f64 + it).collect();
    }

    /// Nothing more falls due, until the next phase begins.
    pub fn stop(&mut self) {
        self.arrivals_us.clear();
        self.sequels.clear();
    }

    /// Records whatever falls due next, if that is before `now_us`. Returns the records to send.
    pub fn next(&mut self, book: &mut Book, now_us: u64) -> Option<Range<usize>> {
        let arrivals = self.arrivals_us.iter().map(|&at| at as u64).zip(0..);
        let (arrival_us, stream) = arrivals.min().unwrap_or((u64::MAX, 0));
        let sequel_us = self.sequels.first_key_value().map_or(u64::MAX, |((at, _), _)| *at);
        let due_us = arrival_us.min(sequel_us).min(book.next_resend_us());
        if due_us >= now_us {
            return None;
        }
        let first = book.records.len();
        if due_us == arrival_us {
            self.arrivals_us[stream] += self.gap_us(stream);
            self.arrive(book, stream, due_us);
        } else if due_us == sequel_us {
            let (_, sequel) = self.sequels.pop_first().expect("it has a time");
            self.follow(book, sequel, due_us);
        } else {
            book.resend();
        }
        Some(first..book.records.len())
    }

    fn arrive(&mut self, book: &mut Book, stream: usize, due_us: u64) {
        let Stream { senders, turn, quirks, .. } = self.shared.settings.streams[stream];
        match senders {
            Senders::Waiting | Senders::Crowd => {
                let sender = match quirks.lone {
                    true => self.busy_sender(book, stream, due_us, 0),
                    false => self.one_of_the_crowd(book, stream),
                };
                for step in 0..turn {
                    self.pay(book, stream, sender, step, 0, due_us);
                }
            }
            Senders::Runs { shortest, longest, gap_us, .. } => {
                let spread = f64::from(longest) / f64::from(shortest);
                let left = (f64::from(shortest) * spread.powf(self.random.random())).round() as u16;
                match self.busy_sender(book, stream, due_us, u64::from(left) * gap_us) {
                    Some(sender) => {
                        self.follow(book, Sequel::Run { stream, sender, left, gap_us }, due_us);
                    }
                    None => (0..left).for_each(|_| _ = self.pay(book, stream, None, 0, 0, due_us)),
                }
            }
            Senders::Answered { soonest_us, latest_us, .. } => {
                let answerer = self.busy_sender(book, stream, due_us, 0);
                let sender = answerer.and(self.one_of_the_crowd(book, stream));
                let first = self.pay(book, stream, sender, 0, answerer.unwrap_or(0), due_us);
                if sender.is_some() {
                    let payment = self.shared.workload(stream).answer(&first, &mut self.random);
                    let delay_us = self.random.random_range(soonest_us..=latest_us);
                    self.plan(due_us + delay_us, Sequel::Answer { stream, payment });
                }
            }
        }
    }

    fn follow(&mut self, book: &mut Book, sequel: Sequel, due_us: u64) {
        match sequel {
            Sequel::Run { stream, sender, left, gap_us } => {
                self.pay(book, stream, Some(sender), 0, 0, due_us);
                if left > 1 {
                    let next = Sequel::Run { stream, sender, left: left - 1, gap_us };
                    self.plan(due_us + gap_us, next);
                }
            }
            Sequel::Answer { stream, payment } => book.open(stream, Some(payment), due_us),
        }
    }

    fn plan(&mut self, due_us: u64, sequel: Sequel) {
        self.sequels_made += 1;
        self.sequels.insert((due_us, self.sequels_made), sequel);
    }

    /// Draws a payment and records it. Without a sender it is recorded as unsent.
    fn pay(
        &mut self,
        book: &mut Book,
        stream: usize,
        sender: Option<u32>,
        step: u16,
        answerer: u32,
        due_us: u64,
    ) -> Payment {
        let payment = Payment {
            sender: sender.unwrap_or(0),
            method: self.shared.settings.streams[stream].method,
            amount: self.random.random_range(1..=10_000),
            targets: [0, answerer],
            ..Payment::default()
        };
        let payment = self.shared.workload(stream).draw(payment, step, &mut self.random);
        book.open(stream, sender.map(|_| payment), due_us);
        payment
    }

    fn one_of_the_crowd(&mut self, book: &Book, stream: usize) -> Option<u32> {
        if !self.shared.workload(stream).senders_are_funded() {
            return Some(self.random.random_range(self.shared.world.wallets.count()..u32::MAX));
        }
        let signs_ahead = self.shared.settings.streams[stream].senders != Senders::Waiting;
        book.roster.draw(signs_ahead.then_some(stream as u8), &mut self.random)
    }

    /// The first few are the busiest. One that is in the middle of a run is passed over, unless all
    /// are, and one that has been retired is replaced.
    fn busy_sender(
        &mut self,
        book: &mut Book,
        stream: usize,
        now_us: u64,
        run_us: u64,
    ) -> Option<u32> {
        let all = &mut self.busy[stream];
        let drawn = (all.len() as f64 * self.random.random::<f64>().powi(2)) as usize;
        let idle = (drawn..all.len()).chain(0..drawn).find(|&at| all[at].run_ends_us <= now_us);
        let busy = &mut all[idle.unwrap_or(drawn)];
        if busy.wallet.is_none_or(|wallet| book.roster.is_retired(wallet)) {
            busy.wallet = book.roster.reserve(&mut self.random);
        }
        busy.run_ends_us = busy.run_ends_us.max(now_us + run_us);
        busy.wallet
    }

    /// Infinite for a stream that is silent in this phase.
    fn gap_us(&mut self, stream: usize) -> f64 {
        if let Pace::Every { .. } = self.shared.settings.streams[stream].pace {
            return self.mean_gaps_us[stream];
        }
        -self.mean_gaps_us[stream] * self.random.random_range(f64::MIN_POSITIVE..1.0).ln()
    }
}

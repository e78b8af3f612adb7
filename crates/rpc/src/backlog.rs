//! Bounds the wait for the threads that read requests and write replies.
//!
//! The leader cannot see that queue, and a finished receipt waits in it behind every new request. So a *probe* joins
//! it at intervals, from outside, as a receipt does. While probes are late, new calls are turned away, look-ups first.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_types::Niceness;
use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::api::Api;

const PERIOD: Duration = Duration::from_millis(10);
const PROBES_MAX: usize = 256;
/// A probe is late if it waits this long, behind so many calls. With fewer the machine was held up, and refusing
/// would gain nothing.
const LATE: Duration = Duration::from_millis(20);
const LATE_CALLS: u64 = 128;
/// Late probes in a row, before look-ups are turned away.
const LOOKUPS_AFTER: u32 = 10;
/// The same for payments, if the wait is also this long, and has grown by half since then. That of a burst,
/// as after a failover, is long from the start. It may last as long as the guard does.
const PAYMENTS_AFTER: (u32, Duration) = (20, Duration::from_millis(100));
/// For so many probes after that, payments are turned away at once at this wait.
const PAYMENTS_AGAIN: (u32, Duration) = (100, Duration::from_millis(30));
/// Then the light clients are too many to be spared.
const EVERYONE_AFTER: Duration = Duration::from_millis(500);

/// What is turned away. Each includes the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Shed {
    Nothing,
    Lookups,
    Payments,
    /// Even the calls of a client that makes far fewer than the busiest.
    Everyone,
}

#[derive(Default)]
struct Rule {
    /// Of the present run of late probes.
    late: u32,
    /// Among its first [`LOOKUPS_AFTER`].
    longest: Duration,
    /// Probes for which it stays on its guard.
    guarded: u32,
}

impl Rule {
    /// Takes a probe that has waited so long, while so many `calls` began.
    fn probe(&mut self, wait: Duration, calls: u64) -> Shed {
        self.guarded = self.guarded.saturating_sub(1);
        if wait < LATE || calls < LATE_CALLS {
            (self.late, self.longest) = (0, Duration::ZERO);
            return Shed::Nothing;
        }
        self.late = self.late.saturating_add(1);
        if self.late <= LOOKUPS_AFTER {
            self.longest = self.longest.max(wait);
        }
        let is_overrun = match self.guarded {
            0 => {
                let has_stood = wait >= self.longest * 3 / 2 || self.late >= PAYMENTS_AGAIN.0;
                self.late >= PAYMENTS_AFTER.0 && wait >= PAYMENTS_AFTER.1 && has_stood
            }
            _ => wait >= PAYMENTS_AGAIN.1,
        };
        if is_overrun {
            self.guarded = PAYMENTS_AGAIN.0;
        }
        match () {
            _ if is_overrun && wait >= EVERYONE_AFTER => Shed::Everyone,
            _ if is_overrun => Shed::Payments,
            _ if self.guarded > 0 || self.late >= LOOKUPS_AFTER => Shed::Lookups,
            _ => Shed::Nothing,
        }
    }
}

pub(crate) struct Backlog {
    rule: Mutex<Rule>,
    shed: AtomicU8,
    calls: AtomicU64,
    wait: Gauge,
    pub payments_refused: Counter,
    pub lookups_refused: Counter,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            rule: Mutex::default(),
            shed: AtomicU8::new(Shed::Nothing as u8),
            calls: AtomicU64::new(0),
            wait: gauge!("forewarn_rpc_wait_seconds"),
            payments_refused: counter!("forewarn_overloads_total", "cause" => "api"),
            lookups_refused: counter!("forewarn_rpc_lookups_shed_total"),
        }
    }

    pub fn begin(&self, calls: usize) {
        self.calls.fetch_add(calls as u64, Relaxed);
    }

    /// Whether calls of that kind are turned away now.
    pub fn sheds(&self, kind: Shed, is_client_light: bool) -> bool {
        self.shed.load(Relaxed) >= if is_client_light { Shed::Everyone } else { kind } as u8
    }
}

/// Probes the present runtime for as long as `api` lives.
pub(crate) fn watch(api: Weak<Api>) -> io::Result<()> {
    let (runtime, room) = (Handle::current(), Arc::new(Semaphore::new(PROBES_MAX)));
    let watch = move || {
        Niceness::Urgent.set();
        while let Some(calls) = api.upgrade().map(|it| it.backlog.calls.load(Relaxed)) {
            if let Ok(place) = room.clone().try_acquire_owned() {
                let (api, sent) = (api.clone(), Instant::now());
                runtime.spawn(async move {
                    api.upgrade().inspect(|api| take_probe(api, sent, calls));
                    drop(place);
                });
            }
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("api-probe".into()).spawn(watch).map(drop)
}

fn take_probe(Api { backlog, backend, .. }: &Api, sent: Instant, calls_before: u64) {
    let (wait, calls) = (sent.elapsed(), backlog.calls.load(Relaxed) - calls_before);
    let shed = backlog.rule.lock().probe(wait, calls);
    backlog.shed.store(shed as u8, Relaxed);
    backlog.wait.set(wait);
    if shed >= Shed::Payments {
        backend.note_overrun();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[derive(Clone, Copy)]
    enum Task {
        Payment,
        Lookup,
        Receipt(u64),
        Probe(u64, u64),
    }

    #[derive(Debug, Default)]
    struct Outcome {
        receipts: u64,
        refused: u64,
        lookups_refused: u64,
        /// In the last second, in ms.
        longest_wait: u64,
    }

    /// One thread for 5 s. `load` gives each millisecond's payments, look-ups and microseconds of CPU. A refusal
    /// takes 20 µs, a look-up 60, and a payment 30 and as much again for its receipt.
    fn serve(load: impl Fn(u64) -> (usize, usize, i64)) -> Outcome {
        let (mut rule, mut shed, mut outcome) =
            (Rule::default(), Shed::Nothing, Outcome::default());
        let (mut queue, mut calls, mut time) = (VecDeque::new(), 0, 0);
        for now in 0..5_000 {
            let (payments, lookups, cpu) = load(now);
            queue.extend([Task::Payment].repeat(payments));
            queue.extend([Task::Lookup].repeat(lookups));
            queue.extend((now % 10 == 0).then_some(Task::Probe(now, calls)));
            time = cpu + time.min(0);
            while time > 0
                && let Some(task) = queue.pop_front()
            {
                calls += u64::from(matches!(task, Task::Payment | Task::Lookup));
                match task {
                    Task::Probe(sent, before) => {
                        shed = rule.probe(Duration::from_millis(now - sent), calls - before);
                    }
                    Task::Payment if shed >= Shed::Payments => {
                        (time, outcome.refused) = (time - 20, outcome.refused + 1);
                    }
                    Task::Lookup if shed >= Shed::Lookups => {
                        (time, outcome.lookups_refused) = (time - 20, outcome.lookups_refused + 1);
                    }
                    Task::Lookup => time -= 60,
                    Task::Payment => {
                        time -= 30;
                        queue.push_back(Task::Receipt(now));
                    }
                    Task::Receipt(since) => {
                        (time, outcome.receipts) = (time - 30, outcome.receipts + 1);
                        let wait = if now >= 4_000 { now - since } else { 0 };
                        outcome.longest_wait = outcome.longest_wait.max(wait);
                    }
                }
            }
        }
        outcome
    }

    #[test]
    fn twice_what_the_threads_carry_is_served_without_a_long_wait() {
        // With the refusals, there is time for 8,500 a second.
        let outcome = serve(|_| (33, 0, 1_000));
        assert!(outcome.longest_wait < 100 && outcome.receipts > 40_000, "{outcome:?}");
    }

    #[test]
    fn lookups_give_way_and_no_payment_does() {
        let outcome = serve(|_| (5, 15, 1_000));
        assert!(outcome.lookups_refused > 0 && outcome.longest_wait < 100, "{outcome:?}");
        assert_eq!(outcome.refused, 0);
    }

    #[test]
    fn a_burst_or_a_machine_that_is_held_up_costs_no_payment() {
        let burst = serve(|now| (if now == 1_000 { 10_000 } else { 2 }, 0, 1_000));
        let stopped = serve(|now| (8, 0, if now % 200 < 50 { 0 } else { 1_000 }));
        assert_eq!((burst.refused, stopped.refused), (0, 0));
        let crawling = serve(|now| (usize::from(now % 4 == 0), 0, i64::from(now % 300 == 0) << 13));
        assert_eq!(crawling.refused + crawling.lookups_refused, 0);
    }
}

//! The modelled device: decides when each operation ends. It has no clock and does no I/O.
//!
//! The device starts one operation every `1 / operations_per_second`, so by Little's law it has
//! latency × IOPS in flight when saturated, and everything else waits in [`Queues`], where
//! priority still applies. It earns no credit while idle. Bandwidth is a second, independent cap.
//! Starts are worked out afterwards, at their exact times, so a late caller loses no capacity.
//!
//! Each operation belongs to a lane, which says only who is told of its end.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::f64::consts::TAU;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::OPERATION_BYTES_MAX;
use crate::load::Load;
use crate::queues::{Priority, Queues};

/// Solves `exp(2.326σ - σ²/2) = 3`, which puts a log-normal's p99 at three times its mean.
const SIGMA: f64 = 0.533_394;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The mean, for each read, write or fsync.
    pub latency: Duration,
    pub operations_per_second: u64,
    pub bytes_per_second: u64,
}

struct Request<T> {
    lane: usize,
    bytes_left: usize,
    /// When the last of the pieces started so far ends.
    end_ns: u64,
    /// Added to the end, by tests.
    delay_ns: u64,
    job: T,
}

struct Lane<T> {
    /// How many of its requests are in the queues.
    waiting: usize,
    started: BinaryHeap<Request<T>>,
}

pub(crate) struct Schedule<T> {
    latency_ns: u64,
    operation_ns: u64,
    bytes_per_second: u64,
    waiting: Queues<Request<T>>,
    lanes: Vec<Lane<T>>,
    next_start_ns: u64,
    /// When every byte started so far will have been moved.
    moved_ns: u64,
    operation_load: Load,
    byte_load: Load,
    random: SmallRng,
}

impl<T> Schedule<T> {
    pub fn new(limits: Limits, seed: u64) -> Self {
        Self {
            latency_ns: limits.latency.as_nanos() as u64,
            operation_ns: 1_000_000_000u64.div_ceil(limits.operations_per_second),
            bytes_per_second: limits.bytes_per_second,
            waiting: Queues::new(),
            lanes: Vec::new(),
            next_start_ns: 0,
            moved_ns: 0,
            operation_load: Load::default(),
            byte_load: Load::default(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Lanes are numbered from zero.
    pub fn add_lane(&mut self) -> usize {
        self.lanes.push(Lane { waiting: 0, started: BinaryHeap::new() });
        self.lanes.len() - 1
    }

    pub fn submit(
        &mut self,
        now_ns: u64,
        lane: usize,
        priority: Priority,
        bytes: usize,
        delay_ns: u64,
        job: T,
    ) {
        // Past turns are given out first, or this request could take one from before it arrived.
        self.advance(now_ns);
        self.next_start_ns = self.next_start_ns.max(now_ns);
        self.lanes[lane].waiting += 1;
        self.waiting.push(priority, Request { lane, bytes_left: bytes, end_ns: 0, delay_ns, job });
        self.advance(now_ns);
    }

    /// Starts a single operation and returns its end, if the device has a turn free right now.
    pub fn start_at_once(&mut self, now_ns: u64, bytes: usize) -> Option<u64> {
        self.advance(now_ns);
        (self.next_start_ns <= now_ns && bytes <= OPERATION_BYTES_MAX).then(|| {
            self.next_start_ns = now_ns;
            self.start(bytes)
        })
    }

    /// A job of `lane` that had ended by `now_ns`, which may be in the past.
    pub fn pop_ended(&mut self, now_ns: u64, lane: usize) -> Option<T> {
        self.advance(now_ns);
        let started = &mut self.lanes[lane].started;
        let ended = started.peek()?.end_ns <= now_ns;
        ended.then(|| started.pop().expect("peeked").job)
    }

    /// When an operation of `lane` may next start or end. `None` if it has none.
    pub fn next_event_ns(&self, lane: usize) -> Option<u64> {
        let Lane { waiting, started } = &self.lanes[lane];
        let start = (*waiting > 0).then_some(self.next_start_ns);
        start.into_iter().chain(started.peek().map(|request| request.end_ns)).min()
    }

    pub fn in_flight(&self) -> usize {
        self.lanes.iter().map(|lane| lane.started.len()).sum()
    }

    pub fn load(&mut self, now_ns: u64) -> f32 {
        self.advance(now_ns);
        self.operation_load.share(now_ns).max(self.byte_load.share(now_ns))
    }

    fn advance(&mut self, now_ns: u64) {
        while self.next_start_ns <= now_ns
            && let Some((priority, mut request)) = self.waiting.pop()
        {
            let bytes = request.bytes_left.min(OPERATION_BYTES_MAX);
            request.bytes_left -= bytes;
            request.end_ns = request.end_ns.max(self.start(bytes) + request.delay_ns);
            if request.bytes_left == 0 {
                let lane = &mut self.lanes[request.lane];
                lane.waiting -= 1;
                lane.started.push(request);
            } else {
                self.waiting.put_back(priority, request);
            }
        }
    }

    /// Starts one operation at the next turn, and returns its end.
    fn start(&mut self, bytes: usize) -> u64 {
        let start_ns = self.next_start_ns;
        let transfer_ns = (bytes as u64 * 1_000_000_000).div_ceil(self.bytes_per_second);
        self.moved_ns = self.moved_ns.max(start_ns) + transfer_ns;
        // Transfers may run half a latency behind, so that one large write does not use up the
        // turns of the small reads around it.
        self.next_start_ns =
            (start_ns + self.operation_ns).max(self.moved_ns.saturating_sub(self.latency_ns / 2));
        self.operation_load.add(start_ns, self.operation_ns);
        self.byte_load.add(start_ns, transfer_ns);
        (start_ns + self.draw_latency_ns()).max(self.moved_ns)
    }

    fn draw_latency_ns(&mut self) -> u64 {
        let (radius, angle): (f64, f64) = (self.random.random(), self.random.random());
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos();
        (self.latency_ns as f64 * (SIGMA * normal - SIGMA * SIGMA / 2.0).exp()).ceil() as u64
    }
}

/// The earliest end is the greatest, to come first out of the heap.
impl<T> Ord for Request<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.end_ns.cmp(&self.end_ns)
    }
}

impl<T> PartialOrd for Request<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Request<T> {
    fn eq(&self, other: &Self) -> bool {
        self.end_ns == other.end_ns
    }
}

impl<T> Eq for Request<T> {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskModel;

    const SECOND_NS: u64 = 1_000_000_000;

    fn io2<T>() -> Schedule<T> {
        let mut schedule = Schedule::new(DiskModel::Io2.limits().unwrap(), 1);
        schedule.add_lane();
        schedule
    }

    /// Runs until the device is idle, and returns each job with its end.
    fn drain<T>(schedule: &mut Schedule<T>) -> Vec<(u64, T)> {
        let mut ended = Vec::new();
        while let Some(now_ns) = schedule.next_event_ns(0) {
            ended.extend(schedule.pop_ended(now_ns, 0).map(|job| (now_ns, job)));
        }
        ended
    }

    fn assert_near(got: u64, expected: u64, percent: u64) {
        assert!(got.abs_diff(expected) <= expected * percent / 100, "{got} is not {expected}");
    }

    #[test]
    fn latency_has_the_models_mean_and_a_p99_of_three_times_it() {
        let mut schedule = io2();
        for start_ns in (0..200_000).map(|index| index * 10_000) {
            schedule.submit(start_ns, 0, Priority::Needed, 4096, 0, start_ns);
        }
        let mut latencies: Vec<_> = drain(&mut schedule).iter().map(|(end, at)| end - at).collect();
        latencies.sort();
        assert_near(latencies.iter().sum::<u64>() / 200_000, 500_000, 1);
        assert_near(latencies[198_000], 1_500_000, 2);
    }

    #[test]
    fn reads_writes_and_fsyncs_share_one_ceiling_and_idleness_earns_nothing() {
        let mut schedule = io2();
        for index in 0..256_000 {
            schedule.submit(SECOND_NS, 0, Priority::ALL[index % 5], index % 3 * 4096, 0, ());
        }
        assert_near(drain(&mut schedule).last().unwrap().0, 2 * SECOND_NS, 1);
        assert!(schedule.load(2 * SECOND_NS) > 0.99);
        assert_eq!(schedule.load(3 * SECOND_NS), 0.0);
    }

    #[test]
    fn other_lanes_and_immediate_starts_draw_on_the_same_ceiling() {
        let mut schedule = io2();
        let other = schedule.add_lane();
        assert!(schedule.start_at_once(0, 4096).is_some_and(|end_ns| end_ns > 0));
        assert_eq!(schedule.start_at_once(0, 4096), None);
        for index in 0..256_000 {
            schedule.submit(0, if index % 2 == 0 { other } else { 0 }, Priority::Needed, 0, 0, ());
        }
        assert_eq!(schedule.start_at_once(SECOND_NS / 2, 0), None);
        let ended = drain(&mut schedule);
        assert_eq!(ended.len(), 128_000);
        assert_near(ended.last().unwrap().0, SECOND_NS, 1);
    }

    #[test]
    fn bandwidth_caps_large_transfers() {
        let mut schedule = io2();
        (0..1000).for_each(|_| schedule.submit(0, 0, Priority::Background, 4_000_000, 0, ()));
        assert_near(drain(&mut schedule).last().unwrap().0, SECOND_NS, 1);
    }

    #[test]
    fn the_log_passes_a_backlog_and_a_large_write() {
        let mut schedule = io2();
        schedule.submit(0, 0, Priority::Background, 1 << 30, 0, false);
        (0..25_600).for_each(|_| schedule.submit(0, 0, Priority::Needed, 4096, 0, false));
        schedule.submit(1_000_000, 0, Priority::Log, 0, 0, true);
        let (end_ns, _) = drain(&mut schedule).into_iter().find(|(_, is_log)| *is_log).unwrap();
        assert!(end_ns < 4_000_000);
    }

    #[test]
    fn guesses_yield_to_needed_reads_while_queries_and_background_work_keep_a_share() {
        let mut schedule = io2();
        for priority in &Priority::ALL[1..] {
            (0..32_000).for_each(|_| schedule.submit(0, 0, *priority, 4096, 0, *priority));
        }
        let first = &drain(&mut schedule)[..32_000];
        let count =
            |wanted| first.iter().filter(|(_, priority)| *priority == wanted).count() as u64;
        assert_eq!(count(Priority::Guess), 0);
        assert_near(count(Priority::Query), 2000, 2);
        assert_near(count(Priority::Background), 2000, 2);
        assert_eq!(count(Priority::Audit), 0);
    }
}

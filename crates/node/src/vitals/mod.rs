//! Moves leadership off a machine that is slow, though not dead.
//!
//! Every node takes the same [`Vital`]s of its own machine four times a second, and its
//! [`Report`] travels with the clock's questions. The leader applies the [`rule`].

mod disk;
mod report;
mod rule;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_replication::{Replication, Role};
use forewarn_types::{Members, Moment, Niceness, NodeId, process_cpu_time};
use metrics::{counter, gauge};
use parking_lot::Mutex;

use self::disk::{DiskProbe, Pages};
pub(crate) use self::report::Report;
use self::report::{Levels, Vital};
use self::rule::{Finding, Reading, Rule};

const PERIOD: Duration = Duration::from_millis(250);
/// Out of step with the 100 ms slices in which kernels ration disks and cores.
const TICK: Duration = Duration::from_millis(31);
/// Of its cores. A node that uses more makes its own threads wait.
const BUSY_SHARE: f64 = 0.75;
/// A member that has not answered for this long has no round trip.
const ROUND_TRIP_LIFE_MS: u64 = 2000;
/// Of four cycles each.
const SUM_STEPS: u64 = 20_000;

pub(crate) struct Vitals {
    replication: Replication,
    rule: Mutex<Rule>,
    /// For each member: when it last answered, and how long that took, in milliseconds.
    round_trips: Mutex<BTreeMap<NodeId, (u64, u64)>>,
    disk: DiskProbe,
}

impl Vitals {
    /// It runs for the life of the process.
    pub fn start(id: NodeId, replication: Replication, store: PathBuf) -> io::Result<Arc<Self>> {
        let (rule, (round_trips, disk)) = (Mutex::new(Rule::new(id)), Default::default());
        let vitals = Arc::new(Self { replication, rule, round_trips, disk });
        let (taker, reader) = (vitals.clone(), vitals.clone());
        thread::Builder::new().name("vitals".into()).spawn(move || {
            Niceness::Urgent.set();
            taker.run();
        })?;
        thread::Builder::new().name("vitals-disk".into()).spawn(move || {
            Niceness::Urgent.set();
            reader.disk.run(store);
        })?;
        Ok(vitals)
    }

    pub fn report(&self) -> Option<Report> {
        self.rule.lock().report(Moment::now().steady_ms)
    }

    pub fn hear(&self, from: NodeId, report: Report) {
        self.rule.lock().hear(Moment::now().steady_ms, from, report);
    }

    /// `peer` has just answered a question that left at `asked_ms` on the steady clock.
    pub fn answered(&self, peer: NodeId, asked_ms: u64) {
        let now_ms = Moment::now().steady_ms;
        self.round_trips.lock().insert(peer, (now_ms, now_ms.saturating_sub(asked_ms)));
    }

    fn run(&self) {
        let gauges = Vital::ALL.map(|it| gauge!("forewarn_vital_seconds", "vital" => it.name()));
        let handovers =
            Vital::ALL.map(|it| counter!("forewarn_unfit_handovers_total", "vital" => it.name()));
        // A handover takes a moment, and must be counted once.
        let mut ceded_term = None;
        loop {
            let mut reading = self.watch();
            let (status, now_ms) = (self.replication.status(), Moment::now().steady_ms);
            reading.levels[Vital::Network] = self.round_trip_ms(now_ms, &status.members) * 1000;
            let leads = status.role == Role::Leader && ceded_term != Some(status.term);
            let mut rule = self.rule.lock();
            let finding = rule.step(now_ms, reading, &status.members, leads);
            self.disk.pages_wanted.store(rule.pages_wanted(now_ms), Relaxed);
            let levels = rule.report(now_ms).map_or(reading.levels, |report| report.levels);
            drop(rule);
            gauges.iter().zip(levels.0).for_each(|(gauge, us)| gauge.set(us as f64 / 1e6));

            let Some(Finding { vital, own_us, others_us, successors }) = finding else { continue };
            let accepts = |to: &NodeId| self.replication.start_handover(status.term, *to);
            if let Some(to) = successors.into_iter().find(accepts) {
                ceded_term = Some(status.term);
                self.rule.lock().handed_over(now_ms, vital);
                handovers[vital as usize].increment(1);
                let (own, others) = (vital.describe(own_us), vital.describe(others_us));
                tracing::warn!(
                    "handing over to node {to}, since this machine is unfit to lead: {own}; on the \
                     others, {others}"
                );
            }
        }
    }

    /// Takes a period, and measures all but the network.
    fn watch(&self) -> Reading {
        let (began, used, pages) = (Instant::now(), process_cpu_time(), Pages::moved());
        let (mut pause, mut writing, mut ticks) = (Duration::ZERO, Duration::ZERO, 0);
        let mut woke = began;
        while woke + TICK / 2 < began + PERIOD {
            thread::sleep(TICK);
            let slept = std::mem::replace(&mut woke, Instant::now());
            pause = pause.max((woke - slept).saturating_sub(TICK));
            writing += self.replication.writing_for();
            ticks += 1;
        }
        let cores = thread::available_parallelism().map_or(1, usize::from) as u32;
        let mut levels = Levels::default();
        for (vital, time) in [
            (Vital::Cores, Duration::from_secs(1) / cores),
            // The quicker of two, since either may be interrupted.
            (Vital::Speed, time_sum().min(time_sum())),
            (Vital::Pause, pause),
            // A write that is met at a random moment is half over.
            (Vital::Disk, self.disk.wait().max(2 * writing / ticks)),
        ] {
            levels[vital] = time.as_micros() as u64;
        }
        let (took, pages) = (woke - began, Pages::moved().since(pages));
        let in_period = |pages| (pages as f64 * PERIOD.div_duration_f64(took)).round() as u64;
        Reading {
            levels,
            is_busy: (process_cpu_time() - used).div_duration_f64(took * cores) >= BUSY_SHARE,
            pages_read: in_period(pages.read),
            pages_written: in_period(pages.written),
        }
    }

    /// Until enough members have answered to make a majority with this one.
    fn round_trip_ms(&self, now_ms: u64, members: &Members) -> u64 {
        let mut round_trips = self.round_trips.lock();
        round_trips
            .retain(|id, (at, _)| members.contains(*id) && now_ms < *at + ROUND_TRIP_LIFE_MS);
        let mut times: Vec<_> = round_trips.values().map(|(_, ms)| *ms).chain([0]).collect();
        times.sort_unstable();
        times.get(members.majority() - 1).copied().unwrap_or(ROUND_TRIP_LIFE_MS)
    }
}

/// Each step waits for the one before and touches no memory, so a busy sibling thread or a cold
/// cache hardly slows it.
fn time_sum() -> Duration {
    let (began, mut sum) = (Instant::now(), black_box(3u64));
    for step in 0..SUM_STEPS {
        sum = sum.wrapping_mul(sum) ^ step;
    }
    black_box(sum);
    began.elapsed()
}

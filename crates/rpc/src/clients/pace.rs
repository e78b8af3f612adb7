//! Shares the threads that read requests and write replies among clients, with no quota set.
//!
//! While those threads have time to spare, nobody waits. Once they are nearly full and more than one client is
//! calling, the node sets a *level*: the reads a second that any one client may start. It falls until the threads
//! have time again, so the busiest reader is slowed first, and a client below the level never is. A read above it
//! waits for its turn and costs nothing meanwhile. Payments never wait.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use metrics::gauge;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeMetrics};
use tokio::time::{Instant, sleep};

use crate::api::Api;

const PERIOD: Duration = Duration::from_millis(100);
/// Above this share of their time, requests queue for the threads.
const BUSY_SHARE_MAX: f64 = 0.7;
/// So that reads go on when payments alone fill the threads, or the machine is slow.
const LEVEL_MIN: f64 = 4_000.0;
/// A client may start this much of its reads at once. Others queue behind those.
const BURST: Duration = Duration::from_millis(20);
/// No read waits longer. A client's memory bounds how many wait at once.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// A client counts as calling for so many periods after its last call.
const CALLING_PERIODS: u32 = 50;
/// A client is light if the busiest makes over so many times its calls.
const LIGHT_TIMES: u32 = 4;

/// One client's use of the threads.
#[derive(Default)]
pub(crate) struct Pace {
    /// In this period.
    reads: AtomicU32,
    calls: AtomicU32,
    /// By the last period.
    is_light: AtomicBool,
    calling_periods: AtomicU32,
    /// When the reads that have been given a turn are paid for.
    free_at: Mutex<Option<Instant>>,
}

impl Pace {
    pub fn begin(&self, calls: usize) {
        self.calls.fetch_add(calls as u32, Relaxed);
    }

    /// Whether the [backlog](crate::backlog) is another client's doing.
    pub fn is_light(&self) -> bool {
        self.is_light.load(Relaxed)
    }

    /// The wait before so many `reads` may start at `level`, where 0 is no limit.
    pub fn turn(&self, reads: u32, level: u32) -> Duration {
        // Threads that only read this line do not pass it between their cores.
        if self.calling_periods.load(Relaxed) != CALLING_PERIODS {
            self.calling_periods.store(CALLING_PERIODS, Relaxed);
        }
        let mut wait = Duration::ZERO;
        if reads > 0 && level > 0 {
            let (mut free_at, now) = (self.free_at.lock(), Instant::now());
            let start = free_at.map_or(now, |it| it.clamp(now, now + WAIT_MAX));
            wait = (start - now).saturating_sub(BURST);
            *free_at = Some(start + Duration::from_secs(reads.into()) / level);
        }
        if reads > 0 {
            self.reads.fetch_add(reads, Relaxed);
        }
        wait
    }

    /// Its reads a second, if it is calling.
    fn end_period(&self, seconds: f64) -> Option<f64> {
        let rate = f64::from(self.reads.swap(0, Relaxed)) / seconds;
        let periods = self.calling_periods.load(Relaxed).checked_sub(1)?;
        self.calling_periods.store(periods, Relaxed);
        Some(rate)
    }
}

/// After a period in which the calling clients read at these `rates`.
fn next_level(level: u32, rates: &[f64], busy_share: f64) -> u32 {
    let (level, top) = (f64::from(level), rates.iter().copied().fold(0.0, f64::max));
    let next = match () {
        _ if rates.len() < 2 || top < LEVEL_MIN / 2.0 => 0.0,
        _ if busy_share > BUSY_SHARE_MAX => {
            let allowed = if level > 0.0 { level.min(top) } else { top };
            LEVEL_MIN.max(allowed * BUSY_SHARE_MAX / busy_share.min(1.0))
        }
        _ if top < level / 2.0 => 0.0,
        _ => level * 1.05,
    };
    next as u32
}

/// Ends a period for [`Pace::is_light`].
fn weigh<'a>(paces: impl Iterator<Item = &'a Pace>) {
    let calls = Vec::from_iter(paces.map(|it| (it, it.calls.swap(0, Relaxed))));
    let most = calls.iter().map(|(_, calls)| *calls).max().unwrap_or(0);
    calls.iter().for_each(|(it, calls)| it.is_light.store(*calls < most / LIGHT_TIMES, Relaxed));
}

/// Sets the level by the busier of `runtimes`. Never returns.
pub(crate) async fn keep_level(api: &Api, runtimes: [Handle; 2]) {
    let busy_seconds = |it: RuntimeMetrics| {
        let all = (0..it.num_workers()).map(|worker| it.worker_total_busy_duration(worker));
        all.sum::<Duration>().as_secs_f64() / it.num_workers() as f64
    };
    let sample = || (Instant::now(), runtimes.each_ref().map(|it| busy_seconds(it.metrics())));
    let (mut last, gauge) = (sample(), gauge!("forewarn_rpc_read_level"));
    loop {
        sleep(PERIOD).await;
        let before = std::mem::replace(&mut last, sample());
        let seconds = (last.0 - before.0).as_secs_f64();
        let busy = (last.1[0] - before.1[0]).max(last.1[1] - before.1[1]);
        let (roll, _) = api.roll();
        weigh(roll.clients().map(|it| &it.pace));
        let rates = Vec::from_iter(roll.clients().filter_map(|it| it.pace.end_period(seconds)));
        let level = next_level(api.clients.level.load(Relaxed), &rates, busy / seconds);
        api.clients.level.store(level, Relaxed);
        gauge.set(level);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The threads' share and each client's rate after 5 s, where the threads carry 100,000 reads a second.
    fn settled(offered: &[f64], payments_share: f64) -> (f64, Vec<f64>) {
        let (mut level, mut outcome) = (0, Default::default());
        for _ in 0..50 {
            let allowed =
                offered.iter().map(|it| if level > 0 { it.min(level.into()) } else { *it });
            let share = allowed.clone().sum::<f64>() / 100_000.0;
            let served = ((1.0 - payments_share) / share).min(1.0);
            outcome =
                (payments_share + share * served, Vec::from_iter(allowed.map(|it| it * served)));
            level = next_level(level, &outcome.1, outcome.0);
        }
        outcome
    }

    #[test]
    fn a_storm_is_slowed_until_the_threads_have_time_and_nobody_else_is() {
        let (busy, rates) = settled(&[1e6, 10_000.0, 0.0], 0.2);
        assert!((0.65..0.75).contains(&busy), "{busy}");
        assert_eq!(rates[1], 10_000.0);
    }

    #[test]
    fn a_client_alone_or_on_a_node_with_time_to_spare_is_not_slowed() {
        assert_eq!(settled(&[1e6], 0.0), (1.0, vec![100_000.0]));
        assert_eq!(settled(&[50_000.0, 5_000.0], 0.1).1, [50_000.0, 5_000.0]);
    }

    #[test]
    fn only_a_client_with_far_fewer_calls_than_the_busiest_is_light() {
        let paces =
            [10_000, 4_000, 1_000].map(|calls| Pace { calls: calls.into(), ..<_>::default() });
        weigh(paces.iter());
        assert_eq!(paces.each_ref().map(Pace::is_light), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_above_the_level_wait_in_turn_and_payments_do_not() {
        let pace = Pace::default();
        let waits = [(); 4].map(|()| pace.turn(4_000, 4_000).as_millis());
        assert_eq!(waits, [0, 980, 1_980, 1_980]);
        assert_eq!(pace.turn(0, 4_000), Duration::ZERO);
        advance(Duration::from_secs(3)).await;
        assert_eq!(pace.turn(1, 4_000), Duration::ZERO);
    }
}

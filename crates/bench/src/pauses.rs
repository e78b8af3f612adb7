//! Stops nodes at random, as the other tenants of a shared host do.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::cluster::Cluster;
use crate::system::Stutter;

/// By their roles when the pauses begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Victims {
    All,
    Followers,
    Follower,
    Leader,
}

/// Each victim is stopped for `stopped_ms` in every `period_ms`, on average.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pauses {
    victims: Victims,
    stopped_ms: u16,
    period_ms: u16,
}

impl FromStr for Pauses {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (victims, times) = text.split_once(':')?;
            let (stopped, period) = times.split_once('/')?;
            let victims = Victims::from_str(victims, false).ok()?;
            Some(Self {
                victims,
                stopped_ms: stopped.parse().ok()?,
                period_ms: period.parse().ok()?,
            })
        };
        let pauses = parse().context(
            "expected all, followers, follower or leader, and whole ms up to 65535, as in all:10/50",
        )?;
        let is_within = (1..=pauses.period_ms).contains(&pauses.stopped_ms);
        ensure!(is_within, "the pause must be above zero, and no longer than its period");
        Ok(pauses)
    }
}

impl Pauses {
    /// Whether the victims never run.
    pub fn is_freeze(self) -> bool {
        self.stopped_ms == self.period_ms
    }

    /// Returns each victim's place. Its time stopped is added to that place of `paused_us`.
    pub fn start(
        self,
        cluster: &Cluster,
        paused_us: &Arc<[AtomicU64]>,
    ) -> Result<Vec<(usize, Stutter)>> {
        let (leader, count) = (cluster.leader()?, cluster.nodes.len());
        let is_victim = |&at: &usize| match self.victims {
            Victims::All => true,
            Victims::Followers => at != leader,
            Victims::Follower => at == (leader + count - 1) % count,
            Victims::Leader => at == leader,
        };
        let start = |at: usize| {
            let paused_us = paused_us.clone();
            let tally = move |time: Duration| {
                paused_us[at].fetch_add(time.as_micros() as u64, Relaxed);
            };
            (at, Stutter::by_turns(cluster.nodes[at].pid, move || self.draw(), tally))
        };
        Ok((0..count).filter(is_victim).map(start).collect())
    }

    /// A time to run, from none to twice the mean, and a time to stand, within half of the mean.
    fn draw(self) -> [Duration; 2] {
        if self.is_freeze() {
            return [Duration::ZERO, Duration::MAX];
        }
        let scaled = |ms: u16, range| {
            Duration::from_millis(ms.into()).mul_f64(rand::random_range::<f64, _>(range))
        };
        [scaled(self.period_ms - self.stopped_ms, 0.0..2.0), scaled(self.stopped_ms, 0.5..1.5)]
    }
}

#[test]
fn pauses_have_the_mean_that_was_asked_for() {
    let pauses: Pauses = "all:10/50".parse().unwrap();
    let turns = Vec::from_iter((0..100_000).map(|_| pauses.draw()));
    let mean_ms = |at: usize| turns.iter().map(|it| it[at].as_secs_f64()).sum::<f64>() / 100.0;
    assert_eq!([0, 1].map(mean_ms).map(f64::round), [40.0, 10.0]);
    for wrong in ["all", "all:10", "some:10/50", "all:0/50", "all:51/50", "all:1.5/50"] {
        assert!(wrong.parse::<Pauses>().is_err(), "{wrong}");
    }
}

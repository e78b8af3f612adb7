//! The leader's metrics. Each part sums its own in place, and publishes them a few dozen times a second.

use std::mem::{replace, take};
use std::time::Duration;

use metrics::{Counter, Gauge, counter, gauge};

use crate::exchange::Cause;
use crate::job::Label;

/// Where a transaction spends its time on the leader.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Unhinted,
    Queued,
    Preparing,
    /// Until it is in the open block: this includes holds and lanes.
    Ready,
    /// Until the block is cut.
    Open,
    Committing,
}

/// What gave a result.
#[derive(Clone, Copy)]
pub(crate) enum Means {
    Program,
    Revm,
    Rehearsal,
    Preparer,
}

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const STAGES: [&str; 6] = ["unhinted", "queued", "preparing", "ready", "open", "committing"];
const OUTCOMES: [&str; 3] = ["applied", "judged", "withdrawn"];
const MEANS: [&str; 4] = ["program", "revm", "rehearsal", "preparer"];

pub(crate) struct Tallies {
    pub stages: [Duration; STAGES.len()],
    pub outcomes: [u64; OUTCOMES.len()],
    pub overloads: [u64; Cause::NAMES.len()],
    pub executions: [u64; MEANS.len()],
    /// Jobs that were prepared before their hints came, and attempts that met a cold key or a plan.
    pub unhinted: u64,
    pub misses: u64,
    /// In the order of the fields above.
    counters: Vec<Counter>,
    pub queue_delay: Gauge,
    pub commit_delay: Gauge,
}

impl Default for Tallies {
    fn default() -> Self {
        let counters =
            STAGES.map(|it| counter!("forewarn_stage_microseconds_total", "stage" => it));
        let counters = (counters.into_iter())
            .chain(OUTCOMES.map(|it| counter!("forewarn_jobs_total", "outcome" => it)))
            .chain(Cause::NAMES.map(|it| counter!("forewarn_overloads_total", "cause" => it)))
            .chain(MEANS.map(|it| counter!("forewarn_executions_total", "by" => it)))
            .chain([
                counter!("forewarn_hints_late_total"),
                counter!("forewarn_unhinted_misses_total"),
            ]);
        let (stages, outcomes, overloads, executions, unhinted, misses) = Default::default();
        Self {
            stages,
            outcomes,
            overloads,
            executions,
            unhinted,
            misses,
            counters: counters.collect(),
            queue_delay: gauge!("forewarn_queue_delay_seconds"),
            commit_delay: gauge!("forewarn_commit_delay_seconds"),
        }
    }
}

impl Tallies {
    pub fn end_stage(&mut self, label: &mut Label, stage: Stage, now: Duration) {
        self.stages[stage as usize] += now - replace(&mut label.since, now);
    }

    pub fn publish(&mut self) {
        let sums = (take(&mut self.stages).into_iter().map(|time| time.as_micros() as u64))
            .chain(take(&mut self.outcomes))
            .chain(take(&mut self.overloads))
            .chain(take(&mut self.executions))
            .chain([take(&mut self.unhinted), take(&mut self.misses)]);
        let changed = self.counters.iter().zip(sums).filter(|(_, sum)| *sum > 0);
        changed.for_each(|(counter, sum)| counter.increment(sum));
    }
}

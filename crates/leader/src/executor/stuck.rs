//! Jobs that take too long for the executor.
//!
//! Such a job is *rehearsed* on another thread, and the executor takes that result if every value
//! that it read is unchanged. One whose rehearsals all fall, as they must if it reads a hot value or
//! the block's number, is *stuck*, and has to run on the executor after all. It may hold up other
//! work now and then, for a limited time. Otherwise it runs in a lull, and makes way for any newcomer.

use std::collections::VecDeque;
use std::time::Duration;

use super::Executor;
use crate::ExecutorHost;
use crate::exchange::{Cause, Report};
use crate::job::{HOLD_UP_MAX, Job, SLOW_QUEUED_MAX};

/// Once a stuck job has held up other work, none may for so many times as long, which keeps the
/// delayed payments under one in a hundred.
const REST_FACTOR: u32 = 100;
/// How long a job stays stuck. Its block's time is that of its start, which limits the run too.
pub(crate) const STUCK_MAX: Duration = Duration::from_secs(4);

/// On what terms a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Terms {
    /// Those of its tier.
    Usual,
    /// Others wait, for up to [`HOLD_UP_MAX`].
    HoldUp,
    Lull,
}

#[derive(Default)]
pub(crate) struct Stuck {
    jobs: VecDeque<Box<Job>>,
    /// When one may next hold up other work.
    rested_at: Duration,
}

impl Executor {
    pub(super) fn take_stuck(&mut self, job: Box<Job>) {
        if self.stuck.jobs.len() >= SLOW_QUEUED_MAX {
            return self.reports.push(Report::Shed(job, Cause::Slow));
        }
        self.stuck.jobs.push_back(job);
    }

    /// Runs a stuck job, if one may run now.
    pub(super) fn run_stuck(&mut self, host: &mut impl ExecutorHost) {
        if self.stuck.jobs.is_empty() {
            return;
        }
        let is_lull = !self.turn.has_worked
            && !self.load.is_busy
            && !self.is_busy()
            && self.unapplied.is_empty()
            && self.confirming.is_none()
            && !host.has_arrivals();
        let is_rested = self.now >= self.stuck.rested_at;
        let short = self.stuck.jobs.iter().position(|job| is_rested && !job.is_too_long());
        let (at, terms) = match short {
            Some(at) => (at, Terms::HoldUp),
            None if is_lull => (0, Terms::Lull),
            None => return,
        };
        // What is in the open block need not wait too.
        if self.pending.open_len() > 0 {
            self.cut(host);
        }
        let (job, start) = (self.stuck.jobs.remove(at).expect("it was just found"), host.now());
        self.take_turn(job, terms, host);
        self.now = host.now();
        if !matches!(self.reports.last(), Some(Report::OutOfTime(_))) {
            // It has ended, so the others' wait for it does not count against them.
            let since =
                self.stuck.jobs.iter_mut().filter_map(|it| it.slow.as_mut()?.stuck_since.as_mut());
            since.for_each(|since| *since += self.now - start);
        }
        if terms == Terms::HoldUp && self.has_payments() {
            self.stuck.rested_at = self.now + REST_FACTOR * (self.now - start).min(HOLD_UP_MAX);
        }
        self.turn.has_worked = true;
    }

    /// Refuses the jobs that have been stuck for too long.
    pub(crate) fn give_up_stuck(&mut self) {
        let now = self.now;
        let is_late = |job: &Job| {
            job.slow.as_ref().and_then(|it| it.stuck_since).is_some_and(|at| now > at + STUCK_MAX)
        };
        while let Some(at) = self.stuck.jobs.iter().position(|job| is_late(job)) {
            let job = self.stuck.jobs.remove(at).expect("it was just found");
            let cause = job.slow_cause();
            self.reports.push(Report::Shed(job, cause));
        }
    }
}

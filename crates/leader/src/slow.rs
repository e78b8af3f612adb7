//! Jobs that take too long for the executor.
//!
//! Such a job is *rehearsed* on another thread, and the executor takes that result if every value
//! that it read is unchanged. One whose rehearsals all fall, as they must if it reads a hot value or
//! the block's number, is *stuck*, and has to run on the executor after all. It may hold up other
//! work now and then, for a limited time. Otherwise it runs in a lull, and makes way for any newcomer.

use std::collections::VecDeque;
use std::time::Duration;

use forewarn_warm::Pack;

use super::admission::Cause;
use super::job::Job;
use super::{Host, Leader};

/// Slow jobs that may wait for a thread, and that may be stuck.
const QUEUED_MAX: usize = 32;
const REHEARSALS_MAX: u8 = 3;
/// The longest that a stuck job may hold up other work. Then none may for so many times as long,
/// which keeps the delayed payments under one in a hundred.
pub(crate) const HOLD_UP_MAX: Duration = Duration::from_millis(250);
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

fn is_too_long(job: &Job) -> bool {
    job.slow.as_ref().is_some_and(|slow| slow.took >= HOLD_UP_MAX)
}

/// Why a slow job is dropped.
fn cause(job: &Job) -> Cause {
    if is_too_long(job) { Cause::TooLong } else { Cause::Slow }
}

impl Leader {
    /// Has a slow job rehearsed, unless it has been often enough.
    pub(crate) fn rehearse(&mut self, mut job: Box<Job>) {
        let slow = job.slow.get_or_insert_default();
        // They spare the rehearsal its reads, one after another, and are checked with the rest.
        if let Some(Pack::Values(values)) = job.pack.take() {
            values.into_iter().for_each(|(key, value)| _ = slow.known.entry(key).or_insert(value));
        }
        let queue = if slow.rehearsals < REHEARSALS_MAX {
            &mut self.intake.slow
        } else {
            slow.stuck_since.get_or_insert(self.now);
            &mut self.stuck.jobs
        };
        if queue.len() >= QUEUED_MAX {
            return self.shed(job, Cause::Slow);
        }
        let is_stuck = slow.stuck_since.is_some();
        job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        self.set_aside(job.label.seat);
        self.windows.place(job.label.seat).expect("it has just had its turn").cause = cause(&job);
        if is_stuck { &mut self.stuck.jobs } else { &mut self.intake.slow }.push_back(job);
    }

    /// Runs a stuck job, if one may run now. `is_idle` if the executor has nothing else.
    pub(crate) fn run_stuck(&mut self, is_idle: bool, host: &mut impl Host) -> bool {
        if self.stuck.jobs.is_empty() {
            return false;
        }
        let is_lull = is_idle
            && !self.is_busy()
            && self.unapplied.is_empty()
            && self.confirming.is_none()
            && !host.has_arrivals();
        let is_rested = self.now >= self.stuck.rested_at;
        let short = self.stuck.jobs.iter().position(|job| is_rested && !is_too_long(job));
        let (at, terms) = match short {
            Some(at) => (at, Terms::HoldUp),
            None if is_lull => (0, Terms::Lull),
            None => return false,
        };
        // What is in the open block need not wait too.
        if self.pending.open_len() > 0 {
            self.cut(host);
        }
        let (job, start) = (self.stuck.jobs.remove(at).expect("it was just found"), host.now());
        let others = self.stuck.jobs.len();
        self.take_turn(job, terms, host);
        self.now = host.now();
        if self.stuck.jobs.len() == others {
            // It has ended, so the others' wait for it does not count against them.
            let since =
                self.stuck.jobs.iter_mut().filter_map(|it| it.slow.as_mut()?.stuck_since.as_mut());
            since.for_each(|since| *since += self.now - start);
        }
        if terms == Terms::HoldUp && self.has_payments() {
            self.stuck.rested_at = self.now + REST_FACTOR * (self.now - start).min(HOLD_UP_MAX);
        }
        true
    }

    /// Refuses the jobs that have been stuck for too long.
    pub(crate) fn give_up_stuck(&mut self) {
        let now = self.now;
        let is_late = |job: &Job| {
            job.slow.as_ref().and_then(|it| it.stuck_since).is_some_and(|at| now > at + STUCK_MAX)
        };
        while let Some(at) = self.stuck.jobs.iter().position(|job| is_late(job)) {
            let job = self.stuck.jobs.remove(at).expect("it was just found");
            let cause = cause(&job);
            self.shed(job, cause);
        }
    }
}

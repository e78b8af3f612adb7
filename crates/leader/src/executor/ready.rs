//! Which job has the next turn.

use std::collections::VecDeque;
use std::time::Duration;

use forewarn_protocol::cost::Tier;
use forewarn_types::prefetch;

use super::lanes::{Lanes, Retrial};
use super::pending::Pending;
use crate::job::Job;

/// Attempts between looks at the leader's inputs and its open block.
pub(crate) const TURN_STEPS: usize = 64;
/// After a costly job, ordinary ones get as long, at about this much each.
const ORDINARY_STEP: Duration = Duration::from_micros(3);
/// A payment needs this thread four or five times, and would wait for a long job at each. So one that
/// took longer than this is followed by a rest from costly jobs, of so many times the excess.
const COSTLY_BRIEF: Duration = Duration::from_millis(4);
const REST_FACTOR: u32 = 6;
/// Jobs whose memory is fetched in one go.
const FETCHED_TOGETHER: usize = 16;

/// Those that are warm, and in no lane.
#[derive(Default)]
pub(crate) struct Ready {
    ordinary: Line,
    costly: Line,
    /// The ordinary jobs that go before the next costly one, and before the next retrial.
    owed: [usize; 2],
    costly_from: Duration,
    pub retrial: Option<Retrial>,
}

#[derive(Default)]
struct Line {
    warmed: VecDeque<Box<Job>>,
    /// Jobs whose earlier nonces have run. They take turns with the others, so that a run of
    /// nonces neither waits once for each, nor keeps the executor to itself.
    released: VecDeque<Box<Job>>,
    is_turn_of_released: bool,
}

impl Line {
    fn pop(&mut self, pending: &Pending) -> Option<Box<Job>> {
        if self.released.is_empty() {
            return take_next(&mut self.warmed, pending);
        }
        self.is_turn_of_released ^= true;
        if self.is_turn_of_released || self.warmed.is_empty() {
            return take_next(&mut self.released, pending);
        }
        take_next(&mut self.warmed, pending)
    }
}

impl Ready {
    fn line_of(&mut self, job: &Job) -> &mut Line {
        if job.is_costly() { &mut self.costly } else { &mut self.ordinary }
    }

    pub fn push(&mut self, job: Box<Job>) {
        self.line_of(&job).warmed.push_back(job);
    }

    pub fn push_released(&mut self, job: Box<Job>) {
        self.line_of(&job).released.push_back(job);
    }

    /// The job whose turn is next. Costly ones rest only while `has_payments`.
    pub fn pop(
        &mut self,
        (lanes, pending): (&mut Lanes, &Pending),
        now: Duration,
        has_payments: bool,
    ) -> Option<Box<Job>> {
        self.retrial.take_if(|retrial| retrial.jobs.is_empty());
        if self.retrial.is_none() && !self.is_owed(1) {
            self.retrial = lanes.take_due();
            let jobs = self.retrial.as_ref().map_or(0, |retrial| retrial.jobs.len());
            self.owed[1] = jobs.min(TURN_STEPS).div_ceil(4);
        }
        let is_resting = now < self.costly_from && has_payments;
        // No other job runs in the middle of a retrial, when the plan is only half made.
        let retried = self.retrial.as_mut().and_then(|it| take_next(&mut it.jobs, pending));
        retried.or_else(|| {
            let costly = (!self.is_owed(0) && !is_resting).then(|| self.costly.pop(pending));
            costly.flatten().or_else(|| self.pop_ordinary(pending))
        })
    }

    /// A costly job's turn, which `took` so long, has ended `now`.
    pub fn note_costly(&mut self, took: Duration, now: Duration) {
        self.owed[0] = took.div_duration_f32(ORDINARY_STEP) as usize;
        self.costly_from = now + REST_FACTOR * took.saturating_sub(COSTLY_BRIEF);
    }

    fn is_owed(&self, kind: usize) -> bool {
        self.owed[kind] > 0 && self.ordinary.warmed.len() + self.ordinary.released.len() > 0
    }

    fn pop_ordinary(&mut self, pending: &Pending) -> Option<Box<Job>> {
        self.owed = self.owed.map(|owed| owed.saturating_sub(1));
        self.ordinary.pop(pending)
    }
}

/// Also fetches what the next ones will need. Each step is taken for many jobs, so that its misses overlap.
fn take_next(jobs: &mut VecDeque<Box<Job>>, pending: &Pending) -> Option<Box<Job>> {
    let fetch_rest = |job: &Job| {
        job.prefetch_values();
        pending.prefetch_entries(job);
    };
    if !jobs.front()?.is_near {
        let count =
            jobs.len().min(if jobs[0].tier == Tier::Ordinary { FETCHED_TOGETHER } else { 1 });
        jobs.range(..count).for_each(|job| prefetch::<Job>(job));
        for job in jobs.range_mut(..count) {
            job.is_near = true;
            job.prefetch_parts();
        }
        jobs.iter().take(2).for_each(|job| pending.prefetch_heads(job));
        fetch_rest(&jobs[0]);
    }
    let mut job = jobs.pop_front()?;
    job.is_near = false;
    let near = |at: usize| jobs.get(at).filter(|job| job.is_near);
    near(1).inspect(|job| pending.prefetch_heads(job));
    near(0).inspect(|job| fetch_rest(job));
    Some(job)
}

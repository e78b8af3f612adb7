//! Runs an ordinary call that has no program on its preparer, so that its turn costs only a check.
//!
//! That is in vain if a value that it read is written first. So it is done for the functions whose
//! rehearsals have mostly stood, and for a few calls of the others, in case that changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use forewarn_evm::{Executed, Rehearsal, Rehearser};
use forewarn_state::{Backing, State, Use};
use forewarn_types::{BlockEnv, ChainSpec, Key};

use super::Host;
use super::job::Job;
use super::view::View;
use crate::cost::{Function, Tier};
use crate::planted::{self, Bug};
use crate::warm::{Budget, Pack, Surroundings, Warmth, is_code};

const FUNCTIONS: usize = 4096;
const FALLS_MAX: u8 = 16;
const TRIED_ONE_IN: u8 = 64;

/// By a hash of the function: how many more of its last rehearsals fell than stood.
#[derive(Clone)]
pub struct Falls(Arc<[AtomicU8]>);

impl Default for Falls {
    fn default() -> Self {
        Self((0..FUNCTIONS).map(|_| AtomicU8::new(0)).collect())
    }
}

impl Falls {
    fn of(&self, function: Function) -> &AtomicU8 {
        &self.0[function.0 as usize % FUNCTIONS]
    }

    fn note(&self, function: Function, has_stood: bool) {
        let falls = self.of(function).load(Relaxed);
        let next = if has_stood { falls.saturating_sub(1) } else { FALLS_MAX.min(falls + 1) };
        if next != falls {
            self.of(function).store(next, Relaxed);
        }
    }
}

/// A rehearsal on a job's pack.
pub(super) struct Ahead {
    pub rehearsal: Rehearsal,
    function: Function,
    /// Its values are as new as this block, or newer.
    seen_at: u64,
}

/// A preparer's part.
pub(super) struct Forerunner<B> {
    pub rehearser: Rehearser,
    state: State<B>,
    falls: Falls,
}

impl<B: Backing> Forerunner<B> {
    pub fn new(spec: &ChainSpec, state: State<B>, falls: Falls) -> Self {
        Self { rehearser: Rehearser::new(spec), state, falls }
    }

    pub fn run(&mut self, job: &Job, surroundings: &impl Surroundings) -> Option<Box<Ahead>> {
        let (Some(Pack::Values(values)), Warmth::Whole | Warmth::Hinted, Tier::Ordinary) =
            (&job.pack, job.warmth, job.tier)
        else {
            return None;
        };
        let function = Function::of(&job.transaction);
        let is_likely = self.falls.of(function).load(Relaxed) < FALLS_MAX / 2;
        if !is_likely && !job.transaction.hash[1].is_multiple_of(TRIED_ONE_IN) {
            return None;
        }
        let mut budget = Budget::new(job.tier.time());
        let rehearsal = self.rehearser.rehearse_within(
            &mut || Some(budget.left(surroundings.cpu_time())),
            &mut |key: &Key| match is_code(key) {
                true => self.state.resident(key, Use::Real),
                false => values.get(key).cloned(),
            },
            surroundings.env().timestamp,
            &job.transaction,
            job.sender,
        );
        if rehearsal.is_none() {
            self.falls.note(function, false);
        }
        Some(Box::new(Ahead { rehearsal: rehearsal?, function, seen_at: job.label.seen_at }))
    }
}

impl Ahead {
    /// The job's result at its turn, if the rehearsal shows it. It leaves `view` with no trace otherwise.
    pub fn confirm(
        &mut self,
        view: &mut View<impl Host>,
        env: &BlockEnv,
        falls: &Falls,
    ) -> Option<Executed> {
        let knows_all_writes = view.is_fresh && self.seen_at >= view.pending.fresh_from();
        if !knows_all_writes && !planted::has(Bug::TrustOldPacks) {
            return None;
        }
        let executed = self.rehearsal.confirm(view, env).filter(|_| view.trace.is_real());
        falls.note(self.function, executed.is_some());
        view.trace.clear();
        view.trace.packed_reads = self.rehearsal.reads().len() as u32;
        executed
    }
}

//! Runs an ordinary call that has no program on its preparer, so that its turn costs only a check.
//!
//! That is in vain if a value that it read is written first. So it is done for the functions whose
//! rehearsals have mostly stood, and for a few calls of the others, in case that changes.

use std::mem::take;

use forewarn_evm::Rehearser;
use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_state::{Backing, State, Use};
use forewarn_types::{BlockEnv, ChainSpec, Key};
use forewarn_warm::{Budget, Falls, Surroundings, Warmth, is_code};

use crate::forecast::{Ahead, Forecast};
use crate::job::Job;

const TRIED_ONE_IN: u8 = 64;
/// A rehearsal may take this, and so many times its pack. Thousands are made before any is counted
/// against the leader's memory, and a short call can log a megabyte.
const BYTES_FREE: usize = 16 << 10;
const BYTES_PER_PACK: usize = 3;

/// A preparer's part.
pub(crate) struct Forerunner<B> {
    pub rehearser: Rehearser,
    state: State<B>,
    falls: Falls,
}

impl<B: Backing> Forerunner<B> {
    pub fn new(spec: &ChainSpec, state: State<B>, falls: Falls) -> Self {
        Self { rehearser: Rehearser::new(spec), state, falls }
    }

    /// Adds a rehearsal to a job's forecast, if that is worth it.
    pub fn run(&mut self, job: &mut Job, surroundings: &impl Surroundings) {
        if let Some(ahead) = self.rehearse(job, surroundings)
            && let Forecast::Values(values) = &mut job.forecast
        {
            job.forecast = Forecast::Ahead(take(values), ahead);
        }
    }

    fn rehearse(&mut self, job: &Job, surroundings: &impl Surroundings) -> Option<Box<Ahead>> {
        let (Forecast::Values(values), Warmth::Whole | Warmth::Hinted, Tier::Ordinary) =
            (&job.forecast, job.warmth, job.tier)
        else {
            return None;
        };
        let function = Function::of(&job.transaction);
        if !self.falls.is_likely(function) && !job.transaction.hash[1].is_multiple_of(TRIED_ONE_IN)
        {
            return None;
        }
        let mut budget = Budget::new(job.tier.time());
        let BlockEnv { timestamp, rules, .. } = surroundings.env();
        let rehearsal = self.rehearser.under(rules).rehearse_within(
            &mut || Some(budget.left(surroundings.cpu_time())),
            &mut |key: &Key| match is_code(key) {
                true => self.state.resident(key, Use::Real),
                false => values.get(key).cloned(),
            },
            timestamp,
            &job.transaction,
            job.sender,
        );
        let bytes_max = BYTES_FREE + BYTES_PER_PACK * job.pack_bytes();
        let Some(rehearsal) = rehearsal.filter(|it| it.bytes() <= bytes_max) else {
            self.falls.note(function, false);
            return None;
        };
        let cost = (job.warmth == Warmth::Hinted).then(|| {
            Cost::measured(
                &job.transaction,
                rehearsal.reads().len(),
                rehearsal.output_bytes(),
                job.set_up,
            )
            .and_elsewhere(budget.spent(surroundings.cpu_time()))
        });
        Some(Box::new(Ahead { rehearsal, function, seen_at: job.label.seen_at, cost }))
    }
}

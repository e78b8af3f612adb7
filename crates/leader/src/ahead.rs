//! Runs an ordinary call that has no program on its preparer, so that its turn costs only a check.
//!
//! That is in vain if a value that it read is written first. So it is done for the functions whose
//! rehearsals have mostly stood, and for a few calls of the others, in case that changes.

use forewarn_evm::{Executed, Rehearsal, Rehearser};
use forewarn_protocol::GAS_PER_KEY;
use forewarn_protocol::cost::{Cost, Costs, Function, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_state::{Backing, State, Use};
use forewarn_types::{BlockEnv, ChainSpec, Key};
use forewarn_warm::{Budget, Falls, Pack, Surroundings, Warmth, is_code};

use super::Host;
use super::job::Job;
use super::view::{UNTOLD_READS_MAX, View};

const TRIED_ONE_IN: u8 = 64;
/// A rehearsal may take this, and so many times its pack. Thousands are made before any is counted
/// against the leader's memory, and a short call can log a megabyte.
const BYTES_FREE: usize = 16 << 10;
const BYTES_PER_PACK: usize = 3;

/// A rehearsal on a job's pack.
pub(crate) struct Ahead {
    pub rehearsal: Rehearsal,
    function: Function,
    /// Its values are as new as this block, or newer.
    seen_at: u64,
    /// What it cost, if no scout has measured that.
    cost: Option<Cost>,
}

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

    pub fn run(&mut self, job: &Job, surroundings: &impl Surroundings) -> Option<Box<Ahead>> {
        let (Some(Pack::Values(values)), Warmth::Whole | Warmth::Hinted, Tier::Ordinary) =
            (&job.pack, job.warmth, job.tier)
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

impl Ahead {
    /// The job's result at its turn, if the rehearsal shows it. It leaves `view` with no trace otherwise.
    pub fn confirm(
        &mut self,
        view: &mut View<impl Host>,
        env: &BlockEnv,
        (falls, costs): (&Falls, &Costs),
    ) -> Option<Executed> {
        let knows_all_writes = view.is_fresh && self.seen_at >= view.pending.fresh_from();
        if !knows_all_writes && !planted::has(Bug::TrustOldPacks) {
            return None;
        }
        let executed = self.rehearsal.confirm(view, env).filter(|_| view.trace.is_real());
        falls.note(self.function, executed.is_some());
        view.trace.clear();
        let executed = executed?;
        self.cost.into_iter().for_each(|cost| costs.learn(self.function, cost));
        // Plain revm recalls no digest. So the hint's count as used, as far as the call computed as much.
        let gas = u64::from(view.digests.gas()).min(self.rehearsal.precompile_gas) as u32;
        view.trace.packed_reads = self.rehearsal.reads().len() as u32 + gas / GAS_PER_KEY;
        let later = self.rehearsal.reads().iter().skip(UNTOLD_READS_MAX as usize);
        view.trace.later_keys.extend(later.map(|(key, _)| *key));
        Some(executed)
    }
}

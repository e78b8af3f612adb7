//! The one step by which a job's [`Forecast`] becomes its result, on the values as they are at its turn.

use forewarn_evm::{Conclusion, Executed, Rehearsal, Run, Runner, StateView};
use forewarn_protocol::GAS_PER_KEY;
use forewarn_protocol::cost::Costs;
use forewarn_protocol::planted::{self, Bug};
use forewarn_types::{BlockEnv, Key, Transaction, Value};
use forewarn_warm::{Falls, Lessons};

use super::attempt::Attempt;
use super::view::{UNTOLD_READS_MAX, View};
use crate::ExecutorHost;
use crate::forecast::{Ahead, Forecast};
use crate::job::Slow;
use crate::tallies::Means;

pub(super) enum Confirmed {
    /// It stands, or shows why the job cannot run yet.
    Ended(Attempt),
    /// There is none, or it no longer holds, so revm must run the job.
    Fallen,
    /// The same, because its program lacks the path that it now takes.
    LeftProgram,
}

pub(super) struct Confirmer {
    pub runner: Runner,
    pub costs: Costs,
    falls: Falls,
    /// The results that it has taken from preparers.
    pub run_ahead: u64,
}

impl Confirmer {
    pub fn new(Lessons { programs, costs, falls, .. }: &Lessons) -> Self {
        Self {
            runner: Runner::new(programs),
            costs: costs.clone(),
            falls: falls.clone(),
            run_ahead: 0,
        }
    }

    /// `is_warm` if the pack is whole and fresh.
    #[inline]
    pub fn confirm(
        &mut self,
        (forecast, slow): (&mut Forecast, &mut Option<Box<Slow>>),
        view: &mut View<impl ExecutorHost>,
        (env, transaction): (&BlockEnv, &Transaction),
        is_warm: bool,
    ) -> Confirmed {
        let (executed, means) = match forecast {
            Forecast::Dropped | Forecast::Values(_) => return Confirmed::Fallen,
            Forecast::Run(run) => return self.conclude(run, view, (env, transaction), is_warm),
            Forecast::Ahead(_, ahead) => {
                let may_stand = self.runner.may_cut_short(env, transaction);
                (may_stand.then(|| self.confirm_ahead(ahead, view, env)).flatten(), Means::Preparer)
            }
            Forecast::Slow(rehearsal) => {
                note_changes(rehearsal, slow.get_or_insert_default(), view);
                if !view.trace.is_real() {
                    return Confirmed::Ended(Attempt::Stalled(Vec::new(), false));
                }
                (rehearsal.confirm(view, env).filter(|_| view.trace.is_real()), Means::Rehearsal)
            }
        };
        forecast.drop_rehearsal();
        executed.map_or(Confirmed::Fallen, |it| Confirmed::Ended(Attempt::Done(it, means)))
    }

    #[inline]
    fn conclude(
        &mut self,
        run: &mut Run,
        view: &mut View<impl ExecutorHost>,
        (env, transaction): (&BlockEnv, &Transaction),
        is_warm: bool,
    ) -> Confirmed {
        Confirmed::Ended(match self.runner.conclude(run, view, env, transaction) {
            Conclusion::Exact(executed) if view.trace.is_real() => {
                Attempt::Done(executed, Means::Program)
            }
            _ if !is_warm && !view.trace.misses.is_empty() => Attempt::Cold,
            Conclusion::Exact(Executed { mut writes, .. }) => {
                writes.retain(|write| run.picks_keys(&write.key));
                Attempt::Stalled(writes.into_iter().map(|it| (it.key, it.new)).collect(), true)
            }
            Conclusion::Blocked(writes) if !view.trace.is_real() => Attempt::Stalled(writes, true),
            Conclusion::Blocked(_) | Conclusion::Left => return Confirmed::LeftProgram,
        })
    }

    /// If the rehearsal falls, it leaves `view` with no trace.
    fn confirm_ahead(
        &mut self,
        Ahead { rehearsal, function, seen_at, cost }: &mut Ahead,
        view: &mut View<impl ExecutorHost>,
        env: &BlockEnv,
    ) -> Option<Executed> {
        let knows_all_writes = view.is_fresh && *seen_at >= view.pending.fresh_from();
        if !knows_all_writes && !planted::has(Bug::TrustOldPacks) {
            return None;
        }
        let executed = rehearsal.confirm(view, env).filter(|_| view.trace.is_real());
        self.falls.note(*function, executed.is_some());
        view.trace.clear();
        let executed = executed?;
        cost.iter().for_each(|cost| self.costs.learn(*function, *cost));
        // Plain revm recalls no digest. So the hint's count as used, as far as the call computed as much.
        let gas = u64::from(view.digests.gas()).min(rehearsal.precompile_gas) as u32;
        view.trace.packed_reads = rehearsal.reads().len() as u32 + gas / GAS_PER_KEY;
        let later = rehearsal.reads().iter().skip(UNTOLD_READS_MAX as usize);
        view.trace.later_keys.extend(later.map(|(key, _)| *key));
        self.run_ahead += 1;
        Some(executed)
    }
}

/// Keeps, for the next rehearsal, the values that have changed since this one.
fn note_changes(rehearsal: &Rehearsal, slow: &mut Slow, view: &mut View<impl ExecutorHost>) {
    // Its reads are from before its start, and some are uncommitted, so all are checked.
    view.is_fresh = false;
    let changed = |(key, seen): &(Key, Value)| Some((*key, view.changed(key, seen).ok()??));
    slow.known.extend(rehearsal.reads().iter().filter_map(changed));
}

//! One run of a job for the open block. Only an attempt that saw nothing but real values has a result.

use alloy_primitives::KECCAK256_EMPTY;
use forewarn_evm::{Checks, Executed, Failure, StateView, check_funds};
use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_types::{Key, Refusal, Right, SystemCall, Value, Warming};
use forewarn_warm::{Budget, Warmth, is_code};

use super::Executor;
use super::confirm::Confirmed;
use super::stuck::{STUCK_MAX, Terms};
use super::view::{OnMiss, View};
use crate::ExecutorHost;
use crate::exchange::NONCES_MAX;
use crate::forecast::Forecast;
use crate::job::{HOLD_UP_MAX, Job};
use crate::tallies::Means;

/// A job that has founded this many lanes may be undone by those that pass them, so none may.
const FOUNDED_PASSED_MAX: u8 = 4;

pub(super) enum Attempt {
    Done(Executed, Means),
    /// With every value that it read. Even a refusal for lateness says that the nonce is unused.
    Refused(Refusal, Vec<(Key, Value)>),
    /// Its sender's next nonce is this, and it must wait: for that, or behind a rival.
    Early(u64),
    /// Its values must be read again, all together.
    Cold,
    /// It met a cold key or a plan, and expects to write these to keys that may pick keys, or that do.
    Stalled(Vec<(Key, Value)>, bool),
    OutOfTime,
}

impl Executor {
    /// Runs a job for the open block, and changes no state.
    pub(super) fn attempt(
        &mut self,
        job: &mut Job,
        terms: Terms,
        heeds_plans: bool,
        host: &mut impl ExecutorHost,
    ) -> Attempt {
        let env = self.pending.env(self.unix_ms);
        let (transaction, sender) = (&*job.transaction, job.sender);
        let is_stuck = terms != Terms::Usual;
        let blocks = is_stuck || self.options.warming == Warming::Off;
        let step_max = if self.has_payments() { Tier::Large.time() } else { STUCK_MAX };
        let trace = &mut self.trace;
        trace.clear();
        let is_fresh =
            job.label.seen_at >= self.pending.fresh_from() || planted::has(Bug::TrustOldPacks);
        let mut view = View {
            lanes: None,
            pending: &self.pending,
            is_fresh,
            pack: None,
            digests: &mut job.digests,
            host,
            on_miss: if blocks { OnMiss::Block } else { OnMiss::Stop },
            budget: Budget::new(match terms {
                Terms::Usual => job.tier.time(),
                Terms::HoldUp => HOLD_UP_MAX,
                Terms::Lull => STUCK_MAX,
            }),
            yields: (terms == Terms::Lull).then_some(step_max),
            is_stuck,
            has_cold_code: !job.set_up.is_zero(),
            trace,
        };
        // The nonce comes before every other check: a transaction that was already applied must be
        // recognised as such, whatever its sender can afford by now.
        let Ok(account) = view.get_with(Some(&job.forecast), &Key::Account(sender)) else {
            return if view.trace.is_real() {
                Attempt::OutOfTime
            } else {
                Attempt::Stalled(Vec::new(), false)
            };
        };
        let (nonce, expected) = (transaction.nonce(), account.account().nonce);
        let refused = |refusal, more: Option<(Key, Value)>| {
            let reads = [(Key::Account(sender), account.clone())].into_iter().chain(more);
            Attempt::Refused(refusal, reads.collect())
        };
        if nonce < expected {
            return refused(Refusal::NonceTooLow { sender, nonce, expected }, None);
        } else if let Err(refusal) = transaction.check_deadline(self.pending.time_ms())
            && !planted::has(Bug::IgnoreDeadlines)
        {
            return refused(refusal, None);
        } else if nonce > expected
            && (nonce - expected >= NONCES_MAX || job.label.overdue_for == Some(expected))
        {
            return refused(Refusal::NonceTooHigh { sender, nonce, expected }, None);
        } else if nonce > expected || job.follows_rival {
            return Attempt::Early(expected);
        } else if transaction.is_system(&env) && !view.host.is_ordered(transaction) {
            return refused(SystemCall::refusal(), None);
        }
        // Warming leaves them out if the sender could not pay, since they can take milliseconds.
        if transaction.unrecovered_authorities() > 0 {
            let funds = check_funds(transaction, sender, account.account().balance);
            return funds.map_or_else(|why| refused(why, None), |()| Attempt::Cold);
        }
        let is_slow = job.tier == Tier::Slow;
        if job.forecast.is_dropped() && !is_slow {
            return Attempt::Cold;
        }
        let is_warm = is_fresh && job.warmth == Warmth::Whole;
        view.lanes = heeds_plans.then_some(&self.lanes);
        let confirmed = self.confirmer.confirm(
            (&mut job.forecast, &mut job.slow),
            &mut view,
            (&env, transaction),
            is_warm,
        );
        let has_left_program = match confirmed {
            Confirmed::Ended(attempt) => return attempt,
            Confirmed::Fallen => false,
            Confirmed::LeftProgram => true,
        };

        view.pack = Some(&job.forecast);
        if is_warm && !blocks && !is_slow {
            view.on_miss = OnMiss::Guess;
        }
        (view.trace.packed_reads, view.trace.stray_reads) = (0, 0);
        let start = view.host.now();
        let machine = self.confirmer.runner.trusted(&mut self.machine, &env, transaction);
        let result = machine.execute(&mut view, &env, transaction, sender, Checks::All);
        let took = view.host.now() - start;
        // It stops short of its time rather than begin a long precompile.
        let is_stopped = result == Err(Failure::Unavailable) && !view.trace.has_failed;
        if let Some(slow) = job.slow.as_mut().filter(|_| is_stuck && is_stopped) {
            slow.took = slow.took.max(if terms == Terms::HoldUp { HOLD_UP_MAX } else { took });
        } else if let Ok(executed) = &result
            && view.trace.is_real()
            && !blocks
        {
            let keys = (view.trace.packed_reads + view.trace.stray_reads) as usize;
            let cost =
                Cost::measured(transaction, keys, executed.output_bytes(), took + job.set_up);
            self.confirmer.costs.learn(Function::of(transaction), cost);
        }
        match result {
            Ok(executed) if view.trace.is_real() => {
                if has_left_program && self.confirmer.runner.wants(transaction) {
                    (view.budget, view.on_miss) = (Budget::new(Tier::Large.time()), OnMiss::Stop);
                    self.confirmer.runner.learn(&mut view, &env, transaction, sender);
                }
                Attempt::Done(executed, Means::Revm)
            }
            Err(Failure::Refused(refusal)) if view.trace.is_real() => {
                // revm has read the sender's code, which says whether it is a wallet.
                let hash = account.account().code_hash;
                let key = (hash != KECCAK256_EMPTY).then_some(Key::Code(hash));
                match key.map(|key| view.get(&key).map(|code| (key, code))).transpose() {
                    Ok(code) if view.trace.is_real() => refused(refusal, code),
                    _ => Attempt::Cold,
                }
            }
            Err(Failure::Unlisted(refusal, rights)) if view.trace.is_real() => {
                refused(refusal, Some((Right::key(sender), Value::slot(rights))))
            }
            // Or a read or a block's hash failed, as happens when leadership ends.
            _ if is_slow || view.trace.is_out_of_time || view.trace.is_real() => {
                if is_slow {
                    let slow = job.slow.get_or_insert_default();
                    slow.known.insert(Key::Account(sender), account);
                }
                Attempt::OutOfTime
            }
            _ if !is_warm && !view.trace.misses.is_empty() => Attempt::Cold,
            // Nothing that picks its keys has changed: the state has let go of its code. A run that
            // reached its end only asked whether the code that it makes is new.
            Err(_)
                if matches!(job.forecast, Forecast::Values(_))
                    && view.trace.stray_reads == 0
                    && view.trace.misses.iter().any(is_code) =>
            {
                Attempt::Cold
            }
            result => {
                // Every transaction pays the coinbase, and planning that would put all in one lane.
                let is_planned = |key: &Key| ![self.coinbase, Key::Account(sender)].contains(key);
                let writes = result.map(|executed| executed.writes).unwrap_or_default();
                let writes = writes.into_iter().filter(|write| is_planned(&write.key));
                let writes = writes.map(|write| (write.key, write.new)).collect();
                Attempt::Stalled(writes, job.founded >= FOUNDED_PASSED_MAX)
            }
        }
    }
}

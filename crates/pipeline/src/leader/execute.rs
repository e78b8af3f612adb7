//! A job's turn. Only an attempt that saw nothing but real values has a result.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::time::Duration;

use forewarn_block::Included;
use forewarn_evm::{Checks, Conclusion, Executed, Failure, StateView};
use forewarn_types::{Key, Refusal, Transaction, Value, Warming, prefetch};
use metrics::{Counter, counter};

use super::admission::Cause;
use super::intake::SLOW_QUEUED_MAX;
use super::job::Job;
use super::lanes::Retrial;
use super::view::{OnMiss, Trace, View};
use super::{Host, Leader, Stage};
use crate::planted::{self, Bug};
use crate::warm::{Budget, Pack, Tier, Warmth};

/// Attempts between looks at the leader's inputs and its open block.
const TURN_STEPS: usize = 64;
/// After a costly job, ordinary ones get as long, at about this much each.
const ORDINARY_STEP: Duration = Duration::from_micros(3);
/// A payment needs this thread four or five times, and would wait for a long job at each. So one that
/// took longer than this is followed by a rest from costly jobs, of so many times the excess.
const COSTLY_BRIEF: Duration = Duration::from_millis(4);
const REST_FACTOR: u32 = 6;
/// Times that a job may be sent from one lane to another, before it ignores their plans.
const BOUNCES_MAX: u8 = 4;
/// A contract that really is serial sheds its own newcomers, instead of everyone's.
const SERIAL_DELAY_MAX: Duration = Duration::from_millis(250);
const LANE_JOBS_MAX: usize = 16_384;
/// Rehearsals of one slow job.
const REHEARSALS_MAX: u8 = 3;
/// A slow job whose rehearsals have all fallen runs on the executor, while nothing else is there. It
/// waits this long for a lull that is long enough. Its block's time is that of its start, which
/// limits the run too.
const LULL_WAIT_MAX: Duration = Duration::from_secs(4);
/// A precompile cannot make way for a payment. So a long one is begun only after this much quiet.
const QUIET_FOR: Duration = Duration::from_secs(1);

/// Warm jobs, and what the executor keeps between attempts.
pub(super) struct Ready {
    ordinary: VecDeque<Box<Job>>,
    costly: VecDeque<Box<Job>>,
    awaiting_lull: VecDeque<Box<Job>>,
    /// The ordinary jobs that go before the next costly one, and before the next retrial.
    owed: [usize; 2],
    costly_from: Duration,
    retrial: Option<Retrial>,
    trace: Trace,
    /// Results by a program, by revm and by a rehearsal.
    executions: [Counter; 3],
    misses: Counter,
}

impl Default for Ready {
    fn default() -> Self {
        let by = |means| counter!("forewarn_executions_total", "by" => means);
        Self {
            ordinary: VecDeque::new(),
            costly: VecDeque::new(),
            awaiting_lull: VecDeque::new(),
            owed: [0; 2],
            costly_from: Duration::ZERO,
            retrial: None,
            trace: Trace::default(),
            executions: ["program", "revm", "rehearsal"].map(by),
            misses: counter!("forewarn_unhinted_misses_total"),
        }
    }
}

impl Ready {
    fn queue_of(&mut self, job: &Job) -> &mut VecDeque<Box<Job>> {
        if job.is_costly() { &mut self.costly } else { &mut self.ordinary }
    }

    pub fn push(&mut self, job: Box<Job>) {
        self.queue_of(&job).push_back(job);
    }

    /// For a job that has had its wait. At the back, a run of nonces would wait once for each.
    fn push_front(&mut self, job: Box<Job>) {
        self.queue_of(&job).push_front(job);
    }

    fn is_owed(&self, kind: usize) -> bool {
        self.owed[kind] > 0 && !self.ordinary.is_empty()
    }

    fn pop_ordinary(&mut self) -> Option<Box<Job>> {
        self.owed = self.owed.map(|owed| owed.saturating_sub(1));
        let job = self.ordinary.pop_front()?;
        self.ordinary.front().into_iter().for_each(|next| next.prefetch());
        self.ordinary.get(1).into_iter().for_each(|after| prefetch(&**after));
        Some(job)
    }
}

enum Attempt {
    /// With the index of its means in [`Ready::executions`].
    Done(Executed, usize),
    Refused(Refusal),
    /// Its values must be read again, all together.
    Cold,
    /// It met a cold key or a plan, and expects to write these to keys that pick keys.
    Stalled(Vec<(Key, Value)>),
    OutOfTime,
}

impl Leader {
    /// Returns whether there was anything to do.
    pub(super) fn execute(&mut self, host: &mut impl Host) -> bool {
        for step in 0..TURN_STEPS {
            self.ready.retrial.take_if(|retrial| retrial.jobs.is_empty());
            if self.ready.retrial.is_none() && !self.ready.is_owed(1) {
                self.ready.retrial = self.lanes.take_due();
                let jobs = self.ready.retrial.as_ref().map_or(0, |retrial| retrial.jobs.len());
                self.ready.owed[1] = jobs.min(TURN_STEPS).div_ceil(4);
            }
            // No other job runs in the middle of a retrial, when the plan is only half made.
            let retried = self.ready.retrial.as_mut().and_then(|retrial| retrial.jobs.pop_front());
            let job = retried.or_else(|| {
                let is_resting = self.now < self.ready.costly_from && self.has_payments();
                let costly =
                    (!self.ready.is_owed(0) && !is_resting).then(|| self.ready.costly.pop_front());
                costly.flatten().or_else(|| self.ready.pop_ordinary())
            });
            let Some(job) = job else { return step > 0 || self.use_lull(host) };
            if !job.is_costly() {
                self.take_turn(job, false, host);
                continue;
            }
            let start = host.now();
            self.take_turn(job, false, host);
            self.now = host.now();
            let took = self.now - start;
            self.ready.owed[0] = took.div_duration_f32(ORDINARY_STEP) as usize;
            self.ready.costly_from = self.now + REST_FACTOR * took.saturating_sub(COSTLY_BRIEF);
            break;
        }
        true
    }

    /// One of [`Host::fetch`]'s reads has ended. If it failed, the job that missed it misses again.
    pub fn loaded(&mut self, key: &Key, value: Option<Value>, seen_at: u64) {
        value.into_iter().for_each(|value| self.pending.remember(key, value, seen_at));
        self.lanes.loaded(key);
    }

    fn take_turn(&mut self, mut job: Box<Job>, is_alone: bool, host: &mut impl Host) {
        self.intake.leave_window(&mut job.label);
        if !self.origins.is_live(job.label.node, job.label.epoch) {
            return self.finish(&mut job, false);
        }
        if !self.pending.has_room(&job.transaction) {
            self.cut(host);
        }
        match self.attempt(&mut job, is_alone, host) {
            Attempt::Done(executed, means) => {
                self.ready.executions[means].increment(1);
                self.include(job, executed);
            }
            Attempt::Refused(Refusal::NonceTooHigh { expected, .. })
                if job.overdue_for != Some(expected) =>
            {
                self.holds.insert(job, expected, self.now)
            }
            Attempt::Refused(refusal) => {
                self.refuse(&job.label, refusal);
                self.conclude(&mut job);
            }
            Attempt::Cold => self.cool(job),
            Attempt::Stalled(writes) => self.stall(job, writes, host),
            Attempt::OutOfTime => self.run_out(job),
        }
    }

    fn has_payments(&self) -> bool {
        self.intake.ordinary_at.is_some_and(|at| self.now < at + QUIET_FOR)
    }

    /// Runs a job that waits for a lull, if nothing else is under way. Returns whether it did.
    fn use_lull(&mut self, host: &mut impl Host) -> bool {
        if self.ready.awaiting_lull.is_empty()
            || self.is_busy()
            || !self.unapplied.is_empty()
            || self.confirming.is_some()
            || host.has_arrivals()
        {
            return false;
        }
        let job = self.ready.awaiting_lull.pop_front().expect("it is not empty");
        self.take_turn(job, true, host);
        self.now = host.now();
        true
    }

    /// Refuses the jobs that have waited too long for a lull.
    pub(super) fn give_up_lulls(&mut self) {
        let now = self.now;
        let is_late = |job: &mut Box<Job>| now > job.label.since + LULL_WAIT_MAX;
        while let Some(job) = self.ready.awaiting_lull.pop_front_if(is_late) {
            self.shed(job, Cause::Slow);
        }
    }

    /// Runs a job for the open block, and changes no state.
    fn attempt(&mut self, job: &mut Job, is_alone: bool, host: &mut impl Host) -> Attempt {
        if let Some(Pack::Run(run)) = &job.pack {
            run.reads().iter().for_each(|(key, _)| self.pending.prefetch(key));
        }
        let env = self.pending.env(self.unix_ms);
        let (transaction, sender) = (&*job.transaction, job.sender);
        let blocks = is_alone || self.options.warming == Warming::Off;
        let is_quiet = !self.has_payments();
        let trace = &mut self.ready.trace;
        trace.misses.clear();
        (trace.lane, trace.packed_reads, trace.is_out_of_time) = (None, 0, false);
        let is_fresh =
            job.label.seen_at >= self.pending.fresh_from() || planted::has(Bug::TrustOldPacks);
        let mut view = View {
            lanes: None,
            pending: &self.pending,
            is_fresh,
            pack: None,
            host,
            on_miss: if blocks { OnMiss::Block } else { OnMiss::Stop },
            budget: if is_alone { Budget::new(LULL_WAIT_MAX) } else { job.tier.budget() },
            yields: is_alone.then_some(if is_quiet { LULL_WAIT_MAX } else { Tier::Large.time() }),
            trace,
        };
        // The nonce comes before every other check: a transaction that was already applied must be
        // recognised as such, whatever its sender can afford by now.
        let Ok(account) = view.get_with(job.pack.as_ref(), &Key::Account(sender)) else {
            return if view.trace.is_real() {
                Attempt::OutOfTime
            } else {
                Attempt::Stalled(Vec::new())
            };
        };
        let (nonce, expected) = (transaction.nonce(), account.account().nonce);
        if nonce < expected {
            return Attempt::Refused(Refusal::NonceTooLow { sender, nonce, expected });
        } else if nonce > expected {
            return Attempt::Refused(Refusal::NonceTooHigh { sender, nonce, expected });
        }
        let is_slow = job.tier == Tier::Slow;
        if job.pack.is_none() && !is_slow {
            return Attempt::Cold;
        }
        let is_warm = is_fresh && job.warmth == Warmth::Whole;
        view.lanes = (job.bounces < BOUNCES_MAX && !is_slow).then_some(&self.lanes);
        let mut has_left_program = false;

        if let Some(slow) = &mut job.slow
            && let Some(rehearsal) = &mut slow.rehearsal
        {
            // Its reads are from before its start, and some are uncommitted, so all are checked.
            view.is_fresh = false;
            let changed = |(key, seen): &(Key, Value)| Some((*key, view.changed(key, seen).ok()??));
            slow.known.extend(rehearsal.reads().iter().filter_map(changed));
            if !view.trace.is_real() {
                return Attempt::Stalled(Vec::new());
            }
            let confirmed = rehearsal.confirm(&mut view, &env);
            slow.rehearsal = None;
            if let Some(executed) = confirmed.filter(|_| view.trace.is_real()) {
                return Attempt::Done(executed, 2);
            }
        } else if let Some(Pack::Run(run)) = &mut job.pack {
            match self.runner.conclude(run, &mut view, &env, transaction) {
                Conclusion::Exact(executed) if view.trace.is_real() => {
                    return Attempt::Done(executed, 0);
                }
                _ if !is_warm && !view.trace.misses.is_empty() => return Attempt::Cold,
                Conclusion::Exact(Executed { mut writes, .. }) => {
                    writes.retain(|write| run.picks_keys(&write.key));
                    return Attempt::Stalled(
                        writes.into_iter().map(|it| (it.key, it.new)).collect(),
                    );
                }
                Conclusion::Blocked(writes) if !view.trace.is_real() => {
                    return Attempt::Stalled(writes);
                }
                Conclusion::Blocked(_) | Conclusion::Left => has_left_program = true,
            }
        }

        view.pack = job.pack.as_ref();
        if is_warm && !blocks && !is_slow {
            view.on_miss = OnMiss::Guess;
        }
        view.trace.packed_reads = 0;
        let result = self.machine.execute(&mut view, &env, transaction, sender, Checks::All);
        match result {
            Ok(executed) if view.trace.is_real() => {
                if has_left_program && self.runner.wants(transaction) {
                    (view.budget, view.on_miss) = (Tier::Large.budget(), OnMiss::Stop);
                    self.runner.learn(&mut view, &env, transaction, sender);
                }
                Attempt::Done(executed, 1)
            }
            Err(Failure::Refused(refusal)) if view.trace.is_real() => Attempt::Refused(refusal),
            // Or a read or a block's hash failed, as happens when leadership ends.
            _ if is_slow || view.trace.is_out_of_time || view.trace.is_real() => {
                if is_slow {
                    let slow = job.slow.get_or_insert_default();
                    slow.known.insert(Key::Account(sender), account);
                }
                Attempt::OutOfTime
            }
            _ if !is_warm && !view.trace.misses.is_empty() => Attempt::Cold,
            result => {
                // Every transaction pays the coinbase, and planning that would put all in one lane.
                let is_planned = |key: &Key| ![self.coinbase, Key::Account(sender)].contains(key);
                let writes = result.map(|executed| executed.writes).unwrap_or_default();
                let writes = writes.into_iter().filter(|write| is_planned(&write.key));
                Attempt::Stalled(writes.map(|write| (write.key, write.new)).collect())
            }
        }
    }

    fn include(&mut self, mut job: Box<Job>, executed: Executed) {
        let Transaction { raw, hash, envelope, .. } = &*job.transaction;
        let mut release = |sender, nonce| {
            self.holds.release(sender, nonce, self.now, |job| self.ready.push_front(job));
        };
        release(&job.sender, job.transaction.nonce() + 1);
        // An EIP-7702 authorisation moves a nonce too, the sender's own included.
        if envelope.is_eip7702() {
            for write in &executed.writes {
                if let Key::Account(address) = &write.key {
                    release(address, write.new.account().nonce);
                }
            }
        }
        let (raw, hash, outcome) = (raw.clone(), *hash, executed.outcome);
        self.pending.push(Included { raw, hash, sender: job.sender, outcome }, executed.writes);
        self.end_stage(&mut job.label, Stage::Ready);
        self.conclude(&mut job);
        self.spent.push(job);
    }

    /// Ends a job that has a verdict.
    fn conclude(&mut self, job: &mut Job) {
        self.settle_hint(job);
        self.ready.retrial.iter_mut().for_each(|retrial| retrial.finished += 1);
        self.finish(job, true);
    }

    fn settle_hint(&mut self, job: &mut Job) {
        if job.hinted > 0 {
            let used = self.ready.trace.packed_reads;
            self.origins.get(job.label.node).settle(take(&mut job.hinted), used);
        }
    }

    /// Warms a job again, and with it the sender's next ones that would be as cold.
    fn cool(&mut self, mut job: Box<Job>) {
        self.ready.misses.increment(1);
        self.settle_hint(&mut job);
        let successors = self.holds.take_cold(&job.sender, self.pending.fresh_from());
        job.stalls += 1;
        if job.stalls > job.tier.passes_max() {
            self.run_out(job)
        } else {
            self.warm_again(job)
        }
        successors.into_iter().for_each(|job| self.warm_again(job));
    }

    fn run_out(&mut self, mut job: Box<Job>) {
        self.settle_hint(&mut job);
        let Some(slow) = job.slow.as_mut().filter(|it| it.rehearsals >= REHEARSALS_MAX) else {
            return self.move_up(job);
        };
        // It is back from a lull that ended, and keeps its turn.
        if replace(&mut slow.awaits_lull, true) {
            self.ready.awaiting_lull.push_front(job);
        } else if self.ready.awaiting_lull.len() >= SLOW_QUEUED_MAX {
            self.shed(job, Cause::Slow);
        } else {
            self.end_stage(&mut job.label, Stage::Ready);
            self.ready.awaiting_lull.push_back(job);
        }
    }

    /// Puts a job behind the lane whose plan it read, or at the front of a new one.
    fn stall(&mut self, mut job: Box<Job>, writes: Vec<(Key, Value)>, host: &mut impl Host) {
        let Ready { trace, retrial, misses, .. } = &mut self.ready;
        misses.increment(1);
        let lane = match trace.lane {
            Some(lane) => {
                job.bounces += u8::from(retrial.as_ref().is_some_and(|it| !it.has_founded(lane)));
                lane
            }
            None if job.stalls >= 2 * job.tier.passes_max() => {
                job.stalls = 0;
                return self.run_out(job);
            }
            None => {
                job.stalls += 1;
                self.lanes.found(retrial.as_mut())
            }
        };
        // What is read for it must still be there at its next turn.
        job.label.pin.get_or_insert_with(|| self.pending.pin());
        if self.lanes.has_room(lane) {
            self.lanes.plan(lane, job, writes, &mut trace.misses, retrial.as_ref());
            return host.fetch(&trace.misses, self.pending.applied_through());
        }
        let serial_since = self.lanes.serial_since(lane);
        let is_stuck = serial_since.is_some_and(|since| self.now > since + SERIAL_DELAY_MAX);
        if retrial.is_none() && (is_stuck || self.lanes.len_of(lane) >= LANE_JOBS_MAX) {
            return self.shed(job, Cause::Lane);
        } else if serial_since.is_some() {
            self.admission.set_aside(&mut job.label.admitted);
        }
        self.lanes.queue(lane, job, retrial.as_mut(), self.now);
    }
}

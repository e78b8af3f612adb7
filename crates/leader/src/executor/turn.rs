//! A job's turn, and what becomes of the job.

use std::mem::{replace, take};
use std::time::Duration;

use forewarn_block::Included;
use forewarn_evm::Executed;
use forewarn_protocol::GAS_PER_KEY;
use forewarn_protocol::cost::Tier;
use forewarn_types::{Key, Refusal, Value};
use forewarn_warm::{Warmth, is_code};

use super::Executor;
use super::attempt::Attempt;
use super::stuck::Terms;
use crate::ExecutorHost;
use crate::exchange::{Cause, Report};
use crate::job::Job;
use crate::tallies::Stage;

/// Times that a job may be sent from one lane to another, before it ignores their plans.
const BOUNCES_MAX: u8 = 4;
/// A contract that really is serial sheds its own newcomers, instead of everyone's.
const SERIAL_DELAY_MAX: Duration = Duration::from_millis(250);
const LANE_JOBS_MAX: usize = 16_384;
/// How a step went.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    /// No job was ready.
    Idle,
    Brief,
    /// It may have taken milliseconds, so inputs and the open block are due a look.
    Long,
}

impl Executor {
    /// Gives the next job its turn.
    pub fn step(&mut self, host: &mut impl ExecutorHost) -> Step {
        let has_payments = self.has_payments();
        let Some(job) = self.ready.pop((&mut self.lanes, &self.pending), self.now, has_payments)
        else {
            return Step::Idle;
        };
        self.turn.has_worked = true;
        if !job.is_costly() {
            self.take_turn(job, Terms::Usual, host);
            return Step::Brief;
        }
        let start = host.now();
        self.take_turn(job, Terms::Usual, host);
        self.now = host.now();
        self.ready.note_costly(self.now - start, self.now);
        Step::Long
    }

    /// One of [`ExecutorHost::fetch`]'s reads has ended. If it failed, the job that missed it misses again.
    pub fn loaded(&mut self, key: &Key, value: Option<Value>, seen_at: u64) {
        value.into_iter().for_each(|value| self.pending.remember(key, value, seen_at));
        self.lanes.loaded(key);
    }

    pub(super) fn take_turn(
        &mut self,
        mut job: Box<Job>,
        terms: Terms,
        host: &mut impl ExecutorHost,
    ) {
        if !self.recalled.is_empty() && self.recalled.contains(&job.label.seat) {
            return self.reports.push(Report::Unwanted(job));
        } else if self.barred.iter().any(|(hash, _)| *hash == job.transaction.hash) {
            return self.reports.push(Report::Shed(job, Cause::Barred));
        }
        if !self.pending.has_room(&job.transaction) {
            self.cut(host);
        }
        let heeds_plans = job.bounces < BOUNCES_MAX && job.tier != Tier::Slow;
        if heeds_plans
            && self.ready.retrial.is_none()
            && let Some(lane) = self.lanes.awaiting(&job)
        {
            self.keep(&mut job);
            return self.lanes.join(lane, job);
        }
        let mut attempt = self.attempt(&mut job, terms, heeds_plans, host);
        while job.tier == Tier::Ordinary
            && self.second_tries.repeats(matches!(attempt, Attempt::OutOfTime))
        {
            attempt = self.attempt(&mut job, terms, heeds_plans, host);
        }
        if matches!(attempt, Attempt::Stalled(..)) && self.trace.may_pass_lane() {
            let on_plan = take(&mut self.trace);
            match self.attempt(&mut job, terms, false, host) {
                done @ Attempt::Done(..) => attempt = done,
                _ => self.trace = on_plan,
            }
        }
        match attempt {
            Attempt::Done(executed, means) => {
                self.tallies.executions[means as usize] += 1;
                let later_keys = &self.trace.later_keys;
                if later_keys.len() > job.hinted as usize {
                    host.foretell(&mut job, later_keys);
                }
                self.include(job, executed);
            }
            Attempt::Early(next) => self.reports.push(Report::Early(job, next)),
            Attempt::Refused(refusal, reads) => self.refuse(job, refusal, reads),
            Attempt::Cold => self.cool(job),
            Attempt::Stalled(writes, picks_keys) => self.stall(job, writes, picks_keys, host),
            Attempt::OutOfTime => self.run_out(job),
        }
    }

    fn include(&mut self, mut job: Box<Job>, executed: Executed) {
        let next = job.nonce + 1;
        self.tallies.end_stage(&mut job.label, Stage::Ready, self.now);
        self.conclude(&mut job);
        self.reports.push(Report::Applied(job.label.clone()));
        // An EIP-7702 authorisation moves a nonce too, and so does an account's code that creates a contract.
        for write in &executed.writes {
            if let (Key::Account(address), Value::Account(new)) = (&write.key, &write.new)
                && new.nonce
                    != if *address == job.sender { next } else { write.old.account().nonce }
            {
                self.reports.push(Report::Advanced(*address, new.nonce));
            }
        }
        let included = Included {
            raw: take(&mut job.raw),
            hash: job.transaction.hash,
            sender: job.sender,
            outcome: executed.outcome,
        };
        self.pending.push(included, &job.label, executed.writes);
        self.included_at += self.now;
        self.spent.push(job);
    }

    fn refuse(&mut self, mut job: Box<Job>, refusal: Refusal, reads: Vec<(Key, Value)>) {
        let next = match refusal {
            Refusal::NonceTooLow { expected, .. } | Refusal::NonceTooHigh { expected, .. } => {
                Some(expected)
            }
            _ => None,
        };
        if let Refusal::Expired { deadline_ms } = refusal {
            self.pending.owe_block_after(deadline_ms);
        }
        self.judge(job.label.source, refusal, reads);
        self.conclude(&mut job);
        self.reports.push(Report::Judged(job.label, next));
    }

    /// For a job that has its result or its verdict.
    fn conclude(&mut self, job: &mut Job) {
        self.settle_hint(job);
        self.ready.retrial.iter_mut().for_each(|retrial| retrial.finished += 1);
    }

    fn settle_hint(&mut self, job: &mut Job) {
        if job.hinted > 0 {
            let used = self.trace.packed_reads + job.digests.used_gas() / GAS_PER_KEY;
            let (node, hinted) = (job.label.source.node, take(&mut job.hinted));
            self.reports.push(Report::Used { node, hinted, used });
        }
    }

    fn cool(&mut self, mut job: Box<Job>) {
        self.tallies.misses += 1;
        self.settle_hint(&mut job);
        let lacks_code = job.warmth == Warmth::ColdCode || self.trace.misses.iter().any(is_code);
        self.reports.push(Report::Cold { job, lacks_code, fresh_from: self.pending.fresh_from() });
    }

    fn run_out(&mut self, mut job: Box<Job>) {
        self.settle_hint(&mut job);
        self.reports.push(Report::OutOfTime(job));
    }

    /// For a job that has had a turn, and stays here.
    fn keep(&mut self, job: &mut Job) {
        self.reports
            .extend(job.label.dispatched.take().map(|(share, cost)| Report::Reached(share, cost)));
    }

    /// Puts a job behind the lane whose plan it read, or at the front of a new one.
    fn stall(
        &mut self,
        mut job: Box<Job>,
        writes: Vec<(Key, Value)>,
        picks_keys: bool,
        host: &mut impl ExecutorHost,
    ) {
        self.tallies.misses += 1;
        self.keep(&mut job);
        let (pool, to) = (job.label.pack_pool, job.pack_bytes());
        self.reports.push(Report::Grown { pool, from: replace(&mut job.label.pack_bytes, to), to });
        let (trace, retrial) = (&mut self.trace, &mut self.ready.retrial);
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
                (job.stalls, job.founded) = (job.stalls + 1, job.founded.saturating_add(1));
                self.lanes.found(retrial.as_mut())
            }
        };
        // What is read for it must still be there at its next turn.
        if job.label.pin.is_none() {
            self.reports
                .push(Report::Pinned(*job.label.pin.insert(self.pending.applied_through())));
        }
        if self.lanes.has_room(lane) {
            self.lanes.plan(lane, job, (writes, picks_keys), &mut trace.misses, retrial.as_ref());
            return host.fetch(&trace.misses, self.pending.applied_through());
        }
        let serial_since = self.lanes.serial_since(lane);
        let is_stuck = serial_since.is_some_and(|since| self.now > since + SERIAL_DELAY_MAX);
        if retrial.is_none() && (is_stuck || self.lanes.len_of(lane) >= LANE_JOBS_MAX) {
            return self.reports.push(Report::Shed(job, Cause::Lane));
        } else if serial_since.is_some() {
            self.reports.push(Report::Serial(job.label.seat));
        }
        self.lanes.queue(lane, job, retrial.as_mut(), self.now);
    }
}

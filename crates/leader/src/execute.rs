//! A job's turn. Only an attempt that saw nothing but real values has a result.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use alloy_primitives::KECCAK256_EMPTY;
use forewarn_block::Included;
use forewarn_evm::{Checks, Conclusion, Executed, Failure, StateView, check_funds};
use forewarn_protocol::GAS_PER_KEY;
use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_types::{Key, Refusal, Right, SystemCall, Value, Warming, prefetch};
use forewarn_warm::{Budget, Pack, SecondTries, Warmth, are_many_codes, is_code};

use super::admission::{Cause, Outcome};
use super::job::Job;
use super::lanes::Retrial;
use super::pending::Pending;
use super::slow::{HOLD_UP_MAX, STUCK_MAX, Terms};
use super::view::{OnMiss, Trace, View};
use super::windows::{NONCES_MAX, Windows};
use super::{Host, Leader, Stage};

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
/// A job that has founded this many lanes may be undone by those that pass them, so none may.
const FOUNDED_PASSED_MAX: u8 = 4;
/// A precompile cannot make way for a payment. So a long one is begun only after this much quiet.
const QUIET_FOR: Duration = Duration::from_secs(1);

/// Jobs whose memory is fetched in one go.
const FETCHED_TOGETHER: usize = 16;

/// What a job's turn looks into.
type Tables<'a> = (&'a Windows, &'a Pending);

/// Warm jobs, and what the executor keeps between attempts.
#[derive(Default)]
pub(crate) struct Ready {
    ordinary: Line,
    costly: Line,
    /// The ordinary jobs that go before the next costly one, and before the next retrial.
    owed: [usize; 2],
    costly_from: Duration,
    retrial: Option<Retrial>,
    trace: Trace,
    second_tries: SecondTries,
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
    fn pop(&mut self, tables: Tables) -> Option<Box<Job>> {
        if self.released.is_empty() {
            return take_next(&mut self.warmed, tables);
        }
        self.is_turn_of_released ^= true;
        if self.is_turn_of_released || self.warmed.is_empty() {
            return take_next(&mut self.released, tables);
        }
        take_next(&mut self.warmed, tables)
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

    fn is_owed(&self, kind: usize) -> bool {
        self.owed[kind] > 0 && self.ordinary.warmed.len() + self.ordinary.released.len() > 0
    }

    fn pop_ordinary(&mut self, tables: Tables) -> Option<Box<Job>> {
        self.owed = self.owed.map(|owed| owed.saturating_sub(1));
        self.ordinary.pop(tables)
    }
}

/// Also fetches what the next ones will need. Each step is taken for many jobs, so that its misses overlap.
fn take_next(jobs: &mut VecDeque<Box<Job>>, (windows, pending): Tables) -> Option<Box<Job>> {
    let fetch_rest = |job: &Job| {
        job.prefetch_values();
        pending.prefetch_entries(job);
    };
    if !jobs.front()?.is_near {
        let count =
            jobs.len().min(if jobs[0].tier == Tier::Ordinary { FETCHED_TOGETHER } else { 1 });
        jobs.range(..count).for_each(|job| prefetch::<Job>(job));
        windows.prefetch(jobs.range(..count).map(|job| job.label.seat));
        windows.prefetch_senders(jobs.range(..count).map(|job| &job.sender));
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

enum Attempt {
    /// With the index of its means among the tallies of executions.
    Done(Executed, usize),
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

impl Leader {
    /// Returns whether there was anything to do.
    pub(crate) fn execute(&mut self, host: &mut impl Host) -> bool {
        for step in 0..TURN_STEPS {
            self.ready.retrial.take_if(|retrial| retrial.jobs.is_empty());
            if self.ready.retrial.is_none() && !self.ready.is_owed(1) {
                self.ready.retrial = self.lanes.take_due();
                let jobs = self.ready.retrial.as_ref().map_or(0, |retrial| retrial.jobs.len());
                self.ready.owed[1] = jobs.min(TURN_STEPS).div_ceil(4);
            }
            let is_resting = self.now < self.ready.costly_from && self.has_payments();
            let tables = (&self.windows, &self.pending);
            // No other job runs in the middle of a retrial, when the plan is only half made.
            let retried =
                self.ready.retrial.as_mut().and_then(|it| take_next(&mut it.jobs, tables));
            let job = retried.or_else(|| {
                let costly =
                    (!self.ready.is_owed(0) && !is_resting).then(|| self.ready.costly.pop(tables));
                costly.flatten().or_else(|| self.ready.pop_ordinary(tables))
            });
            let Some(job) = job else { return step > 0 };
            if !job.is_costly() {
                self.take_turn(job, Terms::Usual, host);
                continue;
            }
            let start = host.now();
            self.take_turn(job, Terms::Usual, host);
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

    pub(crate) fn take_turn(&mut self, mut job: Box<Job>, terms: Terms, host: &mut impl Host) {
        self.intake.leave_pool(&mut job.label);
        let seat = job.label.seat;
        if self.windows.place(seat).is_none() {
            return self.free(&mut job);
        } else if self.barred.iter().any(|(hash, _)| *hash == job.transaction.hash) {
            return self.shed(job, Cause::Barred);
        }
        if !self.pending.has_room(&job.transaction) {
            self.cut(host);
        }
        let heeds_plans = job.bounces < BOUNCES_MAX && job.tier != Tier::Slow;
        if heeds_plans
            && self.ready.retrial.is_none()
            && let Some(lane) = self.lanes.awaiting(&job)
        {
            return self.lanes.join(lane, job);
        }
        let mut attempt = self.attempt(&mut job, terms, heeds_plans, host);
        while job.tier == Tier::Ordinary
            && self.ready.second_tries.repeats(matches!(attempt, Attempt::OutOfTime))
        {
            attempt = self.attempt(&mut job, terms, heeds_plans, host);
        }
        if matches!(attempt, Attempt::Stalled(..)) && self.ready.trace.may_pass_lane() {
            let on_plan = take(&mut self.ready.trace);
            match self.attempt(&mut job, terms, false, host) {
                done @ Attempt::Done(..) => attempt = done,
                _ => self.ready.trace = on_plan,
            }
        }
        match attempt {
            Attempt::Done(executed, means) => {
                self.tallies.executions[means] += 1;
                let later_keys = &self.ready.trace.later_keys;
                if later_keys.len() > job.hinted as usize {
                    host.foretell(&mut job, later_keys);
                }
                self.include(job, executed);
            }
            Attempt::Early(next) => {
                self.advance(seat.window, next);
                self.hold(job);
            }
            Attempt::Refused(refusal, reads) => {
                if let Refusal::NonceTooLow { expected, .. }
                | Refusal::NonceTooHigh { expected, .. } = refusal
                {
                    self.advance(seat.window, expected);
                }
                if let Refusal::Expired { deadline_ms } = refusal {
                    self.pending.owe_block_after(deadline_ms);
                }
                self.judge(&job.label, refusal, reads);
                self.conclude(&mut job);
            }
            Attempt::Cold => self.cool(job),
            Attempt::Stalled(writes, picks_keys) => self.stall(job, writes, picks_keys, host),
            Attempt::OutOfTime => self.run_out(job),
        }
    }

    pub(crate) fn advance(&mut self, window: usize, next: u64) {
        self.windows.advance(window, next, self.now, |job| self.ready.push_released(job));
    }

    pub(crate) fn has_payments(&self) -> bool {
        self.intake.ordinary_at.is_some_and(|at| self.now < at + QUIET_FOR)
    }

    /// Runs a job for the open block, and changes no state.
    fn attempt(
        &mut self,
        job: &mut Job,
        terms: Terms,
        heeds_plans: bool,
        host: &mut impl Host,
    ) -> Attempt {
        let env = self.pending.env(self.unix_ms);
        let (transaction, sender) = (&*job.transaction, job.sender);
        let is_stuck = terms != Terms::Usual;
        let blocks = is_stuck || self.options.warming == Warming::Off;
        let step_max = if self.has_payments() { Tier::Large.time() } else { STUCK_MAX };
        let trace = &mut self.ready.trace;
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
        let Ok(account) = view.get_with(job.pack.as_ref(), &Key::Account(sender)) else {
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
        } else if nonce > expected || !self.windows.is_first(job.label.seat) {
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
        if job.pack.is_none() && !is_slow {
            return Attempt::Cold;
        }
        let is_warm = is_fresh && job.warmth == Warmth::Whole;
        view.lanes = heeds_plans.then_some(&self.lanes);
        let mut has_left_program = false;

        if let Some(slow) = &mut job.slow
            && let Some(rehearsal) = &mut slow.rehearsal
        {
            // Its reads are from before its start, and some are uncommitted, so all are checked.
            view.is_fresh = false;
            let changed = |(key, seen): &(Key, Value)| Some((*key, view.changed(key, seen).ok()??));
            slow.known.extend(rehearsal.reads().iter().filter_map(changed));
            if !view.trace.is_real() {
                return Attempt::Stalled(Vec::new(), false);
            }
            let confirmed = rehearsal.confirm(&mut view, &env);
            slow.rehearsal = None;
            if let Some(executed) = confirmed.filter(|_| view.trace.is_real()) {
                return Attempt::Done(executed, 2);
            }
        } else if let Some(mut ahead) = job.ahead.take() {
            if self.runner.may_cut_short(&env, transaction)
                && let Some(executed) = ahead.confirm(&mut view, &env, (&self.falls, &self.costs))
            {
                self.run_ahead += 1;
                return Attempt::Done(executed, 3);
            }
        } else if let Some(Pack::Run(run)) = &mut job.pack {
            match self.runner.conclude(run, &mut view, &env, transaction) {
                Conclusion::Exact(executed) if view.trace.is_real() => {
                    return Attempt::Done(executed, 0);
                }
                _ if !is_warm && !view.trace.misses.is_empty() => return Attempt::Cold,
                Conclusion::Exact(Executed { mut writes, .. }) => {
                    writes.retain(|write| run.picks_keys(&write.key));
                    let writes = writes.into_iter().map(|it| (it.key, it.new));
                    return Attempt::Stalled(writes.collect(), true);
                }
                Conclusion::Blocked(writes) if !view.trace.is_real() => {
                    return Attempt::Stalled(writes, true);
                }
                Conclusion::Blocked(_) | Conclusion::Left => has_left_program = true,
            }
        }

        view.pack = job.pack.as_ref();
        if is_warm && !blocks && !is_slow {
            view.on_miss = OnMiss::Guess;
        }
        (view.trace.packed_reads, view.trace.stray_reads) = (0, 0);
        let start = view.host.now();
        let machine = self.runner.trusted(&mut self.machine, &env, transaction);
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
            self.costs.learn(Function::of(transaction), cost);
        }
        match result {
            Ok(executed) if view.trace.is_real() => {
                if has_left_program && self.runner.wants(transaction) {
                    (view.budget, view.on_miss) = (Budget::new(Tier::Large.time()), OnMiss::Stop);
                    self.runner.learn(&mut view, &env, transaction, sender);
                }
                Attempt::Done(executed, 1)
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
                if matches!(job.pack, Some(Pack::Values(_)))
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

    fn include(&mut self, mut job: Box<Job>, executed: Executed) {
        let next = job.nonce + 1;
        self.advance(job.label.seat.window, next);
        // An EIP-7702 authorisation moves a nonce too, and so does an account's code that creates a contract.
        for write in &executed.writes {
            if let (Key::Account(address), Value::Account(new)) = (&write.key, &write.new)
                && new.nonce
                    != if *address == job.sender { next } else { write.old.account().nonce }
                && let Some(window) = self.windows.of(address)
            {
                self.advance(window, new.nonce);
            }
        }
        let included = Included {
            raw: take(&mut job.raw),
            hash: job.transaction.hash,
            sender: job.sender,
            outcome: executed.outcome,
        };
        self.pending.push(included, &job.label, executed.writes);
        self.tallies.end_stage(&mut job.label, Stage::Ready, self.now);
        self.included_at += self.now;
        self.end(job.label.seat, Outcome::Applied);
        self.conclude(&mut job);
        self.spent.push(job);
    }

    /// Frees a job that has had its verdict.
    fn conclude(&mut self, job: &mut Job) {
        self.settle_hint(job);
        self.ready.retrial.iter_mut().for_each(|retrial| retrial.finished += 1);
        self.free(job);
    }

    fn settle_hint(&mut self, job: &mut Job) {
        if job.hinted > 0 {
            let used = self.ready.trace.packed_reads + job.digests.used_gas() / GAS_PER_KEY;
            self.origins.get(job.label.source.node).settle(take(&mut job.hinted), used);
        }
    }

    /// Warms a job again, and with it the sender's next ones that would be as cold.
    fn cool(&mut self, mut job: Box<Job>) {
        self.tallies.misses += 1;
        self.settle_hint(&mut job);
        let lacks_code =
            job.warmth == Warmth::ColdCode || self.ready.trace.misses.iter().any(is_code);
        let mut successors = self.take_cold(job.label.seat.window, lacks_code);
        for job in successors.iter_mut().chain([&mut job]) {
            if lacks_code && are_many_codes(job.codes) {
                job.tier = job.tier.max(Tier::Large);
            }
        }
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
        self.move_up(job);
    }

    /// Puts a job behind the lane whose plan it read, or at the front of a new one.
    fn stall(
        &mut self,
        mut job: Box<Job>,
        writes: Vec<(Key, Value)>,
        picks_keys: bool,
        host: &mut impl Host,
    ) {
        let Ready { trace, retrial, .. } = &mut self.ready;
        self.tallies.misses += 1;
        self.intake.recount(&mut job);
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
        job.label.pin.get_or_insert_with(|| self.pending.pin());
        if self.lanes.has_room(lane) {
            self.lanes.plan(lane, job, (writes, picks_keys), &mut trace.misses, retrial.as_ref());
            return host.fetch(&trace.misses, self.pending.applied_through());
        }
        let serial_since = self.lanes.serial_since(lane);
        let is_stuck = serial_since.is_some_and(|since| self.now > since + SERIAL_DELAY_MAX);
        if retrial.is_none() && (is_stuck || self.lanes.len_of(lane) >= LANE_JOBS_MAX) {
            return self.shed(job, Cause::Lane);
        } else if serial_since.is_some() {
            self.windows.charge(job.label.seat, None, false);
        }
        self.lanes.queue(lane, job, retrial.as_mut(), self.now);
    }
}

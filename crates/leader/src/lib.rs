//! The leader of one term: the one place where order and results are decided.
//!
//! ```text
//! Upward -> admission -> queue -> [prepare] -> ready -> execute -> pending -> [seal]
//!                                     ^                  |  early nonce: holds
//!                                     '------------------'  cold key:    lanes
//!                                                           out of time: slow, [rehearse]
//! ```
//!
//! It is a deterministic state machine. Its [`Host`] runs the bracketed steps on other threads and
//! lends it the cache, so it never waits for a read. All uncommitted state is inside it, and
//! dropping it leaves no trace.

#![forbid(unsafe_code)]
#![allow(clippy::vec_box, reason = "a job is large, and moves from queue to queue")]

mod admission;
mod ahead;
mod backlog;
pub mod drive;
mod execute;
mod flight;
mod holds;
mod intake;
mod job;
mod lanes;
mod meter;
mod origins;
mod overdue;
mod pace;
mod parking;
mod pending;
mod prepare;
mod queue;
mod slow;
mod tallies;
#[cfg(feature = "testing")]
pub mod testing;
mod verdicts;
mod view;
mod windows;
mod written;

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_evm::{Machine, Runner};
use forewarn_protocol::cost::{Costs, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::{Downward, Wishes};
use forewarn_types::{ChainSpec, Key, NodeId, Rules, Transaction, Value, Warming};
use forewarn_warm::{Falls, Lessons};

use self::execute::Ready;
use self::flight::Flight;
use self::holds::Reviews;
use self::intake::Intake;
pub use self::job::Job;
use self::lanes::Lanes;
pub use self::meter::CAPACITY_ASSUMED;
use self::meter::Meter;
use self::origins::Origins;
use self::pace::Trim;
pub use self::pending::Cut;
use self::pending::Pending;
pub use self::prepare::{Prepared, Preparer, Task, rehearse};
use self::slow::Stuck;
use self::tallies::{Stage, Tallies};
pub use self::verdicts::Premise;
use self::verdicts::{Unvouched, Verdict};
use self::windows::Windows;

/// The least time between blocks. Every block costs each node a write, an fsync and several
/// wake-ups, whatever it holds. After a quiet spell a block is cut at once.
const BLOCK_INTERVAL: Duration = Duration::from_millis(3);
/// Each transaction lengthens it by this, because a busier node has less CPU to spare.
const BLOCK_INTERVAL_STEP: Duration = Duration::from_micros(10);
/// But sealing, sending, decoding and checking each take a whole block, so a millisecond more costs a payment
/// about three. So it ends at this, and a quarter of the backlog's time: only a leader that falls behind makes
/// long blocks.
const BLOCK_INTERVAL_CALM_MAX: Duration = Duration::from_millis(4);
const BLOCK_INTERVAL_MAX: Duration = Duration::from_millis(14);
/// Execution pauses while blocks that are cut and not applied are older or larger than this, or
/// this many refusals wait for them. That bounds uncommitted state, and moves the wait to admission.
const UNAPPLIED_AGE_MAX: Duration = Duration::from_millis(200);
const UNAPPLIED_BYTES_MAX: usize = 24 << 20;
const REFUSALS_WAITING_MAX: usize = 8192;
/// A block that was open across a longer gap in time, such as a pause of the machine, takes no more.
const TIME_JUMP_MS_MAX: u64 = 500;
const REPLY_INTERVAL: Duration = Duration::from_micros(700);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// Gateways hear of the backlog's length in steps of this, since each change costs a message to each.
const LINE_STEP_MS: u128 = 64;
const BEACON_INTERVAL: Duration = Duration::from_millis(100);

/// The leader's surroundings. Only [`Self::load`] and [`Self::block_hash`] may block.
pub trait Host {
    /// By a monotonic clock.
    fn now(&mut self) -> Duration;
    /// Of the calling thread.
    fn cpu_time(&mut self) -> Duration;
    /// [`Self::now`], as a long run asks for it. A made-up clock must move meanwhile.
    fn now_in_run(&mut self) -> Duration {
        self.now()
    }
    /// The Unix time, if a majority of the members agree with it.
    fn unix_ms(&mut self) -> Option<u64>;
    /// Whether the audit has stopped the chain.
    fn is_halted(&mut self) -> bool;
    /// Whether transactions wait to be given to [`Leader::hear`].
    fn has_arrivals(&mut self) -> bool;

    /// The rules of the next block, if it has this time and they are not the genesis's.
    fn rules_at(&mut self, _time_ms: u64) -> Option<Rules> {
        None
    }
    /// Whether an operator has ordered this system transaction.
    fn is_ordered(&mut self, _system: &Transaction) -> bool {
        false
    }

    /// A key's committed value, if it is in memory.
    fn resident(&mut self, key: &Key) -> Option<Value>;
    /// The same, from the disk if need be.
    fn load(&mut self, key: &Key) -> Option<Value>;
    /// Starts reads, and later calls [`Leader::loaded`] for each key, with `seen_at`.
    fn fetch(&mut self, keys: &[Key], seen_at: u64);
    /// The hash of an earlier block, which may have been cut but not yet committed.
    fn block_hash(&mut self, number: u64) -> Option<B256>;
    /// The size of the buckets that witnesses can be checked for, if any can.
    fn witness_bits(&mut self) -> Option<u8>;

    /// See [`Wishes::horizon`].
    fn horizon(&self) -> u64 {
        u64::MAX
    }

    /// Gives tasks to a [`Preparer`] of that tier, and its results to [`Leader::prepared`].
    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>);
    /// Calls [`rehearse`] on another thread, and then [`Leader::rehearsed`].
    fn rehearse(&mut self, job: Box<Job>);
    /// Tells a job's checker of keys that the job has read, and that its hint may not have named.
    fn foretell(&mut self, _job: &mut Job, _keys: &[Key]) {}
    /// Makes the next block and proposes it. `spent` is only to be freed, on another thread.
    fn seal(&mut self, cut: Cut, spent: Vec<Box<Job>>);
    /// Calls [`Leader::confirmed`] once an entry appended after this call has committed.
    fn confirm(&mut self);
    /// Whether a second record confirms each, of which the blocks are applied. If it must read to tell,
    /// it calls [`Leader::vouched`] later.
    fn vouch(&mut self, premises: Vec<Premise>) -> Option<Vec<bool>>;

    fn members(&mut self) -> Vec<NodeId>;
    /// It may be lost.
    fn send(&mut self, to: NodeId, message: Downward);
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub term: u64,
    pub warming: Warming,
    /// The last leader's [`Wishes::capacity`], since the load is the same.
    pub capacity: u32,
    /// [`CAPACITY_ASSUMED`], except in a simulation, which is too small to exceed that.
    pub capacity_assumed: u32,
    /// The operator's, on top of the usual few milliseconds. A block that is full does not wait for it.
    pub min_block_interval: Duration,
    /// The slow transactions that may run at once.
    pub rehearsals_max: usize,
    /// Written keys that are kept for packs. Beyond this, the oldest packs go stale.
    pub remembered_keys_max: usize,
    /// The committed head, and its time.
    pub head: u64,
    pub head_timestamp_ms: u64,
}

/// A block that is cut and not applied.
struct Unapplied {
    cut_at: Duration,
    transactions: u32,
    bytes: usize,
    verdicts: Vec<Verdict>,
}

pub struct Leader {
    options: Options,
    coinbase: Key,
    now: Duration,
    unix_ms: u64,
    origins: Origins,
    windows: Windows,
    meter: Meter,
    trim: Trim,
    costs: Costs,
    falls: Falls,
    run_ahead: u64,
    intake: Intake,
    ready: Ready,
    reviews: Reviews,
    stuck: Stuck,
    lanes: Lanes,
    machine: Machine,
    runner: Runner,
    pending: Pending,
    /// The open block's jobs, and the verdicts since the last cut.
    spent: Vec<Box<Job>>,
    verdicts: Vec<Verdict>,
    /// The sum of the times at which those jobs joined it.
    included_at: Duration,
    /// Verdicts that wait for [`Self::confirmed`].
    confirming: Option<Vec<Verdict>>,
    unvouched: Unvouched,
    unapplied: VecDeque<Unapplied>,
    flight: Flight,
    barred: Vec<(B256, Duration)>,
    wishes: Wishes,
    began: Duration,
    cut_at: Duration,
    replied_at: Duration,
    sampled_at: Duration,
    swept_at: Duration,
    beacon_due: Duration,
    tallies: Tallies,
}

impl Leader {
    pub fn new(options: Options, spec: &ChainSpec, lessons: &Lessons, now: Duration) -> Self {
        let hints = options.warming == Warming::Hints;
        Self {
            options,
            coinbase: Key::Account(spec.coinbase),
            now,
            unix_ms: 0,
            origins: Origins::new(lessons.tries.clone()),
            windows: Windows::default(),
            meter: Meter::new(options.capacity, options.capacity_assumed),
            trim: Trim::default(),
            costs: lessons.costs.clone(),
            falls: lessons.falls.clone(),
            run_ahead: 0,
            intake: Intake::default(),
            ready: Ready::default(),
            reviews: Reviews::default(),
            stuck: Stuck::default(),
            lanes: Lanes::default(),
            machine: (lessons.machine)(spec),
            runner: Runner::new(&lessons.programs),
            pending: Pending::new(spec.first_rules().block_gas_limit, &options),
            spent: Vec::new(),
            verdicts: Vec::new(),
            included_at: Duration::ZERO,
            confirming: None,
            unvouched: Unvouched::default(),
            unapplied: VecDeque::new(),
            flight: Flight::new(options.capacity_assumed),
            barred: Vec::new(),
            wishes: Wishes { hints, ..Wishes::default() },
            began: now,
            cut_at: now,
            replied_at: now,
            sampled_at: now,
            swept_at: now,
            beacon_due: now,
            tallies: Tallies::default(),
        }
    }

    /// For test suites that dictate what our chains keep constant.
    pub fn machine_mut(&mut self) -> &mut Machine {
        &mut self.machine
    }

    /// It drops each of these transactions until that time, since earlier blocks were withdrawn for them.
    pub fn bar(&mut self, barred: Vec<(B256, Duration)>) {
        self.barred = barred;
    }

    /// How many results it has taken from preparers.
    pub fn run_ahead(&self) -> u64 {
        self.run_ahead
    }

    /// Whether it has no transaction, owes no verdict, and has all its room back.
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
            && self.verdicts.len() + self.unvouched.len() == 0
            && self.pending.open_len() == 0
            && !self.pending.is_pinned()
            && self.intake.is_empty()
    }

    /// Whether something will fall due within a millisecond or so, with no further input.
    pub fn is_busy(&self) -> bool {
        self.windows.backlog() > 0
            || self.intake.queue.has_pile()
            || self.pending.open_len() > 0
            || !self.verdicts.is_empty()
            || self.origins.has_replies
    }

    /// Does what is due, for a few hundred microseconds. Returns whether it executed anything.
    pub fn turn(&mut self, host: &mut impl Host) -> bool {
        self.now = host.now();
        self.barred.retain(|(_, until)| self.now < *until);
        self.review_holds();
        self.give_up_stuck();
        self.end_overdue();
        let may_work = self.keep_time(host) && !self.is_paused();
        let mut worked = may_work && self.execute(host);
        worked |= may_work && self.run_stuck(!worked, host);
        self.dispatch(host);
        let has_slack = may_work && !worked && !self.intake.has_queued_payments();
        if self.meter.take_shut_out() {
            self.pile_up();
        }
        self.meter.note_turn(self.windows.backlog(), has_slack, self.intake.queue.has_pile());
        self.trim.note_turn(has_slack, !may_work);
        let interval = BLOCK_INTERVAL + BLOCK_INTERVAL_STEP * self.pending.open_len() as u32;
        let limit = BLOCK_INTERVAL_CALM_MAX + self.meter.time_of(self.windows.backlog()) / 4;
        let is_due = self.now >= self.cut_at + interval.min(limit).min(BLOCK_INTERVAL_MAX);
        if is_due && !self.is_too_soon() {
            self.end_block(host);
        }
        self.ask_to_vouch(host);
        self.write_to_gateways(host);
        worked
    }

    /// The cache now holds the state after block `number`.
    pub fn applied(&mut self, number: u64) {
        for _ in self.pending.applied_through()..number {
            let block =
                self.unapplied.pop_front().expect("this term cut every block since its start");
            self.flight.pass(self.now);
            self.tallies.commit_delay.set(self.now - block.cut_at);
            self.tallies.stages[Stage::Committing as usize] +=
                (self.now - block.cut_at) * block.transactions;
            self.release(block.verdicts);
        }
        self.pending.applied(number);
    }

    /// Answers [`Host::confirm`].
    pub fn confirmed(&mut self) {
        let verdicts = self.confirming.take().unwrap_or_default();
        self.release(verdicts);
    }

    /// Returns whether there is a time to execute at. Starts each idle second with an empty block,
    /// so that the head's time is never old.
    fn keep_time(&mut self, host: &mut impl Host) -> bool {
        let Some(unix_ms) = host.unix_ms() else { return false };
        if self.pending.open_len() > 0 && unix_ms > self.unix_ms + TIME_JUMP_MS_MAX {
            self.cut(host);
        }
        let is_new_second = unix_ms / 1000 != self.unix_ms / 1000;
        self.unix_ms = unix_ms;
        self.follow_rules(host);
        let is_idle = self.pending.open_len() == 0 && self.unapplied.is_empty();
        if is_new_second && is_idle && !host.is_halted() {
            if self.is_too_soon() { self.pending.owe_block_after(unix_ms) } else { self.cut(host) }
        }
        true
    }

    fn is_too_soon(&self) -> bool {
        self.now < self.cut_at + self.options.min_block_interval
    }

    /// Jobs under way need no care at a change: whatever was computed ahead names the rules that it
    /// assumed, and is not used under others.
    fn follow_rules(&mut self, host: &mut impl Host) {
        let time_ms = self.unix_ms.max(self.pending.time_ms());
        let Some(rules) = host.rules_at(time_ms).filter(|it| Some(*it) != self.pending.rules())
        else {
            return;
        };
        if self.pending.open_len() > 0 {
            self.cut(host);
        }
        self.pending.set_rules(rules, time_ms);
        // Clients and followers learn the rules from blocks.
        if !host.is_halted() {
            self.pending.owe_block_after(time_ms);
        }
    }

    fn is_paused(&self) -> bool {
        let is_old = |block: &Unapplied| self.now > block.cut_at + UNAPPLIED_AGE_MAX;
        self.unapplied.front().is_some_and(is_old)
            || self.flight.is_full(self.now)
            || self.unapplied.iter().map(|block| block.bytes).sum::<usize>() > UNAPPLIED_BYTES_MAX
            || self.verdicts.len() + self.unvouched.len() >= REFUSALS_WAITING_MAX
    }

    /// Cuts the open block. With none coming, a blank entry confirms the verdicts instead.
    fn end_block(&mut self, host: &mut impl Host) {
        if self.pending.open_len() > 0 || self.pending.owes_block() && !host.is_halted() {
            self.cut(host);
        } else if !self.verdicts.is_empty()
            && !self.pending.owes_block()
            && self.unapplied.is_empty()
            && self.confirming.is_none()
        {
            (self.confirming, self.cut_at) = (Some(take(&mut self.verdicts)), self.now);
            host.confirm();
        }
    }

    fn cut(&mut self, host: &mut impl Host) {
        if planted::has(Bug::RefuseAtOnce) {
            let verdicts = take(&mut self.verdicts);
            self.release(verdicts);
        }
        let transactions = self.pending.open_len() as u32;
        let (cut, bytes) = self.pending.cut(self.unix_ms);
        self.cut_at = self.now;
        self.tallies.stages[Stage::Open as usize] +=
            self.now * transactions - take(&mut self.included_at);
        let verdicts = take(&mut self.verdicts);
        self.unapplied.push_back(Unapplied { cut_at: self.now, transactions, bytes, verdicts });
        self.flight.cut(self.now);
        let next = Vec::with_capacity(self.spent.len() * 5 / 4);
        host.seal(cut, std::mem::replace(&mut self.spent, next));
    }

    /// Sends the replies, and a beacon to every gateway when its time comes or the wishes change.
    fn write_to_gateways(&mut self, host: &mut impl Host) {
        let (elapsed, backlog) = (self.now - self.sampled_at, self.windows.backlog());
        if elapsed >= SAMPLE_INTERVAL {
            self.sampled_at = self.now;
            self.meter.sample(backlog, self.windows.firsts(), elapsed);
            self.trim.sample(&self.flight, self.meter.has_flooders());
            self.origins.refill(elapsed);
            self.tallies.queue_delay.set(self.meter.time_of(backlog));
        }
        if elapsed >= SAMPLE_INTERVAL || self.windows.is_empty() {
            self.tallies.publish();
        }
        if self.now < self.replied_at + REPLY_INTERVAL && self.now < self.beacon_due {
            return;
        }
        let before = self.wishes;
        self.wishes.is_wary = self.meter.is_wary(backlog);
        let line_ms = self.meter.time_of(backlog).as_millis() / LINE_STEP_MS * LINE_STEP_MS;
        self.wishes.line_ms = line_ms.try_into().unwrap_or(u16::MAX);
        let is_beacon = self.now >= self.beacon_due;
        if is_beacon {
            self.beacon_due = self.now + BEACON_INTERVAL;
            self.wishes.capacity = self.meter.calm_capacity() as u32;
            self.wishes.witness_bits = host.witness_bits().filter(|_| self.wishes.hints);
            self.wishes.horizon = host.horizon();
            self.wishes.head = self.pending.applied_through();
        }
        let mut receivers = self.origins.take_owed();
        if is_beacon || self.wishes != before {
            receivers.extend(host.members());
            receivers.sort_unstable();
            receivers.dedup();
        }
        for node in receivers {
            self.replied_at = self.now;
            self.origins.write(node, self.options.term, self.wishes, |it| host.send(node, it));
        }
    }
}

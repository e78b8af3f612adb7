//! The executor: the one place where order and results are decided.
//!
//! It is a deterministic state machine with no threads, clock or I/O. Its [`Host`] lends it the
//! cache, and it never waits for a read. An attempt that meets a cold key goes on as a *scout*: it
//! guesses the value, to learn what else it will need, and is then dropped. Only an attempt that
//! saw nothing but real values has a result.
//!
//! Candidates that wait for reads stand in [`lanes`], and early nonces in [`holds`].

mod attempt;
mod holds;
mod lanes;
mod packed;
mod pending;
mod written;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use forewarn_block::Included;
use forewarn_evm::{Machine, Rehearsal, Unavailable};

use forewarn_types::{BlockEnv, ChainSpec, Key, Refusal, Transaction, Value, Write};

use self::attempt::{Attempt, Scratch};
use self::holds::Holds;
use self::lanes::{LaneId, Lanes};
pub use self::packed::Packed;
use self::pending::Pending;

/// Times that a candidate may miss at the front of its lane before it is sent to a warmer.
const MISSES_MAX: u32 = 48;
/// Gas that those attempts may burn together, which keeps a long chain of reads from costing
/// quadratic work.
const MISSED_GAS_MAX: u64 = 8_000_000;
/// A lane whose front has stood this long takes no more candidates, so that a contract which
/// really is serial sheds its own load instead of everyone's.
const LANE_DELAY_MAX: Duration = Duration::from_millis(500);
/// A longer gap between two readings of the time ends the open block.
const PAUSE_MS: u64 = 500;

/// A transaction on its way into the order.
pub struct Candidate<T> {
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub packed: Packed,
    /// A warmer's run of it, which stands in for the first attempt if it read the same values.
    pub rehearsal: Option<Rehearsal>,
    /// Only a hint has warmed it. If that falls short, a warmer can do better than a scout: it
    /// waits for each value instead of guessing, and not on the executor's time.
    pub only_hinted: bool,
    /// The host's own notes.
    pub notes: T,
    /// The first cold key of the last attempt.
    missed: Option<Key>,
    misses: u32,
    missed_gas: u64,
    /// When it first stood in a lane.
    laned_at: Option<Duration>,
    /// It has been held for as long as it may, so a nonce gap is now a refusal.
    overdue: bool,
}

impl<T> Candidate<T> {
    pub fn new(transaction: Arc<Transaction>, sender: Address, notes: T) -> Self {
        Self {
            transaction,
            sender,
            packed: Packed::default(),
            rehearsal: None,
            only_hinted: false,
            notes,
            missed: None,
            misses: 0,
            missed_gas: 0,
            laned_at: None,
            overdue: false,
        }
    }

    fn afresh(self) -> Self {
        Self::new(self.transaction, self.sender, self.notes)
    }
}

/// A cold key that an attempt met.
#[derive(Clone, Copy, Debug)]
pub struct Miss {
    pub key: Key,
    /// How many reads the attempt had made before.
    pub ordinal: usize,
}

/// Names one [`Host::fetch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

/// The executor's surroundings.
pub trait Host {
    type Notes;

    /// A key's committed value, if it is in memory.
    fn resident(&mut self, key: &Key) -> Option<Value>;
    /// The hash of an earlier block, which may have been cut but not yet committed.
    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable>;
    /// Starts reads, and later calls [`Executor::loaded`] with the ticket. The first miss must be
    /// read. The others follow from a guess, and may be left out.
    fn fetch(&mut self, candidate: &mut Candidate<Self::Notes>, misses: &[Miss], ticket: Ticket);
    /// Whether the candidate has been superseded, and must be dropped without a verdict.
    fn withdrawn(&self, candidate: &Candidate<Self::Notes>) -> bool;
    /// The candidate is in the open block, having read these keys.
    fn included(&mut self, candidate: Candidate<Self::Notes>, reads: &[Key]);
    /// The verdict rests on the state after block `basis`, and must stay secret until that commits.
    fn refused(&mut self, candidate: Candidate<Self::Notes>, refusal: Refusal, basis: u64);
    /// The candidate has waited a while for an earlier nonce, and goes on waiting.
    fn held(&mut self, candidate: &Candidate<Self::Notes>);
    /// The candidate was only hinted, and missed. The host warms it and enqueues it again.
    fn hint_fell_short(&mut self, candidate: Candidate<Self::Notes>) {
        self.too_wide(candidate);
    }
    /// The candidate reads too much to be scouted. The host warms it and enqueues it again.
    fn too_wide(&mut self, candidate: Candidate<Self::Notes>);
    /// The open block has ended.
    fn cut(&mut self, cut: Cut);
}

/// A block's contents, in their final order.
pub struct Cut {
    pub env: BlockEnv,
    pub timestamp_ms: u64,
    pub transactions: Vec<Included>,
    pub writes: Vec<Write>,
}

pub struct Executor<T> {
    machine: Machine,
    /// For scouts whose guess made them revert.
    heedless: Machine,
    coinbase: Key,
    pending: Pending,
    ready: VecDeque<Candidate<T>>,
    lanes: Lanes<T>,
    holds: Holds<T>,
    scratch: Scratch,
    tickets: u64,
    /// The monotonic clock and the Unix time, as last told.
    now: Duration,
    time_ms: u64,
}

impl<T> Executor<T> {
    /// Continues the chain after its committed block `head`. It remembers about `remembered_keys`
    /// writes of applied blocks, and a [`Packed`] serves for as long as that reaches back.
    pub fn new(
        spec: &ChainSpec,
        head: u64,
        head_timestamp_ms: u64,
        remembered_keys: usize,
    ) -> Self {
        Self {
            machine: Machine::new(spec),
            heedless: Machine::heedless(spec),
            coinbase: Key::Account(spec.coinbase),
            pending: Pending::new(spec.block_gas_limit, head, head_timestamp_ms, remembered_keys),
            ready: VecDeque::new(),
            lanes: Lanes::default(),
            holds: Holds::default(),
            scratch: Scratch::default(),
            tickets: 0,
            now: Duration::ZERO,
            time_ms: 0,
        }
    }

    /// For test suites that dictate what our chains keep constant.
    pub fn machine_mut(&mut self) -> &mut Machine {
        &mut self.machine
    }

    /// Sets the Unix time for the next block, whose own never goes back.
    pub fn set_time(&mut self, time_ms: u64, host: &mut impl Host<Notes = T>) {
        // After a pause, a block left open would lend its old time to new transactions.
        if time_ms > self.time_ms.saturating_add(PAUSE_MS) {
            self.cut(host);
        }
        self.time_ms = time_ms;
    }

    /// Sets the monotonic clock, and reviews the holds.
    pub fn tick(&mut self, now: Duration, host: &mut impl Host<Notes = T>) {
        self.now = now;
        self.holds.announce(now, |candidate| host.held(candidate));
        while let Some(mut candidate) = self.holds.pop_overdue(now) {
            candidate.overdue = true;
            self.ready.push_back(candidate);
        }
    }

    pub fn enqueue(&mut self, candidate: Candidate<T>) {
        self.ready.push_back(candidate);
    }

    /// The reads of one [`Host::fetch`] are in.
    pub fn loaded(&mut self, ticket: Ticket) {
        self.lanes.loaded(ticket);
    }

    /// The cache now holds the state after block `number`.
    pub fn applied(&mut self, number: u64) {
        self.pending.applied(number);
    }

    /// Ends the open block, if it has any transactions.
    pub fn cut(&mut self, host: &mut impl Host<Notes = T>) {
        if self.open_len() > 0 {
            host.cut(self.pending.cut());
        }
    }

    /// Ends the open block, even if it is empty.
    pub fn cut_even_if_empty(&mut self, host: &mut impl Host<Notes = T>) {
        self.pending.env(self.time_ms);
        host.cut(self.pending.cut());
    }

    /// The number of transactions in the open block.
    pub fn open_len(&self) -> usize {
        self.pending.open_len()
    }

    /// Whether no candidate is ready or waiting for a read. Some may be held.
    pub fn is_idle(&self) -> bool {
        self.ready.is_empty() && self.lanes.is_empty()
    }

    /// Moves one candidate or one lane on. Returns false if nothing can move.
    pub fn step(&mut self, host: &mut impl Host<Notes = T>) -> bool {
        if let Some((lane, candidate)) = self.lanes.pop_front() {
            self.run_front(lane, candidate, host);
        } else if let Some(candidate) = self.ready.pop_front() {
            self.place(candidate, false, host);
        } else {
            return false;
        }
        true
    }

    /// Runs the front of a lane. If it must wait again, the plan behind it is made afresh.
    fn run_front(
        &mut self,
        lane: LaneId,
        mut candidate: Candidate<T>,
        host: &mut impl Host<Notes = T>,
    ) {
        let Some(attempt) = self.attempt(&mut candidate, Some(lane), host) else { return };
        if self.scratch.is_real() {
            return self.conclude(candidate, attempt, host);
        }
        let foreseen = candidate.missed.is_none_or(|key| self.scratch.reads.contains(&key));
        let behind = self.lanes.unplan(lane, foreseen);
        self.wait(candidate, attempt, Some(lane), false, host);
        for candidate in behind {
            self.place(candidate, true, host);
        }
    }

    /// Runs a candidate that stands in no lane, or finds it one.
    fn place(
        &mut self,
        mut candidate: Candidate<T>,
        returning: bool,
        host: &mut impl Host<Notes = T>,
    ) {
        let Some(attempt) = self.attempt(&mut candidate, None, host) else { return };
        if self.scratch.is_real() {
            self.conclude(candidate, attempt, host);
        } else {
            self.wait(candidate, attempt, None, returning, host);
        }
    }

    /// Puts a scouted candidate behind the lanes whose plans it read. If there are none, it is the
    /// front of its `own` lane or a new one. One that is `returning` has just had its plan dropped,
    /// and keeps its turn.
    fn wait(
        &mut self,
        mut candidate: Candidate<T>,
        attempt: Attempt,
        own: Option<LaneId>,
        returning: bool,
        host: &mut impl Host<Notes = T>,
    ) {
        if matches!(attempt, Err(Some(Refusal::NonceTooHigh { .. }))) && !candidate.overdue {
            return self.holds.insert(candidate, self.now);
        }
        if candidate.only_hinted && !self.scratch.misses.is_empty() {
            candidate.only_hinted = false;
            return host.hint_fell_short(candidate);
        }
        match self.lanes.merge(&self.scratch.lanes) {
            Some(lane) if returning || self.lanes.has_room_in_plan(lane) => {
                self.plan(lane, candidate, attempt, host)
            }
            Some(lane) if self.lanes.delay(lane, self.now) > LANE_DELAY_MAX => {
                host.refused(candidate, Refusal::Overloaded, 0)
            }
            Some(lane) => {
                candidate.laned_at.get_or_insert(self.now);
                self.lanes.push_unplanned(lane, candidate);
            }
            None if self.charge_miss(&mut candidate, &attempt) => {
                let lane = own.unwrap_or_else(|| self.lanes.found());
                self.plan(lane, candidate, attempt, host);
            }
            None => host.too_wide(candidate.afresh()),
        }
    }

    /// Counts a miss that no other candidate caused. Returns whether this one may stay.
    fn charge_miss(&self, candidate: &mut Candidate<T>, attempt: &Attempt) -> bool {
        candidate.misses += 1;
        candidate.missed_gas += attempt.as_ref().map_or(0, |executed| executed.outcome.gas_used);
        let persistent = candidate.misses > 1 && candidate.missed_gas > MISSED_GAS_MAX;
        !(self.scratch.overflowed() || persistent || candidate.misses > MISSES_MAX)
    }

    /// Puts a candidate at the end of a lane's plan, with the writes that its scout expects.
    fn plan(
        &mut self,
        lane: LaneId,
        mut candidate: Candidate<T>,
        attempt: Attempt,
        host: &mut impl Host<Notes = T>,
    ) {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        candidate.missed = self.scratch.misses.first().map(|miss| miss.key);
        if candidate.missed.is_some() {
            host.fetch(&mut candidate, &self.scratch.misses, ticket);
        }
        let mut writes = attempt.map(|executed| executed.writes).unwrap_or_default();
        // Every transaction pays the coinbase, and planning that would put them all in one lane.
        writes.retain(|write| write.key != self.coinbase);
        if !writes.is_empty() {
            self.release_successor(&candidate);
        }
        candidate.laned_at.get_or_insert(self.now);
        self.lanes.push_planned(lane, candidate, ticket, writes);
    }

    /// Acts on an attempt that saw only real values.
    fn conclude(
        &mut self,
        candidate: Candidate<T>,
        attempt: Attempt,
        host: &mut impl Host<Notes = T>,
    ) {
        match attempt {
            Ok(executed) => {
                self.release_successor(&candidate);
                // An EIP-7702 authorisation moves a nonce too, the sender's own included.
                if candidate.transaction.envelope.is_eip7702() {
                    for write in &executed.writes {
                        if let Key::Account(address) = write.key {
                            self.holds.release(address, write.new.account().nonce, &mut self.ready);
                        }
                    }
                }
                let Transaction { raw, hash, .. } = &*candidate.transaction;
                let included = Included {
                    raw: raw.clone(),
                    hash: *hash,
                    sender: candidate.sender,
                    outcome: executed.outcome,
                };
                self.pending.push(included, executed.writes);
                host.included(candidate, &self.scratch.reads);
            }
            Err(Some(Refusal::NonceTooHigh { .. })) if !candidate.overdue => {
                self.holds.insert(candidate, self.now)
            }
            Err(Some(refusal)) => host.refused(candidate, refusal, self.pending.basis()),
            // A block hash was unavailable, as happens when leadership ends.
            Err(None) => host.refused(candidate, Refusal::Overloaded, 0),
        }
    }

    fn release_successor(&mut self, candidate: &Candidate<T>) {
        let next = candidate.transaction.nonce().saturating_add(1);
        self.holds.release(candidate.sender, next, &mut self.ready);
    }
}

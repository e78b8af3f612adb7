//! One pass over a path, from its first operation, which changes paths where a guard fails.
//!
//! Workers and the executor make the same passes. They differ in their [`Source`]: where values come
//! from, and whether digests wait for a batch. A read without a value is unknown. Arithmetic on it
//! goes on regardless, but no guard, digest or key that needs it is looked at.
//!
//! A worker's pass stops for each level of reads. It goes on from there if its bench has not been used
//! meanwhile, and otherwise starts again.

use std::hint::select_unpredictable;
use std::mem::take;

use alloy_consensus::Transaction as _;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::U256;
use forewarn_types::{Account, BlockEnv, Transaction, Value, briefly};
use revm::bytecode::opcode::{ADD, OR, SUB};

use super::keys::{Keys, Name, precedes};
use super::{Foreseen, Run};
use crate::program::gas::Meter;
use crate::program::limits::{WORK_MAX, WORK_PER_BYTE};
use crate::program::path::{Digesting, Needs, Operation, Path, Read, Section, Test, extend_trail};
use crate::program::set::Set;
use crate::program::shelf::Shelf;
use crate::program::word::{apply, apply_modular, halves, is_equal, is_less, masked, whole};

const UNBOUND: u16 = u16::MAX;

/// The memory of a pass. The next one keeps only the constants, which spares copying them.
#[derive(Default)]
pub struct Bench {
    pub(super) words: Vec<U256>,
    /// The path whose constants it holds.
    holds: Option<u64>,
    /// For each read, its index among the run's keys.
    bound: Vec<u16>,
    /// For each key, the first read that is bound to it.
    firsts: Vec<u16>,
    meter: Meter,
    bytes: Vec<u8>,
    /// It has met something that only revm handles, or run out of work.
    abandoned: bool,
    pub(super) turn: super::conclude::Answers,
    pause: Option<Pause>,
}

/// A worker's pass as it was just before the reads that it waits for.
struct Pause {
    /// The run has the same, and no other run has.
    ticket: u64,
    section: usize,
    unknown: Unknown,
    may_clash: bool,
    next_key: usize,
    next_digest: usize,
    work: usize,
}

impl Bench {
    pub fn is_abandoned(&self) -> bool {
        self.abandoned
    }

    /// The ticket of the run whose pass waits here.
    pub fn waiting(&self) -> Option<u64> {
        self.pause.as_ref().map(|pause| pause.ticket)
    }
}

/// What differs between a worker and the executor.
pub trait Source {
    /// Whether its values are those at the transaction's turn.
    const EXACT: bool;

    /// Is shown each key that is computed, and [`Run::foreseen`]. Returns whether to read it.
    fn meet(&mut self, at: usize, read: &Read, name: Name, foreseen: &mut Foreseen) -> bool;

    /// What names the pass if it stops for values, or `None` if it must then start again.
    fn ticket(&self) -> Option<u64> {
        None
    }

    /// The value of the run's key at `index`.
    fn value<'a>(&'a mut self, keys: &'a Keys, index: usize) -> Option<&'a Value>;

    /// Whether it takes the digest with this index, to deliver it before the pass goes on.
    fn put_off(&mut self, index: usize, step: &Digesting, words: &[U256]) -> bool;
}

/// A decision of the path that went another way.
#[derive(Clone, Copy)]
pub struct Departure {
    pub position: u16,
    outcome: U256,
}

pub struct Pass<'a> {
    pub run: &'a mut Run,
    pub path: &'a Path,
    pub bench: &'a mut Bench,
    pub transaction: &'a Transaction,
    shelf: &'a Shelf,
    env: BlockEnv,
    /// The next section.
    section: usize,
    /// Only its reads are left to do.
    is_resumed: bool,
    pub unknown: Unknown,
    /// The first so far. Nothing is read for what the path does after it.
    pub departure: Option<Departure>,
    /// Whether reads may share keys in another way than the path expects.
    may_clash: bool,
    /// Where the next key and the next digest are likely to be.
    next_key: usize,
    next_digest: usize,
    has_switched: bool,
    /// So far, on all paths.
    pub work: usize,
    pub work_max: usize,
}

/// The reads that have no value.
#[derive(Clone, Copy, Default)]
pub struct Unknown(Option<Set>);

impl Unknown {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn has(&self, read: usize) -> bool {
        self.0.as_ref().is_some_and(|reads| reads.has(read))
    }

    #[inline(always)]
    pub fn meets(&self, path: &Path, needs: Needs) -> bool {
        self.0.as_ref().is_some_and(|reads| reads.meets(&path.needs[usize::from(needs)]))
    }
}

impl<'a> Pass<'a> {
    pub fn new(
        run: &'a mut Run,
        path: &'a Path,
        bench: &'a mut Bench,
        transaction: &'a Transaction,
        shelf: &'a Shelf,
        env: BlockEnv,
    ) -> Self {
        run.keys.forget_turn();
        let mut pass = Self {
            run,
            path,
            bench,
            transaction,
            shelf,
            env,
            section: 0,
            is_resumed: false,
            unknown: Unknown::default(),
            departure: None,
            may_clash: false,
            next_key: 0,
            next_digest: 0,
            has_switched: false,
            work: 0,
            work_max: WORK_MAX + WORK_PER_BYTE * path.shape.data_bytes as usize,
        };
        let ticket = pass.run.ticket.take().filter(|_| pass.bench.holds == Some(path.serial));
        match pass.bench.pause.take().filter(|pause| Some(pause.ticket) == ticket) {
            Some(Pause { section, unknown, may_clash, next_key, next_digest, work, .. }) => {
                let is_resumed = true;
                Self {
                    section,
                    is_resumed,
                    unknown,
                    may_clash,
                    next_key,
                    next_digest,
                    work,
                    ..pass
                }
            }
            None => {
                pass.rewind();
                pass
            }
        }
    }

    fn rewind(&mut self) {
        let (path, bench) = (self.path, &mut *self.bench);
        if bench.holds.replace(path.serial) != Some(path.serial) {
            let registers = path.first_result + path.operations.len();
            bench.words.resize(registers.max(bench.words.len()), U256::ZERO);
            bench.words[..path.constants.len()].copy_from_slice(&path.constants);
        }
        bench.bound.clear();
        bench.bound.resize(path.reads.len(), UNBOUND);
        bench.meter.reset(self.run.call.gas_at_start);
        self.work += path.work;
        bench.abandoned = false;
        (self.section, self.next_key, self.next_digest) = (0, 0, 0);
        (self.unknown, self.departure) = Default::default();
        self.may_clash = path.shares_keys;
        let settled = &self.run.settled;
        if settled.path == Some(path.serial) {
            for (&register, word) in path.carried.iter().zip(&settled.words) {
                bench.words[usize::from(register)] = *word;
            }
            (self.section, self.next_digest) = (path.settled, settled.next_digest);
        }
    }

    /// Keeps the words of the settled sections, which it has just passed.
    fn settle(&mut self) {
        let (Run { settled, memo, .. }, words) = (&mut *self.run, &self.bench.words);
        if settled.path != Some(self.path.serial) && self.departure.is_none() {
            settled.words.clear();
            briefly(|| settled.words.reserve_exact(self.path.carried.len()));
            settled.words.extend(self.path.carried.iter().map(|&at| words[usize::from(at)]));
            // Digests that were recalled have moved the one, and new ones the other.
            settled.next_digest = if self.next_digest == 0 { memo.end() } else { self.next_digest };
            settled.path = Some(self.path.serial);
        }
    }

    /// Starts again on another path. Only values and digests carry over, each found by its input.
    pub fn switch(&mut self, path: &'a Path) {
        self.path = path;
        self.run.take_path(path);
        self.has_switched = true;
        self.rewind();
    }

    /// Returns whether it stopped for digests that were put off, in which case it must go on later.
    pub fn go<S: Source>(&mut self, source: &mut S) -> bool {
        while let Some(section) = self.path.sections.get(self.section) {
            self.section += 1;
            if S::EXACT || !take(&mut self.is_resumed) {
                self.work += section.work;
                if self.work > self.work_max {
                    self.bench.abandoned = true;
                    break;
                }
                if !S::EXACT && self.section - 1 == self.path.settled {
                    self.settle();
                }
                self.compute(section);
                if self.check_guards(section) && self.fork() {
                    continue;
                }
                if self.digest(section, source) {
                    return true;
                }
            }
            if section.reads.is_empty() {
                continue;
            }
            let pause = source.ticket().map(|ticket| self.pause(ticket));
            self.read(section, source);
            if self.may_clash && self.compare_keys() && self.fork() {
                continue;
            }
            // The next level needs this one's values, unless another path has supplied some of them.
            let keys = &self.run.keys;
            if !S::EXACT && !self.has_switched && keys.supplied < keys.entries.len() {
                self.bench.pause = pause.filter(|_| self.departure.is_none());
                self.run.ticket = self.bench.waiting();
                break;
            }
        }
        false
    }

    fn pause(&self, ticket: u64) -> Pause {
        let Self { section, unknown, may_clash, next_key, next_digest, work, .. } = *self;
        Pause { ticket, section: section - 1, unknown, may_clash, next_key, next_digest, work }
    }

    /// Takes the likeliest path that goes on from the departure, if there is one.
    fn fork(&mut self) -> bool {
        let next = self.departure.and_then(|departure| {
            let at = usize::from(departure.position);
            let trail = extend_trail(self.path.trail[at], &departure.outcome);
            self.shelf.after_fork(self.path.shape, trail)
        });
        next.map(|next| self.switch(next)).is_some()
    }

    /// Returns whether it is the first so far.
    #[cold]
    fn depart(&mut self, position: u16, outcome: U256) -> bool {
        let is_first = self.departure.is_none_or(|earlier| position < earlier.position);
        if is_first {
            self.departure = Some(Departure { position, outcome });
        }
        is_first
    }

    fn listed(&self) -> &'a [AccessListItem] {
        self.transaction.envelope.access_list().map_or(&[], |list| list)
    }

    #[inline(never)]
    fn compute(&mut self, section: &Section) {
        let (path, listed) = (self.path, self.listed());
        let Bench { words, meter, .. } = &mut *self.bench;
        let (words, first) = (&mut words[..], path.first_result + section.operations.start);
        for (result, operation) in (first..).zip(&path.operations[section.operations.clone()]) {
            let word = |register| &words[usize::from(register)];
            words[result] = whole(match *operation {
                Operation::Add([a, b]) => apply(ADD, word(a), word(b)),
                Operation::Subtract([a, b]) => apply(SUB, word(a), word(b)),
                Operation::Or([a, b]) => apply(OR, word(a), word(b)),
                Operation::Masked(shift, [a, mask]) => masked(word(a), shift, word(mask)),
                Operation::Apply(opcode, [a, b]) => apply(opcode, word(a), word(b)),
                Operation::Modular(opcode, [a, b, modulus]) => {
                    halves(&apply_modular(opcode, word(a), word(b), word(modulus)))
                }
                Operation::Select([condition, a, b]) => {
                    halves(word(select_unpredictable(is_equal(word(condition), &U256::ZERO), b, a)))
                }
                Operation::Input(input) => {
                    halves(&self.run.call.input(input, self.transaction, &self.env))
                }
                // If gas has run out by here, it has at the end too.
                Operation::GasLeft { events, fixed } => {
                    let left =
                        meter.left_after(&path.events[..events.into()], fixed, listed, words);
                    (0, left.unwrap_or(0).into())
                }
            });
        }
    }

    /// Returns whether there is a new departure.
    #[inline(never)]
    fn check_guards(&mut self, section: &Section) -> bool {
        let (path, words) = (self.path, &self.bench.words[..]);
        // They are in the order of their positions.
        for guard in &path.guards[section.guards.clone()] {
            let [a, b] = guard.operands;
            let (a, b) = (&words[usize::from(a)], &words[usize::from(b)]);
            let holds = if guard.test == Test::Less { is_less(a, b) } else { is_equal(a, b) };
            if holds != guard.expected && !self.unknown.meets(path, guard.needs) {
                let outcome = if guard.test == Test::Fixed { *a } else { U256::from(holds) };
                return self.depart(guard.position, outcome);
            }
        }
        false
    }

    /// Returns whether any was put off.
    #[inline(never)]
    fn digest(&mut self, section: &Section, source: &mut impl Source) -> bool {
        let (Bench { words, bytes, abandoned, .. }, memo) = (&mut *self.bench, &mut self.run.memo);
        let mut put_off = false;
        for index in section.digests.clone() {
            let step = &self.path.digests[index];
            if self.unknown.meets(self.path, step.needs) {
                continue;
            }
            if let Some(output) = memo.recall(step, words, &mut self.next_digest) {
                words[usize::from(step.output)] = *output;
                continue;
            }
            self.work += step.digest.work(step.input.bytes.into());
            if self.work > self.work_max {
                *abandoned = true;
                break;
            } else if source.put_off(index, step, words) {
                put_off = true;
            } else {
                bytes.clear();
                step.input.append_to(bytes, words);
                words[usize::from(step.output)] = step.digest.of(bytes);
                memo.add(step, words);
            }
        }
        put_off
    }

    pub fn deliver(&mut self, digest: usize, output: U256) {
        let step = &self.path.digests[digest];
        self.bench.words[usize::from(step.output)] = output;
        self.run.memo.add(step, &self.bench.words);
    }

    #[inline(never)]
    fn read(&mut self, section: &Section, source: &mut impl Source) {
        let path = self.path;
        let end = self.departure.map_or(u16::MAX, |departure| departure.position);
        for &at in &path.read_order[section.reads.clone()] {
            let (at, read) = (usize::from(at), &path.reads[usize::from(at)]);
            if read.position >= end
                || self.unknown.meets(path, read.needs)
                || self.read_one(at, read, source).is_none()
            {
                self.unknown.0.get_or_insert_default().put(at);
            }
        }
    }

    #[inline(always)]
    fn read_one<S: Source>(&mut self, at: usize, read: &Read, source: &mut S) -> Option<()> {
        let (run, bench) = (&mut *self.run, &mut *self.bench);
        let words = &mut bench.words[..];
        let word = |register| &words[usize::from(register)];
        let name = Name { address: word(read.address), slot: read.slot.map(word) };
        source.meet(at, read, name, &mut run.foreseen).then_some(())?;

        let mut index = self.next_key;
        if !run.keys.entries.get(index).is_some_and(|(key, _)| name.is(key)) {
            let found = run.keys.find_or_add(name);
            bench.abandoned |= found.is_none();
            index = found?;
            // While the indexes rise, no two are the same.
            self.may_clash |= index < self.next_key;
        }
        (self.next_key, bench.bound[at]) = (index + 1, index as u16);
        if read.picks_keys && !run.keys.marks[index].picks_keys {
            run.keys.marks[index].picks_keys = true;
        }

        let value = source.value(&run.keys, index)?;
        if read.slot.is_some() {
            words[usize::from(read.word)] = value.word();
            if !S::EXACT {
                let mark = &mut run.keys.marks[index];
                mark.is_nonce |= read.is_nonce;
                if mark.is_nonce {
                    words[usize::from(read.word)] += U256::from(run.nonces.ahead);
                }
            }
            return Some(());
        }
        let mut account = value.account();
        // Only a genesis can store such an account, and merely touching it would remove it.
        bench.abandoned |= account.code_hash.is_zero()
            || (matches!(value, Value::Account(_)) && account == Account::default());
        // A worker's view of the sender may be a thousand transactions old.
        if !S::EXACT && at == usize::from(self.path.sender) {
            account.balance = account.balance.max(run.call.upfront);
        }
        words[usize::from(read.word)] = account.balance;
        if let Some(register) = read.code_hash {
            words[usize::from(register)] = account.code_hash.into();
        }
        if let Some(register) = read.nonce {
            words[usize::from(register)] = U256::from(account.nonce);
        }
        Some(())
    }

    /// The read's index among the run's keys.
    #[inline]
    pub fn bound(&self, read: u16) -> Option<usize> {
        Some(self.bench.bound[usize::from(read)]).filter(|&index| index != UNBOUND).map(usize::from)
    }

    /// Checks that the reads so far share keys exactly as they did in the trace. Returns whether
    /// there is a new departure.
    fn compare_keys(&mut self) -> bool {
        let Bench { bound, firsts, .. } = &mut *self.bench;
        firsts.clear();
        firsts.resize(self.run.keys.entries.len(), u16::MAX);
        let clash =
            (0..).zip(self.path.reads.iter().zip(&*bound)).find_map(|(at, (read, &index))| {
                let first = firsts.get_mut(usize::from(index))?;
                *first = at.min(*first);
                (*first != read.first && bound[usize::from(read.first)] != UNBOUND)
                    .then_some((read.position, *first))
            });
        clash.is_some_and(|(position, first)| self.depart(position, U256::from(first)))
    }

    /// The gas that is left at the end and the refund, once all reads are known. `None` if any frame
    /// runs out.
    pub fn gas_at_end(&mut self) -> Option<(u64, u64)> {
        let (path, listed) = (self.path, self.listed());
        let Bench { words, meter, .. } = &mut *self.bench;
        let left = meter.left_after(&path.events, path.last_gas, listed, words)?;
        Some((left, meter.refund as u64))
    }

    /// Sorts the writes whose keys are known. They are nearly in order already.
    pub fn order_writes(&mut self) {
        let (Run { order, keys, .. }, bound) = (&mut *self.run, &self.bench.bound);
        let key = |write: u16| {
            let index = bound[usize::from(self.path.writes[usize::from(write)].read)];
            keys.entries.get(usize::from(index)).map(|(key, _)| key)
        };
        let order = &mut order[..];
        for sorted in 1..order.len() {
            let Some(next) = key(order[sorted]) else { continue };
            for at in (0..sorted).rev() {
                if key(order[at]).is_some_and(|earlier| precedes(earlier, next)) {
                    break;
                }
                order.swap(at, at + 1);
            }
        }
    }
}

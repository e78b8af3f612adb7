//! One pass over a path, from its first operation, which changes paths where a guard fails.
//!
//! Workers make them, and so does the executor for a run that has left its slice. They differ in their [`Source`]: where values come
//! from, and whether digests wait for a batch. A read without a value is unknown. Arithmetic on it
//! goes on regardless, but no guard, digest or key that needs it is looked at.
//!
//! A worker's pass stops for each level of reads. It goes on from there if its bench has not been used
//! meanwhile, and otherwise starts again.

use std::mem::take;

use alloy_primitives::U256;
use forewarn_types::{BlockEnv, Transaction, Value, briefly};

use super::keys::{Keys, Name};
use super::sheet::{Context, Sheet, UNBOUND, listed};
use super::{Foreseen, Run};
use crate::program::gas::Prices;
use crate::program::limits::work_max;
use crate::program::path::{Digesting, Needs, Path, Read, Section, Test, extend_trail};
use crate::program::set::Set;
use crate::program::shelf::Shelf;

/// The memory of a pass. The next one keeps only the constants, which spares copying them.
#[derive(Default)]
pub struct Bench {
    pub(super) sheet: Sheet,
    /// The path whose constants it holds.
    holds: Option<u64>,
    /// It has met something that only revm handles, or run out of work.
    abandoned: bool,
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
    pub fn meets(&self, sets: &[Set], needs: Needs) -> bool {
        self.0.as_ref().is_some_and(|reads| reads.meets(&sets[usize::from(needs)]))
    }

    pub fn put(&mut self, read: usize) {
        self.0.get_or_insert_default().put(read);
    }

    pub fn reads(&self) -> Set {
        self.0.unwrap_or_default()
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
            work_max: work_max(path.shape.data_bytes),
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
            bench.sheet.words.resize(registers.max(bench.sheet.words.len()), U256::ZERO);
            bench.sheet.words[..path.constants.len()].copy_from_slice(&path.constants);
        }
        bench.sheet.bound.clear();
        bench.sheet.bound.resize(path.reads.len(), UNBOUND);
        bench.sheet.meter.reset(self.run.call.gas_at_start);
        self.work += path.work;
        bench.abandoned = false;
        (self.section, self.next_key, self.next_digest) = (0, 0, 0);
        (self.unknown, self.departure) = Default::default();
        self.may_clash = path.shares_keys;
        let settled = &self.run.settled;
        if settled.path == Some(path.serial) {
            for (&register, word) in path.carried.iter().zip(&settled.words) {
                bench.sheet.words[usize::from(register)] = *word;
            }
            (self.section, self.next_digest) = (path.settled, settled.next_digest);
        }
    }

    /// Keeps the words of the settled sections, which it has just passed.
    fn settle(&mut self) {
        let (Run { settled, memo, .. }, words) = (&mut *self.run, &self.bench.sheet.words);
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

    fn prices(&self) -> Prices<'a> {
        Prices { events: &self.path.ending.events, tolls: &[], list: listed(self.transaction) }
    }

    fn compute(&mut self, section: &Section) {
        let (path, prices) = (self.path, self.prices());
        let context =
            Context { call: &self.run.call, transaction: self.transaction, env: &self.env, prices };
        let first = path.first_result + section.operations.start;
        self.bench.sheet.compute(&path.operations[section.operations.clone()], first, &context);
    }

    /// Returns whether there is a new departure.
    fn check_guards(&mut self, section: &Section) -> bool {
        let (path, sheet) = (self.path, &self.bench.sheet);
        // They are in the order of their positions.
        let guards = &path.guards[section.guards.clone()];
        let Some(guard) = sheet.failed(guards, &self.unknown, &path.needs) else { return false };
        let outcome = match guard.test {
            Test::Fixed => sheet.words[usize::from(guard.operands[0])],
            Test::Equal | Test::Less => U256::from(!guard.expected),
        };
        self.depart(guard.position, outcome)
    }

    /// Returns whether any was put off.
    #[inline(never)]
    fn digest(&mut self, section: &Section, source: &mut impl Source) -> bool {
        let (Bench { sheet, abandoned, .. }, memo) = (&mut *self.bench, &mut self.run.memo);
        let mut put_off = false;
        for index in section.digests.clone() {
            let step = &self.path.digests[index];
            if self.unknown.meets(&self.path.needs, step.needs)
                || sheet.recall(step, memo, &mut self.next_digest)
            {
                continue;
            }
            self.work += step.digest.work(step.input.bytes.into());
            if self.work > self.work_max {
                *abandoned = true;
                break;
            } else if source.put_off(index, step, &sheet.words) {
                put_off = true;
            } else {
                sheet.digest(step, memo);
            }
        }
        put_off
    }

    pub fn deliver(&mut self, digest: usize, output: U256) {
        let step = &self.path.digests[digest];
        self.bench.sheet.words[usize::from(step.output)] = output;
        self.run.memo.add(step, &self.bench.sheet.words);
    }

    #[inline(never)]
    fn read(&mut self, section: &Section, source: &mut impl Source) {
        let path = self.path;
        let end = self.departure.map_or(u16::MAX, |departure| departure.position);
        for &at in &path.read_order[section.reads.clone()] {
            let (at, read) = (usize::from(at), &path.reads[usize::from(at)]);
            if read.position >= end
                || self.unknown.meets(&path.needs, read.needs)
                || self.read_one(at, read, source).is_none()
            {
                self.unknown.put(at);
            }
        }
    }

    #[inline(always)]
    fn read_one<S: Source>(&mut self, at: usize, read: &Read, source: &mut S) -> Option<()> {
        let (run, bench) = (&mut *self.run, &mut *self.bench);
        let words = &mut bench.sheet.words[..];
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
        (self.next_key, bench.sheet.bound[at]) = (index + 1, index as u16);
        run.keys.note_picking(index, read.picks_keys);

        let value = source.value(&run.keys, index)?;
        bench.abandoned |= !read.target.load(value, words);
        if !S::EXACT {
            let (word, mark) =
                (&mut words[usize::from(read.target.word)], &mut run.keys.marks[index]);
            mark.is_nonce |= read.is_nonce;
            if mark.is_nonce {
                *word += U256::from(run.nonces.ahead);
            }
            // A worker's view of the sender may be a thousand transactions old.
            if at == usize::from(self.path.ending.sender) {
                *word = run.call.upfront.max(*word);
            }
        }
        Some(())
    }

    /// Checks that the reads so far share keys exactly as they did in the trace. Returns whether
    /// there is a new departure.
    fn compare_keys(&mut self) -> bool {
        let reads = &self.path.reads;
        let clash = self.bench.sheet.clash(&self.run.keys, |at| reads[at].first);
        clash.is_some_and(|(at, first)| self.depart(reads[at].position, U256::from(first)))
    }

    /// As [`Sheet::gas_at_end`].
    pub fn gas_at_end(&mut self) -> Option<(u64, u64)> {
        let prices = self.prices();
        self.bench.sheet.gas_at_end(&prices, self.path.ending.last_gas)
    }

    pub fn order_writes(&mut self) {
        let Run { order, keys, .. } = &mut *self.run;
        keys.sort(order, &self.path.ending.writes, &self.bench.sheet.bound);
    }
}

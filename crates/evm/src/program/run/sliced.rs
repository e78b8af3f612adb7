//! The executor's run of a slice, on the true values.

use alloy_primitives::U256;
use forewarn_types::{BlockEnv, Transaction};

use super::Run;
use super::answers::{Answer, Answers};
use super::keys::{Keys, Name};
use super::kit::Kit;
use super::pass::Unknown;
use super::sheet::{Context, Sheet, UNBOUND, listed};
use super::tape::{Entry, Tape};
use crate::program::gas::Prices;
use crate::program::slice::{Cause, Pick, Slice};
use crate::program::word::is_equal;
use crate::view::StateView;

/// Why a turn needed more than its slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    /// No worker has packed one for the path that it is on.
    NoKit,
    /// A key that it only reads has changed.
    Changed,
    /// A word that goes into a key or a digest is not the worker's.
    Pin,
    /// The call goes another way.
    Guard,
    /// A value is lacking or is only for revm, or the digests take too long.
    Other,
}

impl Exit {
    pub fn name(self) -> &'static str {
        match self {
            Self::NoKit => "no_kit",
            Self::Changed => "changed",
            Self::Pin => "pin",
            Self::Guard => "guard",
            Self::Other => "other",
        }
    }
}

/// The memory of a slice's run, and what the last one found.
#[derive(Default)]
pub struct Sliced {
    pub sheet: Sheet,
    order: Vec<u16>,
    /// Picks without a value.
    pub unknown: Unknown,
    /// What a looser slice would not have left for.
    pub causes: Vec<Cause>,
    /// Whether a key that it loads and does not write has changed.
    has_news: bool,
    /// Of the digests that it has computed.
    pub work: usize,
    /// Whether any pick has another key than the kit's, and whether it may be another read's.
    has_moved: bool,
    may_clash: bool,
}

pub enum End {
    Done(Entry),
    /// A pick has no value, and no guard that does without it has failed.
    Blocked,
    /// It is invalid, or runs out of gas.
    Left,
}

impl Sliced {
    /// Whether its last run needed more than the tightest slice has.
    pub fn is_stirred(&self) -> bool {
        self.has_news || self.has_moved || self.work > 0
    }

    /// The run's kit must [fit](Kit::fits).
    #[inline(never)]
    pub fn run(
        &mut self,
        run: &mut Run,
        (view, said): (&mut impl StateView, &mut Answers),
        env: &BlockEnv,
        transaction: &Transaction,
        tape: &mut Tape,
    ) -> Result<End, Exit> {
        let Run { kit, call, keys, memo, .. } = run;
        let kit = kit.as_ref().ok_or(Exit::NoKit)?;
        let slice = &*kit.slice;
        self.begin(kit, call.gas_at_start);
        self.load(slice, keys, view, said)?;

        // The transaction is another core's memory, and only the price of a pick needs it.
        let list = if slice.picks.is_empty() { &[] } else { listed(transaction) };
        let prices = Prices { events: &slice.ending.events, tolls: &kit.tolls, list };
        let (context, mut next_digest) =
            (Context { call, transaction, env, prices }, kit.next_digest);
        for stage in &slice.stages {
            let first = slice.first_result + stage.operations.start;
            self.sheet.compute(&slice.operations[stage.operations.clone()], first, &context);
            for pin in &slice.pins[stage.pins.clone()] {
                let [a, b] = pin.words.map(|at| &self.sheet.words[usize::from(at)]);
                if !is_equal(a, b) {
                    self.causes.push(Cause::Pin(pin.source));
                    return Err(Exit::Pin);
                }
            }
            let guards = &slice.guards[stage.guards.clone()];
            if self.sheet.failed(guards, &self.unknown, &slice.needs).is_some() {
                return Err(Exit::Guard);
            }
            for step in &slice.digests[stage.digests.clone()] {
                if !self.unknown.meets(&slice.needs, step.needs)
                    && !self.sheet.recall(step, memo, &mut next_digest)
                {
                    self.work += step.digest.work(step.input.bytes.into());
                    (self.work <= slice.spare_work).then_some(()).ok_or(Exit::Other)?;
                    self.sheet.digest(step, memo);
                }
            }
            for pick in &slice.picks[stage.picks.clone()] {
                self.pick(kit, pick, keys, view, said)?;
            }
            if self.may_clash && self.sheet.clash(keys, |at| slice.firsts[at]).is_some() {
                return Err(Exit::Guard);
            }
        }
        if !self.unknown.is_empty() {
            return Ok(End::Blocked);
        }
        let gas = self.sheet.gas_at_end(&prices, slice.ending.last_gas);
        Ok(gas.and_then(|gas| self.finish(run, said, gas, tape)).map_or(End::Left, End::Done))
    }

    fn begin(&mut self, kit: &Kit, gas: u64) {
        let (Sheet { words, bound, meter, .. }, slice) = (&mut self.sheet, &kit.slice);
        let registers = slice.first_result + slice.operations.len();
        words.resize(registers.max(words.len()), U256::ZERO);
        let (constants, rest) = words.split_at_mut(slice.constants.len());
        constants.copy_from_slice(&slice.constants);
        rest[..slice.inputs].copy_from_slice(&kit.words[..slice.inputs]);
        bound.clear();
        bound.extend_from_slice(&kit.bound);
        slice.picks.iter().for_each(|pick| bound[usize::from(pick.load.read)] = UNBOUND);
        meter.reset(gas);
        self.causes.clear();
        (self.unknown, self.work) = Default::default();
        (self.has_news, self.has_moved, self.may_clash) = Default::default();
    }

    /// Asks about every key that the kit names.
    #[inline(always)]
    fn load(
        &mut self,
        slice: &Slice,
        keys: &Keys,
        view: &mut impl StateView,
        said: &mut Answers,
    ) -> Result<(), Exit> {
        let Sheet { words, bound, .. } = &mut self.sheet;
        let (words, bound) = (&mut words[..], &bound[..]);
        let (entries, hashes) = (&keys.entries[..], &keys.hashes[..]);
        for &read in &slice.watched {
            let index = usize::from(bound[usize::from(read)]);
            let (key, seen) = &entries[index];
            let newer = view.newer(key, hashes[index]);
            match said.note(index, newer.map(|value| value.filter(|value| value != seen))) {
                Answer::AsSupplied => {}
                Answer::Other(_) => self.causes.push(Cause::Changed(read)),
                Answer::NotAsked | Answer::Unavailable => return Err(Exit::Other),
            }
        }
        if !self.causes.is_empty() {
            return Err(Exit::Changed);
        }
        for load in &slice.live {
            let index = usize::from(bound[usize::from(load.read)]);
            let (key, seen) = &entries[index];
            let answer = said.note(index, view.changed_by_hash(key, hashes[index], seen));
            self.has_news |= answer != Answer::AsSupplied && !load.is_written;
            said.value(keys, index).filter(|it| load.target.load(it, words)).ok_or(Exit::Other)?;
        }
        Ok(())
    }

    fn pick(
        &mut self,
        kit: &Kit,
        pick: &Pick,
        keys: &mut Keys,
        view: &mut impl StateView,
        said: &mut Answers,
    ) -> Result<(), Exit> {
        let (Sheet { words, bound, .. }, read) = (&mut self.sheet, usize::from(pick.load.read));
        if self.unknown.meets(&kit.slice.needs, pick.needs) {
            self.unknown.put(read);
            return Ok(());
        }
        let word = |register| &words[usize::from(register)];
        let name = Name { address: word(pick.address), slot: pick.slot.map(word) };
        let mut index = usize::from(kit.bound[read]);
        if !keys.entries.get(index).is_some_and(|(key, _)| name.is(key)) {
            let known = keys.entries.len();
            index = keys.find_or_add(name).ok_or(Exit::Other)?;
            keys.note_picking(index, pick.picks_keys);
            self.has_moved = true;
            self.may_clash |= index < known || kit.slice.shares_keys;
        }
        bound[read] = index as u16;
        let has_changed = said.ask(view, keys, index) != Answer::AsSupplied;
        self.has_news |= has_changed && !pick.load.is_written;
        match said.value(keys, index) {
            Some(value) if pick.load.target.load(value, words) => {}
            Some(_) => return Err(Exit::Other),
            None => self.unknown.put(read),
        }
        Ok(())
    }

    fn finish(
        &mut self,
        run: &Run,
        said: &Answers,
        gas: (u64, u64),
        tape: &mut Tape,
    ) -> Option<Entry> {
        let Kit { slice, order, .. } = run.kit.as_ref()?;
        let mut order = &order[..];
        if self.has_moved {
            order.clone_into(&mut self.order);
            run.keys.sort(&mut self.order, &slice.ending.writes, &self.sheet.bound);
            order = &self.order;
        }
        let entry = tape.record(run, (&slice.ending, order), &self.sheet, said, gas)?;
        tape.keep(&slice.logged, &self.sheet.words);
        Some(entry)
    }
}

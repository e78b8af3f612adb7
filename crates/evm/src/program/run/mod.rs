//! One transaction's way along a program.
//!
//! Workers and the executor drive a run with one loop: do what is pending, change paths if a guard
//! has failed, and give the reads whose keys are known their values. They differ in where values
//! come from (a [`Source`]), and in whether digests wait for a batch.

mod conclude;
mod evaluate;
mod keys;

use alloy_primitives::{Address, Log, U256};
use forewarn_types::{BlockEnv, Key, Transaction, Value};
use smallvec::SmallVec;

pub use self::conclude::Conclusion;
pub use self::evaluate::Bench;
use self::evaluate::Remembered;
use self::keys::{Binding, Mark, Set, Source, Supplied};
use super::call::Call;
use super::gas::Meter;
use super::library::Shelf;
use super::limits::SWITCHES_MAX;
use super::path::{Operation, Path, Test, extend_trail};
use super::registers::Registers;
use super::word::halves;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It needs [`Runner::advance`](super::Runner::advance), after any values that it wants.
    Reading,
    /// It wants nothing more before its turn.
    Ready,
    /// With these values, no known path goes on. With those at its turn one still may.
    Left,
}

/// One transaction's run. It belongs to that transaction, and to the library that started it.
#[derive(Clone, Debug)]
pub struct Run {
    /// The serial of its path. A pointer would make every run write to the path's count.
    path: u64,
    stage: Stage,
    call: Call,
    env: BlockEnv,
    registers: Registers,
    /// Each key once, from all the paths that it has tried, and a mark for each.
    reads: Vec<(Key, Value)>,
    marks: Vec<Mark>,
    /// The low bits of their prints, which spare most new keys a search.
    prints: Set,
    /// How many keys workers have wanted. The rest came up at its turn, and hold no value.
    wanted: usize,
    supplied: usize,
    /// For each of the path's reads.
    bindings: SmallVec<[Binding; 24]>,
    /// The reads whose keys are known but not bound, and those that are bound but not fed.
    keyed: Set,
    hungry: Set,
    /// Whether `clash` must be worked out again.
    may_clash: bool,
    /// A read whose key is not equal to just those that the path expects, and the first read that
    /// has that key.
    clash: Option<(u8, u8)>,
    /// The path's writes, and whether they have been sorted since a read was last bound.
    order: SmallVec<[u8; 24]>,
    ordered: bool,
    logs: Vec<Log>,
    /// Digests from the paths that it has left.
    remembered: Vec<Remembered>,
    /// How often it has been concluded.
    turn: u32,
    switches: u32,
    /// Its path is a guess among several codes, so it wants no slot until it knows the callee's.
    wary: bool,
    /// It has met something that only revm handles.
    abandoned: bool,
}

/// A decision of the path that went another way.
struct Departure {
    position: u16,
    outcome: U256,
}

/// Why [`Run::drive`] stopped.
#[derive(PartialEq, Eq)]
enum Pause {
    Digests,
    /// Nothing more follows from the values at hand, and no guard is known to fail.
    OnPath,
    /// The same, but the decision at this position leads off every known path.
    Astray(u16),
}

impl Run {
    pub(super) fn new(path: &Path, call: Call, env: BlockEnv, wary: bool) -> Self {
        Self {
            path: path.serial,
            stage: Stage::Reading,
            call,
            env,
            registers: Registers::new(path),
            reads: Vec::with_capacity(path.reads.len()),
            marks: Vec::with_capacity(path.reads.len()),
            prints: Set::default(),
            wanted: 0,
            supplied: 0,
            bindings: SmallVec::from_elem(Binding::NONE, path.reads.len()),
            keyed: Set::default(),
            hungry: Set::default(),
            may_clash: false,
            clash: None,
            order: (0..path.writes.len() as u8).collect(),
            ordered: false,
            logs: Vec::new(),
            remembered: Vec::new(),
            turn: 0,
            switches: 0,
            wary,
            abandoned: false,
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Every key that it has wanted, once, with the value that was supplied. Concluding changes
    /// none. Code is never among them, because a path fixes the hash in the account. A new run has
    /// none until it is advanced.
    pub fn reads(&self) -> &[(Key, Value)] {
        &self.reads[..self.wanted]
    }

    /// The index of the first read that has no value. The reads from there on are wanted now.
    pub fn supplied(&self) -> usize {
        self.supplied
    }

    /// Gives a wanted read its value. A read that has one keeps it.
    pub fn supply(&mut self, index: usize, value: Value) {
        if !std::mem::replace(&mut self.marks[index].supplied, true) {
            self.reads[index].1 = value;
        }
        while self.marks.get(self.supplied).is_some_and(|mark| mark.supplied) {
            self.supplied += 1;
        }
    }

    /// Whether this read's value goes into another read's key. It also knows the keys that came
    /// up in concluding.
    pub fn picks_keys(&self, key: &Key) -> bool {
        self.find(key).is_some_and(|index| self.marks[index].picks_keys)
    }

    pub(super) fn path(&self) -> u64 {
        self.path
    }

    pub(super) fn sender(&self) -> Address {
        self.call.sender
    }

    pub(super) fn callee(&self) -> Address {
        self.call.to
    }

    pub(super) fn is_wary(&self) -> bool {
        self.wary
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.abandoned
    }

    /// Goes as far as the supplied values allow. Returns whether it has put digests into the
    /// bench's batch, in which case it must be given them and advanced again.
    pub(super) fn advance(
        &mut self,
        shelf: &Shelf,
        transaction: &Transaction,
        bench: &mut Bench,
    ) -> bool {
        let Some(mut path) = shelf.path(self.path) else {
            self.stage = Stage::Left;
            return false;
        };
        let pause = self.drive(shelf, &mut path, transaction, bench, &mut Supplied);
        self.wanted = self.reads.len();
        self.stage = match pause {
            Pause::Digests => return true,
            _ if self.abandoned => Stage::Left,
            _ if self.supplied < self.reads.len() => Stage::Reading,
            Pause::OnPath if !self.runs_out_of_gas(path) => Stage::Ready,
            _ => Stage::Left,
        };
        if self.stage == Stage::Ready {
            self.order_writes(path);
        }
        false
    }

    pub(super) fn accept_digest(&mut self, path: &Path, operation: u16, word: U256) {
        self.registers.edit(path).set(operation, halves(&word));
    }

    fn runs_out_of_gas(&self, path: &Path) -> bool {
        self.registers.is_known(path.gas_at_end)
            && Meter::unpack(self.registers.word(path, path.gas_at_end)).is_none()
    }

    fn drive<'s>(
        &mut self,
        shelf: &'s Shelf,
        path: &mut &'s Path,
        transaction: &Transaction,
        bench: &mut Bench,
        source: &mut impl Source,
    ) -> Pause {
        loop {
            self.feed(path, source);
            if self.evaluate(path, transaction, bench) {
                return Pause::Digests;
            }
            if std::mem::take(&mut self.may_clash) {
                self.compare_keys(path);
            }
            let departure = self.departure(path);
            if let Some(Departure { position, outcome }) = departure
                && self.switches < SWITCHES_MAX
            {
                let at = usize::from(position);
                let trail = extend_trail(path.trail[at], &outcome);
                if let Some(next) = shelf.likeliest(path.shape, at + 1, trail) {
                    self.switch(path, next);
                    continue;
                }
            }
            // An earlier guard that is still unknown may yet lead somewhere, so its keys are read.
            let astray = departure.map(|departure| departure.position);
            if !self.bind(path, astray.unwrap_or(u16::MAX), source) {
                return astray.map_or(Pause::OnPath, Pause::Astray);
            }
        }
    }

    /// The first decision that is known to go another way than the path.
    fn departure(&self, path: &Path) -> Option<Departure> {
        let guard = self.registers.first_failed_guard(path).map(|at| {
            let Operation::Guard { test, operands, expected, position } = path.steps[at].operation
            else {
                unreachable!("only guards fail")
            };
            let outcome = match test {
                Test::Fixed => *self.registers.word(path, operands[0]),
                Test::Equal | Test::Less => U256::from(!expected),
            };
            Departure { position, outcome }
        });
        let clash = self.clash.map(|(read, first)| Departure {
            position: path.reads[usize::from(read)].position,
            outcome: U256::from(first),
        });
        guard.into_iter().chain(clash).min_by_key(|departure| departure.position)
    }

    /// Starts again on another path. Only values and digests carry over, each found by its input.
    fn switch<'s>(&mut self, path: &mut &'s Path, next: &'s Path) {
        self.remember_digests(path);
        *path = next;
        self.path = next.serial;
        self.registers = Registers::new(next);
        self.bindings = SmallVec::from_elem(Binding::NONE, next.reads.len());
        (self.keyed, self.hungry) = Default::default();
        self.clash = None;
        self.order = (0..next.writes.len() as u8).collect();
        self.logs.clear();
        self.switches += 1;
    }
}

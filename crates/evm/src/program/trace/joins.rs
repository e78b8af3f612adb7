//! Branches that join again. Both arms are walked without revm, and what differs becomes a select.
//!
//! An arm may only compute and use memory. A walk adds nodes and no guard, and looks at no value of
//! this trace except to count the instructions that revm is about to run. So what it finds holds for
//! every input that passes the guards so far, and does not go [astray](Arm::astray).

use alloy_primitives::{B256, U256};
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::*;
use revm::interpreter::instructions::{GasTable, gas_table};
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{Interpreter, STACK_LIMIT};

use super::bytes::{Byte, padded};
use super::graph::{Id, ZERO};
use super::{DIVERGED, Traced, Tracer};
use crate::program::digest::Digest;
use crate::program::gas::{self, Charge};
use crate::program::habits::Site;
use crate::program::limits::{JOIN_DEPTH_MAX, JOIN_STEPS_MAX, MEMORY_BYTES_MAX, WALKED_MAX};
use crate::program::path::Test;

/// No fork changes the price of an instruction that an arm may have.
const PRICES: GasTable = gas_table();
/// Instructions that an arm runs at a time.
const STRETCH_MAX: usize = 1_000;
/// The same for a branch that has not gone both ways, but is so short that it is joined regardless.
const SHORT_MAX: usize = 32;
/// Words of memory that an arm may write, or hash at once.
const WORDS_MAX: usize = 32;

/// A frame, some way after a branch.
#[derive(Clone)]
struct Arm {
    at: usize,
    stack: Vec<Id>,
    /// Words that it has written over the frame's memory, in order, by their offsets.
    stores: Vec<(usize, Id)>,
    memory_words: usize,
    /// Its gas is the sum of these two.
    fixed: u32,
    extra: Id,
    /// Not zero if some branch within it does not go as it always has. The rest then means nothing.
    astray: Id,
    /// The instructions that lead here with this trace's values.
    route: usize,
}

/// Why an arm has stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stop {
    /// Before a `JUMPI` that goes both ways.
    Fork,
    Stuck,
}

/// revm is on its way to a join, where the tracer is already.
pub struct Ahead {
    steps: usize,
    at: usize,
    /// What revm must have left there, if it has enough.
    gas: u64,
}

struct Walk<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    code: &'a Bytecode,
    code_hash: B256,
    /// The count of walked steps at which it gives up.
    end: usize,
    /// Whether it joins only a short branch, with none inside.
    is_short: bool,
}

impl Tracer<'_> {
    /// Notes the way that `real` goes, if it is before a `JUMPI`, and gives the site.
    pub(super) fn note_way(&mut self, real: &Interpreter) -> Option<Site> {
        let [.., condition, _] = real.stack.data()[..] else { return None };
        (real.bytecode.opcode() == JUMPI).then(|| {
            let site = Site::new(self.frame().code_hash, real.bytecode.pc(), real.stack.len());
            let way = site.way(!condition.is_zero());
            self.news.extend((!self.habits.has(way)).then_some(way));
            site
        })
    }

    /// Takes the tracer to where the arms of the `JUMPI` at `site` join, if they do.
    pub(super) fn join_arms(&mut self, real: &Interpreter, site: Site) {
        let [.., condition, _] = self.frame().stack[..] else { return };
        if self.graph.is_decided(condition) || self.unjoined.contains(&site) {
            return;
        }
        let position = self.graph.decisions.len();
        let is_short = ![false, true].into_iter().all(|jumps| self.habits.has(site.way(jumps)));
        if is_short {
            self.joinable.push(position as u16);
        }
        if self.walked >= WALKED_MAX || is_short && !self.habits.joins_short_branches() {
            return;
        }
        let (end, frame) = (self.walked + JOIN_STEPS_MAX, self.frame());
        let fork = Arm {
            at: real.bytecode.pc(),
            stack: frame.stack.clone(),
            stores: Vec::new(),
            memory_words: frame.memory.len().div_ceil(32),
            fixed: 0,
            extra: ZERO,
            astray: ZERO,
            route: 0,
        };
        let (code_hash, steps) = (frame.code_hash, self.steps);
        let code = &real.bytecode;
        let joined = Walk { tracer: self, code, code_hash, end, is_short }.join(&fork, 0);
        self.walked += std::mem::replace(&mut self.steps, steps) - steps;
        let Some(arm) = joined else {
            return self.unjoined.extend((!is_short).then_some(site));
        };
        self.joinable.pop_if(|_| is_short);
        let is_usual = self.graph.guard(Test::Equal, arm.astray, ZERO);
        self.joinable.extend((self.graph.decisions.len() > position).then_some(position as u16));
        if !is_usual {
            return;
        }
        self.frame().memory.resize(32 * arm.memory_words, Byte::ZERO);
        for &(offset, word) in &arm.stores {
            let bytes = self.split(word);
            self.frame().memory[offset..][..32].copy_from_slice(&bytes);
        }
        self.frame().stack = arm.stack;
        self.fixed += arm.fixed;
        self.charge(Charge::Arms { gas: arm.extra }, 0);
        let spent = u64::from(arm.fixed) + self.graph.value(arm.extra).to::<u64>();
        let gas = real.gas.remaining().wrapping_sub(spent);
        self.ahead = Some(Ahead { steps: arm.route, at: arm.at, gas });
    }

    /// After an instruction on the way to a join. At the join, revm must be as the tracer is.
    pub(super) fn catch_up(&mut self, mut ahead: Ahead, real: &Interpreter) -> Traced {
        ahead.steps -= 1;
        if ahead.steps > 0 {
            self.ahead = Some(ahead);
            return Ok(());
        }
        let stack = &self.frames.last().ok_or(DIVERGED)?.stack;
        self.steps += stack.len() / 16;
        let stack = stack.iter().map(|&id| self.graph.value(id));
        let agrees = (real.bytecode.pc(), real.gas.remaining()) == (ahead.at, ahead.gas)
            && stack.eq(real.stack.data().iter().copied());
        if agrees { Ok(()) } else { Err(DIVERGED) }
    }
}

impl Walk<'_, '_> {
    /// From before a `JUMPI` to the first `JUMPDEST` that both of its arms reach alike.
    fn join(&mut self, fork: &Arm, depth: usize) -> Option<Arm> {
        let condition = *fork.stack.iter().nth_back(1)?;
        let mut arms = [fork.clone(), fork.clone()];
        self.take_branch(&mut arms[0], true)?;
        self.take_branch(&mut arms[1], false)?;
        let mut marks = [Vec::new(), Vec::new()];
        let mut stops = [0, 1].map(|side| self.stretch(&mut arms[side], &mut marks[side]));
        loop {
            self.spend(1 + marks[0].len() * marks[1].len() / 64)?;
            let mut pairs = marks[0].iter().flat_map(|a| marks[1].iter().map(move |b| (a, b)));
            if let Some((jumped, passed)) = pairs.find(|(a, b)| self.are_alike(a, b)) {
                return self.merge(condition, jumped, passed);
            }
            // The one that is deeper in calls, or else earlier in the code, is likely to be behind.
            let forked = (0..2).filter(|&side| stops[side] == Stop::Fork && depth < JOIN_DEPTH_MAX);
            let side = forked.max_by_key(|&side| (arms[side].stack.len(), !arms[side].at))?;
            stops[side] = match self.join(&arms[side], depth + 1) {
                None => Stop::Stuck,
                Some(joined) => {
                    arms[side] = joined;
                    self.stretch(&mut arms[side], &mut marks[side])
                }
            };
        }
    }

    fn spend(&mut self, steps: usize) -> Option<()> {
        self.tracer.walked += steps + std::mem::take(&mut self.tracer.graph.steps);
        (self.tracer.walked < self.end).then_some(())
    }

    /// Two calls of one function are not worth joining until they have returned.
    fn are_alike(&self, a: &Arm, b: &Arm) -> bool {
        let are_returns = |(&a, &b)| a != b && self.target(a).and(self.target(b)).is_some();
        (a.at, a.stack.len(), a.memory_words) == (b.at, b.stack.len(), b.memory_words)
            && !a.stack.iter().zip(&b.stack).any(are_returns)
    }

    fn merge(&mut self, condition: Id, jumped: &Arm, passed: &Arm) -> Option<Arm> {
        let mut offsets: Vec<_> =
            jumped.stores.iter().chain(&passed.stores).map(|it| it.0).collect();
        offsets.sort_unstable();
        offsets.dedup();
        self.spend(jumped.stack.len() / 4 + 4 * offsets.len())?;
        let stores = offsets.into_iter().map(|offset| {
            let words = [jumped, passed].map(|arm| self.word_at(arm, offset));
            (offset, self.tracer.graph.select(condition, words))
        });
        let (stores, graph) = (stores.collect(), &mut self.tracer.graph);
        let stack = jumped.stack.iter().zip(&passed.stack);
        let fixed = jumped.fixed.min(passed.fixed);
        let extras = [jumped, passed].map(|arm| {
            let more = graph.number((arm.fixed - fixed) as usize);
            graph.apply(ADD, arm.extra, more)
        });
        Some(Arm {
            at: jumped.at,
            stack: stack.map(|(&a, &b)| graph.select(condition, [a, b])).collect(),
            stores,
            memory_words: jumped.memory_words,
            fixed,
            extra: graph.select(condition, extras),
            astray: graph.select(condition, [jumped.astray, passed.astray]),
            route: if graph.value(condition).is_zero() { passed.route } else { jumped.route },
        })
    }

    /// Runs an arm as far as it goes one way, and keeps it as it is before each `JUMPDEST`.
    fn stretch(&mut self, arm: &mut Arm, marks: &mut Vec<Arm>) -> Stop {
        for _ in 0..if self.is_short { SHORT_MAX } else { STRETCH_MAX } {
            let Some(&opcode) = self.code.original_byte_slice().get(arm.at) else { break };
            if opcode == JUMPDEST {
                self.tracer.walked += arm.stack.len() / 32;
                marks.push(arm.clone());
            }
            let stepped = match opcode {
                JUMPI => match self.pass_branch(arm) {
                    Ok(()) => Some(()),
                    Err(stop) => return stop,
                },
                _ => self.step(arm, opcode),
            };
            if stepped.and(self.spend(1)).is_none() || arm.stack.len() > STACK_LIMIT {
                break;
            }
        }
        Stop::Stuck
    }

    /// Takes an arm past its `JUMPI`: as the guards show, to a join close by, or as it has always gone.
    fn pass_branch(&mut self, arm: &mut Arm) -> Result<(), Stop> {
        let Tracer { graph, habits, .. } = &*self.tracer;
        let [.., condition, _] = arm.stack[..] else { return Err(Stop::Stuck) };
        if graph.is_decided(condition) {
            return self.take_branch(arm, !graph.value(condition).is_zero()).ok_or(Stop::Stuck);
        }
        let site = Site::new(self.code_hash, arm.at, arm.stack.len());
        let [has_jumped, has_passed] = [true, false].map(|jumps| habits.has(site.way(jumps)));
        if self.is_short {
            return Err(Stop::Stuck);
        } else if has_jumped && has_passed {
            return Err(Stop::Fork);
        } else if habits.joins_short_branches() {
            self.is_short = true;
            let joined = self.join(arm, JOIN_DEPTH_MAX);
            self.is_short = false;
            if let Some(joined) = joined {
                *arm = joined;
                return Ok(());
            }
        }
        if !has_jumped && !has_passed {
            return Err(Stop::Stuck);
        }
        let (graph, so_far) = (&mut self.tracer.graph, arm.astray);
        let one = graph.number(1);
        arm.astray =
            graph.select(condition, if has_jumped { [so_far, one] } else { [one, so_far] });
        self.take_branch(arm, has_jumped).ok_or(Stop::Stuck)
    }

    fn take_branch(&self, arm: &mut Arm, jumps: bool) -> Option<()> {
        let [target, _] = arm.pop()?;
        arm.pass(JUMPI);
        if jumps {
            arm.at = self.target(target)?;
        }
        Some(())
    }

    fn constant(&self, id: Id) -> Option<usize> {
        self.tracer.graph.as_constant(id).map(|it| it.saturating_to())
    }

    fn target(&self, id: Id) -> Option<usize> {
        self.constant(id)
            .filter(|&at| self.code.legacy_jump_table().is_some_and(|it| it.is_valid(at)))
    }

    /// `None` for an instruction that would halt, need a guard, or use more than the frame's own.
    fn step(&mut self, arm: &mut Arm, opcode: u8) -> Option<()> {
        arm.pass(opcode);
        let result = match opcode {
            JUMPDEST => return Some(()),
            POP => return arm.pop::<1>().map(drop),
            JUMP => {
                arm.at = self.target(arm.stack.pop()?)?;
                return Some(());
            }
            SWAP1..=SWAP16 => {
                let other = arm.stack.len().checked_sub(usize::from(opcode - SWAP1) + 2)?;
                let top = arm.stack.len() - 1;
                arm.stack.swap(other, top);
                return Some(());
            }
            MSTORE if arm.stores.len() < WORDS_MAX => {
                let [offset, word] = arm.pop()?;
                let offset = arm.touch(self.constant(offset)?, 32)?;
                arm.stores.push((offset, word));
                return Some(());
            }
            DUP1..=DUP16 => *arm.stack.iter().nth_back(usize::from(opcode - DUP1))?,
            PUSH0..=PUSH32 => {
                let start = arm.at;
                arm.at += usize::from(opcode - PUSH0);
                let bytes = self.code.original_byte_slice().get(start..arm.at)?;
                self.tracer.graph.constant(U256::from_be_slice(bytes))
            }
            MLOAD => {
                let offset = self.constant(arm.stack.pop()?)?;
                let offset = arm.touch(offset, 32)?;
                self.word_at(arm, offset)
            }
            KECCAK256 => {
                let [offset, bytes] = arm.pop()?;
                let bytes = self.constant(bytes).filter(|it| (1..=32 * WORDS_MAX).contains(it))?;
                let offset = arm.touch(self.constant(offset)?, bytes)?;
                arm.fixed += gas::HASHED_WORD * bytes.div_ceil(32) as u32;
                self.spend(Digest::Keccak.work(bytes))?;
                let input = self.bytes_at(arm, offset, bytes);
                let input = self.tracer.blob(&input);
                self.tracer.graph.digest(Digest::Keccak, &input)
            }
            CALLDATALOAD => {
                let offset = self.constant(arm.stack.pop()?)?;
                let bytes = padded(&self.tracer.frame().data, offset, 32);
                self.tracer.join(&bytes)
            }
            CALLDATASIZE => {
                let bytes = self.tracer.frame().data.len();
                self.tracer.graph.number(bytes)
            }
            EXP => {
                let [base, exponent] = arm.pop()?;
                let bits = self.tracer.graph.as_constant(exponent)?.bit_len();
                arm.fixed += gas::EXPONENT_BYTE * bits.div_ceil(8) as u32;
                self.spend(bits)?;
                self.tracer.graph.apply(EXP, base, exponent)
            }
            // Not `CLZ`, which some forks lack.
            ADD..=SIGNEXTEND | LT..=SAR => self.tracer.graph.compute(opcode, &mut arm.stack)?,
            _ => self.tracer.surroundings(opcode)?,
        };
        arm.stack.push(result);
        Some(())
    }

    fn bytes_at(&mut self, arm: &Arm, start: usize, count: usize) -> Vec<Byte> {
        let mut bytes = padded(&self.tracer.frame().memory, start, count);
        for &(offset, word) in &arm.stores {
            let common = offset.max(start)..(offset + 32).min(start + count);
            if !common.is_empty() {
                self.tracer.walked += 1;
                let stored = &self.tracer.split(word)[common.start - offset..common.end - offset];
                bytes[common.start - start..common.end - start].copy_from_slice(stored);
            }
        }
        bytes
    }

    fn word_at(&mut self, arm: &Arm, offset: usize) -> Id {
        let bytes = self.bytes_at(arm, offset, 32);
        self.tracer.join(&bytes)
    }
}

impl Arm {
    /// The top of the stack first.
    fn pop<const N: usize>(&mut self) -> Option<[Id; N]> {
        (self.stack.len() >= N).then(|| std::array::from_fn(|_| self.stack.pop().unwrap_or(ZERO)))
    }

    fn pass(&mut self, opcode: u8) {
        self.fixed += u32::from(PRICES[usize::from(opcode)]);
        (self.at, self.route) = (self.at + 1, self.route + 1);
    }

    /// Pays for a range of memory to exist, and gives its start.
    fn touch(&mut self, start: usize, bytes: usize) -> Option<usize> {
        let end = start.checked_add(bytes).filter(|&end| end <= MEMORY_BYTES_MAX)?;
        let words = end.div_ceil(32).max(self.memory_words);
        self.fixed += gas::memory_price(words) - gas::memory_price(self.memory_words);
        self.memory_words = words;
        Some(start)
    }
}

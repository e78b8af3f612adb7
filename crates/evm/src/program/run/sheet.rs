//! The memory in which a path or a slice is worked out, and the steps that both are made of.

use std::hint::select_unpredictable;

use alloy_consensus::Transaction as _;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::U256;
use forewarn_types::{BlockEnv, Transaction};
use revm::bytecode::opcode::{ADD, AND, OR, SUB};

use super::keys::Keys;
use super::memo::Memo;
use super::pass::Unknown;
use crate::program::call::Call;
use crate::program::gas::{Meter, Prices};
use crate::program::path::{Digesting, Guard, Operation};
use crate::program::set::Set;
use crate::program::word::{apply, apply_modular, halves, is_equal, masked, whole};

pub const UNBOUND: u16 = u16::MAX;

#[derive(Default)]
pub struct Sheet {
    pub words: Vec<U256>,
    /// For each read, its index among the run's keys.
    pub bound: Vec<u16>,
    pub meter: Meter,
    /// For each key, the first read that is bound to it.
    firsts: Vec<u16>,
    bytes: Vec<u8>,
}

/// What operations use besides words.
pub struct Context<'a> {
    pub call: &'a Call,
    pub transaction: &'a Transaction,
    pub env: &'a BlockEnv,
    pub prices: Prices<'a>,
}

pub fn listed(transaction: &Transaction) -> &[AccessListItem] {
    transaction.envelope.access_list().map_or(&[], |list| list)
}

impl Sheet {
    /// The results go to the registers from `first` on.
    #[inline(never)]
    pub fn compute(&mut self, operations: &[Operation], first: usize, context: &Context) {
        let words = &mut self.words[..];
        for (result, operation) in (first..).zip(operations) {
            let word = |register| &words[usize::from(register)];
            words[result] = whole(match *operation {
                Operation::Add([a, b]) => apply(ADD, word(a), word(b)),
                Operation::Subtract([a, b]) => apply(SUB, word(a), word(b)),
                Operation::Or([a, b]) => apply(OR, word(a), word(b)),
                Operation::And([a, b]) => apply(AND, word(a), word(b)),
                Operation::Masked(shift, [a, mask]) => masked(word(a), shift, word(mask)),
                Operation::Apply(opcode, [a, b]) => apply(opcode, word(a), word(b)),
                Operation::Modular(opcode, [a, b, modulus]) => {
                    halves(&apply_modular(opcode, word(a), word(b), word(modulus)))
                }
                Operation::Select([condition, a, b]) => {
                    halves(word(select_unpredictable(is_equal(word(condition), &U256::ZERO), b, a)))
                }
                Operation::Input(input) => {
                    halves(&context.call.input(input, context.transaction, context.env))
                }
                // If gas has run out by here, it has at the end too.
                Operation::GasLeft { events, fixed } => {
                    let left = self.meter.left_after(&context.prices, events.into(), fixed, words);
                    (0, left.unwrap_or(0).into())
                }
            });
        }
    }

    /// The first whose operands are known and that does not hold.
    #[inline(never)]
    pub fn failed<'g>(
        &self,
        guards: &'g [Guard],
        unknown: &Unknown,
        sets: &[Set],
    ) -> Option<&'g Guard> {
        let words = &self.words[..];
        guards.iter().find(|guard| !guard.holds(words) && !unknown.meets(sets, guard.needs))
    }

    /// Returns whether the memo had it. See [`Memo::recall`] for `next`.
    #[inline(always)]
    pub fn recall(&mut self, step: &Digesting, memo: &Memo, next: &mut usize) -> bool {
        let output = memo.recall(step, &self.words, next);
        output.map(|output| self.words[usize::from(step.output)] = *output).is_some()
    }

    pub fn digest(&mut self, step: &Digesting, memo: &mut Memo) {
        self.bytes.clear();
        step.input.append_to(&mut self.bytes, |at| &self.words[at]);
        self.words[usize::from(step.output)] = step.digest.of(&self.bytes);
        memo.add(step, &self.words);
    }

    /// The read's index among the run's keys.
    #[inline]
    pub fn bound(&self, read: u16) -> Option<usize> {
        Some(self.bound[usize::from(read)]).filter(|&index| index != UNBOUND).map(usize::from)
    }

    /// The first read that does not share its key as `expected`, and the first read with that key.
    pub fn clash(&mut self, keys: &Keys, expected: impl Fn(usize) -> u16) -> Option<(usize, u16)> {
        let Self { bound, firsts, .. } = self;
        firsts.clear();
        firsts.resize(keys.entries.len(), u16::MAX);
        bound.iter().enumerate().find_map(|(at, &index)| {
            let (first, expected) = (firsts.get_mut(usize::from(index))?, expected(at));
            *first = (at as u16).min(*first);
            (*first != expected && bound[usize::from(expected)] != UNBOUND).then_some((at, *first))
        })
    }

    /// The gas that is left at the end and the refund, once all reads are known. `None` if any frame
    /// runs out.
    pub fn gas_at_end(&mut self, prices: &Prices, last_gas: u32) -> Option<(u64, u64)> {
        let left = self.meter.left_after(prices, prices.events.len(), last_gas, &self.words)?;
        Some((left, self.meter.refund as u64))
    }
}

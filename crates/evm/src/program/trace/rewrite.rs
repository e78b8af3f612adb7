//! Builds arithmetic nodes, in their simplest form.
//!
//! Every rule holds for all inputs that pass the guards so far. Most of them undo what a compiler
//! does to pack and unpack fields, which is half of a payment's arithmetic.

use alloy_primitives::U256;
use revm::bytecode::opcode::*;

use super::graph::{Bits, Blob, CHAIN_MAX, Graph, Id, Node, ZERO};
use crate::program::digest::Digest;
use crate::program::word::{apply, masked, ones, whole};

/// How deep a mask is pushed into words that were put together from fields.
const UNPACKED_MAX: usize = 32;

fn shifted(word: U256, shift: i16) -> U256 {
    whole(masked(&word, shift, &U256::MAX))
}

impl Graph {
    /// Pops the operands of an arithmetic instruction, and gives its result.
    pub fn compute(&mut self, opcode: u8, stack: &mut Vec<Id>) -> Option<Id> {
        let a = self.resolve(stack.pop()?);
        Some(match opcode {
            ADDMOD | MULMOD => {
                let operands = [a, stack.pop()?, stack.pop()?].map(|id| self.resolve(id));
                self.modular(opcode, operands)
            }
            ISZERO => self.apply(EQ, a, ZERO),
            CLZ => self.apply(CLZ, a, ZERO),
            NOT => {
                let all = self.constant(U256::MAX);
                self.apply(XOR, a, all)
            }
            _ => self.apply(opcode, a, stack.pop()?),
        })
    }

    /// The first word if `condition` is not zero, and else the second.
    pub fn select(&mut self, condition: Id, words: [Id; 2]) -> Id {
        let [a, b] = words.map(|id| self.resolve(id));
        match (self.node(a), self.node(b)) {
            // As in a Merkle proof, where only the order of the two halves differs.
            (Node::Digest(Digest::Keccak, x), Node::Digest(Digest::Keccak, y))
                if a != b && x.bytes == y.bytes =>
            {
                let (pairs, bytes) = (x.words.clone().into_iter().zip(y.words.clone()), x.bytes);
                self.steps += Digest::Keccak.work(bytes);
                let words = pairs.map(|(a, b)| self.select_whole(condition, a, b)).collect();
                self.digest(Digest::Keccak, &Blob { words, bytes })
            }
            _ => self.select_whole(condition, a, b),
        }
    }

    fn select_whole(&mut self, condition: Id, a: Id, b: Id) -> Id {
        let [mut condition, mut a, mut b] = [condition, a, b].map(|id| self.resolve(id));
        for _ in 0..CHAIN_MAX {
            let Node::Apply(EQ, [inner, ZERO]) = *self.node(condition) else { break };
            (condition, a, b) = (self.resolve(inner), b, a);
        }
        let chosen = if self.value(condition).is_zero() { b } else { a };
        if a == b || self.as_constant(condition).is_some() {
            return chosen;
        }
        let (x, y) = (self.bits(a), self.bits(b));
        let bits = Bits { may: x.may | y.may, must: x.must & y.must };
        self.add_unless_certain(Node::Select([condition, a, b]), self.value(chosen), bits)
    }

    /// `opcode` with `a` on top of the stack.
    pub fn apply(&mut self, opcode: u8, a: Id, b: Id) -> Id {
        let (mut a, mut b) = (self.resolve(a), self.resolve(b));
        let fixed = |id| self.as_constant(id).is_some();
        match opcode {
            GT => return self.apply(LT, b, a),
            SGT => return self.apply(SLT, b, a),
            // One order for each pair, with any constant second.
            ADD | MUL | AND | OR | XOR | EQ if (fixed(a), a) > (fixed(b), b) => (a, b) = (b, a),
            _ => {}
        }
        let value = whole(apply(opcode, &self.value(a), &self.value(b)));
        if fixed(a) && fixed(b) {
            return self.constant(value);
        }
        if let Some(simpler) = self.simplify(opcode, a, b) {
            return simpler;
        }
        let bits = self.bits_of(opcode, a, b);
        self.add_unless_certain(Node::Apply(opcode, [a, b]), value, bits)
    }

    fn add_unless_certain(&mut self, node: Node, value: U256, bits: Bits) -> Id {
        if bits.may == bits.must { self.constant(bits.must) } else { self.add(node, value, bits) }
    }

    fn simplify(&mut self, opcode: u8, a: Id, b: Id) -> Option<Id> {
        let (first, second) = (self.as_constant(a), self.as_constant(b));
        let distance = first.map(|bits| bits.saturating_to::<u16>().min(256) as i16);
        let power = second.filter(|it| it.is_power_of_two()).map(|it| it.trailing_zeros() as i16);
        let is_signless = |id| !self.bits(id).may.bit(255);
        Some(match opcode {
            ADD | SUB | OR | XOR if b == ZERO => a,
            SUB | XOR | LT | SLT if a == b => ZERO,
            EQ if a == b => self.number(1),
            AND => self.masked(a, 0, second?),
            SHR => self.masked(b, distance?, U256::MAX),
            SHL => self.masked(b, -distance?, U256::MAX),
            DIV => self.masked(a, power?, U256::MAX),
            MUL => self.masked(a, -power?, U256::MAX),
            SLT if is_signless(a) && is_signless(b) => self.apply(LT, a, b),
            // A difference exceeds what it was taken from just when it has wrapped around.
            LT if first.is_none() => {
                let taken_from_a = |id| match *self.node(id) {
                    Node::Apply(SUB, [from, taken]) if self.resolve(from) == a => {
                        Some(self.resolve(taken))
                    }
                    _ => None,
                };
                // Users choose how long a chain of these is, so it must not decide a recursion's depth.
                let taken = taken_from_a(b).filter(|&taken| taken_from_a(taken).is_none())?;
                self.apply(LT, a, taken)
            }
            _ => return None,
        })
    }

    /// `word` shifted down by `shift` bits, or up if that is negative, and then masked.
    fn masked(&mut self, mut word: Id, mut shift: i16, mut mask: U256) -> Id {
        for _ in 0..UNPACKED_MAX {
            // From here on, the mask has no bit that the shift brings in from outside the word.
            mask &= shifted(self.bits(word).may, shift);
            if mask.is_zero() {
                return ZERO;
            }
            if shift == 0 && mask == self.bits(word).may {
                return word;
            }
            let is_hidden = |id| (shifted(self.bits(id).may, shift) & mask).is_zero();
            let inner = match *self.node(word) {
                Node::Masked(earlier, [inner, earlier_mask]) => {
                    mask &= shifted(self.value(earlier_mask), shift);
                    shift += earlier;
                    inner
                }
                Node::Apply(OR, [left, right]) if is_hidden(left) => right,
                Node::Apply(OR, [left, right]) if is_hidden(right) => left,
                _ => break,
            };
            word = self.resolve(inner);
            self.steps += 1;
        }
        let Bits { may, must } = self.bits(word);
        let [value, may, must] = [self.value(word), may, must].map(|it| shifted(it, shift) & mask);
        let node = Node::Masked(shift, [word, self.constant(mask)]);
        self.add_unless_certain(node, value, Bits { may, must })
    }

    fn bits_of(&self, opcode: u8, a: Id, b: Id) -> Bits {
        let (x, y) = (self.bits(a), self.bits(b));
        let exactly = |holds: bool| Bits { may: U256::from(holds), must: U256::from(holds) };
        match opcode {
            AND => Bits { may: x.may & y.may, must: x.must & y.must },
            OR => Bits { may: x.may | y.may, must: x.must | y.must },
            LT if x.may < y.must => exactly(true),
            LT if x.must >= y.may => exactly(false),
            EQ if !(x.must & !y.may).is_zero() || !(y.must & !x.may).is_zero() => exactly(false),
            LT | SLT | EQ => Bits::within(U256::ONE),
            ADD => Bits::within(ones(x.may.bit_len().max(y.may.bit_len()) + 1)),
            MUL => Bits::within(ones(x.may.bit_len() + y.may.bit_len())),
            SUB if self.is_at_least(a, b) => Bits::within(ones(x.may.bit_len())),
            DIV | MOD => Bits::within(ones(x.may.bit_len())),
            BYTE => Bits::within(ones(8)),
            _ => Bits::ANY,
        }
    }
}

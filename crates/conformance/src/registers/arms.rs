//! Branches whose arms join again. Most arms only compute and use memory, so a path can have both.

use alloy_primitives::U256;
use revm::bytecode::opcode::*;

use super::choices::Choices;
use super::writer::Writer;

impl Writer<'_> {
    /// Its arms hold others, to this depth.
    pub fn arms(&mut self, depth: usize) {
        self.even_condition();
        match self.dice.below(8) {
            0..=2 => self.unless(|writer| writer.arm(depth)),
            3 | 4 => self.either(|writer, _| writer.arm(depth)),
            5 => {
                self.either(|writer, _| writer.arithmetic());
                self.assign();
            }
            // As a Merkle proof does, but not always with one length.
            6 => {
                let (a, b, offset) = (self.dice.below(3), self.dice.below(7), self.near_offset());
                self.either(|writer, swaps| {
                    for (at, register) in
                        [0, 32].into_iter().zip(if swaps { [b, a] } else { [a, b] })
                    {
                        writer.load(register);
                        writer.store_at(offset + at);
                    }
                    writer.number_among(&[64, 64, 64, 64, 63, 33, 96]);
                    writer.number(offset);
                    writer.op(KECCAK256);
                });
                self.assign();
            }
            _ => self.call_from_both(depth),
        }
    }

    /// One that goes each way often.
    fn even_condition(&mut self) {
        if self.dice.one_in(2) {
            return self.condition();
        }
        let bit = self.dice.pick(&[1, 1, 2, 4, 3]);
        self.masked(bit);
        (0..self.dice.below(3)).for_each(|_| self.op(ISZERO));
    }

    /// Pushes a place in the code, for [`Self::land`].
    fn label(&mut self) -> usize {
        self.op(PUSH2);
        self.code.extend([0, 0]);
        self.code.len() - 2
    }

    /// Pops a condition. Both arms must push as many words.
    fn either(&mut self, mut arm: impl FnMut(&mut Self, bool)) {
        let (jump, height) = (self.jump_if(), self.height);
        arm(self, false);
        let end = self.label();
        self.op(JUMP);
        self.height = height;
        self.land(jump);
        arm(self, true);
        self.land(end);
    }

    /// Pops a condition. Each arm calls one function, from a place of its own.
    fn call_from_both(&mut self, depth: usize) {
        let mut calls = Vec::new();
        self.either(|writer, _| {
            let back = writer.label();
            calls.push(writer.label());
            writer.op(JUMP);
            writer.height -= 1;
            writer.land(back);
            writer.plain();
        });
        let end = self.label();
        self.op(JUMP);
        calls.into_iter().for_each(|call| self.aim(call, self.code.len()));
        self.op(JUMPDEST);
        self.height += 1;
        self.arm(depth.min(2));
        self.op(JUMP);
        self.land(end);
    }

    fn arm(&mut self, depth: usize) {
        for _ in 0..self.dice.pick(&[0, 1, 1, 2, 4]) {
            match self.dice.below(16) {
                0..=2 if depth > 1 && self.height < 2 => self.arms(depth - 1),
                3 => self.check(),
                _ => self.plain(),
            }
        }
    }

    /// A branch that seldom goes its other way, where it may end the frame in any manner.
    fn check(&mut self) {
        if self.dice.one_in(2) {
            self.masked(15)
        } else {
            self.condition()
        }
        self.unless(|writer| match writer.dice.below(8) {
            0 => writer.op(INVALID),
            // A bad jump, into the data of a push.
            1 => {
                writer.code.extend([PUSH1, JUMPDEST, POP]);
                writer.number(writer.code.len() - 2);
                writer.op(JUMP);
            }
            2 | 3 => {
                writer.range();
                writer.op(REVERT);
            }
            _ => writer.plain(),
        });
    }

    /// Words here overlap, and some lie past the end of memory.
    fn near_offset(&mut self) -> usize {
        self.dice.pick(&[0, 0, 0, 1, 31, 32, 32, 40, 64, 64, 96, 800, 20_000])
    }

    fn plain(&mut self) {
        match self.dice.below(24) {
            0..=4 => {
                let offset = self.near_offset();
                self.value();
                return self.store_at(offset);
            }
            5..=7 => {
                let offset = self.near_offset();
                self.number(offset);
                self.op_among(&[MLOAD, MLOAD, MLOAD, CALLDATALOAD]);
            }
            8 => {
                self.range();
                self.op(KECCAK256);
            }
            9 => self.op_among(&[CALLER, CALLVALUE, TIMESTAMP, NUMBER, CALLDATASIZE, GAS, MSIZE]),
            10 => {
                self.drawn(|dice| U256::from(dice.pick(&[0, 1, 255, 256, 70_000])));
                self.value();
                self.op(EXP);
            }
            11 | 12 => self.drawn(Choices::word),
            // Far up the stack, which may overflow in one arm only.
            13 if self.dice.one_in(20) => {
                let words = 1_012 + self.dice.below(8);
                self.code.extend([PUSH0].repeat(words / 2));
                self.code.extend([DUP1].repeat(words - words / 2));
                self.code.extend([POP].repeat(words));
                return;
            }
            _ => self.arithmetic(),
        }
        self.assign();
    }
}

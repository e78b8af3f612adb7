//! Writes code that keeps [`REGISTERS`] words at the bottom of the stack, and its expressions.

use alloy_primitives::{Address, U256};
use revm::bytecode::opcode::*;

use super::choices::Choices;
use super::{CALLEES, REGISTERS, Style};

const BINARY: [u8; 25] = [
    ADD, ADD, SUB, SUB, SUB, MUL, MUL, DIV, SDIV, MOD, SMOD, SIGNEXTEND, LT, GT, SLT, SGT, EQ, AND,
    OR, OR, XOR, BYTE, SHL, SHR, SAR,
];

pub(super) struct Writer<'a> {
    pub dice: &'a mut Choices,
    pub style: &'a Style,
    pub code: Vec<u8>,
    /// The words on the stack above the registers.
    pub height: usize,
    /// The depth of call at which the code being written runs, from 1.
    pub level: usize,
}

/// The stack and jumps.
impl Writer<'_> {
    pub fn op(&mut self, opcode: u8) {
        let info = OpCode::new(opcode).expect("a known opcode").info();
        self.code.push(opcode);
        self.height = self.height + usize::from(info.outputs()) - usize::from(info.inputs());
    }

    pub fn op_among(&mut self, opcodes: &[u8]) {
        let opcode = self.dice.pick(opcodes);
        self.op(opcode);
    }

    pub fn constant(&mut self, word: U256) {
        self.op(PUSH0 + word.byte_len() as u8);
        self.code.extend(word.to_be_bytes_trimmed_vec());
    }

    pub fn drawn(&mut self, draw: impl FnOnce(&mut Choices) -> U256) {
        let word = draw(self.dice);
        self.constant(word);
    }

    pub fn number(&mut self, number: usize) {
        self.constant(U256::from(number));
    }

    pub fn number_among(&mut self, numbers: &[usize]) {
        self.drawn(|dice| U256::from(dice.pick(numbers)));
    }

    pub fn number_below(&mut self, end: usize) {
        self.drawn(|dice| U256::from(dice.below(end)));
    }

    pub fn load(&mut self, register: usize) {
        let depth = self.height + register;
        assert!(depth < 16, "the register is out of reach");
        self.code.push(DUP1 + depth as u8);
        self.height += 1;
    }

    /// The first three are busier, so that values meet again.
    fn some_register(&mut self) -> usize {
        let count = self.dice.pick(&[3, REGISTERS]);
        self.dice.below(count)
    }

    pub fn register(&mut self) {
        let register = self.some_register();
        self.load(register);
    }

    /// Pops into a register.
    pub fn assign(&mut self) {
        let depth = self.height - 1 + self.some_register();
        self.code.push(SWAP1 + depth as u8);
        self.op(POP);
    }

    /// Pops into memory.
    pub fn store_at(&mut self, offset: usize) {
        self.number(offset);
        self.op(MSTORE);
    }

    /// Pops a condition. Returns the jump, for [`Self::land`].
    pub fn jump_if(&mut self) -> usize {
        self.op(PUSH2);
        self.code.extend([0, 0]);
        self.op(JUMPI);
        self.code.len() - 3
    }

    pub fn aim(&mut self, jump: usize, target: usize) {
        self.code[jump..][..2].copy_from_slice(&(target as u16).to_be_bytes());
    }

    pub fn land(&mut self, jump: usize) {
        self.aim(jump, self.code.len());
        self.op(JUMPDEST);
    }

    /// Pops a condition.
    pub fn unless(&mut self, body: impl FnOnce(&mut Self)) {
        let jump = self.jump_if();
        body(self);
        self.land(jump);
    }

    /// Pops a count above zero. The body finds what is left of it on top of the stack.
    pub fn repeat(&mut self, body: impl FnOnce(&mut Self)) {
        let start = self.code.len();
        self.op(JUMPDEST);
        body(self);
        self.number(1);
        [SWAP1, SUB, DUP1].into_iter().for_each(|opcode| self.op(opcode));
        let jump = self.jump_if();
        self.aim(jump, start);
        self.op(POP);
    }
}

/// Expressions. Each pushes one word.
impl Writer<'_> {
    pub fn value(&mut self) {
        if self.dice.one_in(4) { self.drawn(Choices::word) } else { self.register() }
    }

    pub fn masked(&mut self, mask: usize) {
        self.register();
        self.number(mask);
        self.op(AND);
    }

    pub fn offset(&mut self) {
        match self.dice.below(40) {
            0 => self.masked(0x23),
            1..=13 => self.number_below(130),
            _ => self.number_among(&[0, 0, 32, 64, 96]),
        }
    }

    pub fn length(&mut self) {
        match self.dice.below(40) {
            0 => self.masked(0x21),
            1..=13 => self.number_below(100),
            // Around Keccak's blocks.
            14 | 15 => self.number_among(&[135, 136, 137, 272, 1087, 1088]),
            _ => self.number_among(&[0, 32, 32, 64, 96]),
        }
    }

    /// Pushes two words: a length, and then an offset.
    pub fn range(&mut self) {
        self.length();
        self.offset();
    }

    pub fn slot(&mut self) {
        match self.dice.below(8) {
            0..=2 => self.number_below(4),
            3 | 4 => self.masked(3),
            5 => self.masked(self.style.slot_mask),
            6 => self.register(),
            _ => {
                if self.dice.one_in(2) {
                    self.masked(3)
                } else {
                    self.op(CALLER)
                }
                self.store_at(0);
                self.hash_of_first(32);
            }
        }
    }

    pub fn hash_of_first(&mut self, bytes: usize) {
        self.number(bytes);
        self.number(0);
        self.op(KECCAK256);
    }

    pub fn address(&mut self) {
        let word = |address: Address| U256::from_be_bytes(address.into_word().0);
        match self.dice.below(12) {
            0..=3 => self.drawn(|dice| word(dice.address_at(&CALLEES))),
            4 | 5 => self.drawn(|dice| word(dice.address())),
            6 | 7 => self.op_among(&[CALLER, ORIGIN, COINBASE, ADDRESS, ADDRESS]),
            8 => {
                self.masked(3);
                self.constant(word(self.dice.addresses[0]));
                self.op(ADD);
            }
            9 => {
                self.number_among(&[2, 3]);
                self.op(SLOAD);
            }
            _ => self.register(),
        }
    }

    pub fn gas(&mut self) {
        match self.dice.below(12) {
            0 => self.number_among(&[0, 0, 1, 2300, 2301, 3000, 5000, 25_000, 60_000, usize::MAX]),
            1 => {
                self.number(5000);
                self.op(GAS);
                self.op(SUB);
            }
            2 => {
                self.op(GAS);
                self.number(1);
                self.op(SHR);
            }
            3 => self.register(),
            4 => self.masked(0xffff),
            _ => self.op(GAS),
        }
    }

    /// Replaces the top word as compilers do to pack and unpack fields, which programs rewrite.
    pub fn reshape(&mut self) {
        match self.dice.below(9) {
            0 | 1 => {
                self.drawn(|dice| U256::from(dice.width()));
                self.op_among(&[SHL, SHR, SHL, SHR, SAR]);
            }
            2 | 3 => {
                self.drawn(Choices::mask);
                self.op(AND);
            }
            4 => {
                self.drawn(|dice| {
                    (dice.mask() << dice.width()) ^ dice.pick(&[U256::ZERO, U256::MAX])
                });
                self.op_among(&[AND, AND, AND, OR, XOR]);
            }
            5 => {
                self.drawn(|dice| U256::ONE << dice.width());
                if !self.dice.one_in(5) {
                    self.op(SWAP1);
                }
                self.op_among(&[MUL, DIV, DIV, MOD, SDIV]);
            }
            6 => {
                self.number_below(34);
                self.op_among(&[BYTE, SIGNEXTEND]);
            }
            // Before Osaka, `CLZ` halts.
            7 if self.dice.one_in(15) => self.op(CLZ),
            7 => self.op_among(&[ISZERO, NOT]),
            _ => {
                self.register();
                if self.height < 6 && self.dice.one_in(2) {
                    self.reshape();
                }
                self.op_among(&[OR, OR, OR, ADD, SUB]);
            }
        }
    }

    pub fn arithmetic(&mut self) {
        match self.dice.below(10) {
            0..=3 => {
                self.register();
                (0..=self.dice.below(4)).for_each(|_| self.reshape());
            }
            4 if self.dice.one_in(4) => {
                (0..3).for_each(|_| self.value());
                self.op_among(&[ADDMOD, MULMOD]);
            }
            4 if self.dice.one_in(4) => {
                if self.dice.one_in(3) {
                    self.masked(0x101)
                } else {
                    self.drawn(Choices::word)
                }
                self.value();
                self.op(EXP);
            }
            // A check for overflow.
            5 => {
                let register = self.dice.below(3);
                self.value();
                self.load(register);
                self.op_among(&[SUB, SUB, ADD]);
                self.load(register);
                self.op_among(&[LT, LT, GT, SLT, SGT]);
            }
            _ => {
                self.value();
                self.value();
                self.op_among(&BINARY);
                if self.dice.one_in(2) {
                    self.reshape();
                }
            }
        }
    }

    pub fn condition(&mut self) {
        if self.dice.one_in(4) {
            self.arithmetic();
        } else {
            self.value();
            self.register();
            if self.dice.one_in(4) {
                self.reshape();
            }
            self.op_among(&[LT, LT, GT, GT, SLT, SGT, EQ, EQ, SUB, XOR]);
        }
        (0..self.dice.below(3)).for_each(|_| self.op(ISZERO));
    }
}

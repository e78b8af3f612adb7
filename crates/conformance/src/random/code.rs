//! Random code that keeps its stack in order, so that most of it runs to the end.

use alloy_primitives::{Address, Bytes, U256};
use revm::bytecode::opcode::*;
use secp256k1::ecdsa::RecoverableSignature;
use secp256k1::{Message, SecretKey};

use super::{ADDRESSES, CONTRACTS, DATA_WORDS, Dice};

const BINARY: [u8; 30] = [
    ADD, ADD, SUB, SUB, MUL, DIV, SDIV, MOD, SMOD, EXP, SIGNEXTEND, LT, LT, GT, SLT, SGT, EQ, EQ,
    AND, AND, AND, OR, OR, XOR, BYTE, SHL, SHL, SHR, SHR, SAR,
];
const SURROUNDINGS: [u8; 21] = [
    ADDRESS,
    CALLER,
    CALLER,
    ORIGIN,
    CALLVALUE,
    GASPRICE,
    TIMESTAMP,
    NUMBER,
    GAS,
    SELFBALANCE,
    PC,
    MSIZE,
    CODESIZE,
    CALLDATASIZE,
    RETURNDATASIZE,
    CHAINID,
    COINBASE,
    BASEFEE,
    BLOBBASEFEE,
    GASLIMIT,
    DIFFICULTY,
];

/// The contract at `ADDRESSES[index]`. It mostly calls those after it.
pub fn contract(dice: &mut Dice, index: usize) -> Bytes {
    let mut writer = Writer { dice, index, code: Vec::new() };
    for _ in 0..2 + writer.dice.below(7) {
        writer.statement(2);
    }
    let end = writer.dice.pick(&[RETURN, RETURN, RETURN, if index > 0 { REVERT } else { RETURN }]);
    writer.range();
    writer.code.push(end);
    writer.code.into()
}

struct Writer<'a, 'b> {
    dice: &'a mut Dice<'b>,
    index: usize,
    code: Vec<u8>,
}

impl Writer<'_, '_> {
    fn push(&mut self, word: U256) {
        self.code.push(PUSH0 + word.byte_len() as u8);
        self.code.extend(word.to_be_bytes_trimmed_vec());
    }

    fn push_one_of(&mut self, numbers: &[usize]) {
        let number = self.dice.pick(numbers);
        self.push(U256::from(number));
    }

    fn op_one_of(&mut self, opcodes: &[u8]) {
        let opcode = self.dice.pick(opcodes);
        self.code.push(opcode);
    }

    fn masked(&mut self, mask: usize) {
        self.expression(1);
        self.push(U256::from(mask));
        self.code.push(AND);
    }

    /// One of `numbers`, or now and then a small number that depends on the inputs.
    fn small(&mut self, numbers: &[usize]) {
        if self.dice.one_in(12) { self.masked(33) } else { self.push_one_of(numbers) }
    }

    fn offset(&mut self) {
        self.small(&[0, 0, 0, 32, 32, 64, 1, 4, 12, 31, 36, 100]);
    }

    fn length(&mut self) {
        self.small(&[0, 1, 20, 32, 32, 33, 64, 68, 132]);
    }

    fn range(&mut self) {
        self.length();
        self.offset();
    }

    fn argument(&mut self) {
        let word = self.dice.below(DATA_WORDS);
        self.push(U256::from(4 + 32 * word));
        self.code.push(CALLDATALOAD);
    }

    fn slot(&mut self) {
        match self.dice.below(6) {
            0..=2 => self.push_one_of(&[0, 1, 2, 3]),
            3 => self.masked(3),
            4 => self.expression(1),
            _ => {
                self.masked(3);
                self.code.extend([PUSH0, MSTORE, PUSH1, 32, PUSH0, KECCAK256]);
            }
        }
    }

    fn address(&mut self) {
        let later = self.index + 1 + self.dice.below(2);
        let address = match self.dice.below(10) {
            0..=4 if later < CONTRACTS => ADDRESSES[later],
            5 => return self.argument(),
            6 => return self.op_one_of(&[CALLER, ORIGIN, COINBASE]),
            7 if self.dice.one_in(2) => return self.expression(1),
            _ => self.dice.pick(&ADDRESSES[5..]),
        };
        self.push_address(address);
    }

    fn push_address(&mut self, address: Address) {
        self.push(address.into_word().into());
    }

    /// Leaves one word on the stack.
    fn expression(&mut self, depth: usize) {
        let Some(depth) = depth.checked_sub(1) else {
            return match self.dice.below(8) {
                0..=2 => {
                    let word = self.dice.word();
                    self.push(word);
                }
                3..=5 => self.argument(),
                6 => {
                    self.push_one_of(&[0, 1, 2, 3]);
                    self.code.push(SLOAD);
                }
                _ => self.op_one_of(&SURROUNDINGS),
            };
        };
        let last: &[u8] = match self.dice.below(20) {
            0..=6 => {
                self.expression(depth);
                if self.dice.one_in(12) {
                    self.code.push(DUP1)
                } else {
                    self.expression(depth)
                }
                &BINARY
            }
            // Masks and shifts by constants, which the tracer reasons about.
            7..=10 => {
                self.expression(depth);
                let word = self.dice.word();
                self.push(word);
                self.op_one_of(&[SWAP1, JUMPDEST]);
                &BINARY
            }
            11 => {
                self.expression(depth);
                &[ISZERO, ISZERO, ISZERO, NOT, NOT, NOT, CLZ, BLOBHASH]
            }
            12 if self.dice.one_in(2) => {
                (0..3).for_each(|_| self.expression(depth));
                &[ADDMOD, MULMOD]
            }
            12 => {
                self.range();
                &[KECCAK256]
            }
            13 | 14 => {
                self.slot();
                &[SLOAD, SLOAD, TLOAD]
            }
            15 | 16 => {
                self.offset();
                &[MLOAD, MLOAD, MLOAD, CALLDATALOAD]
            }
            17 => {
                self.address();
                &[BALANCE, BALANCE, EXTCODESIZE, EXTCODEHASH]
            }
            _ => return self.expression(0),
        };
        self.op_one_of(last);
    }

    /// Skips `body` if the word on the stack is not zero.
    fn unless(&mut self, body: impl FnOnce(&mut Self)) {
        self.code.extend([PUSH2, 0, 0, JUMPI]);
        let at = self.code.len() - 3;
        body(self);
        let target = self.code.len() as u16;
        self.code[at..at + 2].copy_from_slice(&target.to_be_bytes());
        self.code.push(JUMPDEST);
    }

    fn statement(&mut self, depth: usize) {
        let last: &[u8] = match self.dice.below(28) {
            0..=5 => {
                let depth = self.dice.below(5);
                self.expression(depth);
                self.slot();
                &[SSTORE, SSTORE, SSTORE, TSTORE]
            }
            6..=8 => {
                self.expression(2);
                self.offset();
                &[MSTORE, MSTORE, MSTORE, MSTORE8]
            }
            9 | 10 => {
                self.range();
                self.offset();
                &[CALLDATACOPY, CALLDATACOPY, MCOPY, MCOPY, CODECOPY]
            }
            11 if self.dice.one_in(4) => {
                self.range();
                self.offset();
                self.address();
                &[EXTCODECOPY]
            }
            11 => {
                self.code.push(RETURNDATASIZE);
                if self.dice.one_in(6) {
                    self.masked(1)
                } else {
                    self.code.push(PUSH0)
                }
                self.offset();
                &[RETURNDATACOPY]
            }
            12 | 13 => {
                let topics = self.dice.below(5);
                (0..topics).for_each(|_| self.expression(3));
                self.range();
                return self.code.push(LOG0 + topics as u8);
            }
            14..=16 if depth > 0 => {
                self.expression(2);
                let statements = 1 + self.dice.below(2);
                return self.unless(|it| (0..statements).for_each(|_| it.statement(depth - 1)));
            }
            17 if depth == 2 => return self.repeat(),
            17 => {
                self.range();
                &[REVERT, REVERT, RETURN, STOP]
            }
            18 if self.dice.one_in(3) => return self.recover(),
            19..=21 => return self.compare_and_compute(),
            22 if self.dice.one_in(2) => return self.jump(),
            _ => return self.call(),
        };
        self.op_one_of(last);
    }

    /// Branches on two words, and then logs sums and fields of them, about which the tracer now
    /// knows more.
    fn compare_and_compute(&mut self) {
        for _ in 0..2 {
            self.expression(0);
            if self.dice.one_in(2) {
                self.field();
            }
        }
        self.code.extend([DUP2, DUP2]);
        if self.dice.one_in(4) {
            self.code.extend([DUP2, SWAP1, self.dice.pick(&[ADD, SUB])]);
        }
        self.op_one_of(&[LT, LT, GT, GT, SLT, EQ, SUB]);
        self.unless(|_| {});
        for depth in 0..3 {
            self.op_one_of(&[DUP1 + depth, DUP2 + depth]);
            if self.dice.one_in(2) {
                self.op_one_of(&[DUP2 + depth, DUP3 + depth]);
                self.field();
                self.op_one_of(&[ADD, SUB, SUB, MUL, DIV, MOD, OR, OR, LT, SLT, EQ]);
            }
            (0..self.dice.below(3)).for_each(|_| self.field());
        }
        self.code.extend([PUSH0, PUSH0, LOG3, POP, POP]);
    }

    /// Shifts or masks the word on the stack, or leaves it.
    fn field(&mut self) {
        let bits = self.dice.pick(&[0, 1, 2, 7, 8, 64, 127, 128, 129, 160, 255, 256]);
        let ones = U256::MAX >> (256 - bits);
        let (word, opcode) = match self.dice.below(5) {
            0 => (U256::from(bits), SHL),
            1 => (U256::from(bits), SHR),
            2 => (ones, AND),
            3 => (!ones, AND),
            _ => return,
        };
        self.push(word);
        self.code.push(opcode);
    }

    /// Jumps to one of two places, as a word decides. Only the first logs.
    fn jump(&mut self) {
        let opcode = self.dice.pick(&[JUMP, JUMPI]);
        if opcode == JUMPI {
            self.expression(0);
        }
        self.masked(4);
        let [high, low] = (self.code.len() as u16 + 5).to_be_bytes();
        self.code.extend([PUSH2, high, low, ADD, opcode, JUMPDEST, PUSH0, PUSH0, LOG0, JUMPDEST]);
    }

    fn repeat(&mut self) {
        self.masked(3);
        let [high, low] = (self.code.len() as u16).to_be_bytes();
        self.code.extend([JUMPDEST, DUP1, ISZERO]);
        self.unless(|it| {
            it.statement(0);
            it.code.extend([PUSH1, 1, SWAP1, SUB, PUSH2, high, low, JUMP]);
        });
        self.code.push(POP);
    }

    fn call(&mut self) {
        let opcode = self.dice.pick(&[CALL, CALL, CALL, DELEGATECALL, DELEGATECALL, STATICCALL]);
        if self.dice.one_in(2) {
            self.code.extend([CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY]);
        }
        self.range();
        self.range();
        match self.dice.below(5) {
            _ if opcode != CALL => {}
            0 => self.masked(3),
            1 => self.op_one_of(&[CALLVALUE, SELFBALANCE]),
            _ => self.push_one_of(&[0, 0, 1]),
        }
        self.address();
        match self.dice.below(10) {
            0 => self.push_one_of(&[0, 2_300, 30_000, 100_000, usize::MAX]),
            1 => self.code.extend([PUSH2, 9, 9, GAS, SUB]),
            2 if self.dice.one_in(3) => self.expression(1),
            _ => self.code.push(GAS),
        }
        self.code.push(opcode);
        self.report_call();
    }

    /// Logs a call's flag and the start of memory, or they could be wrong unseen.
    fn report_call(&mut self) {
        self.code.extend([RETURNDATASIZE, PUSH1, 96, PUSH0, LOG2]);
    }

    /// `ecrecover`, with a true signature of which one word is replaced.
    fn recover(&mut self) {
        let key = SecretKey::from_secret_bytes([7; 32]).expect("it is below the order");
        let (id, compact) =
            RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest([9; 32]), &key)
                .serialize_compact();
        let [r, s] = [0, 32].map(|at| U256::from_be_slice(&compact[at..at + 32]));
        let replaced = self.dice.pick(&[0, 0, 1, 2, 3]);
        for (at, word) in [U256::from(9), U256::from(27 + id.to_u8()), r, s].into_iter().enumerate()
        {
            if at == replaced {
                self.expression(0)
            } else {
                self.push(word)
            }
            if at == replaced && at == 1 {
                self.code.extend([PUSH1, 27, ADD]);
            }
            self.code.extend([PUSH1, 32 * at as u8, MSTORE]);
        }
        self.code.extend([PUSH1, 32, PUSH0, PUSH1, 128, PUSH0, PUSH1, 1, GAS, STATICCALL]);
        self.report_call();
    }
}

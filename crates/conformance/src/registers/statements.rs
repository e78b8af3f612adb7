//! A contract's functions, and their statements. Each statement leaves only the registers on the stack.
//!
//! A contract has a function for each depth of call, which the data's first byte picks. So any
//! contract may call any other, itself included, and every call ends.

use alloy_primitives::{Bytes, U256, hex};
use revm::bytecode::opcode::*;

use super::choices::{Choices, GENERATOR_X};
use super::writer::Writer;
use super::{DATA_BYTES, REGISTERS, Style};

const LEVELS: usize = 4;
/// Where in memory a function puts its registers as it ends, and a call's data.
const RESULTS: usize = 200;
const RESULTS_END: usize = RESULTS + 32 * REGISTERS;
const ARGUMENTS: usize = 500;
/// How deep conditions nest.
const NESTING: usize = 2;

const SURROUNDINGS: [u8; 18] = [
    GAS,
    GAS,
    GAS,
    SELFBALANCE,
    SELFBALANCE,
    CALLVALUE,
    CALLER,
    ORIGIN,
    ADDRESS,
    GASPRICE,
    TIMESTAMP,
    NUMBER,
    MSIZE,
    RETURNDATASIZE,
    CALLDATASIZE,
    COINBASE,
    BASEFEE,
    CODESIZE,
];
/// An input that `P256VERIFY` accepts.
const P256_SIGNED: [u8; 160] = hex!(
    "4cee90eb86eaa050036147a12d49004b6b9c72bd725d39d4785011fe190f0b4d"
    "a73bd4903f0ce3b639bbbf6e8e80d16931ff4bcf5993d58468e8fb19086e8cac"
    "36dbcd03009df8c59286b162af3bd7fcc0450c9aa81be5d10d312af6c66b1d60"
    "4aebd3099c618202fcfe16ae7770b0c49ab5eadf74b754204a3bb6060e44eff3"
    "7618b065f9832de4ca6ca971a7a1adc826d0f7c00181a5fb2ddf79ae00b4e10e"
);
/// Creations that destroy themselves, leave code that does, leave a counter, and revert.
const CHILDREN: [&[u8]; 4] = [
    &hex!("33ff"),
    &hex!("345f55 6333ff0000 5f52 6002 601c f3"),
    &hex!("6760015f54015f5500 5f52 6008 6018 f3"),
    &hex!("5f5ffd"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Statement {
    Arithmetic,
    Branch,
    Arms,
    Load,
    Store,
    Memory,
    Surroundings,
    Account,
    Call,
    Payment,
    Precompile,
    LoopOrLog,
    /// What no program covers.
    Wild,
}

impl Statement {
    /// Some kinds many times, some once and some not at all, so that each world has its own habits.
    pub fn draw_mix(dice: &mut Choices) -> Vec<Self> {
        use Statement::*;
        let mut mix = vec![Arithmetic; dice.pick(&[2, 3, 22])];
        for kind in [Branch, Load, Store, Memory, Surroundings, Account, Call, Payment, LoopOrLog] {
            mix.extend(vec![kind; dice.pick(&[0, 1, 1, 2, 6])]);
        }
        mix.extend([Precompile, Wild].into_iter().filter(|_| !dice.one_in(5)));
        mix
    }
}

pub(super) fn contract(dice: &mut Choices, style: &Style) -> Bytes {
    let mut writer = Writer { dice, style, code: Vec::new(), height: 0, level: 0 };
    let entries: Vec<_> = (1..=LEVELS).map(|level| writer.dispatch(level)).collect();
    // For a bare payment. It calls nothing.
    if writer.dice.one_in(2) {
        writer.op(STOP)
    } else {
        writer.function(LEVELS + 1)
    }
    for (level, entry) in (1..).zip(entries) {
        writer.land(entry);
        writer.function(level);
    }
    writer.code.into()
}

impl Writer<'_> {
    fn dispatch(&mut self, level: usize) -> usize {
        self.number(0);
        self.op(CALLDATALOAD);
        self.number(248);
        self.op(SHR);
        self.number(level);
        self.op(EQ);
        self.jump_if()
    }

    fn function(&mut self, level: usize) {
        for register in 0..REGISTERS {
            self.number(4 + 32 * register);
            self.op(CALLDATALOAD);
            if self.dice.one_in(4) {
                self.drawn(Choices::mask);
                self.op(AND);
            }
        }
        (self.level, self.height) = (level, 0);
        let count = match level {
            1 => 3 + self.dice.below(22),
            2..=LEVELS => 1 + self.dice.below(9),
            _ => self.dice.below(2),
        };
        (0..count).for_each(|_| self.statement(NESTING));
        let reverts = level > 1 && self.dice.one_in(4);
        self.end(if reverts { REVERT } else { RETURN });
    }

    /// The outermost function logs its registers, so that a wrong one changes the result.
    fn end(&mut self, opcode: u8) {
        let shows_all = self.dice.one_in(2);
        if shows_all || self.level == 1 {
            for register in 0..REGISTERS {
                self.load(register);
                self.store_at(RESULTS + 32 * register);
            }
            if shows_all {
                self.op(MSIZE)
            } else {
                self.number(RESULTS_END)
            }
            self.number(0);
        } else {
            self.range();
        }
        if self.level == 1 {
            self.op(LOG0);
            self.number(0);
            self.number(0);
        }
        self.op(opcode);
    }

    fn statement(&mut self, nesting: usize) {
        match self.dice.pick(&self.style.mix) {
            Statement::Branch if nesting > 0 => self.branch(nesting - 1),
            Statement::Arms => self.arms(3),
            Statement::Load => {
                self.slot();
                self.op_among(&[SLOAD, SLOAD, SLOAD, TLOAD]);
                self.assign();
            }
            Statement::Store => self.store(),
            Statement::Memory => self.memory(),
            Statement::Surroundings => {
                self.op_among(&SURROUNDINGS);
                self.assign();
            }
            Statement::Account => self.account(),
            kind @ (Statement::Call | Statement::Payment) if self.level < LEVELS => {
                self.call(kind == Statement::Payment);
            }
            Statement::Precompile => self.precompile(),
            Statement::LoopOrLog
                if self.level == 1 && nesting == NESTING && self.dice.one_in(5) =>
            {
                self.number_among(&[3, 20, 40, 60, 100, 122, 126, 130]);
                self.repeat(Self::turn);
            }
            Statement::LoopOrLog if self.level == 1 || self.dice.one_in(3) => {
                (0..4).for_each(|register| self.load(register));
                self.number(0);
                self.number(0);
                self.op(LOG4);
            }
            Statement::Wild if self.style.is_wild => self.wild(),
            _ => {
                self.arithmetic();
                self.assign();
            }
        }
        assert_eq!(self.height, 0);
    }

    fn branch(&mut self, nesting: usize) {
        self.condition();
        self.unless(|writer| {
            (0..writer.dice.pick(&[0, 0, 1, 2])).for_each(|_| writer.statement(nesting));
            if writer.dice.one_in(12) {
                let opcode = writer.dice.pick(&[REVERT, REVERT, RETURN]);
                writer.end(opcode);
            }
        });
    }

    fn store(&mut self) {
        if self.dice.one_in(4) {
            self.slot();
            return self.update_slot();
        }
        if self.dice.one_in(3) {
            self.masked(3)
        } else {
            self.value()
        }
        self.slot();
        self.op_among(&[SSTORE, SSTORE, SSTORE, TSTORE]);
    }

    /// Pops a slot, and mixes a register into it.
    fn update_slot(&mut self) {
        self.register();
        self.op(DUP2);
        self.op(SLOAD);
        self.op_among(&[ADD, SUB, XOR]);
        self.op(SWAP1);
        self.op(SSTORE);
    }

    fn memory(&mut self) {
        match self.dice.below(10) {
            0..=2 => {
                self.value();
                self.offset();
                self.op_among(&[MSTORE, MSTORE, MSTORE8]);
            }
            3..=5 => {
                self.offset();
                self.op_among(&[MLOAD, MLOAD, MLOAD, CALLDATALOAD]);
                self.assign();
            }
            // From about the end of the data.
            6 if self.dice.one_in(5) => {
                self.length();
                self.number_among(&[DATA_BYTES - 8, DATA_BYTES - 1, DATA_BYTES, usize::MAX]);
                self.offset();
                self.op(CALLDATACOPY);
            }
            6 | 7 => {
                self.range();
                self.offset();
                self.op_among(&[MCOPY, MCOPY, CALLDATACOPY, CALLDATACOPY, CODECOPY]);
            }
            8 => {
                self.range();
                self.op(KECCAK256);
                self.assign();
            }
            // A long input with a slot's word anywhere in it, which may change after a worker's hash.
            _ => {
                let words = 1 + self.dice.below(40);
                let at = self.dice.below(words);
                self.slot();
                self.op(SLOAD);
                self.store_at(32 * at);
                self.hash_of_first(32 * words);
                self.assign();
            }
        }
    }

    fn account(&mut self) {
        if self.dice.one_in(8) {
            self.range();
            self.offset();
            self.address();
            return self.op(EXTCODECOPY);
        }
        self.address();
        self.op_among(&[BALANCE, BALANCE, BALANCE, EXTCODEHASH, EXTCODEHASH, EXTCODESIZE]);
        self.assign();
    }

    fn call(&mut self, is_payment: bool) {
        let opcode = match is_payment {
            _ if self.style.is_wild && self.dice.one_in(30) => CALLCODE,
            true => CALL,
            false => self.dice.pick(&[CALL, CALL, CALL, DELEGATECALL, DELEGATECALL, STATICCALL]),
        };
        let has_data = !is_payment || self.dice.one_in(3);
        if has_data {
            self.constant(U256::from(self.level + 1) << 248);
            self.store_at(ARGUMENTS);
            for register in 0..REGISTERS {
                if self.dice.one_in(2) {
                    self.load(register)
                } else {
                    self.register()
                }
                self.store_at(ARGUMENTS + 4 + 32 * register);
            }
        }
        if self.dice.one_in(2) {
            self.number(RESULTS_END);
            self.number(0);
        } else {
            self.range();
        }
        let whole = DATA_BYTES;
        if has_data {
            self.number_among(&[whole, whole, whole, whole, 100, 37])
        } else {
            self.number(0)
        }
        self.number(ARGUMENTS);
        if opcode == CALL || opcode == CALLCODE {
            match self.dice.below(if is_payment { 5 } else { 14 }) {
                0 => self.masked(3),
                1 => self.op(SELFBALANCE),
                2 => self.op(CALLVALUE),
                3 => self.number(1),
                4 => self.register(),
                _ => self.number(0),
            }
        }
        self.address();
        self.finish_call(opcode);
    }

    /// All but the gas is on the stack.
    fn finish_call(&mut self, opcode: u8) {
        self.gas();
        self.op(opcode);
        self.assign();
        if self.dice.one_in(3) {
            self.op(RETURNDATASIZE);
            if self.dice.one_in(8) {
                self.masked(1)
            } else {
                self.number(0)
            }
            self.offset();
            self.op(RETURNDATACOPY);
        }
        if self.dice.one_in(3) {
            self.op(RETURNDATASIZE);
            self.assign();
        }
        if self.dice.one_in(2) {
            self.number_among(&[0, 32, RESULTS, RESULTS + 32, RESULTS + 64]);
            self.op(MLOAD);
            self.assign();
        }
    }

    fn precompile(&mut self) {
        let (address, input_bytes) = match self.dice.below(12) {
            0..=4 => {
                self.store_signature();
                (1, self.dice.pick(&[128, 128, 128, 128, 128, 127, 97, 129, 160, 0]))
            }
            5 if self.dice.one_in(4) => {
                for (at, word) in P256_SIGNED.chunks(32).enumerate() {
                    self.constant(U256::from_be_slice(word));
                    if at == 0 {
                        self.masked(1);
                        self.op(XOR);
                    }
                    self.store_at(32 * at);
                }
                (0x100, self.dice.pick(&[160, 160, 160, 159]))
            }
            6..=8 => (2, self.dice.below(140)),
            9 if self.style.is_wild => (self.dice.pick(&[3, 5, 6, 9, 11]), self.dice.below(140)),
            _ => (4, self.dice.below(140)),
        };
        self.range();
        self.number(input_bytes);
        self.number(0);
        let opcode = self.dice.pick(&[STATICCALL, STATICCALL, CALL, DELEGATECALL]);
        if opcode == CALL {
            self.masked(1);
        }
        self.number(address);
        self.finish_call(opcode);
    }

    /// For `ecrecover`, and valid about half of the time.
    fn store_signature(&mut self) {
        self.value();
        self.store_at(0);
        if self.dice.one_in(8) {
            self.register();
        } else {
            let mask = self.dice.pick(&[1, 1, 1, 3, 0x101]);
            self.masked(mask);
            self.number(27);
            self.op(ADD);
        }
        self.store_at(32);
        if self.dice.one_in(2) {
            self.constant(GENERATOR_X)
        } else {
            self.value()
        }
        self.store_at(64);
        self.value();
        self.store_at(96);
    }

    /// A loop's turn, on a slot, an account or a hash that depends on the count and a register.
    fn turn(&mut self) {
        self.op(DUP1);
        self.register();
        self.op_among(&[ADD, ADD, MUL, XOR]);
        if self.dice.one_in(2) {
            self.number_among(&[7, 63, 127, 0x1ff]);
            self.op(AND);
        }
        match self.dice.below(7) {
            0 | 1 => return self.update_slot(),
            2 => {
                self.register();
                self.op(SWAP1);
                return self.op(TSTORE);
            }
            3 => {
                self.op(SLOAD);
                self.register();
                self.op(XOR);
            }
            4 => {
                let offset = self.dice.pick(&[0, 0, 1, 1000, 30_000]);
                let bytes = self.dice.pick(&[32, 64, 320, 1100]);
                self.store_at(offset);
                self.hash_of_first(bytes);
            }
            5 => [BALANCE, GAS, ADD].into_iter().for_each(|opcode| self.op(opcode)),
            _ => (0..3).for_each(|_| self.reshape()),
        }
        self.assign();
    }

    fn wild(&mut self) {
        match self.dice.below(6) {
            0 => {
                self.number(1);
                [NUMBER, SUB, BLOCKHASH].into_iter().for_each(|opcode| self.op(opcode));
                self.assign();
            }
            1 => {
                self.masked(7);
                self.unless(|writer| {
                    writer.address();
                    writer.op(SELFDESTRUCT);
                });
            }
            // Enough gas to leave the ordinary tier.
            2 => {
                self.masked(255);
                self.number(self.style.slot_mask & 0x7ff);
                self.op(ADD);
                self.repeat(|writer| {
                    writer.constant(U256::MAX);
                    writer.number(3);
                    writer.op(EXP);
                    writer.op(POP);
                });
            }
            _ => self.create(),
        }
    }

    /// At addresses that are met again.
    fn create(&mut self) {
        let (child, is_salted) = (self.dice.pick(&CHILDREN), !self.dice.one_in(3));
        self.constant(U256::from_be_slice(child) << (8 * (32 - child.len())));
        self.store_at(0);
        if is_salted {
            self.masked(15);
        }
        self.number(child.len());
        self.number(0);
        self.masked(1);
        self.op(if is_salted { CREATE2 } else { CREATE });
        if self.dice.one_in(2) {
            self.op(DUP1);
            self.number_among(&[2, 3]);
            self.op(SSTORE);
        }
        self.assign();
    }
}

//! Joined branches whose arms are any instructions at all, in a frame whose gas ends anywhere.
//!
//! [`registers`](crate::registers) writes what a compiler might. Here both arms reach deep into the
//! stack, and the end shows all of it, all of memory and the gas.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256, hex};
use forewarn_conformance::random::Dice;
use forewarn_conformance::rig::{Rig, Sent};
use forewarn_conformance::traffic::SPEC;
use forewarn_types::{BlockEnv, BlockSpec, Fork};
use revm::bytecode::opcode::*;

use crate::contracts::{CONTRACT, ENV, SENDER, fields, state_with};

const CALLER_CONTRACT: Address = Address::repeat_byte(0xca);
/// The words of the stack that arms work on.
const HEIGHT: usize = 18;
const ARGUMENTS: usize = 4;
const GAS_LIMIT: u64 = 400_000;

struct Writer<'a, 'b> {
    dice: &'a mut Dice<'b>,
    code: Vec<u8>,
    /// Above the words that no arm reaches.
    height: usize,
}

impl Writer<'_, '_> {
    fn op(&mut self, opcode: u8) {
        self.code.push(opcode);
        if let Some(info) = OpCode::new(opcode).map(|it| it.info()) {
            self.height = self.height.saturating_add_signed(info.io_diff().into());
        }
    }

    fn push(&mut self, word: U256) {
        let bytes = word.to_be_bytes_trimmed_vec();
        self.op(PUSH0 + bytes.len() as u8);
        self.code.extend(bytes);
    }

    fn number(&mut self, choices: &[usize]) {
        let number = self.dice.pick(choices);
        self.push(U256::from(number));
    }

    fn operand(&mut self) {
        match self.dice.below(5) {
            0 => {
                let word = self.dice.word();
                self.push(word);
            }
            1 => {
                self.number(&[0, 3, 4, 36, 36, 68, 100, 101, 131, 132, 1 << 40]);
                self.op(CALLDATALOAD);
            }
            _ => {
                let depth = self.dice.below(16) as u8;
                self.op(DUP1 + depth);
            }
        }
    }

    fn offset(&mut self) {
        self.number(&[0, 0, 0, 1, 5, 31, 32, 33, 63, 64, 95, 96, 96, 97, 730]);
    }

    /// Pushes a place in the code, for [`Self::land`].
    fn label(&mut self) -> usize {
        self.op(PUSH2);
        self.code.extend([0, 0]);
        self.code.len() - 2
    }

    fn land(&mut self, label: usize) {
        let here = self.code.len() as u16;
        self.code[label..label + 2].copy_from_slice(&here.to_be_bytes());
        self.op(JUMPDEST);
    }

    fn instruction(&mut self, depth: usize) {
        let opcode = match self.dice.below(32) {
            0..10 => self.dice.pick(&Vec::from_iter((ADD..=SIGNEXTEND).chain(LT..=SAR))),
            10..15 => SWAP1 + self.dice.below(16) as u8,
            15..24 => self.dice.pick(&[MSTORE, MSTORE, MLOAD, KECCAK256]),
            24..27 if depth > 0 => return self.branch(depth - 1),
            27 => self.dice.pick(&Vec::from_iter((ADDRESS..=BLOBBASEFEE).chain(POP..=MCOPY))),
            28 if self.dice.one_in(4) => self.dice.below(256) as u8,
            _ => return self.operand(),
        };
        match opcode {
            MSTORE | MSTORE8 | MLOAD => self.offset(),
            KECCAK256 | MCOPY | CALLDATACOPY | CODECOPY => {
                self.number(&[0, 1, 31, 32, 33, 64, 64, 64]);
                (0..if opcode == KECCAK256 { 1 } else { 2 }).for_each(|_| self.offset());
            }
            EXP => {
                self.number(&[0, 1, 2, 255, 256, 1 << 20]);
                self.operand();
            }
            _ => (0..self.dice.below(2)).for_each(|_| self.operand()),
        }
        self.op(opcode);
    }

    /// Leaves the stack as high as it finds it.
    fn arm(&mut self, depth: usize) {
        let height = self.height;
        for _ in 0..self.dice.below(5) {
            self.instruction(depth);
            (self.height..HEIGHT).for_each(|_| self.op(DUP2));
        }
        while self.height != height {
            let folds = self.dice.pick(&[XOR, ADD, POP]);
            self.op(if self.height < height { DUP2 } else { folds });
        }
    }

    fn branch(&mut self, depth: usize) {
        if self.dice.one_in(4) {
            (0..2).for_each(|_| self.operand());
            let test = self.dice.pick(&[LT, GT, SLT, EQ, SUB, XOR, AND]);
            self.op(test);
        } else {
            self.number(&[4]);
            self.op(CALLDATALOAD);
            self.number(&[1, 2, 4, 8, 16, 7, 30]);
            self.op(AND);
        }
        (0..self.dice.below(3)).for_each(|_| self.op(ISZERO));
        let other = self.label();
        self.op(JUMPI);
        self.arm(depth);
        let end = self.label();
        self.op(JUMP);
        self.land(other);
        self.arm(depth);
        self.land(end);
    }
}

fn contract(dice: &mut Dice) -> Vec<u8> {
    let unreached = dice.pick(&[0, 0, 0, 0, 0, 0, 998, 1001]);
    let mut writer = Writer { dice, code: vec![PUSH0; unreached], height: 0 };
    for at in 0..HEIGHT {
        writer.push(U256::from(if at % 3 == 0 { at } else { 4 + 32 * (at % ARGUMENTS) }));
        writer.op(if at % 3 == 0 { SLOAD } else { CALLDATALOAD });
    }
    // Memory that ends within a word, or that the arms seldom grow.
    writer.op(DUP1);
    writer.number(&[0, 40, 130, 130, 130, 800]);
    writer.op(MSTORE8);
    for _ in 0..1 + writer.dice.below(5) {
        writer.branch(2);
        writer.arm(0);
    }
    let is_stored = writer.dice.one_in(2);
    writer.code.extend(is_stored.then_some([DUP1, PUSH0, SSTORE]).into_iter().flatten());
    writer.op(GAS);
    writer.code.extend([MSIZE, MSTORE].repeat(HEIGHT + 1));
    writer.code.extend([MSIZE, PUSH0, LOG0]);
    writer.code
}

/// Returns how many calls it made, and for how many of them a path with a join was exact.
fn try_arms(seed: u64) -> (u64, u64) {
    let dice = &mut Dice::new(seed, &[]);
    let fork = dice.pick(&[Fork::Osaka, Fork::Prague, Fork::Cancun]);
    let (mut rig, mut state) = (
        Rig::eager(&BlockSpec { fork, ..SPEC.under(None) }.into_chain()),
        state_with(&contract(dice)),
    );
    // Passes its data on with a byte more, and logs whether that worked and the gas that is left.
    let call = [CALL, DELEGATECALL, STATICCALL][dice.pick(&[0, 0, 0, 1, 1, 2])];
    let value: &[u8] = if call == CALL { &[PUSH0] } else { &[] };
    let passes = hex!("36 5f 5f 37 5f 5f 36 6001 01 5f");
    let logs = hex!("5a 5f 5f a2");
    let caller = [&passes, value, &[PUSH20], CONTRACT.as_slice(), &[GAS, call], &logs].concat();
    state.install(CALLER_CONTRACT, caller.into());
    let to = dice.pick(&[CONTRACT, CALLER_CONTRACT]);

    let mut arguments = [(); ARGUMENTS].map(|()| dice.word());
    for _ in 0..48 {
        arguments[dice.below(ARGUMENTS)] = dice.word();
        arguments[0] = arguments[0] & !U256::from(31) | U256::from(dice.below(32));
        let send =
            |gas_limit| Sent::new(SENDER, TxEip1559 { gas_limit, ..fields(to, 1, &arguments) });
        let sent = send(GAS_LIMIT);
        let mut run = rig.warm(&state, &ENV, std::slice::from_ref(&sent)).remove(0);
        state.set_slot(to, U256::from(3 * dice.below(6)), dice.word());
        let (env, joined) = (BlockEnv { number: dice.pick(&[9, 10]), ..ENV }, rig.joined);
        let _ = rig.execute(run.as_mut(), &state, &env, &sent);
        if rig.joined > joined && dice.one_in(24) {
            rig.find_least_gas(&state, &env, GAS_LIMIT, send);
        }
    }
    (rig.executed, rig.joined)
}

#[test]
fn joined_arms_of_any_instructions_agree_with_revm() {
    let (executed, joined) = crate::try_seeds(1500, try_arms);
    eprintln!("{joined} of {executed} were the result of a path with a join");
    assert!(joined * 5 > executed, "too few reached a join to show anything");
}

//! Code that no compiler would write, for quick machines: any instruction, jumps to anywhere, stacks
//! that are nearly empty or nearly full, and gas that ends at any step.

use std::time::{Duration, Instant};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, Bytes, U256};
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_evm::{CallError, Machine, Sandbox};
use forewarn_types::{BlockEnv, BlockSpec, ChainSpec, Fork};
use revm::bytecode::opcode::*;

use crate::random::Dice;
use crate::rig::{Rig, Sent, State};

const CONTRACTS: [Address; 2] = [Address::repeat_byte(0xa0), Address::repeat_byte(0xa1)];
const SENDER: Address = Address::repeat_byte(0x51);
const ENV: BlockEnv = BlockEnv { number: 9, timestamp: 1_000, rules: None };
const BLOCKS: usize = 8;
const GAS_LIMIT: u64 = 300_000;
/// The words of the stack that the last block logs, with the gas that is left and all of memory.
const SHOWN: usize = 12;

#[derive(Default)]
struct Writer {
    code: Vec<u8>,
    /// Where each block begins, and the places that name one.
    starts: Vec<usize>,
    names: Vec<(usize, usize)>,
}

impl Writer {
    fn push(&mut self, word: impl TryInto<U256>) {
        let bytes = word.try_into().unwrap_or_default().to_be_bytes_trimmed_vec();
        self.code.push(PUSH0 + bytes.len() as u8);
        self.code.extend(bytes);
    }

    fn push_block(&mut self, block: usize) {
        self.names.push((self.code.len() + 1, block));
        self.code.extend([PUSH2, 0, 0]);
    }

    /// A constant, a word of the call's data, or a copy from the stack.
    fn operand(&mut self, dice: &mut Dice) {
        match dice.below(4) {
            0 => self.push(dice.word()),
            1 => self.code.extend([PUSH1, dice.pick(&[0, 32, 64, 96, 101, 200]), CALLDATALOAD]),
            _ => self.code.push(DUP1 + dice.below(8) as u8),
        }
    }

    fn small(&mut self, dice: &mut Dice) {
        match dice.below(60) {
            0 => self.operand(dice),
            1..20 => {
                self.operand(dice);
                self.code.extend([PUSH2, 1, 0xff, AND]);
            }
            _ => self.push(dice.pick(&[0, 0, 1, 31, 32, 64, 128, 700])),
        }
    }

    fn jump(&mut self, dice: &mut Dice, opcode: u8) {
        let next = self.starts.len();
        let first = if dice.one_in(8) { 0 } else { next };
        self.push_block(first + dice.below(BLOCKS + 1 - first));
        match dice.below(24) {
            // Onto something other than a `JUMPDEST`.
            0 => self.code.extend([PUSH1, 1, ADD]),
            1 => self.code.extend([CALLVALUE, ISZERO, ADD]),
            2..8 => self.code.extend([CALLVALUE, ADD]),
            _ => {}
        }
        self.code.push(opcode);
    }

    fn piece(&mut self, dice: &mut Dice) {
        const TESTS: [u8; 8] = [LT, GT, SLT, SGT, EQ, SUB, XOR, AND];
        match dice.below(40) {
            0..12 => {
                (0..1 + dice.below(3)).for_each(|_| self.operand(dice));
                let arithmetic = Vec::from_iter((ADD..=SIGNEXTEND).chain(LT..=SAR));
                self.code.push(dice.pick(&arithmetic));
            }
            12..16 => self.code.push(SWAP1 + dice.below(16) as u8),
            16 | 17 => self.code.push(DUP1 + dice.below(16) as u8),
            18 => self.code.push(POP),
            19..23 => {
                self.operand(dice);
                self.small(dice);
                let opcode = dice
                    .pick(&[MSTORE, MSTORE, MLOAD, MLOAD, MSTORE8, SSTORE, SLOAD, TSTORE, TLOAD]);
                self.code.push(opcode);
                self.code.extend((opcode == MLOAD && dice.one_in(2)).then_some(POP));
            }
            23..26 => {
                (0..3).for_each(|_| self.small(dice));
                self.code.push(dice.pick(&[
                    KECCAK256,
                    KECCAK256,
                    MCOPY,
                    CALLDATACOPY,
                    CODECOPY,
                    LOG1,
                ]));
            }
            26 | 27 => self.code.push(dice.pick(&[
                GAS,
                GAS,
                PC,
                MSIZE,
                CALLER,
                ADDRESS,
                CALLDATASIZE,
                RETURNDATASIZE,
            ])),
            28..33 => {
                (0..2).for_each(|_| self.operand(dice));
                self.code.push(dice.pick(&TESTS));
                self.code.extend((0..dice.below(3)).map(|_| ISZERO));
                if dice.one_in(3) {
                    // As a compiler writes a check.
                    let after = (self.code.len() as u16 + 7).to_be_bytes();
                    self.code
                        .extend([PUSH2, after[0], after[1], JUMPI, PUSH0, PUSH0, REVERT, JUMPDEST]);
                } else {
                    self.jump(dice, JUMPI);
                }
            }
            33..36 => self.call(dice),
            36 if dice.one_in(2) => self.code.push(dice.below(256) as u8),
            37 if dice.one_in(2) => self.jump(dice, JUMP),
            38 => {
                let count = dice.below(30);
                self.code.extend([PUSH0].repeat(count).into_iter().chain([POP].repeat(count)));
            }
            _ => self.operand(dice),
        }
    }

    fn call(&mut self, dice: &mut Dice) {
        let length = dice.pick(&[32, 64, 128]);
        if dice.one_in(2) {
            // The form of a signature. About half of these have a signer.
            for (at, word) in [(32, 27), (64, 1 + dice.below(20)), (96, 1)] {
                [word, at].into_iter().for_each(|word| self.push(word));
                self.code.push(MSTORE);
            }
        }
        if dice.one_in(3) {
            self.code.extend([PUSH1, length, PUSH0, KECCAK256]);
        }
        [32, 128, length, 0].into_iter().for_each(|word| self.push(word));
        match dice.pick(&[0, 0, 1, 1, 1, 2, 2, 3, 4, 5, 6, 7, 9]) {
            0 => self.push(U256::from_be_slice(dice.pick(&CONTRACTS).as_slice())),
            precompile => self.push(precompile),
        }
        self.push(dice.pick(&[70, 2999, 3000, 9000, 9000]));
        self.code.push(dice.pick(&[STATICCALL, DELEGATECALL]));
    }
}

fn contract(dice: &mut Dice) -> Bytes {
    let mut writer = Writer::default();
    let height = dice.pick(&[3, 17, 24, 24, 24, 24, 990, 1005]);
    (0..height).for_each(|at| writer.push(if at + 24 < height { U256::ZERO } else { dice.word() }));
    for _ in 0..BLOCKS {
        writer.starts.push(writer.code.len());
        writer.code.push(JUMPDEST);
        (0..dice.below(9)).for_each(|_| writer.piece(dice));
    }
    writer.starts.push(writer.code.len());
    writer.code.extend([JUMPDEST, GAS]);
    writer.code.extend([MSIZE, MSTORE].repeat(SHOWN));
    writer.code.extend([MSIZE, PUSH0, LOG0]);
    let endings: [&[u8]; 3] = [&[PUSH1, 32, PUSH0, RETURN], &[], &[PUSH4, JUMPDEST]];
    writer.code.extend(dice.pick(&endings));
    for (at, block) in writer.names {
        writer.code[at..at + 2].copy_from_slice(&(writer.starts[block] as u16).to_be_bytes());
    }
    writer.code.into()
}

fn chain(dice: &mut Dice) -> (ChainSpec, State) {
    let fork = dice.pick(&[Fork::Osaka, Fork::Osaka, Fork::Prague, Fork::Cancun]);
    let spec = BlockSpec {
        chain_id: 5,
        fork,
        base_fee: 0,
        block_gas_limit: GAS_LIMIT,
        coinbase: Address::ZERO,
    }
    .into_chain();
    let mut state = State::default();
    CONTRACTS.into_iter().for_each(|address| state.install(address, contract(dice)));
    (spec, state)
}

/// Panics if a quick machine is wrong. Returns how many calls it made, and how many succeeded.
pub fn try_soup(dice: &mut Dice) -> (u64, u64) {
    let (spec, state) = chain(dice);
    let (mut rig, mut counts) = (Rig::new(&spec), (0, 0));
    for _ in 0..8 {
        let input: Bytes = (0..4).flat_map(|_| dice.word().to_be_bytes::<32>()).collect();
        let to = dice.pick(&CONTRACTS).into();
        let mut run = |gas_limit, dice: &mut Dice| {
            // A hostile hint.
            let hinted = &mut rig.quick.inputs.bytes;
            if let Some(at) = (!hinted.is_empty()).then(|| dice.below(hinted.len())) {
                hinted[at] ^= dice.pick(&[0, 0, 0, 1, 2, 0x80]);
            }
            rig.truth(&state, &ENV, &call(to, &input, gas_limit))
        };
        let used = run(GAS_LIMIT, dice).expect("it is valid").outcome.gas_used;
        for gas_limit in [used, used - 1, used - dice.below(9000) as u64] {
            let success = run(gas_limit, dice).is_ok_and(|executed| executed.outcome.success);
            counts = (counts.0 + 1, counts.1 + u64::from(success));
        }
    }
    counts
}

/// Panics if an estimate on a quick machine differs from plain revm's. Returns how many it compared, and how many
/// gave a limit.
pub fn try_estimates(dice: &mut Dice) -> (u64, u64) {
    let (spec, state) = chain(dice);
    let (mut machine, mut counts) = (Machine::eager(&spec), (0, 0));
    for _ in 0..4 {
        let input: Bytes = (0..4).flat_map(|_| dice.word().to_be_bytes::<32>()).collect();
        let request = TransactionRequest::default()
            .from(SENDER)
            .to(dice.pick(&CONTRACTS))
            .input(input.into());
        let estimate = |machine: Option<&mut Machine>| {
            let (end, room) = (Instant::now() + Duration::from_secs(600), &mut |_| true);
            let view = &mut &state;
            let mut sandbox = Sandbox::new(&spec, ENV, ENV.number - 1, view, GAS_LIMIT, end, room);
            if let Some(machine) = machine {
                sandbox.keep_brief(machine);
            }
            sandbox.estimate_gas(request.clone(), Some(&|_| None))
        };
        let (quick, plain) = (estimate(Some(&mut machine)), estimate(None));
        // It leaves a slow precompile to a sandbox that is not brief.
        if quick != Err(CallError::TimedOut) {
            assert_eq!(quick, plain, "an estimate differs from revm");
            counts = (counts.0 + 1, counts.1 + u64::from(plain.is_ok()));
        }
    }
    counts
}

fn call(to: alloy_primitives::TxKind, input: &Bytes, gas_limit: u64) -> Sent {
    let input = input.clone();
    Sent::new(SENDER, TxEip1559 { chain_id: 5, gas_limit, to, input, ..TxEip1559::default() })
}

//! Contracts that were written to break the argument for exactness.

use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, Bytes, U256, hex};
use forewarn_conformance::random::Dice;
use forewarn_conformance::rig::{Rig, Sent, State};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::Conclusion;
use forewarn_types::BlockEnv;
use rayon::prelude::*;
use revm::bytecode::opcode::*;
use secp256k1::SecretKey;

const ENV: BlockEnv = BlockEnv { number: 9, timestamp: 1_000, rules: None };
const SENDER: Address = Address::repeat_byte(0x5e);
const OUTER: Address = Address::with_last_byte(0xaa);
const INNER: Address = Address::with_last_byte(0xbb);
const DELEGATING: Address = Address::repeat_byte(0xde);
const STRANGERS: [Address; 2] = [Address::repeat_byte(0xe1), Address::repeat_byte(0xe2)];

fn state_with(outer: &[u8], inner: &[u8]) -> State {
    let mut state = State::default();
    state.edit(SENDER, |account| account.balance = U256::ONE << 90);
    state.edit(OUTER, |account| account.balance = U256::from(5));
    state.install(OUTER, Bytes::copy_from_slice(outer));
    state.install(INNER, Bytes::copy_from_slice(inner));
    state.install(DELEGATING, [&hex!("ef0100"), INNER.as_slice()].concat().into());
    state
}

/// The arguments begin at byte 4.
fn send(arguments: &[U256], gas_limit: u64, listed: &[AccessListItem]) -> Sent {
    let arguments = arguments.iter().flat_map(U256::to_be_bytes::<32>);
    let transaction = TxEip1559 {
        chain_id: SPEC.chain_id,
        gas_limit,
        max_fee_per_gas: u128::from(SPEC.first_rules().base_fee) + 3,
        max_priority_fee_per_gas: 2,
        to: OUTER.into(),
        input: [0; 4].into_iter().chain(arguments).collect(),
        access_list: listed.to_vec().into(),
        ..TxEip1559::default()
    };
    Sent::new(SENDER, transaction)
}

fn word(address: Address) -> U256 {
    address.into_word().into()
}

/// Learns with ample gas and no access list, and then tries lists, and every limit near the least
/// with which a program is exact.
fn try_gas(state: &State, arguments: &[U256]) {
    const AMPLE: u64 = 400_000;
    let storage_keys = vec![B256::ZERO, B256::with_last_byte(1)];
    let everything = [OUTER, INNER, DELEGATING, STRANGERS[0]]
        .map(|address| AccessListItem { address, storage_keys: storage_keys.clone() });
    let mut rig = Rig::new(&SPEC);
    rig.learn(state, &ENV, &send(arguments, AMPLE, &[]));
    for listed in [&[], &everything[..1], &everything[1..2], &everything[..]] {
        let mut covers = |gas| rig.covers(state, &ENV, &send(arguments, gas, listed));
        assert!(covers(AMPLE), "{arguments:?}");
        let least = (21_000..AMPLE).step_by(400).find(|&gas| covers(gas)).expect("ample is enough");
        (least - 500..least + 100).for_each(|gas| _ = covers(gas));
    }
}

#[test]
fn stores_in_a_frame_that_may_revert_are_priced_for_every_word_and_gas_limit() {
    // Stores a in slot 0, has the inner code store b in slot k, and then stores a in slot k.
    let outer =
        hex!("6004 35 5f 55  36 5f 5f 37 5f 5f 36 5f 60bb 5a f4  6004 35 6044 35 55  5a 5f 5f a2");
    let inner = hex!("6024 35 6044 35 55  6064 35 600e 57 00 5b 5f 5f fd");
    (0..3 * 3 * 3 * 2 * 2u64).into_par_iter().for_each(|case| {
        let [original, a, b, k, reverts] =
            [case % 3, case / 3 % 3, case / 9 % 3, case / 27 % 2, case / 54].map(U256::from);
        let mut state = state_with(&outer, &inner);
        (0..2).for_each(|slot| state.set_slot(OUTER, B256::with_last_byte(slot), original));
        try_gas(&state, &[a, b, k, reverts]);
    });
}

#[test]
fn the_sentry_of_a_last_store_is_kept_in_every_frame() {
    let store = hex!("5f 54 5f 55");
    try_gas(&state_with(&store, &[]), &[]);
    // Pays the inner code with as much gas as it is told to, besides the stipend.
    let state = state_with(&hex!("5f 5f 5f 5f 6001 60bb 6004 35 f1 5f 5f a1"), &store);
    let mut rig = Rig::new(&SPEC);
    rig.learn(&state, &ENV, &send(&[U256::MAX], 100_000, &[]));
    let mut covers = |gas| rig.covers(&state, &ENV, &send(&[U256::from(gas)], 100_000, &[]));
    // It spends 2,104 before the store, and must have more than the stipend left.
    assert_eq!((0..3_000u64).find(|&gas| covers(gas)), Some(2_105));
}

#[test]
fn a_paid_frame_sees_its_gas_and_its_stipend() {
    try_gas(&state_with(&hex!("5f 5f 5f 5f 6001 60bb 5a f1"), &hex!("5a 5f 5f a1")), &[]);
}

#[test]
fn a_payee_may_appear_or_vanish_after_the_run() {
    let mut states = [(); 2].map(|()| state_with(&hex!("5f 5f 5f 5f 6001 6004 35 5a f1"), &[]));
    states[1].edit(STRANGERS[0], |account| account.nonce = 1);
    let sent = send(&[word(STRANGERS[0])], 100_000, &[]);
    for [before, after] in [[0, 1], [1, 0]].map(|order| order.map(|at| &states[at])) {
        let mut rig = Rig::new(&SPEC);
        rig.learn(before, &ENV, &sent);
        let mut run = rig.warm(before, &ENV, std::slice::from_ref(&sent)).remove(0);
        rig.execute(run.as_mut(), after, &ENV, &sent).unwrap();
        assert_eq!(rig.exact, 1);
    }
}

/// Every kind of account that the EVM treats differently.
fn accounts() -> Vec<U256> {
    let precompiles = [2, 4].map(Address::with_last_byte);
    let others = [SENDER, SPEC.coinbase, OUTER, INNER, DELEGATING];
    let all = others.into_iter().chain(STRANGERS).chain(precompiles).map(word);
    all.chain([word(STRANGERS[0]) | U256::ONE << 200]).collect()
}

/// If it has data: has the inner code pay a and revert, pays a and b, and logs what it sees of both.
fn payer() -> State {
    let outer = hex!(
        "36 6005 57 00 5b  36 5f 5f 37 5f 5f 36 5f 60bb 5a f4 50"
        "5f 5f 5f 5f 6044 35 6004 35 5a f1  6024 35 3f  6004 35 31  5f 5f a3"
        "5f 5f 5f 5f 6044 35 6024 35 60ff f1  6004 35 3f  6024 35 31  47  5f 5f a4  5a 5f 5f a1"
    );
    state_with(&outer, &hex!("36 6005 57 00 5b  5f 5f 5f 5f 6001 6004 35 5a f1 5f 5f fd"))
}

#[test]
fn payments_are_exact_whichever_accounts_are_the_same() {
    let (state, accounts) = (payer(), accounts());
    let pairs = accounts.iter().flat_map(|&a| accounts.iter().map(move |&b| (a, b)));
    let cases: Vec<_> =
        pairs.flat_map(|(a, b)| [0, 1, 3, 9].map(|it| [a, b, U256::from(it)])).collect();
    // Each path is tried on every other case, before that case has its own.
    cases.par_iter().for_each(|taught| {
        let mut rig = Rig::new(&SPEC);
        rig.learn(&state, &ENV, &send(taught, 400_000, &[]));
        assert!(rig.covers(&state, &ENV, &send(taught, 400_000, &[])), "{taught:?}");
        for case in &cases {
            let sent = send(case, 300_000, &[]);
            let mut run = rig.warm(&state, &ENV, std::slice::from_ref(&sent)).remove(0).unwrap();
            let conclusion = rig.runner.conclude(&mut run, &mut &state, &ENV, &sent.transaction);
            if let Conclusion::Exact(executed) = conclusion {
                assert_eq!(Ok(executed), rig.truth(&state, &ENV, &sent), "{taught:?}, {case:?}");
            }
        }
        assert_eq!(rig.programs.totals().mismatches, 0, "{taught:?}");
    });
}

#[test]
fn payments_are_priced_for_every_payee_and_gas_limit() {
    accounts().par_iter().for_each(|&a| {
        [1, 9].iter().for_each(|&it| try_gas(&payer(), &[a, word(STRANGERS[0]), U256::from(it)]));
    });
}

#[test]
fn signatures_that_recover_infinity_or_need_a_doubling_are_the_precompiles() {
    let order = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
    let recover = hex!("6080 6004 5f 37  6020 5f 6080 5f 6001 5a fa  3d 6020 5f a2");
    let (mut rig, state) = (Rig::new(&SPEC), state_with(&recover, &[]));
    // With R = kG, the key is (sk - hash) G / r.
    let inputs = (1..=16u64).flat_map(|k| {
        let (k, s) = (U256::from(k), U256::from(k * k * k));
        let point = SecretKey::from_secret_bytes(k.to_be_bytes()).unwrap().public_key().serialize();
        let (v, r) = (U256::from(25 + point[0]), U256::from_be_slice(&point[1..]));
        [s * k, order + s * k, order - s * k, order].map(|hash| [hash, v, r, s])
    });
    let batch: Vec<_> = inputs.map(|input| send(&input, 100_000, &[])).collect();
    batch.iter().for_each(|sent| rig.learn(&state, &ENV, sent));
    let runs = rig.warm(&state, &ENV, &batch).into_iter().zip(&batch);
    let logs = runs.map(|(mut run, sent)| rig.execute(run.as_mut(), &state, &ENV, sent).unwrap());
    let answered = logs.filter(|it| !it.outcome.logs[0].topics()[0].is_zero()).count();
    assert_eq!((answered, rig.exact), (32, 64));
}

/// Arithmetic on a few words that feed each other, with branches that go to the same place either
/// way. Each adds a guard, from which the tracer draws conclusions about the arithmetic that follows.
fn tangle(dice: &mut Dice) -> Vec<u8> {
    const MIXING: [u8; 22] = [
        ADD, ADD, SUB, SUB, SUB, MUL, DIV, MOD, LT, LT, GT, SLT, SGT, EQ, AND, OR, OR, OR, XOR,
        BYTE, SAR, SIGNEXTEND,
    ];
    let mut code = hex!("6004 35 6024 35 6044 35 6064 35").to_vec();
    let recent = |dice: &mut Dice| DUP1 + dice.below(4) as u8;
    for _ in 0..10 + dice.below(40) {
        code.push(recent(dice));
        match dice.below(12) {
            0..=3 => code.extend([recent(dice) + 1, dice.pick(&MIXING)]),
            4 | 5 => code.extend([
                PUSH1,
                dice.pick(&[1, 2, 8, 96, 160, 248, 255]),
                dice.pick(&[SHL, SHR]),
            ]),
            6 | 7 => {
                code.push(PUSH32);
                code.extend(dice.word().to_be_bytes::<32>());
                code.extend([
                    dice.pick(&[SWAP1, JUMPDEST]),
                    dice.pick(&[AND, AND, OR, DIV, MUL, LT, SUB]),
                ]);
            }
            8 => code.push(dice.pick(&[ISZERO, NOT])),
            9 => {
                let [to, from] = [(); 2].map(|()| dice.pick(&[0, 1, 12, 20, 31, 32]));
                code.extend([PUSH1, to, dice.pick(&[MSTORE, MSTORE, MSTORE8]), PUSH1, from, MLOAD]);
            }
            _ => {
                code.extend([recent(dice) + 1, dice.pick(&[LT, LT, GT, EQ, SUB, XOR, AND])]);
                let [high, low] = (code.len() as u16 + 4).to_be_bytes();
                code.extend([PUSH2, high, low, JUMPI, JUMPDEST]);
                continue;
            }
        }
        code.extend([DUP1, PUSH0, PUSH0, LOG1]);
    }
    code
}

#[test]
fn what_guards_imply_holds_for_every_input_that_passes_them() {
    let exact = (0..1_500).into_par_iter().map(|seed| {
        let dice = &mut Dice::new(seed, &[]);
        let (mut rig, state) = (Rig::new(&SPEC), state_with(&tangle(dice), &[]));
        let mut arguments = [(); 4].map(|()| dice.word());
        for _ in 0..60 {
            arguments[dice.below(4)] = match dice.below(4) {
                0 => dice.pick(&arguments),
                1 => dice.pick(&arguments) ^ U256::ONE << dice.below(256),
                _ => dice.word(),
            };
            rig.covers(&state, &ENV, &send(&arguments, 400_000, &[]));
        }
        rig.exact
    });
    assert!(exact.sum::<u64>() > 45_000, "too few reached a program to show anything");
}

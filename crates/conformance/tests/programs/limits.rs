//! Quick machines at their limits, which random code is too small to reach.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256, hex, keccak256};
use forewarn_conformance::random::Dice;
use forewarn_conformance::rig::{Rig, Sent, State};
use forewarn_conformance::traffic::SPEC;
use forewarn_evm::{Inputs, Machine};
use forewarn_types::wire::{put_bytes, put_varint};
use forewarn_types::{BlockSpec, Fork, TRANSACTION_GAS_MAX};
use rayon::prelude::*;
use revm::bytecode::opcode::*;

use crate::contracts::{CONTRACT, ENV, SENDER, fields, state_with};

/// Whether the call succeeds. The rig compares a quick machine with revm.
fn succeeds(rig: &mut Rig, state: &State, gas_limit: u64, arguments: &[U256]) -> bool {
    let sent = Sent::new(SENDER, TxEip1559 { gas_limit, ..fields(CONTRACT, 1, arguments) });
    rig.truth(state, &ENV, &sent).unwrap().outcome.success
}

/// Runs `body` from the start of a stretch, on `height` small words, and logs the top two and the gas.
fn on_stack(height: usize, body: &[u8]) -> Vec<u8> {
    let push = |at: usize| [PUSH1, (at % 7) as u8];
    let before = height.min(1022);
    let mut code = Vec::from_iter((0..before).flat_map(push));
    let [high, low] = (code.len() as u16 + 6).to_be_bytes();
    code.extend([PUSH2, high, low, CALLVALUE, ADD, JUMP, JUMPDEST]);
    code.extend((before..height).flat_map(push).chain(body.iter().copied()));
    // The data of a push, if that is what the body ends with.
    code.extend([JUMPDEST; 32]);
    code.extend(if height < 20 { &hex!("5f 5f 01 01 5f 52")[..] } else { &hex!("01 01 01 01") });
    code.extend(hex!("5a 59 5f a1"));
    code.extend(if height < 20 { &[][..] } else { &hex!("5f 5f a2") });
    code
}

#[test]
fn every_opcode_is_exact_at_each_end_of_the_stack_and_in_a_long_row() {
    [Fork::Cancun, Fork::Prague, Fork::Osaka].into_par_iter().for_each(|fork| {
        // One machine meets more codes than it keeps.
        let (mut rig, mut successes) =
            (Rig::new(&BlockSpec { fork, ..SPEC.under(None) }.into_chain()), 0);
        for opcode in 0..=u8::MAX {
            let once = (0..20).chain(1016..=1024).map(|height| (height, 1));
            for (height, count) in once.chain([(100, 900), (1000, 160), (1000, 900)]) {
                let state = state_with(&on_stack(height, &vec![opcode; count]));
                successes += usize::from(succeeds(&mut rig, &state, 1_000_000, &[]));
            }
        }
        assert!(successes > 3000, "only {successes} came to the end");
    });
}

#[test]
fn a_jumps_target_is_the_whole_word() {
    let mut rig = Rig::new(&SPEC);
    for bit in [None, Some(16), Some(32), Some(64), Some(128), Some(255)] {
        let target = U256::from(38) | bit.map_or(U256::ZERO, |bit: usize| U256::ONE << bit);
        // Adding the call's value, which is zero, hides the constant.
        for jump in [hex!("5b 5b 56"), hex!("5b 5b 57"), hex!("34 01 56"), hex!("34 01 57")] {
            let code = [&[PUSH1, 1, PUSH32], &target.to_be_bytes::<32>()[..], &jump, &[JUMPDEST]];
            assert_eq!(succeeds(&mut rig, &state_with(&code.concat()), 50_000, &[]), bit.is_none());
        }
    }
}

#[test]
fn a_machine_may_forget_its_stretches_in_the_middle_of_a_call() {
    const CALLEES: u8 = 200;
    // Passes the first argument through the contracts at 0x1000 and up, and stores what comes out.
    let caller = [
        &hex!("6004 35 5f 52 611000 5b 6020 5f 6020 5f 84 5a fa 50 6001 01 80 6110")[..],
        &[CALLEES],
        &hex!("11 6008 57 5f 51 5f 55"),
    ];
    let mut state = state_with(&caller.concat());
    for callee in 0..CALLEES {
        // Between them they have twice as many constants as a machine has room for.
        let step = |at: u16| {
            let word = keccak256([[callee, 0], at.to_be_bytes()].as_flattened());
            [&[PUSH32], word.as_slice(), &[[ADD, XOR][usize::from(at % 2)]]].concat()
        };
        let steps = Vec::from_iter((0..700).flat_map(step));
        // It jumps into its loop and goes round twice, so a constant must outlast a run of its stretch.
        let (start, end) =
            (hex!("5f 5f 35 6008 34 01 56 5b"), hex!("90 15 90 81 6008 57 5f 52 6020 5f f3"));
        let code = [&start[..], &steps, &end].concat();
        state.install(Address::left_padding_from(&[0x10, callee]), code.into());
    }
    for machine in [Machine::eager, Machine::quick] {
        let mut rig = Rig::new(&SPEC);
        rig.quick.machine = machine(&SPEC);
        for argument in 0..24 {
            assert!(succeeds(&mut rig, &state, TRANSACTION_GAS_MAX, &[U256::from(argument)]));
        }
    }
}

#[test]
fn hinted_hashes_are_exact_for_every_length_and_past_the_room_for_them() {
    // For each length from the first argument up to the second, hashes that much of memory into its start.
    let state =
        state_with(&hex!("6004 35 5b 80 5f 20 5f 52 6001 01 80 6024 35 11 6003 57 5f 51 5f 55"));
    let mut rig = Rig::new(&SPEC);
    let spans = (0..1300).step_by(100).map(|from| [from, from + 100]);
    for span in spans.chain([[0, 1300], [65_000, 65_004], [131_000, 131_100]]) {
        // The second has the first one's inputs as its hint.
        for _ in 0..2 {
            assert!(succeeds(&mut rig, &state, TRANSACTION_GAS_MAX, &span.map(U256::from)));
        }
        assert!(span[0] > 130_000 || !rig.quick.inputs.bytes.is_empty());
    }
}

#[test]
fn inputs_that_differ_only_at_their_ends_have_digests_of_their_own() {
    // Hashes as many bytes as the first argument says, with the second as the last word, in three ways.
    let hashes = hex!("6024 35 6020 6004 35 03 52 6004 35 5f 20 5f 55");
    let asks = |precompile: u8| {
        let stores = [&hex!("612000 51 60")[..], &[precompile, SSTORE]].concat();
        [&hex!("6020 612000 6004 35 5f 60")[..], &[precompile], &hex!("5a fa 50"), &stores].concat()
    };
    let state = state_with(&[&hashes[..], &asks(2), &asks(3)].concat());
    let mut rig = Rig::new(&SPEC);
    for length in [32, 33, 64, 129, 137, 256, 257, 1088, 4097] {
        for last in [0, 1, 0] {
            assert!(succeeds(&mut rig, &state, 1_000_000, &[length, last].map(U256::from)));
        }
    }
}

/// Returns how many calls it made, and how many succeeded.
fn try_hostile_hints(seed: u64) -> (u64, u64) {
    const CALLS: u64 = 12;
    const FUNCTIONS: [u16; 12] = [0, 1, 1, 1, 2, 2, 3, 4, 6, 7, 0x100, 0x101];
    let dice = &mut Dice::new(seed, &[]);
    // Hashes its arguments, gives them to each of those with this much gas, and logs what comes back.
    let gas = dice.pick(&[149u16, 2_999, 3_000, 9_000, 9_000]).to_be_bytes();
    let ask = |function: u16| {
        let call =
            [&hex!("5f 5f 6080 5f 61")[..], &function.to_be_bytes(), &[PUSH2], &gas].concat();
        [&call[..], &hex!("fa 3d 5f 6080 3e 3d 6080 a1")].concat()
    };
    let hashes = hex!("6080 6004 5f 37 6080 5f 20 5f 5f a1");
    let state = state_with(&[&hashes[..], &FUNCTIONS.map(ask).concat()].concat());
    let fork = dice.pick(&[Fork::Osaka, Fork::Cancun]);
    let (mut rig, mut successes) =
        (Rig::new(&BlockSpec { fork, ..SPEC.under(None) }.into_chain()), 0);
    let signatures = [(); 3].map(|()| {
        let [v, r] = [dice.pick(&[27, 28, 28, 0]), dice.below(12)].map(U256::from);
        [dice.word(), v, r, dice.word()]
    });
    for _ in 0..CALLS {
        let mut inputs = Inputs { gas: dice.pick(&[0, 2_999, 7_000, 100_000]), bytes: Vec::new() };
        let mut name = |function: u16, input: &[u8]| {
            put_varint(&mut inputs.bytes, function.into());
            put_bytes(&mut inputs.bytes, input);
        };
        // The room for digests ends somewhere among those that follow.
        if dice.one_in(2) {
            name(0, &vec![0; (128 << 10) - dice.below(1500)]);
        }
        for _ in 0..dice.below(12) {
            let input = dice.pick(&signatures).map(|word| word.to_be_bytes::<32>());
            name(
                dice.pick(&FUNCTIONS),
                &input.as_flattened()[..dice.pick(&[128, 128, 128, 127, 0])],
            );
        }
        rig.quick.inputs = inputs;
        successes += u64::from(succeeds(&mut rig, &state, 1_000_000, &dice.pick(&signatures)));
    }
    (CALLS, successes)
}

#[test]
fn no_inputs_that_a_hint_names_change_a_result() {
    let (calls, successes) = crate::try_seeds(400, try_hostile_hints);
    assert_eq!(calls, successes);
}

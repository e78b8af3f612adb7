//! Short branches that are joined before anyone has taken their other arm.

use alloy_primitives::{U256, hex};
use forewarn_conformance::rig::{Partial, Rig, Sent};
use forewarn_conformance::traffic::SPEC;
use forewarn_types::{BlockSpec, Fork, Key};
use revm::bytecode::opcode::{JUMPDEST, JUMPI, PUSH0, PUSH2};

use crate::contracts::{CONTRACT, ENV, SENDER, fields, state_with};

/// Adds code that runs `arm` if this bit of the first argument is set. It is given its own offset.
fn if_bit(code: &mut Vec<u8>, bit: u8, arm: impl Fn(u16) -> Vec<u8>) {
    code.extend([&hex!("6004 35 60")[..], &[1 << bit], &hex!("16 15")].concat());
    let start = code.len() as u16 + 4;
    let arm = arm(start);
    let [high, low] = (start + arm.len() as u16).to_be_bytes();
    code.extend([PUSH2, high, low, JUMPI].into_iter().chain(arm).chain([JUMPDEST]));
}

/// Whether a program that has never seen `arm` run covers a call that runs it, on a stack of this
/// height. Either way the rig compares the result with revm's.
fn covers_unseen(fork: Fork, height: usize, arm: impl Fn(u16) -> Vec<u8>) -> bool {
    let mut code = Vec::new();
    (0..3).for_each(|bit| if_bit(&mut code, bit, |_| hex!("5f 50").into()));
    code.extend([PUSH0].repeat(height));
    if_bit(&mut code, 3, arm);
    let (mut rig, state) =
        (Rig::eager(&BlockSpec { fork, ..SPEC.under(None) }.into_chain()), state_with(&code));
    let mut covers = |bits: u8| {
        rig.covers(&state, &ENV, &Sent::new(SENDER, fields(CONTRACT, 1, &[U256::from(bits)])))
    };
    // Each new way of the first three branches begins new habits.
    [0, 1, 2, 4, 5, 6, 7].into_iter().for_each(|bits| _ = covers(bits));
    assert!(covers(0));
    covers(8)
}

#[test]
fn an_arm_that_would_halt_is_not_joined() {
    let fixed = |code: &'static [u8]| move |_| code.to_vec();
    let four_deep = fixed(&hex!("5f 5f 5f 5f 50 50 50 50"));
    assert!(covers_unseen(Fork::Osaka, 1_020, four_deep));
    assert!(!covers_unseen(Fork::Osaka, 1_021, four_deep));
    assert!(covers_unseen(Fork::Osaka, 2, fixed(&hex!("90"))));
    assert!(!covers_unseen(Fork::Osaka, 1, fixed(&hex!("90"))));
    assert!(!covers_unseen(Fork::Prague, 1, fixed(&hex!("1e"))));
    // Jumps to a `JUMPDEST`, or to the same byte as the data of a push.
    for (before, is_valid) in [(JUMPDEST, true), (PUSH0 + 1, false)] {
        let jump = |start: u16| {
            let [high, low] = (start + 5).to_be_bytes();
            vec![PUSH2, high, low, 0x56, before, JUMPDEST]
        };
        assert_eq!(covers_unseen(Fork::Osaka, 0, jump), is_valid);
    }
    // Jumps to a `JUMPDEST`, or to 2^64 bytes past it.
    for far in [0, 1] {
        let jump = |start: u16| {
            let target = u64::from(start + 11).to_be_bytes();
            [&[PUSH0 + 9, far], &target[..], &[0x56, JUMPDEST]].concat()
        };
        assert_eq!(covers_unseen(Fork::Osaka, 0, jump), far == 0);
    }
}

#[test]
fn looking_for_joins_does_not_shorten_a_paths_probation() {
    // For each of 100 bits of the first argument that is set, it runs 900 instructions.
    let arm = hex!("5f 50").repeat(450);
    let [high, low] = (16 + arm.len() as u16).to_be_bytes();
    let turn = [&hex!("6004 35 81 1c 6001 16 15")[..], &[PUSH2, high, low, JUMPI], &arm].concat();
    let code = [&hex!("6064 5b")[..], &turn, &hex!("5b 6001 90 03 80 6002 57")].concat();
    let (mut rig, state) = (Rig::eager(&SPEC), state_with(&code));
    let send = |bits: u8| Sent::new(SENDER, fields(CONTRACT, 1, &[U256::from(bits)]));
    [2, 4, 8].into_iter().for_each(|bits| rig.learn(&state, &ENV, &send(bits)));
    let sent = send(16);
    let mut run = rig.warm(&state, &ENV, std::slice::from_ref(&sent)).remove(0).unwrap();
    assert_eq!(rig.runner.joins(&run), 100);
    for result in 0..8 {
        // The path asks once, and revm again.
        let mut asked = 0;
        let lacks = |key: &Key| {
            asked += u32::from(*key == Key::Account(CONTRACT));
            false
        };
        let view = &mut Partial { state: &state, lacks, missed: vec![] };
        assert!(rig.runner.conclude(&mut run, view, &ENV, &sent.transaction).is_exact());
        assert!(asked > 1, "result {result} was not compared");
    }
}

//! One call again and again, while a few of its keys and the time keep changing after the worker.
//! That loosens its slices in every way, which calls that are met only once never do.

use alloy_primitives::U256;
use forewarn_evm::Conclusion;
use forewarn_types::{BlockEnv, Key};

use crate::random::Dice;
use crate::rig::{Partial, Rig, Sent, State};

/// Mostly by so little that the call stays on its path.
fn nudge(dice: &mut Dice, state: &mut State, key: Key) {
    let mut nudged = |word: U256| match dice.below(8) {
        0 => dice.word(),
        1 => U256::from(dice.below(4)),
        2 => word.wrapping_sub(U256::ONE),
        _ => word.wrapping_add(U256::from(dice.below(4))),
    };
    match key {
        Key::Slot(address, slot) => state.set_slot(address, slot, nudged(state.value(&key).word())),
        Key::Account(address) => state.edit(address, |it| it.balance = nudged(it.balance)),
        Key::Code(_) => unreachable!("programs read no code"),
    }
}

/// Panics if a program is wrong.
pub fn wear(rig: &mut Rig, dice: &mut Dice, state: &State, env: &BlockEnv, sent: &Sent) {
    let (mut state, mut restless) = (state.clone(), Vec::new());
    let sender = Key::Account(sent.sender);
    state.edit(sent.sender, |account| account.nonce = sent.transaction.nonce());
    // Only after hundreds do workers stop reading a key that moves.
    for round in 0..dice.pick(&[24, 24, 24, 24, 24, 400]) {
        let Some(mut run) = rig.warm(&state, env, std::slice::from_ref(sent)).remove(0) else {
            return;
        };
        let keys = Vec::from_iter(run.reads().iter().map(|it| it.0).filter(|key| *key != sender));
        if keys.is_empty() {
            return;
        } else if round == 0 {
            restless.extend(run.picking().filter(|key| **key != sender && dice.one_in(2)));
            restless.extend((0..dice.below(3)).map(|_| dice.pick(&keys)));
        }
        let before = Vec::from_iter(restless.iter().map(|key| (*key, state.value(key))));
        let (other, mut env) = (dice.pick(&keys), *env);
        let other = (other, state.value(&other));
        for _ in 0..1 + dice.below(2) {
            restless.iter().for_each(|key| nudge(dice, &mut state, *key));
            if dice.one_in(8) {
                nudge(dice, &mut state, other.0);
            }
            env.timestamp += dice.pick(&[0, 1]);
            env.number += dice.pick(&[0, 1]);
            if dice.one_in(4) {
                let is_cold = |key: &Key| !keys.contains(key) && dice.one_in(2);
                let view = &mut Partial { state: &state, lacks: is_cold, missed: vec![] };
                match rig.runner.conclude(&mut run, view, &env, &sent.transaction) {
                    Conclusion::Exact(it) => assert_eq!(Ok(it), rig.truth(&state, &env, sent)),
                    Conclusion::Blocked(_) => assert!(!view.missed.is_empty()),
                    Conclusion::Left => {}
                }
            }
            let _ = rig.execute(Some(&mut run), &state, &env, sent);
        }
        state.0.extend([other].into_iter().chain(before));
    }
}

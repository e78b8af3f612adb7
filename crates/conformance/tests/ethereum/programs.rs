//! The state tests as material for programs. Each case is learned, and then run with its inputs
//! mutated, and its state changed between the worker and the executor. revm is the judge.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_consensus::{Transaction as _, TxEip1559};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256};
use forewarn_conformance::random::Dice;
use forewarn_conformance::rig::{Rig, Sent, State};
use forewarn_conformance::wear::wear;
use forewarn_types::{BlockEnv, BlockSpec, Fork, Key, TRANSACTION_GAS_MAX, Transaction};

use crate::state::Test;

const MUTATIONS: usize = 24;
/// Many tests ask for more gas than a transaction may, and some would burn it for seconds.
const GAS_MAX: u64 = TRANSACTION_GAS_MAX / 4;

#[derive(Default)]
pub struct Tally {
    cases: AtomicU64,
    covered: AtomicU64,
    executed: AtomicU64,
    exact: AtomicU64,
    sliced: AtomicU64,
}

impl Tally {
    pub fn judge(self) {
        let [cases, covered, executed, exact, sliced] =
            [self.cases, self.covered, self.executed, self.exact, self.sliced]
                .map(AtomicU64::into_inner);
        eprintln!(
            "programs cover {covered} of {cases} cases, and {exact} of {executed} runs of those, {sliced} on their slices"
        );
        assert!(covered * 8 > cases && exact * 3 > executed, "too few to show anything");
        assert!(sliced * 2 > exact, "too few stayed on their slices to show anything");
    }
}

/// Every case, whether or not it gets a path, on each fork. The second run has the first one's
/// inputs as its hint, and the others run out of gas. Returns how many cases were valid.
pub fn run_quickly(test: Test) -> usize {
    let (pre, mut valid) = (State(test.pre().into_iter().collect()), 0);
    let env = BlockEnv { number: 1, timestamp: 1_000, rules: None };
    for fork in [Fork::Cancun, Fork::Prague, Fork::Osaka] {
        let mut rig = Rig::new(&BlockSpec { fork, ..test.spec().under(None) }.into_chain());
        for transaction in test.transactions() {
            let Ok(sender) = transaction.recover_sender() else { continue };
            let original = fields(&transaction);
            let mut run = |gas_limit| {
                let sent = Sent::new(sender, TxEip1559 { gas_limit, ..original.clone() });
                rig.truth(&pre, &env, &sent).map(|executed| executed.outcome.gas_used)
            };
            let Ok(used) = run(original.gas_limit) else { continue };
            valid += 1;
            // One that burns all its gas has shown what it can.
            if used < original.gas_limit {
                [original.gas_limit, used, used - 1].into_iter().for_each(|gas| _ = run(gas));
            }
        }
    }
    valid
}

/// Another `salt` gives other mutations.
pub fn run(test: Test, salt: u64, tally: &Tally) {
    let pre = State(test.pre().into_iter().collect());
    for transaction in test.transactions() {
        let Ok(sender) = transaction.recover_sender() else { continue };
        let seed = u64::from_le_bytes(transaction.hash[..8].try_into().unwrap());
        let dice = &mut Dice::new(seed ^ salt, &[]);
        let spec =
            BlockSpec { fork: dice.pick(&[Fork::Cancun, Fork::Osaka]), ..test.spec().under(None) }
                .into_chain();
        let (mut rig, env) =
            (Rig::eager(&spec), BlockEnv { number: 1, timestamp: 1_000, rules: None });
        let original = fields(&transaction);
        let sent = Sent::new(sender, original.clone());
        tally.cases.fetch_add(1, Relaxed);
        rig.learn(&pre, &env, &sent);
        let Some(mut run) = rig.warm(&pre, &env, std::slice::from_ref(&sent)).remove(0) else {
            continue;
        };
        let valid = rig.execute(Some(&mut run), &pre, &env, &sent).is_ok();
        assert_eq!(rig.exact, u64::from(valid), "a path does not cover its own transaction");
        tally.covered.fetch_add(rig.exact, Relaxed);

        let keys: Vec<_> = run.reads().iter().map(|(key, _)| *key).collect();
        for _ in 0..MUTATIONS {
            let (mut fields, mut state) = (original.clone(), pre.clone());
            (0..dice.below(3)).for_each(|_| mutate_call(dice, &mut fields, &keys));
            let sent = Sent::new(sender, fields);
            let mut run = rig.warm(&state, &env, std::slice::from_ref(&sent)).remove(0);
            for _ in 0..2 {
                (0..dice.below(3)).for_each(|_| mutate_state(dice, &mut state, &keys));
                let env = BlockEnv {
                    number: dice.pick(&[1, 2]),
                    timestamp: dice.pick(&[1_000, 7]),
                    rules: None,
                };
                let _ = rig.execute(run.as_mut(), &state, &env, &sent);
            }
        }
        wear(&mut rig, dice, &pre, &env, &sent);
        rig.find_least_gas(&pre, &env, original.gas_limit, |gas_limit| {
            Sent::new(sender, TxEip1559 { gas_limit, ..original.clone() })
        });
        tally.executed.fetch_add(rig.executed, Relaxed);
        tally.exact.fetch_add(rig.exact, Relaxed);
        tally.sliced.fetch_add(rig.sliced, Relaxed);
    }
}

fn fields(transaction: &Transaction) -> TxEip1559 {
    let envelope = &transaction.envelope;
    TxEip1559 {
        chain_id: 1,
        nonce: envelope.nonce(),
        gas_limit: envelope.gas_limit().min(GAS_MAX),
        max_fee_per_gas: envelope.max_fee_per_gas(),
        max_priority_fee_per_gas: envelope.priority_fee_or_price(),
        to: envelope.kind(),
        value: envelope.value(),
        access_list: envelope.access_list().cloned().unwrap_or_default(),
        input: envelope.input().clone(),
    }
}

fn split(key: Key) -> (Address, Option<alloy_primitives::B256>) {
    match key {
        Key::Account(address) => (address, None),
        Key::Slot(address, slot) => (address, Some(slot)),
        Key::Code(_) => unreachable!("programs read no code"),
    }
}

fn mutate_call(dice: &mut Dice, fields: &mut TxEip1559, keys: &[Key]) {
    let mut input = fields.input.to_vec();
    match dice.below(7) {
        0 => fields.value = U256::from(dice.pick(&[0, 1, 10, 100_000])),
        1 => fields.gas_limit = fields.gas_limit / 16 * (1 + dice.below(17) as u64),
        2 => fields.max_priority_fee_per_gas /= 2,
        3 => {
            let (address, slot) = split(dice.pick(keys));
            let storage_keys = slot.into_iter().collect();
            fields.access_list.0.push(AccessListItem { address, storage_keys });
        }
        4 if input.len() > 4 => {
            let at = input.len() - 1 - dice.below((input.len() - 4).min(256));
            input[at] ^= 1 << dice.below(8);
        }
        _ => {
            let mut words = input.rchunks_exact_mut(32);
            if let Some(word) = words.nth(dice.below(words.len().clamp(1, 8))) {
                word.copy_from_slice(&dice.word().to_be_bytes::<32>());
            }
        }
    }
    fields.input = input.into();
}

fn mutate_state(dice: &mut Dice, state: &mut State, keys: &[Key]) {
    match split(dice.pick(keys)) {
        (address, Some(slot)) => state.set_slot(address, slot, dice.word()),
        (address, None) => state.edit(address, |account| match dice.below(8) {
            0 => account.nonce ^= 1,
            1 => account.balance = dice.word(),
            _ => account.balance = account.balance.saturating_add(dice.word() >> 1),
        }),
    }
}

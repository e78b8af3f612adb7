//! Programs, while the rules change between a transaction's warming and its turn.

use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256, hex};
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Rig, Sent};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Checks, Failure, Machine};
use forewarn_types::{Allowed, BlockEnv, BlockSpec, Fork, Right, Rules, Value};

use crate::contracts::{CONTRACT, ENV, SENDER, fields, state_with};

const ROUNDS: u32 = 10;

#[test]
fn programs_give_no_result_under_old_rules_and_cover_the_calls_again_under_the_new() {
    for kind in [Kind::Pay, Kind::Transfer, Kind::Checkout] {
        let (mut traffic, mut state) = Traffic::new(kind, 2_000, 1);
        let mut env = BlockEnv { number: 1, timestamp: 1_800_000_000, rules: None };
        let mut rig = Rig::new(&SPEC);
        for round in 0..5 * ROUNDS {
            let batch: Vec<_> = traffic.by_ref().take(100).collect();
            let listed = Value::slot(U256::from(Right::Send as u8));
            state.0.extend(batch.iter().map(|it| (Right::key(it.sender), listed.clone())));
            let runs = rig.warm(&state, &env, &batch);
            let revision = round / ROUNDS;
            env.rules = (revision > 0).then(|| Rules {
                revision,
                fork: Fork::ALL[revision as usize % 3],
                base_fee: SPEC.first_rules().base_fee / u64::from(1 + revision),
                senders: if revision > 2 { Allowed::Listed } else { Allowed::Anyone },
                ..SPEC.first_rules()
            });
            // A chain that has had these rules from its genesis, and has no list.
            let (mut born_so, plain) = (
                Machine::new(&SPEC.under(env.rules).into_chain()),
                BlockEnv { rules: None, ..env },
            );
            rig.exact = 0;
            for (mut run, sent) in runs.into_iter().zip(&batch) {
                if revision > 2 {
                    state.0.insert(Right::key(sent.sender), Value::slot(U256::from(6)));
                    let struck_off = rig.execute(run.clone().as_mut(), &state, &env, sent);
                    assert!(matches!(struck_off, Err(Failure::Unlisted(..))));
                    state.0.insert(Right::key(sent.sender), listed.clone());
                }
                let expected = born_so.execute(
                    &mut &state,
                    &plain,
                    &sent.transaction,
                    sent.sender,
                    Checks::All,
                );
                assert_eq!(rig.execute(run.as_mut(), &state, &env, sent), expected);
                state.apply(&expected.unwrap().writes);
            }
            match round % ROUNDS {
                0 => assert_eq!(rig.exact, 0),
                9 => assert!(rig.exact >= 90, "{kind:?}, revision {revision}: {}", rig.exact),
                _ => {}
            }
        }
    }
}

/// The rig compares each result with revm's, and allows no mismatch.
#[test]
fn programs_know_the_precompiles_of_their_blocks_fork_whatever_the_genesis_had() {
    let forks = Fork::ALL.into_iter().flat_map(|first| Fork::ALL.map(|fork| (first, fork)));
    for (first, fork) in forks.filter(|(first, fork)| first <= fork) {
        let spec = BlockSpec { fork: first, ..SPEC.under(None) }.into_chain();
        let rules = (first < fork).then(|| Rules { revision: 1, fork, ..spec.first_rules() });
        // The last of each fork. A contract asks for the size of its code, or calls it.
        for precompile in [hex!("000a"), hex!("0011"), hex!("0100")] {
            for deed in [&hex!("3b")[..], &hex!("612710 fa")] {
                let state = state_with(&[&hex!("5f5f5f5f 61")[..], &precompile, deed].concat());
                let mut rig = Rig::new(&spec);
                // Calls that name it would hide that it is always warm.
                for names_it in [true, true, false, false] {
                    let mut call = fields(CONTRACT, 1, &[]);
                    let address = Address::left_padding_from(&precompile);
                    let item = AccessListItem { address, storage_keys: Vec::new() };
                    call.access_list.0.extend(names_it.then_some(item));
                    let is_covered =
                        rig.covers(&state, &BlockEnv { rules, ..ENV }, &Sent::new(SENDER, call));
                    assert!(is_covered || names_it || deed.len() > 1, "{first:?} to {fork:?}");
                }
                assert_eq!(rig.programs.totals().mismatches, 0, "{first:?} to {fork:?}");
            }
        }
    }
}

//! When a checker whose result differs from the leader's holds its vote back.

use alloy_primitives::{Address, U256, hex};
use forewarn_block::{Alone, Body, Changes, Shares};
use forewarn_ledger::testing::{TestChain, Wallet, contract};
use forewarn_store::Checkpoint;
use forewarn_types::{BlockEnv, Key, Value, Write};

use super::*;

const ADDER: Address = Address::repeat_byte(0xad);
const SLOTS: u16 = 296;

fn slot(number: u16) -> Key {
    Key::Slot(ADDER, U256::from(number).into())
}

/// [`ADDER`] logs the sum of its slots, which are all empty.
fn adder() -> [(Key, Value); 2] {
    let add = |number: u16| [&hex!("61")[..], &number.to_be_bytes(), &hex!("54 01")].concat();
    let adds = Vec::from_iter((0..SLOTS).flat_map(add));
    contract(ADDER, &[&hex!("5f")[..], &adds, &hex!("5f52 6020 5f a0")].concat())
}

/// It has no sums, and its store has a value at the `wrong` slot.
fn node(wrong: Option<Key>) -> TestChain {
    let chain = TestChain::new(adder(), TestChain::OPTIONS);
    let rot = wrong.map(|key| Write { key, old: Value::Absent, new: Value::slot(U256::ONE) });
    chain.ledger.store().apply(chain.ledger.position(), rot.as_slice()).unwrap();
    chain
}

fn declines(mut leader: TestChain, checker: &Ledger) -> bool {
    let (calls, writes) = leader.execute([Wallet::new(0).sign(ADDER.into(), U256::ZERO, &[])]);
    let env = BlockEnv { number: 1, timestamp: 1, rules: None };
    let (shares, changes) = (Shares::deal(1, 0, vec![0], &[1]), Changes::of(vec![writes]));
    let body = Body::shared(env, 1000, calls, vec![0], shares, changes, &Alone);
    let lineage = Lineage::alone(checker.decode(1, &leader.tip.seal(body).1).unwrap());

    checker.confirm_reads(|| {});
    let mut machine = Machine::for_checks(checker.spec());
    let subjects = Subject::identify(checker.spec().chain_id, &lineage, [(0, None)]).unwrap();
    let mut before = Before::new(checker, &lineage, Priority::Needed);
    let finding = subjects[0].check(&lineage, &mut machine, (0, &mut before)).unwrap_err();
    is_own_fault(checker, &lineage, &mut machine, 0, &finding)
}

#[test]
fn a_checker_that_misreads_one_of_over_256_keys_does_not_vote_against_a_right_block() {
    for key in [slot(0), slot(SLOTS - 1)] {
        for has_genesis in [true, false] {
            let checker = node(Some(key));
            if !has_genesis {
                Checkpoint::hollow(&checker.data_dir().join("genesis")).unwrap();
            }
            assert!(declines(node(None), &checker.ledger));
        }
    }
}

#[test]
fn a_sound_checker_that_only_the_leader_contradicts_votes_without_a_scan() {
    let checker = TestChain::new(adder(), TestChain::WITH_SUMS);
    // So only its sums can confirm its values.
    Checkpoint::hollow(&checker.data_dir().join("genesis")).unwrap();
    assert!(!declines(node(Some(slot(0))), &checker.ledger));
}

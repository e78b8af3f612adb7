//! When a checker without sums, whose result differs from the leader's, holds its vote back.

use alloy_primitives::{Address, U256, hex};
use forewarn_block::{Alone, Body, Changes, Shares};
use forewarn_ledger::testing::{TestChain, Wallet, contract};
use forewarn_ledger::{Poll, Scan};
use forewarn_types::{BlockEnv, Key, Value, Write};

use super::*;

const ADDER: Address = Address::repeat_byte(0xad);
const SLOTS: u16 = ASKED_KEYS_MAX as u16 + 40;

fn slot(number: u16) -> Key {
    Key::Slot(ADDER, U256::from(number).into())
}

/// [`ADDER`] logs the sum of its slots. All are empty, but this node's store has a value at the `wrong` one.
fn node(wrong: Option<Key>) -> TestChain {
    let add = |number: u16| [&hex!("61")[..], &number.to_be_bytes(), &hex!("54 01")].concat();
    let adds = Vec::from_iter((0..SLOTS).flat_map(add));
    let code = [&hex!("5f")[..], &adds, &hex!("5f52 6020 5f a0")].concat();
    let chain = TestChain::new(contract(ADDER, &code), TestChain::OPTIONS);
    let rot = wrong.map(|key| Write { key, old: Value::Absent, new: Value::slot(U256::ONE) });
    chain.ledger.store().apply(chain.ledger.position(), rot.as_slice()).unwrap();
    chain
}

/// The checker's peers confirm every value but that of `disputed`, where each poll gets the `opinion`.
fn declines(
    mut leader: TestChain,
    checker: &Ledger,
    disputed: Key,
    opinion: fn(Poll) -> bool,
) -> bool {
    let (calls, writes) = leader.execute([Wallet::new(0).sign(ADDER.into(), U256::ZERO, &[])]);
    let env = BlockEnv { number: 1, timestamp: 1, rules: None };
    let (shares, changes) = (Shares::deal(1, 0, vec![0], &[1]), Changes::of(vec![writes]));
    let body = Body::shared(env, 1000, calls, vec![0], shares, changes, &Alone);
    let lineage = Lineage::alone(checker.decode(1, &leader.tip.seal(body).1).unwrap());

    checker.confirm_reads(|| {});
    checker.consult_peers(move |_, key, _| {
        Box::new(move |_, poll| Some(key != disputed || opinion(poll)))
    });
    let mut machine = Machine::for_checks(checker.spec());
    let subjects = Subject::identify(checker.spec().chain_id, &lineage, [(0, None)]).unwrap();
    let mut before = Before::new(checker, &lineage, Priority::Needed);
    let finding = subjects[0].check(&lineage, &mut machine, (0, &mut before)).unwrap_err();
    is_own_fault(checker, &lineage, &mut machine, 0, &finding)
}

#[test]
#[should_panic(expected = "known bug two-wrong-followers-withdraw-a-right-block")]
fn a_checker_that_misreads_one_of_over_256_keys_does_not_vote_against_a_right_block() {
    let finds = |key| declines(node(None), &node(Some(key)).ledger, key, |_| false);
    assert!(finds(slot(0)));
    assert!(finds(slot(SLOTS - 1)), "known bug two-wrong-followers-withdraw-a-right-block");
}

#[test]
#[should_panic(expected = "known bug wrong-leader-holds-up-its-withdrawal")]
fn a_sound_checker_that_only_the_leader_contradicts_votes_without_a_scan() {
    let votes = |scan| {
        let checker = node(None);
        checker.ledger.note_scan(scan);
        // The leader's answer is among the first, and only this poll lets the others outvote it.
        !declines(node(Some(slot(0))), &checker.ledger, slot(0), |poll| poll == Poll::Most)
    };
    assert!(votes(Scan::Matched));
    assert!(votes(Scan::Awaited), "known bug wrong-leader-holds-up-its-withdrawal");
}

//! What the audit gets wrong. Each test asserts what should hold, and is expected to fail there.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_disk::Priority;
use forewarn_ledger::testing::{REGISTER, contract, register_slot};
use forewarn_types::{Key, Payload, Value, Write};

use crate::replicas::{Replicas, SOUND, await_that};
use crate::support::MISTAKES;

#[test]
#[should_panic(expected = "known bug halt-leaves-earlier-blocks-unchecked")]
fn a_halt_finds_an_earlier_wrong_block_that_was_not_drawn() {
    let mut replicas = Replicas::auditing(f64::MIN_POSITIVE);
    replicas.commit(MISTAKES[0].1);
    // A follower's memory then contradicts block 4, which halts the cluster with no draw.
    let state = replicas.chains[4].ledger.state();
    state.load_blocking(register_slot(1), Priority::Background).unwrap();
    [SOUND, SOUND, MISTAKES[6].1].into_iter().for_each(|mistake| replicas.commit(mistake));
    let first_hidden = || replicas.auditors[4].read().as_ref().unwrap().wrong_block();
    await_that("it halts", || first_hidden().is_some());
    let deadline = Instant::now() + Duration::from_secs(5);
    while first_hidden() == Some(4) && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(2));
    }
    assert_ne!(first_hidden(), Some(4), "known bug halt-leaves-earlier-blocks-unchecked");
    assert_eq!(first_hidden(), Some(1));
}

#[test]
#[should_panic(expected = "known bug two-wrong-followers-withdraw-a-right-block")]
fn two_followers_with_the_same_wrong_value_have_no_right_block_withdrawn() {
    // On a busy machine the share may go to a sound follower first, which passes it.
    for _ in 0..50 {
        let mut replicas = Replicas::new();
        // Block 1 is the share of node 2, which asks node 3.
        for chain in &replicas.chains[2..=3] {
            let ledger = &chain.ledger;
            let account = ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
            let [_, (_, stop)] = contract(REGISTER, &[0]);
            let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
            ledger.state().apply(ledger.position(), &[rot]).unwrap();
        }
        let entry = replicas.seal(SOUND);
        let (ruling, withdrawal) = (replicas.rule_on(&entry), Payload::Withdraw { kept: 0 });
        assert_ne!(ruling, withdrawal, "known bug two-wrong-followers-withdraw-a-right-block");
        assert_eq!(ruling, Payload::Pass { through: 1 });
    }
}

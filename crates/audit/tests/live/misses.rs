//! What the audit gets wrong. Each test asserts what should hold, and is expected to fail there.

use forewarn_ledger::testing::{REGISTER, contract};
use forewarn_types::{Key, Payload, Value, Write};

use crate::replicas::{Replicas, SOUND};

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

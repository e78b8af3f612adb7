//! A checker whose state differs from the leader's.

use alloy_primitives::{Address, U256, hex};
use forewarn_ledger::testing::{TestChain, Wallet, contract};
use forewarn_types::{Key, Value};

use super::{Cue, Rehearsals};

const READER: Address = Address::repeat_byte(7);

#[test]
fn a_checker_ends_with_a_rehearsal_on_the_values_that_the_leader_read() {
    let (slot, newer) = (Key::Slot(READER, U256::ZERO.into()), Value::slot(U256::ONE));
    let chain = TestChain::new(contract(READER, &hex!("5f54")), TestChain::OPTIONS);
    let (rehearsals, raw) =
        (Rehearsals::default(), Wallet::new(0).sign(READER.into(), U256::ZERO, &[]));
    for values in [vec![], vec![(slot, newer.clone())]] {
        rehearsals.follow(&chain.ledger, Cue { id: 0, raw: raw.clone(), timestamp: 0, values });
    }
    let (_, kept) = rehearsals.0.lock().pop_back().unwrap();
    assert!(kept.rehearsal.unwrap().reads().contains(&(slot, newer)));
}

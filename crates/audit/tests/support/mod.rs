//! A leader's mistakes, planted in the blocks that it seals.

use alloy_primitives::{Address, U256};
use forewarn_block::Unsealed;
use forewarn_ledger::testing::{Wallet, register_slot};
use forewarn_types::{Value, Write};

/// Spoils the results of a block whose one transaction changes the register's slot 1.
pub type Mistake = fn(&mut Unsealed, &mut Vec<Write>);

fn slot(writes: &mut [Write]) -> &mut Write {
    writes.iter_mut().find(|write| write.key == register_slot(1)).unwrap()
}

/// Each with words that its report must contain.
pub const MISTAKES: [(&str, Mistake); 7] = [
    ("the block records success, 1 gas", |included, _| included.outcome.gas_used = 1),
    ("log 0 is not", |included, _| included.outcome.logs[0].address = Address::ZERO),
    ("names the sender", |included, _| included.sender = Wallet::new(9).address),
    ("to 0x29a, but execution", |_, writes| slot(writes).new = Value::slot(U256::from(666))),
    ("the block leaves it unchanged", |_, writes| writes.retain(|it| it.key != register_slot(1))),
    ("execution leaves it unchanged", |_, writes| {
        let (key, new) = (register_slot(999), Value::slot(U256::ONE));
        writes.push(Write { key, old: Value::Absent, new });
    }),
    // A stale fill: the block is consistent with itself, but not with the state before it.
    ("0x29b", |_, writes| slot(writes).old = Value::slot(U256::from(667))),
];

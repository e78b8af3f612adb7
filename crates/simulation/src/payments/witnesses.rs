//! Witnesses, true and forged, and the real sums that check them. A true one is delayed like any
//! fill, so blocks make it stale on the way.

use alloy_primitives::U256;
use forewarn_state::Sums;
use forewarn_store::Salt;
use forewarn_types::{Account, Key, Value, Witness, Write};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::Replica;

const BITS: u8 = 3;

/// A witness for one key, and the value that it claims.
pub struct Witnessed {
    pub key: Key,
    pub claim: Value,
    witness: Witness,
}

pub fn sums(secret: u64, replica: &Replica) -> Sums {
    let block = replica.head().number();
    let sums = Sums::new(u128::from(secret).to_le_bytes(), Salt::default(), BITS, block);
    let create =
        |(key, new): (&Key, &Value)| Write { key: *key, old: Value::Absent, new: new.clone() };
    sums.apply(block, &replica.state.0.iter().map(create).collect::<Vec<_>>());
    sums
}

impl Witnessed {
    /// Half of them lie. `None` for code.
    pub fn new(key: Key, sums: &Sums, replica: &Replica, rng: &mut SmallRng) -> Option<Self> {
        let bucket = sums.bucket(&key)?;
        let claim = match (rng.random_range(0..4), key, replica.value(&key)) {
            (0, ..) => Value::Absent,
            (1, Key::Slot(..), slot) => Value::slot(slot.word().wrapping_add(U256::ONE)),
            (1, _, account) => {
                Value::Account(Account { balance: U256::ONE << 100, ..account.account() })
            }
            (.., truth) => truth,
        };
        let others = replica.state.0.iter().filter(|(other, _)| **other != key);
        let others = others.filter(|(other, _)| sums.bucket(other) == Some(bucket));
        let entries = others.chain([(&key, &claim)]).filter(|(_, value)| !value.is_absent());
        let entries: Vec<_> = entries.map(|(key, value)| (*key, value.clone())).collect();
        Some(Self { key, claim, witness: Witness::new(bucket, &entries)? })
    }

    pub fn verify(&self, sums: &Sums) -> Option<Value> {
        sums.hear(&self.key, self.witness.bucket, &self.witness)?.verify()
    }
}

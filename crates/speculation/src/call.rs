//! The unit by which predictions are learnt and scored.

use std::hash::BuildHasher;

use alloy_consensus::Transaction as _;
use foldhash::fast::FixedState;
use forewarn_types::Transaction;

/// A kind of call: the contract and the function. Two kinds may collide, which costs only time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Call(pub u64);

impl Call {
    pub fn of(transaction: &Transaction) -> Self {
        let envelope = &transaction.envelope;
        // Plain transfers are all one kind, whoever receives them.
        let function =
            envelope.input().first_chunk::<4>().map(|selector| (envelope.to(), selector));
        Self(FixedState::default().hash_one(function))
    }
}

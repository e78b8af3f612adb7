//! Checksums of a decoded block, which lies in memory for seconds or days after its hash was checked.
//!
//! Each transaction and each write has its own, so a reader pays only for what it shows. They never leave the process.

use std::hash::{BuildHasher, Hash, Hasher};

use alloy_consensus::Header;
use alloy_primitives::{B256, U256};
use foldhash::quality::FixedState;
use forewarn_types::{Rules, Value, Write};

use crate::{Included, Preceding};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Checksums {
    pub transactions: Box<[u32]>,
    pub writes: Box<[u32]>,
}

impl Checksums {
    pub fn new(transactions: &[Included], gateways: &[u64], writes: &[Write]) -> Self {
        let transactions = (transactions.iter().zip(Preceding::each(transactions)).enumerate())
            .map(|(index, (it, before))| of_transaction(it, before, gateways.get(index)));
        Self { transactions: transactions.collect(), writes: writes.iter().map(of_write).collect() }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.transactions) + size_of_val(&*self.writes)
    }
}

pub(crate) fn of_head(header: &Header, hash: &B256, time_ms: u64, rules: Option<Rules>) -> u32 {
    use forewarn_types::wire::Wire;
    FixedState::default().hash_one((header, hash, time_ms, rules.map(|it| it.to_bytes()))) as u32
}

#[inline]
pub(crate) fn of_transaction(it: &Included, before: Preceding, gateway: Option<&u64>) -> u32 {
    let Included { raw, hash, sender, outcome } = it;
    let totals = (outcome.success, outcome.gas_used, before.gas_used, before.logs);
    FixedState::default().hash_one((raw, hash, sender, &outcome.logs, totals, gateway)) as u32
}

#[inline]
pub(crate) fn of_write(Write { key, old, new }: &Write) -> u32 {
    let mut hasher = FixedState::default().build_hasher();
    key.hash(&mut hasher);
    for value in [old, new] {
        // Whole words of 128 bits, which the hasher takes with no branch.
        let (kind, nonce, word) = match value {
            Value::Absent => (0, 0, &U256::ZERO),
            Value::Slot(word) => (1, 0, word),
            Value::Account(account) => {
                write_word(&mut hasher, &U256::from_le_bytes(account.code_hash.0));
                (2, account.nonce, &account.balance)
            }
            Value::Code(code) => {
                code.original_byte_slice().hash(&mut hasher);
                (3, 0, &U256::ZERO)
            }
        };
        write_word(&mut hasher, word);
        hasher.write_u128(kind << 64 | u128::from(nonce));
    }
    hasher.finish() as u32
}

#[inline(always)]
fn write_word(hasher: &mut impl Hasher, word: &U256) {
    for [low, high] in word.as_limbs().as_chunks().0 {
        hasher.write_u128(u128::from(*high) << 64 | u128::from(*low));
    }
}

/// Nothing in this memory can be trusted now, and the node has all of it on disk. So it ends.
#[cold]
#[track_caller]
pub(crate) fn damaged(number: u64) -> ! {
    panic!("block {number} has changed in this node's memory: test the machine's memory")
}

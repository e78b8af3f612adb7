//! Ethereum's commitments to a block's transactions and receipts.

use alloy_primitives::map::HashMap;
use alloy_primitives::{B256, Bloom, Log, keccak256};
use alloy_rlp::{Encodable, Header};
use alloy_trie::root::ordered_trie_root_with_encoder;

use crate::{Block, Included};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roots {
    pub transactions: B256,
    pub receipts: B256,
    pub bloom: Bloom,
}

impl Roots {
    pub fn compute(transactions: &[Included]) -> Self {
        let mut blooms = Blooms::default();
        let mut bloom = Bloom::ZERO;
        let mut gas_used = 0;
        let receipts: Vec<_> = (transactions.iter())
            .map(|included| {
                gas_used += included.outcome.gas_used;
                (included, gas_used)
            })
            .collect();
        let receipts = ordered_trie_root_with_encoder(&receipts, |&(included, gas_used), out| {
            let own = blooms.of(&included.outcome.logs);
            bloom.accrue_bloom(&own);
            put_receipt(out, included, gas_used, &own);
        });
        let transactions = ordered_trie_root_with_encoder(transactions, |included, out| {
            out.extend_from_slice(&included.raw);
        });
        Self { transactions, receipts, bloom }
    }

    /// What `block`'s header says they are.
    pub fn claimed(block: &Block) -> Self {
        Self {
            transactions: block.header.transactions_root,
            receipts: block.header.receipts_root,
            bloom: block.header.logs_bloom,
        }
    }
}

fn put_receipt(out: &mut Vec<u8>, included: &Included, gas_used: u64, bloom: &Bloom) {
    // A legacy transaction starts with an RLP list, any other with its type.
    out.extend(included.raw.first().filter(|&&kind| kind < alloy_rlp::EMPTY_LIST_CODE));
    let outcome = &included.outcome;
    let fields: [&dyn Encodable; 4] = [&outcome.success, &gas_used, bloom, &outcome.logs];
    let payload_length = fields.iter().map(|field| field.length()).sum();
    Header { list: true, payload_length }.encode(out);
    fields.iter().for_each(|field| field.encode(out));
}

/// Makes blooms, hashing each contract's address and each event's signature once a block.
#[derive(Default)]
struct Blooms<'a>(HashMap<&'a [u8], B256>);

impl<'a> Blooms<'a> {
    fn of(&mut self, logs: &'a [Log]) -> Bloom {
        let mut bloom = Bloom::ZERO;
        for log in logs {
            let mut topics = log.topics().iter().map(B256::as_slice);
            for common in [log.address.as_slice()].into_iter().chain(topics.next()) {
                bloom.m3_2048_hashed(self.0.entry(common).or_insert_with(|| keccak256(common)));
            }
            topics.for_each(|topic| bloom.m3_2048(topic));
        }
        bloom
    }
}

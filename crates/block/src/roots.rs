//! Ethereum's commitments to a block's transactions and receipts.

use alloy_primitives::{Address, B256, Bloom};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE, Encodable};
use forewarn_keccak::hash_all;
use forewarn_types::Outcome;

use crate::rlp::{put_header, put_string, with_header};
use crate::trie::ordered_root;
use crate::{Block, Included, LogRef};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roots {
    pub transactions: B256,
    pub receipts: B256,
    pub bloom: Bloom,
}

impl Roots {
    pub fn compute(transactions: &[Included]) -> Self {
        let (receipts, bloom) = Self::of_receipts(transactions);
        Self { transactions: Self::of_transactions(transactions), receipts, bloom }
    }

    pub(crate) fn of_receipts(transactions: &[Included]) -> (B256, Bloom) {
        let (hashes, places) = hash_bloom_inputs(transactions);
        let mut hashes = places.into_iter().map(|place| hashes[place as usize]);
        let (mut bloom, mut gas_used) = (Bloom::ZERO, 0);
        let root = ordered_root(transactions, |included, out| {
            let count = included.outcome.logs.iter().map(|log| 1 + log.topics.len()).sum();
            let own = bloom_of_hashes(hashes.by_ref().take(count));
            bloom.accrue_bloom(&own);
            gas_used += included.outcome.gas_used;
            put_receipt(out, included, gas_used, &own);
        });
        (root, bloom)
    }

    pub(crate) fn of_transactions(transactions: &[Included]) -> B256 {
        ordered_root(transactions, |included, out| out.extend_from_slice(&included.raw))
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

/// Hashes, and for each of the logs' bloom inputs the place of its hash. Most inputs repeat a
/// recent one, such as the contract or the event, and are not hashed again.
fn hash_bloom_inputs(transactions: &[Included]) -> (Vec<B256>, Vec<u32>) {
    let mut inputs: Vec<&[u8]> = Vec::with_capacity(4 * transactions.len());
    let mut places = Vec::with_capacity(8 * transactions.len());
    let mut recent = [u32::MAX; 256];
    let logs = transactions.iter().flat_map(|included| included.outcome.logs.iter());
    logs.flat_map(bloom_inputs).for_each(|input| {
        let [before, last] = *input.last_chunk().expect("it is an address or a topic");
        let place = &mut recent[usize::from(last ^ before.rotate_left(3))];
        if inputs.get(*place as usize) != Some(&input) {
            *place = inputs.len() as u32;
            inputs.push(input);
        }
        places.push(*place);
    });
    (hash_all(inputs.into_iter()), places)
}

fn put_receipt(out: &mut Vec<u8>, included: &Included, gas_used: u64, bloom: &Bloom) {
    // A legacy transaction starts with an RLP list, any other with its type.
    out.extend(included.raw.first().filter(|&&kind| kind < EMPTY_LIST_CODE));
    let Outcome { success, logs, .. } = &included.outcome;
    let topics_bytes = |log: LogRef| log.topics.len() * (1 + B256::len_bytes());
    let log_bytes =
        |log: LogRef| 1 + Address::len_bytes() + with_header(topics_bytes(log)) + log.data.length();
    let logs_bytes = logs.iter().map(|log| with_header(log_bytes(log))).sum();
    let bytes = 1 + gas_used.length() + with_header(Bloom::len_bytes()) + with_header(logs_bytes);
    put_header(out, EMPTY_LIST_CODE, bytes);
    out.push(if *success { 1 } else { EMPTY_STRING_CODE });
    put_string(out, &gas_used.to_be_bytes()[gas_used.leading_zeros() as usize / 8..]);
    put_string(out, bloom.as_slice());
    put_header(out, EMPTY_LIST_CODE, logs_bytes);
    for log in logs.iter() {
        put_header(out, EMPTY_LIST_CODE, log_bytes(log));
        put_string(out, log.address.as_slice());
        put_header(out, EMPTY_LIST_CODE, topics_bytes(log));
        log.topics.iter().for_each(|topic| put_string(out, topic.as_slice()));
        put_string(out, log.data);
    }
}

fn bloom_inputs(log: LogRef<'_>) -> impl Iterator<Item = &[u8]> + Clone {
    [log.address.as_slice()].into_iter().chain(log.topics.iter().map(B256::as_slice))
}

fn bloom_of_hashes(hashes: impl Iterator<Item = B256>) -> Bloom {
    let mut bloom = Bloom::ZERO;
    hashes.for_each(|hash| bloom.m3_2048_hashed(&hash));
    bloom
}

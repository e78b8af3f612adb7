//! A receipt's bloom. Hashing was a sixth of a batched payment's cost to the API, and most of what it
//! hashes comes again and again: a token's address, an event's signature, a receipt that is looked up.

use std::cell::RefCell;

use alloy_primitives::{B256, Bloom};
use forewarn_block::LogRef;
use forewarn_keccak::hash_all;
use smallvec::SmallVec;

const REMEMBERED: usize = 256;

/// An address or a topic, padded, and its length. The default matches neither.
type Input = (B256, u8);

thread_local! {
    /// A clash, chosen or not, costs only the hash.
    static HASHES: RefCell<Vec<(Input, B256)>> = RefCell::new(vec![Default::default(); REMEMBERED]);
}

pub(crate) fn bloom_of<'a>(logs: impl Iterator<Item = LogRef<'a>>) -> Bloom {
    let inputs = logs.flat_map(|log| {
        [(log.address.into_word(), 20)].into_iter().chain(log.topics.iter().map(|&it| (it, 32)))
    });
    let place = |(word, _): &Input| usize::from(word[31] ^ word[15]) % REMEMBERED;
    HASHES.with_borrow_mut(|hashes| {
        let (mut bloom, mut new) = (Bloom::ZERO, SmallVec::<[Input; 8]>::new());
        for input in inputs {
            match &hashes[place(&input)] {
                (known, hash) if *known == input => bloom.m3_2048_hashed(hash),
                _ => new.push(input),
            }
        }
        let hashed = hash_all(new.iter().map(|(word, bytes)| &word[32 - usize::from(*bytes)..]));
        for (input, hash) in new.iter().zip(hashed) {
            bloom.m3_2048_hashed(&hash);
            hashes[place(input)] = (*input, hash);
        }
        bloom
    })
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, Log, logs_bloom};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few values, so that they repeat, clash, and are an address and a topic in turn.
        #[test]
        fn gives_what_hashing_afresh_gives(logs in prop::collection::vec(any::<[(u8, u8); 4]>(), 0..6)) {
            let word = |(low, high): (u8, u8)| {
                B256::left_padding_from(&[high % 3, low % 3])
            };
            let log = |[address, topics @ ..]: [(u8, u8); 4]| {
                let topics = topics[..usize::from(address.0 % 4)].iter().copied().map(word);
                Log::new_unchecked(Address::from_word(word(address)), topics.collect(), [].into())
            };
            let logs: Vec<_> = logs.into_iter().map(log).collect();
            let borrowed = logs.iter().map(|log| {
                LogRef { address: &log.address, topics: log.topics(), data: &[] }
            });
            prop_assert_eq!(bloom_of(borrowed), logs_bloom(&logs));
        }
    }
}

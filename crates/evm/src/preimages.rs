//! The inputs that a follower's own hint gave to Keccak, for its check of the same transaction.
//!
//! Only inputs are kept. The checker hashes a dozen transactions' side by side, in a tenth of the time that revm would
//! take, and a hash is found only by its whole input. So any inputs are safe, and no slip of a program can reach a check.

use std::ops::Range;

use alloy_primitives::B256;
use forewarn_types::prefetch;

/// They lie in memory until the check, and a search passes them all. Any others are left to revm.
const COUNT_MAX: usize = 64;
const INPUT_BYTES_MAX: usize = 256;

#[derive(Debug, Default)]
pub struct Preimages {
    bytes: Vec<u8>,
    /// For each, its [`print`] and where it ends.
    ends: Vec<(u16, u16)>,
    /// Empty until [`Self::hash_all`].
    hashes: Vec<B256>,
}

/// Equal inputs have equal prints. Most inputs are two words: a key, and the slot of its mapping.
#[inline]
fn print(input: &[u8]) -> u16 {
    let byte = |at: usize| input.get(at).copied().unwrap_or(0);
    u16::from_le_bytes([byte(31), byte(input.len().wrapping_sub(1))])
}

impl Preimages {
    pub fn with_capacity(count: usize) -> Self {
        let count = count.min(COUNT_MAX);
        Self {
            bytes: Vec::with_capacity(64 * count),
            ends: Vec::with_capacity(count),
            hashes: Vec::new(),
        }
    }

    /// Adds one of this `length`, which `write` appends, unless it is too long or there are too many.
    #[inline]
    pub fn push(&mut self, length: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if length <= INPUT_BYTES_MAX && self.ends.len() < COUNT_MAX {
            let start = self.bytes.len();
            write(&mut self.bytes);
            self.bytes.resize(start + length, 0);
            self.ends.push((print(&self.bytes[start..]), self.bytes.len() as u16));
        }
    }

    /// The memory that it points to.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity() + size_of::<(u16, u16)>() * self.ends.capacity()
    }

    pub fn prefetch(&self) {
        prefetch(&self.ends[..]);
        prefetch(&self.bytes[..]);
    }

    pub fn hash_all<'a>(all: impl Iterator<Item = &'a mut Self>) {
        forewarn_keccak::hash_each(all.flat_map(|Self { bytes, ends, hashes }| {
            hashes.resize(ends.len(), B256::ZERO);
            let (bytes, ends) = (&bytes[..], &ends[..]);
            (0..ends.len()).map(move |at| &bytes[span(ends, at)]).zip(hashes)
        }));
    }

    #[inline]
    pub fn hash_of(&self, input: &[u8]) -> Option<B256> {
        let print = print(input);
        let is_it =
            |at: &usize| self.ends[*at].0 == print && self.bytes[span(&self.ends, *at)] == *input;
        (0..self.hashes.len()).find(is_it).map(|at| self.hashes[at])
    }
}

#[inline]
fn span(ends: &[(u16, u16)], at: usize) -> Range<usize> {
    ends[..at].last().map_or(0, |it| it.1.into())..ends[at].1.into()
}

#[test]
fn a_hash_is_found_only_by_its_whole_input_and_only_once_it_is_computed() {
    let input = |length: usize| Vec::from_iter((0..length).map(|at| (at / 50) as u8));
    let mut all = [0..40, 230..300, 0..100].map(|lengths| {
        let mut preimages = Preimages::default();
        lengths.for_each(|length| preimages.push(length, |bytes| bytes.extend(input(length))));
        preimages
    });
    assert_eq!(all[0].hash_of(&input(32)), None);
    Preimages::hash_all(all.iter_mut());
    for (preimages, kept) in all.iter().zip([0..40, 230..INPUT_BYTES_MAX + 1, 0..COUNT_MAX]) {
        for mut input in (0..300).map(input) {
            let hash = kept.contains(&input.len()).then(|| alloy_primitives::keccak256(&input));
            assert_eq!(preimages.hash_of(&input), hash);
            for at in 0..input.len() {
                input[at] ^= 1;
                assert_eq!(preimages.hash_of(&input), None);
                input[at] ^= 1;
            }
        }
    }
}

//! Keyed BLAKE3 with 2 KiB of output, added into a sum as it is made.
//!
//! The 32 output blocks differ only in a counter, so each lane of a vector makes one. The sum keeps
//! that order, word by word, so the output is never transposed or stored. The `blake3` crate gives
//! the same bytes, and serves long inputs and processors without AVX2.

use std::array::from_fn;

use crate::Lattice;

const BLOCK_BYTES: usize = blake3::BLOCK_LEN;
const WORDS: usize = BLOCK_BYTES / 4;
const BLOCKS: usize = Lattice::BYTES / BLOCK_BYTES;
/// Any account or slot fits, with its key.
const SHORT_BYTES: usize = 2 * BLOCK_BYTES;
/// Inputs whose first blocks are compressed side by side.
const GROUP: usize = 16;

/// Lanes of 16 bits: the two of each word, of each output block.
#[derive(Clone, PartialEq, Eq)]
#[repr(align(64))]
pub(crate) struct Sum([[[u16; 2]; BLOCKS]; WORDS]);

#[derive(Clone, Copy)]
pub(crate) enum Sign {
    Plus,
    Minus,
}

impl Sum {
    pub const ZERO: Self = Self([[[0; 2]; BLOCKS]; WORDS]);

    pub fn from_bytes(bytes: &[u8; Lattice::BYTES]) -> Self {
        let lanes = bytes.as_chunks().0;
        let lane = |block, word, half| u16::from_le_bytes(lanes[2 * (block * WORDS + word) + half]);
        Self(from_fn(|word| from_fn(|block| from_fn(|half| lane(block, word, half)))))
    }

    pub fn to_bytes(&self) -> [u8; Lattice::BYTES] {
        let mut bytes = [0; Lattice::BYTES];
        for (at, bytes) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let [low, high] = self.0[at % WORDS][at / WORDS];
            *bytes = (u32::from(high) << 16 | u32::from(low)).to_le_bytes();
        }
        bytes
    }

    pub fn merge(&mut self, sign: Sign, other: &Self) {
        let lanes = self.0.as_flattened_mut().as_flattened_mut();
        for (lane, other) in lanes.iter_mut().zip(other.0.as_flattened().as_flattened()) {
            *lane = match sign {
                Sign::Plus => lane.wrapping_add(*other),
                Sign::Minus => lane.wrapping_sub(*other),
            };
        }
    }

    fn add_singly(&mut self, key: &[u8; 32], sign: Sign, input: &[u8]) {
        let mut bytes = [0; Lattice::BYTES];
        blake3::Hasher::new_keyed(key).update(input).finalize_xof().fill(&mut bytes);
        self.merge(sign, &Self::from_bytes(&bytes));
    }
}

/// Short inputs that wait to be stretched.
pub(crate) struct Group {
    /// Each is padded with zeros to [`SHORT_BYTES`].
    padded: Vec<u8>,
    lengths: Vec<(Sign, usize)>,
}

impl Group {
    pub const fn new() -> Self {
        Self { padded: Vec::new(), lengths: Vec::new() }
    }

    /// Takes what `write` appends as an input. It is in `sum` after [`Self::finish`] at the latest.
    #[inline]
    pub fn push(
        &mut self,
        key: &[u8; 32],
        sum: &mut Sum,
        sign: Sign,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.padded.len();
        write(&mut self.padded);
        let length = self.padded.len() - start;
        if length > SHORT_BYTES {
            sum.add_singly(key, sign, &self.padded[start..]);
            return self.padded.truncate(start);
        }
        self.padded.extend_from_slice(&[0; SHORT_BYTES]);
        self.padded.truncate(start + SHORT_BYTES);
        self.lengths.push((sign, length));
        if self.lengths.len() == GROUP {
            self.finish(key, sum);
        }
    }

    pub fn finish(&mut self, key: &[u8; 32], sum: &mut Sum) {
        let stretch = stretchers().next().expect("the last runs anywhere");
        stretch(key, self, sum);
        self.padded.clear();
        self.lengths.clear();
    }

    fn inputs(&self) -> impl Iterator<Item = (Sign, &[u8; SHORT_BYTES], usize)> {
        let padded = self.padded.as_chunks().0.iter();
        padded.zip(&self.lengths).map(|(padded, &(sign, length))| (sign, padded, length))
    }
}

type Stretcher = fn(&[u8; 32], &Group, &mut Sum);

/// Those that this processor can run, fastest first.
fn stretchers() -> impl Iterator<Item = Stretcher> {
    let singly: Stretcher = |key, group, sum| {
        group
            .inputs()
            .for_each(|(sign, padded, length)| sum.add_singly(key, sign, &padded[..length]));
    };
    #[cfg(target_arch = "x86_64")]
    return lanes::stretchers().chain([singly]);
    #[cfg(not(target_arch = "x86_64"))]
    [singly].into_iter()
}

#[cfg(target_arch = "x86_64")]
mod lanes;

#[test]
fn every_stretcher_agrees_with_the_blake3_crate_at_every_length_and_place() {
    let (key, bytes): ([u8; 32], [u8; 300]) = (from_fn(|at| at as u8), from_fn(|at| !at as u8));
    for (stretch, round) in stretchers().flat_map(|it| (0..400).map(move |round| (it, round))) {
        let (mut group, mut ours, mut theirs) = (Group::new(), Sum::ZERO, [0u16; 1024]);
        for place in 0..=round % (2 * GROUP) {
            let input = &bytes[place..][..(round + 37 * place) % (SHORT_BYTES + 9)];
            let (sign, factor) =
                [(Sign::Plus, 1), (Sign::Minus, u16::MAX)][(round + place) / 3 % 2];
            group.push(&key, &mut ours, sign, |out| out.extend_from_slice(input));
            let mut output = [0; Lattice::BYTES];
            blake3::Hasher::new_keyed(&key).update(input).finalize_xof().fill(&mut output);
            for (lane, bytes) in theirs.iter_mut().zip(output.as_chunks().0) {
                *lane = lane.wrapping_add(u16::from_le_bytes(*bytes).wrapping_mul(factor));
            }
        }
        stretch(&key, &group, &mut ours);
        assert_eq!(ours.to_bytes(), theirs.map(u16::to_le_bytes).as_flattened(), "round {round}");
    }
}

//! Keccak-256 of many short inputs, eight side by side.
//!
//! Outside the EVM, a payment's hashes, signers, blooms and trie nodes all come in batches, and
//! with AVX-512 eight cost less than one does alone. The code is plain Rust over arrays,
//! compiled once for each width of vector.

use std::array::from_fn;
use std::ops::Range;

use alloy_primitives::{B256, keccak256};

const LANES: usize = 8;
/// The input that one permutation takes in.
const RATE_BYTES: usize = 136;
/// A long input could leave the other lanes idle until it ends, so it goes alone.
const SHORT_BYTES: usize = 8 * RATE_BYTES;
/// With fewer inputs than this, the idle lanes cost more than the others save.
const GROUP_MIN: usize = 4;

/// Each of Keccak's 25 words, in every lane.
#[repr(align(64))]
struct States([[u64; LANES]; 25]);

/// Inputs that are written one after another, to be hashed together.
pub struct Inputs {
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
}

impl Inputs {
    /// Room for `count` inputs of about `bytes_each`.
    pub fn with_capacity(count: usize, bytes_each: usize) -> Self {
        Self { bytes: Vec::with_capacity(count * bytes_each), spans: Vec::with_capacity(count) }
    }

    /// Adds what `write` appends as one input.
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.spans.push(start..self.bytes.len());
    }

    pub fn hashes(&self) -> Vec<B256> {
        hash_all(self.spans.iter().map(|span| &self.bytes[span.clone()]))
    }
}

pub fn hash_all<'a>(inputs: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<B256> {
    let mut hashes = vec![B256::ZERO; inputs.clone().count()];
    hash_each(inputs.zip(&mut hashes));
    hashes
}

/// Sets each hash to that of its input. Lengths may differ: a lane that ends takes the next input.
pub fn hash_each<'a, 'b>(jobs: impl Iterator<Item = (&'a [u8], &'b mut B256)>) {
    let Some(permute) = vector_permutation() else {
        return jobs.for_each(|(input, hash)| *hash = keccak256(input));
    };
    let short = |(input, hash): (&'a [u8], &'b mut B256)| {
        if input.len() < SHORT_BYTES {
            return Some((input, hash));
        }
        *hash = keccak256(input);
        None
    };
    let mut jobs = jobs.filter_map(short).fuse();
    // In each lane, the input that is still to be taken in.
    let mut lanes: [_; LANES] = from_fn(|_| jobs.next());
    if lanes[GROUP_MIN - 1].is_none() {
        return lanes.into_iter().flatten().for_each(|(input, hash)| *hash = keccak256(input));
    }
    let mut states = States([[0; LANES]; 25]);
    while lanes.iter().any(Option::is_some) {
        for (lane, job) in lanes.iter().enumerate() {
            match job.as_ref().map(|(rest, _)| rest.first_chunk().ok_or(rest)) {
                Some(Ok(block)) => states.absorb(lane, block),
                Some(Err(rest)) => states.absorb(lane, &pad(rest)),
                None => {}
            }
        }
        permute(&mut states);
        for (lane, job) in lanes.iter_mut().enumerate() {
            let Some((rest, hash)) = job else { continue };
            if let Some(later) = rest.get(RATE_BYTES..) {
                *rest = later;
            } else {
                **hash = states.finish(lane);
                *job = jobs.next();
            }
        }
    }
}

impl States {
    #[inline]
    fn absorb(&mut self, lane: usize, block: &[u8; RATE_BYTES]) {
        for (words, bytes) in self.0.iter_mut().zip(block.as_chunks().0) {
            words[lane] ^= u64::from_le_bytes(*bytes);
        }
    }

    /// Takes a lane's hash, and clears the lane.
    #[inline]
    fn finish(&mut self, lane: usize) -> B256 {
        let words: [_; 4] = from_fn(|word| self.0[word][lane].to_le_bytes());
        self.0.iter_mut().for_each(|words| words[lane] = 0);
        B256::from_slice(words.as_flattened())
    }
}

#[inline]
fn pad(rest: &[u8]) -> [u8; RATE_BYTES] {
    let mut block = [0; RATE_BYTES];
    block[..rest.len()].copy_from_slice(rest);
    block[rest.len()] = 1;
    block[RATE_BYTES - 1] |= 0x80;
    block
}

/// The widest that this processor has. Without one, the library's assembly is faster.
fn vector_permutation() -> Option<fn(&mut States)> {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn avx512(states: &mut States) {
            permute(states);
        }
        #[target_feature(enable = "avx2")]
        fn avx2(states: &mut States) {
            permute(states);
        }
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the processor has AVX-512.
            return Some(|states| unsafe { avx512(states) });
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has AVX2.
            return Some(|states| unsafe { avx2(states) });
        }
    }
    None
}

/// Keccak-f[1600]. The compiler vectorises the loop over lanes, if its body has no loop.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
fn permute(States(states): &mut States) {
    const ROTATIONS: [[u32; 5]; 5] = [
        [0, 1, 62, 28, 27],
        [36, 44, 6, 55, 20],
        [3, 10, 43, 25, 39],
        [41, 45, 15, 21, 8],
        [18, 2, 61, 56, 14],
    ];
    macro_rules! five {
        ($at:ident => $each:expr) => {
            five!($at => $each; 0 1 2 3 4)
        };
        ($at:ident => $each:expr; $($number:literal)*) => {
            [$({
                let $at: usize = $number;
                $each
            }),*]
        };
    }
    for constant in ROUND_CONSTANTS {
        #[expect(clippy::needless_range_loop, reason = "it indexes the inner arrays")]
        for lane in 0..LANES {
            let old = five!(y => five!(x => states[5 * y + x][lane]));
            let sums = five!(x => old[0][x] ^ old[1][x] ^ old[2][x] ^ old[3][x] ^ old[4][x]);
            let theta = five!(x => sums[(x + 4) % 5] ^ sums[(x + 1) % 5].rotate_left(1));
            five!(y => {
                let row = five!(x => {
                    let from = (x + 3 * y) % 5;
                    (old[x][from] ^ theta[from]).rotate_left(ROTATIONS[x][from])
                });
                five!(x => states[5 * y + x][lane] = row[x] ^ !row[(x + 1) % 5] & row[(x + 2) % 5]);
            });
            states[0][lane] ^= constant;
        }
    }
}

/// The standard defines them by a shift register, whose bits go to places 0, 1, 3, 7 and so on.
const ROUND_CONSTANTS: [u64; 24] = {
    let (mut constants, mut register, mut step) = ([0; 24], 1u8, 0);
    while step < 24 * 7 {
        constants[step / 7] |= (register as u64 & 1) << ((1 << (step % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        step += 1;
    }
    constants
};

#[test]
fn it_agrees_with_the_library_at_every_length_in_every_lane() {
    let bytes: [u8; 1300] = from_fn(|at| (at % 251) as u8);
    for count in (0..20).chain([LANES * bytes.len()]) {
        let inputs: Vec<_> = (0..count).map(|at| &bytes[..(at * 97 + count) % 1299]).collect();
        let hashes = hash_all(inputs.iter().copied());
        assert!(hashes.into_iter().eq(inputs.iter().map(keccak256)), "{count} inputs");
    }
}

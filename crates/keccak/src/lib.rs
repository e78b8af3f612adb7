//! Keccak-256 of many short inputs, eight side by side.
//!
//! Outside the EVM, a payment's hashes, signers, blooms and trie nodes all come in batches, and
//! with AVX-512 eight cost less than one does alone. The permutation is plain Rust over arrays,
//! compiled once for each width of vector.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::array::from_fn;
use std::mem::take;
use std::ops::Range;

use alloy_primitives::{B256, keccak256};

const LANES: usize = 8;
/// The input that one permutation takes in.
const RATE_BYTES: usize = 136;
const KECCAK_ROUNDS: usize = 24;
const TURBO_ROUNDS: usize = 12;

/// Each of Keccak's 25 words, in every lane.
#[repr(align(64))]
struct States([[u64; LANES]; 25]);

/// Where an idle lane points. A load from nowhere takes 100 ns, even with every byte masked.
static IDLE: [u8; RATE_BYTES] = [0; RATE_BYTES];

/// For each lane, a whole block of its input, or the shorter end of it.
type Blocks<'a> = [&'a [u8]; LANES];

/// Clears each lane whose bit is not set, takes in the blocks, and permutes.
type Step = fn(&mut States, u8, &Blocks);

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
    sponge::<KECCAK_ROUNDS>(jobs);
}

/// The same with TurboSHAKE256 (RFC 9861) and the domain byte 1, which is Keccak-256 with half the rounds.
/// It is for hashes that Ethereum does not dictate.
pub fn turbo_hash_each<'a, 'b>(jobs: impl Iterator<Item = (&'a [u8], &'b mut B256)>) {
    sponge::<TURBO_ROUNDS>(jobs);
}

fn sponge<'a, 'b, const ROUNDS: usize>(jobs: impl Iterator<Item = (&'a [u8], &'b mut B256)>) {
    let mut jobs = jobs.fuse();
    // In each lane, the input that is still to be taken in.
    let mut lanes: [_; LANES] = from_fn(|_| jobs.next());
    let vectors = vector_step::<ROUNDS>();
    if ROUNDS == KECCAK_ROUNDS && vectors.is_none_or(|(_, least)| lanes[least - 1].is_none()) {
        let jobs = lanes.into_iter().flatten().chain(jobs);
        return jobs.for_each(|(input, hash)| *hash = keccak256(input));
    }
    let step = vectors.map_or(plain_step::<ROUNDS> as Step, |(step, _)| step);
    let (mut states, mut continuing) = (States([[0; LANES]; 25]), 0);
    while lanes.iter().any(Option::is_some) {
        let rests = lanes.each_ref().map(|job| job.as_ref().map_or(&IDLE[..0], |(rest, _)| rest));
        step(&mut states, take(&mut continuing), &rests.map(|it| &it[..it.len().min(RATE_BYTES)]));
        for (lane, job) in lanes.iter_mut().enumerate() {
            let Some((rest, hash)) = job else { continue };
            if let Some(later) = rest.get(RATE_BYTES..) {
                (*rest, continuing) = (later, continuing | 1 << lane);
                continue;
            }
            for (bytes, words) in hash.0.as_chunks_mut().0.iter_mut().zip(&states.0) {
                *bytes = words[lane].to_le_bytes();
            }
            *job = jobs.next();
        }
    }
}

/// The widest that this processor has, and the inputs from which it beats the library's assembly.
fn vector_step<const ROUNDS: usize>() -> Option<(Step, usize)> {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the processor has AVX-512.
        let step: Step = |it, kept, blocks| unsafe { avx512::step::<ROUNDS>(it, kept, blocks) };
        return Some((step, 2));
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        let step: Step = |it, kept, blocks| unsafe { avx2_step::<ROUNDS>(it, kept, blocks) };
        return Some((step, 4));
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn avx2_step<const ROUNDS: usize>(states: &mut States, continuing: u8, blocks: &Blocks) {
    plain_step::<ROUNDS>(states, continuing, blocks);
}

#[inline(always)]
fn plain_step<const ROUNDS: usize>(states: &mut States, continuing: u8, blocks: &Blocks) {
    for (lane, block) in blocks.iter().enumerate() {
        let mut padded = [0; 8 * 25];
        padded[..block.len()].copy_from_slice(block);
        if block.len() < RATE_BYTES {
            padded[block.len()] = 1;
            padded[RATE_BYTES - 1] |= 0x80;
        }
        let kept = u64::from(continuing >> lane & 1).wrapping_neg();
        for (words, bytes) in states.0.iter_mut().zip(padded.as_chunks().0) {
            words[lane] = words[lane] & kept ^ u64::from_le_bytes(*bytes);
        }
    }
    permute::<ROUNDS>(states);
}

/// The last rounds of Keccak-f[1600]. The compiler vectorises the loop over lanes, if its body has no loop.
#[inline(always)]
fn permute<const ROUNDS: usize>(States(states): &mut States) {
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
    for constant in &ROUND_CONSTANTS[KECCAK_ROUNDS - ROUNDS..] {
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

#[test]
fn turbo_hashes_are_those_of_rfc_9861() {
    let mut hashes = [B256::ZERO; LANES + 1];
    turbo_hash_each(hashes.iter_mut().map(|hash| (&[0xff; 3][..], hash)));
    let expected = "0xd21c6fbbf587fa2282f29aea620175fb0257413af78a0b1b2a87419ce031d933";
    assert_eq!(hashes.map(|hash| hash.to_string()), [expected; LANES + 1]);
}

#[cfg(target_arch = "x86_64")]
#[test]
fn the_step_for_avx2_agrees_with_the_widest() {
    let Some((widest, _)) = vector_step::<KECCAK_ROUNDS>() else { return };
    let bytes: [u8; 200] = from_fn(|at| 1 + at as u8);
    let [mut ours, mut its] = [(); 2].map(|()| States([[0; LANES]; 25]));
    for turn in 0..1000 {
        let blocks =
            from_fn(|lane| &bytes[lane..][..(turn + turn / 200 * lane) % (RATE_BYTES + 1)]);
        widest(&mut its, turn as u8, &blocks);
        // SAFETY: a processor with either step has AVX2.
        unsafe { avx2_step::<KECCAK_ROUNDS>(&mut ours, turn as u8, &blocks) };
        assert_eq!(ours.0, its.0);
    }
}

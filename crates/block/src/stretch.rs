//! Keyed BLAKE3 with 2 KiB of output.
//!
//! The 32 output blocks are independent, but the `blake3` crate makes them side by side only with
//! AVX-512. Elsewhere that would make the lattice the leader's largest cost after signatures, so
//! with AVX2 short inputs are stretched here, eight blocks at a time. The bytes are the same.

use crate::Lattice;

pub(crate) type Stretched = [u8; Lattice::BYTES];

#[inline]
pub(crate) fn stretch(key: &[u8; 32], input: &[u8], out: &mut Stretched) {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512vl") && avx2::try_stretch(key, input, out) {
        return;
    }
    blake3::Hasher::new_keyed(key).update(input).finalize_xof().fill(out);
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::{
        __m256i, _mm256_add_epi32 as add, _mm256_or_si256 as or, _mm256_set1_epi32,
        _mm256_setr_epi32, _mm256_slli_epi32, _mm256_srli_epi32, _mm256_xor_si256 as xor,
    };
    use std::array::from_fn;

    use super::Stretched;

    const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
    const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    const CHUNK_START: u32 = 1;
    const CHUNK_END: u32 = 2;
    const ROOT: u32 = 8;
    const KEYED_HASH: u32 = 16;
    const LANES: usize = 8;

    /// False, with nothing done, without AVX2 or unless `input` is one chunk.
    pub fn try_stretch(key: &[u8; 32], input: &[u8], out: &mut Stretched) -> bool {
        let able =
            is_x86_feature_detected!("avx2") && (1..=blake3::CHUNK_LEN).contains(&input.len());
        if able {
            // SAFETY: the processor has AVX2.
            unsafe { stretch(key, input, out) };
        }
        able
    }

    #[target_feature(enable = "avx2")]
    fn stretch(key: &[u8; 32], input: &[u8], out: &mut Stretched) {
        let mut chain: [u32; 8] = from_fn(|word| u32::from_le_bytes(key.as_chunks().0[word]));
        let mut blocks = input.chunks(blake3::BLOCK_LEN);
        let last = blocks.next_back().expect("the input is not empty");
        let mut flags = KEYED_HASH | CHUNK_START;
        for block in blocks {
            let words = compress(&chain, block, 0, flags);
            (chain, flags) = (from_fn(|word| words[word][0]), KEYED_HASH);
        }
        let groups = out.as_chunks_mut::<{ LANES * blake3::BLOCK_LEN }>().0;
        for (first, group) in (0..).step_by(LANES).zip(groups) {
            let words = compress(&chain, last, first, flags | CHUNK_END | ROOT);
            for (index, bytes) in group.as_chunks_mut().0.iter_mut().enumerate() {
                *bytes = words[index % 16][index / 16].to_le_bytes();
            }
        }
    }

    /// BLAKE3's compression function, for the eight counters from `first`, one in each lane.
    #[target_feature(enable = "avx2")]
    fn compress(chain: &[u32; 8], block: &[u8], first: u32, flags: u32) -> [[u32; LANES]; 16] {
        let all = |word: u32| _mm256_set1_epi32(word as i32);
        let mut padded = [0; blake3::BLOCK_LEN];
        padded[..block.len()].copy_from_slice(block);
        let mut message: [u32; 16] = from_fn(|word| u32::from_le_bytes(padded.as_chunks().0[word]));
        let mut state = [all(0); 16];
        for (word, start) in state.iter_mut().zip(chain.iter().chain(&IV)) {
            *word = all(*start);
        }
        state[12] = add(all(first), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        (state[14], state[15]) = (all(block.len() as u32), all(flags));

        macro_rules! half {
            ($a:literal $b:literal $c:literal $d:literal, $word:expr, $long:literal $short:literal) => {
                state[$a] = add(add(state[$a], state[$b]), all(message[$word]));
                state[$d] = rotate::<$long, { 32 - $long }>(xor(state[$d], state[$a]));
                state[$c] = add(state[$c], state[$d]);
                state[$b] = rotate::<$short, { 32 - $short }>(xor(state[$b], state[$c]));
            };
        }
        macro_rules! mix {
            ($($a:literal $b:literal $c:literal $d:literal, $word:literal);*) => {
                $(half!($a $b $c $d, $word, 16 12);)*
                $(half!($a $b $c $d, $word + 1, 8 7);)*
            };
        }
        for _ in 0..7 {
            mix!(0 4 8 12, 0; 1 5 9 13, 2; 2 6 10 14, 4; 3 7 11 15, 6);
            mix!(0 5 10 15, 8; 1 6 11 12, 10; 2 7 8 13, 12; 3 4 9 14, 14);
            message = PERMUTATION.map(|word| message[word]);
        }
        for word in 0..8 {
            state[word] = xor(state[word], state[word + 8]);
            state[word + 8] = xor(state[word + 8], all(chain[word]));
        }
        // SAFETY: both are 512 bytes, of which every pattern is valid.
        unsafe { std::mem::transmute(state) }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn rotate<const RIGHT: i32, const LEFT: i32>(words: __m256i) -> __m256i {
        or(_mm256_srli_epi32::<RIGHT>(words), _mm256_slli_epi32::<LEFT>(words))
    }

    #[test]
    fn it_agrees_with_the_blake3_crate_at_every_length() {
        let (key, input): ([u8; 32], [u8; 1100]) =
            (from_fn(|at| at as u8), from_fn(|at| (at % 251) as u8));
        for length in 0..=input.len() {
            let (mut ours, mut theirs) = ([0; 2048], [0; 2048]);
            blake3::Hasher::new_keyed(&key)
                .update(&input[..length])
                .finalize_xof()
                .fill(&mut theirs);
            assert!(!try_stretch(&key, &input[..length], &mut ours) || ours == theirs, "{length}");
        }
    }
}

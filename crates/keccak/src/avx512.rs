//! A [`Step`](super::Step) that loads each block as whole vectors, and transposes them.

use std::arch::x86_64::*;
use std::array::from_fn;

use super::{Blocks, LANES, RATE_BYTES, States, permute};

pub fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

#[target_feature(enable = "avx512f,avx512bw")]
pub fn step<const ROUNDS: usize>(states: &mut States, continuing: u8, blocks: &Blocks) {
    let mut words = [_mm512_setzero_si512(); 25];
    for (first, words) in (0..RATE_BYTES).step_by(64).zip(words.as_chunks_mut().0) {
        if blocks.iter().any(|block| block.len() >= first) {
            *words = transpose(from_fn(|lane| load(blocks[lane], first)));
        }
    }
    let ending =
        (0..LANES).fold(0, |all, lane| all | u8::from(blocks[lane].len() < RATE_BYTES) << lane);
    let last = &mut words[RATE_BYTES / 8 - 1];
    *last = _mm512_mask_or_epi64(*last, ending, *last, _mm512_set1_epi64(i64::MIN));
    // SAFETY: `States` is 25 rows of 64 bytes, aligned as vectors are, and any bits are a value of either.
    let vectors = unsafe { &mut *std::ptr::from_mut(states).cast::<[__m512i; 25]>() };
    for (state, word) in vectors.iter_mut().zip(words) {
        *state = _mm512_mask_xor_epi64(word, continuing, *state, word);
    }
    permute::<ROUNDS>(states);
}

/// 64 bytes of a block from `first` on, with the first byte of its padding.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn load(block: &[u8], first: usize) -> __m512i {
    let Some(bytes) = block.get(first..) else { return _mm512_setzero_si512() };
    let end = 1u64.unbounded_shl(bytes.len() as u32);
    let padding = _mm512_maskz_set1_epi8(if block.len() < RATE_BYTES { end } else { 0 }, 1);
    // SAFETY: the mask has a bit only for each of `bytes`, and nothing else is read.
    unsafe { _mm512_mask_loadu_epi8(padding, end.wrapping_sub(1), bytes.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    let (low, high) = (
        _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11),
        _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15),
    );
    // Three perfect shuffles of the 64 words exchange the halves of each one's index.
    for _ in 0..3 {
        let old = rows;
        for row in 0..LANES / 2 {
            rows[2 * row] = _mm512_permutex2var_epi64(old[row], low, old[row + LANES / 2]);
            rows[2 * row + 1] = _mm512_permutex2var_epi64(old[row], high, old[row + LANES / 2]);
        }
    }
    rows
}

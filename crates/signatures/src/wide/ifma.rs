//! The field in AVX-512 IFMA: eight lanes, and five limbs of 52 bits.
//!
//! A carried element's limbs are under 2^52, which is all that the multiplier reads. The top one is
//! under 2^48 + 2^12.

// SAFETY: the processor has the instructions (see `Vector`), and any bits are both a vector and words.
#![expect(clippy::undocumented_unsafe_blocks, reason = "all have that one reason")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::field::FOLD;
use super::vector::{LANES_MAX, Vector};

const MASK: u64 = (1 << 52) - 1;
const TOP_BITS: usize = 48;
const TOP_MASK: u64 = (1 << TOP_BITS) - 1;

#[derive(Clone, Copy)]
pub struct Ifma(__m512i);

type Limbs = [Ifma; 5];

impl Vector for Ifma {
    const LANES: usize = 8;
    const SIGNATURES_MIN: usize = 2;
    const PROOFS_MIN: usize = 9;
    const AFFINE_PROOFS_MIN: usize = 160;
    const LIMB_BITS: usize = 52;
    const ORDER_MULTIPLE: &[u64] =
        &[2 * (MASK + 1 - FOLD), 2 * MASK, 2 * MASK, 2 * MASK, 2 * TOP_MASK];

    type Limbs = Limbs;

    fn is_available() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
    }

    #[inline(always)]
    fn enabled<T>(work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512ifma")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { run(work) }
    }

    #[inline(always)]
    fn load(words: [u64; LANES_MAX]) -> Self {
        Self(unsafe { transmute::<[u64; 8], __m512i>(words) })
    }

    #[inline(always)]
    fn words(self) -> [u64; LANES_MAX] {
        unsafe { transmute::<__m512i, [u64; 8]>(self.0) }
    }

    #[inline(always)]
    fn zeros() -> Limbs {
        [Self::splat(0); 5]
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn shift_left(self, bits: usize) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, Self::splat(bits as u64).0) })
    }

    #[inline(always)]
    fn shift_right(self, bits: usize) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, Self::splat(bits as u64).0) })
    }

    #[inline(always)]
    fn blend(self, lanes: u8, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(lanes, self.0, other.0) })
    }

    #[inline(always)]
    fn transpose(rows: [Self; LANES_MAX]) -> [Self; LANES_MAX] {
        let (mut pairs, mut fours, mut columns) = (rows, rows, rows);
        unsafe {
            for at in [0, 2, 4, 6] {
                pairs[at].0 = _mm512_unpacklo_epi64(rows[at].0, rows[at + 1].0);
                pairs[at + 1].0 = _mm512_unpackhi_epi64(rows[at].0, rows[at + 1].0);
            }
            for at in [0, 1, 4, 5] {
                fours[at].0 = _mm512_shuffle_i64x2::<0x88>(pairs[at].0, pairs[at + 2].0);
                fours[at + 2].0 = _mm512_shuffle_i64x2::<0xdd>(pairs[at].0, pairs[at + 2].0);
            }
            for at in 0..4 {
                columns[at].0 = _mm512_shuffle_i64x2::<0x88>(fours[at].0, fours[at + 4].0);
                columns[at + 4].0 = _mm512_shuffle_i64x2::<0xdd>(fours[at].0, fours[at + 4].0);
            }
        }
        columns
    }

    #[inline(always)]
    fn carry(mut sum: Limbs) -> Limbs {
        // The excess is under 2^14, so the product fits the low half.
        sum[0] = sum[0].add_low(sum[4].shift_right(TOP_BITS), Self::splat(FOLD));
        sum[4] = sum[4].low_bits(TOP_BITS);
        Self::ripple(sum)
    }

    #[inline(always)]
    fn mul(one: &Limbs, other: &Limbs) -> Limbs {
        let mut product = [Self::splat(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                product[i + j] = product[i + j].add_low(one[i], other[j]);
                product[i + j + 1] = product[i + j + 1].add_high(one[i], other[j]);
            }
        }
        reduce(product)
    }

    #[inline(always)]
    fn square(limbs: &Limbs) -> Limbs {
        let mut product = [Self::splat(0); 10];
        for i in 0..5 {
            for j in i + 1..5 {
                product[i + j] = product[i + j].add_low(limbs[i], limbs[j]);
                product[i + j + 1] = product[i + j + 1].add_high(limbs[i], limbs[j]);
            }
        }
        for i in 0..5 {
            let (even, odd) = (product[2 * i], product[2 * i + 1]);
            product[2 * i] = even.add(even).add_low(limbs[i], limbs[i]);
            product[2 * i + 1] = odd.add(odd).add_high(limbs[i], limbs[i]);
        }
        reduce(product)
    }
}

impl Ifma {
    /// Adds the low 52 bits of a product.
    #[inline(always)]
    fn add_low(self, one: Self, other: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, one.0, other.0) })
    }

    #[inline(always)]
    fn add_high(self, one: Self, other: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, one.0, other.0) })
    }
}

/// Reduces a product, whose limbs are under 2^56.
#[inline(always)]
fn reduce(product: [Ifma; 10]) -> Limbs {
    let [a, b, c, d, e, high @ ..] = product;
    // The product is under 2^514, so the last limb stays within 52 bits too.
    let high = Ifma::ripple(high);
    let mut low = [a, b, c, d, e, Ifma::splat(0)];
    let fold_260 = Ifma::splat(FOLD << 4);
    for limb in 0..5 {
        low[limb] = low[limb].add_low(high[limb], fold_260);
        low[limb + 1] = low[limb + 1].add_high(high[limb], fold_260);
    }
    // What is left at and above 2^256: under 2^42.
    let excess = low[4].shift_right(TOP_BITS).add(low[5].shift_left(4));
    let fold = Ifma::splat(FOLD);
    Ifma::ripple([
        low[0].add_low(excess, fold),
        low[1].add_high(excess, fold),
        low[2],
        low[3],
        low[4].low_bits(TOP_BITS),
    ])
}

//! The field in AVX2: four lanes, and nine limbs of 29 bits.
//!
//! A carried element's limbs are under 2^29 + 2^25, so a column of nine products is under 2^62.

// SAFETY: the processor has the instructions (see `Vector`), and any bits are both a vector and words.
#![expect(clippy::undocumented_unsafe_blocks, reason = "all have that one reason")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::field::FOLD;
use super::vector::{LANES_MAX, Vector};

const BITS: usize = 29;
const MASK: u64 = (1 << BITS) - 1;
/// The weight of a tenth limb, 2^261, is `FOLD_LOW + 2^(29 + FOLD_SHIFT)` in the field.
const FOLD_LOW: u64 = (FOLD << 5) & MASK;
const FOLD_SHIFT: usize = 8;

#[derive(Clone, Copy)]
pub struct Avx2(__m256i);

type Limbs = [Avx2; 9];

/// Repeats `$each` for each number. The compiler would leave a loop over columns rolled.
macro_rules! unrolled {
    ($at:ident => $each:expr; $($number:literal)*) => {
        [$({
            let $at: usize = $number;
            $each
        }),*]
    };
}

/// The reduced sum of `$term`, over each pair of places that add up to a column's.
macro_rules! product {
    (|$i:ident, $j:ident| $term:expr) => {
        reduce(unrolled!(column => {
            let mut sum = Avx2::splat(0);
            unrolled!($i => if let Some($j @ 0..9) = column.checked_sub($i) {
                sum = sum.add($term);
            }; 0 1 2 3 4 5 6 7 8);
            sum
        }; 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17))
    };
}

impl Vector for Avx2 {
    const LANES: usize = 4;
    const SIGNATURES_MIN: usize = 3;
    const PROOFS_MIN: usize = 5;
    const AFFINE_PROOFS_MIN: usize = 64;
    const LIMB_BITS: usize = BITS;
    const ORDER_MULTIPLE: &[u64] = &{
        let mut limbs = [2 * MASK; 9];
        limbs[0] -= 2 * (FOLD_LOW - 1);
        limbs[1] -= 2 << FOLD_SHIFT;
        limbs
    };

    type Limbs = Limbs;

    fn is_available() -> bool {
        is_x86_feature_detected!("avx2")
    }

    #[inline(always)]
    fn enabled<T>(work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { run(work) }
    }

    #[inline(always)]
    fn load([a, b, c, d, ..]: [u64; LANES_MAX]) -> Self {
        Self(unsafe { transmute::<[u64; 4], __m256i>([a, b, c, d]) })
    }

    #[inline(always)]
    fn words(self) -> [u64; LANES_MAX] {
        let [a, b, c, d] = unsafe { transmute::<__m256i, [u64; 4]>(self.0) };
        [a, b, c, d, 0, 0, 0, 0]
    }

    #[inline(always)]
    fn zeros() -> Limbs {
        [Self::splat(0); 9]
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm256_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm256_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(unsafe { _mm256_and_si256(self.0, other.0) })
    }

    #[inline(always)]
    fn shift_left(self, bits: usize) -> Self {
        Self(unsafe { _mm256_sllv_epi64(self.0, Self::splat(bits as u64).0) })
    }

    #[inline(always)]
    fn shift_right(self, bits: usize) -> Self {
        Self(unsafe { _mm256_srlv_epi64(self.0, Self::splat(bits as u64).0) })
    }

    #[inline(always)]
    fn blend(self, lanes: u8, other: Self) -> Self {
        let bits = Self::load([1, 2, 4, 8, 0, 0, 0, 0]);
        let chosen = Self::splat(lanes.into()).and(bits);
        Self(unsafe { _mm256_blendv_epi8(self.0, other.0, _mm256_cmpeq_epi64(chosen.0, bits.0)) })
    }

    #[inline(always)]
    fn transpose(rows: [Self; LANES_MAX]) -> [Self; LANES_MAX] {
        let (mut pairs, mut columns) = (rows, rows);
        unsafe {
            for at in [0, 2] {
                pairs[at].0 = _mm256_unpacklo_epi64(rows[at].0, rows[at + 1].0);
                pairs[at + 1].0 = _mm256_unpackhi_epi64(rows[at].0, rows[at + 1].0);
            }
            for at in 0..2 {
                columns[at].0 = _mm256_permute2x128_si256::<0x20>(pairs[at].0, pairs[at + 2].0);
                columns[at + 2].0 = _mm256_permute2x128_si256::<0x31>(pairs[at].0, pairs[at + 2].0);
            }
        }
        columns
    }

    /// Each limb is under 2^38, so one step of carrying is enough, and the steps are independent.
    #[inline(always)]
    fn carry(sum: Limbs) -> Limbs {
        let mut limbs = sum;
        limbs[0] = sum[0].low_bits(BITS);
        for limb in 1..9 {
            limbs[limb] = sum[limb].low_bits(BITS).add(sum[limb - 1].shift_right(BITS));
        }
        fold(&mut limbs, 0, sum[8].shift_right(BITS));
        limbs
    }

    #[inline(always)]
    fn mul(one: &Limbs, other: &Limbs) -> Limbs {
        unsafe { mul(one, other) }
    }

    #[inline(always)]
    fn square(limbs: &Limbs) -> Limbs {
        unsafe { square(limbs) }
    }
}

impl Avx2 {
    /// The product of each one's low 32 bits.
    #[inline(always)]
    fn times(self, other: Self) -> Self {
        Self(unsafe { _mm256_mul_epu32(self.0, other.0) })
    }
}

// Inlining these two everywhere would make a recovery very large. The compiler still inlines some calls.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn mul(one: &Limbs, other: &Limbs) -> Limbs {
    product!(|i, j| one[i].times(other[j]))
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn square(limbs: &Limbs) -> Limbs {
    product!(|i, j| match i.cmp(&j) {
        std::cmp::Ordering::Less => limbs[i].add(limbs[i]).times(limbs[j]),
        std::cmp::Ordering::Equal => limbs[i].times(limbs[i]),
        std::cmp::Ordering::Greater => Avx2::splat(0),
    })
}

/// Adds `excess`, which is under 2^32 and belongs nine limbs above `limb`.
#[inline(always)]
fn fold(limbs: &mut [Avx2], limb: usize, excess: Avx2) {
    limbs[limb] = limbs[limb].add(excess.times(Avx2::splat(FOLD_LOW)));
    limbs[limb + 1] = limbs[limb + 1].add(excess.shift_left(FOLD_SHIFT));
}

/// Reduces a product, whose last column is zero.
#[inline(always)]
fn reduce(columns: [Avx2; 18]) -> Limbs {
    let [a, b, c, d, e, f, g, h, i, high @ ..] = columns;
    // The last of these is under 2^30.
    let high = Avx2::ripple(high);
    let mut low = [a, b, c, d, e, f, g, h, i, Avx2::splat(0)];
    for (limb, excess) in high.into_iter().enumerate() {
        fold(&mut low, limb, excess);
    }
    // What is left at and above 2^261: under 2^39.
    let [mut limbs @ .., excess] = Avx2::ripple(low);
    fold(&mut limbs, 0, excess.low_bits(BITS));
    fold(&mut limbs, 1, excess.shift_right(BITS));
    [limbs[0], limbs[1], limbs[2]] = Avx2::ripple([limbs[0], limbs[1], limbs[2]]);
    limbs
}

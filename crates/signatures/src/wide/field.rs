//! Eight elements of secp256k1's field at once, in five limbs of 52 bits.
//!
//! The multiplier reads only 52 bits of each limb, so sums are a type of their own, [`Loose`], and
//! must be carried before they are multiplied.

use std::arch::x86_64::*;
use std::mem::transmute;

use alloy_primitives::{U256, uint};

use super::LANES;

pub const P: U256 = uint!(0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f_U256);
/// 2^256 modulo [`P`].
const FOLD: i64 = 0x1_0000_03d1;
const MASK: i64 = (1 << 52) - 1;
const TOP_MASK: i64 = (1 << 48) - 1;
/// Twice each limb of [`P`], which is more than that limb of any [`Field`].
const TWICE_P: [i64; 5] = [2 * (MASK + 1 - FOLD), 2 * MASK, 2 * MASK, 2 * MASK, 2 * TOP_MASK];

/// One element, least limb first.
pub type Limbs = [u64; 5];

pub fn limbs(value: U256) -> Limbs {
    std::array::from_fn(|limb| (value >> (52 * limb)).as_limbs()[0] & MASK as u64)
}

/// The limbs are under 2^52, and the top one under 2^48 + 2^12. It may exceed [`P`] slightly.
#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

/// A sum of up to 256 [`Field`]s or their negations, which keeps its limbs under 2^62.
#[derive(Clone, Copy)]
pub struct Loose([__m512i; 5]);

impl Loose {
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn add(mut self, other: Self) -> Self {
        for limb in 0..5 {
            self.0[limb] = _mm512_add_epi64(self.0[limb], other.0[limb]);
        }
        self
    }

    /// Multiplies by 2^`BITS`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn shift<const BITS: u32>(mut self) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_slli_epi64::<BITS>(*limb);
        }
        self
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn carry(self) -> Field {
        let mut limbs = self.0;
        // Under 2^14, so the product fits the low half.
        let excess = _mm512_srli_epi64::<48>(limbs[4]);
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], excess, _mm512_set1_epi64(FOLD));
        limbs[4] = _mm512_and_si512(limbs[4], _mm512_set1_epi64(TOP_MASK));
        Field(ripple(limbs))
    }
}

/// Moves each limb's bits past 52 into the next.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn ripple(mut limbs: [__m512i; 5]) -> [__m512i; 5] {
    for limb in 0..4 {
        limbs[limb + 1] = _mm512_add_epi64(limbs[limb + 1], _mm512_srli_epi64::<52>(limbs[limb]));
        limbs[limb] = _mm512_and_si512(limbs[limb], _mm512_set1_epi64(MASK));
    }
    limbs
}

/// Reduces a product, whose limbs are under 2^56.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn reduce(product: [__m512i; 10]) -> Field {
    // The product is under 2^514, so the last limb stays within 52 bits too.
    let high = ripple([product[5], product[6], product[7], product[8], product[9]]);
    let mut low =
        [product[0], product[1], product[2], product[3], product[4], _mm512_setzero_si512()];
    let fold_260 = _mm512_set1_epi64(FOLD << 4);
    for limb in 0..5 {
        low[limb] = _mm512_madd52lo_epu64(low[limb], high[limb], fold_260);
        low[limb + 1] = _mm512_madd52hi_epu64(low[limb + 1], high[limb], fold_260);
    }
    // What is left at and above 2^256: under 2^42.
    let excess = _mm512_add_epi64(_mm512_srli_epi64::<48>(low[4]), _mm512_slli_epi64::<4>(low[5]));
    let fold = _mm512_set1_epi64(FOLD);
    Field(ripple([
        _mm512_madd52lo_epu64(low[0], excess, fold),
        _mm512_madd52hi_epu64(low[1], excess, fold),
        low[2],
        low[3],
        _mm512_and_si512(low[4], _mm512_set1_epi64(TOP_MASK)),
    ]))
}

impl Field {
    #[inline]
    pub fn gather(elements: [&Limbs; LANES]) -> Self {
        let limbs: [[u64; LANES]; 5] =
            std::array::from_fn(|limb| elements.map(|element| element[limb]));
        // SAFETY: the sizes match, and any bits are a vector.
        Self(unsafe { transmute::<[[u64; LANES]; 5], [__m512i; 5]>(limbs) })
    }

    pub fn splat(value: U256) -> Self {
        Self::gather([&limbs(value); LANES])
    }

    /// Each element, fully reduced.
    pub fn values(self) -> [U256; LANES] {
        // SAFETY: the sizes match, and any bits are integers.
        let limbs = unsafe { transmute::<[__m512i; 5], [[u64; LANES]; 5]>(self.0) };
        std::array::from_fn(|lane| {
            let [a, b, c, d, e] = limbs.map(|limb| limb[lane]);
            let low = U256::from_limbs([
                a | b << 52,
                b >> 12 | c << 40,
                c >> 24 | d << 28,
                d >> 36 | e << 16,
            ]);
            // If bit 256 is set the rest is under 2^220, so this cannot wrap.
            let value = low + U256::from((e >> 48) * FOLD as u64);
            if value >= P { value - P } else { value }
        })
    }

    #[inline]
    pub fn loose(self) -> Loose {
        Loose(self.0)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn negated(mut self) -> Loose {
        for (limb, twice_p) in self.0.iter_mut().zip(TWICE_P) {
            *limb = _mm512_sub_epi64(_mm512_set1_epi64(twice_p), *limb);
        }
        Loose(self.0)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn sub(self, other: Self) -> Self {
        self.loose().add(other.negated()).carry()
    }

    /// Takes `other` in the lanes whose bit is set.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn blend(mut self, lanes: u8, other: &Self) -> Self {
        for limb in 0..5 {
            self.0[limb] = _mm512_mask_blend_epi64(lanes, self.0[limb], other.0[limb]);
        }
        self
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn negate_in(self, lanes: u8) -> Self {
        self.blend(lanes, &self.negated().carry())
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn mul(self, other: Self) -> Self {
        let mut product = [_mm512_setzero_si512(); 10];
        for i in 0..5 {
            for j in 0..5 {
                product[i + j] = _mm512_madd52lo_epu64(product[i + j], self.0[i], other.0[j]);
                product[i + j + 1] =
                    _mm512_madd52hi_epu64(product[i + j + 1], self.0[i], other.0[j]);
            }
        }
        reduce(product)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn square(self) -> Self {
        let mut product = [_mm512_setzero_si512(); 10];
        for i in 0..5 {
            for j in i + 1..5 {
                product[i + j] = _mm512_madd52lo_epu64(product[i + j], self.0[i], self.0[j]);
                product[i + j + 1] =
                    _mm512_madd52hi_epu64(product[i + j + 1], self.0[i], self.0[j]);
            }
        }
        for i in 0..5 {
            let (even, odd) = (product[2 * i], product[2 * i + 1]);
            product[2 * i] =
                _mm512_madd52lo_epu64(_mm512_add_epi64(even, even), self.0[i], self.0[i]);
            product[2 * i + 1] =
                _mm512_madd52hi_epu64(_mm512_add_epi64(odd, odd), self.0[i], self.0[i]);
        }
        reduce(product)
    }

    /// Raises to the power 2^`squarings`, then multiplies by `factor`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn then(mut self, squarings: u32, factor: Self) -> Self {
        for _ in 0..squarings {
            self = self.square();
        }
        self.mul(factor)
    }

    /// The powers whose exponents are the top 246 bits of [`P`] (223 ones, a zero, 22 ones), and 3.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn common_powers(self) -> (Self, Self) {
        // Each `ones_n` has an exponent of n ones.
        let ones_2 = self.then(1, self);
        let ones_3 = ones_2.then(1, self);
        let ones_11 = ones_3.then(3, ones_3).then(3, ones_3).then(2, ones_2);
        let ones_22 = ones_11.then(11, ones_11);
        let ones_44 = ones_22.then(22, ones_22);
        let ones_88 = ones_44.then(44, ones_44);
        let ones_223 = ones_88.then(88, ones_88).then(44, ones_44).then(3, ones_3);
        (ones_223.then(23, ones_22), ones_2)
    }

    /// The power (P + 1) / 4: a square root, if there is one.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn root(self) -> Self {
        let (top, ones_2) = self.common_powers();
        top.then(6, ones_2).square().square()
    }

    /// The power P - 2: the inverse, or zero for zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn inverse(self) -> Self {
        let (top, ones_2) = self.common_powers();
        top.then(5, self).then(3, ones_2).then(2, self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Limbs at and near their bounds, which random values would never reach.
    fn extreme_limbs() -> impl Strategy<Value = Limbs> {
        let limb = |max: u64| {
            prop_oneof![
                0..3u64,
                max - 2..=max,
                max - FOLD as u64 - 2..max - FOLD as u64 + 3,
                0..=max
            ]
        };
        let low = || limb(MASK as u64);
        (
            low(),
            low(),
            low(),
            low(),
            prop_oneof![limb(TOP_MASK as u64), (1u64 << 48)..(1 << 48) + (1 << 12)],
        )
            .prop_map(Limbs::from)
    }

    fn value(limbs: &Limbs) -> U256 {
        limbs.iter().rev().fold(U256::ZERO, |high, limb| {
            high.mul_mod(U256::from(1u64 << 52), P).add_mod(U256::from(*limb), P)
        })
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn check(a: &Limbs, b: &Limbs) {
        let (x, y, a, b) =
            (Field::gather([a; LANES]), Field::gather([b; LANES]), value(a), value(b));
        let same = |wide: Field, plain: U256| assert_eq!(wide.values(), [plain; LANES]);
        same(x, a);
        same(x.mul(y), a.mul_mod(b, P));
        same(x.square(), a.mul_mod(a, P));
        same(x.sub(y).square(), a.add_mod(P - b, P).pow_mod(U256::from(2), P));
        same(x.negated().shift::<8>().carry(), (P - a).mul_mod(U256::from(256), P));
        same(x.inverse(), a.inv_mod(P).unwrap_or_default());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn arithmetic_agrees_with_big_integers_at_the_limits(a in extreme_limbs(), b in extreme_limbs()) {
            if super::super::is_available() {
                // SAFETY: the processor has the instructions.
                unsafe { check(&a, &b) };
            }
        }
    }
}

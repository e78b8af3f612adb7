//! Several elements of secp256k1's field at once, one in each lane of a [`Vector`].
//!
//! A multiplier reads only part of each limb, so sums are a type of their own, [`Loose`], and must be
//! carried before they are multiplied.

use std::array::from_fn;

use alloy_primitives::aliases::U320;
use alloy_primitives::{U256, uint};

use super::vector::{LANES_MAX, Vector};

pub const P: U256 = uint!(0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f_U256);
/// 2^256 modulo [`P`].
pub const FOLD: u64 = 0x1_0000_03d1;

/// Carried, but not fully reduced: it may exceed [`P`].
#[derive(Clone, Copy)]
pub struct Field<V: Vector>(pub V::Limbs);

/// A sum of up to 256 [`Field`]s or their negations.
#[derive(Clone, Copy)]
pub struct Loose<V: Vector>(V::Limbs);

impl<V: Vector> Loose<V> {
    #[inline(always)]
    pub fn add(mut self, other: Self) -> Self {
        for limb in 0..Field::<V>::LIMBS {
            self.0[limb] = self.0[limb].add(other.0[limb]);
        }
        self
    }

    /// Multiplies by 2^`bits`.
    #[inline(always)]
    pub fn shift(mut self, bits: usize) -> Self {
        for limb in 0..Field::<V>::LIMBS {
            self.0[limb] = self.0[limb].shift_left(bits);
        }
        self
    }

    #[inline(always)]
    pub fn carry(self) -> Field<V> {
        Field(V::carry(self.0))
    }
}

impl<V: Vector> Field<V> {
    pub const LIMBS: usize = V::ORDER_MULTIPLE.len();

    #[inline(always)]
    pub fn gather(value_in: impl Fn(usize) -> U256) -> Self {
        let mut words = [[0; LANES_MAX]; 5];
        for lane in 0..V::LANES {
            for (words, word) in words.iter_mut().zip(value_in(lane).into_limbs()) {
                words[lane] = word;
            }
        }
        let mut limbs = V::zeros();
        for limb in 0..Self::LIMBS {
            let (word, skipped) = (limb * V::LIMB_BITS / 64, limb * V::LIMB_BITS % 64);
            let low = V::load(words[word]).shift_right(skipped);
            let high = V::load(words[word + 1]).shift_left(64 - skipped);
            limbs[limb] = low.add(high).low_bits(V::LIMB_BITS);
        }
        Self(limbs)
    }

    #[inline(always)]
    pub fn splat(value: U256) -> Self {
        Self::gather(|_| value)
    }

    /// The element of one lane, in every lane.
    #[inline(always)]
    pub fn spread(&self, lane: usize) -> Self {
        let mut limbs = V::zeros();
        for limb in 0..Self::LIMBS {
            limbs[limb] = V::splat(self.0[limb].word(lane));
        }
        Self(limbs)
    }

    /// One lane's element, fully reduced.
    pub fn value(&self, lane: usize) -> U256 {
        let whole =
            self.0.as_ref().iter().rev().fold(U320::ZERO, |high, limb| {
                (high << V::LIMB_BITS) + U320::from(limb.words()[lane])
            });
        let [low @ .., excess] = whole.into_limbs();
        let (value, wrapped) = U256::from_limbs(low).overflowing_add(U256::from(excess * FOLD));
        if wrapped || value >= P { value - P } else { value }
    }

    pub fn values(self) -> [U256; LANES_MAX] {
        from_fn(|lane| if lane < V::LANES { self.value(lane) } else { U256::ZERO })
    }

    #[inline(always)]
    pub fn loose(self) -> Loose<V> {
        Loose(self.0)
    }

    #[inline(always)]
    pub fn negated(mut self) -> Loose<V> {
        for limb in 0..Self::LIMBS {
            self.0[limb] = V::splat(V::ORDER_MULTIPLE[limb]).sub(self.0[limb]);
        }
        Loose(self.0)
    }

    #[inline(always)]
    pub fn sub(self, other: Self) -> Self {
        self.loose().add(other.negated()).carry()
    }

    /// Takes `other` in the lanes whose bit is set.
    #[inline(always)]
    pub fn blend(mut self, lanes: u8, other: &Self) -> Self {
        for limb in 0..Self::LIMBS {
            self.0[limb] = self.0[limb].blend(lanes, other.0[limb]);
        }
        self
    }

    #[inline(always)]
    pub fn negate_in(self, lanes: u8) -> Self {
        self.blend(lanes, &self.negated().carry())
    }

    #[inline(always)]
    pub fn mul(self, other: Self) -> Self {
        Self(V::mul(&self.0, &other.0))
    }

    #[inline(always)]
    pub fn square(self) -> Self {
        Self(V::square(&self.0))
    }

    /// Raises to the power 2^`squarings`, then multiplies by `factor`.
    #[inline(always)]
    fn then(mut self, squarings: u32, factor: Self) -> Self {
        V::enabled(
            #[inline(always)]
            move || {
                for _ in 0..squarings {
                    self = self.square();
                }
                self.mul(factor)
            },
        )
    }

    /// The powers whose exponents are the top 246 bits of [`P`] (223 ones, a zero, 22 ones), and 3.
    #[inline(always)]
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
    #[inline(always)]
    pub fn root(self) -> Self {
        let (top, ones_2) = self.common_powers();
        top.then(6, ones_2).square().square()
    }

    /// The power P - 2: the inverse, or zero for zero.
    #[inline(always)]
    pub fn inverse(self) -> Self {
        let (top, ones_2) = self.common_powers();
        top.then(5, self).then(3, ones_2).then(2, self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wide::{Avx2, Ifma};

    /// The most that each limb of a carried element may be.
    const IFMA_MAX: [u64; 5] = {
        let low = (1 << 52) - 1;
        [low, low, low, low, (1 << 48) + (1 << 12) - 1]
    };
    const AVX2_MAX: [u64; 9] = [(1 << 29) + (1 << 25) - 1; 9];

    /// Limbs at and near their bounds and the order's own, which random values would never reach.
    fn extreme_limbs<V: Vector>(most: &[u64]) -> impl Strategy<Value = Vec<u64>> + use<V> {
        let limb = |(&most, &multiple): (&u64, &u64)| {
            prop_oneof![
                0..3u64,
                most - 2..=most,
                Just(most),
                multiple / 2 - 2..=most.min(multiple / 2 + 2),
                0..=most
            ]
        };
        let mixed: Vec<_> = most.iter().zip(V::ORDER_MULTIPLE).map(limb).collect();
        prop_oneof![7 => mixed, 1 => Just(most.to_vec())]
    }

    fn element<V: Vector>(limbs: &[u64]) -> (Field<V>, U256) {
        let mut wide = V::zeros();
        limbs.iter().enumerate().for_each(|(at, limb)| wide[at] = V::splat(*limb));
        let plain = limbs.iter().rev().fold(U256::ZERO, |high, limb| {
            high.mul_mod(U256::ONE << V::LIMB_BITS, P).add_mod(U256::from(*limb), P)
        });
        (Field(wide), plain)
    }

    fn check<V: Vector>(most: &[u64], a: &[u64], b: &[u64]) {
        if !V::is_available() {
            return;
        }
        let ((x, a), (y, b)) = (element::<V>(a), element::<V>(b));
        let same = |wide: Field<V>, plain: U256| {
            assert!(wide.values()[..V::LANES].iter().all(|value| *value == plain));
            assert!(wide.0.as_ref().iter().zip(most).all(|(limb, most)| limb.words()[0] <= *most));
        };
        same(x, a);
        same(Field::splat(a), a);
        same(x.mul(y), a.mul_mod(b, P));
        same(x.square(), a.mul_mod(a, P));
        same(x.sub(y).square(), a.add_mod(P - b, P).pow_mod(U256::from(2), P));
        same(x.negated().shift(8).carry(), (P - a).mul_mod(U256::from(256), P));
        same(x.inverse(), a.inv_mod(P).unwrap_or_default());
    }

    /// 2^261 - 1 still exceeds 256 bits after its top bits are folded in.
    #[test]
    fn a_value_that_wraps_as_it_is_reduced_is_right() {
        let ones = [(1 << Avx2::LIMB_BITS) - 1; 9];
        check::<Avx2>(&AVX2_MAX, &ones, &ones);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn ifma_agrees_with_big_integers_at_the_limits(a in extreme_limbs::<Ifma>(&IFMA_MAX), b in extreme_limbs::<Ifma>(&IFMA_MAX)) {
            check::<Ifma>(&IFMA_MAX, &a, &b);
        }

        #[test]
        fn avx2_agrees_with_big_integers_at_the_limits(a in extreme_limbs::<Avx2>(&AVX2_MAX), b in extreme_limbs::<Avx2>(&AVX2_MAX)) {
            check::<Avx2>(&AVX2_MAX, &a, &b);
        }
    }
}

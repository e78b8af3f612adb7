//! Turns signatures into the digits by which points are multiplied.
//!
//! The key is `(s / r)·R - (hash / r)·G`. Every scalar is made odd and written in odd digits, so no
//! digit is zero and all lanes can take the same steps. An odd `k` with `|k| < 2^bits` is
//! stored as `(k + 2^bits - 1) / 2`: each w-bit group n of that stands for the digit
//! `2n - (2^w - 1)`.

use alloy_primitives::{B256, Signature, U256, U512, uint};

use super::vector::LANES_MAX;
use crate::Signed;

/// The order of the curve.
pub const N: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
/// `(A1, -MINUS_B1)` and `(A2, A1)` are short pairs `(a, b)` with `a + b·λ = 0` modulo [`N`].
const A1: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb15_U256);
const MINUS_B1: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c3_U256);
const A2: U256 = uint!(0x114ca50f7a8e2f3f657c1108d9d44cfd8_U256);
/// 2^384 / N, times [`A1`] and times [`MINUS_B1`].
const G1: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031_U256);
const G2: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71_U256);

/// 2^512 modulo [`N`].
const MONTGOMERY_SQUARE: U256 =
    uint!(0x9d671cd581c69bc5e697f5e45bcd07c6741496c20e7cf878896cf21467d7d140_U256);
/// -1 / [`N`], modulo 2^64.
const MINUS_INVERSE: u64 = 0x4b0dff665588b13f;

/// The nibbles in each half of R's scalar.
pub const NIBBLES: usize = 33;

/// Little-endian digits.
#[derive(Clone, Copy, Default)]
pub struct Digits {
    /// R's scalar is the first plus λ times the second.
    pub halves: [[u8; 32]; 2],
    /// G's scalar, a byte a digit.
    pub generator: [u8; 32],
}

/// The place of a digit's magnitude among the odd numbers, and whether the digit is negative.
#[inline]
pub fn odd_digit<const BITS: u32>(group: u8) -> (usize, bool) {
    let half = 1 << (BITS - 1);
    let negative = group < half;
    (usize::from(if negative { half - 1 - group } else { group - half }), negative)
}

pub fn in_range(signature: &Signature) -> bool {
    [signature.r(), signature.s()].iter().all(|value| !value.is_zero() && *value < N)
}

/// A hash as a scalar.
pub fn reduced(hash: &B256) -> U256 {
    let value = U256::from_be_bytes(hash.0);
    if value >= N { value - N } else { value }
}

/// A scalar kept times 2^256, which spares a product its division. Every scalar is under [`N`].
#[derive(Clone, Copy)]
pub struct Factor(U256);

impl Factor {
    pub fn new(scalar: U256) -> Self {
        Self(Self(MONTGOMERY_SQUARE).times(scalar))
    }

    #[inline]
    pub fn times(self, scalar: U256) -> U256 {
        self.0.mul_redc(scalar, N, MINUS_INVERSE)
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.times(other.0))
    }

    /// The inverse of each scalar, of which none is zero.
    ///
    /// One inversion serves all: each inverse is that of the product, times the other factors. The
    /// powers of 2^256 that the products lose on the way up are regained on the way down.
    pub fn inverses(scalars: impl DoubleEndedIterator<Item = U256> + Clone) -> Vec<Self> {
        let mut product = U256::ONE;
        let running = |scalar| {
            let before = Self(product);
            product = before.times(scalar);
            before
        };
        let mut factors: Vec<_> = scalars.clone().map(running).collect();
        let mut inverse = Self::new(product.inv_mod(N).expect("N is prime, and no factor is zero"));
        for (factor, scalar) in factors.iter_mut().rev().zip(scalars.rev()) {
            (*factor, inverse) = (inverse.and(*factor), inverse.and(Self(scalar)));
        }
        factors
    }
}

/// `None` for a signature that is out of range, and past the last.
pub fn digits(signed: &[Signed]) -> [Option<Digits>; LANES_MAX] {
    let valid = (0..signed.len()).filter(|lane| in_range(&signed[*lane].0));
    let inverses = Factor::inverses(valid.clone().map(|lane| signed[lane].0.r()));
    let mut digits = [None; LANES_MAX];
    for (lane, inverse) in valid.zip(inverses) {
        let (signature, hash) = &signed[lane];
        let generator = negated_digits(inverse.times(reduced(hash)));
        digits[lane] =
            odd_halves(inverse.times(signature.s())).map(|halves| Digits { halves, generator });
    }
    digits
}

/// The digits of `-k` modulo [`N`].
fn negated_digits(k: U256) -> [u8; 32] {
    let stored = |odd: U256| -> U256 { odd >> 1 | U256::ONE << 255 };
    let digits = if k.bit(0) { !stored(k) } else { stored(N - k) };
    digits.to_le_bytes()
}

/// `k1` and `k2` of half the length with `k1 + k2·λ = k`, in two's complement.
///
/// Subtracting any multiples of the two pairs keeps that sum, so the rounding here decides only how
/// short the halves are, and callers check that.
#[inline]
pub fn split(k: U256) -> [U256; 2] {
    let nearest = |factor: U256| {
        let product: U512 = k.widening_mul(factor);
        let [.., below, low, high] = product.into_limbs();
        U256::from_limbs([low, high, 0, 0]) + U256::from(below >> 63)
    };
    let (c1, c2) = (nearest(G1), nearest(G2));
    // `U256` wraps.
    [k - c1 * A1 - c2 * A2, c1 * MINUS_B1 - c2 * A1]
}

/// The digits of a [`split`] whose halves are odd.
fn odd_halves(k: U256) -> Option<[[u8; 32]; 2]> {
    let [mut k1, mut k2] = split(k);
    if !k1.bit(0) {
        (k1, k2) = (k1 + A1, k2 - MINUS_B1);
    }
    if !k2.bit(0) {
        (k1, k2) = (k1 - A2, k2 - A1);
    }
    let stored = |half: U256| {
        let stored: U256 = (half + (U256::ONE << (4 * NIBBLES))) >> 1;
        (stored.bit_len() <= 4 * NIBBLES).then(|| stored.to_le_bytes())
    };
    Some([stored(k1)?, stored(k2)?])
}

//! Checks many proofs with one sum of points.
//!
//! A key Q is the one that recovery gives exactly if `(hash / s)·G + (r / s)·Q - R` is the point at
//! infinity. Each signature's point of that form is multiplied by a fresh, secret coefficient of 64
//! bits, and all are added up. The group's order is prime, so if one is not infinity, then at most one
//! of its 2^64 coefficients makes the sum infinity. journal/batch-signatures.md has the full argument.

use alloy_primitives::map::HashMap;
use alloy_primitives::{U256, uint};
use rand::RngExt;

use super::curve::{Affine, BETA};
use super::field::{Field, P};
use super::scalars::{Factor, N, in_range, reduced, split};
use super::sum::{Adder, LONG_MAX, Term, Terms};
use super::vector::Vector;
use crate::{Proof, Signed};

const GENERATOR: [U256; 2] = uint!([
    0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798_U256,
    0x483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8_U256,
]);

impl Proof {
    /// From the key's `x` and `y`, and R's `y`.
    pub(super) fn new(numbers: [U256; 3]) -> Self {
        let bytes = numbers.map(|number| number.to_be_bytes::<32>());
        Self(bytes.as_flattened().try_into().expect("three numbers"))
    }

    #[inline(always)]
    fn number(&self, place: usize) -> U256 {
        U256::from_be_bytes::<32>(self.0.as_chunks().0[place])
    }
}

pub struct Checker<V: Vector>(Adder<V>);

impl<V: Vector> Checker<V> {
    pub fn new() -> Self {
        Self(Adder::new())
    }

    /// Whether every proof is its signature's.
    pub fn confirms(&self, proven: &[(&Signed, &Proof)]) -> bool {
        // The generator is a stream cipher with a key from the operating system.
        let mut secret = rand::rng();
        terms(proven, || secret.random()).is_some_and(|terms| self.0.cancel_out(&terms))
    }
}

/// `None` if a number is out of range or a point is off the curve.
fn terms<V: Vector>(
    proven: &[(&Signed, &Proof)],
    mut coefficient: impl FnMut() -> i64,
) -> Option<Terms<V>> {
    let well_formed = |((signature, _), proof): &(&Signed, &Proof)| {
        in_range(signature)
            && (0..3).all(|place| proof.number(place) < P)
            && proof.number(2).bit(0) == signature.v()
    };
    proven.iter().all(well_formed).then_some(())?;
    let mut terms = Terms {
        points: points(proven)?,
        short: Vec::with_capacity(proven.len()),
        long: Vec::with_capacity(2 * proven.len() + 2),
    };
    let inverses = Factor::inverses(proven.iter().map(|((signature, _), _)| signature.s()));
    let mut of_generator = U256::ZERO;
    // A key's terms are four fifths of a signature's cost, and a busy sender's add up to one pair.
    let mut of_keys = HashMap::<_, _>::with_capacity_and_hasher(proven.len(), Default::default());
    for (at, (((signature, hash), proof), inverse)) in proven.iter().zip(inverses).enumerate() {
        let coefficient = coefficient();
        let (magnitude, negative) = (coefficient.unsigned_abs(), coefficient < 0);
        let scalar = if negative { N - U256::from(magnitude) } else { U256::from(magnitude) };
        let over_s = inverse.and(Factor::new(scalar));
        of_generator = of_generator.add_mod(over_s.times(reduced(hash)), N);
        let key = at / V::LANES * 3 * V::LANES + at % V::LANES;
        let (_, of_key) = of_keys.entry(&proof.0[..64]).or_insert((key, U256::ZERO));
        *of_key = of_key.add_mod(over_s.times(signature.r()), N);
        let point = key + 2 * V::LANES;
        terms.short.push(Term { point, magnitude: magnitude.into(), negative: !negative });
    }
    of_keys.into_values().try_for_each(|(key, scalar)| push_halves(&mut terms, key, scalar))?;
    let generator = (terms.points.len() - 2) * V::LANES;
    push_halves(&mut terms, generator, of_generator)?;
    Some(terms)
}

/// For each vector of proofs Q, λ·Q and R, and at the end G and λ·G.
fn points<V: Vector>(proven: &[(&Signed, &Proof)]) -> Option<Vec<Affine<V>>> {
    V::enabled(
        #[inline(always)]
        || {
            let mut points = Vec::with_capacity(3 * proven.len().div_ceil(V::LANES) + 2);
            let beta = Field::splat(BETA);
            for group in proven.chunks(V::LANES) {
                let item = |lane: usize| group[lane.min(group.len() - 1)];
                let key = Affine {
                    x: Field::gather(|lane| item(lane).1.number(0)),
                    y: Field::gather(|lane| item(lane).1.number(1)),
                };
                let nonce_point = Affine {
                    x: Field::gather(|lane| item(lane).0.0.r()),
                    y: Field::gather(|lane| item(lane).1.number(2)),
                };
                if key.are_on_curve().contains(&false)
                    || nonce_point.are_on_curve().contains(&false)
                {
                    return None;
                }
                points.extend([key, Affine { x: key.x.mul(beta), y: key.y }, nonce_point]);
            }
            let (x, y) = (Field::splat(GENERATOR[0]), Field::splat(GENERATOR[1]));
            points.extend([Affine { x, y }, Affine { x: x.mul(beta), y }]);
            Some(points)
        },
    )
}

/// Adds the terms for `scalar` times a point, whose multiple by λ is in the next vector.
fn push_halves<V: Vector>(terms: &mut Terms<V>, point: usize, scalar: U256) -> Option<()> {
    for (half, point) in split(scalar).into_iter().zip([point, point + V::LANES]) {
        let negative = half.bit(255);
        let magnitude = u128::try_from(if negative { half.wrapping_neg() } else { half }).ok();
        let magnitude = magnitude.filter(|magnitude| *magnitude <= LONG_MAX)?;
        terms.long.push(Term { point, magnitude, negative });
    }
    Some(())
}

#[cfg(test)]
mod tests;

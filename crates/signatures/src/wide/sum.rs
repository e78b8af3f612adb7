//! The sum of many points, each times its own scalar, by Pippenger's method.
//!
//! Scalars are cut into windows of signed digits, and a pass takes one window in each lane. It adds
//! every point to the bucket of its digit, and then adds up the buckets, each times its digit.
//!
//! The formulas know no point at infinity, so a bucket starts at a random point of its own, and the
//! result is off by a constant: the sum of no terms. Those points are secret, so that nobody can
//! choose a key that meets one. An addition that fails all the same leaves `z` zero to the end.

use alloy_primitives::U256;
use secp256k1::{PublicKey, SecretKey};

use super::curve::{Affine, Jacobian};
use super::field::Field;
use super::vector::{LANES_MAX, Vector};
use crate::library;

/// The most that a long scalar's magnitude may be. A split scalar's halves stay under it.
pub const LONG_MAX: u128 = 0xa3 << 120;
/// Wider windows would pay only from thousands of terms.
const WIDTHS: std::ops::RangeInclusive<usize> = 4..=8;

/// A point, times a scalar.
#[derive(Clone, Copy)]
pub struct Term {
    /// The point's place, counting through the lanes of each vector of points.
    pub point: usize,
    pub magnitude: u128,
    pub negative: bool,
}

pub struct Terms<V: Vector> {
    pub points: Vec<Affine<V>>,
    /// Magnitudes of at most 2^63.
    pub short: Vec<Term>,
    /// Magnitudes of at most [`LONG_MAX`].
    pub long: Vec<Term>,
}

/// How scalars of one length are cut.
#[derive(Clone, Copy)]
struct Windows {
    width: usize,
    count: usize,
    /// Half of each window but the top one. With it added, a digit is a window less its half.
    bias: u128,
    top_digit_max: usize,
}

impl Windows {
    fn new(width: usize, magnitude_max: u128) -> Self {
        let count = (magnitude_max.ilog2() as usize + 1).div_ceil(width);
        let bias = (1..count).map(|window| 1 << (window * width - 1)).sum();
        let top_digit_max = ((magnitude_max + bias) >> ((count - 1) * width)) as usize;
        Self { width, count, bias, top_digit_max }
    }

    fn passes<V: Vector>(&self) -> usize {
        self.count.div_ceil(V::LANES)
    }

    /// The largest magnitude of a digit in a pass.
    fn digit_max<V: Vector>(&self, pass: usize) -> usize {
        let half = 1 << (self.width - 1);
        if pass + 1 == self.passes::<V>() { self.top_digit_max.max(half) } else { half }
    }
}

/// A point for each lane and digit. Each is kept in one piece, since lanes pick different digits.
struct Buckets<V: Vector>(Vec<V>);

impl<V: Vector> Buckets<V> {
    /// The vectors that one point fills.
    const ROWS: usize = (3 * Field::<V>::LIMBS).div_ceil(V::LANES);

    fn new(digit_max: usize) -> Self {
        Self(vec![V::splat(0); (digit_max + 1) * V::LANES * Self::ROWS])
    }

    #[inline(always)]
    fn place(digit: usize, lane: usize, row: usize) -> usize {
        (digit * V::LANES + lane) * Self::ROWS + row
    }

    #[inline(always)]
    fn get(&self, digits: &[usize; LANES_MAX]) -> Jacobian<V> {
        let mut coordinates = [V::zeros(); 3];
        for row in 0..Self::ROWS {
            let mut square = [V::splat(0); LANES_MAX];
            for lane in 0..V::LANES {
                square[lane] = self.0[Self::place(digits[lane], lane, row)];
            }
            let square = V::transpose(square);
            for (column, vector) in square.iter().enumerate().take(V::LANES) {
                let limb = row * V::LANES + column;
                if let Some(coordinate) = coordinates.get_mut(limb / Field::<V>::LIMBS) {
                    coordinate[limb % Field::<V>::LIMBS] = *vector;
                }
            }
        }
        let [x, y, z] = coordinates;
        Jacobian { x: Field(x), y: Field(y), z: Field(z) }
    }

    #[inline(always)]
    fn set(&mut self, digits: &[usize; LANES_MAX], point: &Jacobian<V>) {
        let coordinates = [&point.x.0, &point.y.0, &point.z.0];
        for row in 0..Self::ROWS {
            let mut square = [V::splat(0); LANES_MAX];
            for (column, vector) in square.iter_mut().enumerate().take(V::LANES) {
                let limb = row * V::LANES + column;
                if let Some(coordinate) = coordinates.get(limb / Field::<V>::LIMBS) {
                    *vector = coordinate[limb % Field::<V>::LIMBS];
                }
            }
            let square = V::transpose(square);
            for lane in 0..V::LANES {
                self.0[Self::place(digits[lane], lane, row)] = square[lane];
            }
        }
    }

    /// Adds each term's point to the buckets of its digits in one pass.
    #[inline(always)]
    fn fill(&mut self, points: &[Affine<V>], terms: &[Term], windows: &Windows, pass: usize) {
        if pass >= windows.passes::<V>() {
            return;
        }
        let (width, skipped) = (windows.width, pass * V::LANES * windows.width);
        let window = |bits: u64, lane: usize| (bits >> (lane * width) & ((1 << width) - 1)) as i64;
        let bias = (windows.bias >> skipped) as u64;
        for term in terms {
            let biased = ((term.magnitude + windows.bias) >> skipped) as u64;
            let (mut digits, mut negative) = ([0; LANES_MAX], 0);
            for (lane, magnitude) in digits[..V::LANES].iter_mut().enumerate() {
                let digit = window(biased, lane) - window(bias, lane);
                *magnitude = digit.unsigned_abs() as usize;
                negative |= u8::from((digit < 0) != term.negative) << lane;
            }
            let (point, lane) = (&points[term.point / V::LANES], term.point % V::LANES);
            let (x, y) = (point.x.spread(lane), point.y.spread(lane).negate_in(negative));
            let mut bucket = self.get(&digits);
            bucket.add(&Affine { x, y });
            self.set(&digits, &bucket);
        }
    }

    /// In each lane, the sum of every bucket times its digit.
    #[inline(always)]
    fn total(&self, digit_max: usize) -> Jacobian<V> {
        let mut above = self.get(&[digit_max; LANES_MAX]);
        let mut total = above;
        for digit in (1..digit_max).rev() {
            above.add_jacobian(&self.get(&[digit; LANES_MAX]));
            total.add_jacobian(&above);
        }
        total
    }
}

/// One width of window.
#[derive(Clone, Copy)]
struct Plan {
    short: Windows,
    long: Windows,
}

impl Plan {
    fn new(width: usize) -> Self {
        Self { short: Windows::new(width, 1 << 63), long: Windows::new(width, LONG_MAX) }
    }

    /// In multiplications of vectors, leaving out what every width costs.
    fn cost<V: Vector>(&self, terms: &Terms<V>) -> usize {
        let passes = self.long.passes::<V>();
        let additions = terms.short.len() * self.short.passes::<V>() + terms.long.len() * passes;
        let buckets: usize = (0..passes).map(|pass| self.long.digit_max::<V>(pass)).sum();
        12 * additions + 32 * buckets
    }

    /// The sum, with that of the buckets' `starts`, in every lane.
    fn sum<V: Vector>(&self, starts: &Buckets<V>, terms: &Terms<V>) -> Jacobian<V> {
        let mut buckets = Buckets::<V>(Vec::new());
        let mut pass_total = |pass: usize| {
            let digit_max = self.long.digit_max::<V>(pass);
            buckets.0.clear();
            buckets.0.extend_from_slice(&starts.0[..Buckets::<V>::place(digit_max + 1, 0, 0)]);
            V::enabled(
                #[inline(always)]
                || {
                    for (list, windows) in [(&terms.short, &self.short), (&terms.long, &self.long)]
                    {
                        buckets.fill(&terms.points, list, windows, pass);
                    }
                    buckets.total(digit_max)
                },
            )
        };
        let (width, last) = (self.long.width, self.long.passes::<V>() - 1);
        let mut lanes = pass_total(last);
        for pass in (0..last).rev() {
            lanes.double_times(V::LANES * width);
            lanes.add_jacobian(&pass_total(pass));
        }
        V::enabled(
            #[inline(always)]
            || {
                let mut sum = lanes.spread(V::LANES - 1);
                for lane in (0..V::LANES - 1).rev() {
                    sum.double_times(width);
                    sum.add_jacobian(&lanes.spread(lane));
                }
                sum
            },
        )
    }
}

/// Tells whether terms cancel out.
pub struct Adder<V: Vector> {
    starts: Buckets<V>,
    /// Each plan, with its sum of no terms.
    plans: Vec<(Plan, Jacobian<V>)>,
}

impl<V: Vector> Adder<V> {
    pub fn new() -> Self {
        Self::starting_at(|| {
            let secret = std::iter::repeat_with(rand::random)
                .find_map(|bytes| SecretKey::from_secret_bytes(bytes).ok());
            PublicKey::from_secret_key(&secret.expect("the draws never end"))
        })
    }

    pub fn starting_at(mut start: impl FnMut() -> PublicKey) -> Self {
        let digit_max = Plan::new(*WIDTHS.end()).long.top_digit_max;
        let mut starts = Buckets::new(digit_max);
        for digit in 0..=digit_max {
            let point = library::coordinates(&start());
            let [x, y] = [&point[..32], &point[32..]].map(U256::from_be_slice).map(Field::splat);
            starts.set(&[digit; LANES_MAX], &Jacobian::new(Affine { x, y }));
        }
        let nothing = Terms { points: vec![], short: vec![], long: vec![] };
        let plans = WIDTHS.map(Plan::new).map(|plan| (plan, plan.sum(&starts, &nothing))).collect();
        Self { starts, plans }
    }

    /// True only if the terms add up to the point at infinity. Every point must be on the curve.
    pub fn cancel_out(&self, terms: &Terms<V>) -> bool {
        let cheapest = self.plans.iter().min_by_key(|(plan, _)| plan.cost(terms));
        let (plan, nothing) = cheapest.expect("there are widths");
        let sum = plan.sum(&self.starts, terms);
        V::enabled(
            #[inline(always)]
            || sum.equals(nothing),
        )
    }
}

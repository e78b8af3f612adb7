//! The sum of many points, each times its own scalar, by Pippenger's method.
//!
//! Scalars are cut into windows of signed digits, and a pass takes one window in each lane. It adds
//! every point to the bucket of its digit, and then adds up the buckets, each times its digit.
//!
//! The formulas know no point at infinity, so a bucket starts at a random point of its own, and the
//! result is off by a constant: the sum of no terms. Those points are secret, so that nobody can
//! choose a key that meets one. An addition that fails all the same leaves `z` zero to the end.
//!
//! Many terms go into [affine buckets](affine_sum) instead, where an addition that fails ends the sum.

use std::array::from_fn;

use alloy_primitives::U256;
use secp256k1::{PublicKey, SecretKey};

use super::crowd::{Addition, Points, add_all};
use super::curve::{Affine, Jacobian};
use super::field::Field;
use super::rows::Rows;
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

/// A point for each digit and lane.
struct Buckets<V: Vector>(Rows<V, 3>);

impl<V: Vector> Buckets<V> {
    #[inline(always)]
    fn places(digits: &[usize; LANES_MAX]) -> [usize; LANES_MAX] {
        from_fn(|lane| digits[lane] * V::LANES + lane)
    }

    #[inline(always)]
    fn get(&self, digits: &[usize; LANES_MAX]) -> Jacobian<V> {
        let [x, y, z] = self.0.get(&Self::places(digits));
        Jacobian { x, y, z }
    }

    #[inline(always)]
    fn set(&mut self, digits: &[usize; LANES_MAX], point: &Jacobian<V>) {
        self.0.set(&Self::places(digits), [&point.x, &point.y, &point.z]);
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
}

/// In each lane, the sum of every bucket times its digit.
#[inline(always)]
fn total<V: Vector>(digit_max: usize, bucket: impl Fn(usize) -> Jacobian<V>) -> Jacobian<V> {
    let mut above = bucket(digit_max);
    let mut total = above;
    for digit in (1..digit_max).rev() {
        above.add_jacobian(&bucket(digit));
        total.add_jacobian(&above);
    }
    total
}

/// The sum of all windows' totals, each times its weight, in every lane.
fn weigh<V: Vector>(
    windows: &Windows,
    mut pass_total: impl FnMut(usize) -> Jacobian<V>,
) -> Jacobian<V> {
    let (width, last) = (windows.width, windows.passes::<V>() - 1);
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
        weigh(&self.long, |pass| {
            let digit_max = self.long.digit_max::<V>(pass);
            let mut buckets = Buckets(starts.0.repeat((digit_max + 1) * V::LANES, 1));
            V::enabled(
                #[inline(always)]
                || {
                    for (list, windows) in [(&terms.short, &self.short), (&terms.long, &self.long)]
                    {
                        buckets.fill(&terms.points, list, windows, pass);
                    }
                    total(
                        digit_max,
                        #[inline(always)]
                        |digit| buckets.get(&[digit; LANES_MAX]),
                    )
                },
            )
        })
    }
}

/// [`Plan::sum`] for many terms, with windows of a byte and affine buckets. Each bucket is then added to those
/// of its digit's two nibbles, which leaves few to total. There is a start for each digit, and then for each nibble.
fn affine_sum<V: Vector>(starts: &[Points<V>; 2], terms: &Terms<V>) -> Option<Jacobian<V>> {
    let (Plan { short, long }, digits) = (Plan::new(8), starts[0].len());
    let mut additions = Vec::with_capacity((terms.short.len() + terms.long.len()) * long.count);
    for (list, windows) in [(&terms.short, short), (&terms.long, long)] {
        for term in list {
            let [biased, bias] =
                [term.magnitude + windows.bias, windows.bias].map(u128::to_le_bytes);
            additions.extend((0..windows.count).map(|at| Addition {
                sum: (at * digits) as u16 + u16::from(biased[at].abs_diff(bias[at])),
                negative: (biased[at] < bias[at]) != term.negative,
                point: term.point as u32,
            }));
        }
    }
    let mut points = Points::new(terms.points.len() * V::LANES);
    V::enabled(
        #[inline(always)]
        || {
            for (at, Affine { x, y }) in terms.points.iter().enumerate() {
                points.set(&from_fn(|lane| at * V::LANES + lane), [x, y]);
            }
        },
    );
    let mut buckets = starts[0].repeat(digits, long.count);
    add_all(&mut buckets, &points, &additions)?;

    additions.clear();
    for at in 0..long.count {
        let digit_max =
            if at + 1 == long.count { long.top_digit_max } else { 1 << (long.width - 1) };
        for digit in 1..=digit_max {
            let sums = [(2 * at, digit % 16), (2 * at + 1, digit / 16)].into_iter();
            additions.extend(sums.filter(|(_, nibble)| *nibble > 0).map(|(window, nibble)| {
                let (sum, point) = ((16 * window + nibble) as u16, (at * digits + digit) as u32);
                Addition { sum, negative: false, point }
            }));
        }
    }
    let mut nibbles = starts[1].repeat(16, 2 * long.count);
    add_all(&mut nibbles, &buckets, &additions)?;
    Some(weigh(&Windows::new(4, LONG_MAX), |pass| {
        V::enabled(
            #[inline(always)]
            || {
                total(
                    15,
                    #[inline(always)]
                    |nibble| {
                        let [x, y] =
                            nibbles.get(&from_fn(|lane| 16 * (pass * V::LANES + lane) + nibble));
                        Jacobian::new(Affine { x, y })
                    },
                )
            },
        )
    }))
}

/// Tells whether terms cancel out.
pub struct Adder<V: Vector> {
    starts: Buckets<V>,
    /// Each plan, with its sum of no terms.
    plans: Vec<(Plan, Jacobian<V>)>,
    affine_starts: [Points<V>; 2],
    affine_nothing: Option<Jacobian<V>>,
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
        let mut starts = Buckets(Rows::new((digit_max + 1) * V::LANES));
        let mut affine_starts = [digit_max + 1, 16].map(Points::new);
        let mut start = || {
            let point = library::coordinates(&start());
            [&point[..32], &point[32..]].map(U256::from_be_slice).map(Field::splat)
        };
        for digit in 0..=digit_max {
            let [x, y] = start();
            starts.set(&[digit; LANES_MAX], &Jacobian::new(Affine { x, y }));
            affine_starts[0].set(&[digit; LANES_MAX], [&x, &y]);
        }
        (0..16).for_each(|nibble| affine_starts[1].set(&[nibble; LANES_MAX], start().each_ref()));
        let nothing = Terms { points: vec![], short: vec![], long: vec![] };
        let plans = WIDTHS.map(Plan::new).map(|plan| (plan, plan.sum(&starts, &nothing))).collect();
        Self { starts, plans, affine_nothing: affine_sum(&affine_starts, &nothing), affine_starts }
    }

    /// True only if the terms add up to the point at infinity. Every point must be on the curve.
    pub fn cancel_out(&self, terms: &Terms<V>) -> bool {
        let sums = if terms.short.len() + 2 * terms.long.len() >= 5 * V::AFFINE_PROOFS_MIN {
            affine_sum(&self.affine_starts, terms).zip(self.affine_nothing)
        } else {
            let cheapest = self.plans.iter().min_by_key(|(plan, _)| plan.cost(terms));
            cheapest.map(|(plan, nothing)| (plan.sum(&self.starts, terms), *nothing))
        };
        let Some((sum, nothing)) = sums else { return false };
        V::enabled(
            #[inline(always)]
            || sum.equals(&nothing),
        )
    }
}

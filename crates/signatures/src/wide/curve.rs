//! Several points of the curve at once.
//!
//! The formulas do not handle adding a point to itself or to its negation. Either makes `z` zero,
//! and it stays zero, so the caller finds out at the end.

use alloy_primitives::{U256, uint};

use super::field::Field;
use super::vector::{LANES_MAX, Vector};

/// Multiplying a point's `x` by this multiplies the point by the scalar λ.
pub const BETA: U256 =
    uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);
/// The odd multiples in a table: 1 to 15.
const MULTIPLES: usize = 8;

#[derive(Clone, Copy)]
pub struct Affine<V: Vector> {
    pub x: Field<V>,
    pub y: Field<V>,
}

/// The point `(x / z², y / z³)`.
#[derive(Clone, Copy)]
pub struct Jacobian<V: Vector> {
    pub x: Field<V>,
    pub y: Field<V>,
    pub z: Field<V>,
}

/// `x³ + 7`, which is `y²` on the curve.
#[inline(always)]
pub fn y_squared<V: Vector>(x: Field<V>) -> Field<V> {
    x.square().mul(x).loose().add(Field::splat(U256::from(7)).loose()).carry()
}

impl<V: Vector> Affine<V> {
    /// `(x·factor², y·factor³)`.
    #[inline(always)]
    fn scaled(self, factor: Field<V>) -> Self {
        let square = factor.square();
        Self { x: self.x.mul(square), y: self.y.mul(square.mul(factor)) }
    }

    /// Whether each lane's point is on the curve.
    #[inline(always)]
    pub fn are_on_curve(self) -> [bool; LANES_MAX] {
        self.y.square().sub(y_squared(self.x)).values().map(|difference| difference.is_zero())
    }
}

impl<V: Vector> Jacobian<V> {
    #[inline(always)]
    pub fn new(point: Affine<V>) -> Self {
        Self { x: point.x, y: point.y, z: Field::splat(U256::ONE) }
    }

    /// A lane whose `z` is zero gives `(0, 0)`, which is not on the curve.
    #[inline(always)]
    pub fn affine(self) -> Affine<V> {
        self.unscaled().scaled(self.z.inverse())
    }

    /// The point of one lane, in every lane.
    #[inline(always)]
    pub fn spread(&self, lane: usize) -> Self {
        Self { x: self.x.spread(lane), y: self.y.spread(lane), z: self.z.spread(lane) }
    }

    /// Whether the first lanes hold the same point. One whose `z` is zero equals nothing.
    #[inline(always)]
    pub fn equals(&self, other: &Self) -> bool {
        let (one, two) = (self.unscaled().scaled(other.z), other.unscaled().scaled(self.z));
        let [x, y, z] = [one.x.sub(two.x), one.y.sub(two.y), self.z.mul(other.z)];
        x.values()[0].is_zero() && y.values()[0].is_zero() && !z.values()[0].is_zero()
    }

    #[inline(always)]
    fn unscaled(self) -> Affine<V> {
        Affine { x: self.x, y: self.y }
    }

    #[inline(always)]
    pub fn double(&mut self) {
        let (xx, yy) = (self.x.square().loose(), self.y.square());
        let (slope, xyy) = (xx.shift(1).add(xx).carry(), self.x.mul(yy));
        self.z = self.y.mul(self.z).loose().shift(1).carry();
        self.x = slope.square().loose().add(xyy.negated().shift(3)).carry();
        let run = xyy.loose().shift(2).add(self.x.negated()).carry();
        self.y = slope.mul(run).loose().add(yy.square().negated().shift(3)).carry();
    }

    /// Multiplies by 2^`times`.
    #[inline(always)]
    pub fn double_times(&mut self, times: usize) {
        V::enabled(
            #[inline(always)]
            || {
                for _ in 0..times {
                    self.double();
                }
            },
        );
    }

    /// [`Self::add`], for a point that is not affine.
    #[inline(always)]
    pub fn add_jacobian(&mut self, other: &Self) {
        V::enabled(
            #[inline(always)]
            || {
                // On the curve that is scaled by its `z`, the other point is affine.
                Affine { x: self.x, y: self.y } = self.unscaled().scaled(other.z);
                self.add(&other.unscaled());
                self.z = self.z.mul(other.z);
            },
        );
    }

    /// Returns the factor by which `z` grew.
    #[inline(always)]
    pub fn add(&mut self, other: &Affine<V>) -> Field<V> {
        V::enabled(
            #[inline(always)]
            || {
                let other = other.scaled(self.z);
                let (run, rise) = (other.x.sub(self.x), other.y.sub(self.y));
                let run_2 = run.square();
                let (run_3, x_run_2) = (run_2.mul(run), self.x.mul(run_2));
                self.z = self.z.mul(run);
                self.x = rise
                    .square()
                    .loose()
                    .add(run_3.negated())
                    .add(x_run_2.negated().shift(1))
                    .carry();
                self.y = rise.mul(x_run_2.sub(self.x)).sub(self.y.mul(run_3));
                run
            },
        )
    }
}

/// The odd multiples of a point, and λ times each.
///
/// They share one `z`, which is left out. That makes them affine points of an isomorphic curve, on
/// which the same formulas hold, and saves an inversion. [`Self::restore`] maps a sum back.
pub struct Table<V: Vector> {
    multiples: [Affine<V>; MULTIPLES],
    lambda_xs: [Field<V>; MULTIPLES],
    z: Field<V>,
}

impl<V: Vector> Table<V> {
    #[inline(always)]
    pub fn new(point: Affine<V>) -> Self {
        let mut twice = Jacobian::new(point);
        twice.double();
        let mut sum = Jacobian::new(point.scaled(twice.z));
        let mut multiples = [sum.unscaled(); MULTIPLES];
        let mut growths = [sum.z; MULTIPLES];
        for index in 1..MULTIPLES {
            growths[index] = sum.add(&twice.unscaled());
            multiples[index] = sum.unscaled();
        }
        let mut factor = growths[MULTIPLES - 1];
        for index in (0..MULTIPLES - 1).rev() {
            multiples[index] = multiples[index].scaled(factor);
            factor = factor.mul(growths[index]);
        }
        let mut lambda_xs = [Field::splat(BETA); MULTIPLES];
        for (x, multiple) in lambda_xs.iter_mut().zip(&multiples) {
            *x = x.mul(multiple.x);
        }
        Self { multiples, lambda_xs, z: sum.z.mul(twice.z) }
    }

    /// For each lane's nibble n, the point times 2n - 15, and times λ too if asked.
    #[inline(always)]
    pub fn pick(&self, nibbles: impl Iterator<Item = u8>, lambda: bool) -> Affine<V> {
        let (mut lanes_of, mut negative) = ([0u8; MULTIPLES], 0);
        for (lane, nibble) in nibbles.enumerate() {
            let (index, is_negative) = super::scalars::odd_digit::<4>(nibble);
            lanes_of[index] |= 1 << lane;
            negative |= u8::from(is_negative) << lane;
        }
        let mut point = self.multiples[0];
        for (index, lanes) in lanes_of.into_iter().enumerate() {
            let x = if lambda { &self.lambda_xs[index] } else { &self.multiples[index].x };
            point = Affine {
                x: point.x.blend(lanes, x),
                y: point.y.blend(lanes, &self.multiples[index].y),
            };
        }
        Affine { x: point.x, y: point.y.negate_in(negative) }
    }

    #[inline(always)]
    pub fn restore(&self, sum: &mut Jacobian<V>) {
        sum.z = sum.z.mul(self.z);
    }
}

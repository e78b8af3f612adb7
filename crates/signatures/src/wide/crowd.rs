//! Thousands of independent additions of affine points, one in each lane.
//!
//! An affine addition needs a division. Those of one *round* share an inversion, which leaves six
//! multiplications for each, where a Jacobian addition takes eleven.

use std::array::from_fn;

use alloy_primitives::U256;

use super::curve::Affine;
use super::field::{Field, P};
use super::rows::Rows;
use super::vector::{LANES_MAX, Vector};

pub type Points<V> = Rows<V, 2>;

#[derive(Clone, Copy, Default)]
pub struct Addition {
    pub sum: u16,
    pub negative: bool,
    pub point: u32,
}

/// Adds points to sums. `None` if any point has the `x` of the sum that it meets, and the sums are then spoilt.
pub fn add_all<V: Vector>(
    sums: &mut Points<V>,
    points: &Points<V>,
    additions: &[Addition],
) -> Option<()> {
    // A sum's nth addition is in the nth round, so a round has no sum twice.
    let (mut counts, mut rounds) = (vec![0u32; sums.len()], Vec::new());
    for addition in additions {
        let count = &mut counts[usize::from(addition.sum)];
        if *count as usize == rounds.len() {
            rounds.push(Vec::with_capacity(sums.len()));
        }
        rounds[*count as usize].push(*addition);
        *count += 1;
    }
    let mut steps = Vec::with_capacity(sums.len().div_ceil(V::LANES));
    rounds.iter().try_for_each(|round| {
        V::enabled(
            #[inline(always)]
            || add_round(sums, points, round, &mut steps),
        )
    })
}

/// One vector of a round's additions, before the division.
struct Step<V: Vector> {
    sum: Affine<V>,
    run: Field<V>,
    /// Times the runs of all earlier steps.
    rise: Field<V>,
}

#[inline(always)]
fn add_round<V: Vector>(
    sums: &mut Points<V>,
    points: &Points<V>,
    round: &[Addition],
    steps: &mut Vec<Step<V>>,
) -> Option<()> {
    // Idle lanes repeat the last addition, and store the same result.
    let lanes =
        |group: &[Addition]| from_fn::<_, LANES_MAX, _>(|at| group[at.min(group.len() - 1)]);
    let mut runs = Field::splat(U256::ONE);
    steps.clear();
    for group in round.chunks(V::LANES) {
        let group = lanes(group);
        let [x, y] = sums.get(&group.map(|it| it.sum.into()));
        let [other_x, other_y] = points.get(&group.map(|it| it.point as usize));
        let negative = (0..V::LANES).fold(0, |all, at| all | u8::from(group[at].negative) << at);
        let (run, rise) = (other_x.sub(x), other_y.negate_in(negative).sub(y));
        steps.push(Step { sum: Affine { x, y }, run, rise: rise.mul(runs) });
        runs = runs.mul(run);
    }
    let mut inverse = invert(runs)?;
    for (group, Step { sum, run, rise }) in round.chunks(V::LANES).zip(&*steps).rev() {
        let slope = rise.mul(inverse);
        inverse = inverse.mul(*run);
        let x = slope.square().loose().add(sum.x.negated().shift(1)).add(run.negated()).carry();
        let y = slope.mul(sum.x.sub(x)).sub(sum.y);
        sums.set(&lanes(group).map(|it| it.sum.into()), [&x, &y]);
    }
    Some(())
}

/// `None` if any lane is zero. Euclid's method on the lanes' product is several times quicker than a power.
#[inline(always)]
fn invert<V: Vector>(lanes: Field<V>) -> Option<Field<V>> {
    let one = Field::splat(U256::ONE);
    let mut others = one;
    for lane in 0..V::LANES {
        others = others.mul(lanes.spread(lane).blend(1 << lane, &one));
    }
    Some(others.mul(Field::splat(others.mul(lanes).value(0).inv_mod(P)?)))
}

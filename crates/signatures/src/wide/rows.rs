//! Points that are each kept in one piece, so that every lane can pick another.

use super::field::Field;
use super::vector::{LANES_MAX, Vector};

#[derive(Clone)]
pub struct Rows<V: Vector, const COORDINATES: usize>(Vec<V>);

impl<V: Vector, const COORDINATES: usize> Rows<V, COORDINATES> {
    /// The vectors that one point fills.
    const EACH: usize = (COORDINATES * Field::<V>::LIMBS).div_ceil(V::LANES);

    pub fn new(points: usize) -> Self {
        Self(vec![V::splat(0); points * Self::EACH])
    }

    pub fn len(&self) -> usize {
        self.0.len() / Self::EACH
    }

    /// Its first `points`, so many times over.
    pub fn repeat(&self, points: usize, times: usize) -> Self {
        Self(self.0[..points * Self::EACH].repeat(times))
    }

    /// The point at each lane's place.
    #[inline(always)]
    pub fn get(&self, places: &[usize; LANES_MAX]) -> [Field<V>; COORDINATES] {
        let mut coordinates = [Field::<V>(V::zeros()); COORDINATES];
        for row in 0..Self::EACH {
            let mut square = [V::splat(0); LANES_MAX];
            for lane in 0..V::LANES {
                square[lane] = self.0[places[lane] * Self::EACH..][..Self::EACH][row];
            }
            let square = V::transpose(square);
            for (column, vector) in square.iter().enumerate().take(V::LANES) {
                let limb = row * V::LANES + column;
                if let Some(coordinate) = coordinates.get_mut(limb / Field::<V>::LIMBS) {
                    coordinate.0[limb % Field::<V>::LIMBS] = *vector;
                }
            }
        }
        coordinates
    }

    #[inline(always)]
    pub fn set(&mut self, places: &[usize; LANES_MAX], coordinates: [&Field<V>; COORDINATES]) {
        for row in 0..Self::EACH {
            let mut square = [V::splat(0); LANES_MAX];
            for (column, vector) in square.iter_mut().enumerate().take(V::LANES) {
                let limb = row * V::LANES + column;
                if let Some(coordinate) = coordinates.get(limb / Field::<V>::LIMBS) {
                    *vector = coordinate.0[limb % Field::<V>::LIMBS];
                }
            }
            let square = V::transpose(square);
            for lane in 0..V::LANES {
                self.0[places[lane] * Self::EACH..][..Self::EACH][row] = square[lane];
            }
        }
    }
}

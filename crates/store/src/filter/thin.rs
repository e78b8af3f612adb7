//! A Bloom filter of any size, made from a whole filter that memory has no room for. It is never
//! stored, and knows nothing of ranges.

use forewarn_types::prefetch;

use super::whole::{Grid, Whole};
use super::{MIX, Probe};

/// A key's bits all lie in one line of the processor's cache.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

const LINE_BITS: u64 = 512;

pub struct Thin {
    grid: Grid,
    /// The bits that each key sets.
    marks: u32,
    lines: Box<[Line]>,
}

impl Thin {
    pub fn new(whole: &Whole, key_bits: u32) -> Self {
        let count = (whole.keys() * u64::from(key_bits)).div_ceil(LINE_BITS).max(1);
        let lines = vec![Line::default(); count as usize].into();
        let mut thin = Self { grid: whole.grid(), marks: (key_bits * 2 / 3).clamp(1, 7), lines };
        whole.prints().for_each(|print| {
            let (line, bits) = thin.locate(print);
            bits.for_each(|bit| thin.lines[line].0[bit / 64] |= 1 << (bit % 64));
        });
        thin
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.lines)
    }

    #[inline]
    pub fn may_hold(&self, probe: Probe) -> bool {
        let (line, bits) = self.locate(self.grid.split(probe));
        let Line(words) = &self.lines[line];
        bits.fold(1, |all, bit| all & words[bit / 64] >> (bit % 64)) == 1
    }

    #[inline]
    pub fn prefetch(&self, probe: Probe) {
        prefetch(&self.lines[self.locate(self.grid.split(probe)).0]);
    }

    #[inline]
    fn locate(&self, (cell, rest): (u32, u16)) -> (usize, impl Iterator<Item = usize> + use<>) {
        let stir = |hash: u64| (hash ^ hash >> 32).wrapping_mul(MIX);
        let first = stir((u64::from(cell) << 16 | u64::from(rest)).wrapping_mul(MIX));
        let (line, bits) = (((first >> 32) * self.lines.len() as u64) >> 32, stir(first));
        (line as usize, (1..=self.marks).map(move |at| (bits >> (64 - 9 * at)) as usize % 512))
    }
}

//! What the field needs from a processor's vectors.

use std::ops::IndexMut;

/// The most lanes of any [`Vector`]. In an array this long, a narrower one uses the first items.
pub const LANES_MAX: usize = 8;

/// A 64-bit word in each of several lanes.
///
/// Every method runs instructions that the processor may lack. So this trait is private to
/// [`super`], which names a type of vector only after asking [`Self::is_available`].
pub trait Vector: Copy + Send + Sync + 'static {
    const LANES: usize;
    /// Idle lanes cost as much as busy ones, so for fewer signatures the library is faster.
    const SIGNATURES_MIN: usize;
    /// With fewer proofs than this, a check's fixed cost exceeds that of recovering their keys.
    const PROOFS_MIN: usize;
    /// From this many proofs, of different keys, affine buckets are cheaper.
    const AFFINE_PROOFS_MIN: usize;
    const LIMB_BITS: usize;
    /// A multiple of the field's order, in which each limb exceeds that of any carried element.
    const ORDER_MULTIPLE: &[u64];

    /// An element of the field in each lane, least limb first.
    type Limbs: Copy + Send + Sync + AsRef<[Self]> + IndexMut<usize, Output = Self>;

    fn is_available() -> bool;
    /// Runs `work`, which must be inlined, in a function of its own that may use the instructions.
    fn enabled<T>(work: impl FnOnce() -> T) -> T;

    fn load(words: [u64; LANES_MAX]) -> Self;
    fn words(self) -> [u64; LANES_MAX];
    fn zeros() -> Self::Limbs;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    /// Both shifts give zero from 64 bits up.
    fn shift_left(self, bits: usize) -> Self;
    fn shift_right(self, bits: usize) -> Self;
    /// Takes `other` in the lanes whose bit is set.
    fn blend(self, lanes: u8, other: Self) -> Self;

    /// Swaps the rows and columns of the first [`Self::LANES`] vectors.
    fn transpose(rows: [Self; LANES_MAX]) -> [Self; LANES_MAX];

    /// Takes a sum of up to 256 carried elements or their negations.
    fn carry(sum: Self::Limbs) -> Self::Limbs;
    /// These take and give carried elements.
    fn mul(one: &Self::Limbs, other: &Self::Limbs) -> Self::Limbs;
    fn square(limbs: &Self::Limbs) -> Self::Limbs;

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self::load([word; LANES_MAX])
    }

    /// One lane's word, read in place.
    #[inline(always)]
    fn word(&self, lane: usize) -> u64 {
        const { assert!(size_of::<Self>() == 8 * Self::LANES) };
        assert!(lane < Self::LANES);
        // SAFETY: a vector is its lanes' words, in order.
        unsafe { std::ptr::from_ref(self).cast::<u64>().add(lane).read() }
    }

    /// Moves each limb's excess into the next, and leaves it in the last.
    #[inline(always)]
    fn ripple<const COUNT: usize>(mut limbs: [Self; COUNT]) -> [Self; COUNT] {
        for limb in 0..COUNT - 1 {
            limbs[limb + 1] = limbs[limb + 1].add(limbs[limb].shift_right(Self::LIMB_BITS));
            limbs[limb] = limbs[limb].low_bits(Self::LIMB_BITS);
        }
        limbs
    }

    #[inline(always)]
    fn low_bits(self, bits: usize) -> Self {
        self.and(Self::splat((1 << bits) - 1))
    }
}

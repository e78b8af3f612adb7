//! Finds a key's place in a block's write set, by its hash.
//!
//! Another core made it, so each line costs a wait. A slot holds a place beside some more bits of its hash: one line
//! then says where a key almost surely is, and a search can be fetched ahead in steps.

use forewarn_types::prefetch;

const EMPTY: u32 = u32::MAX;

pub(crate) struct Places {
    /// Over half are empty. A key has the first that was free, from where its hash points.
    slots: Box<[u32]>,
    /// The bits of a slot that hold the place. No place has them all set.
    mask: u32,
}

impl Places {
    pub fn new(hashes: &[u64]) -> Self {
        let mask =
            u32::try_from((hashes.len() + 1).next_power_of_two() - 1).expect("a block is smaller");
        let mut places = Self { slots: vec![EMPTY; 2 * hashes.len() + 1].into(), mask };
        for (place, &hash) in (0..).zip(hashes) {
            let free = places.visits(hash).find(|at| places.slots[*at] == EMPTY);
            places.slots[free.expect("they have no end")] = hash as u32 & !mask | place;
        }
        places
    }

    #[inline]
    fn first(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.slots.len() as u128) >> 64) as usize
    }

    #[inline]
    fn visits(&self, hash: u64) -> impl Iterator<Item = usize> {
        let next = |at: &usize| Some(if at + 1 < self.slots.len() { at + 1 } else { 0 });
        std::iter::successors(Some(self.first(hash)), next)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.slots[self.first(hash)]);
    }

    /// The place of each key with this hash, and rarely another.
    #[inline]
    pub fn of(&self, hash: u64) -> impl Iterator<Item = usize> {
        let slots = self.visits(hash).map(|at| self.slots[at]).take_while(|slot| *slot != EMPTY);
        slots
            .map(move |slot| slot ^ hash as u32 & !self.mask)
            .filter(|it| *it <= self.mask)
            .map(|it| it as usize)
    }
}

#[test]
fn every_place_is_found_whatever_the_hashes_share() {
    let mixes: [fn(u64) -> u64; 4] =
        [|_| 0, |_| u64::MAX, |it| !it, |it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15)];
    for (count, mix) in
        (0..70).chain([255, 256, 1000]).flat_map(|count| mixes.map(|mix| (count, mix)))
    {
        let hashes = Vec::from_iter((0..count).map(mix));
        let places = Places::new(&hashes);
        assert!((0..).zip(&hashes).all(|(place, hash)| places.of(*hash).any(|it| it == place)));
        assert!((0..count + 9).flat_map(|it| places.of(mix(it))).all(|it| it < hashes.len()));
    }
}

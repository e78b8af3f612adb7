//! A block, with the indexes that checks of it and of the next few blocks share.

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock, OnceLock};

use foldhash::fast::RandomState;
use forewarn_block::{Block, Lattice, Trail};
use forewarn_types::Key;

use crate::Difference;
use crate::places::Places;
use crate::stamps::{Stamp, Stamps};

/// One for all blocks, so that a search of several hashes its key once. Clients choose keys, so it is
/// seeded at random. No result depends on it.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// Hashing these for the lattice takes under a millisecond.
const PART_WRITES: usize = 2048;

#[derive(Clone, Copy)]
pub(crate) struct Hashed<'a>(&'a Key, pub u64);

impl<'a> Hashed<'a> {
    #[inline(always)]
    pub fn new(key: &'a Key) -> Self {
        Self(key, HASHER.hash_one(key))
    }
}

/// Of a block that has shares.
pub fn unfold_trail(block: &Block) -> Result<Trail, Difference> {
    Trail::unfold(block).map_err(|error| Difference::of(block, format!("its trail is {error}")))
}

/// The trail is unfolded by the first check that needs it, so a node with no share does not pay for that.
pub struct Claims {
    block: Arc<Block>,
    pub(crate) places: Places,
    trail: OnceLock<Result<Trail, Difference>>,
    changes: Vec<OnceLock<Box<Lattice>>>,
    /// Its own in its window, and for each write, that of the last before it. See [`Stamps`].
    pub(crate) stamp: Stamp,
    pub(crate) earlier: Vec<Stamp>,
}

impl Claims {
    pub(crate) fn new(block: Arc<Block>) -> Self {
        Self::hashed(block).0
    }

    pub(crate) fn stamped(block: Arc<Block>, stamps: &Stamps, stamp: Stamp) -> Self {
        let (claims, hashes) = Self::hashed(block);
        Self { stamp, earlier: stamps.put(&hashes, stamp), ..claims }
    }

    fn hashed(block: Arc<Block>) -> (Self, Vec<u64>) {
        let hashes = Vec::from_iter(block.writes.iter().map(|write| Hashed::new(&write.key).1));
        let changes = vec![OnceLock::new(); block.writes.len().div_ceil(PART_WRITES)];
        let (places, (trail, stamp, earlier)) = (Places::new(&hashes), Default::default());
        (Self { block, places, trail, changes, stamp, earlier }, hashes)
    }

    pub fn block(&self) -> &Arc<Block> {
        &self.block
    }

    pub fn trail(&self) -> Result<&Trail, Difference> {
        self.trail.get_or_init(|| unfold_trail(&self.block)).as_ref().map_err(Difference::clone)
    }

    /// Builds what the check of any transaction needs.
    pub fn index(&self) {
        let _ = self.trail();
    }

    /// How many parts its write set has, for [`Self::change`].
    pub fn parts(&self) -> usize {
        self.changes.len()
    }

    /// What one part adds to the lattice. Several threads can each compute one.
    pub fn change(&self, part: usize) -> &Lattice {
        self.changes[part].get_or_init(|| {
            let mut change = Box::<Lattice>::default();
            change
                .apply(self.block.writes.chunks(PART_WRITES).nth(part).expect("it has that part"));
            change
        })
    }

    /// The key's index in the write set.
    #[inline]
    pub(crate) fn place(&self, Hashed(key, hash): Hashed) -> Option<usize> {
        self.places.of(hash).find(|place| self.block.writes[*place].key == *key)
    }
}

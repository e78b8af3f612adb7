//! A block, with the indexes that checks of it and of the next few blocks share.

use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock, OnceLock};

use foldhash::fast::RandomState;
use forewarn_block::{Block, Trail};
use forewarn_types::Key;
use hashbrown::HashTable;

use crate::Difference;

/// One for all blocks, so that a search of several hashes its key once. Clients choose keys, so it is
/// seeded at random. No result depends on it.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Clone, Copy)]
pub(crate) struct Hashed<'a>(&'a Key, u64);

impl<'a> Hashed<'a> {
    #[inline]
    pub fn new(key: &'a Key) -> Self {
        Self(key, HASHER.hash_one(key))
    }
}

/// Of a block that has shares.
pub fn unfold_trail(block: &Block) -> Result<Trail, Difference> {
    Trail::unfold(block).map_err(|error| Difference::of(block, format!("its trail is {error}")))
}

/// Each index is built by the first check that needs it, so a node with no share pays for neither.
pub struct Claims {
    block: Arc<Block>,
    places: OnceLock<HashTable<u32>>,
    trail: OnceLock<Result<Trail, Difference>>,
}

impl Claims {
    pub fn new(block: Arc<Block>) -> Arc<Self> {
        Arc::new(Self { block, places: OnceLock::new(), trail: OnceLock::new() })
    }

    pub fn block(&self) -> &Arc<Block> {
        &self.block
    }

    pub fn trail(&self) -> Result<&Trail, Difference> {
        self.trail.get_or_init(|| unfold_trail(&self.block)).as_ref().map_err(Difference::clone)
    }

    /// The key's index in the write set.
    #[inline]
    pub(crate) fn place(&self, Hashed(key, hash): Hashed) -> Option<usize> {
        let writes = &self.block.writes;
        let places = self.places.get_or_init(|| {
            let hash = |place: &u32| Hashed::new(&writes[*place as usize].key).1;
            let mut places = HashTable::with_capacity(writes.len());
            (0..writes.len() as u32).for_each(|it| _ = places.insert_unique(hash(&it), it, hash));
            places
        });
        places.find(hash, |place| writes[*place as usize].key == *key).map(|it| *it as usize)
    }
}

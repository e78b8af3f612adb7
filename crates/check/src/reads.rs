//! What a transaction's hint read and hashed on this node, kept for its check.

use forewarn_evm::Preimages;
use forewarn_types::{Key, Value, prefetch};

use crate::Lineage;

/// More values than this are sorted, and searched by halves.
const SCANNED_MAX: usize = 48;

/// Values from this node's own state.
#[derive(Debug)]
pub struct Reads {
    pub(crate) since: u64,
    values: Vec<(Key, Value)>,
    pub(crate) preimages: Preimages,
}

impl Reads {
    /// Each was its key's committed value at block `since`, or at a later one before the transaction's.
    pub fn new(since: u64, mut values: Vec<(Key, Value)>, preimages: Preimages) -> Self {
        if values.len() > SCANNED_MAX {
            values.sort_unstable_by_key(|(key, _)| *key);
        }
        Self { since, values, preimages }
    }

    /// Whether the blocks since they were read are all at hand.
    pub fn serve(&self, lineage: &Lineage) -> bool {
        self.since >= lineage.floor()
    }

    pub fn bytes(&self) -> usize {
        self.values.capacity() * size_of::<(Key, Value)>() + self.preimages.bytes()
    }

    /// All of them, unless they are very many.
    pub(crate) fn first(&self) -> &[(Key, Value)] {
        &self.values[..self.values.len().min(SCANNED_MAX)]
    }

    pub(crate) fn prefetch(&self) {
        prefetch(self.first());
        self.preimages.prefetch();
    }

    #[inline]
    pub(crate) fn get(&self, key: &Key) -> Option<&Value> {
        let place = match self.values.len() {
            ..=SCANNED_MAX => self.values.iter().position(|(read, _)| read == key),
            _ => self.values.binary_search_by(|(read, _)| read.cmp(key)).ok(),
        };
        Some(&self.values[place?].1)
    }
}

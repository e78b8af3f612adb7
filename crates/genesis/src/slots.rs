//! The slots that one mention of an account gives. A token's may not fit in memory.

use std::path::Path;
use std::sync::Arc;

use alloy_primitives::{B256, U256, keccak256};
use alloy_trie::{HashBuilder, Nibbles};

use crate::Error;
use crate::bins::Bins;

#[derive(Clone, Debug)]
pub(crate) enum Slots {
    InMemory(Vec<(B256, U256)>),
    /// Each record is the slot's hash, the slot and its value.
    OnDisk {
        bins: Arc<Bins<3>>,
        has_values: bool,
    },
}

impl Default for Slots {
    fn default() -> Self {
        Self::InMemory(Vec::new())
    }
}

/// Those on disk equal no others.
impl PartialEq for Slots {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::InMemory(own), Self::InMemory(other)) => own == other,
            (Self::OnDisk { bins, .. }, Self::OnDisk { bins: other, .. }) => {
                Arc::ptr_eq(bins, other)
            }
            _ => false,
        }
    }
}

impl Eq for Slots {}

impl Slots {
    pub fn on_disk(dir: &Path) -> Result<Self, Error> {
        Ok(Self::OnDisk { bins: Arc::new(Bins::new(dir)?), has_values: false })
    }

    pub fn push(&mut self, slot: B256, word: U256) -> Result<(), Error> {
        match self {
            Self::InMemory(slots) => slots.push((slot, word)),
            Self::OnDisk { bins, has_values } => {
                *has_values |= !word.is_zero();
                bins.add(&[keccak256(slot).0, slot.0, word.to_be_bytes()])?;
            }
        }
        Ok(())
    }

    /// Whether any is not zero.
    pub fn has_values(&self) -> bool {
        match self {
            Self::InMemory(slots) => slots.iter().any(|(_, word)| !word.is_zero()),
            Self::OnDisk { has_values, .. } => *has_values,
        }
    }

    pub fn try_for_each(
        &self,
        mut visit: impl FnMut(B256, U256) -> Result<(), Error>,
    ) -> Result<(), Error> {
        match self {
            Self::InMemory(slots) => slots.iter().try_for_each(|(slot, word)| visit(*slot, *word)),
            Self::OnDisk { bins, .. } => bins.for_each_hash(|mentions| {
                let mut mentions = mentions.iter();
                mentions
                    .try_for_each(|[_, slot, word]| visit(slot.into(), U256::from_be_bytes(*word)))
            }),
        }
    }

    /// As Ethereum's trie gives it. Two values for one slot are refused later, so here the greater counts.
    pub fn root(&self) -> Result<B256, Error> {
        let mut trie = HashBuilder::default();
        let mut add = |hash: B256, word: U256| {
            if !word.is_zero() {
                trie.add_leaf(Nibbles::unpack(hash), &alloy_rlp::encode_fixed_size(&word));
            }
        };
        match self {
            Self::InMemory(slots) => {
                let mut slots = Vec::from_iter(slots.iter().map(|it| (keccak256(it.0), it.1)));
                slots.sort_unstable();
                for mentions in slots.chunk_by(|a, b| a.0 == b.0) {
                    let (hash, word) = mentions[mentions.len() - 1];
                    add(hash, word);
                }
            }
            Self::OnDisk { bins, .. } => bins.for_each_hash(|mentions| {
                let [hash, _, word] = mentions[mentions.len() - 1];
                add(hash.into(), U256::from_be_bytes(word));
                Ok(())
            })?,
        }
        Ok(trie.root())
    }
}

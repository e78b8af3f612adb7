//! The witnesses that come with one transaction.

use std::sync::Arc;

use crate::Witness;
use crate::wire::{DecodeError, Reader, Wire};

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Witnesses(Option<Arc<Vec<Witness>>>);

impl Witnesses {
    /// A transaction may bring this many. More are left out.
    pub const COUNT_MAX: usize = 4096;
    pub const NONE: &Self = &Self(None);

    /// Leaves out a witness that says nothing new.
    pub fn push(&mut self, witness: Witness) {
        if self.len() < Self::COUNT_MAX && !self.as_slice().contains(&witness) {
            Arc::make_mut(self.0.get_or_insert_default()).push(witness);
        }
    }

    pub fn len(&self) -> usize {
        self.as_slice().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About the size of their encoding.
    pub fn bytes(&self) -> usize {
        self.as_slice().iter().map(|witness| 6 + witness.entries.len()).sum()
    }

    pub fn as_slice(&self) -> &[Witness] {
        self.0.as_deref().map_or(&[], |all| all)
    }
}

impl Wire for Witnesses {
    fn encode(&self, out: &mut Vec<u8>) {
        crate::wire::put_varint(out, self.len() as u64);
        self.as_slice().iter().for_each(|witness| witness.encode(out));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let all = reader.list(Self::COUNT_MAX)?;
        Ok(Self((!all.is_empty()).then(|| all.into())))
    }
}

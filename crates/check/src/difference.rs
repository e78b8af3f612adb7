//! How a block differs from what this node computes.

use forewarn_block::Block;
use forewarn_evm::differences::{name_key, name_value};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Key, Value, Write};

/// A way in which a block is not what it should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {block} differs: {what}")]
pub struct Difference {
    pub block: u64,
    pub what: String,
}

impl Difference {
    pub fn of(block: &Block, what: impl Into<String>) -> Self {
        Self { block: block.number(), what: what.into() }
    }

    pub fn of_transaction(block: &Block, index: usize, what: impl std::fmt::Display) -> Self {
        Self::of(block, format!("transaction {index}, {}: {what}", block.transactions[index].hash))
    }
}

impl Wire for Difference {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.block);
        self.what.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { block: reader.varint()?, what: reader.read()? })
    }
}

/// A difference, with what a second checker needs to find it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub difference: Difference,
    /// A key whose old value in the block is not what this node held.
    pub doubted: Option<Key>,
}

impl From<Difference> for Finding {
    fn from(difference: Difference) -> Self {
        Self { difference, doubted: None }
    }
}

/// `held` is this node's value of the key just before `block`.
pub fn check_old(block: &Block, write: &Write, held: &Value) -> Result<(), Difference> {
    if write.old == *held {
        return Ok(());
    }
    let (key, claimed, held) = (name_key(&write.key), name_value(&write.old), name_value(held));
    let what = format!("{key}: the block takes it to hold {claimed}, but it held {held}");
    Err(Difference::of(block, what))
}

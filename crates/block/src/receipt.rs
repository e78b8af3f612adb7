//! All that a receipt shows, apart from its block.
//!
//! ```text
//! 32 the block's hash; varints: its number, timestamp, timestamp_ms and base fee
//! varints: the transaction's index, and the gas and the logs before it
//! 32 its hash, and the transaction as in `contents`
//! ```

use std::borrow::Cow;

use alloy_primitives::B256;
use forewarn_types::wire::{DecodeError, Reader, put_varint};

use crate::{Block, Included, Preceding, contents};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt<'a> {
    pub block_hash: B256,
    pub number: u64,
    pub timestamp: u64,
    pub timestamp_ms: u64,
    pub base_fee: u64,
    pub index: usize,
    pub preceding: Preceding,
    pub included: Cow<'a, Included>,
}

impl Block {
    #[inline]
    pub fn receipt(&self, index: usize) -> Receipt<'_> {
        let Self { hash, timestamp_ms, header, .. } = self.sound_head();
        Receipt {
            block_hash: *hash,
            number: header.number,
            timestamp: header.timestamp,
            timestamp_ms: *timestamp_ms,
            base_fee: header.base_fee_per_gas.unwrap_or(0),
            index,
            preceding: self.preceding(index),
            included: Cow::Borrowed(self.sound_transaction(index)),
        }
    }
}

impl Receipt<'_> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Self { number, timestamp, timestamp_ms, base_fee, index, preceding, .. } = *self;
        out.extend_from_slice(self.block_hash.as_slice());
        let own = [index as u64, preceding.gas_used, preceding.logs as u64];
        [number, timestamp, timestamp_ms, base_fee]
            .into_iter()
            .chain(own)
            .for_each(|it| put_varint(out, it));
        out.extend_from_slice(self.included.hash.as_slice());
        contents::put_alone(out, &self.included);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let receipt = Self {
            block_hash: reader.array()?.into(),
            number: reader.varint()?,
            timestamp: reader.varint()?,
            timestamp_ms: reader.varint()?,
            base_fee: reader.varint()?,
            index: reader.varint()? as usize,
            preceding: Preceding { gas_used: reader.varint()?, logs: reader.varint()? as usize },
            included: Cow::Owned(contents::read_alone(reader.array()?.into(), &mut reader)?),
        };
        reader.finish().map(|()| receipt)
    }
}

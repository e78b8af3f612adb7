//! What the leader tells a transaction's checker before the transaction joins a block.

use bytes::Bytes;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};
use forewarn_types::{Key, Value};

use crate::HINT_KEYS_MAX;

/// The slow transactions that a node runs at once.
pub fn rehearsals_max(workers: usize) -> usize {
    workers.div_ceil(2).clamp(2, 4)
}

/// Asks the checker of a slow transaction to rehearse it. With no transaction, it only names keys to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cue {
    pub id: u64,
    pub raw: Bytes,
    /// The leader's guesses at its block's time, and at up to [`HINT_KEYS_MAX`] of its values.
    pub timestamp: u64,
    pub values: Vec<(Key, Value)>,
}

impl Wire for Cue {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.id, self.timestamp].into_iter().for_each(|field| put_varint(out, field));
        put_bytes(out, &self.raw);
        put_varint(out, self.values.len() as u64);
        for (key, value) in &self.values {
            key.encode(out);
            value.encode(out);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (id, timestamp, raw) = (reader.varint()?, reader.varint()?, reader.shared_bytes()?);
        let count = Some(reader.count()?).filter(|count| *count <= HINT_KEYS_MAX);
        let values = (0..count.ok_or(DecodeError("a cue has too many values"))?)
            .map(|_| Ok((reader.read()?, reader.read()?)));
        Ok(Self { id, raw, timestamp, values: values.collect::<Result<_, _>>()? })
    }
}

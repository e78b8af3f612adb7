//! A part: consecutive entries of the log, after a table by which any block is one ranged read.
//!
//! ```text
//! part   "FWPART\0" and the version (1) | count u32 | a row for each entry | the entries, as in the log
//! row    length u32 | 1 for a block of the chain, or 0 | the first 16 bytes of the entry's digest
//! ```
//!
//! The seal has the table's length and digest, so a range is checked as surely as the whole.

use std::ops::Range;

use bytes::Bytes;
use forewarn_types::Entry;
use forewarn_types::wire::{DecodeError, Reader, Wire};

use crate::archive::digest;
use crate::seal::{Object, Part};

const MAGIC: &[u8; 8] = b"FWPART\0\x01";
const ROW_BYTES: usize = 21;
/// An object ends with the entry that brings it to this. Each is one request, and is held in memory.
pub const OBJECT_BYTES: usize = 16 << 20;
/// So that a table is a short read, however small the blocks are.
const ENTRIES_MAX: usize = 2048;

#[derive(Default)]
pub struct Writer {
    rows: Vec<u8>,
    entries: Vec<u8>,
}

impl Writer {
    pub fn push(&mut self, entry: &Entry, is_in_chain: bool) {
        let start = self.entries.len();
        entry.encode(&mut self.entries);
        let encoded = &self.entries[start..];
        self.rows.extend((encoded.len() as u32).to_le_bytes());
        self.rows.push(is_in_chain.into());
        self.rows.extend(&digest(encoded)[..16]);
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= OBJECT_BYTES || self.rows.len() == ENTRIES_MAX * ROW_BYTES
    }

    pub fn finish(self, last_block: u64) -> (Part, Bytes) {
        let count = (self.rows.len() / ROW_BYTES) as u32;
        let bytes = [MAGIC, &count.to_le_bytes()[..], &self.rows, &self.entries].concat();
        let table = Object::of(&bytes[..bytes.len() - self.entries.len()]);
        (Part { object: Object::of(&bytes), table, last_block }, bytes.into())
    }
}

/// Where an entry is in its part.
pub struct Row {
    pub range: Range<u64>,
    pub digest: [u8; 16],
}

/// The start of a whole part.
pub fn table_of(part: &[u8]) -> Option<&[u8]> {
    let count = part.get(MAGIC.len()..)?.first_chunk()?;
    part.get(..MAGIC.len() + count.len() + u32::from_le_bytes(*count) as usize * ROW_BYTES)
}

/// The rows of a table's blocks, in order.
pub fn blocks(table: &[u8]) -> Result<Vec<Row>, DecodeError> {
    Ok(rows(table)?
        .into_iter()
        .filter_map(|(row, is_in_chain)| is_in_chain.then_some(row))
        .collect())
}

/// Every row, and whether it is that of a block of the chain.
pub fn rows(table: &[u8]) -> Result<Vec<(Row, bool)>, DecodeError> {
    let mut reader = Reader::new(table);
    if reader.array()? != *MAGIC {
        return Err(DecodeError::TOO_NEW);
    }
    let (mut rows, mut end) = (Vec::new(), table.len() as u64);
    for _ in 0..u32::from_le_bytes(reader.array()?) {
        let start = end;
        end += u64::from(u32::from_le_bytes(reader.array()?));
        let (is_in_chain, digest) = (reader.flag()?, reader.array()?);
        rows.push((Row { range: start..end, digest }, is_in_chain));
    }
    reader.finish().map(|()| rows)
}

//! What the run mechanism needs to know about a table.

use std::ops::{Range, RangeInclusive};

use forewarn_types::wire::DecodeError;

use crate::Result;
use crate::filter::Probe;
use crate::page::PageWriter;

/// By [`Table::NUMBER`]: a table's name, which is also its files' extension.
pub const NAMES: [&str; 2] = ["entries", "postings"];

pub type Prefixes = RangeInclusive<u32>;
pub const ALL_PREFIXES: Prefixes = 0..=u32::MAX;

pub fn prefix(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// Range `number` of the `2^bits` equal ranges of prefixes.
pub fn prefix_range(number: u64, bits: u32) -> Prefixes {
    let shift = 32 - bits;
    (number << shift) as u32..=(((number + 1) << shift) - 1) as u32
}

/// A sorted set of records, each a key and the bytes of a value. An instance packs one part's
/// records into pages.
pub trait Table: Sized {
    const NUMBER: usize;

    /// Sorts by prefix first.
    type Key: Copy + Default + Ord;

    fn prefix(key: &Self::Key) -> u32;

    /// Whether filters cover this key.
    fn is_filtered(key: &Self::Key) -> bool;

    fn probe(key: &Self::Key) -> Probe;

    /// Decodes the record at `at` in a page's payload, steps past it, and says where its value
    /// is. `key` holds the record before, unless `at` is zero.
    fn decode(
        payload: &[u8],
        at: &mut usize,
        key: &mut Self::Key,
    ) -> Result<Option<Range<usize>>, DecodeError>;

    /// Pages that include all of a part's records with these prefixes.
    fn span(index: &[u8], data_bytes: u64, prefixes: &Prefixes) -> Range<u64>;

    /// `run_bytes` and `index_bytes` are the whole run's expected size and share of memory.
    fn new(run_bytes: u64, index_bytes: u64) -> Self;

    /// Keys must ascend.
    fn push(&mut self, key: &Self::Key, value: &[u8], pages: &mut PageWriter) -> Result<()>;

    /// Writes what is left, and returns the index.
    fn finish(self, pages: &mut PageWriter) -> Result<Vec<u8>>;
}

//! Entries sort first by a *prefix*: the top 32 bits of a salted hash.

use std::ops::RangeInclusive;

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

//! The size of a period of history. All nodes must cut the same periods, whatever their settings, and
//! must be able to cut any old one again. So every size that was ever in force is kept.

use crate::Outcome;

const CHANGES_MAX: usize = 1024;
/// Smaller ones would take more syncs than their blocks did.
const BYTES_MIN: u64 = 256 << 10;
const BYTES_MAX: u64 = 4 << 30;
const SEGMENTS_PER_PERIOD: u64 = 4;
pub(crate) const UNDATED: u64 = u64::MAX;

/// Each size, after the first block for which it holds. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Periods(#[n(0)] Vec<(u64, u64)>);

impl Periods {
    /// Before any order: 100 s at 20,000 payments a second.
    const FIRST_BYTES: u64 = 1 << 30;

    /// The size that goes with a setting of `upkeep.segment`.
    pub fn bytes_for(segment_bytes: u64) -> u64 {
        segment_bytes.saturating_mul(SEGMENTS_PER_PERIOD).clamp(BYTES_MIN, BYTES_MAX)
    }

    /// A period ends with `block` if that brings its blocks' encodings to this many bytes.
    pub fn bytes_at(&self, block: u64) -> u64 {
        let past = &self.0[..self.0.partition_point(|&(from, _)| from <= block)];
        past.last().map_or(Self::FIRST_BYTES, |&(_, bytes)| bytes)
    }

    /// Whether an order for this size would be taken, and change anything.
    pub fn would_take(&self, bytes: u64) -> bool {
        self.bytes_at(u64::MAX) != bytes && self.0.len() < CHANGES_MAX
    }

    pub(crate) fn set(&mut self, bytes: u64) -> Outcome {
        let least = if cfg!(feature = "testing") { 4 << 10 } else { BYTES_MIN };
        if !(least..=BYTES_MAX).contains(&bytes) {
            return Err(format!("a period must have from {BYTES_MIN} to {BYTES_MAX} bytes"));
        } else if self.would_take(bytes) {
            self.0.push((UNDATED, bytes));
        } else if self.bytes_at(u64::MAX) != bytes {
            return Err(format!("the size of periods has been changed {CHANGES_MAX} times"));
        }
        Ok(())
    }

    pub(crate) fn date(&mut self, next_block: u64) {
        self.0.iter_mut().for_each(|(from, _)| *from = next_block.min(*from));
    }
}

#[test]
fn a_size_holds_from_the_next_block_and_changes_no_earlier_period() {
    let mut periods = Periods::default();
    assert!(!periods.would_take(Periods::bytes_for(256 << 20)));
    for (next_block, bytes) in [(5, 1 << 20), (7, 1 << 20), (9, 2 << 20), (9, 3 << 20)] {
        periods.set(bytes).unwrap();
        periods.date(next_block);
    }
    assert_eq!([4, 5, 8, 9].map(|block| periods.bytes_at(block) >> 20), [1024, 1, 1, 3]);
    assert!(periods.set(1).is_err());
}

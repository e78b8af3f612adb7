//! A part's index in memory: which pages may hold a prefix.
//!
//! The file has a *fence* for every block, which is a thousandth of its size. Where memory has no room
//! for that, only some are kept, and a look-up reads several pages. That is still one read.

use std::ops::Range;

use forewarn_types::prefetch;

use crate::page::BLOCK_BYTES;
use crate::prefix::Prefixes;

pub enum Fences {
    /// For each block, the first prefix on its page. And the first and last of those.
    Dense(Box<[u32]>, Prefixes),
    /// Some of the pages, and the number of blocks.
    Sparse(Box<[Mark]>, u32),
}

/// The start of a page.
pub struct Mark {
    prefix: u32,
    block: u32,
}

impl Fences {
    /// From the stored `index`, keeping fences at least `stride` blocks apart.
    pub fn new(index: &[u8], stride: usize) -> Self {
        let fences = index.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        if stride * size_of::<u32>() <= size_of::<Mark>() {
            let covered =
                fences.clone().next().unwrap_or(0)..=fences.clone().next_back().unwrap_or(0);
            return Self::Dense(fences.collect(), covered);
        }
        let (blocks, mut marks, mut due, mut previous) = (fences.len(), Vec::new(), 0, None);
        for (block, prefix) in fences.enumerate() {
            // A page of several blocks has one prefix for them all.
            if previous.replace(prefix) != Some(prefix) && block >= due {
                marks.push(Mark { prefix, block: block as u32 });
                due = block + stride;
            }
        }
        Self::Sparse(marks.into(), blocks as u32)
    }

    /// The least stride at which the fences of `data_bytes` take `memory_bytes` at most.
    pub fn stride(data_bytes: u64, memory_bytes: usize) -> usize {
        (data_bytes as usize / BLOCK_BYTES).div_ceil((memory_bytes / size_of::<Mark>()).max(1))
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Dense(fences, _) => size_of_val(&**fences),
            Self::Sparse(marks, _) => size_of_val(&**marks),
        }
    }

    /// Starts loading what [`Self::span`] will read.
    #[inline]
    pub fn prefetch(&self, prefix: u32) {
        if let Self::Dense(fences, covered) = self {
            prefetch(&fences[fences_near(fences.len(), covered, prefix)]);
        }
    }

    /// Pages that include all of the part's entries with these prefixes.
    pub fn span(&self, prefixes: &Prefixes) -> Range<u64> {
        let (first, last) = (*prefixes.start(), *prefixes.end());
        let (start, end) = match self {
            Self::Dense(fences, covered) => {
                let through = fences_through(fences, covered, first);
                let more = fences[through..].iter().take_while(|fence| **fence <= last).count();
                let mut start = through.saturating_sub(1);
                while start > 0 && fences[start - 1] == fences[start] {
                    start -= 1;
                }
                (start, through + more)
            }
            Self::Sparse(marks, blocks) => {
                let through = |prefix| marks.partition_point(|mark| mark.prefix <= prefix);
                let block = |at: usize| marks.get(at).map_or(*blocks, |mark| mark.block) as usize;
                (block(through(first).saturating_sub(1)), block(through(last)))
            }
        };
        (start * BLOCK_BYTES) as u64..(end * BLOCK_BYTES) as u64
    }
}

/// The fences among which `prefix` most likely falls, if they cover `covered`. Prefixes are
/// uniform, so interpolation lands within a few cache lines, where bisecting a large index would
/// miss the cache ten times.
#[inline]
fn fences_near(count: usize, covered: &Prefixes, prefix: u32) -> Range<usize> {
    const SLACK: usize = 24;
    let part = u64::from(prefix.saturating_sub(*covered.start()));
    let whole = u64::from(covered.end().saturating_sub(*covered.start())) + 1;
    let guess = (part.min(whole) * count as u64 / whole) as usize;
    guess.saturating_sub(SLACK)..(guess + SLACK).min(count)
}

/// How many fences are at most `prefix`.
fn fences_through(fences: &[u32], covered: &Prefixes, prefix: u32) -> usize {
    let through = |fence: &u32| *fence <= prefix;
    let Range { mut start, mut end } = fences_near(fences.len(), covered, prefix);
    while start > 0 && !through(&fences[start]) {
        (start, end) = (start.saturating_sub(2 * (end - start)), start);
    }
    while end < fences.len() && through(&fences[end - 1]) {
        (start, end) = (end, fences.len().min(end + 2 * (end - start)));
    }
    start + fences[start..end].partition_point(through)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn fences_are_found_however_uneven_they_are(
            fences in prop::collection::vec((any::<u32>(), 0..4u32), 0..600),
            (prefix, shift) in (any::<u32>(), 0..4u32),
        ) {
            let mut fences: Vec<_> = fences.iter().map(|(at, shift)| at >> (9 * shift)).collect();
            fences.sort_unstable();
            for prefix in fences.iter().copied().chain([prefix >> (9 * shift), 0, u32::MAX]) {
                let expected = fences.partition_point(|fence| *fence <= prefix);
                prop_assert_eq!(fences_through(&fences, &(0..=u32::MAX >> shift), prefix), expected);
            }
        }
    }
}

//! Which periods share a summary. That follows from their number alone, so each new one is a
//! merge of old ones and the newest pieces. A node that has dropped old periods leaves those out.

use std::ops::{Range, RangeInclusive};

use forewarn_cluster::archives::binomial_cover;

use crate::posting::VALUE_MAX;

/// Hashes are summarised this many periods at a time. Newer pieces have filters in memory.
const HASH_STEP: u64 = 4;
/// The most summaries of hashes, and so the most reads for an unknown one.
const HASH_SUMMARIES: u64 = 3;
/// Other tags' summaries join this many of the size below.
const TAG_BASE: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Looked for in vain all the time, so their summaries are few, and often rewritten.
    Hashes,
    /// All other fingerprints, which are several times as many. Their summaries are seldom rewritten.
    Tags,
}

impl Family {
    pub const ALL: [Self; 2] = [Self::Hashes, Self::Tags];

    pub fn of(tag: u64) -> Self {
        if crate::Kind::Hash.marks(tag) { Self::Hashes } else { Self::Tags }
    }

    pub fn tags(self) -> RangeInclusive<u64> {
        if self == Self::Hashes { 0..=VALUE_MAX } else { VALUE_MAX + 1..=u64::MAX }
    }

    /// The summaries that so many frozen periods call for, oldest first, on a node that needs none before `first`.
    pub fn cover(self, first: u64, periods: u64) -> Vec<Range<u64>> {
        if self == Self::Hashes {
            let all = binomial_cover(periods, HASH_STEP, HASH_SUMMARIES);
            return all.filter(|it| it.end > first).map(|it| it.start.max(first)..it.end).collect();
        }
        let widest = |start: u64| {
            let lengths = (1..).map(|level| TAG_BASE.pow(level));
            let fits = |&length: &u64| start.is_multiple_of(length) && start + length <= periods;
            Some(start..start + lengths.take_while(fits).last()?)
        };
        std::iter::successors(widest(first.next_multiple_of(TAG_BASE)), |it| widest(it.end))
            .collect()
    }
}

#[test]
fn thirty_days_at_full_load_leave_few_summaries_and_bounded_rewrites() {
    const PERIODS: u64 = 26_000;
    for (family, count_max, loose_max, writes_max) in
        [(Family::Hashes, 3, 3, 26), (Family::Tags, 26, 7, 4)]
    {
        let (mut before, mut written) = (Vec::new(), 0);
        for periods in 0..=PERIODS {
            let cover = family.cover(0, periods);
            assert!(cover.len() <= count_max);
            assert!(periods - cover.last().map_or(0, |it| it.end) <= loose_max);
            let is_nested = |old: &Range<u64>| {
                cover.iter().any(|it| it.start <= old.start && old.end <= it.end)
            };
            assert!(before.iter().all(is_nested));
            let new = cover.iter().filter(|it| !before.contains(*it));
            written += new.map(|it| it.end - it.start).sum::<u64>();
            before = cover;
        }
        assert!(written <= writes_max * PERIODS, "{family:?}: {written}");
    }
}

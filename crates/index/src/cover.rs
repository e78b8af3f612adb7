//! Which periods share a summary. That follows from their number alone, so all nodes make the same
//! summaries, and each new one is a merge of whole old ones and the newest pieces.

use std::ops::Range;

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

    /// The summaries that so many frozen periods call for, oldest first.
    pub fn cover(self, periods: u64) -> Vec<Range<u64>> {
        let mut cover: Vec<Range<u64>> = Vec::new();
        loop {
            let start = cover.last().map_or(0, |it| it.end);
            let left = periods - start;
            let length = match (self, HASH_SUMMARIES.saturating_sub(cover.len() as u64)) {
                // Each count is one sum of binomials C(a, 3) + C(b, 2) + C(c, 1) with a > b > c.
                (Self::Hashes, k @ 1..) if left >= HASH_STEP => {
                    let lengths = (k..).map(|n| HASH_STEP * binomial(n, k));
                    lengths.take_while(|&it| it <= left).last().expect("the first is one step")
                }
                (Self::Tags, _) if left >= TAG_BASE => TAG_BASE.pow(left.ilog(TAG_BASE)),
                _ => return cover,
            };
            cover.push(start..start + length);
        }
    }
}

fn binomial(n: u64, k: u64) -> u64 {
    (1..=k).fold(1, |product, step| product * (n + 1 - step) / step)
}

#[test]
fn thirty_days_at_full_load_leave_few_summaries_and_bounded_rewrites() {
    const PERIODS: u64 = 26_000;
    for (family, count_max, loose_max, writes_max) in
        [(Family::Hashes, 3, 3, 26), (Family::Tags, 26, 7, 4)]
    {
        let (mut before, mut written) = (Vec::new(), 0);
        for periods in 0..=PERIODS {
            let cover = family.cover(periods);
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

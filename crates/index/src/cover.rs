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

/// The summaries of hashes to make next, on the way from the `held` to the `wanted`. A merge's inputs are
/// read until it ends, which may take hours, and newer periods need a summary meanwhile. So a merge has two
/// inputs at most, and the newer periods share whatever places are left.
pub fn next_hashes(wanted: &[Range<u64>], held: &[Range<u64>]) -> Vec<Range<u64>> {
    let (Some(first), Some(last)) = (wanted.first(), wanted.last()) else { return Vec::new() };
    let is_bound = |end: &u64| held.iter().all(|it| !(it.start + 1..it.end).contains(end));
    let mut ends = wanted.iter().map(|it| it.end).filter(is_bound);
    let (mut next, mut start, mut places) = (Vec::new(), first.start, HASH_SUMMARIES as usize);
    while start < last.end {
        let end = ends.next().filter(|_| places > 1).unwrap_or(last.end);
        let inputs = Vec::from_iter(held.iter().filter(|it| it.start < end && start < it.end));
        next.push(if let [_, second, _, ..] = inputs[..] { second.start..end } else { start..end });
        (start, places) = (end, places.saturating_sub(inputs.len().max(1)));
    }
    next
}

/// Each merge takes time in proportion to its size. Thirty days take two hours, and then the expected half hour, for a
/// year. The newest 30 periods have filters, as with a cache of 4 GB.
#[test]
fn an_unknown_hash_takes_three_reads_while_summaries_are_merged() {
    for (periods, merged_per_period, writes_max) in [(26_000, 360, 27), (315_000, 1440, 60)] {
        let (mut held, mut running) = (Vec::<Range<u64>>::new(), Vec::<(Range<u64>, u64)>::new());
        let overlap = |a: &Range<u64>, b: &Range<u64>| a.start < b.end && b.start < a.end;
        let mut written = 0;
        for now in 0..periods {
            for (made, _) in running.extract_if(.., |it| it.1 <= now) {
                written += made.end - made.start;
                held.retain(|it| !overlap(it, &made));
                held.insert(held.partition_point(|it| it.start < made.start), made);
            }
            for job in next_hashes(&Family::Hashes.cover(0, now), &held) {
                if !held.contains(&job) && !running.iter().any(|it| overlap(&it.0, &job)) {
                    running.push((job.clone(), now + (job.end - job.start) / merged_per_period));
                }
            }
            let filtered = now.saturating_sub(30);
            let read = held.iter().filter(|it| it.start < filtered);
            let loose =
                filtered - read.clone().map(|it| it.end.min(filtered) - it.start).sum::<u64>();
            assert!(read.count() as u64 + loose <= 3, "{held:?} at {now}");
        }
        assert!(written <= writes_max * periods, "{}", written / periods);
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

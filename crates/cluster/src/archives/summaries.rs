//! An archive's summaries, which say which periods have a tag, so that a search need not ask each.
//!
//! A few cover all history. Every [`STEP`] periods get one, which is then merged with those before it. Each
//! is cut by tag into *shards*, and is made a batch of them at a time. A batch counts once a second node has
//! made the same bytes, and has read them back. All follows from the periods, so any shard can be made again.

use std::collections::BTreeMap;
use std::ops::Range;

use forewarn_types::{NodeId, tagged};

use super::{Digest, Reporter};

/// Periods in the smallest summary. Nodes keep the pieces of twice as many.
pub const STEP: u64 = 8;
/// The most summaries once merges have caught up, and so the most that a search asks.
const DEPTH: u64 = 4;
/// While a long merge runs, new ones are begun beside it up to this many in all.
const SUMMARIES_MAX: usize = 12;
/// A shard stands for at most this many pages of pieces, and is about half their size.
const SHARD_PAGES: u64 = 2048;
const TIER_WIDTH: u64 = 8;
const BATCH_SHARDS: u64 = 64;
/// Deleted in one job.
const CLEARED_SHARDS: u64 = 1024;

/// All that a reader must know to find a tag's page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Summary {
    /// The first and the last.
    #[n(0)]
    pub periods: (u64, u64),
    /// The tag of the earlier cluster in whose folder it is, if it is inherited. It is then never deleted.
    #[n(1)]
    pub maker: Option<u64>,
    /// A fingerprint of the last block's hash, which tells histories apart.
    #[n(2)]
    pub link: u64,
    #[n(3)]
    pub transactions: u64,
    /// Of its periods' pieces.
    #[n(4)]
    pub pages: u64,
}

/// A summary, and how many of its first shards are done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Shards {
    #[n(0)]
    pub summary: Summary,
    #[n(1)]
    pub done: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Batch {
    /// As they are with it.
    #[n(0)]
    pub shards: Shards,
    #[cbor(n(1), with = "tagged::bytes")]
    pub digest: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Summaries {
    /// In the order begun. One that is not whole overlaps its inputs.
    #[n(0)]
    pub all: Vec<Shards>,
    /// Those that have been merged, with the shards that are deleted.
    #[n(1)]
    pub merged: Vec<Shards>,
    #[n(2)]
    pub offers: BTreeMap<NodeId, Batch>,
    /// Counts the batches that were made or deleted.
    #[n(3)]
    pub batches: u64,
    /// Where the first begins, unless that is period 0.
    #[n(4)]
    start: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// A summary of these periods' pieces.
    Begin(Range<u64>),
    Make(Summary, Range<u64>),
    Delete(Summary, Range<u64>),
}

impl Summary {
    pub fn range(&self) -> Range<u64> {
        self.periods.0..self.periods.1.saturating_add(1)
    }

    pub fn length(&self) -> u64 {
        self.range().end.saturating_sub(self.periods.0)
    }

    /// A tag's shard is this many of its top bits.
    pub fn bits(&self) -> u32 {
        self.pages.div_ceil(SHARD_PAGES).next_power_of_two().ilog2().min(32)
    }

    pub fn shards(&self) -> u64 {
        1 << self.bits()
    }

    pub fn batch_from(&self, shard: u64) -> Range<u64> {
        shard..self.shards().min(shard + BATCH_SHARDS)
    }

    fn cleared_from(&self, shard: u64) -> Range<u64> {
        shard..self.shards().min(shard + CLEARED_SHARDS)
    }

    /// Of its periods, and those of the `next`.
    pub fn and(self, next: Self) -> Self {
        Self {
            periods: (self.periods.0, next.periods.1),
            maker: None,
            link: next.link,
            transactions: self.transactions.saturating_add(next.transactions),
            pages: self.pages.saturating_add(next.pages),
        }
    }

    fn is_within(&self, periods: &Range<u64>) -> bool {
        periods.start <= self.periods.0 && self.periods.1 < periods.end
    }
}

impl Shards {
    pub fn is_whole(&self) -> bool {
        self.done >= self.summary.shards()
    }
}

impl Summaries {
    /// The periods before `first` that its summary covers too, so that all keep their usual bounds.
    pub fn lead_in(first: u64) -> Range<u64> {
        first - first % STEP..first
    }

    pub(super) fn starting_at(first: u64) -> Self {
        Self { start: Some(Self::lead_in(first).start).filter(|it| *it > 0), ..Self::default() }
    }

    /// They overlap nowhere, and cover the first periods.
    pub fn whole(&self) -> impl Iterator<Item = Summary> {
        self.all.iter().filter(|it| it.is_whole()).map(|it| it.summary)
    }

    pub fn periods(&self) -> u64 {
        self.whole().map(|it| it.range().end).max().or(self.start).unwrap_or(0)
    }

    /// What a summary of `periods` is merged from, oldest first.
    pub fn inputs(&self, periods: &Range<u64>) -> Vec<Summary> {
        let mut inputs = Vec::from_iter(self.whole().filter(|it| it.is_within(periods)));
        inputs.sort_by_key(|it| it.periods);
        inputs
    }

    /// For an archive that holds so many periods. The smallest comes first, so that a merge of days holds up no
    /// other. But with a backlog, merges must keep pace.
    pub fn next(&self, held: u64) -> Option<Work> {
        // One that was given up may be made again under its name, so it is deleted before anything else.
        if let Some(&Shards { summary, done }) =
            self.merged.iter().find(|it| it.summary.periods.1 >= self.periods())
        {
            return Some(Work::Delete(summary, summary.cleared_from(done)));
        }
        let begun = || self.all.iter().copied().filter(|it| !it.is_whole());
        let merges = self.cover(held).into_iter().filter_map(|periods| {
            let inputs = self.inputs(&periods);
            let is_due = inputs.len() > 1
                && !begun().any(|it| inputs.iter().any(|one| one.is_within(&it.summary.range())));
            let summary = inputs.into_iter().reduce(Summary::and).filter(|_| is_due)?;
            Some(Shards { summary, done: 0 })
        });
        let all = self.merged.iter().copied().chain(begun()).chain(merges);
        let smallest = all.min_by_key(|it| it.summary.length());
        let step = self.periods()..self.periods() + STEP;
        let is_old = |it: &Shards| self.merged.contains(it);
        let may_wait = |it: Shards| {
            let has_room = self.all.len() + self.merged.len() < SUMMARIES_MAX;
            has_room && (is_old(&it) || it.done > 0 && it.summary.range() != step)
        };
        if step.end <= held && smallest.is_none_or(may_wait) {
            return Some(Work::Begin(step));
        }
        smallest.map(|it @ Shards { summary, done }| match is_old(&it) {
            true => Work::Delete(summary, summary.cleared_from(done)),
            false => Work::Make(summary, summary.batch_from(done)),
        })
    }

    /// What the summaries should be. With a backlog they are first merged in tiers, which for a year writes
    /// each posting six times and not 24.
    fn cover(&self, held: u64) -> Vec<Range<u64>> {
        let done = self.periods();
        if held - done < TIER_WIDTH * STEP {
            return binomial_cover(done, STEP, DEPTH).collect();
        }
        let mut cover =
            Vec::from_iter(binomial_cover(held, STEP, DEPTH).take_while(|it| it.end <= done));
        let rest = self.inputs(&(cover.last().map_or(0, |it| it.end)..done));
        let is_tier = |it: &&[Summary]| it.iter().all(|one| one.length() == it[0].length());
        let tier = rest.windows(TIER_WIDTH as usize).find(is_tier);
        cover.extend(tier.and_then(|it| Some(it.iter().copied().reduce(Summary::and)?.range())));
        cover
    }

    /// So that it is made anew. If it was whole, so are those after it.
    pub(super) fn give_up(&mut self, lost: Summary) {
        let was_whole = self.whole().any(|it| it == lost);
        self.retire(|it| *it == lost || was_whole && it.periods.1 >= lost.periods.0);
        (self.offers, self.batches) = (BTreeMap::new(), self.batches + 1);
    }

    /// The same for all that reach `period`.
    pub(super) fn give_up_from(&mut self, period: u64) {
        self.retire(|it| it.periods.1 >= period);
        (self.offers, self.batches) = (BTreeMap::new(), self.batches + 1);
    }

    fn retire(&mut self, is_over: impl Fn(&Summary) -> bool) {
        let over = self.all.extract_if(.., |it| is_over(&it.summary));
        self.merged.extend(
            over.filter(|it| it.summary.maker.is_none()).map(|it| Shards { done: 0, ..it }),
        );
    }

    /// For a cluster that is restored from `cluster`, with its periods up to `last`.
    pub(super) fn inherited(&self, cluster: &str, last: u64) -> Self {
        let kept = self.all.iter().filter(|it| it.is_whole() && it.summary.periods.1 <= last);
        let inherit = |it: &Shards| {
            let maker = Some(it.summary.maker.or(u64::from_str_radix(cluster, 16).ok())?);
            Some(Shards { summary: Summary { maker, ..it.summary }, ..*it })
        };
        Self { all: kept.filter_map(inherit).collect(), start: self.start, ..Self::default() }
    }

    /// A report of other work than the next is ignored. That may change during a job, as periods are added.
    pub fn note(&mut self, by: Reporter, batch: Batch, has_written: bool, held: u64) {
        let Shards { summary, done } = batch.shards;
        let is_next = match self.next(held) {
            Some(Work::Delete(of, shards)) if (of, shards.end) == (summary, done) => {
                self.batches += 1;
                self.merged.retain(|it| it.summary != summary);
                return self.merged.extend(Some(batch.shards).filter(|it| !it.is_whole()));
            }
            Some(Work::Begin(of)) => of == summary.range() && done == summary.batch_from(0).end,
            Some(Work::Make(of, shards)) => (of, shards.end) == (summary, done),
            _ => false,
        };
        if !is_next {
            return;
        } else if has_written
            || !self.offers.iter().any(|it| by.may_confirm(*it.0) && *it.1 == batch)
        {
            // What others saw is gone, and this node must not be the one to read its own writes back.
            self.offers.retain(|_, offer| *offer != batch);
            self.offers.insert(by.id, batch);
            return;
        }
        (self.offers, self.batches) = (BTreeMap::new(), self.batches + 1);
        self.all.retain(|it| it.summary != summary);
        if batch.shards.is_whole() {
            self.retire(|it| it.is_within(&summary.range()));
        }
        self.all.push(batch.shards);
    }
}

/// Cuts the first `periods`, less what is short of a `step`, into at most `depth` ranges. As periods come, each
/// new range is a union of old ones, and no scheme with so few rewrites less.
///
/// Each count is one sum of binomials C(a, 3) + C(b, 2) + C(c, 1) with a > b > c, and likewise for any depth.
pub fn binomial_cover(periods: u64, step: u64, depth: u64) -> impl Iterator<Item = Range<u64>> {
    let binomial = |n: u64, k| (1..=k).fold(1, |product, at| product * (n + 1 - at) / at);
    (1..=depth).rev().scan(0, move |start, k| {
        let lengths = (k..).map(|n| step * binomial(n, k));
        let end = *start + lengths.take_while(|&it| it <= periods - *start).last()?;
        Some(std::mem::replace(start, end)..end)
    })
}

/// Does up to `pace` batches for each period of so many `pages`, and says how often each page was written.
#[cfg(test)]
fn run(
    (first, periods): (u64, u64),
    pages: u64,
    pace: u64,
    mut check: impl FnMut(&Summaries, u64),
) -> u64 {
    let (mut summaries, mut written) = (Summaries::default(), 0);
    for held in first..=periods {
        for _ in 0..pace {
            let (summary, shards) = match summaries.next(held) {
                None => break,
                Some(Work::Begin(Range { start, end })) => {
                    let (periods, pages) = ((start, end - 1), STEP * pages);
                    let summary = Summary { periods, pages, ..Summary::default() };
                    (summary, summary.batch_from(0))
                }
                Some(Work::Make(summary, shards) | Work::Delete(summary, shards)) => {
                    (summary, shards)
                }
            };
            let batch = Batch { shards: Shards { summary, done: shards.end }, digest: [0; 32] };
            let before = summaries.batches;
            if summaries.merged.iter().all(|it| it.summary != summary) {
                written += summary.pages / summary.shards() * (shards.end - shards.start);
                summaries.note(1.into(), batch, true, held);
                summaries.note(1.into(), batch, false, held);
                summaries.note(2.into(), Batch { digest: [1; 32], ..batch }, false, held);
                assert_eq!(summaries.batches, before);
            }
            summaries.note(3.into(), batch, false, held);
            assert_eq!(summaries.batches, before + 1);
        }
        check(&summaries, held);
    }
    written / (periods * pages)
}

#[test]
fn a_year_has_four_summaries_and_bounded_rewrites() {
    let rewrites = run((0, 300_000), 100, u64::MAX, |summaries, held| {
        assert!(summaries.all.len() <= DEPTH as usize && held - summaries.periods() < STEP);
    });
    assert!(rewrites <= 25, "{rewrites}");
}

#[test]
fn new_periods_are_summarised_while_a_long_merge_runs() {
    let mut most = 0;
    run((0, 20_000), 25_000, 8, |summaries, held| {
        most = most.max(summaries.whole().count());
        assert!(held - summaries.periods() <= 2 * STEP, "{held}: {summaries:?}");
    });
    assert!((DEPTH as usize + 2..=SUMMARIES_MAX).contains(&most), "{most}");
}

#[test]
fn a_backlog_is_merged_in_tiers() {
    let check = |summaries: &Summaries, _| assert!(summaries.all.len() <= DEPTH as usize);
    assert!(run((300_000, 300_100), 100, u64::MAX, check) <= 7);
}

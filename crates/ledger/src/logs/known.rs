//! What a search for many tags has learnt in an archive, kept for its later steps and pages.
//!
//! There each tag costs requests. So one is looked up only when the search nears the end of its known blocks, and a
//! step that runs out of time loses nothing. Where that costs more than the blocks themselves, all are read.

use std::collections::VecDeque;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::RangeInclusive;

use parking_lot::Mutex;

use super::{ARCHIVED_POSTINGS_MAX, Page, THREADS_MAX};
use crate::helpers::side_by_side;
use crate::{Order, Result};

/// Each takes up to 0.7 MB.
const SEARCHES_KEPT: usize = 16;
/// Of each tag. A page's cursor may be behind what its search had read ahead.
const BLOCKS_KEPT: usize = 32;
/// Each later look-up asks for twice as many.
const FIRST_POSTINGS: usize = 2;
/// With so many postings in a block, judged by so many, reading every block takes fewer requests.
const DENSE_POSTINGS: u64 = 4;
const JUDGED_POSTINGS: u64 = 1024;
/// For how long it then does so, since all the tags must be looked up again afterwards.
const SCANNED_BLOCKS_PER_TAG: u64 = 8;

/// The most recent first.
#[derive(Default)]
pub(crate) struct Searches(Mutex<VecDeque<Search>>);

/// Of one condition. Blocks go by their rank.
pub(super) struct Search {
    order: Order,
    /// Ascending, so that neighbours share the archive's pages.
    tags: Vec<Known>,
    /// Where its last job began.
    began: u64,
    /// The postings and the blocks that it has passed since it last judged their ratio.
    passed: (u64, u64),
    /// All blocks before this are read.
    scans_until: u64,
}

/// A tag's blocks are all known from `from` until before `until`.
#[derive(Default)]
struct Known {
    tag: u64,
    from: u64,
    until: u64,
    blocks: Vec<u64>,
}

impl Searches {
    /// The search that came nearest to `start`, or a new one. `tags` ascend.
    pub(super) fn take(&self, tags: &[u64], order: Order, start: u64) -> Search {
        let mut all = self.0.lock();
        let fits = |it: &Search| {
            it.order == order && it.began <= start && it.tags.iter().map(|it| &it.tag).eq(tags)
        };
        let nearest = (0..all.len()).filter(|&at| fits(&all[at])).max_by_key(|&at| all[at].began);
        let new = || {
            let tags = tags.iter().map(|&tag| Known { tag, ..Known::default() }).collect();
            Search { order, tags, began: 0, passed: (0, 0), scans_until: 0 }
        };
        Search { began: start, ..nearest.and_then(|at| all.remove(at)).unwrap_or_else(new) }
    }

    pub(super) fn keep(&self, search: Search) {
        let mut all = self.0.lock();
        all.push_front(search);
        all.truncate(SEARCHES_KEPT);
    }
}

impl Known {
    fn has(&self, block: u64) -> bool {
        (self.from..self.until).contains(&block)
    }

    fn ahead(&self, start: u64) -> &[u64] {
        &self.blocks[self.blocks.partition_point(|it| *it < start)..]
    }

    fn wanted(&self) -> usize {
        (2 * self.blocks.len()).clamp(FIRST_POSTINGS, ARCHIVED_POSTINGS_MAX)
    }

    fn extend(&mut self, range: &RangeInclusive<u64>, find: &impl Find) -> Result<()> {
        let (wanted, (start, end)) = (self.wanted(), range.clone().into_inner());
        if !(self.from..=self.until).contains(&start) {
            *self = Self { tag: self.tag, from: start, until: start, blocks: Vec::new() };
        }
        let found = find(self.tag, self.until..=end, wanted)?;
        self.until = found.get(wanted - 1).unwrap_or(&end) + 1;
        self.blocks.extend(found);
        let surplus = self.blocks.len().saturating_sub(BLOCKS_KEPT);
        self.from = self.blocks.drain(..surplus).next_back().map_or(self.from, |it| it + 1);
        Ok(())
    }
}

/// Gives up to so many of a tag's first blocks in a range.
pub(super) trait Find:
    Fn(u64, RangeInclusive<u64>, usize) -> Result<Vec<u64>> + Sync
{
}

impl<F: Fn(u64, RangeInclusive<u64>, usize) -> Result<Vec<u64>> + Sync> Find for F {}

impl Search {
    /// The first blocks of `range` that may have a tag.
    pub fn page(&mut self, range: RangeInclusive<u64>, find: &impl Find) -> Result<Page> {
        let (start, end) = range.clone().into_inner();
        if start < self.scans_until {
            let through = end.min(self.scans_until - 1).min(start + self.tags.len() as u64);
            return Ok(Page { blocks: (start..=through).collect(), through });
        }
        if !self.tags.iter().all(|it| it.has(start)) {
            // Those that are nearly used up go along, or each would soon cost a step of its own.
            let is_low = |it: &Known| it.until <= end && it.ahead(start).len() < it.wanted() / 2;
            let mut due =
                Vec::from_iter(self.tags.iter_mut().filter(|it| !it.has(start) || is_low(it)));
            due.sort_by_key(|it| it.has(start));
            let extend = |it: &mut Known| it.extend(&range, find).map_or_else(Break, Continue);
            if let Some(error) = side_by_side(due, THREADS_MAX - 1, extend)
                && !self.tags.iter().all(|it| it.has(start))
            {
                return Err(error);
            }
        }
        let through = self.tags.iter().map(|it| it.until - 1).fold(end, u64::min);
        let known = self.tags.iter().flat_map(|it| it.ahead(start));
        let blocks = Vec::from_iter(known.copied().filter(|it| *it <= through));
        let passed = (self.passed.0 + blocks.len() as u64, self.passed.1 + (through + 1 - start));
        self.passed = if passed.0 < JUDGED_POSTINGS { passed } else { (0, 0) };
        if passed.0 >= JUDGED_POSTINGS.max(DENSE_POSTINGS * passed.1) {
            self.scans_until = through + SCANNED_BLOCKS_PER_TAG * self.tags.len() as u64;
        }
        Ok(Page { blocks, through })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::io::ErrorKind::TimedOut;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use rand::prelude::*;

    use super::*;
    use crate::Error;

    const TAGS: u64 = 300;

    /// Reads `blocks` that have so many `postings`, in jobs that each get 100 look-ups and go on a little behind
    /// the last one's end. Returns how many look-ups and blocks that took.
    fn read_all(blocks: u64, postings: usize) -> (usize, usize) {
        let mut random = StdRng::seed_from_u64(blocks);
        let posting = |_| (random.random_range(0..TAGS), random.random_range(0..blocks));
        let index = BTreeSet::from_iter((0..postings).map(posting));
        let (searches, tags) = (Searches::default(), Vec::from_iter(0..TAGS));
        let (mut start, mut found, mut asked) = (0, BTreeSet::new(), 0);
        while start < blocks {
            let asks = AtomicUsize::new(0);
            let find = |tag, range: RangeInclusive<u64>, most| {
                if asks.fetch_add(1, Relaxed) >= 100 {
                    return Err(Error::of_archive(TimedOut.into()));
                }
                let all = index.range((tag, *range.start())..=(tag, *range.end()));
                Ok(all.map(|it| it.1).take(most).collect())
            };
            let (began, mut search) = (start, searches.take(&tags, Order::Ascending, start));
            while start < blocks
                && let Ok(page) = search.page(start..=blocks - 1, &find)
            {
                found.extend(page.blocks);
                start = page.through + 1;
            }
            start -= u64::from(began < start && start < blocks);
            searches.keep(search);
            asked += asks.into_inner().min(100);
            assert!(asked < 10_000, "it is stuck at block {start}");
        }
        assert!(index.iter().all(|it| found.contains(&it.1)));
        (asked, found.len())
    }

    #[test]
    fn quiet_tags_are_looked_up_once_however_short_the_jobs() {
        assert_eq!(read_all(1_000_000, 0), (TAGS as usize, 0));
    }

    #[test]
    fn a_look_up_serves_several_postings_and_no_block_is_read_in_vain() {
        let (asked, read) = read_all(1_000_000, 12_000);
        assert!(asked < 3_000 && read <= 12_000, "{asked} look-ups and {read} blocks");
    }

    #[test]
    fn busy_tags_cost_fewer_look_ups_than_there_are_blocks() {
        let (asked, _) = read_all(5_000, 400_000);
        assert!(asked < 2_500, "{asked} look-ups");
    }
}

//! Finding the blocks that may hold the logs that a filter asks for.
//!
//! A filter is a set of conditions, each met by any of a few tags. A wallet's filter has one rare
//! condition, the wallet, and others that nearly every block meets, such as the token's address. So
//! each step reads one page of every condition's postings and follows the page that reaches
//! furthest. The work grows with the rarest condition's blocks, not with the range.

use std::ops::RangeInclusive;
use std::thread;

use alloy_primitives::{Address, B256};
use forewarn_index::Order;

use crate::tags::Subject;
use crate::{Asset, Direction, Ledger, Result, TRANSFER};

const PAGE_POSTINGS: usize = 512;
/// Each tag costs several disk reads in turn, so many tags are shared among threads.
const THREADS_MAX: usize = 32;
const TAGS_PER_THREAD_MIN: usize = 4;
/// A range this short is cheaper to look through than to look up.
const SHORT_RANGE_BLOCKS: u64 = 4;

/// Block numbers, ascending. Every block with a matching log is among them, but the caller must
/// match the logs itself: the index knows neither most topics' positions nor which log they are in.
pub struct BlocksWithLogs {
    ledger: Ledger,
    conditions: Vec<Vec<u64>>,
    unsearched: RangeInclusive<u64>,
    found: std::vec::IntoIter<u64>,
}

/// All the blocks up to `through` that meet one condition.
struct Page {
    blocks: Vec<u64>,
    through: u64,
}

impl Ledger {
    /// The blocks of `range` with a log of any of `addresses` and, at each position, any
    /// of those `topics`. An empty list allows anything. Iterating may wait for the disk.
    pub fn blocks_with_logs(
        &self,
        range: RangeInclusive<u64>,
        addresses: &[Address],
        topics: &[Vec<B256>],
    ) -> Result<BlocksWithLogs> {
        self.check_committed(*range.end())?;
        let tag = |subject: Subject| self.0.tagger.tag(subject);
        let mut conditions =
            vec![Vec::from_iter(addresses.iter().map(|it| tag(Subject::Address(it))))];
        // A transfer's accounts have tags of their own, which also know the token.
        let events = topics.first().map_or(&[][..], Vec::as_slice);
        let wants_transfers = events.is_empty() || events.contains(&TRANSFER);
        let wants_others = events.is_empty() || events.iter().any(|event| *event != TRANSFER);
        let asset = if let [token] = addresses { Asset::Token(*token) } else { Asset::Any };
        for (position, any) in topics.iter().enumerate() {
            let (direction, mut tags) = (Direction::of_topic(position), Vec::new());
            if let Some(direction) = direction.filter(|_| wants_transfers) {
                tags.extend(any.iter().map(|it| tag(Subject::Transfer(it, direction, asset))));
            }
            if wants_others || direction.is_none() {
                tags.extend(any.iter().map(|it| tag(Subject::Topic(it))));
            }
            conditions.push(tags);
        }
        let short = range.end().saturating_sub(*range.start()) < SHORT_RANGE_BLOCKS;
        conditions.retain(|tags| !tags.is_empty() && !short);
        let found = Vec::new().into_iter();
        Ok(BlocksWithLogs { ledger: self.clone(), conditions, unsearched: range, found })
    }
}

impl BlocksWithLogs {
    fn page(&self, tags: &[u64]) -> Result<Page> {
        let mut shares = tags.chunks(tags.len().div_ceil(THREADS_MAX).max(TAGS_PER_THREAD_MIN));
        let own = shares.next().expect("a condition has tags");
        let mut page = thread::scope(|scope| {
            let leave = crate::Leave::current();
            let start = |tags| {
                thread::Builder::new().spawn_scoped(scope, move || leave.during(|| self.read(tags)))
            };
            let others: Vec<_> = shares.map(|tags| (tags, start(tags))).collect();
            let mut page = self.read(own)?;
            for (tags, thread) in others {
                let other = match thread {
                    Ok(thread) => thread.join().expect("reading postings does not panic")?,
                    Err(_) => self.read(tags)?,
                };
                page.blocks.extend(other.blocks);
                page.through = page.through.min(other.through);
            }
            Result::<_>::Ok(page)
        })?;
        page.blocks.retain(|&block| block <= page.through);
        page.blocks.sort_unstable();
        page.blocks.dedup();
        Ok(page)
    }

    /// Its blocks are in no order, and may go past its end.
    fn read(&self, tags: &[u64]) -> Result<Page> {
        let mut page = Page { blocks: Vec::new(), through: *self.unsearched.end() };
        for &tag in tags {
            let range = *self.unsearched.start()..=page.through;
            let blocks = self.ledger.index().find(tag, range, Order::Ascending, PAGE_POSTINGS)?;
            if let Some(&last) = blocks.get(PAGE_POSTINGS - 1) {
                page.through = last;
            }
            page.blocks.extend(blocks);
        }
        Ok(page)
    }

    fn search(&mut self) -> Result<()> {
        let pages = self.conditions.iter().map(|tags| self.page(tags));
        let mut pages = pages.collect::<Result<Vec<_>>>()?;
        pages.sort_by_key(|page| page.through);
        let Page { mut blocks, through } = pages.pop().expect("there is a condition");
        for page in pages {
            blocks
                .retain(|block| *block > page.through || page.blocks.binary_search(block).is_ok());
        }
        self.found = blocks.into_iter();
        self.unsearched = through + 1..=*self.unsearched.end();
        Ok(())
    }
}

impl Iterator for BlocksWithLogs {
    type Item = Result<u64>;

    fn next(&mut self) -> Option<Result<u64>> {
        if self.conditions.is_empty() {
            return self.unsearched.next().map(Ok);
        }
        while self.found.len() == 0 && !self.unsearched.is_empty() {
            if let Err(error) = self.search() {
                return Some(Err(error));
            }
        }
        self.found.next().map(Ok)
    }
}

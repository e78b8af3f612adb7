//! Finding the blocks that may hold a selection's logs or transfers.
//!
//! A selection is a set of conditions, each met by any of a few tags. A wallet's filter has one rare
//! condition, the wallet, and others that nearly every block meets, such as the contract's address. So
//! each step reads one page of every condition's postings and follows the page that reaches
//! furthest. The work grows with the rarest condition's blocks, not with the range.

mod wide;

use std::ops::RangeInclusive;
use std::thread;

use alloy_primitives::{Address, B256};
use forewarn_index::Order;

use crate::tags::Subject;
use crate::{Asset, Direction, Leave, Ledger, Result, Selection, TRANSFER, Tagger};

/// Pages begin as long as the caller needs, and double up to this.
const PAGE_POSTINGS_MAX: usize = 512;
/// In an archive each may cost three requests, and a search must get somewhere before its deadline.
const ARCHIVED_POSTINGS_MAX: usize = 8;
/// Each tag costs several disk reads in turn, so many tags are shared among threads.
const THREADS_MAX: usize = 32;
const TAGS_PER_THREAD_MIN: usize = 4;
/// A range this short is cheaper to look through than to look a log filter's conditions up in.
const SHORT_RANGE_BLOCKS: u64 = 4;

/// Block numbers, in some order. Every block with a wanted event is among them, but the caller must
/// pick the events itself: the index knows neither most topics' positions nor which log they are in.
///
/// Inside, blocks go by their [`rank`], which ascends in either order.
pub struct Candidates {
    ledger: Ledger,
    conditions: Vec<Vec<u64>>,
    order: Order,
    page_postings: usize,
    unsearched: RangeInclusive<u64>,
    found: std::vec::IntoIter<u64>,
}

/// All the blocks up to `through` that meet one condition.
struct Page {
    blocks: Vec<u64>,
    through: u64,
}

/// A block's rank, or a rank's block.
fn rank(order: Order, number: u64) -> u64 {
    if order == Order::Ascending { number } else { (u64::MAX / 2).saturating_sub(number) }
}

fn ranks(order: Order, range: RangeInclusive<u64>) -> RangeInclusive<u64> {
    let (first, last) = range.into_inner();
    if order == Order::Ascending { first..=last } else { rank(order, last)..=rank(order, first) }
}

impl Ledger {
    /// The blocks of `range` for `selection`, of which about `wanted` will be used. Iterating may wait for the disk.
    pub fn candidates(
        &self,
        selection: &Selection,
        range: RangeInclusive<u64>,
        order: Order,
        wanted: usize,
    ) -> Result<Candidates> {
        self.check_committed(*range.end())?;
        let tagger = self.0.tagger;
        let conditions = match *selection {
            Selection::Logs { .. }
                if range.end().saturating_sub(*range.start()) < SHORT_RANGE_BLOCKS =>
            {
                Vec::new()
            }
            Selection::Logs { ref addresses, ref topics } => conditions(tagger, addresses, topics),
            Selection::Transfers { ref accounts, direction, asset } => {
                let ways = direction.map_or(vec![Direction::Out, Direction::In], |it| vec![it]);
                let tag = |account, way| tagger.tag(Subject::Transfer(account, way, asset));
                let tags = |account| ways.iter().map(move |&way| tag(account, way));
                vec![accounts.iter().flat_map(tags).collect()]
            }
        };
        Ok(Candidates {
            ledger: self.clone(),
            conditions,
            order,
            page_postings: wanted.clamp(1, PAGE_POSTINGS_MAX),
            unsearched: ranks(order, range),
            found: Vec::new().into_iter(),
        })
    }

    /// The same, ascending, for all the logs that [match](crate::log_matches).
    pub fn blocks_with_logs(
        &self,
        range: RangeInclusive<u64>,
        addresses: &[Address],
        topics: &[Vec<B256>],
    ) -> Result<Candidates> {
        let logs = Selection::Logs { addresses: addresses.into(), topics: topics.into() };
        self.candidates(&logs, range, Order::Ascending, usize::MAX)
    }
}

fn conditions(tagger: Tagger, addresses: &[Address], topics: &[Vec<B256>]) -> Vec<Vec<u64>> {
    let events = topics.first().map_or(&[][..], Vec::as_slice);
    let wants_transfers = events.is_empty() || events.contains(&TRANSFER);
    let wants_others = events.is_empty() || events.iter().any(|event| *event != TRANSFER);
    // A transfer's accounts have tags of their own, which with a single token imply the address and the event.
    let asset = if let [token] = addresses { Asset::Token(*token) } else { Asset::Any };
    let is_implied = !wants_others
        && asset != Asset::Any
        && topics.iter().skip(1).take(2).any(|any| !any.is_empty());
    let mut conditions = Vec::new();
    if !is_implied {
        conditions.push(addresses.iter().map(|it| tagger.tag(Subject::Address(it))).collect());
    }
    for (position, any) in topics.iter().enumerate().skip(is_implied.into()) {
        let (direction, mut tags) = (Direction::of_topic(position), Vec::new());
        if let Some(direction) = direction.filter(|_| wants_transfers) {
            tags.extend(any.iter().map(|it| tagger.tag(Subject::Transfer(it, direction, asset))));
        }
        if wants_others || direction.is_none() {
            tags.extend(any.iter().map(|it| tagger.tag(Subject::Topic(it))));
        }
        conditions.push(tags);
    }
    conditions.retain(|tags| !tags.is_empty());
    conditions
}

impl Candidates {
    fn page(&self, tags: &[u64]) -> Result<Page> {
        let mut shares = tags.chunks(tags.len().div_ceil(THREADS_MAX).max(TAGS_PER_THREAD_MIN));
        let own = shares.next().unwrap_or_default();
        let mut page = thread::scope(|scope| {
            let leave = Leave::current();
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
        let most = if Leave::current() == Leave::None { usize::MAX } else { ARCHIVED_POSTINGS_MAX };
        let (order, page_postings) = (self.order, self.page_postings.min(most));
        let reach = self.ledger.index().reach(ranks(order, self.unsearched.clone()), order);
        let mut page = Page { blocks: Vec::new(), through: *ranks(order, reach).end() };
        for &tag in tags {
            let range = ranks(order, *self.unsearched.start()..=page.through);
            let blocks = self.ledger.index().find(tag, range, order, page_postings)?;
            if let Some(&last) = blocks.get(page_postings - 1) {
                page.through = rank(order, last);
            }
            page.blocks.extend(blocks.into_iter().map(|number| rank(order, number)));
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
        self.page_postings = PAGE_POSTINGS_MAX.min(2 * self.page_postings);
        Ok(())
    }
}

impl Iterator for Candidates {
    type Item = Result<u64>;

    fn next(&mut self) -> Option<Result<u64>> {
        while self.found.len() == 0 && !self.unsearched.is_empty() {
            if self.conditions.is_empty() {
                return self.unsearched.next().map(|it| Ok(rank(self.order, it)));
            }
            match wide::try_step(self.conditions.iter().map(Vec::len).sum(), || self.search()) {
                Ok(true) => {}
                Ok(false) => self.conditions.clear(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.found.next().map(|it| Ok(rank(self.order, it)))
    }

    /// At least those that it has found already.
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.found.len(), None)
    }
}

//! Finding the blocks that may hold a selection's logs or transfers.
//!
//! A selection is a set of conditions, each met by any of a few tags. A wallet's filter has one rare
//! condition, the wallet, and others that nearly every block meets, such as the contract's address. So
//! each step reads one page of every condition's postings and follows the page that reaches
//! furthest. The work grows with the rarest condition's blocks, not with the range.

mod known;
mod wide;

use std::collections::VecDeque;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256};
use forewarn_index::Order;
use parking_lot::Mutex;

pub(crate) use self::known::Searches;
use crate::helpers::side_by_side;
use crate::tags::Subject;
use crate::{Asset, Direction, Leave, Ledger, Result, Selection, TRANSFER, Tagger};

/// Pages begin as long as the caller needs, and double up to this.
const PAGE_POSTINGS_MAX: usize = 512;
/// In an archive each may cost three requests, and a search must get somewhere before its deadline.
const ARCHIVED_POSTINGS_MAX: usize = 8;
/// Each tag costs several disk reads in turn, so many tags are shared among threads.
const THREADS_MAX: usize = 32;
const TAGS_PER_THREAD_MIN: usize = 4;
/// How long a reader's next block may wait for a search of those after it.
const LOOK_AHEAD_TIME: Duration = Duration::from_millis(250);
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
    found: VecDeque<u64>,
    /// For each condition that has many tags, from its first step in an archive on.
    known: Vec<Option<known::Search>>,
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
        let mut conditions = match *selection {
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
        conditions.iter_mut().for_each(|tags| tags.sort_unstable());
        Ok(Candidates {
            known: conditions.iter().map(|_| None).collect(),
            ledger: self.clone(),
            conditions,
            order,
            page_postings: wanted.clamp(1, PAGE_POSTINGS_MAX),
            unsearched: ranks(order, range),
            found: VecDeque::new(),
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
    /// Up to `most` of the next blocks, as far as they are soon found. They are still to come.
    pub fn upcoming(&mut self, most: usize) -> Vec<u64> {
        let end = Instant::now() + LOOK_AHEAD_TIME;
        let leave = match Leave::current() {
            Leave::Until(deadline) => Leave::until(end.min(deadline)),
            leave => leave,
        };
        while self.found.len() < most
            && !self.unsearched.is_empty()
            && !self.conditions.is_empty()
            && Instant::now() < end
            && leave.during(|| self.search()).is_ok()
        {}
        let rest = self.unsearched.clone().take_while(|_| self.conditions.is_empty());
        self.found.iter().copied().chain(rest).take(most).map(|it| rank(self.order, it)).collect()
    }

    fn page(&mut self, condition: usize) -> Result<Page> {
        let Self { ref ledger, order, .. } = *self;
        let tags = &self.conditions[condition];
        let range =
            ranks(order, ledger.index().reach(ranks(order, self.unsearched.clone()), order));
        let find = |tag, range, most| {
            let blocks = ledger.index().find(tag, ranks(order, range), order, most)?;
            Ok(blocks.into_iter().map(|number| rank(order, number)).collect())
        };
        let mut page = match Leave::current() {
            Leave::None => read(tags, range, self.page_postings, &find)?,
            _ if tags.len() < wide::TAGS_MIN => {
                read(tags, range, self.page_postings.min(ARCHIVED_POSTINGS_MAX), &find)?
            }
            _ => {
                let take = || ledger.0.searches.take(tags, order, *range.start());
                self.known[condition].get_or_insert_with(take).page(range, &find)?
            }
        };
        page.blocks.retain(|&block| block <= page.through);
        page.blocks.sort_unstable();
        page.blocks.dedup();
        Ok(page)
    }

    fn search(&mut self) -> Result<()> {
        let pages = (0..self.conditions.len()).map(|it| self.page(it));
        let mut pages = pages.collect::<Result<Vec<_>>>()?;
        pages.sort_by_key(|page| page.through);
        let Page { mut blocks, through } = pages.pop().expect("there is a condition");
        for page in pages {
            blocks
                .retain(|block| *block > page.through || page.blocks.binary_search(block).is_ok());
        }
        self.found.extend(blocks);
        self.unsearched = through + 1..=*self.unsearched.end();
        self.page_postings = PAGE_POSTINGS_MAX.min(2 * self.page_postings);
        Ok(())
    }
}

/// A page of up to `most` postings of each tag. Its blocks are in no order, and may go past its end.
fn read(
    tags: &[u64],
    range: RangeInclusive<u64>,
    most: usize,
    find: &impl known::Find,
) -> Result<Page> {
    let page = Mutex::new(Page { blocks: Vec::new(), through: *range.end() });
    let helpers = THREADS_MAX.min(tags.len().div_ceil(TAGS_PER_THREAD_MIN)).saturating_sub(1);
    let failure = side_by_side(tags.to_vec(), helpers, |tag| {
        let through = page.lock().through;
        match find(tag, *range.start()..=through, most) {
            Ok(blocks) => {
                let mut page = page.lock();
                page.through = page.through.min(*blocks.get(most - 1).unwrap_or(&through));
                page.blocks.extend(blocks);
                Continue(())
            }
            Err(error) => Break(error),
        }
    });
    failure.map_or(Ok(page.into_inner()), Err)
}

impl Drop for Candidates {
    fn drop(&mut self) {
        self.known.drain(..).flatten().for_each(|it| self.ledger.0.searches.keep(it));
    }
}

impl Iterator for Candidates {
    type Item = Result<u64>;

    fn next(&mut self) -> Option<Result<u64>> {
        while self.found.is_empty() && !self.unsearched.is_empty() {
            if self.conditions.is_empty() {
                return self.unsearched.next().map(|it| Ok(rank(self.order, it)));
            }
            match wide::try_step(self.conditions.iter().map(Vec::len).sum(), || self.search()) {
                Ok(true) => {}
                Ok(false) => self.conditions.clear(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.found.pop_front().map(|it| Ok(rank(self.order, it)))
    }

    /// At least those that it has found already.
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.found.len(), None)
    }
}

//! Searches. Each covers every block that was added before it began, or fails. They wait for the disk.

mod archived;

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use forewarn_disk::Priority::{self, Query};

use crate::cover::Family;
use crate::pieces::LOOSE_MAX;
use crate::posting::Span;
use crate::table::Table;
use crate::view::{Stretch, View};
use crate::{Edge, Error, Index, Kind, Order, Posting, Result};

/// While a summary is being made again, a search asks up to this many pieces in its place.
const PIECES_ASKED_MAX: u64 = 512;
/// Taken from a summary at a time.
const PERIODS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HashSpan {
    pub at_least: Duration,
    pub first_block: u64,
    /// Whether that block is far enough back. Until it is, an unknown hash is an error.
    pub is_complete: bool,
}

/// One pass over all that may have a tag.
struct Walk<'a, V> {
    index: &'a Index,
    view: &'a View,
    tag: u64,
    order: Order,
    /// For each table.
    limit: usize,
    priority: Priority,
    /// Any block that has the tag will do.
    is_unordered: bool,
    /// Gets each table's blocks, or why they are not known.
    visit: V,
}

impl Index {
    /// The first `limit` of `blocks` that have `tag`, in `order`.
    pub fn find(
        &self,
        tag: u64,
        blocks: RangeInclusive<u64>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let (mut found, mut outcome) = (Vec::new(), Ok(()));
        self.walk(tag, Some(blocks), order, limit, |more| {
            outcome = more.map(|more| found.extend(more));
            if outcome.is_ok() && found.len() < limit { Continue(()) } else { Break(()) }
        });
        found.truncate(limit);
        outcome.map(|()| found)
    }

    /// The first of `blocks`, in `order`, up to where the archive or a gap begins or ends. A search of just those
    /// does not fail for want of the rest. It does no I/O.
    pub fn reach(&self, blocks: RangeInclusive<u64>, order: Order) -> RangeInclusive<u64> {
        let (view, (first, last)) = (self.view(), blocks.into_inner());
        let gaps = view.gaps().flat_map(|it| [it.after.block, it.last.block]);
        let ends = gaps.chain([view.floor.1.block, self.beginning().after.block]);
        let ends = ends.filter(|it| (first.max(1)..last).contains(it));
        match order {
            Order::Ascending => first..=ends.min().unwrap_or(last),
            Order::Descending => ends.max().map_or(first, |it| it + 1)..=last,
        }
    }

    /// What `check` makes of some block that has `tag`. For things that are in one block at most: a
    /// part of the index that is lacking matters only if no other has the answer. A hash is
    /// searched for only in [the span](Self::hash_span).
    pub fn find_any<T, E: From<Error>>(
        &self,
        tag: u64,
        blocks: RangeInclusive<u64>,
        mut check: impl FnMut(u64) -> Result<Option<T>, E>,
    ) -> Result<Option<T>, E> {
        let mut outcome = Ok(None);
        // A range that ended inside a summary would cost a read more.
        self.walk(tag, None, Order::Descending, usize::MAX, |found| {
            // A candidate's failure counts for more, since the caller may be able to read it after all.
            let found = found.unwrap_or_else(|error| {
                // So does the want of leave, with which the caller tries again.
                let needs_leave =
                    matches!(&error, Error::Archive(it) if it.kind() == std::io::ErrorKind::WouldBlock);
                if outcome.is_ok() || needs_leave {
                    outcome = Err(error.into());
                }
                Vec::new()
            });
            for block in found.into_iter().filter(|it| blocks.contains(it)) {
                match check(block) {
                    Ok(None) => {}
                    checked => outcome = checked,
                }
                if let Ok(Some(_)) = outcome {
                    return Break(());
                }
            }
            Continue(())
        });
        outcome
    }

    /// Whether the chain has the block that ends at `edge`, which must have been added.
    pub fn holds(&self, Edge { block, link }: Edge) -> Result<bool> {
        Ok(!self.find(link, block..=block, Order::Ascending, 1)?.is_empty())
    }

    /// False if memory alone shows that no block has this tag of a hash. It never waits for the disk.
    pub fn may_have(&self, tag: u64) -> bool {
        let (view, piece) = (self.view(), |period| self.pieces.lock().get(period));
        let may_have = |(_, stretch)| match stretch {
            Stretch::Archived(periods) => !view.is_before_span(&periods),
            Stretch::Summary(table) | Stretch::Run(table) => table.may_hold(tag),
            Stretch::Pieces(mut periods) => {
                periods.end - periods.start > LOOSE_MAX
                    || periods.any(|period| piece(period).is_none_or(|it| it.may_hold(tag)))
            }
            Stretch::Gap => true,
            Stretch::Buffer(buffer) => buffer.blocks(tag).next().is_some(),
        };
        self.doubt(1).is_some() || view.stretches(Family::Hashes).into_iter().any(may_have)
    }

    /// Where bare hashes are searched for. It does no I/O.
    pub fn hash_span(&self) -> HashSpan {
        let view = self.view();
        let end = |(span, stretch): (Span, _)| match stretch {
            Stretch::Archived(periods) => Some((span.last.block, view.is_before_span(&periods))),
            Stretch::Gap => Some((span.last.block, false)),
            _ => None,
        };
        let mut stretches = view.stretches(Family::Hashes).into_iter().rev();
        let (before, is_complete) = stretches.find_map(end).unwrap_or((0, true));
        HashSpan { at_least: self.options.hash_span, first_block: before + 1, is_complete }
    }

    /// Some blocks such that all before them are older than `time_ms`, and none after them is. It is
    /// one block, unless they are among the newest, and it is empty if all blocks are older.
    pub fn around(&self, time_ms: u64) -> Result<RangeInclusive<u64>> {
        self.doubt(1).map_or(Ok(()), Err)?;
        let (head, view) = (self.head(), self.view());
        let first = |table: &Arc<Table>| match table.header.last_time_ms < time_ms {
            true => Ok(None),
            false => Ok(self.heed(table, table.first(Kind::Time.from(time_ms), Query))?),
        };
        for (span, stretch) in view.stretches(Family::Tags) {
            let periods = match stretch {
                Stretch::Summary(table) => match first(table) {
                    Ok(found) => found.map_or(0..0, |it| it.at..it.at + 1),
                    Err(_) => table.plan().periods.0..table.plan().periods.1 + 1,
                },
                Stretch::Pieces(all) => all,
                Stretch::Archived(_) if self.begins_before(&view, time_ms) => continue,
                Stretch::Archived(all) => self.archived_around(all, time_ms)?,
                Stretch::Run(table) => match first(table)? {
                    Some(Posting { at, .. }) if at <= span.last.block => return Ok(at..=at),
                    _ => continue,
                },
                Stretch::Gap => return Err(Error::Lacking(span.blocks())),
                Stretch::Buffer(_) => return Ok(span.after.block + 1..=head),
            };
            if periods.end - periods.start > PIECES_ASKED_MAX {
                return Err(Error::Lacking(span.blocks()));
            }
            for period in periods {
                let found: Result<_> = first(&self.any_piece(&view, period, Query)?);
                if let Some(Posting { at, .. }) = found? {
                    return Ok(at..=at);
                }
            }
        }
        unreachable!("the last stretch is a buffer")
    }

    /// Whether the node's own first piece shows that all which it has dropped is older than `time_ms`.
    fn begins_before(&self, view: &View, time_ms: u64) -> bool {
        let first = |piece: Arc<Table>| piece.first(Kind::Time.from(0), Query).ok()?;
        let first = self.piece(view, view.floor.0, Query).ok().and_then(first);
        first.is_some_and(|it| it.tag < Kind::Time.exact(time_ms))
    }

    /// Why nothing can be said of the blocks from `first` on, whatever the tables hold.
    fn doubt(&self, first: u64) -> Option<Error> {
        let seam = self.seam.read().filter(|&seam| first < seam).map(Error::Seam);
        seam.or_else(|| self.check_open().err().map(Error::Io))
    }

    fn walk(
        &self,
        tag: u64,
        blocks: Option<RangeInclusive<u64>>,
        order: Order,
        limit: usize,
        mut visit: impl FnMut(Result<Vec<u64>>) -> ControlFlow<()>,
    ) {
        let is_unordered = blocks.is_none();
        let mut blocks = blocks.unwrap_or(1..=u64::MAX);
        if let Some(error) = self.doubt(*blocks.start()) {
            let next = if let Error::Seam(seam) = error { seam } else { u64::MAX };
            if visit(Err(error)).is_break() {
                return;
            }
            blocks = next..=*blocks.end();
        }
        let view = &*self.view();
        let mut walk =
            Walk { index: self, view, tag, order, limit, priority: Query, is_unordered, visit };
        let stretches = order.arrange(view.stretches(Family::of(tag))).into_iter();
        let mut wanted = stretches.filter_map(|(span, it)| Some((span.within(&blocks)?, it)));
        let _ = wanted.try_for_each(|(blocks, stretch)| walk.stretch(stretch, &blocks));
    }
}

impl<V: FnMut(Result<Vec<u64>>) -> ControlFlow<()>> Walk<'_, V> {
    /// A search for a bare hash ends with the span, and asks no archive where to look.
    fn is_bare(&self) -> bool {
        self.is_unordered && Kind::Hash.marks(self.tag)
    }

    fn stretch(&mut self, stretch: Stretch, blocks: &RangeInclusive<u64>) -> ControlFlow<()> {
        match stretch {
            Stretch::Summary(table) => self.summary(table, blocks),
            Stretch::Pieces(periods) => self.pieces(periods, blocks),
            Stretch::Archived(periods) => self.archived(periods, blocks),
            Stretch::Run(table) => self.table(table, blocks),
            Stretch::Gap => (self.visit)(Err(Error::Lacking(blocks.clone()))),
            Stretch::Buffer(buffer) => {
                let chain = buffer.blocks(self.tag).take_while(|it| it >= blocks.start());
                let mut found = Vec::from_iter(chain.filter(|it| it <= blocks.end()));
                found.dedup();
                found.reverse();
                (self.visit)(Ok(self.order.arrange(found)))
            }
        }
    }

    fn find(&self, table: &Arc<Table>, at: &RangeInclusive<u64>, limit: usize) -> Result<Vec<u64>> {
        let found = table.find(Posting::of(self.tag, at), self.order, limit, self.priority);
        Ok(self.index.heed(table, found)?.iter().map(|posting| posting.at).collect())
    }

    fn table(&mut self, table: &Arc<Table>, blocks: &RangeInclusive<u64>) -> ControlFlow<()> {
        let found = self.find(table, blocks, self.limit);
        (self.visit)(found)
    }

    fn piece(&mut self, period: u64, blocks: &RangeInclusive<u64>) -> ControlFlow<()> {
        let piece = match self.index.piece(self.view, period, self.priority) {
            Err(Error::Lacking(_)) if self.is_outside(period, blocks) => return Continue(()),
            Err(Error::Lacking(_)) if !self.is_bare() && self.index.is_archived(period) => {
                self.index.archived_piece(period)
            }
            piece => piece,
        };
        match piece {
            Ok(table) if table.span().within(blocks).is_some() => self.table(&table, blocks),
            Ok(_) => Continue(()),
            Err(error) => (self.visit)(Err(error)),
        }
    }

    /// Whether a neighbour shows that the period has none of `blocks`.
    fn is_outside(&self, period: u64, blocks: &RangeInclusive<u64>) -> bool {
        let span = |period| Some(self.index.piece(self.view, period, self.priority).ok()?.span());
        let next = Some(period + 1).filter(|&it| it < self.view.periods);
        period.checked_sub(1).and_then(span).is_some_and(|it| *blocks.end() <= it.last.block)
            || next.and_then(span).is_some_and(|it| *blocks.start() > it.after.block)
    }

    fn pieces(&mut self, periods: Range<u64>, blocks: &RangeInclusive<u64>) -> ControlFlow<()> {
        let periods = self.narrow(periods, blocks);
        let floor = self.view.floor.0.min(periods.end);
        if periods.start < floor {
            let both =
                vec![Stretch::Archived(periods.start..floor), Stretch::Pieces(floor..periods.end)];
            return self
                .order
                .arrange(both)
                .into_iter()
                .try_for_each(|it| self.stretch(it, blocks));
        } else if periods.end.saturating_sub(periods.start) > PIECES_ASKED_MAX {
            return (self.visit)(Err(Error::Lacking(blocks.clone())));
        }
        self.order.arrange(periods.collect()).into_iter().try_for_each(|it| self.piece(it, blocks))
    }

    fn summary(&mut self, table: &Arc<Table>, blocks: &RangeInclusive<u64>) -> ControlFlow<()> {
        let (first, last) = table.plan().periods;
        let mut periods = first..last + 1;
        if *blocks != table.span().blocks() {
            periods = self.narrow(periods, blocks);
        }
        // One piece is as cheap to ask as the summary, and all of them stand in for one that fails.
        while periods.start + u64::from(periods.start >= self.view.floor.0) < periods.end
            && let Ok(found) = self.find(table, &(periods.start..=periods.end - 1), PERIODS_AT_ONCE)
        {
            found.iter().try_for_each(|&period| self.piece(period, blocks))?;
            match (found.get(PERIODS_AT_ONCE - 1), self.order) {
                (None, _) => return Continue(()),
                (Some(&last), Order::Ascending) => periods.start = last + 1,
                (Some(&last), Order::Descending) => periods.end = last,
            }
        }
        match periods.end.saturating_sub(periods.start) {
            1 if periods.start >= self.view.floor.0 => self.piece(periods.start, blocks),
            _ => self.pieces(periods, blocks),
        }
    }

    /// Leaves out the periods that a summary shows to be outside `blocks`.
    fn narrow(&self, periods: Range<u64>, blocks: &RangeInclusive<u64>) -> Range<u64> {
        let period_of = |block: u64| {
            let summaries = &self.view.summaries[Family::Tags as usize];
            let table = summaries.iter().find(|it| it.span().blocks().contains(&block))?;
            match table.span().blocks().into_inner() {
                (first, _) if block == first => Some(table.plan().periods.0),
                (_, last) if block == last => Some(table.plan().periods.1),
                _ => {
                    let bound = table.first(Kind::Bound.from(block), self.priority);
                    Some(self.index.heed(table, bound).ok()??.at)
                }
            }
        };
        let first = period_of(*blocks.start());
        let last = if blocks.start() == blocks.end() { first } else { period_of(*blocks.end()) };
        let (floor, before_floor) = self.view.floor;
        let first = first.unwrap_or(if *blocks.start() > before_floor.block { floor } else { 0 });
        first.max(periods.start)..last.map_or(u64::MAX, |it| it + 1).min(periods.end)
    }
}

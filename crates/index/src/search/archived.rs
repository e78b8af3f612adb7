//! The part of a search that is in periods which have left the node.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow::{self, Continue};
use std::ops::{Range, RangeInclusive};

use forewarn_cluster::archives::{Beginning, Summary};

use super::Walk;
use crate::shards::{Told, shard_of};
use crate::{Error, Index, Kind, Order, Result};

/// In one search, of periods that no summary covers. Each takes up to three requests.
const PIECES_ASKED_MAX: u64 = 64;

fn given_up(last: u64) -> Error {
    Error::Archive(io::Error::new(ErrorKind::NotFound, format!("blocks 1 to {last} were lost")))
}

impl Index {
    /// The widest of the archives' summaries that has `period`, and the shard of `tag`. None has hashes.
    fn summary_of(&self, period: u64, tag: u64, failed: &[Summary]) -> Option<Summary> {
        let all = self.archive().ok().filter(|_| !Kind::Hash.marks(tag))?.summaries().into_iter();
        let ready = all.filter(|it| shard_of(&it.summary, tag) < it.done).map(|it| it.summary);
        ready
            .filter(|it| it.range().contains(&period) && !failed.contains(it))
            .max_by_key(Summary::length)
    }

    /// Those of `periods` among which is the first that reaches `time_ms`, if any does.
    pub(super) fn archived_around(
        &self,
        mut periods: Range<u64>,
        time_ms: u64,
    ) -> Result<Range<u64>> {
        let oldest = self.beginning().period;
        periods.start = periods.start.max(oldest.min(periods.end));
        let (mut lost, mut failed) = (self.archive()?.lost(), Vec::new());
        while !periods.is_empty()
            && let Some(summary) = self.summary_of(periods.start, Kind::Time.exact(0), &failed)
        {
            let found = self.period_reaching(&summary, time_ms);
            match found.and_then(|it| self.left_out(&summary).map(|more| (it, more))) {
                Ok((found, left_out)) => {
                    lost.extend(left_out);
                    if let Some(period) = found {
                        periods = period..period + 1;
                        break;
                    }
                    periods.start = periods.end.min(summary.range().end);
                }
                Err(error) => {
                    failed.push(summary);
                    // It may just have been merged into another.
                    self.summary_of(periods.start, Kind::Time.exact(0), &failed).ok_or(error)?;
                }
            }
        }
        while periods.start.checked_sub(1).is_some_and(|it| lost.contains(&it) || it + 1 == oldest)
        {
            periods.start -= 1;
        }
        match periods.start < oldest {
            true => Err(given_up(self.beginning().after.block)),
            false => Ok(periods),
        }
    }
}

impl<V: FnMut(Result<Vec<u64>>) -> ControlFlow<()>> Walk<'_, V> {
    pub(super) fn archived(
        &mut self,
        periods: Range<u64>,
        blocks: &RangeInclusive<u64>,
    ) -> ControlFlow<()> {
        let Beginning { period: oldest, after } = self.index.beginning();
        let (first, last) = blocks.clone().into_inner();
        let outcome = match self.is_bare() {
            true if self.view.is_before_span(&periods) => return Continue(()),
            true => Err(Error::Lacking(blocks.clone())),
            false if periods.start < oldest && first <= after.block => {
                let is_any_left = oldest < periods.end && after.block < last;
                return self.order.arrange(vec![true, false]).into_iter().try_for_each(|is_lost| {
                    match is_lost {
                        true => (self.visit)(Err(given_up(after.block))),
                        false if is_any_left => {
                            self.archived(oldest..periods.end, &(after.block + 1..=last))
                        }
                        false => Continue(()),
                    }
                });
            }
            false if after.block > 0 && last <= after.block => return Continue(()),
            false => self.search_archive(periods, blocks),
        };
        outcome.unwrap_or_else(|error| (self.visit)(Err(error)))
    }

    fn search_archive(
        &mut self,
        mut periods: Range<u64>,
        blocks: &RangeInclusive<u64>,
    ) -> Result<ControlFlow<()>> {
        let archive = self.index.archive()?;
        let period_of = |block| archive.period_of(block).map_err(Error::Archive);
        if *blocks.start() > 1 {
            let first = (*blocks.start()).max(archive.beginning().after.block + 1);
            periods.start = periods.start.max(period_of(first)?);
        }
        let mut summaries = self.view.summaries.iter().flatten();
        let ends_with_them = *blocks.end() >= self.view.floor.1.block
            || summaries.any(|it| {
                (it.plan().periods.0, it.span().after.block) == (periods.end, *blocks.end())
            });
        if !ends_with_them {
            periods.end = periods.end.min(period_of(*blocks.end())? + 1);
        }
        // A nonce is in one period, and the oldest summary has most of them.
        let is_any = Kind::Nonce.marks(self.tag) && self.is_unordered;
        let order = if is_any { Order::Ascending } else { self.order };
        let mut search = Search { order, failed: Vec::new(), failure: None, asked: 0 };
        // So a nonce that is found costs no evidence of what the summaries cover.
        let mut unproven = is_any.then(Vec::new);
        let mut flow = self.search_periods(&mut search, periods, blocks, unproven.as_mut())?;
        for (summary, periods) in unproven.into_iter().flatten() {
            if flow.is_break() {
                break;
            }
            flow = match self.index.left_out(&summary) {
                Ok(all) => (all.into_iter().filter(|it| periods.contains(it)))
                    .try_for_each(|it| self.piece(it, blocks)),
                Err(error) => {
                    search.fail(summary, error)?;
                    self.search_periods(&mut search, periods, blocks, None)?
                }
            };
        }
        Ok(flow)
    }

    /// Given `unproven`, it notes there the summaries that it has asked, and passes over what they leave out.
    fn search_periods(
        &mut self,
        search: &mut Search,
        mut periods: Range<u64>,
        blocks: &RangeInclusive<u64>,
        mut unproven: Option<&mut Vec<(Summary, Range<u64>)>>,
    ) -> Result<ControlFlow<()>> {
        let (order, mut untold) = (search.order, 0..0);
        while !periods.is_empty() {
            let next = if order == Order::Ascending { periods.start } else { periods.end - 1 };
            let summary = self.index.summary_of(next, self.tag, &search.failed);
            let is_wanted = periods.end - periods.start > 1 && !untold.contains(&next);
            let (found, told) = match summary.filter(|_| is_wanted) {
                Some(summary) => {
                    let first = if next < untold.start { 0 } else { untold.end };
                    let first = periods.start.max(summary.periods.0).max(first);
                    let asked = first..periods.end.min(summary.range().end);
                    match self.ask(&summary, &asked, unproven.is_none()) {
                        Ok(Told { untold: None, periods }) => {
                            unproven.iter_mut().for_each(|it| it.push((summary, asked.clone())));
                            (periods, asked)
                        }
                        Ok(Told { untold: Some(hole), .. }) => {
                            untold = hole.periods;
                            continue;
                        }
                        Err(error) => {
                            search.fail(summary, error)?;
                            continue;
                        }
                    }
                }
                None if search.asked == PIECES_ASKED_MAX => {
                    return Err(search.failure.take().unwrap_or(Error::Lacking(blocks.clone())));
                }
                None => {
                    search.asked += 1;
                    (vec![next], next..next + 1)
                }
            };
            if order.arrange(found).into_iter().try_for_each(|it| self.piece(it, blocks)).is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
            match order {
                Order::Ascending => periods.start = told.end,
                Order::Descending => periods.end = told.start,
            }
        }
        Ok(Continue(()))
    }

    /// Those of `periods` whose pieces are to be asked.
    fn ask(&self, summary: &Summary, periods: &Range<u64>, adds_left_out: bool) -> Result<Told> {
        let mut told =
            self.index.ask_shard(summary, self.tag, &(periods.start..=periods.end - 1))?;
        if adds_left_out {
            let left_out = self.index.left_out(summary)?.into_iter();
            told.periods.extend(left_out.filter(|it| periods.contains(it)));
            told.periods.sort_unstable();
            told.periods.dedup();
        }
        Ok(told)
    }
}

/// What one search has met in the archive.
struct Search {
    order: Order,
    failed: Vec<Summary>,
    failure: Option<Error>,
    /// Pieces that no summary led to.
    asked: u64,
}

impl Search {
    /// The summary may just have been merged into another. Else its pieces stand in.
    fn fail(&mut self, summary: Summary, error: Error) -> Result<()> {
        if !matches!(&error, Error::Archive(cause) if cause.kind() != ErrorKind::WouldBlock) {
            return Err(error);
        }
        self.failed.push(summary);
        self.failure = Some(error);
        Ok(())
    }
}

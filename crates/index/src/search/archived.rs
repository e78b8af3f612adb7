//! The part of a search that is in periods which have left the node.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow::{self, Continue};
use std::ops::{Range, RangeInclusive};

use forewarn_cluster::archives::{Beginning, Summary};

use super::{PERIODS_AT_ONCE, Walk};
use crate::shards::shard_of;
use crate::{Error, Index, Kind, Order, Posting, Result};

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
        let later = Kind::Time.from(time_ms);
        let oldest = self.beginning().period;
        periods.start = periods.start.max(oldest.min(periods.end));
        while !periods.is_empty()
            && let Some(summary) = self.summary_of(periods.start, later.start().tag, &[])
        {
            match self.find_archived(&summary, later.clone(), Order::Ascending, 1)?[..] {
                [period] => {
                    periods = period..period + 1;
                    break;
                }
                _ => periods.start = periods.end.min(summary.range().end),
            }
        }
        let lost = self.archive()?.lost();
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
        let (mut failed, mut failure, mut asked) = (Vec::new(), None, 0);
        while !periods.is_empty() {
            let next = if order == Order::Ascending { periods.start } else { periods.end - 1 };
            let summary = self.index.summary_of(next, self.tag, &failed);
            let (found, through) = match summary.filter(|_| periods.end - periods.start > 1) {
                Some(summary) => match self.ask(&summary, &periods, order) {
                    Ok(answer) => answer,
                    Err(Error::Archive(cause)) if cause.kind() != ErrorKind::WouldBlock => {
                        // It may just have been merged into another. Else its pieces stand in.
                        failed.push(summary);
                        failure = Some(Error::Archive(cause));
                        continue;
                    }
                    Err(error) => return Err(error),
                },
                None if asked == PIECES_ASKED_MAX => {
                    return Err(failure.unwrap_or(Error::Lacking(blocks.clone())));
                }
                None => {
                    asked += 1;
                    (vec![next], next)
                }
            };
            if found.into_iter().try_for_each(|period| self.piece(period, blocks)).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            match order {
                Order::Ascending => periods.start = through + 1,
                Order::Descending => periods.end = through,
            }
        }
        Ok(Continue(()))
    }

    /// The first few of `periods` that have the tag, and the last period that this says anything of.
    fn ask(
        &self,
        summary: &Summary,
        periods: &Range<u64>,
        order: Order,
    ) -> Result<(Vec<u64>, u64)> {
        let (first, last) =
            (periods.start.max(summary.periods.0), (periods.end - 1).min(summary.periods.1));
        let postings = Posting::of(self.tag, &(first..=last));
        let mut found = self.index.find_archived(summary, postings, order, PERIODS_AT_ONCE)?;
        let end = if order == Order::Ascending { last } else { first };
        let through = found.get(PERIODS_AT_ONCE - 1).copied().unwrap_or(end);
        let told = if order == Order::Ascending { first..=through } else { through..=last };
        found.extend(self.index.archive()?.lost().into_iter().filter(|it| told.contains(it)));
        found.sort_unstable();
        found.dedup();
        Ok((order.arrange(found), through))
    }
}

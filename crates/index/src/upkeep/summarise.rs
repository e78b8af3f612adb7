//! Making the summaries that [the cover](crate::cover) calls for, from smaller ones and from pieces.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use forewarn_disk::Priority;

use crate::cover::{Family, next_hashes};
use crate::merge::{Input, Merge};
use crate::pieces::foreign;
use crate::table::{Role, Table};
use crate::view::View;
use crate::{Error, Index, Result};

/// While a long gap is filled, periods come in a rush. The newest hashes then wait until they are this
/// share of all, since no unknown hash can be answered anyway.
const RUSH_SHARE: u64 = 2;

/// A summary of hashes is written again without those before the span, once they are this share of all.
const STALE_SHARE: u64 = 8;

/// A lost period's piece may be sound, or be put back. So it is asked for its hashes this often.
const HOLE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    family: Family,
    periods: Range<u64>,
}

impl Job {
    pub fn overlaps(&self, other: &Self) -> bool {
        let (a, b) = (&self.periods, &other.periods);
        self.family == other.family && a.start < b.end && b.start < a.end
    }
}

impl Index {
    /// The smallest first.
    pub(crate) fn summaries_wanted(&self) -> Vec<Job> {
        let (view, mut jobs) = (self.view(), Vec::new());
        for family in Family::ALL {
            let held = &view.summaries[family as usize];
            let covered = held.last().map_or(0, |it| it.plan().periods.1 + 1);
            let is_rush = family == Family::Hashes
                && view.gaps().next().is_some()
                && (view.periods - covered) * RUSH_SHARE < view.periods;
            let periods = |it: &Arc<Table>| it.plan().periods.0..it.plan().periods.1 + 1;
            let damaged = held.iter().filter(|it| it.is_damaged.load(Relaxed));
            let repairs = Vec::from_iter(damaged.map(|it| Job { family, periods: periods(it) }));
            jobs.extend(repairs.clone());
            let oldest = held.iter().map(|it| periods(it).start).fold(view.floor.0, u64::min);
            let first = match family {
                Family::Hashes => {
                    view.hashes_from().map(|it| it.max(oldest.min(self.beginning().period)))
                }
                // One that reaches before the floor is merged whole.
                Family::Tags => Some(oldest),
            };
            let Some(first) = first else { continue };
            let is_held = |it: &Range<u64>| {
                held.iter().map(periods).any(|of| {
                    let stale = it.start.checked_sub(of.start);
                    of.end == it.end
                        && stale.is_some_and(|stale| stale * STALE_SHARE <= view.periods - first)
                })
            };
            let wanted = match family {
                Family::Hashes => self.hashes_wanted(&view, first, held.iter().map(periods)),
                Family::Tags => family.cover(first, view.periods),
            };
            let is_ready = |it: &Range<u64>| {
                let pieces = self.pieces.lock();
                pieces.lost.range(it.clone()).all(|&lost| view.summary(family, lost).is_some())
            };
            let wanted = wanted.into_iter().filter(|it| !is_rush && !is_held(it) && is_ready(it));
            let wanted = wanted.map(|periods| Job { family, periods });
            jobs.extend(wanted.filter(|job| !repairs.iter().any(|it| it.overlaps(job))));
        }
        jobs.sort_by_key(|job| job.periods.end - job.periods.start);
        jobs
    }

    /// A *hole* is a period that is lost for good, and whose hashes the node has never had. Summaries end there,
    /// so an unknown hash stays an error. A hole that turns out to have its hashes is merged like any other.
    fn hashes_wanted(
        &self,
        view: &View,
        mut first: u64,
        held: impl Iterator<Item = Range<u64>>,
    ) -> Vec<Range<u64>> {
        let (mut holes, mut wanted) = (self.lost_for_good(), Vec::new());
        let span = first.max(self.beginning().period)..view.floor.0;
        holes.retain(|it| span.contains(it) && view.summary(Family::Hashes, *it).is_none());
        let mut tried = self.holes_tried.lock();
        tried.retain(|_, at| at.elapsed() < HOLE_INTERVAL);
        wanted.extend(holes.iter().find(|it| !tried.contains_key(it)).map(|&it| it..it + 1));
        for hole in holes {
            wanted.extend(Some(first..hole).filter(|it| !it.is_empty()));
            first = hole + 1;
        }
        let held = Vec::from_iter(held);
        wanted.extend(next_hashes(&Family::Hashes.cover(first, view.periods), &held));
        wanted
    }

    pub(super) fn drop_old_summaries(&self) {
        let view = self.view();
        let firsts = [view.hashes_from().unwrap_or(0), view.floor.0];
        for (held, first) in view.summaries.iter().zip(firsts) {
            for table in held.iter().filter(|it| it.plan().periods.1 < first) {
                self.edit(|view| view.remove(table));
            }
        }
    }

    /// An archived piece's part is first copied, by long reads, so that the merge does not depend on the archive.
    fn input_of(&self, period: u64, family: Family) -> Result<(Arc<Table>, Input<'_>)> {
        let piece = self.piece(&self.view(), period, Priority::Background)?;
        let mut input = Input::summary_of(piece.clone(), family);
        if piece.is_archived() {
            let mut copy = Merge::new(self, Role::Summary(family));
            copy.push(input)?;
            input = Input::draft(copy.finish(None)?)?;
        }
        Ok((piece, input))
    }

    pub(crate) fn summarise(&self, &Job { family, ref periods }: &Job) -> Result<()> {
        let (view, mut merge) = (self.view(), Merge::new(self, Role::Summary(family)));
        let (mut period, mut previous) = (periods.start, None);
        while period < periods.end {
            let (table, input) = match view.summary(family, period) {
                Some(table) if table.plan().periods == (periods.start, periods.end - 1) => {
                    let is_damaged = table.is_damaged.load(Relaxed);
                    return if is_damaged { self.repair(family, table) } else { Ok(()) };
                }
                Some(table) => (table.clone(), Input::summary_from(self, table.clone(), period)?),
                None if family == Family::Hashes && self.lost_for_good().contains(&period) => {
                    let note =
                        |_: &Error| _ = self.holes_tried.lock().insert(period, Instant::now());
                    self.input_of(period, family).inspect_err(note)?
                }
                None => self.persist(|| self.input_of(period, family))?,
            };
            match (merge.push(input), previous.replace(table.clone())) {
                // Nothing says which of the two is of another chain.
                (Err(Error::Seam(_)), Some(previous)) => {
                    let give_up = |table| self.heed(table, Err(foreign(table)));
                    return give_up(&previous).and(give_up(&table));
                }
                (pushed, _) => pushed?,
            }
            period = table.plan().periods.1 + 1;
        }
        let table = merge.finish(None)?.publish()?;
        self.edit(|view| view.add_summary(family, table));
        Ok(())
    }
}

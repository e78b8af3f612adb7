//! Making the summaries that [the cover](crate::cover) calls for, from smaller ones and from pieces.

use std::ops::Range;

use forewarn_disk::Priority;

use crate::cover::Family;
use crate::merge::{Input, Merge};
use crate::pieces::foreign;
use crate::table::Role;
use crate::view::Run;
use crate::{Error, Index, Result};

/// While a long gap is filled, periods come in a rush. The newest hashes then wait until they are this
/// share of all, since no unknown hash can be answered anyway.
const RUSH_SHARE: u64 = 2;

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
            let is_held =
                |it: &Range<u64>| held.iter().any(|of| of.plan().periods == (it.start, it.end - 1));
            let wanted = family.cover(view.periods).into_iter();
            let is_ready = |it: &Range<u64>| {
                let pieces = self.pieces.lock();
                pieces.lost.range(it.clone()).all(|&lost| view.summary(family, lost).is_some())
            };
            let wanted = wanted.filter(|it| !is_rush && !is_held(it) && is_ready(it));
            jobs.extend(wanted.map(|periods| Job { family, periods }));
        }
        jobs.sort_by_key(|job| job.periods.end - job.periods.start);
        jobs
    }

    pub(crate) fn summarise(&self, &Job { family, ref periods }: &Job) -> Result<()> {
        let (view, mut merge) = (self.view(), Merge::new(self, Role::Summary(family)));
        let (mut period, mut previous) = (periods.start, None);
        while period < periods.end {
            let (table, input) = match view.summary(family, period) {
                Some(table) if table.plan().periods == (periods.start, periods.end - 1) => {
                    return Ok(());
                }
                Some(table) => (table.clone(), Input::run(Run::whole(table.clone()))),
                None => {
                    let piece = self.piece(&view, period, Priority::Background)?;
                    (piece.clone(), Input::summary_of(piece, family))
                }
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

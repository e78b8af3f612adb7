//! Finding losses before a client does, and giving the newest tables the memory for filters.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_disk::{Fault, Priority};

use crate::cover::Family;
use crate::filter::Filter;
use crate::pieces::LOOSE_MAX;
use crate::view::Stretch;
use crate::{Index, Result};

const PATROL_INTERVAL: Duration = Duration::from_secs(1);
/// Each round, so that a year's are all seen in a few hours.
const PATROL_PIECES: usize = 32;

#[derive(Default)]
pub struct Patrol {
    last: Option<Instant>,
    next_piece: u64,
}

impl Index {
    /// Looks for files that are gone. One that is open would be missed only at the next start.
    pub(crate) fn patrol(&self, patrol: &mut Patrol) {
        if patrol.last.is_some_and(|it| it.elapsed() < PATROL_INTERVAL) {
            return;
        }
        patrol.last = Some(Instant::now());
        let check = |path: &std::path::Path| match self.folder.disk().volume().exists(path) {
            Ok(false) => Err(Fault::Missing.error(format!("{} is missing", path.display()))),
            _ => io::Result::Ok(()),
        };
        let view = self.view();
        for table in view.tables() {
            // In this order, since a file is removed only once it has left the view.
            if let missing @ Err(_) = check(table.path())
                && self.view().tables().any(|it| Arc::ptr_eq(it, table))
            {
                let _ = self.heed(table, missing);
            }
        }
        let kept = view.floor.0..view.periods;
        for _ in kept.clone().take(PATROL_PIECES) {
            let period =
                Some(patrol.next_piece).filter(|it| kept.contains(it)).unwrap_or(kept.start);
            check(&self.folder.piece(period)).unwrap_or_else(|error| self.lose(period, &error));
            patrol.next_piece = period + 1;
        }
    }

    /// Reads every file, and has those that are damaged made again. `pace` is told each read's length.
    /// Pieces are taken from `start` on, and round to the one before.
    pub fn scrub(&self, start: u64, mut pace: impl FnMut(u64)) {
        // A pass may take days, and must not keep a view's buffers, or the files that leave it.
        let tables = Vec::from_iter(self.view().tables().map(Arc::downgrade));
        let first = self.first_period();
        let count = self.periods() - first;
        let periods = (0..count).map(|step| first + (start % count + step) % count);
        let pieces = periods.map(|it| self.piece(&self.view(), it, Priority::Background).ok());
        for table in tables.iter().map(std::sync::Weak::upgrade).chain(pieces).flatten() {
            let _ = self.heed(&table, table.verify(&mut pace));
        }
    }

    /// Gives a filter to each table that a hash is looked for in, from the newest back, while they fit.
    pub(crate) fn fit_filters(&self) -> Result<()> {
        let (view, mut asked) = (self.view(), Vec::new());
        for (_, stretch) in view.stretches(Family::Hashes).into_iter().rev() {
            match stretch {
                Stretch::Summary(table) | Stretch::Run(table) => asked.push(table.clone()),
                Stretch::Pieces(periods) => {
                    let newest = periods.rev().take_while(|it| it + LOOSE_MAX >= view.periods);
                    asked.extend(newest.flat_map(|it| self.piece(&view, it, Priority::Background)));
                }
                Stretch::Archived(_) | Stretch::Gap | Stretch::Buffer(_) => {}
            }
        }
        let mut room = self.options.filter_bytes();
        asked.retain(|table| {
            let left = room.checked_sub(Filter::bytes(table.plan().hashes));
            left.map(|left| room = left).is_some()
        });
        let open = self.pieces.lock().all();
        for table in view.tables().chain(&open) {
            if table.filter.read().is_some() && !asked.iter().any(|it| Arc::ptr_eq(it, table)) {
                *table.filter.write() = None;
            }
        }
        asked.retain(|table| table.filter.read().is_none());
        asked.iter().try_for_each(|table| self.heed(table, table.load_filter()))
    }
}

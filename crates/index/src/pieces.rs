//! Pieces are opened when a search needs them, and only a few stay open.
//!
//! A piece is believed only if something newer vouches for the link of its last block: the view, for
//! the newest; a summary; or the next piece. So the node's own head vouches for them all, and a piece
//! from another history of this cluster counts as lost.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_disk::{Fault, Priority};

use crate::cover::Family;
use crate::index::is_loss;
use crate::posting::Span;
use crate::table::{PAGE_BYTES, Role, Table};
use crate::view::View;
use crate::{Edge, Error, Index, Kind, Posting, Result};

const OPEN_MAX: usize = 128;
/// The patrol finds any others again.
const LOST_MAX: usize = 4096;
/// More pieces than this are in no summary only while one is being made again, which compares them.
pub const LOOSE_MAX: u64 = 16;

#[derive(Default)]
pub struct Pieces {
    /// Each with the time of its last use.
    open: BTreeMap<u64, (Arc<Table>, u64)>,
    clock: u64,
    pub lost: BTreeSet<u64>,
}

impl Pieces {
    pub fn get(&mut self, period: u64) -> Option<Arc<Table>> {
        self.clock += 1;
        let (table, used) = self.open.get_mut(&period)?;
        *used = self.clock;
        Some(table.clone())
    }

    pub fn all(&self) -> Vec<Arc<Table>> {
        self.open.values().map(|(table, _)| table.clone()).collect()
    }

    pub fn forget_before(&mut self, period: u64) {
        (self.open, self.lost) = (self.open.split_off(&period), self.lost.split_off(&period));
    }

    pub fn insert(&mut self, table: Arc<Table>) {
        // The newest have the filters, and stay.
        let older = self.open.iter().rev().skip(LOOSE_MAX as usize);
        if self.open.len() >= OPEN_MAX
            && let Some((&idlest, _)) = older.min_by_key(|(_, (_, used))| *used)
        {
            self.open.remove(&idlest);
        }
        self.open.insert(table.plan().periods.0, (table, self.clock));
    }
}

impl Index {
    pub(crate) fn piece(&self, view: &View, period: u64, priority: Priority) -> Result<Arc<Table>> {
        if period < view.floor.0 {
            return self.archived_piece(period);
        }
        let lacking = || Error::Lacking(self.bounds(view, period).blocks());
        let mut pieces = self.pieces.lock();
        let (open, is_lost) = (pieces.get(period), pieces.lost.contains(&period));
        drop(pieces);
        match open {
            _ if is_lost => return Err(lacking()),
            Some(table) => return Ok(table),
            None => {}
        }
        let error = match self.unvouched(period, priority) {
            Ok(table) if self.vouches(view, period, table.span().last, priority) => {
                self.pieces.lock().insert(table.clone());
                return Ok(table);
            }
            Ok(table) => foreign(&table),
            // It has left the node since the view was taken.
            Err(_) if period < self.first_period() => return self.archived_piece(period),
            Err(error) if is_loss(&error) => error,
            Err(error) => return Err(error.into()),
        };
        self.lose(period, &error);
        Err(lacking())
    }

    /// The same, or the archive's while the node's own is lost.
    pub(crate) fn any_piece(
        &self,
        view: &View,
        period: u64,
        priority: Priority,
    ) -> Result<Arc<Table>> {
        match self.piece(view, period, priority) {
            Err(Error::Lacking(_)) if self.is_archived(period) => self.archived_piece(period),
            piece => piece,
        }
    }

    pub(crate) fn is_archived(&self, period: u64) -> bool {
        self.archive().is_ok_and(|it| it.tip().is_some_and(|tip| period <= tip.period))
    }

    pub(crate) fn archived_piece(&self, period: u64) -> Result<Arc<Table>> {
        let (mut first, pages) = self.archive()?.piece(period).map_err(Error::Archive)?;
        first.resize(PAGE_BYTES, 0);
        let first = Arc::new(Bytes::from(first));
        Table::open_archived(&self.folder.medium, first, pages).map_err(Error::Archive)
    }

    /// Whether a piece with that first page ends `period` as this chain does. It asks no archive.
    pub fn ends_period(&self, period: u64, first_page: &[u8]) -> Result<bool> {
        let (view, mut first) = (self.view(), first_page.to_vec());
        first.resize(PAGE_BYTES, 0);
        let first = Arc::new(Bytes::from(first));
        let Ok(theirs) = Table::open_archived(&self.folder.medium, first.clone(), first) else {
            return Ok(false);
        };
        let (last, priority) = (theirs.span().last, Priority::Background);
        if period >= view.floor.0 {
            return Ok(self.piece(&view, period, priority)?.span().last == last);
        }
        let table =
            view.summary(Family::Hashes, period).ok_or(Error::Lacking(theirs.span().blocks()))?;
        let posting = Posting::of(Kind::Link.exact(last.link), &(period..=period));
        Ok(self.heed(table, table.first(posting, priority))?.is_some())
    }

    fn unvouched(&self, period: u64, priority: Priority) -> io::Result<Arc<Table>> {
        open_piece(&self.folder, period, priority)
    }

    /// False if something newer says that the period does not end at `last`.
    pub(crate) fn vouches(&self, view: &View, period: u64, last: Edge, priority: Priority) -> bool {
        let mut all = view.summaries.iter().flatten();
        if let Some(next) =
            all.find(|it| period < view.floor.0 && it.plan().periods.0 == period + 1)
        {
            return next.span().after == last;
        }
        let summaries = &view.summaries[Family::Tags as usize];
        let (end, edge) = match summaries.iter().find(|it| it.plan().periods.1 >= period) {
            Some(table) if table.plan().periods.0 <= period => {
                let posting = Posting::of(Kind::Link.exact(last.link), &(period..=period));
                return !matches!(self.heed(table, table.first(posting, priority)), Ok(None));
            }
            Some(table) => (table.plan().periods.0, table.span().after),
            None => (view.periods, view.frozen),
        };
        match end - period {
            1 => edge == last,
            ..=LOOSE_MAX => {
                !self.piece(view, period + 1, priority).is_ok_and(|it| it.span().after != last)
            }
            _ => true,
        }
    }

    /// Blocks that include those of a period whose piece is lost: just those, if its neighbours open.
    pub(crate) fn bounds(&self, view: &View, period: u64) -> Span {
        let span = |period| {
            let open = self.pieces.lock().get(period);
            open.or_else(|| self.unvouched(period, Priority::Query).ok()).map(|it| it.span())
        };
        let before = period.checked_sub(1).and_then(span);
        let next = Some(period + 1).filter(|&it| it < view.periods).and_then(span);
        Span {
            after: before.map_or(view.floor.1, |it| it.last),
            last: next.map_or(view.frozen, |it| it.after),
        }
    }

    pub(crate) fn regain(&self, piece: Arc<Table>) {
        let mut pieces = self.pieces.lock();
        pieces.lost.remove(&piece.plan().periods.0);
        pieces.insert(piece);
        drop(pieces);
        self.announce();
    }

    pub(crate) fn lose(&self, period: u64, error: &io::Error) {
        let is_kept = (self.first_period()..self.periods()).contains(&period);
        let mut pieces = self.pieces.lock();
        let _closed_later = pieces.open.remove(&period);
        let is_news = is_kept && pieces.lost.insert(period);
        if pieces.lost.len() > LOST_MAX {
            pieces.lost.pop_last();
        }
        drop(pieces);
        if is_news {
            tracing::error!(
                "{error}; the index of period {period} will be fetched, or made again from the log"
            );
            self.announce();
        }
    }
}

pub fn open_piece(
    folder: &crate::folder::Folder,
    period: u64,
    priority: Priority,
) -> io::Result<Arc<Table>> {
    let table = Table::open(&folder.medium, &folder.piece(period), priority)?;
    let is_it = table.plan().role == Role::Piece && table.plan().periods == (period, period);
    if is_it { Ok(table) } else { Err(foreign(&table)) }
}

pub fn foreign(table: &Table) -> io::Error {
    Fault::Foreign.error(format!("{} is of another period or chain", table.path().display()))
}

//! Following the log's base: old pieces leave the node, and those that it lacks come from an archive.
//!
//! It has a thread of its own, since it waits for the archive. While that is away, only the log gives pieces.

use std::io;
use std::sync::Arc;

use forewarn_cluster::archives::Beginning;
use forewarn_disk::Priority::Background;

use super::remake::first_success;
use crate::cover::Family;
use crate::pieces::LOOSE_MAX;
use crate::posting::VALUE_MAX;
use crate::table::Table;
use crate::{Chain, Error, Index, Kind, Order, Posting, Result};

/// The node keeps so many pieces, however short its log is. Older ones are in summaries by then: the hashes
/// in its own, and the rest in the archive's.
const KEPT_MIN: u64 = LOOSE_MAX;

/// The base, the frozen periods and the archived ones, when all was last as they call for.
pub type Settled = Option<(u64, u64, u64)>;

impl Index {
    /// False if there was nothing to do.
    pub(crate) fn follow_base(&self, chain: &dyn Chain, settled: &mut Settled) -> Result<bool> {
        let tip = self.archive().ok().and_then(|it| it.tip());
        let now = (chain.base(), self.periods(), tip.map_or(0, |it| it.period + 1));
        let mut follow = || {
            if self.adopt(chain)? || self.begin_anew(chain)? {
                return Ok(true);
            } else if *settled == Some(now) {
                return Ok(false);
            }
            let floor = match self.floor_for(now) {
                Err(why) if matches!(self.lower_floor_by_log(chain, &why), Ok(true)) => {
                    return Ok(true);
                }
                floor => floor?,
            };
            // Before the pieces, of which there may be a day's: until then no hash can be called unknown.
            self.find_span_before(floor.max(self.first_period()))?;
            let has_moved = self.move_floor(floor, chain, now.0)?;
            *settled = (!has_moved).then_some(now);
            Ok(has_moved)
        };
        match (follow(), self.fetch_lost()) {
            (Ok(true), _) | (_, Ok(true)) => Ok(true),
            (followed, fetched) => followed.and(fetched),
        }
    }

    /// Takes the archive's periods for frozen, if the log cannot give the blocks that would lead to them.
    fn adopt(&self, chain: &dyn Chain) -> Result<bool> {
        let (view, base) = (self.view(), chain.base());
        let is_archived = base > self.beginning().after.block;
        let archive = self.archive().ok().filter(|_| is_archived && self.is_cut_off(base));
        let Some((archive, tip)) = archive.and_then(|it| Some((it, it.tip()?))) else {
            return Ok(false);
        };
        // No more than that, so that the node's own blocks never depend on the archive.
        let mut periods = match tip.last_block <= base {
            true => tip.period + 1,
            false => archive.period_of(base).map_err(Error::Archive)? + 1,
        };
        // A lost period may have no piece to go on from.
        while periods <= tip.period && archive.lost().contains(&(periods - 1)) {
            periods += 1;
        }
        if periods <= view.periods {
            return Ok(false);
        }
        let archived = self.archived_piece(periods - 1)?;
        let span = archived.span();
        if !chain.keep(span.last.block)? {
            return Ok(false);
        }
        self.flush_through(span.last.block)?;
        let draft = self.folder.copy(&archived, || self.check_open())?;
        let _turn = self.freezing.lock();
        if self.periods() < periods {
            self.pieces.lock().forget_before(periods);
            let piece = draft.publish()?;
            self.pieces.lock().insert(piece);
            self.edit(|view| {
                (view.periods, view.floor, view.span_start) =
                    (periods - 1, (periods - 1, span.after), None);
                view.freeze(span.last);
            });
            self.folder.remove_pieces_before(periods - 1)?;
            tracing::info!(periods, "the index goes on from the archive's periods");
        }
        Ok(true)
    }

    /// Takes all that was given up for frozen, once the log has the rest.
    fn begin_anew(&self, chain: &dyn Chain) -> Result<bool> {
        let Beginning { period, after } = self.beginning();
        let (base, first) = (chain.base(), after.block + 1);
        if self.periods() >= period || base > after.block || self.head() < first {
            return Ok(false);
        }
        let edge = chain.read(first..=first)?[0].parent;
        self.flush_through(after.block)?;
        let _turn = self.freezing.lock();
        self.pieces.lock().forget_before(period);
        self.edit(|view| {
            (view.periods, view.floor, view.span_start) = (period - 1, (period, edge), None);
            view.freeze(edge);
        });
        self.folder.remove_pieces_before(period)?;
        Ok(true)
    }

    /// The first period whose piece the node should keep.
    fn floor_for(&self, (base, frozen, archived): (u64, u64, u64)) -> Result<u64> {
        let most = archived.max(self.first_period()).min(frozen.saturating_sub(KEPT_MIN));
        let Beginning { period: oldest, after } = self.beginning();
        if base == 0 {
            return Ok(0);
        } else if most <= oldest || base <= after.block {
            return Ok(oldest.min(self.first_period()));
        }
        let (view, archive) = (self.view(), self.archive()?);
        let own =
            (most >= view.floor.0).then(|| self.piece(&view, most, Background).ok()).flatten();
        let is_past_all = own.is_some_and(|it| it.span().after.block <= base)
            || archive.tip().is_some_and(|tip| tip.last_block <= base);
        if is_past_all {
            return Ok(most);
        }
        let wanted = most.min(archive.period_of(base + 1).map_err(Error::Archive)?);
        // A thin piece cannot be fetched, and is searched where it is.
        Ok(wanted.max(archive.thinned().min(view.floor.0)))
    }

    fn move_floor(&self, target: u64, chain: &dyn Chain, base: u64) -> Result<bool> {
        let view = self.view();
        let floor = match view.floor.0 {
            floor if floor == target => return Ok(false),
            floor if floor < target => {
                (target, self.any_piece(&view, target, Background)?.span().after)
            }
            // They count as lost, and so come from the log if no archive gives them.
            _ if base == 0 => (0, view.genesis),
            floor => match self.fetch(floor - 1) {
                Err(why) if matches!(self.lower_floor_by_log(chain, &why), Ok(true)) => {
                    return Ok(true);
                }
                // Earlier pieces are searched where they are.
                Err(_) if self.lost_for_good().contains(&(floor - 1)) => return Ok(false),
                fetched => (floor - 1, fetched?.span().after),
            },
        };
        self.edit(|view| view.floor = floor);
        self.pieces.lock().forget_before(floor.0);
        self.folder.remove_pieces_before(floor.0)?;
        Ok(true)
    }

    /// Takes in the period before the floor, which no archive gives, if the log has all of it. Its piece counts as
    /// lost, and so is made again. One at a time, since the archive may only be away.
    fn lower_floor_by_log(&self, chain: &dyn Chain, why: &Error) -> Result<bool> {
        let (view, Beginning { period: oldest, after }) = (self.view(), self.beginning());
        let (floor, end) = view.floor;
        if floor <= oldest || end.block <= chain.base() || !self.pieces.lock().lost.is_empty() {
            return Ok(false);
        }
        let start = if floor - 1 == oldest {
            after.block
        } else {
            self.last_block_of(floor - 2, end.block)?
        };
        if start < chain.base() {
            return Ok(false);
        }
        let edge = chain.read(start + 1..=start + 1)?[0].parent;
        self.edit(|view| view.floor = (floor - 1, edge));
        self.lose(floor - 1, &io::Error::other(why.to_string()));
        Ok(true)
    }

    /// Of a `period` before the floor, whose next ends with block `next`.
    fn last_block_of(&self, period: u64, next: u64) -> Result<u64> {
        let view = self.view();
        let [first, last] = [0, next].map(|it| Posting { tag: Kind::Bound.exact(it), at: 0 });
        for table in view.summaries.iter().flatten() {
            if table.plan().periods.0 == period + 1 {
                return Ok(table.span().after.block);
            } else if table.plan().periods().contains(&period) {
                let found = table.find(first..=last, Order::Descending, 2, Background);
                if let Some(bound) = self.heed(table, found)?.iter().find(|it| it.at == period) {
                    return Ok(bound.tag & VALUE_MAX);
                }
            }
        }
        Ok(self.archived_piece(period)?.span().last.block)
    }

    fn fetch_lost(&self) -> Result<bool> {
        let lost = self.pieces.lock().lost.clone();
        first_success(lost.into_iter().filter(|&it| self.is_archived(it)), |period| {
            self.regain(self.fetch(period)?);
            tracing::info!(period, "the period's index has been fetched from an archive");
            Ok(())
        })
    }

    fn fetch(&self, period: u64) -> Result<Arc<Table>> {
        let draft = self.folder.copy(&*self.archived_piece(period)?, || self.check_open())?;
        metrics::counter!("forewarn_index_fetched_pieces_total").increment(1);
        Ok(draft.publish()?)
    }

    pub(crate) fn find_span(&self) -> Result<()> {
        self.find_span_before(self.first_period())
    }

    /// The span starts with the last period that ends before it, so that the node's own summaries show it to
    /// be long enough. But it starts no later than period `floor`.
    fn find_span_before(&self, floor: u64) -> Result<()> {
        let view = self.view();
        let lost = self.lost_for_good();
        // A lost period ended no later than the next.
        let end_ms = |mut period| loop {
            match self.any_piece(&view, period, Background) {
                Err(_) if lost.contains(&period) && period + 1 < view.periods => period += 1,
                piece => break piece.map(|it| it.header.last_time_ms),
            }
        };
        let mut unsure = 0..floor;
        if floor > 0 {
            let span_ms = u64::try_from(self.options.hash_span.as_millis()).unwrap_or(u64::MAX);
            let start_ms = end_ms(view.periods - 1)?.saturating_sub(span_ms);
            let [first, start] =
                [0, start_ms].map(|ms| Posting { tag: Kind::Time.exact(ms), at: 0 });
            for table in &view.summaries[Family::Hashes as usize] {
                let older = table.find(first..=start, Order::Descending, 1, Background);
                let (first, last) = table.plan().periods;
                match self.heed(table, older).as_deref() {
                    Ok([]) => unsure.end = unsure.end.min(first.saturating_sub(1)),
                    Ok([older]) if older.at < last => unsure = older.at..older.at,
                    Ok([older]) => unsure.start = older.at,
                    _ => {}
                }
            }
            // Nothing says when the periods that were given up ended, but that it was before the first that is left.
            let oldest = self.beginning().period;
            if unsure.start < oldest && !unsure.is_empty() {
                let is_past = oldest < view.periods && end_ms(oldest)? < start_ms;
                unsure = if is_past { oldest..unsure.end } else { unsure.start..unsure.start };
            }
            // From the floor back by doubling, since most often it is near. Both ends are included.
            let mut reach = 0;
            while !unsure.is_empty() {
                let probe = unsure.end - reach.min((unsure.end - unsure.start) / 2);
                unsure = if end_ms(probe)? < start_ms {
                    probe..unsure.end
                } else {
                    unsure.start..probe - 1
                };
                reach = 2 * reach + 1;
            }
        }
        let start = Some(unsure.start.min(floor));
        if view.span_start != start {
            self.edit(|view| view.span_start = start);
        }
        Ok(())
    }
}

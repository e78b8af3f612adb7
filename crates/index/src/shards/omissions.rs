//! Searches a shard, and finds out which periods it says nothing of.
//!
//! A shard's maker leaves out the periods that it knows to be lost, and the keys of those that it knows to be thin.
//! The shard's name does not say which, and its reader may know of neither: a restore or a forced start goes back to
//! before the operator's order. So a shard's silence about a period needs evidence.
//!
//! - A period that any shard leaves out has no time in shard 0, which is rewritten first.
//! - Keys are left out in runs of periods. Where the leaves that were read show no key for a run, one of its pieces
//!   is asked for a key that the shard must then have.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::Summary;
use forewarn_disk::Priority::Query;

use super::{as_stored, plan, shard_of, tags_of};
use crate::pieces::foreign;
use crate::table::{Excerpt, Table};
use crate::{Error, Index, Kind, Order, Posting, Result};

/// More than the summaries of several archives.
const REMEMBERED_MAX: usize = 64;
/// The most runs without keys, after the first, for which a piece is asked.
const RUNS_TRIED_MAX: usize = 4;
/// A leaf has too few postings to show every period of a longer summary.
const SHOWN_PERIODS_MAX: u64 = 256;
/// There a run is put down to chance, unless it should have had this many of them.
const EXPECTED_POSTINGS_MIN: u64 = 12;

/// The periods without a time in each summary that was asked lately, after the digest of its shard 0.
pub type Timeless = VecDeque<(Summary, [u8; 32], Arc<[u64]>)>;

/// What a shard says of a tag.
pub struct Told {
    /// Ascending.
    pub periods: Vec<u64>,
    /// The first periods, if it may lack their keys. Those after them must then be asked about again.
    pub untold: Option<Hole>,
}

pub struct Hole {
    pub periods: Range<u64>,
    /// Why their piece cannot tell. Otherwise it has a key that the shard lacks.
    unsure: Option<Error>,
}

/// Whether a piece has failed because its keys were dropped.
pub(super) fn is_thin(error: &Error) -> bool {
    matches!(error, Error::Archive(cause) if cause.kind() == ErrorKind::Unsupported)
}

fn keys_of(shard: &Table) -> RangeInclusive<Posting> {
    let tags = tags_of(Kind::Key, shard.plan().slice).expect("each shard has some");
    Posting { tag: *tags.start(), at: 0 }..=Posting { tag: *tags.end(), at: u64::MAX }
}

/// Those of `periods` that are not `shown`.
fn runs_without(periods: &Range<u64>, shown: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
    let mut ends = Vec::from_iter(shown.filter(|it| periods.contains(it)).chain([periods.end]));
    ends.sort_unstable();
    let run = |start: &mut u64, end: u64| Some(std::mem::replace(start, end + 1)..end);
    ends.into_iter().scan(periods.start, run).filter(|it| !it.is_empty()).collect()
}

impl Index {
    /// Which of `periods` have `tag`, by an archive's summary. See [`Self::left_out`] too.
    pub(crate) fn ask_shard(
        &self,
        summary: &Summary,
        tag: u64,
        periods: &RangeInclusive<u64>,
    ) -> Result<Told> {
        let (number, range) = (shard_of(summary, tag), Posting::of(as_stored(tag), periods));
        let pages = self.archive()?.shard(summary, number);
        let within = |all: &[Posting]| {
            Vec::from_iter(all.iter().filter(|it| range.contains(it)).map(|it| it.at))
        };
        if Kind::Nonce.marks(tag) {
            let table = Table::buckets_of(&self.folder.medium, plan(summary, number), pages);
            let found = table.find(range.clone(), Order::Ascending, usize::MAX, Query);
            return Ok(Told { periods: within(&self.heed(&table, found)?), untold: None });
        }
        let told = self.read_shard(summary, number, |table| {
            let mut excerpt = self.heed(table, table.excerpt(&range))?;
            let periods = *periods.start()..periods.end() + 1;
            let hole = Kind::Key.marks(tag).then(|| self.hole(table, &mut excerpt, &periods));
            Ok(Told { untold: hole.transpose()?.flatten(), periods: within(&excerpt.postings) })
        })?;
        let thinned = self.archive()?.thinned();
        if told.untold.as_ref().is_some_and(|it| it.unsure.is_none() && it.periods.end > thinned) {
            pages.doubt();
        }
        Ok(told)
    }

    /// The first period that a summary shows to reach `time_ms`.
    pub(crate) fn period_reaching(&self, summary: &Summary, time_ms: u64) -> Result<Option<u64>> {
        let later = Kind::Time.from(time_ms);
        self.read_shard(summary, 0, |table| {
            let excerpt = self.heed(table, table.excerpt(&(*later.start()..=*later.start())))?;
            Ok(excerpt.postings.iter().find(|it| later.contains(it)).map(|it| it.at))
        })
    }

    /// The periods of which a summary may say nothing at all. Ask this after the summary, since it may grow.
    pub(crate) fn left_out(&self, summary: &Summary) -> Result<Vec<u64>> {
        let (timeless, archive) = (self.timeless(summary)?, self.archive()?);
        // 0.5.0 could leave a period out of one shard alone. The period is then damaged.
        let doubted = summary.maker.map(|_| archive.doubted()).unwrap_or_default();
        Ok([&timeless[..], &archive.lost(), &doubted].concat())
    }

    fn timeless(&self, summary: &Summary) -> Result<Arc<[u64]>> {
        let known = self.timeless.lock().iter().find(|it| it.0 == *summary).cloned();
        // This cluster leaves out only what its nodes know of. An ancestor may still be running.
        if let Some((.., periods)) = known.as_ref().filter(|_| summary.maker.is_none()) {
            return Ok(periods.clone());
        }
        let (digest, periods) = self.read_shard(summary, 0, |table| match &known {
            Some((_, digest, periods)) if *digest == table.header.digest => {
                Ok((*digest, periods.clone()))
            }
            _ => {
                let excerpt = self.heed(table, table.excerpt(&Kind::Time.from(0)))?;
                let times = excerpt.postings.iter().filter(|it| Kind::Time.marks(it.tag));
                let runs = runs_without(&summary.range(), times.map(|it| it.at));
                Ok((table.header.digest, runs.into_iter().flatten().collect()))
            }
        })?;
        let mut all = self.timeless.lock();
        all.retain(|it| it.0 != *summary);
        all.push_front((*summary, digest, periods.clone()));
        all.truncate(REMEMBERED_MAX);
        Ok(periods)
    }

    /// Whether a sound shard has the keys of all the periods that still have theirs.
    pub fn is_complete(&self, summary: &Summary, number: u64, bytes: &Bytes) -> Result<bool> {
        match self.hole_in(&self.open_shard(summary, number, Arc::new(bytes.clone()))?)? {
            None => Ok(true),
            Some(Hole { unsure: None, .. }) => Ok(false),
            Some(Hole { unsure: Some(error), .. }) => is_thin(&error).then_some(true).ok_or(error),
        }
    }

    /// The end of the first periods of a merge's input, if it lacks their keys because they are thin. Else 0.
    pub(super) fn thin_start(&self, shard: &Arc<Table>) -> Result<u64> {
        match self.hole_in(shard)? {
            None => Ok(0),
            Some(Hole { periods, unsure: Some(error) }) if is_thin(&error) => Ok(periods.end),
            Some(Hole { unsure, .. }) => Err(unsure.unwrap_or(Error::Archive(foreign(shard)))),
        }
    }

    /// In a shard that is in memory, after the periods that this cluster has thinned.
    fn hole_in(&self, shard: &Arc<Table>) -> Result<Option<Hole>> {
        let ((first, last), thinned) = (shard.plan().periods, self.archive()?.thinned());
        let mut keys = self.heed(shard, shard.excerpt(&keys_of(shard)))?;
        self.hole(shard, &mut keys, &(thinned.clamp(first, last + 1)..last + 1))
    }

    /// Where among `periods` the version that `excerpt` is from may lack keys. It may take a wider one.
    fn hole(
        &self,
        shard: &Arc<Table>,
        excerpt: &mut Excerpt,
        periods: &Range<u64>,
    ) -> Result<Option<Hole>> {
        let (lost, keys) = (self.archive()?.lost(), keys_of(shard));
        let keyed = |excerpt: &Excerpt| {
            Vec::from_iter(excerpt.postings.iter().filter(|it| keys.contains(it)).map(|it| it.at))
        };
        let kept = |mut run: Range<u64>| run.find(|it| !lost.contains(it));
        let first = runs_without(periods, keyed(excerpt).into_iter()).into_iter().next();
        // Thinning leaves out the oldest periods. So if the first has its keys here, all have.
        if let Some(run) = first.filter(|it| it.start == periods.start)
            && let Some(period) = kept(run.clone())
        {
            let near = (*excerpt.range.start()).max(*keys.start());
            let key = self.key_of(period, near..=*keys.end(), Order::Ascending).transpose();
            let before =
                || self.key_of(period, *keys.start()..=near, Order::Descending).transpose();
            match key.or_else(before) {
                None => {}
                Some(Err(error)) => return Ok(Some(Hole { periods: run, unsure: Some(error) })),
                Some(Ok(key)) => {
                    if !excerpt.range.contains(&key) {
                        let high = (*excerpt.range.end()).min(*keys.end());
                        *excerpt =
                            self.heed(shard, shard.excerpt(&(near.min(key)..=high.max(key))))?;
                    }
                    if excerpt.postings.binary_search(&key).is_err() {
                        let shown = keyed(excerpt).into_iter().filter(|it| *it > period).min();
                        let end = shown.unwrap_or(periods.end).min(periods.end);
                        return Ok(Some(Hole { periods: run.start..end, unsure: None }));
                    }
                }
            }
        }
        self.later_hole(shard, excerpt, &keyed(excerpt), periods)
    }

    /// A merge by 0.5.0 copied its inputs' holes. There may be many, so one condemns all of `periods`.
    fn later_hole(
        &self,
        shard: &Table,
        excerpt: &Excerpt,
        keyed: &[u64],
        periods: &Range<u64>,
    ) -> Result<Option<Hole>> {
        let (lost, keys, (first, last)) =
            (self.archive()?.lost(), keys_of(shard), shard.plan().periods);
        let (length, mut runs) = (last + 1 - first, runs_without(periods, keyed.iter().copied()));
        runs.retain(|it| {
            length <= SHOWN_PERIODS_MAX
                || (it.end - it.start) * keyed.len() as u64 >= EXPECTED_POSTINGS_MIN * length
        });
        runs.sort_by_key(|it| it.end - it.start);
        let read = *excerpt.range.start().max(keys.start())..=*excerpt.range.end().min(keys.end());
        let middle = |run: &Range<u64>| {
            (run.start.midpoint(run.end)..run.end).chain(run.clone()).find(|it| !lost.contains(it))
        };
        let tried = runs.iter().rev().filter_map(|it| Some((middle(it)?, it.end)));
        for (period, end) in tried.take(RUNS_TRIED_MAX) {
            match self.key_of(period, read.clone(), Order::Ascending) {
                Ok(None) => {}
                Ok(Some(_)) => return Ok(Some(Hole { periods: periods.clone(), unsure: None })),
                Err(why) => {
                    return Ok(Some(Hole { periods: periods.start..end, unsure: Some(why) }));
                }
            }
        }
        Ok(None)
    }

    /// The first posting in `range` that a shard should have for `period`, by its piece.
    fn key_of(
        &self,
        period: u64,
        range: RangeInclusive<Posting>,
        order: Order,
    ) -> Result<Option<Posting>> {
        let (piece, (low, high)) = (self.piece_for_archive(period)?, range.into_inner());
        let low = Posting { tag: low.tag + u64::from(low.at > period), at: 0 };
        let high = Posting { tag: high.tag - u64::from(high.at < period), at: u64::MAX };
        let found = self.heed(&piece, piece.find(low..=high, order, 1, Query))?;
        Ok(found.first().map(|it| Posting { at: period, ..*it }))
    }

    fn read_shard<T>(
        &self,
        summary: &Summary,
        number: u64,
        read: impl Fn(&Arc<Table>) -> Result<T>,
    ) -> Result<T> {
        let pages = self.archive()?.shard(summary, number);
        let attempt = || read(&self.open_shard(summary, number, pages.clone())?);
        // Pages that were kept from another version may have led it astray.
        attempt().or_else(|error| if pages.forget() { attempt() } else { Err(error) })
    }
}

//! Reads blocks, and pages of the index, from archives.
//!
//! A block is checked against digests that lead to the seal which the cluster's log names. A page has a checksum
//! that covers its table's header, which is in a seal or follows from the log.
//!
//! Either takes one request. Unless they were read lately, a block takes one more for its part's table, and a
//! period up to four for seals.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{
    ArchiveId, Archives, Beginning, Bridge, Digest, Holding, SealId, Summary,
};
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Entry, Payload};
use parking_lot::Mutex;

use crate::archive::{Kind, Name, digest, from_any};
use crate::part::{self, OBJECT_BYTES, Row};
use crate::seal::walk;
use crate::{Archive, Error, Result, Seal};

/// Of each kind. A seal or a part's table takes 48 KiB at most, and most often half of that.
const CACHED_MAX: usize = 256;
/// Longer reads of the index are scans, and are not kept.
const CACHED_PAGES_BYTES_MAX: u64 = 12 << 10;
const MISPLACED: DecodeError = DecodeError("something is not where its seal says");

/// See [`Archives::chain_of_seals`].
type ChainOfSeals = (Option<Beginning>, Option<Bridge>);

#[derive(Default)]
pub struct History {
    /// Each with the chain that it is of.
    seals: Recent<(ChainOfSeals, Arc<Seal>)>,
    tables: Recent<(Name, Vec<Row>)>,
    /// Each with its table's id.
    pages: Recent<(Digest, Bytes)>,
    /// It is asked first, so that one which hangs costs only one read its deadline.
    last_to_answer: Mutex<Option<ArchiveId>>,
    doubts: Mutex<BTreeSet<(ArchiveId, u64)>>,
    remnant: Mutex<Option<SealId>>,
}

/// A table of the index.
pub enum Table {
    Piece(Arc<Seal>),
    Shard(Summary, u64),
}

/// By digest, and the last used first.
struct Recent<T>(Mutex<VecDeque<(Digest, Arc<T>)>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Recent<T> {
    fn get(&self, digest: Digest, read: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let cached = self.0.lock().iter().find(|it| it.0 == digest).map(|it| it.1.clone());
        let value = cached.map_or_else(|| read().map(Arc::new), Ok)?;
        let mut all = self.0.lock();
        all.retain(|it| it.0 != digest);
        all.push_front((digest, value.clone()));
        all.truncate(CACHED_MAX);
        Ok(value)
    }
}

/// The archives in reach that hold something, for one request after another.
struct Holders<'a> {
    history: &'a History,
    chain: ChainOfSeals,
    all: Vec<(&'a Archive, &'a Holding)>,
}

impl Holders<'_> {
    fn ask<T>(&self, period: u64, request: impl Fn(&Archive) -> Result<T>) -> Result<T> {
        let (mut all, first) = (self.all.clone(), *self.history.last_to_answer.lock());
        all.sort_by_key(|it| Some(it.0.id()) != first);
        from_any(all.into_iter().map(|it| it.0), format_args!("period {period}"), |archive| {
            let (answer, mut doubts) = (request(archive), self.history.doubts.lock());
            match answer {
                Ok(_) => *self.history.last_to_answer.lock() = Some(archive.id()),
                Err(ref error) if error.needs_repair() && doubts.len() < CACHED_MAX => {
                    _ = doubts.insert((archive.id(), period))
                }
                Err(_) => {}
            }
            answer
        })
    }

    /// The first seal that `is_late_enough`.
    fn seal(&self, is_late_enough: impl Fn(&SealId) -> bool) -> Result<Arc<Seal>> {
        let (seals, chain) = (&self.history.seals, self.chain);
        let id = |(digest, it): &(Digest, Arc<(_, Arc<Seal>)>)| {
            let Seal { period, last_block, .. } = *it.1;
            (it.0 == chain).then_some(SealId { period, last_block, digest: *digest })
        };
        // One that was reached before is as good a start as the newest.
        let cached = Vec::from_iter(seals.0.lock().iter().filter_map(id));
        let starts = self.all.iter().filter_map(|it| it.1.tip).chain(cached);
        let starts = starts.chain(*self.history.remnant.lock());
        let start = starts.filter(&is_late_enough).min_by_key(|it| it.period).ok_or(MISPLACED)?;
        walk(start, is_late_enough, |id| {
            let read = || Ok((chain, self.ask(id.period, |it| it.seal(id))?.into()));
            Ok(seals.get(id.digest, read)?.1.clone())
        })
    }
}

/// Each call takes the cluster's `state`, and the `archives` that the node reaches.
impl History {
    /// The encoded block, as the log has it.
    pub fn block(&self, state: &Archives, archives: &[Archive], number: u64) -> Result<Bytes> {
        let seal = self.seal_of_block(state, archives, number)?;
        let holders = self.holders_of_period(state, archives, seal.period)?;
        let part = seal.parts.iter().find(|it| it.last_block >= number).ok_or(MISPLACED)?;
        let (name, table) = (part.object.name(seal.period, Kind::Blocks), part.table);
        let full = || {
            let read = |it: &Archive| it.read_range(&name, 0..table.bytes.into(), &table.digest);
            Ok((name, part::blocks(&holders.ask(seal.period, read)?)?))
        };
        let thin = || holders.ask(seal.period, |it| it.thin_rows(seal.period, part));
        let read = |is_thin: bool| {
            let (name, rows) = &*match is_thin {
                true => self.tables.get(name.digest, thin),
                false => self.tables.get(table.digest, full),
            }?;
            let row = rows.iter().nth_back((part.last_block - number) as usize).ok_or(MISPLACED)?;
            holders.ask(seal.period, |it| it.read_range(name, row.range.clone(), &row.digest))
        };
        // What the first form lacked was no damage, unless the second lacks it too.
        let forgive = || self.doubts.lock().retain(|it| it.1 != seal.period);
        match Entry::from_bytes(&thin_or_full(state, seal.period, read, forgive)?)?.payload {
            Payload::Block { number: found, bytes } if found == number => Ok(bytes),
            _ => Err(MISPLACED.into()),
        }
    }

    /// Takes what [`remnant`](crate::remnant) gives, so that the periods up to there can be read.
    pub fn set_remnant(&self, remnant: Option<SealId>) {
        if std::mem::replace(&mut *self.remnant.lock(), remnant) != remnant {
            self.seals.0.lock().clear();
        }
    }

    /// Each archive and period in which a read has met damage, since the last call.
    pub fn take_doubts(&self) -> BTreeSet<(ArchiveId, u64)> {
        std::mem::take(&mut self.doubts.lock())
    }

    pub fn seal_of_block(
        &self,
        state: &Archives,
        archives: &[Archive],
        number: u64,
    ) -> Result<Arc<Seal>> {
        let first = state.beginning().unwrap_or_default().after.block + 1;
        let has_it = |it: &SealId| (first..=it.last_block).contains(&number);
        let holds = |it: &Holding| it.tip.as_ref().is_some_and(has_it);
        self.holders(state, archives, format_args!("block {number}"), holds)?.seal(has_it)
    }

    pub fn seal(&self, state: &Archives, archives: &[Archive], period: u64) -> Result<Arc<Seal>> {
        self.holders_of_period(state, archives, period)?.seal(|it| it.period >= period)
    }

    /// Some of a table's bytes, from the first archive in which they are sound.
    pub fn pages(
        &self,
        (state, archives): (&Archives, &[Archive]),
        table: &Table,
        bytes: Range<u64>,
        is_sound: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Bytes> {
        let holders = match table {
            Table::Piece(seal) => self.holders_of_period(state, archives, seal.period)?,
            Table::Shard(summary, shard) => {
                self.holders(state, archives, "that summary", |it| {
                    it.summaries.all.iter().any(|it| it.summary == *summary && *shard < it.done)
                })?
            }
        };
        let read_as = |archive: &Archive, is_thin| {
            let (mut all, places) = (Vec::new(), table.places(archive, &bytes, is_thin));
            let mut is_there = true;
            for (path, range) in &places {
                let read = archive.get(path, range.clone())?;
                is_there &= read.is_some();
                all.extend_from_slice(&read.unwrap_or_default());
            }
            let path = &places.first().ok_or(MISPLACED)?.0;
            match is_sound(&all) {
                true => Ok(all.into()),
                false if is_thin && is_there && (all.len() as u64) < bytes.end - bytes.start => {
                    Err(Error::Thinned(table.period()))
                }
                false => Err(Error::Damaged(format!("{}/{path}", archive.objects))),
            }
        };
        let read = |archive: &Archive| match table {
            Table::Piece(seal) => {
                thin_or_full(state, seal.period, |it| read_as(archive, it), || ())
            }
            Table::Shard(..) => read_as(archive, false),
        };
        // An ancestor may rewrite its shards at any time.
        let is_inherited = matches!(table, Table::Shard(summary, _) if summary.maker.is_some());
        if is_inherited || bytes.end - bytes.start > CACHED_PAGES_BYTES_MAX {
            return holders.ask(table.period(), read);
        }
        let id = table.id();
        // A summary that is given up is made again under its name.
        let batches = |it: &(_, &Holding)| it.1.summaries.batches;
        let made =
            matches!(table, Table::Shard(..)).then(|| holders.all.iter().map(batches).sum::<u64>());
        let key =
            digest(format!("{id:?} {bytes:?} {made:?} {:?}", state.chain_of_seals()).as_bytes());
        Ok(self.pages.get(key, || Ok((id, holders.ask(table.period(), read)?)))?.1.clone())
    }

    /// Drops a table's cached pages. True if there were any.
    pub fn forget(&self, table: &Table) -> bool {
        let (id, mut all) = (table.id(), self.pages.0.lock());
        let before = all.len();
        all.retain(|it| it.1.0 != id);
        all.len() < before
    }

    /// Has every archive's copy of a table scrubbed.
    pub fn doubt(&self, state: &Archives, table: &Table) {
        let mut doubts = self.doubts.lock();
        let room = CACHED_MAX.saturating_sub(doubts.len());
        doubts.extend(state.iter().map(|it| (*it.0, table.period())).take(room));
    }

    fn holders_of_period<'a>(
        &'a self,
        state: &'a Archives,
        archives: &'a [Archive],
        period: u64,
    ) -> Result<Holders<'a>> {
        self.holders(state, archives, format_args!("period {period}"), |it| it.has(period))
    }

    /// At least one.
    fn holders<'a>(
        &'a self,
        state: &'a Archives,
        archives: &'a [Archive],
        what: impl Display,
        holds: impl Fn(&Holding) -> bool,
    ) -> Result<Holders<'a>> {
        let known = archives.iter().filter_map(|it| Some((it, state.get(&it.id())?)));
        match Vec::from_iter(known.filter(|it| holds(it.1))) {
            all if all.is_empty() => Err(Error::NotHeld(what.to_string())),
            all => Ok(Holders { history: self, chain: state.chain_of_seals(), all }),
        }
    }
}

/// Archives are thinned each at its own pace, so a read tries the likelier form, and then the other.
fn thin_or_full<T>(
    state: &Archives,
    period: u64,
    read: impl Fn(bool) -> Result<T>,
    on_other: impl Fn(),
) -> Result<T> {
    let is_thin = state.thinned().is_some_and(|it| period <= it.period);
    match read(is_thin) {
        Err(damage) if damage.needs_repair() => match read(!is_thin) {
            Err(thin @ Error::Thinned(_)) => Err(thin),
            other => other.inspect(|_| on_other()).or(Err(damage)),
        },
        outcome => outcome,
    }
}

impl Table {
    fn id(&self) -> Digest {
        match self {
            Self::Piece(seal) => digest(&seal.index_header),
            Self::Shard(summary, shard) => digest(format!("{summary:?} {shard}").as_bytes()),
        }
    }

    /// The one with which it is scrubbed.
    fn period(&self) -> u64 {
        match self {
            Self::Piece(seal) => seal.period,
            Self::Shard(it, shard) => {
                it.periods.0 + ((shard + 1) * it.length()).saturating_sub(1) / it.shards()
            }
        }
    }

    /// The objects that have those bytes, and where in each.
    fn places(
        &self,
        archive: &Archive,
        bytes: &Range<u64>,
        is_thin: bool,
    ) -> Vec<(String, Range<u64>)> {
        let seal = match self {
            Self::Piece(seal) => seal,
            Self::Shard(summary, shard) => {
                return vec![(archive.shard_path(summary, *shard), bytes.clone())];
            }
        };
        let kind = if is_thin { Kind::Thin } else { Kind::Index };
        let objects = (0..).step_by(OBJECT_BYTES).zip(&seal.index);
        let places = objects.filter_map(|(start, object): (u64, _)| {
            let [from, to] = [bytes.start, bytes.end]
                .map(|it| it.saturating_sub(start).min(object.bytes.into()));
            (from < to).then(|| (archive.path(&object.name(seal.period, kind)), from..to))
        });
        places.collect()
    }
}

//! The tables of [an archive's summaries](forewarn_cluster::archives::Summaries).
//!
//! A shard has the tags whose fingerprints begin with its number, each at the periods that have it. Shard 0
//! also has the periods' times. Hashes are left out, and nonces take their place in the buckets. All of a
//! summary's shards have as many buckets, so a nonce takes one read, with none for the header.

mod omissions;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::Summary;
use forewarn_disk::Priority::Background;
pub use omissions::{Timeless, Told};

use crate::cover::Family;
use crate::merge::summarise_tags;
use crate::pieces::foreign;
use crate::posting::{Span, VALUE_MAX, top};
use crate::table::{Plan, Role, Sink, Slice, Table, Writer};
use crate::{Edge, Error, Index, Kind, Pages, Posting, Result};

/// In the order of a shard.
const KINDS: [Kind; 6] =
    [Kind::Nonce, Kind::Time, Kind::Transfer, Kind::Address, Kind::Topic, Kind::Key];

fn plan(summary: &Summary, number: u64) -> Plan {
    let (bits, link) = (summary.bits(), summary.link);
    // Periods stand for blocks. The pages' checksums cover the first link, and must tell histories apart.
    let [after, last] = [summary.periods.0, summary.range().end].map(|block| Edge { block, link });
    Plan {
        role: Role::Summary(Family::Tags),
        periods: summary.periods,
        span: Span { after, last },
        hashes: (summary.transactions >> bits).max(1),
        slice: Slice { bits, number },
    }
}

fn as_stored(tag: u64) -> u64 {
    if Kind::Nonce.marks(tag) { tag & VALUE_MAX } else { tag }
}

pub(crate) fn shard_of(summary: &Summary, tag: u64) -> u64 {
    if Kind::Time.marks(tag) { 0 } else { top(tag, summary.bits()) }
}

/// The tags of `kind` in a shard.
fn tags_of(kind: Kind, Slice { bits, number }: Slice) -> Option<RangeInclusive<u64>> {
    let shift = kind.width() - bits;
    match kind {
        Kind::Time => (number == 0).then(|| kind.exact(0)..=kind.exact(u64::MAX)),
        _ => Some(kind.exact(number << shift)..=kind.exact(((number + 1) << shift) - 1)),
    }
}

/// These read the pieces that the node lacks from an archive, if their thread has leave.
impl Index {
    /// Describes a summary of `periods`, of which there is at least one.
    pub fn describe(&self, periods: Range<u64>) -> Result<Summary> {
        let describe = |period| {
            if self.archive()?.lost().contains(&period) {
                return Ok(Summary { periods: (period, period), ..Summary::default() });
            }
            let piece = self.piece_for_archive(period)?;
            let (span, pages) = (piece.span(), piece.tree_pages());
            Ok(Summary {
                periods: (period, period),
                maker: None,
                link: span.last.link,
                transactions: piece.plan().hashes.saturating_sub(span.length()),
                pages: pages.end - pages.start,
            })
        };
        let all = periods.map(describe).collect::<Result<Vec<_>>>()?;
        Ok(all.into_iter().reduce(Summary::and).expect("there is a period"))
    }

    /// Makes a shard. `inputs` are smaller summaries, each with its shard that has these tags. The periods in
    /// none come from their pieces, and the bytes are the same either way.
    pub fn make_shard(
        &self,
        summary: &Summary,
        number: u64,
        inputs: &[(Summary, Bytes)],
    ) -> Result<Bytes> {
        let open = |(input, bytes): &(Summary, Bytes)| {
            let number = number >> (summary.bits() - input.bits());
            self.open_shard(input, number, Arc::new(bytes.clone()))
        };
        let (tables, plan) =
            (inputs.iter().map(open).collect::<Result<Vec<_>>>()?, plan(summary, number));
        let slices = KINDS.iter().filter_map(|&kind| tags_of(kind, plan.slice));
        let mut slices = Vec::from_iter(slices.map(|tags| (tags, Vec::new())));
        // An ancestor may have thinned more than this cluster knows. Keys are only ever lacking at the start.
        let (lost, mut thinned) = (self.archive()?.lost(), self.archive()?.thinned());
        for table in &tables {
            thinned = thinned.max(self.thin_start(table)?);
        }
        let mut period = summary.periods.0;
        while period <= summary.periods.1 {
            if let Some((input, _)) = inputs.iter().find(|it| it.0.periods.0 == period) {
                period = input.range().end;
                continue;
            }
            self.check_open()?;
            if !lost.contains(&period)
                && !self.persist(|| self.add_piece(period, period >= thinned, &mut slices))?
            {
                thinned = thinned.max(period + 1);
            }
            period += 1;
        }
        let mut bytes = Vec::new();
        let mut out = Writer::new(&self.folder.medium, Sink::Memory(&mut bytes), plan);
        for (tags, mut postings) in slices {
            postings.iter_mut().for_each(|it| it.tag = as_stored(it.tag));
            for table in &tables {
                let tags = as_stored(*tags.start())..=as_stored(*tags.end());
                self.heed(table, table.scan_tags(tags, |it| postings.push(it)))?;
            }
            postings.retain(|it| it.at >= thinned || !Kind::Key.marks(it.tag));
            postings.retain(|it| lost.binary_search(&it.at).is_err());
            // A stable sort merges what is already in order.
            postings.sort();
            postings.dedup();
            postings.into_iter().try_for_each(|it| out.push(it))?;
        }
        out.finish()?;
        Ok(bytes.into())
    }

    /// How much of the start of a period's piece serves every search but that for a key.
    pub fn bytes_without_keys(&self, period: u64) -> Result<u64> {
        let piece = self.piece_for_archive(period)?;
        self.heed(&piece, piece.bytes_before(Posting { tag: Kind::Key.exact(0), at: 0 }))
    }

    pub fn is_shard(&self, summary: &Summary, number: u64, bytes: &Bytes) -> bool {
        let table = self.open_shard(summary, number, Arc::new(bytes.clone()));
        table.is_ok_and(|it| it.verify(drop).is_ok())
    }

    /// True if it has added the keys.
    fn add_piece(
        &self,
        period: u64,
        wants_keys: bool,
        slices: &mut [(RangeInclusive<u64>, Vec<Posting>)],
    ) -> Result<bool> {
        let piece = self.piece_for_archive(period)?;
        for (tags, postings) in slices {
            let is_keys = Kind::Key.marks(*tags.start());
            if Kind::Time.marks(*tags.start()) {
                postings
                    .push(Posting { tag: Kind::Time.exact(piece.header.last_time_ms), at: period });
            } else if !is_keys || wants_keys {
                match self.heed(&piece, summarise_tags(&piece, tags.clone(), postings)) {
                    Err(error) if is_keys && omissions::is_thin(&error) => return Ok(false),
                    added => added?,
                }
            }
        }
        Ok(wants_keys)
    }

    fn piece_for_archive(&self, period: u64) -> Result<Arc<Table>> {
        match self.view() {
            view if period < view.periods => self.any_piece(&view, period, Background),
            _ => self.archived_piece(period),
        }
    }

    pub(crate) fn open_shard(
        &self,
        summary: &Summary,
        number: u64,
        pages: Arc<dyn Pages>,
    ) -> Result<Arc<Table>> {
        match Table::open_archived(&self.folder.medium, pages.clone(), pages) {
            Ok(table) if *table.plan() != plan(summary, number) => Err(foreign(&table)),
            table => table,
        }
        .map_err(Error::Archive)
    }
}

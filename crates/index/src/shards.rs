//! The tables of [an archive's summaries](forewarn_cluster::archives::Summaries).
//!
//! A shard has the tags whose fingerprints begin with its number, each at the periods that have it. Shard 0
//! also has the periods' times. Hashes are left out, and nonces take their place in the buckets. All of a
//! summary's shards have as many buckets, so a nonce takes one read, with none for the header.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::Summary;
use forewarn_disk::Priority::{Background, Query};

use crate::cover::Family;
use crate::merge::summarise_tags;
use crate::pieces::foreign;
use crate::posting::{Span, VALUE_MAX, top};
use crate::table::{Plan, Role, Sink, Slice, Table, Writer};
use crate::{Edge, Error, Index, Kind, Order, Pages, Posting, Result};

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
        let mut period = summary.periods.0;
        while period <= summary.periods.1 {
            if let Some((input, _)) = inputs.iter().find(|it| it.0.periods.0 == period) {
                period = input.range().end;
                continue;
            }
            self.check_open()?;
            self.persist(|| self.add_piece(period, &mut slices))?;
            period += 1;
        }
        let (mut bytes, thinned) = (Vec::new(), self.archive()?.thinned());
        let mut out = Writer::new(&self.folder.medium, Sink::Memory(&mut bytes), plan);
        for (tags, mut postings) in slices {
            postings.iter_mut().for_each(|it| it.tag = as_stored(it.tag));
            for table in &tables {
                let tags = as_stored(*tags.start())..=as_stored(*tags.end());
                self.heed(table, table.scan_tags(tags, |it| postings.push(it)))?;
            }
            postings.retain(|it| it.at >= thinned || !Kind::Key.marks(it.tag));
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

    fn add_piece(
        &self,
        period: u64,
        slices: &mut [(RangeInclusive<u64>, Vec<Posting>)],
    ) -> Result<()> {
        let archive = self.archive()?;
        if archive.lost().contains(&period) {
            return Ok(());
        }
        let piece = self.piece_for_archive(period)?;
        for (tags, postings) in slices {
            if Kind::Time.marks(*tags.start()) {
                postings
                    .push(Posting { tag: Kind::Time.exact(piece.header.last_time_ms), at: period });
            } else if !Kind::Key.marks(*tags.start()) || period >= archive.thinned() {
                self.heed(&piece, summarise_tags(&piece, tags.clone(), postings))?;
            }
        }
        Ok(())
    }

    fn piece_for_archive(&self, period: u64) -> Result<Arc<Table>> {
        match self.view() {
            view if period < view.periods => self.any_piece(&view, period, Background),
            _ => self.archived_piece(period),
        }
    }

    fn open_shard(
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

    /// [`Table::find`] in an archive's summary, for one tag, or for times.
    pub(crate) fn find_archived(
        &self,
        summary: &Summary,
        range: RangeInclusive<Posting>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let (tag, archive) = (range.start().tag, self.archive()?);
        let number = shard_of(summary, tag);
        let pages = archive.shard(summary, number);
        let table = match Kind::Nonce.marks(tag) {
            true => Table::buckets_of(&self.folder.medium, plan(summary, number), pages),
            false => self.open_shard(summary, number, pages)?,
        };
        let [low, high] =
            [range.start(), range.end()].map(|it| Posting { tag: as_stored(it.tag), ..*it });
        let found = self.heed(&table, table.find(low..=high, order, limit, Query))?;
        Ok(found.iter().map(|it| it.at).collect())
    }
}

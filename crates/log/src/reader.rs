//! Look-ups by index and by block number. Each takes one disk read, and two more the first time
//! that it enters a sealed segment.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_consensus::LogShape;
use forewarn_disk::{Kind, Priority, ReadFile};
use forewarn_types::{Entry, Payload, Position, planted};

use crate::catalog::Shared;
use crate::format::Table;
use crate::segment::{Segment, damaged, open_file, path};
use crate::{Error, Result, format};

pub const UNSOUND: &str = "the record is unsound";
pub const FOREIGN: &str = "the records are of another chain";

/// Reads the durable entries, committed or not. Every read blocks, and checks its checksums.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) shared: Arc<Shared>,
    pub(crate) priority: Priority,
}

/// Consecutive records of one segment.
struct Extent {
    after: Position,
    is_sealed: bool,
    /// `None` in the archive.
    file: Option<ReadFile>,
    first: u64,
    bounds: Vec<u64>,
}

impl Extent {
    /// From `record` on, until they reach `bytes_max`.
    fn new(
        after: Position,
        table: &Table,
        file: Option<&ReadFile>,
        is_sealed: bool,
        record: usize,
        bytes_max: usize,
    ) -> Self {
        let (first, bounds) =
            (after.index + 1 + record as u64, table.span(record, bytes_max).to_vec());
        Self { after, is_sealed, file: file.cloned(), first, bounds }
    }
}

impl LogReader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, priority: Priority::Query }
    }

    /// A reader whose reads queue at `priority` in place of [`Priority::Query`].
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { shared: self.shared.clone(), priority }
    }

    /// Terms and indexes tell entries apart only within one cluster's history. `judge` says whether
    /// some consecutive entries are of this chain. From now on, those that are not count as damage
    /// in [`Self::entries`] of sealed segments, in checks and in repairs.
    pub fn judge_by(&self, judge: impl Fn(&[Entry]) -> io::Result<bool> + Send + Sync + 'static) {
        *self.shared.judge.write() = Some(Arc::new(judge));
    }

    /// Where the log stood before the first entry that it holds. The default, unless it has a base.
    pub fn base(&self) -> Position {
        self.shared.catalog.read().base()
    }

    /// The last entry, and the last block.
    pub fn end(&self) -> Position {
        self.shared.catalog.read().open.end()
    }

    pub fn shape(&self) -> LogShape {
        self.shared.catalog.read().shape.clone()
    }

    /// The first index of each segment.
    pub fn segments(&self) -> Vec<u64> {
        let catalog = self.shared.catalog.read();
        catalog.sealed.iter().chain([&catalog.open.after]).map(|after| after.index + 1).collect()
    }

    /// About how much of the log follows `index`, counted in whole segments.
    pub fn bytes_after(&self, index: u64) -> u64 {
        /// The sizes of the rest are guessed from these, so a long log takes no longer.
        const SAMPLED_MAX: usize = 64;
        let catalog = self.shared.catalog.read();
        let later = &catalog.sealed[catalog.sealed.partition_point(|after| after.index < index)..];
        let (count, sample) =
            (later.len(), later[later.len().saturating_sub(SAMPLED_MAX)..].to_vec());
        let open = if catalog.open.after.index < index { 0 } else { catalog.open.table.end() };
        drop(catalog);
        // Not through links, since the archive may hang.
        let file =
            |&after| self.shared.disk.volume().stat_link(&path(&self.shared.dir, after)).ok()?;
        let files = sample.iter().filter_map(file).filter(|file| file.kind == Kind::File);
        let sizes = Vec::from_iter(files.map(|file| file.bytes));
        open + sizes.iter().sum::<u64>() * count as u64 / sizes.len().max(1) as u64
    }

    /// The encoded block `number`, never one that was withdrawn. Block 0 is not in the log. It is not judged,
    /// since the caller decodes it anyway: see [`Self::reject_block`].
    pub fn block(&self, number: u64) -> Result<Bytes> {
        Ok(self.find_block(number)?.1)
    }

    /// See [`LogShape::span_of_block`].
    pub fn span_of_block(&self, number: u64) -> std::ops::Range<u64> {
        self.shared.catalog.read().shape.span_of_block(number)
    }

    /// The index of the entry that holds block `number`.
    pub fn index_of_block(&self, number: u64) -> Result<u64> {
        Ok(self.find_block(number)?.0)
    }

    fn find_block(&self, number: u64) -> Result<(u64, Bytes)> {
        if number == 0 {
            return Err(Error::NoBlock(number));
        }
        let span = self.span_of_block(number);
        let entries = self.read(
            |after| after.index < span.start || after.index < span.end && after.block < number,
            |after, table| table.record_of_block(after.block, number),
            1,
            false,
        )?;
        match entries.into_iter().next().map(|entry| (entry.id.index, entry.payload)) {
            Some((at, Payload::Block { number: found, bytes })) if found == number => {
                Ok((at, bytes))
            }
            _ => Err(Error::NoBlock(number)),
        }
    }

    /// Entries from `first` on: at least one, and no more once they reach `bytes_max` or a
    /// segment's end. None past the log's end. They share one allocation.
    pub fn entries(&self, first: u64, bytes_max: usize) -> Result<Vec<Entry>> {
        let (reached, record) = entry_at(first.max(1));
        self.read(reached, record, bytes_max, true)
    }

    /// The same, but with a no-op for each block that was withdrawn. They must not be copied to a log.
    pub fn chain_entries(&self, first: u64, bytes_max: usize) -> Result<Vec<Entry>> {
        Ok(self.shared.without_withdrawn(self.entries(first, bytes_max)?))
    }

    /// The length of the records after `after` and up to `last`. `None` unless the log has them all.
    pub(crate) fn record_bytes(&self, mut after: u64, last: u64) -> Result<Option<u64>> {
        if after < self.base().index {
            return Ok(None);
        }
        let mut bytes = 0;
        while after < last {
            let (reached, record) = entry_at(after + 1);
            let Some(Extent { bounds, .. }) = self.locate(reached, record, usize::MAX).1? else {
                return Ok(None);
            };
            let count = (bounds.len() as u64 - 1).min(last - after);
            (bytes, after) = (bytes + bounds[count as usize] - bounds[0], after + count);
        }
        Ok(Some(bytes))
    }

    /// The first index of the newest segment in which a read has met damage, for [`Self::repair`].
    pub fn damage(&self) -> Option<u64> {
        self.shared.damage.lock().last().copied()
    }

    fn read(
        &self,
        reached: impl Fn(&Position) -> bool,
        record: impl Fn(Position, &Table) -> Option<usize>,
        bytes_max: usize,
        judges: bool,
    ) -> Result<Vec<Entry>> {
        let load = |extent: Extent| match self.load(&extent)? {
            entries if judges && extent.is_sealed && !self.shared.is_of_chain(&entries)? => {
                Err(damaged(&path(&self.shared.dir, extent.after), extent.first, FOREIGN))
            }
            entries => Ok(entries),
        };
        let mut truncations = None;
        loop {
            let (after, extent) = self.locate(&reached, &record, bytes_max);
            let entries = extent.and_then(|it| it.map_or(Ok(Vec::new()), load));
            if let Err(Error::BeforeBase(_)) = entries {
                return entries;
            }
            // A truncation may have overtaken the read, so only a failure with none between counts.
            if entries.is_err() {
                let now = *self.shared.truncations.lock();
                if truncations.replace(now) != Some(now) {
                    continue;
                }
            }
            return self.shared.noting_damage(after, entries).or_else(|error| {
                let held = self.held(after).and_then(|Segment { file, table, .. }| {
                    Some(Extent::new(
                        after,
                        &table,
                        Some(&file),
                        true,
                        record(after, &table)?,
                        bytes_max,
                    ))
                });
                held.and_then(|extent| load(extent).ok()).ok_or(error)
            });
        }
    }

    /// Also gives the segment's `after`.
    fn locate(
        &self,
        reached: impl Fn(&Position) -> bool,
        record: impl Fn(Position, &Table) -> Option<usize>,
        bytes_max: usize,
    ) -> (Position, Result<Option<Extent>>) {
        let locate = |after: Position, table: &Table, file: Option<&ReadFile>, is_sealed| {
            record(after, table)
                .map(|record| Extent::new(after, table, file, is_sealed, record, bytes_max))
        };
        let catalog = self.shared.catalog.read();
        if let base = catalog.base()
            && !reached(&base)
        {
            return (base, Err(Error::BeforeBase(base)));
        }
        let Some(span @ (after, _)) = catalog.sealed_span(reached) else {
            let open = &catalog.open;
            return (open.after, Ok(locate(open.after, &open.table, Some(&open.file), false)));
        };
        drop(catalog);
        let extent = self.shared.sealed(span, self.priority).and_then(|segment| {
            let unsound = after.index + 1 + segment.table.records() as u64;
            let damage = || damaged(&path(&self.shared.dir, after), unsound, UNSOUND);
            match locate(after, &segment.table, segment.file.as_ref(), true) {
                // That fault may pass, so it must not be taken for damage.
                None if segment.is_unread => {
                    let read = move |shared: &Shared, priority| {
                        shared.by_footer(span, priority).map(|it| it.table)
                    };
                    let table = self.shared.reach(after, self.priority, read)?;
                    self.shared.forget(after);
                    locate(after, &table, segment.file.as_ref(), true).ok_or_else(damage)
                }
                extent => extent.ok_or_else(damage),
            }
        });
        (after, extent.map(Some))
    }

    fn load(
        &self,
        &Extent { after, ref file, first, ref bounds, .. }: &Extent,
    ) -> Result<Vec<Entry>> {
        let (start, end) = (bounds[0], bounds[bounds.len() - 1]);
        let read = move |shared: &Shared, file: &ReadFile, priority| {
            let read = shared.disk.read_blocking(file, start, (end - start) as usize, priority);
            read.map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof => damaged(file.path(), first, "the file is cut short"),
                _ => error.into(),
            })
        };
        let bytes = Bytes::from(match file {
            Some(file) => read(&self.shared, file, self.priority)?,
            None => self.shared.reach(after, self.priority, move |shared, priority| {
                read(shared, &open_file(&shared.disk, &shared.dir, after)?, priority)
            })?,
        });
        let parse = |(index, bounds): (u64, &[u64])| {
            let record = bytes.slice((bounds[0] - start) as usize..(bounds[1] - start) as usize);
            format::parse_record(&record, bounds[0]).filter(|entry| entry.id.index == index)
        };
        // The sound entries are given first, so the error comes to whoever asks for the next.
        let mut entries = Vec::with_capacity(bounds.len() - 1);
        entries.extend((first..).zip(bounds.windows(2)).map_while(parse));
        let catalog = self.shared.catalog.read();
        let is_own =
            |it: &&Entry| catalog.shape.contains(it.id) || planted("repair-keeps-foreign-records");
        entries.truncate(entries.iter().take_while(is_own).count());
        match entries.is_empty() {
            true => Err(damaged(&path(&self.shared.dir, after), first, UNSOUND)),
            false => Ok(entries),
        }
    }
}

/// How to find the segment of the entry `index`, and its record there.
fn entry_at(
    index: u64,
) -> (impl Fn(&Position) -> bool, impl Fn(Position, &Table) -> Option<usize>) {
    let record = move |after: Position, table: &Table| {
        let record = (index - after.index - 1) as usize;
        (record < table.records()).then_some(record)
    };
    (move |after: &Position| after.index < index, record)
}

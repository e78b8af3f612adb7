//! Look-ups by index and by block number. Each takes one disk read, and two more the first time
//! that it enters a sealed segment.

use std::fs;
use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_consensus::LogShape;
use forewarn_disk::{Priority, ReadFile};
use forewarn_types::{Entry, Payload, Position};

use crate::catalog::Shared;
use crate::segment::{Segment, damaged, path};
use crate::{Error, Result, format};

/// Damaged segments remembered for repair. Older ones are found again by a later read.
const DAMAGE_MAX: usize = 64;

/// Reads the durable entries, committed or not. Every read blocks, and checks its checksums.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) shared: Arc<Shared>,
    pub(crate) priority: Priority,
}

/// Consecutive records of one segment.
struct Extent {
    file: ReadFile,
    first: u64,
    bounds: Vec<u64>,
}

impl LogReader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, priority: Priority::Query }
    }

    /// A reader whose reads queue at `priority` in place of [`Priority::Query`].
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { shared: self.shared.clone(), priority }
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
        let (count, sample) = (later.len(), later[..later.len().min(SAMPLED_MAX)].to_vec());
        let open = if catalog.open.after.index < index { 0 } else { catalog.open.table.end() };
        drop(catalog);
        let size = |&after| fs::metadata(path(&self.shared.dir, after)).map_or(0, |it| it.len());
        open + sample.iter().map(size).sum::<u64>() * count as u64 / sample.len().max(1) as u64
    }

    /// The encoded block `number`. Block 0 is not in the log.
    pub fn block(&self, number: u64) -> Result<Bytes> {
        Ok(self.find_block(number)?.1)
    }

    /// The index of the entry that holds block `number`.
    pub fn index_of_block(&self, number: u64) -> Result<u64> {
        Ok(self.find_block(number)?.0)
    }

    fn find_block(&self, number: u64) -> Result<(u64, Bytes)> {
        if number == 0 {
            return Err(Error::NoBlock(number));
        }
        let entries = self.read(
            |after| after.block < number,
            |segment| segment.table.record_of_block((number - segment.after.block - 1) as usize),
            1,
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
        self.read(reached, record, bytes_max)
    }

    /// The length of the records after `after` and up to `last`. `None` if the log ends before that.
    pub(crate) fn record_bytes(&self, mut after: u64, last: u64) -> Result<Option<u64>> {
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

    /// Notes damage in the segment that starts at `after`, if `result` is such.
    pub(crate) fn noting_damage<T>(&self, after: Position, result: Result<T>) -> Result<T> {
        if let Err(error @ Error::Damaged { .. }) = &result {
            let mut damage = self.shared.damage.lock();
            if damage.insert(after.index + 1) {
                tracing::error!("{error}");
            }
            if damage.len() > DAMAGE_MAX {
                damage.pop_first();
            }
        }
        result
    }

    fn read(
        &self,
        reached: impl Fn(&Position) -> bool,
        record: impl Fn(&Segment) -> Option<usize>,
        bytes_max: usize,
    ) -> Result<Vec<Entry>> {
        let mut truncations = None;
        loop {
            let (after, extent) = self.locate(&reached, &record, bytes_max);
            let entries = extent.and_then(|it| it.map_or(Ok(Vec::new()), |at| self.load(&at)));
            // A truncation may have overtaken the read, so only a failure with none between counts.
            if entries.is_err() {
                let now = *self.shared.truncations.lock();
                if truncations.replace(now) != Some(now) {
                    continue;
                }
            }
            return self.noting_damage(after, entries);
        }
    }

    /// Also gives the segment's `after`.
    fn locate(
        &self,
        reached: impl Fn(&Position) -> bool,
        record: impl Fn(&Segment) -> Option<usize>,
        bytes_max: usize,
    ) -> (Position, Result<Option<Extent>>) {
        let locate = |segment: &Segment| {
            record(segment).map(|record| Extent {
                file: segment.file.clone(),
                first: segment.after.index + 1 + record as u64,
                bounds: segment.table.span(record, bytes_max).to_vec(),
            })
        };
        let catalog = self.shared.catalog.read();
        match catalog.sealed_span(reached) {
            None => {
                let found = (catalog.open.after, Ok(locate(&catalog.open)));
                drop(catalog);
                found
            }
            Some(span) => {
                drop(catalog);
                (span.0, self.shared.sealed(span, self.priority).map(|segment| locate(&segment)))
            }
        }
    }

    fn load(&self, Extent { file, first, bounds }: &Extent) -> Result<Vec<Entry>> {
        let (start, end) = (bounds[0], bounds[bounds.len() - 1]);
        let read =
            self.shared.disk.read_blocking(file, start, (end - start) as usize, self.priority);
        let bytes = Bytes::from(read.map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => damaged(file.path(), *first, "the file is cut short"),
            _ => error.into(),
        })?);
        let mut entries = Vec::with_capacity(bounds.len() - 1);
        for (index, bounds) in (*first..).zip(bounds.windows(2)) {
            let record = bytes.slice((bounds[0] - start) as usize..(bounds[1] - start) as usize);
            match format::parse_record(&record, bounds[0]).filter(|entry| entry.id.index == index) {
                Some(entry) => entries.push(entry),
                // The sound entries are given first, so the error comes to whoever asks for this.
                None if index > *first => break,
                None => return Err(damaged(file.path(), index, "the record is unsound")),
            }
        }
        Ok(entries)
    }
}

/// How to find the segment of the entry `index`, and its record there.
fn entry_at(index: u64) -> (impl Fn(&Position) -> bool, impl Fn(&Segment) -> Option<usize>) {
    let record = move |segment: &Segment| {
        let record = (index - segment.after.index - 1) as usize;
        (record < segment.table.records()).then_some(record)
    };
    (move |after: &Position| after.index < index, record)
}

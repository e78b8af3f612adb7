//! What damaged records still show of the entries that they held.

use std::collections::BTreeSet;

use bytes::Bytes;
use forewarn_disk::ReadFile;
use forewarn_types::{Entry, LogId, Payload};

use super::{Remains, read};
use crate::Result;
use crate::format::{self, HEADER_BYTES, Header, Link, SEGMENT_MAGIC};
use crate::segment::Record;

/// More than this are not worth a peer's time at each attempt: a client may have shaped thousands.
const GAPS_MAX: usize = 8;

pub struct Traces {
    /// Whether the damaged record held the entry. `None` if too little of it is left to tell.
    pub matches: Option<bool>,
    /// The first block after it, unless more damage comes first.
    pub next_block: Option<Bytes>,
}

impl Remains {
    /// Compares `entry` with the record before that of `next`. `None` if `next` is not here.
    pub fn traces(&self, entry: &Entry, next: LogId) -> Result<Option<Traces>> {
        let mut segments = self.ends.iter().flat_map(|end| &end.segments);
        let Some((file, records)) = segments.find_map(|(_, file, records)| {
            Some((file, &records[records.binary_search_by_key(&next, |it| it.id).ok()?..]))
        }) else {
            return Ok(None);
        };
        let mut next_block = None;
        for (_, record) in (next.index..).zip(records).take_while(|(at, it)| it.id.index == *at) {
            let bytes = self.read(file, record.offset, record.bytes)?;
            if let Some(Entry { payload: Payload::Block { bytes, .. }, .. }) =
                format::parse_record(&bytes, record.offset)
            {
                next_block = Some(bytes);
                break;
            }
        }
        let Record { offset, .. } = records[0];
        let header = Header::parse(&self.read(file, offset, HEADER_BYTES)?, offset);
        let matches = match header.and_then(|it| it.link.follows(entry.id.term, next)) {
            Some(false) => Some(false),
            named => self.matches(entry, file, &records[0])?.or(named),
        };
        Ok(Some(Traces { matches, next_block }))
    }

    /// The index of the first entry in each stretch of damage that a record in doubt follows.
    pub fn gaps(&self) -> Vec<u64> {
        let segments = self.ends.iter().flat_map(|end| &end.segments);
        let gaps = segments.flat_map(|(after, _, records)| gaps(*after, records));
        gaps.map(|(index, _)| index).take(GAPS_MAX).collect()
    }

    /// `entries` are a peer's, from the start of one of the [`Self::gaps`]. Forgets the records that
    /// they show to be only bytes inside a block, and returns whether there were any. Nothing less
    /// will do, since a record that is true may be the last copy.
    pub fn refute(&mut self, entries: &[Entry]) -> Result<bool> {
        let (disk, mut has_refuted) = (&self.log.shared.disk, false);
        let first = entries.first().map(|entry| entry.id.index);
        for (after, file, records) in self.ends.iter_mut().flat_map(|end| &mut end.segments) {
            let gap = gaps(*after, records).find(|(index, _)| Some(*index) == first);
            let Some((_, mut start)) = gap else { continue };
            let mut false_ones = BTreeSet::new();
            for entry in entries {
                let mut host = Vec::new();
                let end =
                    start + format::put_record(&mut host, entry, Link::default(), start) as u64;
                let later = &records[records.partition_point(|it| it.offset <= start)..];
                for it in later.iter().take_while(|it| it.in_doubt && it.end() <= end) {
                    let found = read(disk, file, it.offset, it.bytes)?;
                    if host[(it.offset - start) as usize..].starts_with(&found) {
                        false_ones.insert(it.offset);
                    }
                }
                start = end;
            }
            records.retain(|record| !false_ones.contains(&record.offset));
            has_refuted |= !false_ones.is_empty();
        }
        Ok(has_refuted)
    }

    /// Forgets the records in doubt that are better than `newest`, and returns whether there were any.
    /// Nothing that has committed may be better.
    pub fn forget_doubts_past(&mut self, newest: LogId) -> bool {
        let segments = self.ends.iter_mut().flat_map(|end| &mut end.segments);
        let is_dead = |it: &mut Record| it.in_doubt && it.id > newest;
        segments.flat_map(|(.., records)| records.extract_if(.., is_dead)).count() > 0
    }

    fn matches(&self, entry: &Entry, file: &ReadFile, next: &Record) -> Result<Option<bool>> {
        let mut expected = Vec::new();
        let length = format::put_record(&mut expected, entry, Link::default(), 0);
        let room = next.offset - SEGMENT_MAGIC.len() as u64;
        if room < length as u64 {
            // With no room at all, the record is in the segment before.
            return Ok((room > 0).then_some(false));
        }
        let found = self.read(file, next.offset - length as u64, length)?;
        // The length, the body's checksum and the body. Any two name the entry.
        let fields = [0..4, 8..12, HEADER_BYTES..length].into_iter();
        let agree = fields.filter(|it| found[it.clone()] == expected[it.clone()]).count() >= 2;
        // Unless a header is lost, two would have agreed.
        Ok((agree || !next.in_doubt).then_some(agree))
    }

    fn read(&self, file: &ReadFile, offset: u64, length: usize) -> Result<Bytes> {
        read(&self.log.shared.disk, file, offset, length)
    }
}

/// The index and the offset at which each begins, in a segment that follows the entry `after`.
fn gaps(after: u64, records: &[Record]) -> impl Iterator<Item = (u64, u64)> {
    let next = records.iter().map(|record| (record.id.index.saturating_add(1), record.end()));
    let starts = [(after + 1, SEGMENT_MAGIC.len() as u64)].into_iter().chain(next);
    let is_gap =
        |((_, start), record): &((u64, u64), &Record)| record.in_doubt && record.offset > *start;
    starts.zip(records).filter(is_gap).map(|(start, _)| start)
}

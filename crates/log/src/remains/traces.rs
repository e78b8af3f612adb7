//! What damaged records still show of the entries that they held.

use bytes::Bytes;
use forewarn_disk::{Priority, ReadFile};
use forewarn_types::{Entry, LogId, Payload};

use super::Remains;
use crate::Result;
use crate::format::{self, HEADER_BYTES, SEGMENT_MAGIC};
use crate::segment::Record;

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
        Ok(Some(Traces { matches: self.matches(entry, file, &records[0])?, next_block }))
    }

    fn matches(&self, entry: &Entry, file: &ReadFile, next: &Record) -> Result<Option<bool>> {
        let mut expected = Vec::new();
        let length = format::put_record(&mut expected, entry, 0, 0);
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
        Ok(self.log.shared.disk.read_blocking(file, offset, length, Priority::Needed)?.into())
    }
}

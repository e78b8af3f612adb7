//! The bytes of a segment, and of the term file. Fixed-width numbers are little-endian.
//!
//! ```text
//! segment   "FWLOG\0\0" and the version (1), records, and once it is sealed, a footer
//! record    body length (u32), place (u16), step (u16), CRC-32 of the body, CRC-32 of those twelve
//!           bytes and the record's offset (u64); then the body: an `Entry` in its wire encoding
//! footer    table, shape, their length (u32), CRC-32 of them
//! table     list of varints, one a record: its whole length times two, plus one for a block
//! shape     the log up to the segment's end: last index, list of each term's first `LogId`,
//!           list of (index, `Members`), and up to the end, the index and id of each bar
//! term      "FWTERM\0" and the version (1), the term (u64), CRC-32 of both
//! ```
//!
//! A record's *place* counts the records before it in the same write. All before those were
//! durable by then, which is how damage is told from a torn write.
//!
//! Its *step* names the entry before it, which may be destroyed, or in a file that is an old copy: 1
//! plus the difference of their terms, modulo 65,535. Releases before 0.4.0 wrote 0.

use bytes::Bytes;
use forewarn_consensus::LogShape;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Entry, LogId, Payload};

pub const SEGMENT_MAGIC: &[u8; 8] = b"FWLOG\0\0\x01";
pub const TERM_MAGIC: &[u8; 8] = b"FWTERM\0\x01";
pub const HEADER_BYTES: usize = 16;
pub const TRAILER_BYTES: usize = 8;

/// A record's header, checked.
pub struct Header {
    pub body_bytes: usize,
    pub link: Link,
    body_checksum: u32,
}

/// What a record says of those before it. The default says nothing.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub place: u16,
    step: u16,
}

/// Where a segment's records are.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// The start of each record, then the end of the last.
    offsets: Vec<u64>,
    /// Which records are blocks.
    blocks: Vec<u32>,
}

/// Appends the record for `entry`, to be written at `offset`, and returns its length.
pub fn put_record(out: &mut Vec<u8>, entry: &Entry, link: Link, offset: u64) -> usize {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    entry.encode(out);
    fill_header(&mut out[start..], link, offset);
    out.len() - start
}

pub fn fill_header(record: &mut [u8], link: Link, offset: u64) {
    let (header, body) = record.split_at_mut(HEADER_BYTES);
    let body_bytes = u32::try_from(body.len()).expect("an entry is smaller than 4 GiB");
    header[..4].copy_from_slice(&body_bytes.to_le_bytes());
    header[4..8].copy_from_slice([link.place, link.step].map(u16::to_le_bytes).as_flattened());
    header[8..12].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    let checksum = header_checksum(header, offset);
    header[12..].copy_from_slice(&checksum.to_le_bytes());
}

/// The entry in `record`, if that is one whole, sound record that belongs at `offset`.
pub fn parse_record(record: &Bytes, offset: u64) -> Option<Entry> {
    let header = Header::parse(record, offset)?;
    let body = record.slice(HEADER_BYTES..);
    let sound = body.len() == header.body_bytes && crc32fast::hash(&body) == header.body_checksum;
    sound.then(|| Entry::from_bytes(&body).ok())?
}

impl Link {
    /// For the entry `id`, which follows one of `term_before`.
    pub fn new(place: usize, term_before: u64, id: LogId) -> Self {
        let step = 1 + id.term.wrapping_sub(term_before) % u64::from(u16::MAX);
        Self { place: place.try_into().unwrap_or(u16::MAX), step: step as u16 }
    }

    /// Whether the entry before `id` was of `term_before`. `None` if the record does not say.
    pub fn follows(self, term_before: u64, id: LogId) -> Option<bool> {
        (self.step > 0).then(|| self.step == Self::new(0, term_before, id).step)
    }
}

impl Header {
    pub fn parse(bytes: &[u8], offset: u64) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES)?;
        (word(bytes, 3) == header_checksum(bytes, offset)).then(|| Self {
            body_bytes: word(bytes, 0) as usize,
            link: Link { place: word(bytes, 1) as u16, step: (word(bytes, 1) >> 16) as u16 },
            body_checksum: word(bytes, 2),
        })
    }
}

fn header_checksum(header: &[u8], offset: u64) -> u32 {
    let mut covered = [0; 20];
    covered[..12].copy_from_slice(&header[..12]);
    covered[12..].copy_from_slice(&offset.to_le_bytes());
    crc32fast::hash(&covered)
}

fn word(bytes: &[u8], nth: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[nth])
}

impl Default for Table {
    fn default() -> Self {
        Self { offsets: vec![SEGMENT_MAGIC.len() as u64], blocks: Vec::new() }
    }
}

impl Table {
    pub fn records(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// Where the next record goes.
    pub fn end(&self) -> u64 {
        self.offsets[self.records()]
    }

    pub fn record_of_block(&self, nth: usize) -> Option<usize> {
        self.blocks.get(nth).map(|&record| record as usize)
    }

    /// The bounds of the records from `first` on: at least one, and no more once they reach
    /// `bytes_max`.
    pub fn span(&self, first: usize, bytes_max: usize) -> &[u64] {
        let rest = &self.offsets[first..];
        let within = rest.partition_point(|offset| offset - rest[0] < bytes_max.max(1) as u64);
        &rest[..rest.len().min(within + 1)]
    }

    pub fn push(&mut self, entry: &Entry, record_bytes: usize) {
        self.push_length(record_bytes as u64, matches!(entry.payload, Payload::Block { .. }));
    }

    pub fn truncate(&mut self, records: usize) {
        self.offsets.truncate(records + 1);
        self.blocks.retain(|&record| (record as usize) < records);
    }

    fn push_length(&mut self, record_bytes: u64, is_block: bool) {
        if is_block {
            self.blocks.push(self.records() as u32);
        }
        self.offsets.push(self.end().saturating_add(record_bytes));
    }
}

pub fn encode_footer(table: &Table, shape: &LogShape) -> Vec<u8> {
    let mut out = Vec::new();
    put_varint(&mut out, table.records() as u64);
    for (record, bounds) in table.offsets.windows(2).enumerate() {
        let is_block = table.blocks.binary_search(&(record as u32)).is_ok();
        put_varint(&mut out, (bounds[1] - bounds[0]) << 1 | u64::from(is_block));
    }
    put_varint(&mut out, shape.last_index);
    shape.term_starts.encode(&mut out);
    put_varint(&mut out, shape.members.len() as u64);
    for (index, members) in &shape.members {
        put_varint(&mut out, *index);
        members.encode(&mut out);
    }
    for &(index, id) in &shape.bars {
        put_varint(&mut out, index);
        out.push(id);
    }
    let trailer = [out.len() as u32, crc32fast::hash(&out)];
    out.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
    out
}

/// The whole length of the footer that ends with `trailer`. Unchecked.
pub fn footer_bytes(trailer: &[u8]) -> u64 {
    u64::from(word(trailer, 0)) + TRAILER_BYTES as u64
}

pub fn decode_footer(footer: &[u8]) -> Result<(Table, LogShape), DecodeError> {
    let (body, trailer) =
        footer.split_last_chunk::<TRAILER_BYTES>().ok_or(DecodeError("cut short"))?;
    if footer_bytes(trailer) != footer.len() as u64 || word(trailer, 1) != crc32fast::hash(body) {
        return Err(DecodeError("wrong checksum"));
    }
    let mut reader = Reader::new(body);
    let mut table = Table::default();
    for _ in 0..reader.count()? {
        let record = reader.varint()?;
        table.push_length(record >> 1, record & 1 == 1);
    }
    let last_index = reader.varint()?;
    let term_starts: Vec<LogId> = reader.read()?;
    let members = (0..reader.count()?)
        .map(|_| Ok((reader.varint()?, reader.read()?)))
        .collect::<Result<_, _>>()?;
    let mut bars = Vec::new();
    while reader.remaining() > 0 {
        bars.push((reader.varint()?, reader.byte()?));
    }
    Ok((table, LogShape { term_starts, members, bars, last_index }))
}

/// A file of one number, such as the term.
pub fn encode_number(magic: &[u8; 8], number: u64) -> Vec<u8> {
    let mut out = [*magic, number.to_le_bytes()].concat();
    out.extend(crc32fast::hash(&out).to_le_bytes());
    out
}

pub fn decode_number(magic: &[u8; 8], bytes: &[u8]) -> Option<u64> {
    let number = u64::from_le_bytes(*bytes.get(magic.len()..)?.first_chunk()?);
    (encode_number(magic, number) == bytes).then_some(number)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn block(term: u64, bytes: Vec<u8>) -> Entry {
        let payload = Payload::Block { number: 1, bytes: bytes.into() };
        Entry { id: LogId { term, index: 1 }, payload }
    }

    /// A change to these bytes needs a new version in the magic.
    #[test]
    fn the_record_format_is_pinned() {
        let mut record = Vec::new();
        let entry = block(2, b"ab".into());
        put_record(&mut record, &entry, Link::new(3, 0, entry.id), 8);
        assert_eq!(record[4..8], [3, 0, 3, 0]);
        record.clear();
        put_record(&mut record, &entry, Link { place: 3, step: 0 }, 8);
        assert_eq!(record, b"\x07\x00\x00\x00\x03\x00\x00\x00\x0b\xa7\x0d\xdf\xc4\x9c\x28\x83\x02\x01\x02\x01\x02ab");
    }

    proptest! {
        #[test]
        fn a_changed_moved_or_cut_record_is_rejected(
            term: u64, bytes: Vec<u8>, offset in 0..1u64 << 32, bit: usize,
        ) {
            let (entry, mut record) = (block(term, bytes), Vec::new());
            put_record(&mut record, &entry, Link::default(), offset);
            let whole = Bytes::from(record.clone());
            prop_assert_eq!(parse_record(&whole, offset), Some(entry));
            prop_assert_eq!(parse_record(&whole, offset + 1), None);
            let at = bit / 8 % record.len();
            prop_assert_eq!(parse_record(&whole.slice(..at), offset), None);
            record[at] ^= 1 << (bit % 8);
            prop_assert_eq!(parse_record(&record.into(), offset), None);
        }

        #[test]
        fn a_footer_round_trips_and_a_changed_one_is_rejected(
            records: Vec<(u16, bool)>, term: u64, barred: Option<u8>, bit: usize,
        ) {
            let (mut table, mut shape) = (Table::default(), LogShape::default());
            records.iter().for_each(|&(bytes, is_block)| table.push_length(bytes.into(), is_block));
            shape.push(&block(term, Vec::new()));
            if let Some(id) = barred {
                shape.push(&Entry { id: LogId { term, index: 2 }, payload: Payload::Bar(id) });
            }
            let mut footer = encode_footer(&table, &shape);
            prop_assert_eq!(decode_footer(&footer), Ok((table, shape)));
            let at = bit / 8 % footer.len();
            footer[at] ^= 1 << (bit % 8);
            prop_assert!(decode_footer(&footer).is_err());
        }

        #[test]
        fn no_bytes_panic_a_decoder_even_with_the_right_checksum(mut bytes: Vec<u8>) {
            prop_assert_eq!(decode_number(TERM_MAGIC, &bytes), None);
            prop_assert_eq!(parse_record(&bytes.clone().into(), 8), None);
            let trailer = [bytes.len() as u32, crc32fast::hash(&bytes)];
            bytes.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
            let _ = decode_footer(&bytes);
        }
    }
}

//! The bytes of a segment, and of the term file. Fixed-width numbers are little-endian.
//!
//! ```text
//! segment   "FWLOG\0\0" and the version (1), records, and once it is sealed, a footer (`format/footer.rs`)
//! record    body length (u32), place (u16), step (u16), CRC-32 of the body, CRC-32 of those twelve
//!           bytes and the record's offset (u64); then the body: an `Entry` in its wire encoding
//! term      "FWTERM\0" and the version (1), the term (u64), CRC-32 of both
//! ```
//!
//! A record's *place* counts the records before it in the same write. All before those were
//! durable by then, which is how damage is told from a torn write.
//!
//! Its *step* names the entry before it, which may be destroyed, or in a file that is an old copy: 1
//! plus the difference of their terms, modulo 65,535. Releases before 0.4.0 wrote 0.

mod footer;
mod table;

use bytes::Bytes;
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Entry, LogId};

pub use self::footer::{decode_footer, encode_footer, footer_bytes};
pub use self::table::Table;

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
    Entry::from_bytes(&sound_body(record, offset)?).ok()
}

/// Whether `record` is sound, and holds a kind of entry that only a later version knows.
pub fn is_too_new(record: &Bytes, offset: u64) -> bool {
    sound_body(record, offset).is_some_and(|it| Entry::from_bytes(&it) == Err(DecodeError::TOO_NEW))
}

fn sound_body(record: &Bytes, offset: u64) -> Option<Bytes> {
    let header = Header::parse(record, offset)?;
    let body = record.slice(HEADER_BYTES..);
    let sound = body.len() == header.body_bytes && crc32fast::hash(&body) == header.body_checksum;
    sound.then_some(body)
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
    use forewarn_types::Payload;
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
        fn no_bytes_panic_a_decoder_even_with_the_right_checksum(mut bytes: Vec<u8>) {
            prop_assert_eq!(decode_number(TERM_MAGIC, &bytes), None);
            prop_assert_eq!(parse_record(&bytes.clone().into(), 8), None);
            let trailer = [bytes.len() as u32, crc32fast::hash(&bytes)];
            bytes.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
            let _ = decode_footer(&bytes);
        }
    }
}

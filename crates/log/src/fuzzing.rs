//! Gives arbitrary bytes to every decoder here, for a property test and for `fuzz/`. They get past
//! the checksums, which random bytes never would.

use std::path::Path;

use forewarn_disk::{Disk, Priority};
use forewarn_types::wire::Reader;
use forewarn_types::{Position, tagged};

use crate::base::Base;
use crate::format::{self, HEADER_BYTES, Link, SEGMENT_MAGIC};
use crate::{Log, record, segment};

/// Panics if a decoder does, or if a log that opens does not serve all that it claims. `dir` is an
/// empty folder, and is left so.
pub fn decode(bytes: &[u8], dir: &Path, disk: &Disk) {
    let trailer = [bytes.len() as u32, crc32fast::hash(bytes)].map(u32::to_le_bytes);
    let _ = format::decode_footer(&[bytes, trailer.as_flattened()].concat());
    let _ = (Base::decode(bytes), tagged::read::<Base>(&mut Reader::new(bytes)));
    let _ = (record::decode(bytes), tagged::read::<record::Record>(&mut Reader::new(bytes)));
    let _ = format::decode_number(format::TERM_MAGIC, bytes);

    // Each record is a length, a place and a body. What is left over goes in as it is.
    let (mut file, mut rest) = (SEGMENT_MAGIC.to_vec(), bytes);
    while let [length, place, after @ ..] = rest
        && let Some((body, after)) = after.split_at_checked(usize::from(*length))
    {
        let (start, mut link) = (file.len(), Link::default());
        link.place = (*place).into();
        file.extend([0; HEADER_BYTES].iter().chain(body));
        format::fill_header(&mut file[start..], link, start as u64);
        rest = after;
    }
    let path = segment::path(dir, Position::default());
    disk.create(&path, Priority::Log).unwrap().write_all_at(&[&file, rest].concat(), 0).unwrap();
    if let Ok(log) = Log::read_only(dir, disk.clone()) {
        for index in 1..=log.end().index {
            assert_eq!(log.entries(index, 1).unwrap()[0].id.index, index);
        }
        (1..=log.end().block).for_each(|number| drop(log.block(number).unwrap()));
    }
    disk.volume().remove_file(&path).unwrap();
}

#[cfg(test)]
#[test]
fn any_segment_is_refused_or_served_whole() {
    use proptest::prelude::*;

    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
    // Two no-op entries, the second of an earlier term.
    decode(&[3, 0, 2, 1, 0, 3, 0, 1, 2, 0], dir.path(), &disk);
    // Small numbers, so that the three bytes of a no-op entry often come in sequence.
    let record = (0..2u8, 0..3u8, 1..4u8, 0..3u8, prop::collection::vec(0..3u8, 0..3));
    proptest!(|(records in prop::collection::vec(record, 0..6), tail: Vec<u8>)| {
        let encode = |(place, term, index, kind, rest): &(u8, u8, u8, u8, Vec<u8>)| {
            [&[3 + rest.len() as u8, *place, *term, *index, *kind], &rest[..]].concat()
        };
        let bytes: Vec<u8> = records.iter().flat_map(encode).chain(tail).collect();
        decode(&bytes, dir.path(), &disk);
    });
}

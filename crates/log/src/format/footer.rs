//! What ends a sealed segment: where its records are, and the log's shape up to its end.
//!
//! ```text
//! footer    body, its length (u32), CRC-32 of the body
//! body      0, the version (2), and `Body` with tagged fields
//! ```
//!
//! Releases up to 0.4.0 wrote version 1, whose body never begins with 0, since no empty segment is sealed:
//!
//! ```text
//! body      list of varints as in `Body::records`, last index, list of each term's first `LogId`,
//!           list of (index, `Members`), and up to the end, the index and id of each bar
//! ```

use forewarn_consensus::LogShape;
use forewarn_types::tagged;
use forewarn_types::wire::{DecodeError, Reader};

use super::{TRAILER_BYTES, Table, word};

const VERSION: u8 = 2;

#[derive(minicbor::Encode, minicbor::Decode)]
struct Body {
    /// For each, its whole length times two, plus one for a block.
    #[n(0)]
    records: Vec<u64>,
    #[n(1)]
    withdrawals: Vec<(u32, u64)>,
    #[n(2)]
    shape: LogShape,
}

pub fn encode_footer(table: &Table, shape: &LogShape) -> Vec<u8> {
    let records = table.lengths().map(|(bytes, is_block)| bytes << 1 | u64::from(is_block));
    let (withdrawals, shape) = (table.withdrawals.clone(), shape.clone());
    let mut out = vec![0, VERSION];
    tagged::put(&mut out, &Body { records: records.collect(), withdrawals, shape });
    let trailer = [out.len() as u32, crc32fast::hash(&out)];
    out.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
    out
}

/// The whole length of the footer that ends with `trailer`. Unchecked.
pub fn footer_bytes(trailer: &[u8]) -> u64 {
    u64::from(word(trailer, 0)) + TRAILER_BYTES as u64
}

/// Any error but [`DecodeError::TOO_NEW`] is damage.
pub fn decode_footer(footer: &[u8]) -> Result<(Table, LogShape), DecodeError> {
    let (body, trailer) =
        footer.split_last_chunk::<TRAILER_BYTES>().ok_or(DecodeError("cut short"))?;
    if footer_bytes(trailer) != footer.len() as u64 || word(trailer, 1) != crc32fast::hash(body) {
        return Err(DecodeError("wrong checksum"));
    }
    let Body { records, withdrawals, shape } = match body {
        [0, VERSION, body @ ..] => tagged::read(&mut Reader::new(body))?,
        [0, version, ..] if *version > VERSION => return Err(DecodeError::TOO_NEW),
        _ => decode_version_1(&mut Reader::new(body))?,
    };
    let mut table = Table::default();
    records.into_iter().for_each(|record| table.push_length(record >> 1, record & 1 == 1));
    table.withdrawals = withdrawals;
    Ok((table, shape))
}

fn decode_version_1(reader: &mut Reader) -> Result<Body, DecodeError> {
    let records = (0..reader.count()?).map(|_| reader.varint()).collect::<Result<_, _>>()?;
    let (last_index, term_starts) = (reader.varint()?, reader.read()?);
    let mut shape = LogShape { last_index, term_starts, ..LogShape::default() };
    for _ in 0..reader.count()? {
        shape.members.push((reader.varint()?, reader.read()?));
    }
    while reader.remaining() > 0 {
        shape.bars.push((reader.varint()?, reader.byte()?.into()));
    }
    Ok(Body { records, withdrawals: Vec::new(), shape })
}

#[cfg(test)]
mod tests {
    use forewarn_types::{Entry, LogId, Member, Members, Payload};
    use proptest::prelude::*;

    use super::*;

    fn footer(body: &[u8]) -> Vec<u8> {
        let trailer = [body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
        [body, trailer.as_flattened()].concat()
    }

    #[test]
    fn both_versions_are_pinned_and_a_later_one_is_too_new() {
        let (mut table, mut shape) = (Table::default(), LogShape::default());
        let members = Payload::Members(Members(vec![Member::new(7, "h:1".into())]));
        for (index, payload) in (1..).zip([members, Payload::Bar(9)]) {
            let entry = Entry { id: LogId { term: 3, index }, payload };
            table.push(&entry, 20);
            shape.push(&entry);
        }
        let first = footer(b"\x02\x28\x28\x02\x01\x03\x01\x01\x01\x01\x07\x03h:1\x02\x09");
        let second = footer(
            b"\0\x02\x83\x82\x18\x28\x18\x28\x80\x86\x02\x81\x82\x03\x01\
              \x81\x82\x01\x81\x82\x07\x63h:1\x81\x82\x02\x09\xf6\x80",
        );
        assert_eq!(encode_footer(&table, &shape), second);
        assert_eq!(decode_footer(&first), Ok((table, shape)));
        assert_eq!(decode_footer(&second), decode_footer(&first));
        assert_eq!(decode_footer(&footer(b"\0\x03")), Err(DecodeError::TOO_NEW));
    }

    proptest! {
        #[test]
        fn a_footer_round_trips_and_a_changed_one_is_rejected(
            records: Vec<(u16, bool)>, term: u64, barred: Option<u16>, bit: usize,
        ) {
            let (mut table, mut shape) = (Table::default(), LogShape::default());
            records.iter().for_each(|&(bytes, is_block)| table.push_length(bytes.into(), is_block));
            shape.push(&Entry { id: LogId { term, index: 1 }, payload: Payload::NoOp });
            if let Some(id) = barred {
                shape.push(&Entry { id: LogId { term, index: 2 }, payload: Payload::Bar(id) });
            }
            let mut footer = encode_footer(&table, &shape);
            prop_assert_eq!(decode_footer(&footer), Ok((table, shape)));
            let at = bit / 8 % footer.len();
            footer[at] ^= 1 << (bit % 8);
            prop_assert!(decode_footer(&footer).is_err());
        }
    }
}

//! A follower's claim about all the entries of one bucket of the state.
//!
//! An *entry* is an account's or a slot's key, then its value, in their [`Wire`] encodings. A
//! bucket holds the keys whose place in the store starts with the same bits.
//!
//! ```text
//! witness   bits u8 | bucket varint | bytes: entries, in strictly ascending order
//! entry     bytes shared with the entry before u8 | length of the rest u8 | the rest
//! ```

use bytes::Bytes;

use crate::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};
use crate::{Key, Value};

/// About a hundred entries. A bucket that holds more is read from the leader's disk.
pub const WITNESS_BYTES_MAX: usize = 6 << 10;

/// An account with a code hash and the largest nonce and balance takes 97.
const ENTRY_BYTES_MAX: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bucket {
    /// How many of a place's top bits choose the bucket: at most 32.
    pub bits: u8,
    pub number: u32,
}

impl Bucket {
    #[inline]
    pub fn of(place: u64, bits: u8) -> Self {
        Self { bits, number: (place >> 32 >> (32 - bits)) as u32 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Witness {
    pub bucket: Bucket,
    pub entries: Bytes,
}

impl Witness {
    /// `entries` are accounts and slots, none absent, in any order. `None` if they are too many.
    pub fn new(bucket: Bucket, entries: &[(Key, Value)]) -> Option<Self> {
        let mut flat = Vec::with_capacity(entries.len() * 80);
        let mut spans = Vec::with_capacity(entries.len());
        for (key, value) in entries {
            let start = flat.len();
            Self::put_entry(&mut flat, key, value);
            spans.push(start..flat.len());
        }
        spans.sort_unstable_by_key(|span| &flat[span.clone()]);
        let (mut out, mut previous) = (Vec::with_capacity(flat.len() + 2 * spans.len()), &[][..]);
        for entry in spans.into_iter().map(|span| &flat[span]) {
            let shared = shared_bytes(entry, previous);
            out.extend([shared as u8, (entry.len() - shared) as u8]);
            out.extend_from_slice(&entry[shared..]);
            previous = entry;
        }
        (out.len() <= WITNESS_BYTES_MAX).then(|| Self { bucket, entries: out.into() })
    }

    /// For tests of the leader: a well-formed witness that lies, in a way that `choice` picks.
    pub fn falsified(&self, choice: u64) -> Self {
        let mut entries = self.entries.to_vec();
        entries.last_mut().into_iter().for_each(|byte| *byte ^= 1 << (choice % 8));
        Self { bucket: self.bucket, entries: entries.into() }
    }

    pub fn put_entry(out: &mut Vec<u8>, key: &Key, value: &Value) {
        key.encode(out);
        value.encode(out);
    }

    /// Visits each entry's bytes. They are distinct, or this fails; nothing else is checked.
    #[inline]
    pub fn visit(&self, mut visit: impl FnMut(&[u8])) -> Result<(), DecodeError> {
        let mut reader = Reader::new(&self.entries);
        let (mut entry, mut length) = ([0; ENTRY_BYTES_MAX], 0);
        while reader.remaining() > 0 {
            let [shared, rest] = reader.array()?.map(usize::from);
            let rest = reader.take(rest)?;
            let kept =
                entry[..length].get(shared..).ok_or(DecodeError("an entry shares too much"))?;
            if rest.first() <= kept.first() {
                return Err(DecodeError("a witness's entries do not ascend"));
            }
            length = shared + rest.len();
            let room = entry.get_mut(shared..length).ok_or(DecodeError("an entry is too long"))?;
            room.copy_from_slice(rest);
            visit(&entry[..length]);
        }
        Ok(())
    }
}

/// The length of the common prefix. Neighbours mostly share an address, so it goes by words first.
fn shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|(a, b)| a == b).count()
}

impl Wire for Witness {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.bucket.bits);
        put_varint(out, self.bucket.number.into());
        put_bytes(out, &self.entries);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (bits, number, entries) = (reader.byte()?, reader.varint()?, reader.bytes()?);
        if bits > 32 || number >> bits > 0 || entries.len() > WITNESS_BYTES_MAX {
            return Err(DecodeError("a witness is out of range"));
        }
        // Copied, because a small witness must not keep a large message alive.
        let entries = Bytes::copy_from_slice(entries);
        Ok(Self { bucket: Bucket { bits, number: number as u32 }, entries })
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, U256};
    use proptest::prelude::*;

    use super::*;

    fn visited(witness: &Witness) -> Result<Vec<Vec<u8>>, DecodeError> {
        let mut entries = Vec::new();
        witness.visit(|entry| entries.push(entry.to_vec())).map(|()| entries)
    }

    proptest! {
        #[test]
        fn a_witness_gives_back_its_entries_in_order(
            slots in prop::collection::hash_map((0..3u8, any::<u16>()), 1..u64::MAX, 0..40),
        ) {
            let entry = |((address, slot), word): ((u8, u16), u64)| {
                let key = Key::Slot(Address::repeat_byte(address), U256::from(slot).into());
                (key, Value::slot(U256::from(word)))
            };
            let entries: Vec<_> = slots.into_iter().map(entry).collect();
            let witness = Witness::new(Bucket::of(u64::MAX, 32), &entries).unwrap();
            let mut expected: Vec<_> =
                entries.iter().map(|(key, value)| [key.to_bytes(), value.to_bytes()].concat()).collect();
            expected.sort();
            prop_assert_eq!(visited(&Witness::from_bytes(&witness.to_bytes()).unwrap()), Ok(expected));
        }

        #[test]
        fn any_bytes_give_distinct_entries_or_an_error(
            bytes in prop::collection::vec(prop_oneof![9 => 0..3u8, 1 => any::<u8>()], 0..300),
            cut in 0..300usize,
        ) {
            let entries = Bytes::from(bytes[..cut.min(bytes.len())].to_vec());
            let _ = Witness::from_bytes(&entries);
            let mut seen: Vec<Vec<u8>> = Vec::new();
            let _ = Witness { entries, ..Witness::default() }.visit(|entry| seen.push(entry.into()));
            prop_assert!(seen.is_sorted_by(|a, b| a < b));
        }
    }
}

//! The table of state: keys and their values, where an absent value hides older ones.
//!
//! ```text
//! payload   address count u16 | addresses, 20 bytes each | entries
//! entry     prefix less the one before, varint | shape u8 | address number, varint | word | value
//! shape     0-32: a slot, whose word has that many bytes   33: an account   34: code, by its hash
//! value     varint length, then the `Wire` encoding
//! index     for each 4 KiB block, the first prefix on its page, u32
//! ```
//!
//! Entries with one prefix always share a page, which grows past one block if it must (for code).
//! So the index names the one page that can hold a key.

use std::ops::Range;

use alloy_primitives::{B256, U256};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_erratic_varint, put_varint};
use forewarn_types::{Key, Value};

use crate::filter::{MIX, Probe};
use crate::page::{BLOCK_BYTES, PAYLOAD_BYTES, PageFile, PageWriter, page_bytes};
use crate::prefix::{self, Prefixes};
use crate::{Result, Salt};

const SHAPE_ACCOUNT: u8 = 33;
const SHAPE_CODE: u8 = 34;

/// The encoding of [`Value::Absent`].
pub const ABSENT: &[u8] = &[0];

#[inline(always)]
pub fn decode_value(bytes: &[u8]) -> Result<Value, DecodeError> {
    let mut reader = Reader::new(bytes);
    let value = Value::decode(&mut reader)?;
    reader.finish()?;
    Ok(value)
}

/// A key with its prefix, laid flat in the order that it sorts by. Unused bytes are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Placed {
    pub prefix: u32,
    address: [u8; 20],
    shape: u8,
    word: [u8; 32],
}

impl Placed {
    #[inline]
    pub fn new(salt: &Salt, key: &Key) -> Self {
        Self::with_prefix(prefix::prefix(salt.place(key)), key)
    }

    #[inline]
    pub fn with_prefix(prefix: u32, key: &Key) -> Self {
        let (address, shape, word) = match key {
            Key::Account(address) => (address.0.0, SHAPE_ACCOUNT, [0; 32]),
            Key::Slot(address, slot) => {
                (address.0.0, U256::from_be_bytes(slot.0).byte_len() as u8, slot.0)
            }
            Key::Code(hash) => ([0; 20], SHAPE_CODE, hash.0),
        };
        Self { prefix, address, shape, word }
    }

    #[inline]
    pub fn key(&self) -> Key {
        match self.shape {
            SHAPE_ACCOUNT => Key::Account(self.address.into()),
            SHAPE_CODE => Key::Code(B256::new(self.word)),
            _ => Key::Slot(self.address.into(), B256::new(self.word)),
        }
    }

    pub fn is_code(&self) -> bool {
        self.shape == SHAPE_CODE
    }
}

#[inline]
fn word_bytes(shape: u8) -> usize {
    if shape == SHAPE_ACCOUNT { 0 } else { usize::from(shape.min(32)) }
}

/// An entry whose key is not yet put together, which most that a look-up passes never need.
struct RawEntry<'a> {
    shape: u8,
    address: u64,
    /// The bytes of the page that end with the word.
    through_word: &'a [u8],
    value: &'a [u8],
}

impl<'a> RawEntry<'a> {
    #[inline(always)]
    fn decode(
        bytes: &'a [u8],
        reader: &mut Reader<'a>,
        prefix: &mut u32,
    ) -> Result<Self, DecodeError> {
        *prefix = prefix.wrapping_add(reader.erratic_varint()? as u32);
        let (shape, address) = (reader.byte()?, reader.varint()?);
        reader.take(word_bytes(shape))?;
        let through_word = &bytes[..bytes.len() - reader.remaining()];
        Ok(Self { shape, address, through_word, value: reader.bytes()? })
    }

    #[inline(always)]
    fn key(&self, prefix: u32, addresses: &[[u8; 20]]) -> Result<Placed, DecodeError> {
        const MASKS: &[u8] = [[0; 32], [u8::MAX; 32]].as_flattened();
        let address =
            *addresses.get(self.address as usize).ok_or(DecodeError("no such address"))?;
        // Masking the last 32 bytes needs no branch on the word's length.
        let padded;
        let last = match self.through_word.last_chunk::<32>() {
            Some(last) => last,
            None => {
                padded = B256::left_padding_from(self.through_word).0;
                &padded
            }
        };
        let mask = &MASKS[word_bytes(self.shape)..][..32];
        let mut word = [0; 32];
        let pieces = last.as_chunks().0.iter().zip(mask.as_chunks().0);
        for (word, (last, mask)) in word.as_chunks_mut().0.iter_mut().zip(pieces) {
            *word = (u128::from_ne_bytes(*last) & u128::from_ne_bytes(*mask)).to_ne_bytes();
        }
        Ok(Placed { prefix, address, shape: self.shape, word })
    }
}

/// A payload's addresses, and whatever follows them.
#[inline]
fn addresses(payload: &[u8]) -> &[[u8; 20]] {
    payload.get(2..).unwrap_or_default().as_chunks().0
}

/// A reader at a payload's first entry.
fn skip_addresses(payload: &[u8]) -> Result<Reader<'_>, DecodeError> {
    let mut reader = Reader::new(payload);
    let count = u16::from_le_bytes(reader.array()?);
    reader.take(20 * usize::from(count))?;
    Ok(reader)
}

/// Steps over entries before `wanted` for as long as their numbers are short, but never to the
/// page's end. A look-up passes half a page, and needs nothing of those entries but their lengths.
#[inline(always)]
fn skip_common(reader: &mut Reader, prefix: &mut u32, wanted: u32) {
    let mut rest = reader.take(reader.remaining()).expect("that much is left");
    while let Some(head) = rest.first_chunk::<40>() {
        let (first, second) = (u32::from(head[0]), u32::from(head[1]));
        let is_long = first >> 7;
        let next = prefix.wrapping_add(first & 0x7f | ((second << 7) * is_long));
        let (shape, address) = (head[1 + is_long as usize], head[2 + is_long as usize]);
        // Nearly every slot is a hash. As a branch, that keeps the shape's load off the loop's path.
        let mut value_at = 3 + is_long as usize + 32;
        if shape != 32 {
            std::hint::cold_path();
            value_at -= 32 - word_bytes(shape);
        }
        let length = head[value_at];
        let are_short = second * is_long < 0x80 && address | length < 0x80;
        match rest.get(value_at + 1 + usize::from(length)..) {
            Some(later @ [_, ..]) if are_short && next < wanted => (rest, *prefix) = (later, next),
            _ => break,
        }
    }
    *reader = Reader::new(rest);
}

/// Checks the pages in `bytes`, read at `offset`, and visits their entries within `prefixes`.
pub fn visit_pages(
    file: &PageFile,
    mut offset: u64,
    mut bytes: &[u8],
    prefixes: &Prefixes,
    mut visit: impl FnMut(&Placed, &[u8]) -> Result<(), DecodeError>,
) -> Result<()> {
    let mut visit_page = |payload| {
        let (mut reader, mut prefix) = (skip_addresses(payload)?, 0);
        while reader.remaining() > 0 {
            if prefix < *prefixes.start() {
                skip_common(&mut reader, &mut prefix, *prefixes.start());
            }
            let entry = RawEntry::decode(payload, &mut reader, &mut prefix)?;
            if prefix > *prefixes.end() {
                break;
            } else if prefix >= *prefixes.start() {
                visit(&entry.key(prefix, addresses(payload))?, entry.value)?;
            }
        }
        Ok(())
    };
    while !bytes.is_empty() {
        let payload = file.payload(offset, bytes)?;
        visit_page(payload).map_err(file.damaged(offset))?;
        bytes = &bytes[page_bytes(payload.len())..];
        offset += page_bytes(payload.len()) as u64;
    }
    Ok(())
}

pub struct Entries {
    /// The lengths of `addresses` and `body`, and the last prefix, before the newest prefix came.
    group_start: (usize, usize, u32),
    previous: Option<Placed>,
    addresses: Vec<[u8; 20]>,
    /// By a hash of an address, where it may be in `addresses`. A miss only costs a second copy.
    address_guesses: Box<[u16; 1024]>,
    body: Vec<u8>,
    /// The first and last prefixes in `body`.
    first: u32,
    last: u32,
    index: Vec<u8>,
}

impl Entries {
    #[inline(always)]
    fn encode(&mut self, key: &Placed, value: &[u8]) {
        if self.body.is_empty() {
            (self.first, self.last) = (key.prefix, 0);
        }
        let tail = u64::from_le_bytes(*key.address.last_chunk().expect("20 bytes"));
        let guess = &mut self.address_guesses[(tail.wrapping_mul(MIX) >> 54) as usize];
        if self.addresses.get(usize::from(*guess)) != Some(&key.address) {
            *guess = u16::try_from(self.addresses.len()).expect("few keys share a prefix");
            self.addresses.push(key.address);
        }
        put_erratic_varint(&mut self.body, (key.prefix - self.last).into());
        self.body.push(key.shape);
        put_varint(&mut self.body, (*guess).into());
        match word_bytes(key.shape) {
            // A copy of fixed length needs no call.
            32 => self.body.extend_from_slice(&key.word),
            bytes => self.body.extend_from_slice(&key.word[32 - bytes..]),
        }
        put_bytes(&mut self.body, value);
        self.last = key.prefix;
    }

    /// Closes the page before the entries with the newest prefix, and starts the next with them.
    #[inline(never)]
    fn move_group(&mut self, pages: &mut PageWriter) -> Result<()> {
        let (addresses, body, mut prefix) = std::mem::take(&mut self.group_start);
        let (table, moved) = (self.addresses.clone(), self.body.split_off(body));
        self.addresses.truncate(addresses);
        self.close_page(pages)?;
        let mut reader = Reader::new(&moved);
        while reader.remaining() > 0 {
            let entry =
                RawEntry::decode(&moved, &mut reader, &mut prefix).expect("it was just encoded");
            self.encode(&entry.key(prefix, &table).expect("and its address kept"), entry.value);
        }
        Ok(())
    }

    fn payload_bytes(&self) -> usize {
        2 + 20 * self.addresses.len() + self.body.len()
    }

    fn close_page(&mut self, pages: &mut PageWriter) -> Result<()> {
        for _ in 0..page_bytes(self.payload_bytes()) / BLOCK_BYTES {
            self.index.extend(self.first.to_le_bytes());
        }
        let count = (self.addresses.len() as u16).to_le_bytes();
        pages.push(&[&count, self.addresses.as_flattened(), &self.body])?;
        self.addresses.clear();
        self.body.clear();
        Ok(())
    }
}

impl Entries {
    /// Keys of one place get one spot and different marks, so a written field of a struct never
    /// sends a read of its unwritten neighbour to the wrong run.
    #[inline(always)]
    pub fn probe(key: &Placed) -> Probe {
        let mut word = key.word;
        word[31] &= !31;
        let pieces = key.address[4..].as_chunks().0.iter().chain(word.as_chunks().0);
        let hash = pieces.fold(u64::from(key.prefix), |hash, piece| {
            (hash.rotate_left(29) ^ u64::from_le_bytes(*piece)).wrapping_mul(MIX)
        });
        let hash = (hash ^ hash >> 32).wrapping_mul(MIX);
        let member = if key.shape == SHAPE_ACCOUNT { 32 } else { key.word[31] & 31 };
        Probe { spot: u64::from(key.prefix) << 32 | hash >> 32, mark: member ^ (hash >> 26) as u8 }
    }

    /// Decodes the record at `at` in a page's payload, steps past it, and says where its value
    /// is. `key` holds the record before, unless `at` is zero.
    #[inline(always)]
    pub fn decode(
        payload: &[u8],
        at: &mut usize,
        key: &mut Placed,
    ) -> Result<Option<Range<usize>>, DecodeError> {
        let (mut reader, mut prefix) = match *at {
            at if at == payload.len() => return Ok(None),
            0 => (skip_addresses(payload)?, 0),
            at => (Reader::new(&payload[at..]), key.prefix),
        };
        let entry = RawEntry::decode(payload, &mut reader, &mut prefix)?;
        *key = entry.key(prefix, addresses(payload))?;
        *at = payload.len() - reader.remaining();
        Ok(Some(*at - entry.value.len()..*at))
    }

    pub fn new() -> Self {
        Self {
            group_start: (0, 0, 0),
            previous: None,
            addresses: Vec::new(),
            address_guesses: Box::new([0; _]),
            body: Vec::new(),
            first: 0,
            last: 0,
            index: Vec::new(),
        }
    }

    /// Keys must ascend.
    #[inline(always)]
    pub fn push(&mut self, key: &Placed, value: &[u8], pages: &mut PageWriter) -> Result<()> {
        assert!(self.previous.as_ref().is_none_or(|it| it < key), "entries must ascend");
        self.previous = Some(*key);
        if key.prefix != self.last {
            self.group_start = (self.addresses.len(), self.body.len(), self.last);
        }
        self.encode(key, value);
        if self.payload_bytes() > PAYLOAD_BYTES && self.group_start.1 > 0 {
            self.move_group(pages)?;
        }
        Ok(())
    }

    /// Writes what is left, and returns the index.
    pub fn finish(mut self, pages: &mut PageWriter) -> Result<Vec<u8>> {
        self.close_page(pages)?;
        Ok(self.index)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn skipping_ends_where_decoding_would_have_been(
            bytes in prop::collection::vec(prop_oneof![6 => 0..36u8, 1 => any::<u8>()], 1..600),
            wanted in 0..30_000u32,
        ) {
            let (mut skipped, mut prefix) = (Reader::new(&bytes), 0);
            skip_common(&mut skipped, &mut prefix, wanted);
            let (mut decoded, mut expected) = (Reader::new(&bytes), 0);
            while decoded.remaining() > skipped.remaining() {
                RawEntry::decode(&bytes, &mut decoded, &mut expected).unwrap();
                prop_assert!(expected < wanted);
            }
            prop_assert_eq!((decoded.remaining().max(1), expected), (skipped.remaining(), prefix));
        }
    }
}

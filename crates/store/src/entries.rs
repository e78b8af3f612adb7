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

/// A right checksum does not rule this out: the bytes may have been wrong before it was made.
pub const OUT_OF_ORDER: DecodeError = DecodeError("its entries are out of order");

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
pub struct RawEntry<'a> {
    pub prefix: u32,
    shape: u8,
    address: &'a [u8; 20],
    /// The bytes of the page that end with the word.
    through_word: &'a [u8],
    /// Those that begin with it, and how many of them are the entry's.
    tail: (&'a [u8], usize),
    pub value: &'a [u8],
}

impl RawEntry<'_> {
    #[inline(always)]
    pub fn key(&self) -> Placed {
        const MASKS: &[u8] = [[0; 32], [u8::MAX; 32]].as_flattened();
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
        Placed { prefix: self.prefix, address: *self.address, shape: self.shape, word }
    }
}

/// Steps through a page's entries.
pub struct Walk<'a> {
    bytes: &'a [u8],
    addresses: &'a [[u8; 20]],
    at: usize,
    /// Of the entry before.
    prefix: u32,
}

/// What an entry's numbers say. Offsets are from its start.
struct Outline {
    step: u32,
    shape: u8,
    address: usize,
    word_at: usize,
    value: Range<usize>,
}

impl Outline {
    /// Unless one of its numbers is long, or the page ends soon.
    #[inline(always)]
    fn of_common(rest: &[u8]) -> Option<Self> {
        let head = rest.first_chunk::<40>()?;
        let word = u32::from_le_bytes([head[0], head[1], head[2], head[3]]);
        // The top bit of the step's last byte, or of the fourth.
        let end = (!word & 0x0080_8080 | 1 << 31).trailing_zeros();
        let (own, word_at) = (word & u32::MAX >> (31 - end), 3 + end as usize / 8);
        let step = own & 0x7f | own >> 1 & 0x7f << 7 | own >> 2 & 0x7f << 14;
        let (shape, address) = (head[word_at - 2], head[word_at - 1]);
        // Nearly every slot is a hash. As a branch, that keeps the shape's load off the loop's path.
        let mut length_at = word_at + 32;
        if shape != 32 {
            std::hint::cold_path();
            length_at -= 32 - word_bytes(shape);
        }
        let length = head[length_at];
        let value = length_at + 1..length_at + 1 + usize::from(length);
        let are_short = end < 31 && address | length < 0x80;
        are_short.then_some(Self { step, shape, address: address.into(), word_at, value })
    }

    #[inline(never)]
    fn of_any(rest: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(rest);
        let (step, shape) = (reader.erratic_varint()? as u32, reader.byte()?);
        let (address, word_at) = (reader.varint()? as usize, rest.len() - reader.remaining());
        reader.take(word_bytes(shape))?;
        let (length, end) = (reader.bytes()?.len(), rest.len() - reader.remaining());
        Ok(Self { step, shape, address, word_at, value: end - length..end })
    }
}

impl<'a> Walk<'a> {
    /// From a [`Self::place`] in `payload`, or with zeros from its start.
    #[inline(always)]
    pub fn resume(payload: &'a [u8], (at, prefix): (usize, u32)) -> Result<Self, DecodeError> {
        if payload.is_empty() {
            return Ok(Self { bytes: payload, addresses: &[], at, prefix });
        }
        let mut reader = Reader::new(payload);
        let length = 20 * usize::from(u16::from_le_bytes(reader.array()?));
        let addresses = reader.take(length)?.as_chunks().0;
        Ok(Self { bytes: payload, addresses, at: at.max(2 + length), prefix })
    }

    #[inline(always)]
    pub fn place(&self) -> (usize, u32) {
        (self.at, self.prefix)
    }

    #[inline(always)]
    pub fn is_finished(&self) -> bool {
        self.at >= self.bytes.len()
    }

    /// It must not be finished.
    #[inline(always)]
    pub fn next(&mut self) -> Result<RawEntry<'a>, DecodeError> {
        let rest = &self.bytes[self.at..];
        let Outline { step, shape, address, word_at, value } = match Outline::of_common(rest) {
            Some(outline) => outline,
            None => Outline::of_any(rest)?,
        };
        let (end, address) = (value.end, self.addresses.get(address));
        let (address, value) =
            address.zip(rest.get(value)).ok_or(DecodeError("an entry is malformed"))?;
        let through_word = &self.bytes[..self.at + word_at + word_bytes(shape)];
        (self.at, self.prefix) = (self.at + end, self.prefix.wrapping_add(step));
        let tail = (&rest[word_at..], end - word_at);
        Ok(RawEntry { prefix: self.prefix, shape, address, through_word, tail, value })
    }

    /// Steps over common entries before `wanted`, but never to the page's end. A look-up passes half a
    /// page, and needs nothing of those entries but their lengths.
    #[inline(always)]
    fn skip_common(&mut self, wanted: u32) {
        let mut rest = &self.bytes[self.at..];
        while let Some(Outline { step, value, .. }) = Outline::of_common(rest)
            && let Some(later @ [_, ..]) = rest.get(value.end..)
            && self.prefix.wrapping_add(step) < wanted
        {
            (rest, self.prefix) = (later, self.prefix.wrapping_add(step));
        }
        self.at = self.bytes.len() - rest.len();
    }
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
        let mut walk = Walk::resume(payload, (0, 0))?;
        while !walk.is_finished() {
            if walk.prefix < *prefixes.start() {
                walk.skip_common(*prefixes.start());
            }
            let entry = walk.next()?;
            if entry.prefix > *prefixes.end() {
                return Ok(false);
            } else if entry.prefix >= *prefixes.start() {
                visit(&entry.key(), entry.value)?;
            }
        }
        Ok(true)
    };
    let mut has_more = true;
    while has_more && !bytes.is_empty() {
        let payload = file.payload(offset, bytes)?;
        has_more = visit_page(payload).map_err(file.damaged(offset))?;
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
    fn encode_head(&mut self, prefix: u32, shape: u8, address: &[u8; 20]) {
        if prefix != self.last {
            self.group_start = (self.addresses.len(), self.body.len(), self.last);
        }
        if self.body.is_empty() {
            (self.first, self.last) = (prefix, 0);
        }
        let tail = u64::from_le_bytes(*address.last_chunk().expect("20 bytes"));
        let guess = &mut self.address_guesses[(tail.wrapping_mul(MIX) >> 54) as usize];
        if self.addresses.get(usize::from(*guess)) != Some(address) {
            *guess = u16::try_from(self.addresses.len()).expect("few keys share a prefix");
            self.addresses.push(*address);
        }
        let step = prefix.checked_sub(self.last).expect("entries must ascend");
        if step < 1 << 21 && *guess < 0x80 {
            let more = u32::from(step >= 1 << 7) + u32::from(step >= 1 << 14);
            let digits = step & 0x7f | step << 1 & 0x7f << 8 | step << 2 & 0x7f << 16;
            let rest = (u64::from(shape) | u64::from(*guess) << 8) << (8 + 8 * more);
            let head = u64::from(digits | 0x8080 >> (16 - 8 * more)) | rest;
            let end = self.body.len() + 3 + more as usize;
            self.body.extend_from_slice(&head.to_le_bytes());
            self.body.truncate(end);
        } else {
            put_erratic_varint(&mut self.body, step.into());
            self.body.push(shape);
            put_varint(&mut self.body, (*guess).into());
        }
        self.last = prefix;
    }

    #[inline(always)]
    fn encode_raw(&mut self, entry: &RawEntry) {
        self.encode_head(entry.prefix, entry.shape, entry.address);
        let ((tail, length), start) = (entry.tail, self.body.len());
        match tail.first_chunk::<80>().filter(|it| length <= it.len()) {
            // A copy of fixed length needs no call.
            Some(more) => self.body.extend_from_slice(more),
            None => self.body.extend_from_slice(&tail[..length]),
        }
        self.body.truncate(start + length);
    }

    #[inline(always)]
    fn encode(&mut self, key: &Placed, value: &[u8]) {
        self.encode_head(key.prefix, key.shape, &key.address);
        match word_bytes(key.shape) {
            32 => self.body.extend_from_slice(&key.word),
            bytes => self.body.extend_from_slice(&key.word[32 - bytes..]),
        }
        put_bytes(&mut self.body, value);
    }

    #[inline(always)]
    fn turn_page_if_full(&mut self, pages: &mut PageWriter) -> Result<()> {
        let is_full = self.payload_bytes() > PAYLOAD_BYTES && self.group_start.1 > 0;
        if is_full { self.move_group(pages) } else { Ok(()) }
    }

    /// Closes the page before the entries with the newest prefix, and starts the next with them.
    #[inline(never)]
    fn move_group(&mut self, pages: &mut PageWriter) -> Result<()> {
        let (addresses, body, prefix) = std::mem::take(&mut self.group_start);
        let (table, moved) = (self.addresses.clone(), self.body.split_off(body));
        self.addresses.truncate(addresses);
        self.close_page(pages)?;
        let mut walk = Walk { bytes: &moved, addresses: &table, at: 0, prefix };
        while !walk.is_finished() {
            self.encode_raw(&walk.next().expect("it was just encoded"));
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
        self.encode(key, value);
        self.turn_page_if_full(pages)
    }

    /// The same for an entry of another page.
    #[inline(always)]
    pub fn copy(&mut self, entry: &RawEntry, pages: &mut PageWriter) -> Result<()> {
        self.encode_raw(entry);
        self.turn_page_if_full(pages)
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
            let mut skipped = Walk { bytes: &bytes, addresses: &[], at: 0, prefix: 0 };
            skipped.skip_common(wanted);
            let (mut at, mut prefix) = (0, 0);
            while at < skipped.at {
                let Outline { step, value, .. } = Outline::of_any(&bytes[at..]).unwrap();
                (at, prefix) = (at + value.end, prefix + step);
                prop_assert!(prefix < wanted && at < bytes.len());
            }
            prop_assert_eq!((at, prefix), skipped.place());
        }
    }
}

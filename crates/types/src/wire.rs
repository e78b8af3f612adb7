//! The primitives of every binary format that Forewarn stores or sends.
//!
//! ```text
//! varint   LEB128, at most 10 bytes
//! word     length (0-32), then a 256-bit number, big-endian, without leading zeros
//! bytes    varint length, then the bytes
//! list     varint count, then the items
//! ```
//!
//! Decoding never panics, and allocates no more than the input could hold.

use alloy_primitives::U256;
use bytes::Bytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct DecodeError(pub &'static str);

impl DecodeError {
    /// Behind a good checksum this is not damage, and nothing may be cut or repaired for it.
    pub const TOO_NEW: Self = Self("it is of a kind that only a later version of Forewarn knows");
}

/// A type with one binary encoding.
pub trait Wire: Sized {
    fn encode(&self, out: &mut Vec<u8>);
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError>;

    fn to_bytes(&self) -> Bytes {
        let mut out = Vec::new();
        self.encode(&mut out);
        out.into()
    }

    /// Decodes all of `bytes`. Byte strings in the result share their allocation.
    fn from_bytes(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::shared(bytes);
        let value = Self::decode(&mut reader)?;
        reader.finish()?;
        Ok(value)
    }
}

#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Words below this fit in 16 bytes with their length.
const SHORT_WORDS: u128 = 1 << 120;

#[inline]
pub fn put_word(out: &mut Vec<u8>, value: &U256) {
    // Most are amounts, and a copy of fixed length needs no call.
    if let Ok(short @ ..SHORT_WORDS) = u128::try_from(value) {
        let length = (u128::BITS - short.leading_zeros()).div_ceil(8);
        let end = out.len() + 1 + length as usize;
        let encoded = u128::from(length) << 120 | short << (120 - 8 * length);
        out.extend_from_slice(&encoded.to_be_bytes());
        return out.truncate(end);
    }
    let length = value.byte_len();
    out.push(length as u8);
    out.extend_from_slice(&value.to_be_bytes::<32>()[32 - length..]);
}

#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The bit of each byte that says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;

/// As [`put_varint`], with no branch on the length. Faster where lengths are long or erratic.
#[inline(always)]
pub fn put_erratic_varint(out: &mut Vec<u8>, value: u64) {
    if value >> 56 != 0 {
        return put_varint(out, value);
    }
    let spread = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let spread = spread & 0x0000_3fff_0000_3fff | (spread & 0x0fff_c000_0fff_c000) << 2;
    let spread = spread & 0x007f_007f_007f_007f | (spread & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (spread | 1).ilog2() / 8;
    let end = out.len() + last as usize + 1;
    out.extend_from_slice(&(spread | MORE & ((1 << (8 * last)) - 1)).to_le_bytes());
    out.truncate(end);
}

/// A cursor over encoded data.
pub struct Reader<'a> {
    rest: &'a [u8],
    source: Option<&'a Bytes>,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, source: None }
    }

    /// A reader whose [`Self::shared_bytes`] does not copy.
    pub fn shared(bytes: &'a Bytes) -> Self {
        Self { rest: bytes, source: Some(bytes) }
    }

    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    /// What is left, which stays unread.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.rest.is_empty() { Ok(()) } else { Err(DecodeError("bytes after the end")) }
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.rest.split_off(..length).ok_or(DecodeError("cut short"))
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        Ok(self.take(N)?.try_into().expect("took N bytes"))
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, DecodeError> {
        Ok(self.take(1)?[0])
    }

    pub fn flag(&mut self) -> Result<bool, DecodeError> {
        match self.byte()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError("a flag is neither 0 nor 1")),
        }
    }

    #[inline]
    pub fn varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            if shift == 63 && byte > 1 {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError("a number exceeds 64 bits"))
    }

    /// As [`Self::varint`], with no branch on the length. Faster where lengths are long or erratic.
    #[inline(always)]
    pub fn erratic_varint(&mut self) -> Result<u64, DecodeError> {
        let bytes = self.rest.first_chunk().map_or(MORE, |bytes| u64::from_le_bytes(*bytes));
        let ends = !bytes & MORE;
        if ends == 0 {
            return self.varint();
        }
        self.rest = &self.rest[ends.trailing_zeros() as usize / 8 + 1..];
        let spread = bytes & (ends ^ (ends - 1));
        let spread = spread & 0x007f_007f_007f_007f | (spread & 0x7f00_7f00_7f00_7f00) >> 1;
        let spread = spread & 0x0000_3fff_0000_3fff | (spread & 0x3fff_0000_3fff_0000) >> 2;
        Ok(spread & 0x0fff_ffff | (spread & 0x0fff_ffff_0000_0000) >> 4)
    }

    #[inline(always)]
    pub fn word(&mut self) -> Result<U256, DecodeError> {
        if let Some(bytes @ [length @ ..16, ..]) = self.rest.first_chunk::<16>() {
            self.rest = &self.rest[1 + usize::from(*length)..];
            let short = (u128::from_be_bytes(*bytes) % SHORT_WORDS) >> (120 - 8 * length);
            return Ok(U256::from(short));
        }
        self.any_word()
    }

    fn any_word(&mut self) -> Result<U256, DecodeError> {
        let length = usize::from(self.byte()?);
        let start = 32usize.checked_sub(length).ok_or(DecodeError("a word exceeds 256 bits"))?;
        let mut padded = [0; 32];
        padded[start..].copy_from_slice(self.take(length)?);
        Ok(U256::from_be_bytes(padded))
    }

    /// A count of items that each take at least one of the remaining bytes.
    #[inline]
    pub fn count(&mut self) -> Result<usize, DecodeError> {
        let count = self.varint()?;
        if count <= self.rest.len() as u64 {
            Ok(count as usize)
        } else {
            Err(DecodeError("cut short"))
        }
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.count()?;
        self.take(length)
    }

    pub fn shared_bytes(&mut self) -> Result<Bytes, DecodeError> {
        let length = self.count()?;
        self.take_shared(length)
    }

    pub fn take_shared(&mut self, length: usize) -> Result<Bytes, DecodeError> {
        let bytes = self.take(length)?;
        Ok(match self.source {
            Some(source) => source.slice_ref(bytes),
            None => Bytes::copy_from_slice(bytes),
        })
    }

    pub fn read<T: Wire>(&mut self) -> Result<T, DecodeError> {
        T::decode(self)
    }

    pub fn list<T: Wire>(&mut self, count_max: usize) -> Result<Vec<T>, DecodeError> {
        /// An item can be a hundred times larger in memory than encoded, so a count is not
        /// trusted with more than this many up front.
        const RESERVED_MAX: usize = 4096;
        let count = self.count()?;
        if count > count_max {
            return Err(DecodeError("a list is too long"));
        }
        let mut items = Vec::with_capacity(count.min(RESERVED_MAX));
        for _ in 0..count {
            items.push(self.read()?);
        }
        Ok(items)
    }
}

impl<T: Wire> Wire for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.len() as u64);
        self.iter().for_each(|item| item.encode(out));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.list(usize::MAX)
    }
}

impl Wire for String {
    fn encode(&self, out: &mut Vec<u8>) {
        put_bytes(out, self.as_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(str::from_utf8(reader.bytes()?).map_err(|_| DecodeError("text is not UTF-8"))?.into())
    }
}

#[test]
fn a_word_of_any_length_has_no_leading_zeros_whatever_follows_it() {
    let full = U256::from_be_bytes(std::array::from_fn::<_, 32, _>(|at| 255 - at as u8));
    for (shift, following) in (0..=256usize).flat_map(|shift| [(shift, 0), (shift, 20)]) {
        let (word, length, mut out) = (full >> shift, 32 - shift / 8, Vec::new());
        put_word(&mut out, &word);
        assert_eq!(out, [&[length as u8], &word.to_be_bytes::<32>()[32 - length..]].concat());
        out.resize(out.len() + following, u8::MAX);
        let mut reader = Reader::new(&out);
        assert_eq!((reader.word(), reader.remaining()), (Ok(word), following));
    }
}

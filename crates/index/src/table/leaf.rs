//! Postings packed into a page, as bits from the lowest up.
//!
//! ```text
//! posting of a new tag    1 | the tag less the one before, as a number | `at` less the table's first, in `width` bits
//! posting of the same tag 0 | `at` less the one before, less 1, as a number
//! number                  z zeros, a one, and the low k + z bits of (value + 2^k), which has k + z + 1
//! ```
//!
//! That is an Exp-Golomb code. Steps of tags and of `at` each have their own `k`, which follows the
//! lengths of the values before. A page's first tag is given whole, in [`BITS_MAX`] bits.

use forewarn_types::wire::DecodeError;

use super::PAYLOAD_BYTES;
use crate::Posting;

/// Of any one field, so that it takes one load.
pub const BITS_MAX: u32 = 56;
const POSTING_BITS_MAX: usize = 2 + 3 * BITS_MAX as usize;

/// Four times the running mean of some values' lengths.
#[derive(Clone, Copy)]
struct Scale(u32);

impl Scale {
    const OF_TAGS: Self = Self(4 * 22);
    const OF_STEPS: Self = Self(4 * 4);

    #[inline]
    fn k(self) -> u32 {
        (self.0 / 4).min(BITS_MAX - 4)
    }

    #[inline]
    fn follow(&mut self, value: u64) {
        self.0 = (3 * self.0) / 4 + (64 - value.leading_zeros());
    }
}

/// What a table's `at` can be.
#[derive(Clone, Copy)]
pub struct Domain {
    first: u64,
    pub width: u32,
}

impl Domain {
    pub fn new(first: u64, last: u64) -> Self {
        Self { first, width: 64 - (last - first).leading_zeros() }
    }
}

pub struct Packer {
    domain: Domain,
    bytes: Box<[u8; PAYLOAD_BYTES + 8]>,
    bits: usize,
    /// The bits of the last byte, which is not yet whole.
    partial: u64,
    tags: Scale,
    steps: Scale,
    pub count: u16,
    pub first: Posting,
    last: Posting,
}

impl Packer {
    pub fn new(domain: Domain) -> Self {
        let (first, last) = Default::default();
        let (tags, steps) = (Scale::OF_TAGS, Scale::OF_STEPS);
        let bytes = Box::new([0; _]);
        Self { domain, bytes, bits: 0, partial: 0, tags, steps, count: 0, first, last }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.bits + POSTING_BITS_MAX > 8 * PAYLOAD_BYTES
    }

    pub fn payload(&self) -> &[u8] {
        &self.bytes[..self.bits.div_ceil(8)]
    }

    pub fn clear(&mut self) {
        (self.bits, self.partial, self.count) = (0, 0, 0);
        (self.tags, self.steps) = (Scale::OF_TAGS, Scale::OF_STEPS);
    }

    /// Postings must ascend.
    #[inline]
    pub fn push(&mut self, posting: Posting) {
        if self.count > 0 && posting.tag == self.last.tag {
            let step = posting.at - self.last.at - 1;
            self.number(0, step, self.steps.k());
            self.steps.follow(step);
        } else {
            if self.count == 0 {
                self.first = posting;
                self.put(posting.tag, BITS_MAX);
            } else {
                let step = posting.tag - self.last.tag;
                self.number(1, step, self.tags.k());
                self.tags.follow(step);
            }
            self.put(posting.at - self.domain.first, self.domain.width);
        }
        (self.last, self.count) = (posting, self.count + 1);
    }

    #[inline]
    fn number(&mut self, flag: u64, value: u64, k: u32) {
        let raised = value + (1 << k);
        let length = raised.ilog2();
        self.put(flag | 2 << (length - k), length - k + 2);
        self.put(raised ^ 1 << length, length);
    }

    #[inline]
    fn put(&mut self, value: u64, bits: u32) {
        let (byte, used) = (self.bits / 8, self.bits as u32 % 8);
        let word = self.partial | value << used;
        self.bytes[byte..byte + 8].copy_from_slice(&word.to_le_bytes());
        self.partial = word >> ((used + bits) & !7);
        self.bits += bits as usize;
    }
}

struct Bits<'a> {
    payload: &'a [u8],
    at: usize,
}

impl Bits<'_> {
    /// At least [`BITS_MAX`] and one bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.payload.get(self.at / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.at % 8)
    }

    #[inline]
    fn take(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.at += bits as usize;
        value
    }

    /// `ahead` is what [`Self::peek`] gives at the flag.
    #[inline]
    fn number(&mut self, ahead: u64, scale: &mut Scale) -> Result<u64, DecodeError> {
        let (zeros, k) = ((ahead >> 1).trailing_zeros(), scale.k());
        if zeros + k >= BITS_MAX {
            return Err(DecodeError("a number is too long"));
        }
        self.at += zeros as usize + 2;
        let value = (self.take(zeros + k) | 1 << (zeros + k)) - (1 << k);
        scale.follow(value);
        Ok(value)
    }
}

/// Gives `visit` a page's postings, until it returns false.
#[inline]
pub fn unpack(
    payload: &[u8],
    count: u16,
    domain: Domain,
    mut visit: impl FnMut(Posting) -> bool,
) -> Result<(), DecodeError> {
    let (mut tags, mut steps) = (Scale::OF_TAGS, Scale::OF_STEPS);
    let (mut bits, mut posting) = (Bits { payload, at: 0 }, Posting::default());
    for index in 0..count {
        let ahead = bits.peek();
        if index > 0 && ahead & 1 == 0 {
            posting.at = posting.at.saturating_add(bits.number(ahead, &mut steps)? + 1);
        } else {
            let step =
                if index == 0 { bits.take(BITS_MAX) } else { bits.number(ahead, &mut tags)? };
            posting.tag = posting.tag.saturating_add(step);
            posting.at = domain.first + bits.take(domain.width);
        }
        if !visit(posting) {
            break;
        }
    }
    Ok(())
}

//! A table's first page, which says what it covers and where to search it.
//!
//! ```text
//! header   "FWINDEX" | version u8 | 15 numbers, u64 | digest, 32 bytes | the root's fences
//! numbers  role | slice | first period | last period | the block before, and its link | the last block, and
//!          its link | hashes | bytes of blocks | last time | buckets | pages of hashes | pages | depth
//! ```

use std::ops::RangeInclusive;

use forewarn_types::wire::{DecodeError, Reader};

use super::leaf::Domain;
use super::{FENCE_BYTES, PAYLOAD_BYTES};
use crate::Edge;
use crate::cover::Family;
use crate::posting::{Span, VALUE_BITS, VALUE_MAX};

const MAGIC: [u8; 8] = *b"FWINDEX\x01";
const NUMBERS: usize = 15;
pub const ROOT_FENCES_MAX: usize = (PAYLOAD_BYTES - 8 - 8 * NUMBERS - 32) / FENCE_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Run,
    Piece,
    Summary(Family),
}

impl Role {
    const ALL: [Self; 4] =
        [Self::Run, Self::Piece, Self::Summary(Family::Hashes), Self::Summary(Family::Tags)];

    fn number(self) -> u64 {
        Self::ALL.iter().position(|&it| it == self).expect("it is among all") as u64
    }

    pub fn extension(self) -> &'static str {
        ["run", "piece", "hashes", "tags"][self.number() as usize]
    }
}

/// What is known of a table before it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub role: Role,
    /// The first and the last. A run has zeros.
    pub periods: (u64, u64),
    /// Unless it is a summary, the last link is taken from the postings.
    pub span: Span,
    /// How many postings of hashes its blocks have.
    pub hashes: u64,
    pub slice: Slice,
}

/// Which fingerprints a table has: those whose top `bits` are `number`. Only a shard lacks any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slice {
    pub bits: u32,
    pub number: u64,
}

impl Plan {
    pub fn periods(&self) -> RangeInclusive<u64> {
        self.periods.0..=self.periods.1
    }

    pub fn domain(&self) -> Domain {
        match self.role {
            Role::Summary(_) => Domain::new(self.periods.0, self.periods.1),
            _ => Domain::new(self.span.after.block + 1, self.span.last.block),
        }
    }

    fn identity(&self) -> [u64; 7] {
        let Self { role, periods, span: Span { after, last }, .. } = *self;
        let slice = 1 << self.slice.bits | self.slice.number;
        [role.number(), slice, periods.0, periods.1, after.block, after.link, last.block]
    }

    /// Seeds the checksums of its other pages, so that no page passes in another table.
    pub fn id(&self, seed: u32) -> u32 {
        let mut id = crc32fast::Hasher::new_with_initial(seed);
        id.update(self.identity().map(u64::to_le_bytes).as_flattened());
        id.finalize()
    }

    /// Enough that each is about nine tenths full, so that none overflows past the next page.
    pub fn buckets(&self) -> u64 {
        let Some(step) = VALUE_MAX.checked_div(self.hashes) else { return 0 };
        let step = (step >> self.slice.bits).max(1);
        // In eighths of a bit. Integers, because every machine must come to the same number.
        let length = 8 * step.ilog2() + ((step << 3 >> step.ilog2()) & 7) as u32;
        let eighths = length + 8 * (3 + self.domain().width);
        (self.hashes * u64::from(eighths)).div_ceil(58 * PAYLOAD_BYTES as u64)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Header {
    pub plan: Plan,
    /// Of its blocks' encodings, unless it is a summary.
    pub log_bytes: u64,
    pub last_time_ms: u64,
    pub buckets: u64,
    /// The buckets, and what the last ones overflow into.
    pub hash_pages: u64,
    pub pages: u64,
    /// The levels of inner pages below the root.
    pub depth: u64,
    /// BLAKE3 of all the other pages.
    pub digest: [u8; 32],
    pub root: Vec<u8>,
}

impl Header {
    /// The first page that may have this tag of a hash.
    #[inline]
    pub fn bucket(&self, tag: u64) -> u64 {
        let tag = tag << self.plan.slice.bits & VALUE_MAX;
        1 + ((u128::from(tag) * u128::from(self.buckets)) >> VALUE_BITS) as u64
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self { plan, log_bytes, last_time_ms, buckets, hash_pages, pages, depth, .. } = *self;
        let contents = [plan.span.last.link, plan.hashes, log_bytes, last_time_ms];
        let numbers = [&plan.identity()[..], &contents, &[buckets, hash_pages, pages, depth]];
        let numbers = numbers.concat().into_iter().flat_map(u64::to_le_bytes);
        [&MAGIC[..], &Vec::from_iter(numbers), &self.digest, &self.root].concat()
    }

    pub fn decode(payload: &[u8], fences: u16) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        if reader.array()? != MAGIC {
            return Err(DecodeError("it is not an index of this version"));
        }
        let mut number = || match u64::from_le_bytes(reader.array()?) {
            number @ ..=VALUE_MAX => Ok(number),
            _ => Err(DecodeError("a number is too big")),
        };
        let role = *Role::ALL.get(number()? as usize).ok_or(DecodeError("unknown role"))?;
        let marked = number()?;
        let bits = marked.checked_ilog2().ok_or(DecodeError("unknown slice"))?;
        let slice = Slice { bits, number: marked ^ 1 << bits };
        let periods = (number()?, number()?);
        let mut edge = || Ok(Edge { block: number()?, link: number()? });
        let span = Span { after: edge()?, last: edge()? };
        let header = Self {
            plan: Plan { role, periods, span, hashes: number()?, slice },
            log_bytes: number()?,
            last_time_ms: number()?,
            buckets: number()?,
            hash_pages: number()?,
            pages: number()?,
            depth: number()?,
            digest: reader.array()?,
            root: reader.take(usize::from(fences) * FENCE_BYTES)?.into(),
        };
        let is_sound = periods.0 <= periods.1
            && span.after.block < span.last.block
            && header.buckets == header.plan.buckets()
            && header.buckets <= header.hash_pages
            && header.hash_pages + header.depth < header.pages;
        is_sound.then_some(header).ok_or(DecodeError("the header's numbers disagree"))
    }
}

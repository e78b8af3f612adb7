//! Tags and postings.
//!
//! A tag is a [`Kind`] above 50 bits of value. Most values are fingerprints: part of a keyed hash,
//! whose key clients do not know. So they can neither crowd a page nor make two things share a tag.
//! Two things still may by chance, so whoever follows a posting checks the block itself.

use std::ops::RangeInclusive;

pub(crate) const VALUE_BITS: u32 = 50;
pub(crate) const VALUE_MAX: u64 = (1 << VALUE_BITS) - 1;
/// Of a fingerprint that is not a hash's or a nonce's. A search of a year at full load meets a false one in four.
const SHORT_BITS: u32 = 44;

/// In the order of a table. Written keys are last, so that a period without write sets loses only its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The hash of a transaction or a block.
    Hash,
    /// A block's time in milliseconds. A summary has that of each period's last block.
    Time,
    /// The length of a block's encoding. In a summary of hashes, how many a period has.
    Size,
    /// In a summary, the number of a period's last block.
    Bound,
    /// In a summary, the link of a period's last block.
    Link,
    /// A sender and a nonce.
    Nonce,
    /// An account, a direction, and perhaps a token.
    Transfer,
    /// A log's address.
    Address,
    /// A log's topic.
    Topic,
    /// A written key.
    Key,
}

impl Kind {
    /// The tag of something with this keyed `hash`. For a block's hash, see [`Edge::new`].
    #[inline]
    pub fn tag(self, hash: u64) -> u64 {
        match self {
            Self::Hash => hash >> (64 - VALUE_BITS) & !1,
            _ => self.exact(hash >> (64 - self.width())),
        }
    }

    /// Of its fingerprints. A false nonce would cost several requests to an archive.
    #[inline]
    pub(crate) fn width(self) -> u32 {
        width(self.exact(0))
    }

    #[inline]
    pub(crate) fn exact(self, value: u64) -> u64 {
        (self as u64) << VALUE_BITS | value.min(VALUE_MAX)
    }

    #[inline]
    pub(crate) fn marks(self, tag: u64) -> bool {
        tag >> VALUE_BITS == self as u64
    }

    /// The postings of this kind whose value is at least `value`.
    pub(crate) fn from(self, value: u64) -> RangeInclusive<Posting> {
        Posting { tag: self.exact(value), at: 0 }..=Posting {
            tag: self.exact(VALUE_MAX),
            at: u64::MAX,
        }
    }
}

/// Rises with the tag, and spreads fingerprints evenly over `2^bits` numbers for each kind.
#[inline]
pub(crate) fn pile(tag: u64, bits: u32) -> usize {
    (tag >> VALUE_BITS << bits | top(tag, bits)) as usize
}

/// The top `bits` of a tag's fingerprint.
#[inline]
pub(crate) fn top(tag: u64, bits: u32) -> u64 {
    ((tag & VALUE_MAX) >> (width(tag) - bits)).min((1 << bits) - 1)
}

#[inline]
fn width(tag: u64) -> u32 {
    if Kind::Hash.marks(tag) || Kind::Nonce.marks(tag) { VALUE_BITS } else { SHORT_BITS }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Posting {
    pub tag: u64,
    /// A block, or in a summary a period.
    pub at: u64,
}

impl Posting {
    pub(crate) fn of(tag: u64, at: &RangeInclusive<u64>) -> RangeInclusive<Self> {
        Self { tag, at: *at.start() }..=Self { tag, at: *at.end() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

impl Order {
    /// Puts what ascends in this order.
    pub(crate) fn arrange<T>(self, mut ascending: Vec<T>) -> Vec<T> {
        if self == Self::Descending {
            ascending.reverse();
        }
        ascending
    }
}

/// The end of a block. A block's hash covers all before it, so equal edges end equal chains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Edge {
    pub block: u64,
    /// The tag of the block's hash.
    pub link: u64,
}

impl Edge {
    /// `hash` is the keyed hash of the block's hash.
    pub fn new(block: u64, hash: u64) -> Self {
        Self { block, link: Kind::Hash.tag(hash) | 1 }
    }

    #[inline]
    pub(crate) fn is_link(tag: u64) -> bool {
        Kind::Hash.marks(tag) && tag & 1 == 1
    }
}

/// Consecutive blocks: at least one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub after: Edge,
    pub last: Edge,
}

impl Span {
    pub fn blocks(&self) -> RangeInclusive<u64> {
        self.after.block + 1..=self.last.block
    }

    pub fn length(&self) -> u64 {
        self.last.block - self.after.block
    }

    /// Those of `blocks` that it has, unless there are none.
    pub fn within(&self, blocks: &RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        let both = (self.after.block + 1).max(*blocks.start())..=self.last.block.min(*blocks.end());
        (!both.is_empty()).then_some(both)
    }
}

/// All that the index takes from a block.
#[derive(Clone, Debug)]
pub struct Posted {
    pub parent: Edge,
    pub edge: Edge,
    pub time_ms: u64,
    /// The length of its encoding.
    pub bytes: u64,
    /// Fingerprints of what it holds, in any order and perhaps repeated.
    pub tags: Vec<u64>,
}

impl Posted {
    pub(crate) fn all_tags(&self) -> impl Iterator<Item = u64> + Clone {
        self.own_tags().into_iter().chain(self.tags.iter().copied())
    }

    pub(crate) fn own_tags(&self) -> [u64; 3] {
        [self.edge.link, Kind::Time.exact(self.time_ms), Kind::Size.exact(self.bytes)]
    }
}

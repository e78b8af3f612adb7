//! The keyed hashes that order both tables. Without the salt, a client could grind keys that
//! crowd one page, or transaction hashes that share a tag.

use forewarn_types::Key;
use siphasher::sip::SipHasher13;

/// Chosen at genesis, shared by the cluster's nodes, and never shown to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Salt(pub [u8; 16]);

/// What a tag fingerprints. A tag keeps its kind in its low bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TagKind {
    /// A transaction's hash. Recent ones are filtered, so that an unknown one is cheap.
    Transaction,
    /// A block's hash, filtered likewise.
    Block,
    /// A written key. Old ones can be dropped: see [`crate::Store::forget_keys_before`].
    Key,
    /// A log's address.
    Address,
    /// A log's topic.
    Topic,
}

impl TagKind {
    const MASK: u64 = 7;

    /// Whether `tag` is of this kind.
    pub fn marks(self, tag: u64) -> bool {
        tag & Self::MASK == self as u64
    }
}

impl Salt {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Where a key sorts. Slots that differ only in their low five bits share a place, and an
    /// account shares its slot 0's, so that a struct's fields come with one read.
    #[inline]
    pub fn place(&self, key: &Key) -> u64 {
        let mut bytes = [0; 52];
        match key {
            Key::Account(address) => bytes[..20].copy_from_slice(address.as_slice()),
            Key::Slot(address, slot) => {
                bytes[..20].copy_from_slice(address.as_slice());
                bytes[20..].copy_from_slice(slot.as_slice());
                bytes[51] &= !31;
            }
            Key::Code(hash) => return self.hash(hash.as_slice()),
        }
        self.hash(&bytes)
    }

    #[inline]
    pub fn tag(&self, kind: TagKind, bytes: &[u8]) -> u64 {
        self.hash(bytes) & !TagKind::MASK | kind as u64
    }

    /// The tag of kind [`TagKind::Key`] for `key`.
    #[inline]
    pub fn key_tag(&self, key: &Key) -> u64 {
        match key {
            Key::Account(address) => self.tag(TagKind::Key, address.as_slice()),
            Key::Slot(address, slot) => {
                self.tag(TagKind::Key, address.concat_const::<32, 52>(*slot).as_slice())
            }
            Key::Code(hash) => self.tag(TagKind::Key, hash.as_slice()),
        }
    }

    #[inline]
    fn hash(&self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.0).hash(bytes)
    }
}

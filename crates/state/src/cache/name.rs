//! The cache knows a key only by 125 bits of a keyed hash, where the key itself takes up to 52 bytes.
//!
//! Two keys with one name would share a value. The secret never leaves the process, so nobody can
//! look for such a pair, and a look-up among 2^24 entries meets one with a chance of 2^-101.

use forewarn_types::{Key, SipHashes};
use siphasher::sip128::SipHasher24;

/// Fewer keys than this are hashed faster one by one.
const LANES_MIN: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Name([u64; 2]);

impl Name {
    /// The bits of the second word that are always zero, and that an entry uses for its kind.
    pub const SPARE: u64 = 7;

    #[inline]
    pub fn new([first, second]: [u64; 2]) -> Self {
        Self([first, second & !Self::SPARE])
    }

    #[inline]
    pub fn words(self) -> [u64; 2] {
        self.0
    }

    /// One of `count`.
    #[inline]
    pub fn set(self, count: usize) -> usize {
        ((u128::from(self.0[0]) * count as u128) >> 64) as usize
    }

    /// Never zero.
    #[inline]
    pub fn tag(self) -> u8 {
        (self.0[0] as u8).max(1)
    }

    /// Where it would be among a set's ghosts, and what would be there, which is never zero.
    #[inline]
    pub fn ghost(self) -> (usize, u8) {
        ((self.0[1] >> 32) as usize, ((self.0[1] >> 16) as u8).max(1))
    }
}

pub(crate) struct Namer(pub [u8; 16]);

impl Namer {
    #[inline]
    pub fn name(&self, key: &Key) -> Name {
        let hash = input(key, |bytes| SipHasher24::new_with_key(&self.0).hash(bytes));
        Name::new(hash.as_u64().into())
    }

    /// Replaces `names` with those of `keys`.
    pub fn names<'a>(&self, keys: impl ExactSizeIterator<Item = &'a Key>, names: &mut Vec<Name>) {
        names.clear();
        if keys.len() < LANES_MIN {
            return names.extend(keys.map(|key| self.name(key)));
        }
        let mut hashes = SipHashes::<2, 4, true>::new(&self.0, keys.len());
        for key in keys {
            input(
                key,
                #[inline(always)]
                |bytes| hashes.push(bytes),
            );
        }
        names.extend(hashes.finish().as_chunks().0.iter().copied().map(Name::new));
    }
}

/// Each kind of key has a length of its own, which the hash covers.
#[inline(always)]
fn input<T>(key: &Key, hash: impl FnOnce(&[u8]) -> T) -> T {
    match key {
        Key::Account(address) => hash(address.as_slice()),
        Key::Slot(address, slot) => {
            // `concat_const` copies a byte at a time.
            let mut bytes = [0; 52];
            bytes[..32].copy_from_slice(slot.as_slice());
            bytes[32..].copy_from_slice(address.as_slice());
            hash(&bytes)
        }
        Key::Code(code) => hash(code.as_slice()),
    }
}

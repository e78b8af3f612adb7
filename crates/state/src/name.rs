//! The cache knows a key only by 16 bytes of a keyed hash, where the key itself takes up to 52.
//!
//! Two keys with one name would share a value. The secret never leaves the process, so nobody can
//! look for such a pair, and a look-up among 2^24 entries meets one with a chance of 2^-104.

use forewarn_types::Key;
use siphasher::sip128::SipHasher24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Name([u64; 2]);

impl Name {
    /// Picks the shard.
    #[inline]
    pub fn spread(self) -> u32 {
        self.0[0] as u32
    }

    /// Picks the cells in that shard's index and ghosts.
    #[inline]
    pub fn hash(self) -> u32 {
        self.0[1] as u32
    }
}

pub(crate) struct Namer(SipHasher24);

impl Namer {
    pub fn random() -> Self {
        Self(SipHasher24::new_with_key(&rand::random()))
    }

    /// Each kind of key has a length of its own, which the hash covers.
    #[inline]
    pub fn name(&self, key: &Key) -> Name {
        let hash = match key {
            Key::Account(address) => self.0.hash(address.as_slice()),
            Key::Slot(address, slot) => {
                self.0.hash(address.concat_const::<32, 52>(*slot).as_slice())
            }
            Key::Code(hash) => self.0.hash(hash.as_slice()),
        };
        Name(hash.as_u64().into())
    }
}

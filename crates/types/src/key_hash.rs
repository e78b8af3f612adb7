//! A short hash of a key, which one thread computes and others use in their tables.

use std::hash::{BuildHasher, Hasher};
use std::sync::OnceLock;

use alloy_primitives::map::foldhash::fast::SeedableRandomState;

use crate::Key;

/// It is keyed, and means nothing outside this process. Different keys may share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyHash(pub u32);

static HASHER: OnceLock<SeedableRandomState> = OnceLock::new();

impl KeyHash {
    /// For the simulation, before its first hash. Which keys collide decides which are read from the cache,
    /// and a run must repeat exactly.
    #[cfg(feature = "planted-bugs")]
    pub fn fix_seed() {
        HASHER.get_or_init(SeedableRandomState::fixed);
    }

    #[inline(always)]
    pub fn of(key: &Key) -> Self {
        let number =
            |bytes: &[u8]| u128::from_be_bytes(*bytes.first_chunk().expect("it is longer"));
        let owner = |bytes: &[u8]| ((number(bytes) >> 96) as u32, number(&bytes[4..]));
        let halves = |bytes: &[u8]| Some((number(bytes), number(&bytes[16..])));
        match key {
            Key::Account(address) => Self::of_numbers(owner(&address[..]), None),
            Key::Slot(address, slot) => Self::of_numbers(owner(&address[..]), halves(&slot[..])),
            Key::Code(hash) => Self::of_numbers((0, 0), halves(&hash[..])),
        }
    }

    /// The same from an address and a slot as numbers, each with its high part first.
    #[inline(always)]
    pub fn of_numbers(address: (u32, u128), slot: Option<(u128, u128)>) -> Self {
        let mut hasher = HASHER.get_or_init(SeedableRandomState::random).build_hasher();
        hasher.write_u128(address.1);
        if let Some((high, low)) = slot {
            hasher.write_u128(high);
            hasher.write_u128(low);
        }
        hasher.write_u32(address.0);
        Self(hasher.finish() as u32)
    }
}

//! The keyed hash that orders the entries. Without the salt, a client could grind keys that crowd one page.

use alloy_primitives::{Address, B256};
use forewarn_types::{Key, SipHashes, sip_hash};

/// Chosen at genesis, shared by the cluster's nodes, and never shown to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Where a key sorts. Slots that differ only in their low five bits share a place, and an
    /// account shares its slot 0's, so that a struct's fields come with one read.
    #[inline]
    pub fn place(&self, key: &Key) -> u64 {
        place_input(
            key,
            #[inline(always)]
            |bytes| self.hash(bytes),
        )
    }

    /// The [`Self::place`] of each key, several times faster for a dozen or more.
    pub fn places<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Vec<u64> {
        let mut hashes = self.hashes(keys.size_hint().0);
        for key in keys {
            place_input(
                key,
                #[inline(always)]
                |bytes| hashes.push(bytes),
            );
        }
        hashes.finish()
    }

    #[inline(always)]
    fn hash(&self, bytes: &[u8]) -> u64 {
        sip_hash::<1, 3>(&self.0, bytes)
    }

    fn hashes(&self, count: usize) -> SipHashes<1, 3> {
        SipHashes::new(&self.0, count)
    }
}

#[inline(always)]
fn place_input<T>(key: &Key, hash: impl FnOnce(&[u8]) -> T) -> T {
    match key {
        Key::Account(address) => hash(&joined(address, &B256::ZERO, 0)),
        Key::Slot(address, slot) => hash(&joined(address, slot, 31)),
        Key::Code(code) => hash(code.as_slice()),
    }
}

/// An address and a slot, less the slot's `cleared` bits.
#[inline(always)]
fn joined(address: &Address, slot: &B256, cleared: u8) -> [u8; 52] {
    let mut bytes = [0; 52];
    bytes[..20].copy_from_slice(address.as_slice());
    bytes[20..].copy_from_slice(slot.as_slice());
    bytes[51] &= !cleared;
    bytes
}

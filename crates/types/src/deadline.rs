//! A transaction's deadline: the last block time at which it may be applied.
//!
//! It is the first storage key of an access-list entry for [`DEADLINE_ADDRESS`], in Unix milliseconds. So it is
//! signed, and any wallet library can add it. The rule holds in every block that has shares. Releases up to
//! 0.4.0 made none, and cannot run after one, so their blocks replay unchanged.

use alloy_consensus::Transaction as _;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256, address};
use bytes::Bytes;

use crate::{Refusal, Transaction};

pub const DEADLINE_ADDRESS: Address = address!("0000000000000000000000000000000000004657");

impl Transaction {
    /// That of signed bytes, if they have a sound one. Few others are decoded.
    pub fn deadline_of(raw: &Bytes) -> Option<u64> {
        let mut ends = memchr::memchr_iter(DEADLINE_ADDRESS[Address::len_bytes() - 1], raw);
        ends.find(|&end| raw[..=end].ends_with(DEADLINE_ADDRESS.as_slice()))?;
        Self::decode_hashed(B256::ZERO, raw.clone()).ok()?.deadline_ms().ok()?
    }

    /// Fails if it is malformed.
    #[inline]
    pub fn deadline_ms(&self) -> Result<Option<u64>, Refusal> {
        deadline_in(self.access_list())
    }

    /// Fails unless it may be in a block of that time.
    #[inline]
    pub fn check_deadline(&self, block_ms: u64) -> Result<(), Refusal> {
        check_deadline(self.access_list(), block_ms)
    }

    #[inline]
    fn access_list(&self) -> &[AccessListItem] {
        self.envelope.access_list().map_or(&[], |list| list)
    }
}

/// Fails unless a transaction with this access list may be in a block of that time.
#[inline]
pub fn check_deadline(list: &[AccessListItem], block_ms: u64) -> Result<(), Refusal> {
    match deadline_in(list)? {
        Some(deadline_ms) if block_ms > deadline_ms => Err(Refusal::Expired { deadline_ms }),
        _ => Ok(()),
    }
}

#[inline]
fn deadline_in(list: &[AccessListItem]) -> Result<Option<u64>, Refusal> {
    let mut entries = list.iter().filter(|entry| entry.address == DEADLINE_ADDRESS);
    let Some(entry) = entries.next() else { return Ok(None) };
    let cause = match entry.storage_keys.first().map(|key| U256::from_be_bytes(key.0).try_into()) {
        _ if entries.next().is_some() => "comes twice",
        Some(Ok(deadline_ms)) => return Ok(Some(deadline_ms)),
        Some(Err(_)) => "must begin with Unix milliseconds, padded with zeros on the left",
        None => "has no storage key",
    };
    Err(Refusal::Invalid(format!(
        "malformed deadline: the access list's entry for {DEADLINE_ADDRESS} {cause}"
    )))
}

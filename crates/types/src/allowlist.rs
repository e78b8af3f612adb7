//! The allowlist: who may send and who may deploy, where a block's [rules](crate::Rules) restrict that.
//!
//! It is the storage of one contract, `contracts/Allowlist.sol`, so it holds any number of accounts, and
//! is hinted, checked and replayed like all other state. An account's slot is its address, and the word
//! there has a bit for each [`Right`].

use alloy_primitives::{Address, address};

use crate::{Key, Value};

pub const ALLOWLIST_ADDRESS: Address = address!("0000000000000000000000000000000000004658");

/// Its value is its bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Right {
    /// Send transactions
    Send = 1,
    /// Create contracts: in any transaction that the account sends, or as a factory for anybody
    Deploy = 2,
    /// Give and take the right to send, by calling the allowlist
    Enrol = 4,
}

impl Right {
    pub const ALL: [Self; 3] = [Self::Send, Self::Deploy, Self::Enrol];

    /// Where an account's rights are kept.
    #[inline]
    pub fn key(account: Address) -> Key {
        Key::Slot(ALLOWLIST_ADDRESS, account.into_word())
    }

    #[inline]
    pub fn is_in(self, slot: &Value) -> bool {
        slot.word().byte(0) & self as u8 != 0
    }

    /// The rights that have these bits, in words.
    pub fn names(bits: u8) -> Vec<String> {
        let held = Self::ALL.into_iter().filter(|right| bits & *right as u8 != 0);
        held.map(|right| format!("{right:?}").to_lowercase()).collect()
    }
}

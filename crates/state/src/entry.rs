//! One key and its value in 96 bytes, where a `(Key, Value)` takes 136.
//!
//! An account has a short key and a long value, and a slot the reverse, so they share a field:
//!
//! ```text
//!           address   hash        word      number
//! account   key       code hash   balance   nonce
//! slot      key       key         value
//! code                key                   place in the shard's `codes`
//! leased    as above, for the key           place in the shard's `loads`
//! ```

use alloy_primitives::{Address, B256, U256};
use forewarn_types::{Account, Key};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    /// Pinned before anyone fetched it, or its read failed.
    Unknown,
    Leased(usize),
    Absent,
    Account(Account),
    Slot(U256),
    Code(usize),
}

/// Both halves of an entry's type, in one byte.
#[derive(Clone, Copy)]
struct Kinds(u8);

impl Kinds {
    const ACCOUNT: u8 = 0;
    const SLOT: u8 = 1;
    const CODE: u8 = 2;

    const UNKNOWN: u8 = 0;
    const LEASED: u8 = 1;
    const ABSENT: u8 = 2;
    const PRESENT: u8 = 3;

    fn new(key: u8, content: u8) -> Self {
        Self(key << 4 | content)
    }

    fn key(self) -> u8 {
        self.0 >> 4
    }

    fn content(self) -> u8 {
        self.0 & 0xf
    }
}

/// How much an entry has been used, which is all that eviction knows about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heat {
    /// Read from the disk or a witness, and not yet really used.
    Cold,
    /// Not yet really used, and cost no read.
    Unused,
    /// Really used. Each further use is one step up, and each pass of the clock one step down.
    Used,
    Reused,
    Warm,
    Hot,
}

#[repr(C, align(32))]
pub(crate) struct Entry {
    address: Address,
    kinds: Kinds,
    pub heat: Heat,
    /// Sticks at its maximum, like an overflowing reference count.
    pins: u16,
    hash: B256,
    number: u64,
    word: U256,
}

const _: () = assert!(size_of::<Entry>() == 96);

impl Entry {
    pub fn new(key: &Key) -> Self {
        let (kind, address, hash) = match *key {
            Key::Account(address) => (Kinds::ACCOUNT, address, B256::ZERO),
            Key::Slot(address, slot) => (Kinds::SLOT, address, slot),
            Key::Code(hash) => (Kinds::CODE, Address::ZERO, hash),
        };
        let kinds = Kinds::new(kind, Kinds::UNKNOWN);
        Self { address, kinds, heat: Heat::Unused, pins: 0, hash, number: 0, word: U256::ZERO }
    }

    pub fn key(&self) -> Key {
        match self.kinds.key() {
            Kinds::ACCOUNT => Key::Account(self.address),
            Kinds::SLOT => Key::Slot(self.address, self.hash),
            _ => Key::Code(self.hash),
        }
    }

    #[inline]
    pub fn is_for(&self, key: &Key) -> bool {
        match (self.kinds.key(), key) {
            (Kinds::ACCOUNT, Key::Account(address)) => self.address == *address,
            (Kinds::SLOT, Key::Slot(address, slot)) => {
                self.hash == *slot && self.address == *address
            }
            (Kinds::CODE, Key::Code(hash)) => self.hash == *hash,
            _ => false,
        }
    }

    #[inline]
    pub fn content(&self) -> Content {
        match (self.kinds.content(), self.kinds.key()) {
            (Kinds::UNKNOWN, _) => Content::Unknown,
            (Kinds::LEASED, _) => Content::Leased(self.number as usize),
            (Kinds::ABSENT, _) => Content::Absent,
            (_, Kinds::ACCOUNT) => Content::Account(Account {
                nonce: self.number,
                balance: self.word,
                code_hash: self.hash,
            }),
            (_, Kinds::SLOT) => Content::Slot(self.word),
            _ => Content::Code(self.number as usize),
        }
    }

    pub fn set(&mut self, content: Content) {
        let key = self.kinds.key();
        let (kind, number) = match (content, key) {
            (Content::Unknown, _) => (Kinds::UNKNOWN, 0),
            (Content::Leased(place), _) => (Kinds::LEASED, place as u64),
            (Content::Absent, _) => (Kinds::ABSENT, 0),
            (Content::Account(account), Kinds::ACCOUNT) => {
                (self.word, self.hash) = (account.balance, account.code_hash);
                (Kinds::PRESENT, account.nonce)
            }
            (Content::Slot(word), Kinds::SLOT) => {
                self.word = word;
                (Kinds::PRESENT, 0)
            }
            (Content::Code(place), Kinds::CODE) => (Kinds::PRESENT, place as u64),
            _ => panic!("{:?} cannot hold {content:?}", self.key()),
        };
        (self.kinds, self.number) = (Kinds::new(key, kind), number);
    }

    pub fn pin(&mut self) {
        self.pins = self.pins.saturating_add(1);
    }

    pub fn unpin(&mut self) {
        if self.pins < u16::MAX {
            self.pins -= 1;
        }
    }

    pub fn is_evictable(&self) -> bool {
        self.pins == 0 && self.kinds.content() != Kinds::LEASED
    }
}

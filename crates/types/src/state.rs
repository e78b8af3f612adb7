//! The state is one flat map from [`Key`] to [`Value`].
//!
//! The encodings here are unambiguous, and the state commitment hashes them, so they are part of
//! the stored format.

use std::hash::{Hash, Hasher};

use alloy_primitives::{Address, B256, KECCAK256_EMPTY, U256};
use revm::bytecode::Bytecode;

use crate::wire::{DecodeError, Reader, Wire, put_bytes, put_varint, put_word};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Account(Address),
    Slot(Address, B256),
    /// Code, by its Keccak hash.
    Code(B256),
}

impl Hash for Key {
    /// Leaves out the tag and the lengths, and writes whole words, which hashers inline.
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        #[inline(always)]
        fn words<H: Hasher>(hasher: &mut H, bytes: &[u8]) {
            let (wide, rest) = bytes.as_chunks();
            wide.iter().for_each(|word| hasher.write_u128(u128::from_ne_bytes(*word)));
            rest.as_chunks().0.iter().for_each(|word| hasher.write_u32(u32::from_ne_bytes(*word)));
        }
        match self {
            Self::Account(address) => words(hasher, &address.0.0),
            Self::Slot(address, slot) => {
                words(hasher, &slot.0);
                words(hasher, &address.0.0);
            }
            Self::Code(hash) => words(hasher, &hash.0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub nonce: u64,
    pub balance: U256,
    pub code_hash: B256,
}

impl Default for Account {
    fn default() -> Self {
        Self { nonce: 0, balance: U256::ZERO, code_hash: KECCAK256_EMPTY }
    }
}

impl Account {
    pub fn has_code(&self) -> bool {
        self.code_hash != KECCAK256_EMPTY
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Value {
    #[default]
    Absent,
    Account(Account),
    /// Never zero: a zero slot is [`Value::Absent`]. Build it with [`Value::slot`].
    Slot(U256),
    Code(Bytecode),
}

impl Value {
    pub fn slot(word: U256) -> Self {
        if word.is_zero() { Self::Absent } else { Self::Slot(word) }
    }

    /// Analyses `code`. Anything but a well-formed EIP-7702 delegation is ordinary code.
    pub fn code(code: alloy_primitives::Bytes) -> Self {
        let delegation = Bytecode::new_eip7702_raw(code.clone());
        Self::Code(delegation.unwrap_or_else(|_| Bytecode::new_legacy(code)))
    }

    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Absent)
    }

    /// The word in a slot; zero if absent.
    pub fn word(&self) -> U256 {
        if let Self::Slot(word) = self { *word } else { U256::ZERO }
    }

    /// The account; an empty one if absent.
    pub fn account(&self) -> Account {
        if let Self::Account(account) = self { *account } else { Account::default() }
    }
}

/// One key's net change. The old value lets the commitment be updated, and history be served,
/// without a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub key: Key,
    pub old: Value,
    pub new: Value,
}

impl Wire for Key {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Account(address) => {
                out.push(0);
                out.extend_from_slice(address.as_slice());
            }
            Self::Slot(address, slot) => {
                out.push(1);
                out.extend_from_slice(address.as_slice());
                out.extend_from_slice(slot.as_slice());
            }
            Self::Code(hash) => {
                out.push(2);
                out.extend_from_slice(hash.as_slice());
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Account(reader.array()?.into()),
            1 => Self::Slot(reader.array()?.into(), reader.array()?.into()),
            2 => Self::Code(reader.array()?.into()),
            _ => return Err(DecodeError("unknown kind of key")),
        })
    }
}

impl Wire for Value {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Absent => out.push(0),
            Self::Slot(word) => {
                out.push(1);
                put_word(out, word);
            }
            Self::Account(account) => {
                out.push(if account.has_code() { 3 } else { 2 });
                put_varint(out, account.nonce);
                put_word(out, &account.balance);
                if account.has_code() {
                    out.extend_from_slice(account.code_hash.as_slice());
                }
            }
            Self::Code(code) => {
                out.push(4);
                put_bytes(out, code.original_byte_slice());
            }
        }
    }

    // Returned through memory, a value is copied in wider pieces than it was written in, and waits.
    #[inline(always)]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Absent,
            1 => Self::slot(reader.word()?),
            tag @ (2 | 3) => Self::Account(Account {
                nonce: reader.varint()?,
                balance: reader.word()?,
                code_hash: if tag == 3 { reader.array()?.into() } else { KECCAK256_EMPTY },
            }),
            // Copied, because cached code must not keep a whole block or page alive.
            4 => Self::code(alloy_primitives::Bytes::copy_from_slice(reader.bytes()?)),
            _ => return Err(DecodeError("unknown kind of value")),
        })
    }
}

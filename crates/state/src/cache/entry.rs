//! One key and its value in one line of the processor's cache, where a `(Key, Value)` takes 136
//! bytes.
//!
//! ```text
//!            two words     two words                         four words
//! account    name, kind    nonce                             balance
//! contract   name, kind    nonce (32 bits), balance (96)     code hash
//! slot       name, kind                                      value
//! absent     name, kind
//! large      name, kind    the value is among the large ones
//! ```

use alloy_primitives::{KECCAK256_EMPTY, U256};
use forewarn_types::{Account, Value};

use super::name::Name;

const ABSENT: u64 = 0;
const SLOT: u64 = 1;
const ACCOUNT: u64 = 2;
const CONTRACT: u64 = 3;
const LARGE: u64 = 4;

const BALANCE_BITS: usize = 96;

#[derive(Clone, Copy)]
pub(super) struct Entry(pub [u64; Self::WORDS]);

impl Entry {
    pub const WORDS: usize = 8;

    #[inline]
    pub fn new(name: Name, value: &Value) -> Self {
        let (kind, numbers, word) = match value {
            Value::Absent => (ABSENT, 0, U256::ZERO),
            Value::Slot(word) => (SLOT, 0, *word),
            Value::Account(it) if !it.has_code() => (ACCOUNT, it.nonce.into(), it.balance),
            Value::Account(it) if it.nonce >> 32 == 0 && it.balance.bit_len() <= BALANCE_BITS => {
                let numbers = u128::from(it.nonce) << BALANCE_BITS | it.balance.to::<u128>();
                (CONTRACT, numbers, U256::from_le_bytes(it.code_hash.0))
            }
            Value::Account(_) | Value::Code(_) => (LARGE, 0, U256::ZERO),
        };
        let ([first, second], [a, b, c, d]) = (name.words(), word.into_limbs());
        Self([first, second | kind, numbers as u64, (numbers >> 64) as u64, a, b, c, d])
    }

    #[inline]
    pub fn name(&self) -> Name {
        Name::new([self.0[0], self.0[1]])
    }

    #[inline]
    pub fn is_large(&self) -> bool {
        self.0[1] & Name::SPARE == LARGE
    }

    /// It must not be large.
    #[inline(always)]
    pub fn value(&self) -> Value {
        let [_, second, low, high, word @ ..] = self.0;
        let word = U256::from_limbs(word);
        match second & Name::SPARE {
            ABSENT => Value::Absent,
            SLOT => Value::Slot(word),
            ACCOUNT => {
                Value::Account(Account { nonce: low, balance: word, code_hash: KECCAK256_EMPTY })
            }
            CONTRACT => Value::Account(Account {
                nonce: high >> 32,
                balance: U256::from_limbs([low, high & u64::from(u32::MAX), 0, 0]),
                code_hash: word.to_le_bytes().into(),
            }),
            _ => unreachable!("a large value is not in its entry"),
        }
    }
}

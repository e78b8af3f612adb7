//! An entry's token is its key's mark, then the first 24 bytes of
//! `TurboSHAKE256(salt | key | value)`. Every node of a cluster gives an entry the same one.

use alloy_primitives::B256;
use forewarn_store::Salt;
use forewarn_types::wire::Wire;
use forewarn_types::{Family, Key, Token, Value};

#[inline]
pub(crate) fn mark(key: &Key) -> u16 {
    Family::mark_of(key).expect("code has no token")
}

#[inline]
pub(crate) fn mark_on(token: &Token) -> u16 {
    u16::from_be_bytes([token[0], token[1]])
}

/// Entries that wait to be hashed together.
#[derive(Default)]
pub(crate) struct Tokens {
    bytes: Vec<u8>,
    /// Each one's mark, and where it ends in `bytes`.
    ends: Vec<(u16, usize)>,
    hashes: Vec<B256>,
    tokens: Vec<Token>,
}

impl Tokens {
    pub fn with_capacity(count: usize) -> Self {
        let (bytes, ends) = (Vec::with_capacity(104 * count), Vec::with_capacity(count));
        Self { bytes, ends, ..Self::default() }
    }

    /// The key must not be code's, nor the value absent.
    #[inline]
    pub fn push(&mut self, salt: &Salt, key: &Key, value: &Value) {
        self.push_with(salt, mark(key), key, |bytes| value.encode(bytes));
    }

    /// `value` appends the value's encoding.
    #[inline]
    pub fn push_with(
        &mut self,
        salt: &Salt,
        mark: u16,
        key: &Key,
        value: impl FnOnce(&mut Vec<u8>),
    ) {
        self.bytes.extend_from_slice(&salt.0);
        key.encode(&mut self.bytes);
        value(&mut self.bytes);
        self.ends.push((mark, self.bytes.len()));
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// The tokens of all that was pushed since the last call, in order.
    pub fn finish(&mut self) -> &mut [Token] {
        let Self { bytes, ends, hashes, tokens } = self;
        hashes.resize(ends.len(), B256::ZERO);
        let mut start = 0;
        let inputs = ends.iter().map(|&(_, end)| &bytes[std::mem::replace(&mut start, end)..end]);
        forewarn_keccak::turbo_hash_each(inputs.zip(hashes.iter_mut()));
        tokens.resize(ends.len(), Token::default());
        for ((token, (mark, _)), hash) in tokens.iter_mut().zip(ends.drain(..)).zip(hashes) {
            token[..2].copy_from_slice(&mark.to_be_bytes());
            token[2..].copy_from_slice(&hash[..size_of::<Token>() - 2]);
        }
        bytes.clear();
        tokens
    }
}

//! Solidity's storage layout and calling convention.

use alloy_primitives::{Address, B256, U256, b256, keccak256};

use super::Word;
use crate::wallets::Call;

/// Enough for every call but the wide ones.
const GAS: u64 = 200_000;
/// Where EIP-1967 keeps a proxy's implementation.
pub(super) const IMPLEMENTATION: B256 =
    b256!("360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc");

/// The runtime code of a contract in contracts/.
macro_rules! bytecode {
    ($name:literal) => {
        include_str!(concat!("../../../../contracts/bytecode/", $name, ".hex")).trim()
    };
}
pub(super) use bytecode;

pub(super) fn word(number: u64) -> B256 {
    U256::from(number).into()
}

pub(super) fn fields(word: B256) -> Word {
    U256::from_be_bytes(word.0).into_limbs()
}

/// A struct of an `address`, a `uint32` and a field of up to 64 bits.
pub(super) fn after_address(address: B256, second: u32, third: u64) -> Word {
    let [low, middle, high, _] = fields(address);
    [low, middle, high | u64::from(second) << 32, third]
}

/// The slot of `key` in the mapping at slot `mapping`.
pub(super) fn entry(mapping: B256, key: B256) -> B256 {
    keccak256(key.concat_const::<32, 64>(mapping))
}

pub(super) fn hash_words(words: &[B256]) -> B256 {
    keccak256(words.iter().flat_map(|word| word.0).collect::<Vec<_>>())
}

/// The digest that stands for a typed message.
pub(super) fn eip712(domain: B256, message: B256) -> B256 {
    keccak256([&[0x19, 1], &domain[..], &message[..]].concat())
}

#[derive(Clone, Copy)]
pub(super) enum Argument<'a> {
    Word(B256),
    Words(&'a [B256]),
    Bytes(&'a [u8]),
    /// Any other dynamic value, already encoded.
    Encoded(&'a [u8]),
}

/// As `abi.encode` does it.
pub(super) fn encode(arguments: &[Argument]) -> Vec<u8> {
    let mut out = vec![0; 32 * arguments.len()];
    for (at, argument) in arguments.iter().enumerate() {
        let mut head = word(out.len() as u64);
        match *argument {
            Argument::Word(value) => head = value,
            Argument::Words(words) => {
                out.extend(word(words.len() as u64));
                words.iter().for_each(|word| out.extend(word.0));
            }
            Argument::Encoded(bytes) => out.extend(bytes),
            Argument::Bytes(bytes) => {
                out.extend(word(bytes.len() as u64));
                out.extend(bytes);
                out.resize(out.len().next_multiple_of(32), 0);
            }
        }
        out[32 * at..][..32].copy_from_slice(&head[..]);
    }
    out
}

/// A function or an event, by the hash of its signature.
#[derive(Clone, Copy)]
pub(super) struct Abi(pub B256);

impl Abi {
    pub fn of(signature: &str) -> Self {
        Self(keccak256(signature))
    }

    pub fn input(self, arguments: &[Argument]) -> Vec<u8> {
        [&self.0[..4], &encode(arguments)].concat()
    }

    pub fn call(self, to: Address, arguments: &[B256]) -> Call {
        let mut input = Vec::with_capacity(4 + 32 * arguments.len());
        input.extend_from_slice(&self.0[..4]);
        arguments.iter().for_each(|argument| input.extend_from_slice(argument.as_slice()));
        Call { to, value: 0, input: input.into(), gas: GAS }
    }
}

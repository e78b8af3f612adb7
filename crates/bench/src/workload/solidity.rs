//! Solidity's storage layout and calling convention, for static types.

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

/// A function or an event, by the hash of its signature.
#[derive(Clone, Copy)]
pub(super) struct Abi(pub B256);

impl Abi {
    pub fn of(signature: &str) -> Self {
        Self(keccak256(signature))
    }

    pub fn call(self, to: Address, arguments: &[B256]) -> Call {
        let mut input = Vec::with_capacity(4 + 32 * arguments.len());
        input.extend_from_slice(&self.0[..4]);
        arguments.iter().for_each(|argument| input.extend_from_slice(argument.as_slice()));
        Call { to, value: 0, input: input.into(), gas: GAS }
    }
}

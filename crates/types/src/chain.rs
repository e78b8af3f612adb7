//! A chain's rules: those of its genesis, and those that an operator has put in their place.
//!
//! A block names the [`Rules`] that it was made under, and execution takes them from its [`BlockEnv`].
//! So nothing that runs a block needs a schedule, and no block can be judged by another's rules.

use std::fmt;

use alloy_primitives::Address;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::wire::{DecodeError, Reader, Wire, put_varint};

/// The Ethereum fork whose execution rules the chain follows.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
    clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum Fork {
    #[n(0)]
    Cancun,
    #[n(1)]
    Prague,
    #[n(2)]
    Osaka,
}

impl Fork {
    /// In order. A stored fork is its place here.
    pub const ALL: [Self; 3] = [Self::Cancun, Self::Prague, Self::Osaka];
}

/// What the genesis sets. It shows no fork, base fee or gas limit, since a block may have others: see
/// [`Self::under`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainSpec {
    pub chain_id: u64,
    fork: Fork,
    base_fee: u64,
    block_gas_limit: u64,
    /// Receives the priority fees.
    pub coinbase: Address,
}

/// What holds for one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockSpec {
    pub chain_id: u64,
    pub fork: Fork,
    /// Wei per gas, burned. It does not follow demand.
    pub base_fee: u64,
    pub block_gas_limit: u64,
    pub coinbase: Address,
}

impl BlockSpec {
    /// The chain that begins with this.
    pub const fn into_chain(self) -> ChainSpec {
        let Self { chain_id, fork, base_fee, block_gas_limit, coinbase } = self;
        ChainSpec { chain_id, fork, base_fee, block_gas_limit, coinbase }
    }
}

impl ChainSpec {
    /// For a block that names these `rules`.
    #[inline]
    pub fn under(&self, rules: Option<Rules>) -> BlockSpec {
        let Rules { fork, base_fee, block_gas_limit, .. } = rules.unwrap_or(self.first_rules());
        let Self { chain_id, coinbase, .. } = *self;
        BlockSpec { chain_id, fork, base_fee, block_gas_limit, coinbase }
    }

    /// Those of a block that names none.
    #[inline]
    pub fn first_rules(&self) -> Rules {
        let Self { fork, base_fee, block_gas_limit, .. } = *self;
        let (senders, deployers) = (Allowed::Anyone, Allowed::Anyone);
        Rules { revision: 0, fork, base_fee, block_gas_limit, senders, deployers }
    }
}

/// Who may do something.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum Allowed {
    #[n(0)]
    Anyone,
    /// Only accounts on the allowlist
    #[n(1)]
    Listed,
}

/// All that an operator can change about execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "camelCase")]
pub struct Rules {
    /// It never falls along a chain.
    #[n(0)]
    pub revision: u32,
    #[n(1)]
    pub fork: Fork,
    #[n(2)]
    pub base_fee: u64,
    #[n(3)]
    pub block_gas_limit: u64,
    #[n(4)]
    pub senders: Allowed,
    #[n(5)]
    pub deployers: Allowed,
}

/// What differs between blocks, as far as execution can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockEnv {
    pub number: u64,
    /// Seconds since the Unix epoch. Neighbouring blocks may share a value.
    pub timestamp: u64,
    /// `None` until an operator first changes the genesis's.
    pub rules: Option<Rules>,
}

impl Wire for Fork {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(*self as u8);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::ALL.get(usize::from(reader.byte()?)).copied().ok_or(DecodeError("unknown fork"))
    }
}

/// As a block has them.
///
/// ```text
/// varint revision, byte fork, varint base fee, varint block gas limit,
/// flag only listed senders, flag only listed deployers
/// ```
impl Wire for Rules {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.revision.into());
        Wire::encode(&self.fork, out);
        put_varint(out, self.base_fee);
        put_varint(out, self.block_gas_limit);
        out.extend([self.senders, self.deployers].map(|it| u8::from(it == Allowed::Listed)));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let allowed = |is_listed| if is_listed { Allowed::Listed } else { Allowed::Anyone };
        let revision = reader.varint()?.try_into();
        Ok(Self {
            revision: revision.map_err(|_| DecodeError("a revision exceeds 32 bits"))?,
            fork: reader.read()?,
            base_fee: reader.varint()?,
            block_gas_limit: reader.varint()?,
            senders: allowed(reader.flag()?),
            deployers: allowed(reader.flag()?),
        })
    }
}

impl fmt::Display for Allowed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(if *self == Self::Anyone { "anyone" } else { "listed" })
    }
}

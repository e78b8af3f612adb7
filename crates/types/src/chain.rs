//! The rules that the genesis fixes for the life of a chain.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

/// The Ethereum fork whose execution rules the chain follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fork {
    Cancun,
    Prague,
    Osaka,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainSpec {
    pub chain_id: u64,
    pub fork: Fork,
    /// Wei per gas, burned. It never moves.
    pub base_fee: u64,
    pub block_gas_limit: u64,
    /// Receives the priority fees.
    pub coinbase: Address,
}

/// What differs between blocks, as far as execution can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockEnv {
    pub number: u64,
    /// Seconds since the Unix epoch. Neighbouring blocks may share a value.
    pub timestamp: u64,
}

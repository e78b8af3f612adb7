//! What a program needs to know of a transaction.

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256};
use forewarn_types::{Account, BlockEnv, BlockSpec, Transaction};

use super::limits::{DATA_BYTES_MAX, LISTED_MAX};
use super::word::from_address;
use crate::refusal::gas_terms;

/// What every path takes for granted about its call, without a guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Shape {
    /// The start of the data, padded with zeros.
    pub selector: [u8; 4],
    pub data_bytes: u32,
}

impl Shape {
    pub fn of(transaction: &Transaction) -> Self {
        let data = transaction.envelope.input();
        let selector = std::array::from_fn(|at| data.get(at).copied().unwrap_or(0));
        Self { selector, data_bytes: data.len() as u32 }
    }

    /// With the callee. `None` for what programs never cover.
    pub fn of_covered(transaction: &Transaction) -> Option<(Self, Address)> {
        let envelope = &transaction.envelope;
        let (to, data) = (envelope.to()?, envelope.input());
        let listed = envelope
            .access_list()
            .map_or(0, |list| list.iter().map(|item| 1 + item.storage_keys.len()).sum());
        if envelope.is_eip7702() || data.len() > DATA_BYTES_MAX || listed > LISTED_MAX {
            return None;
        }
        Some((Self::of(transaction), to))
    }
}

/// A word that comes from the transaction or its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Sender,
    To,
    Value,
    GasPrice,
    /// What the sender pays for its gas limit before the call.
    Prepaid,
    Timestamp,
    Number,
    /// `bytes` of the data from `offset`, placed `at` bytes from the top of a word of zeros.
    Data {
        offset: u16,
        bytes: u8,
        at: u8,
    },
}

/// A call that is valid in some state, and its prices.
#[derive(Clone, Debug)]
pub struct Call {
    pub sender: Address,
    pub to: Address,
    pub nonce: u64,
    pub gas_limit: u64,
    /// The limit, less the intrinsic cost.
    pub gas_at_start: u64,
    /// The least that it is charged for, by EIP-7623.
    pub gas_floor: u64,
    pub gas_price: u128,
    /// The coinbase's part of the price.
    pub tip: u128,
    /// The balance that the sender must have.
    pub upfront: U256,
}

impl Call {
    pub fn new(spec: &BlockSpec, transaction: &Transaction, sender: Address) -> Option<Self> {
        let envelope = &transaction.envelope;
        let gas = gas_terms(spec, transaction)?;
        let gas_limit = envelope.gas_limit();
        let gas_price = envelope.effective_gas_price(Some(spec.base_fee));
        let fee_max = envelope.max_fee_per_gas().checked_mul(gas_limit.into())?;
        Some(Self {
            sender,
            to: envelope.to()?,
            nonce: transaction.nonce(),
            gas_limit,
            gas_at_start: gas_limit - gas.initial_total_gas(),
            gas_floor: gas.floor_gas(),
            gas_price,
            tip: gas_price - u128::from(spec.base_fee),
            upfront: U256::from(fee_max).checked_add(envelope.value())?,
        })
    }

    /// The sender's nonce after this call, or `None` if the call is not valid on that account.
    #[inline]
    pub fn next_nonce(&self, sender: &Account) -> Option<u64> {
        (sender.nonce == self.nonce && sender.balance >= self.upfront).then_some(())?;
        self.nonce.checked_add(1)
    }

    #[inline]
    pub fn input(&self, input: Input, transaction: &Transaction, env: &BlockEnv) -> U256 {
        match input {
            Input::Sender => from_address(self.sender),
            Input::To => from_address(self.to),
            Input::Value => transaction.envelope.value(),
            Input::GasPrice => U256::from(self.gas_price),
            Input::Prepaid => U256::from(self.gas_price * u128::from(self.gas_limit)),
            Input::Timestamp => U256::from(env.timestamp),
            Input::Number => U256::from(env.number),
            Input::Data { offset, bytes, at } => {
                let data = &transaction.envelope.input()[offset.into()..][..bytes.into()];
                U256::from_be_bytes(data.try_into().unwrap_or_else(|_| {
                    let mut word = [0; 32];
                    word[at.into()..][..data.len()].copy_from_slice(data);
                    word
                }))
            }
        }
    }
}

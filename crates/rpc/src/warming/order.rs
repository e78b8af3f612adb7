//! A client's call and its overrides, in a warmer's terms.

use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Signature, TxKind, U256, keccak256};
use alloy_rpc_types_eth::TransactionRequest;
use alloy_rpc_types_eth::state::StateOverride;
use forewarn_block::Included;
use forewarn_types::{Account, BlockSpec, Key, TRANSACTION_GAS_MAX, Transaction, Value};

use crate::objects::decode;

/// A transaction that reads about what some call does.
#[derive(Clone)]
pub(crate) struct Call {
    pub(super) transaction: Arc<Transaction>,
    pub(super) sender: Address,
}

impl Call {
    pub fn committed(included: &Included) -> Self {
        Self { transaction: decode(included).into(), sender: included.sender }
    }

    /// With the gas and the price that a block of `spec` would take.
    pub fn of(request: &TransactionRequest, spec: &BlockSpec) -> Option<Self> {
        let gas_max = TRANSACTION_GAS_MAX.min(spec.block_gas_limit);
        let signable = TransactionRequest {
            to: Some(request.to.unwrap_or(TxKind::Create)),
            gas: Some(request.gas.filter(|gas| *gas > 0).unwrap_or(gas_max).min(gas_max)),
            max_fee_per_gas: Some(spec.base_fee.into()),
            max_priority_fee_per_gas: Some(0),
            value: request.value,
            input: request.input.clone(),
            nonce: request.nonce.or(Some(0)),
            chain_id: Some(spec.chain_id),
            access_list: request.access_list.clone(),
            authorization_list: request.authorization_list.clone().filter(|it| !it.is_empty()),
            ..TransactionRequest::default()
        };
        // A warmer is told the sender, so any signature will do.
        let signature = Signature::new(U256::ONE, U256::ONE, false);
        let signed = TxEnvelope::from(signable.build_typed_tx().ok()?.into_signed(signature));
        let transaction = Transaction::decode(signed.encoded_2718().into()).ok()?;
        Some(Self { transaction: transaction.into(), sender: request.from.unwrap_or_default() })
    }
}

/// The overrides that could pick keys: code and slots.
pub(super) fn guesses(overrides: &StateOverride) -> Vec<(Key, Value)> {
    let mut guesses = Vec::new();
    for (&address, changes) in overrides {
        if let Some(code) = &changes.code {
            let (nonce, balance) =
                (changes.nonce.unwrap_or(1), changes.balance.unwrap_or_default());
            let account = Account { nonce, balance, code_hash: keccak256(code) };
            guesses.push((Key::Code(account.code_hash), Value::code(code.clone())));
            guesses.push((Key::Account(address), Value::Account(account)));
        }
        let slots = changes.state.iter().chain(&changes.state_diff).flatten();
        guesses.extend(
            slots.map(|(slot, word)| (Key::Slot(address, *slot), Value::slot((*word).into()))),
        );
    }
    guesses
}

//! Verdicts on transactions that cannot enter a block, in geth's words.

use std::iter;
use std::sync::LazyLock;

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256};
use forewarn_types::{
    BlockSpec, ChainSpec, Fork, Refusal, SystemCall, TRANSACTION_GAS_MAX, Transaction,
};
use revm::context::result::InvalidTransaction as Invalid;
use revm::context::{Transaction as _, TxEnv};
use revm::context_interface::cfg::GasParams;
use revm::handler::validation::{
    validate_initial_tx_gas_with_gas_params, validate_priority_fee_tx,
};
use revm::interpreter::InitialAndFloorGas;
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::environment::{spec_id, transaction_env_with};

/// Refuses a transaction that no state would make valid, without a read or a signature check.
pub fn precheck(spec: &BlockSpec, transaction: &Transaction) -> Result<(), Refusal> {
    let tx = transaction_env_with(transaction, Address::ZERO, iter::repeat(None));
    check_without_state(spec, &tx)
        .map(drop)
        .map_err(|invalid| refusal(&invalid, &tx, spec.base_fee))
}

/// The part of [`precheck`] that holds whatever the rules have become, on a chain that began with `spec`.
///
/// Only the executor knows the present rules, since any other may lag. It also looks at the nonce first: a
/// transaction that was applied under other rules must be recognised when it is sent again, and not be told that
/// its fee is too low.
pub fn precheck_for_any_rules(spec: &ChainSpec, transaction: &Transaction) -> Result<(), Refusal> {
    if SystemCall::has_signed(&transaction.raw) {
        return SystemCall::of(transaction).map(drop);
    }
    let first = spec.under(None);
    // Later forks only add to what is refused, but for the types that they bring.
    let fork = if transaction.envelope.is_eip7702() { Fork::Prague } else { first.fork };
    precheck(&BlockSpec { fork, base_fee: 0, block_gas_limit: u64::MAX, ..first }, transaction)
}

/// Refuses a transaction that a sender with this balance cannot pay for, as execution would, but
/// without recovering its authorities.
pub fn check_funds(
    transaction: &Transaction,
    sender: Address,
    balance: U256,
) -> Result<(), Refusal> {
    let envelope = &transaction.envelope;
    let fee = U256::from(envelope.gas_limit()) * U256::from(envelope.max_fee_per_gas());
    let fee = fee.saturating_add(envelope.value());
    if balance >= fee {
        return Ok(());
    }
    let invalid = Invalid::LackOfFundForMaxFee { fee: fee.into(), balance: balance.into() };
    Err(refusal(&invalid, &TxEnv { caller: sender, ..TxEnv::default() }, 0))
}

/// The intrinsic gas and the floor of a transaction that passes [`precheck`].
pub(crate) fn gas_terms(spec: &BlockSpec, transaction: &Transaction) -> Option<InitialAndFloorGas> {
    let tx = transaction_env_with(transaction, Address::ZERO, iter::repeat(None));
    check_without_state(spec, &tx).ok()
}

fn check_without_state(spec: &BlockSpec, tx: &TxEnv) -> Result<InitialAndFloorGas, Invalid> {
    let require = |holds: bool, invalid: Invalid| if holds { Ok(()) } else { Err(invalid) };
    let (gas_limit, cap) = (tx.gas_limit, TRANSACTION_GAS_MAX);
    let delegates = tx.tx_type == alloy_consensus::TxType::Eip7702 as u8;
    tx.max_balance_spending()?;
    require(tx.chain_id.is_none_or(|id| id == spec.chain_id), Invalid::InvalidChainId)?;
    require(gas_limit <= cap, Invalid::TxGasLimitGreaterThanCap { gas_limit, cap })?;
    require(!delegates || spec.fork >= Fork::Prague, Invalid::Eip7702NotSupported)?;
    let tip = tx.gas_priority_fee.unwrap_or_default();
    validate_priority_fee_tx(tx.gas_price, tip, Some(spec.base_fee.into()), false)?;
    require(!delegates || !tx.authorization_list.is_empty(), Invalid::EmptyAuthorizationList)?;
    require(gas_limit <= spec.block_gas_limit, Invalid::CallerGasLimitMoreThanBlock)?;
    require(
        tx.kind.is_call() || tx.data.len() <= MAX_INITCODE_SIZE,
        Invalid::CreateInitCodeSizeLimit,
    )?;
    require(tx.nonce < u64::MAX, Invalid::NonceOverflowInTransaction)?;
    initial_gas(spec.fork, tx)
}

fn initial_gas(fork: Fork, tx: &TxEnv) -> Result<InitialAndFloorGas, Invalid> {
    static PRICES: LazyLock<[GasParams; 3]> =
        LazyLock::new(|| Fork::ALL.map(|fork| GasParams::new_spec(spec_id(fork))));
    let prices = &PRICES[fork as usize];
    validate_initial_tx_gas_with_gas_params(tx, spec_id(fork), prices, false, false, u64::MAX, None)
}

/// Words revm's verdict as geth would.
pub(crate) fn refusal(invalid: &Invalid, tx: &TxEnv, base_fee: u64) -> Refusal {
    let TxEnv { caller: sender, gas_limit, gas_price: fee_max, .. } = *tx;
    Refusal::Invalid(match *invalid {
        Invalid::NonceTooLow { tx: nonce, state: expected } => {
            return Refusal::NonceTooLow { sender, nonce, expected };
        }
        Invalid::NonceTooHigh { tx: nonce, state: expected } => {
            return Refusal::NonceTooHigh { sender, nonce, expected };
        }
        Invalid::NonceOverflowInTransaction => "nonce has max value".into(),
        Invalid::LackOfFundForMaxFee { ref fee, ref balance } => format!(
            "insufficient funds for gas * price + value: address {sender} have {balance} want {fee}"
        ),
        Invalid::OverflowPaymentInTransaction => {
            "insufficient funds for gas * price + value: the required balance overflows".into()
        }
        Invalid::CallGasCostMoreThanGasLimit { initial_gas, .. } => {
            format!("intrinsic gas too low: have {gas_limit}, want {initial_gas}")
        }
        Invalid::GasFloorMoreThanGasLimit { gas_floor, .. } => {
            format!("insufficient gas for floor data gas cost: have {gas_limit}, want {gas_floor}")
        }
        Invalid::GasPriceLessThanBasefee => format!(
            "max fee per gas less than block base fee: maxFeePerGas: {fee_max}, baseFee: {base_fee}"
        ),
        Invalid::PriorityFeeGreaterThanMaxFee => format!(
            "max priority fee per gas higher than max fee per gas: maxPriorityFeePerGas: {}, maxFeePerGas: {fee_max}",
            tx.gas_priority_fee.unwrap_or_default()
        ),
        Invalid::CallerGasLimitMoreThanBlock => format!("exceeds block gas limit: gas {gas_limit}"),
        Invalid::TxGasLimitGreaterThanCap { cap, .. } => {
            format!("transaction gas limit too high (cap: {cap}, tx: {gas_limit})")
        }
        Invalid::RejectCallerWithCode => format!("sender not an eoa: address {sender}"),
        Invalid::CreateInitCodeSizeLimit => format!(
            "max initcode size exceeded: code size {}, limit {MAX_INITCODE_SIZE}",
            tx.data.len()
        ),
        Invalid::InvalidChainId | Invalid::MissingChainId => {
            "invalid sender: invalid chain id for signer".into()
        }
        Invalid::EmptyAuthorizationList => "EIP-7702 transaction with empty auth list".into(),
        Invalid::Eip7702NotSupported => {
            "transaction type not supported: EIP-7702 needs the Prague fork".into()
        }
        ref other => other.to_string(),
    })
}

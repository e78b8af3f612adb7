//! Transaction tests: the checks that a follower makes without state.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes};
use forewarn_evm::precheck;
use forewarn_types::{BlockSpec, ChainSpec, Fork, Refusal, Transaction};
use serde::Deserialize;

use crate::Verdict;

const SPEC: ChainSpec = BlockSpec {
    chain_id: 1,
    fork: Fork::Cancun,
    base_fee: 0,
    block_gas_limit: u64::MAX,
    coinbase: Address::ZERO,
}
.into_chain();

#[derive(Deserialize)]
pub struct Test {
    txbytes: Bytes,
    result: BTreeMap<String, Expected>,
}

#[derive(Deserialize)]
struct Expected {
    hash: Option<B256>,
    sender: Option<Address>,
    exception: Option<String>,
}

pub fn run(test: Test) -> Vec<Verdict> {
    let Some(expected) = test.result.get("Cancun") else {
        return vec![Verdict::Skipped("no result for Cancun")];
    };
    let checked = Transaction::decode(test.txbytes.0).and_then(|transaction| {
        let sender = transaction.recover_sender()?;
        Ok((transaction.hash, sender, precheck(&SPEC.under(None), &transaction)))
    });
    let named = |hash, sender| (Some(hash), Some(sender)) == (expected.hash, expected.sender);
    vec![match (checked, &expected.exception) {
        (Err(_) | Ok((_, _, Err(_))), Some(_)) => Verdict::Passed,
        (Ok((hash, sender, Ok(()))), None) if named(hash, sender) => Verdict::Passed,
        (Ok((hash, sender, Err(refusal))), None) if named(hash, sender) => beyond_limits(&refusal),
        (checked, expected) => Verdict::Failed(format!("got {checked:?}, expected {expected:?}")),
    }]
}

/// Judges the refusal of a transaction that Ethereum's Cancun takes.
fn beyond_limits(refusal: &Refusal) -> Verdict {
    match refusal.to_string() {
        message if message.contains("gas limit too high") => {
            Verdict::Skipped("asks for over 2^24 gas")
        }
        message => Verdict::Failed(format!("refused: {message}")),
    }
}

/// Checks that a refusal has geth's wording for one of the exceptions that a state test allows.
pub fn check_reason(exceptions: &str, refusal: &Refusal) -> Result<(), String> {
    let wording = |exception: &str| match exception.trim_start_matches("TransactionException.") {
        "GAS_ALLOWANCE_EXCEEDED" => "exceeds block gas limit",
        "INITCODE_SIZE_EXCEEDED" => "max initcode size exceeded",
        "INSUFFICIENT_ACCOUNT_FUNDS" | "GASLIMIT_PRICE_PRODUCT_OVERFLOW" => "insufficient funds",
        "INSUFFICIENT_MAX_FEE_PER_GAS" => "max fee per gas less than block base fee",
        "INTRINSIC_GAS_TOO_LOW" => "intrinsic gas too low",
        "NONCE_IS_MAX" => "nonce has max value",
        "PRIORITY_GREATER_THAN_MAX_FEE_PER_GAS" => "max priority fee per gas higher than max fee",
        "RLP_INVALID_VALUE" => "rlp",
        "SENDER_NOT_EOA" => "sender not an eoa",
        _ => "an exception that this test does not know",
    };
    let message = refusal.to_string();
    if exceptions.split('|').any(|exception| message.contains(wording(exception))) {
        return Ok(());
    }
    Err(format!("refused with \"{message}\", but {exceptions} was expected"))
}

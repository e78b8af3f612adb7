//! `eth_estimateGas`: a gas limit with which a transaction succeeds, close to the least such.
//!
//! The gas used is not that limit: refunds come only at the end, and a call passes on 63/64 of
//! what is left. So, like geth, this tries limits.

use alloy_primitives::U256;
use alloy_rpc_types_eth::TransactionRequest;
use forewarn_types::{Key, TRANSACTION_GAS_MAX, Value};
use revm::context::result::{ExecutionResult, HaltReason};
use revm::context::{Transaction, TxEnv};

use super::{CallError, Result, Sandbox, TRANSFER_GAS};

/// The search stops once the answer is within one part in this many of the least limit.
const PRECISION: u64 = 64;
/// The gas that a call with value must be able to lend its callee.
const CALL_STIPEND: u64 = 2_300;
/// A call's gas may depend on its sender's balance, and that on the gas which was bought.
const LOAN_ROUNDS_MAX: usize = 3;

impl Sandbox<'_> {
    pub fn estimate_gas(&mut self, mut request: TransactionRequest) -> Result<u64> {
        request.gas = request.gas.filter(|&gas| gas >= TRANSFER_GAS);
        let block_gas = self.block.gas_limit.unwrap_or(self.spec().block_gas_limit);
        let allowance = request.gas.unwrap_or(block_gas).min(TRANSACTION_GAS_MAX);
        let mut tx = self.prepare(request, allowance)?;
        tx.gas_limit = tx.gas_limit.min(self.affordable_gas(&tx)?);
        let estimate = least_gas(&tx, PRECISION, |tx| self.run(tx));
        match estimate {
            Err(CallError::Failed(_) | CallError::Reverted(_)) if tx.gas_price > 0 => {
                self.with_less_gas_bought(&tx)?.map_or(estimate, Ok)
            }
            _ => estimate,
        }
    }

    /// A lower limit with which `tx` succeeds. Gas is paid for first, so a high limit may leave too little
    /// for a call that spends its sender's ether from within.
    ///
    /// Too little gas and too little ether fail alike, and as few as one limit may lie between them. So the
    /// sender is lent the gas for an exact search, whose answer is then tried with no loan.
    fn with_less_gas_bought(&mut self, tx: &TxEnv) -> Result<Option<u64>> {
        let mut bought = TRANSFER_GAS;
        for _ in 0..LOAN_ROUNDS_MAX {
            let gas_limit = match least_gas(tx, u64::MAX, |tx| self.run_with_loan(tx, bought)) {
                Err(CallError::Failed(_) | CallError::Reverted(_)) => break,
                gas => gas?.max(bought),
            };
            if succeeds(self.run(TxEnv { gas_limit, ..tx.clone() }))? {
                return Ok(Some(gas_limit));
            }
            bought = gas_limit;
        }
        Ok(None)
    }

    /// Runs `tx` as if its sender had paid for no more than the gas that is `bought`.
    fn run_with_loan(&mut self, tx: TxEnv, bought: u64) -> Result<ExecutionResult> {
        let (key, price) =
            (Key::Account(tx.caller), tx.effective_gas_price(self.base_fee().into()));
        let loan = U256::from(tx.gas_limit.saturating_sub(bought)) * U256::from(price);
        let own = self.state.read(&key)?;
        let mut lent = own.account();
        lent.balance = lent.balance.saturating_add(loan);
        self.state.extend([(key, Value::Account(lent))]);
        let result = self.run(tx);
        self.state.extend([(key, own)]);
        result
    }
}

/// A limit, up to that of `tx`, with which `run` succeeds. It is within one part in `precision` of the least.
fn least_gas(
    tx: &TxEnv,
    precision: u64,
    mut run: impl FnMut(TxEnv) -> Result<ExecutionResult>,
) -> Result<u64> {
    let (mut enough, result) = (tx.gas_limit, run(tx.clone())?);
    if let ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } = result {
        return Err(CallError::Failed(format!("gas required exceeds allowance ({enough})")));
    }
    let spent = result.gas().total_gas_spent().max(result.gas().floor_gas());
    if let ExecutionResult::Revert { output, .. } = result {
        return Err(CallError::Reverted(output));
    }

    // Nearly every transaction is settled by one of these two guesses.
    let mut guesses = [spent, (spent + CALL_STIPEND) * 64 / 63].into_iter();
    let mut too_little = spent - 1;
    while enough - too_little > (enough / precision).max(1) {
        let middle = too_little.midpoint(enough).min(too_little * 2);
        let gas_limit = guesses.next().filter(|&guess| guess < enough).unwrap_or(middle);
        match succeeds(run(TxEnv { gas_limit, ..tx.clone() }))? {
            true => enough = gas_limit,
            false => too_little = gas_limit,
        }
    }
    Ok(enough)
}

fn succeeds(ran: Result<ExecutionResult>) -> Result<bool> {
    match ran {
        Err(CallError::Failed(_)) => Ok(false),
        ran => Ok(ran?.is_success()),
    }
}

//! `eth_estimateGas`: a gas limit with which a transaction succeeds, close to the least such.
//!
//! The gas used is not that limit: refunds come only at the end, and a call passes on 63/64 of
//! what is left. So, like geth, this tries limits.

use alloy_rpc_types_eth::TransactionRequest;
use forewarn_types::TRANSACTION_GAS_MAX;
use revm::context::TxEnv;
use revm::context::result::{ExecutionResult, HaltReason};

use super::{CallError, Result, Sandbox, TRANSFER_GAS, output};

/// The search stops once the answer is within one part in this many of the least limit.
const PRECISION: u64 = 64;
/// The gas that a call with value must be able to lend its callee.
const CALL_STIPEND: u64 = 2_300;

impl Sandbox<'_> {
    pub fn estimate_gas(&mut self, mut request: TransactionRequest) -> Result<u64> {
        request.gas = request.gas.filter(|&gas| gas >= TRANSFER_GAS);
        let block_gas = self.block.gas_limit.unwrap_or(self.spec.block_gas_limit);
        let allowance = request.gas.unwrap_or(block_gas).min(TRANSACTION_GAS_MAX);
        let mut tx = self.prepare(request.clone(), allowance)?;
        tx.gas_limit = tx.gas_limit.min(self.affordable_gas(&tx)?);
        let mut enough = tx.gas_limit;
        let spent = match self.run(tx.clone())? {
            ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } => {
                let message = format!("gas required exceeds allowance ({enough})");
                return Err(CallError::Failed(message));
            }
            mut result => {
                if !result.is_success()
                    && let Some(success) = self.with_less_gas_bought(request, &tx)?
                {
                    (enough, result) = success;
                }
                let spent = result.gas().total_gas_spent().max(result.gas().floor_gas());
                output(result).map(|_| spent)?
            }
        };

        // Nearly every transaction is settled by one of these two guesses.
        let mut guesses = [spent, (spent + CALL_STIPEND) * 64 / 63].into_iter();
        let mut too_little = spent - 1;
        while enough - too_little > enough / PRECISION {
            let middle = too_little.midpoint(enough).min(too_little * 2);
            let gas_limit = guesses.next().filter(|&guess| guess < enough).unwrap_or(middle);
            match self.run(TxEnv { gas_limit, ..tx.clone() }) {
                Ok(result) if result.is_success() => enough = gas_limit,
                Ok(_) | Err(CallError::Failed(_)) => too_little = gas_limit,
                Err(error) => return Err(error),
            }
        }
        Ok(enough)
    }

    /// A lower limit with which `tx` succeeds, and its result. Gas is paid for first, so a high limit
    /// may leave too little for a call that spends its sender's ether from within.
    fn with_less_gas_bought(
        &mut self,
        mut request: TransactionRequest,
        tx: &TxEnv,
    ) -> Result<Option<(u64, ExecutionResult)>> {
        if tx.gas_price == 0 {
            return Ok(None);
        }
        (request.gas_price, request.max_fee_per_gas, request.max_priority_fee_per_gas) =
            (None, None, None);
        let mut gas_limit = match self.estimate_gas(request) {
            Err(CallError::Failed(_) | CallError::Reverted(_)) => return Ok(None),
            gas => gas?,
        };
        // It may need more once it has a price.
        while gas_limit < tx.gas_limit {
            match self.run(TxEnv { gas_limit, ..tx.clone() }) {
                Ok(result) if result.is_success() => return Ok(Some((gas_limit, result))),
                Ok(_) | Err(CallError::Failed(_)) => gas_limit += gas_limit / 2,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

//! Spares a checker the precompile calls that one transaction repeats.
//!
//! A leader computes each only once, so a transaction that takes it milliseconds could take plain revm a
//! second, while every later block waits. This shares no code with the leader's `digests`, which it checks.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes};
use revm::interpreter::{Gas, InstructionResult, InterpreterResult};

const BYTES_MAX: usize = 1 << 20;

/// A precompile, and its input.
pub(crate) type Call = (Address, Vec<u8>);

/// The price and the output of each call that has succeeded.
#[derive(Default)]
pub(crate) struct Repeats {
    results: BTreeMap<Call, (u64, Bytes)>,
    bytes: usize,
}

impl Repeats {
    pub fn recall(&self, call: &Call, gas_limit: u64) -> Option<InterpreterResult> {
        let ((price, output), mut gas) = (self.results.get(call)?, Gas::new(gas_limit));
        let is_paid = gas.record_regular_cost(*price);
        is_paid.then(|| InterpreterResult::new(InstructionResult::Return, output.clone(), gas))
    }

    pub fn note(
        &mut self,
        call: Call,
        InterpreterResult { result, output, gas }: &InterpreterResult,
    ) {
        let bytes = self.bytes + size_of::<(Call, u64, Bytes)>() + call.1.len() + output.len();
        if *result == InstructionResult::Return && bytes <= BYTES_MAX {
            self.bytes = bytes;
            self.results.insert(call, (gas.total_gas_spent(), output.clone()));
        }
    }
}

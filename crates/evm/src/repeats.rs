//! Spares a checker the precompile calls and the hashes that one transaction repeats.
//!
//! A leader computes each only once, so a transaction that takes it milliseconds could take plain revm a
//! second, while every later block waits. This shares no code with the leader's `digests`, which it checks.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes, U256};
use foldhash::HashMap;
use revm::interpreter::instructions::system;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::{Gas, InstructionContext, InstructionResult, InterpreterResult};

use crate::environment::Context;
use crate::machine::LentView;

const BYTES_MAX: usize = 1 << 20;
/// Hashes are remembered only after so many rounds of Keccak, or about 0.3 ms. No payment gets that far.
const PLAIN_ROUNDS_MAX: usize = 1024;
const ROUND_BYTES: usize = 136;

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

#[derive(Default)]
pub(crate) struct Hashes {
    /// Those that have been computed.
    pub rounds: usize,
    /// What revm gave for each input. It starts afresh when it is full, so that early inputs cannot keep a
    /// repeated one out.
    results: Option<HashMap<Vec<u8>, U256>>,
    bytes: usize,
}

/// revm's `KECCAK256`, unless revm has already hashed that input.
pub(crate) fn keccak(
    InstructionContext { interpreter, host }: InstructionContext<
        '_,
        Context<LentView>,
        EthInterpreter,
    >,
) -> Result<(), InstructionResult> {
    let [offset, length] =
        [0, 1].map(|at| interpreter.stack.peek(at).unwrap_or_default().saturating_to::<usize>());
    let Hashes { rounds, results, .. } = &mut host.journaled_state.database.0.hashes;
    let is_remembered = *rounds > PLAIN_ROUNDS_MAX
        && (1..BYTES_MAX).contains(&length)
        && offset.saturating_add(length) <= interpreter.memory.len();
    let recall = |results: &HashMap<_, _>| {
        results.get(&*interpreter.memory.slice_len(offset, length)).copied()
    };
    if let Some(hash) = results.as_ref().filter(|_| is_remembered).and_then(recall)
        && interpreter.gas.record_regular_cost(host.cfg.gas_params.keccak256_cost(length))
    {
        let stack = interpreter.stack.data_mut();
        stack.truncate(stack.len() - 2);
        stack.push(hash);
        return Ok(());
    }
    system::keccak256(InstructionContext { interpreter: &mut *interpreter, host: &mut *host })?;
    let Hashes { rounds, results, bytes } = &mut host.journaled_state.database.0.hashes;
    *rounds += 1 + length / ROUND_BYTES;
    if is_remembered {
        *bytes += size_of::<(Vec<u8>, U256)>() + length;
        if *bytes > BYTES_MAX {
            (*results, *bytes) = (None, 0);
        }
        let input = interpreter.memory.slice_len(offset, length).to_vec();
        results.get_or_insert_default().insert(input, interpreter.stack.peek(0)?);
    }
    Ok(())
}

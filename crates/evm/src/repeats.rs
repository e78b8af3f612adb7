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
use crate::view::StateView;

const BYTES_MAX: usize = 1 << 20;
/// More than a copy or a hash costs.
const DEAR_GAS_PER_BYTE: u64 = 8;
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
        let bytes = size(&call, output);
        if *result != InstructionResult::Return || bytes > BYTES_MAX / 2 {
            return;
        }
        if self.bytes + bytes > BYTES_MAX {
            self.make_room();
        }
        self.bytes += bytes;
        self.results.insert(call, (gas.total_gas_spent(), output.clone()));
    }

    /// Frees at least half. Dear results go only for other dear ones, which the leader had to compute too.
    fn make_room(&mut self) {
        let Self { results, bytes } = self;
        results.retain(|call, (price, it)| *price >= DEAR_GAS_PER_BYTE * size(call, it) as u64);
        *bytes = results.iter().map(|(call, (_, output))| size(call, output)).sum();
        if *bytes > BYTES_MAX / 2 {
            *self = Self::default();
        }
    }
}

fn size(call: &Call, output: &Bytes) -> usize {
    size_of::<(Call, u64, Bytes)>() + call.1.len() + output.len()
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

/// revm's `KECCAK256`, unless revm has already hashed that input, or the view has.
pub(crate) fn keccak(
    InstructionContext { interpreter, host }: InstructionContext<
        '_,
        Context<LentView>,
        EthInterpreter,
    >,
) -> Result<(), InstructionResult> {
    let [offset, length] =
        [0, 1].map(|at| interpreter.stack.peek(at).unwrap_or_default().saturating_to::<usize>());
    let view = &host.journaled_state.database.0;
    let is_there = (1..BYTES_MAX).contains(&length)
        && offset.saturating_add(length) <= interpreter.memory.len();
    let is_remembered = is_there && view.hashes.rounds > PLAIN_ROUNDS_MAX;
    let recall = || {
        let input = &*interpreter.memory.slice_len(offset, length);
        let repeated = || view.hashes.results.as_ref()?.get(input).copied();
        view.hash_of(input).map(Into::into).or_else(repeated)
    };
    if let Some(hash) = is_there.then(recall).flatten()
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

#[test]
fn cheap_results_that_fill_it_neither_keep_a_dear_one_out_nor_push_it_out() {
    let mut repeats = Repeats::default();
    let mut note = |bytes: usize, price| {
        let (call, mut gas) = ((Address::ZERO, vec![0; bytes]), Gas::new(price));
        gas.spend_all();
        let is_known = repeats.recall(&call, price).is_some();
        repeats.note(call, &InterpreterResult::new(InstructionResult::Return, Bytes::new(), gas));
        is_known
    };
    for is_known in [false, true] {
        (1..3000).rev().filter(|it| *it != 160).for_each(|bytes| _ = note(bytes, 15));
        assert_eq!(note(160, 6900), is_known);
    }
}

//! geth's built-in tracers, over committed transactions and over calls.

use alloy_primitives::Address;
use alloy_rpc_types_eth::TransactionRequest;
use alloy_rpc_types_trace::geth::{GethDebugTracingOptions, GethTrace};
use forewarn_types::Transaction;
use revm::Inspector;
use revm::bytecode::opcode::{SLOAD, SSTORE};
use revm::context::TxEnv;
use revm::context::result::ResultAndState;
use revm::inspector::NoOpInspector;
use revm::interpreter::interpreter_types::{Jumps, ReturnData};
use revm::interpreter::{CallInputs, CallOutcome, InstructionResult, Interpreter};
use revm_inspectors::tracing::DebugInspector;

use super::overlay::Shared;
use super::{CallError, Result, Sandbox};
use crate::environment::transaction_env;
use crate::writes::net_writes;

/// What one sandbox's traces may record. Gas does not bound it: a few hundred gas can pass a
/// megabyte to a call, and the opcode logger copies the stack at every step.
const TRACE_BYTES_MAX: usize = 32 << 20;
/// Roughly what a tracer keeps for a step or a call, besides its data.
const RECORD_BYTES: usize = 256;

impl Sandbox<'_> {
    /// Runs a committed transaction and keeps its writes, to reach the state before the next.
    pub fn replay(&mut self, transaction: &Transaction, sender: Address) -> Result<()> {
        let ran = self.inspect(transaction_env(transaction, sender), NoOpInspector)?;
        self.keep(&ran)
    }

    /// Like [`Self::replay`], with a trace.
    pub fn trace_transaction(
        &mut self,
        transaction: &Transaction,
        sender: Address,
        options: GethDebugTracingOptions,
    ) -> Result<GethTrace> {
        let (trace, ran) = self.trace(transaction_env(transaction, sender), options)?;
        self.keep(&ran).map(|()| trace)
    }

    pub fn trace_call(
        &mut self,
        request: TransactionRequest,
        options: GethDebugTracingOptions,
    ) -> Result<GethTrace> {
        let tx = self.prepare(request, self.gas_max)?;
        self.trace(tx, options).map(|(trace, _)| trace)
    }

    fn keep(&mut self, ran: &ResultAndState) -> Result<()> {
        let writes = net_writes(&ran.state, &mut self.state).map_err(|_| self.state.failure())?;
        self.state.extend(writes.into_iter().map(|write| (write.key, write.new)));
        Ok(())
    }

    fn trace(
        &mut self,
        tx: TxEnv,
        options: GethDebugTracingOptions,
    ) -> Result<(GethTrace, ResultAndState)> {
        let mut tracer = DebugInspector::new(options)
            .map_err(|error| CallError::BadRequest(error.to_string()))?;
        let mut meter = Meter { bytes: self.traced_bytes, ..Meter::for_tracer(&tracer)? };
        let ran = self.inspect(tx.clone(), (&mut meter, &mut tracer))?;
        self.traced_bytes = meter.bytes;
        if meter.is_exhausted() {
            let limit = TRACE_BYTES_MAX >> 20;
            return Err(CallError::Failed(format!(
                "the trace exceeds {limit} MiB; use callTracer, or turn off the stack and memory"
            )));
        }
        let block = self.evm(&tx, ())?.ctx.block;
        let trace = tracer.get_result(None, &tx, &block, &ran, &mut Shared::new(&mut self.state));
        Ok((trace.map_err(|_| self.state.failure())?, ran))
    }
}

/// Counts what a tracer records, and halts execution once that is too much.
#[derive(Default)]
struct Meter {
    bytes: usize,
    /// Which parts of each step are recorded, if steps are.
    steps: Option<Parts>,
    storage_steps: usize,
}

struct Parts {
    stack: bool,
    memory: bool,
    storage: bool,
    return_data: bool,
}

impl Meter {
    fn for_tracer(tracer: &DebugInspector) -> Result<Self> {
        let steps = match tracer {
            DebugInspector::Default(_, config) => Some(Parts {
                stack: config.is_stack_enabled(),
                memory: config.is_memory_enabled(),
                storage: config.is_storage_enabled(),
                return_data: config.is_return_data_enabled(),
            }),
            DebugInspector::CallTracer(..)
            | DebugInspector::PreStateTracer(..)
            | DebugInspector::FourByte(_)
            | DebugInspector::Noop(_) => None,
            _ => {
                let known = "callTracer, prestateTracer, 4byteTracer, noopTracer or none";
                return Err(CallError::BadRequest(format!("unsupported tracer; use {known}")));
            }
        };
        Ok(Self { steps, ..Self::default() })
    }

    fn is_exhausted(&self) -> bool {
        self.bytes > TRACE_BYTES_MAX
    }
}

impl<C> Inspector<C> for Meter {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut C) {
        if let Some(parts) = &self.steps {
            // Each step that touches storage lists every slot touched so far.
            let storage = parts.storage && matches!(interpreter.bytecode.opcode(), SLOAD | SSTORE);
            self.storage_steps += usize::from(storage);
            self.bytes += RECORD_BYTES
                + usize::from(parts.stack) * 32 * interpreter.stack.len()
                + usize::from(parts.memory) * interpreter.memory.len()
                + usize::from(parts.return_data) * interpreter.return_data.buffer().len()
                + usize::from(storage) * 64 * self.storage_steps;
        }
        if self.is_exhausted() {
            interpreter.halt(InstructionResult::OutOfGas);
        }
    }

    fn call_end(&mut self, _: &mut C, inputs: &CallInputs, outcome: &mut CallOutcome) {
        self.bytes += RECORD_BYTES + inputs.input.len() + outcome.result.output.len();
    }
}

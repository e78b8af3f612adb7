//! geth's opcode logger. Each step becomes text at once, so that its `limit`, which is in bytes, can
//! be kept, and so that nothing larger than the text is ever held.

use std::collections::BTreeMap;

use alloy_primitives::map::AddressMap;
use alloy_primitives::{B256, Bytes, U256};
use revm::Inspector;
use revm::bytecode::opcode::{SLOAD, SSTORE};
use revm::context::TxEnv;
use revm::interpreter::interpreter_types::{Jumps, LoopControl, ReturnData};
use revm::interpreter::{InstructionResult, Interpreter};
use serde::Serialize;

use super::{Traced, write};
use crate::sandbox::halt::opcode_name;
use crate::sandbox::meter::{TRACE_BYTES_MAX, meter};
use crate::sandbox::{Context, Result, Sandbox};

#[derive(Clone, Copy, Default)]
pub struct OpcodeOptions {
    pub enable_memory: bool,
    pub disable_stack: bool,
    pub disable_storage: bool,
    pub enable_return_data: bool,
    /// No step is added once the steps come to more bytes than this. Zero means no limit.
    pub limit: usize,
}

impl Sandbox<'_> {
    pub(super) fn trace_opcodes(&mut self, tx: TxEnv, options: OpcodeOptions) -> Result<Traced> {
        let mut logger =
            Logger { options, text: br#"{"structLogs":["#.into(), ..Logger::default() };
        let ran = self.inspect(tx, &mut logger)?;
        let (result, mut text) = (&ran.result, logger.text);
        let output = result.output().cloned().unwrap_or_default();
        self.state.meter.traced += 2 * output.len();
        self.state.meter.check()?;
        let (gas, failed) = (result.tx_gas_used(), !result.is_success());
        text.extend(
            format!(r#"],"gas":{gas},"failed":{failed},"returnValue":"{output}"}}"#).bytes(),
        );
        Ok((text, ran))
    }
}

#[derive(Default)]
struct Logger {
    options: OpcodeOptions,
    text: Vec<u8>,
    /// The steps' share of `text`.
    logged: usize,
    /// The step that is running, and the top of its stack.
    open: Option<(Step, [Option<U256>; 2])>,
    /// The slots touched so far.
    storage: AddressMap<BTreeMap<B256, B256>>,
    /// For each depth, the refunds of the frames down to it.
    refunds: Vec<i64>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Step {
    pc: usize,
    #[serde(serialize_with = "name")]
    op: u8,
    gas: u64,
    gas_cost: u64,
    depth: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stack: Option<Vec<U256>>,
    #[serde(skip_serializing_if = "<[u8]>::is_empty")]
    return_data: Bytes,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    memory: Vec<B256>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    storage: BTreeMap<B256, B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund: Option<i64>,
}

fn name<S: serde::Serializer>(opcode: &u8, out: S) -> std::result::Result<S::Ok, S::Error> {
    out.serialize_str(&opcode_name(*opcode))
}

impl Inspector<Context<'_, '_>> for Logger {
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        let OpcodeOptions { enable_memory, disable_stack, enable_return_data, limit, .. } =
            self.options;
        self.open = None;
        if limit > 0 && self.logged > limit || meter(context).traced > TRACE_BYTES_MAX {
            return;
        }
        let (stack, memory) = (&interpreter.stack, interpreter.memory.context_memory());
        let returned = interpreter.return_data.buffer();
        let words = memory.as_chunks().0.iter().map(B256::from);
        let step = Step {
            pc: interpreter.bytecode.pc(),
            op: interpreter.bytecode.opcode(),
            gas: interpreter.gas.remaining(),
            gas_cost: 0,
            depth: context.journaled_state.inner.depth,
            error: None,
            stack: (!disable_stack).then(|| stack.data().clone()),
            return_data: if enable_return_data { returned.clone() } else { Bytes::new() },
            memory: if enable_memory { words.collect() } else { Vec::new() },
            storage: BTreeMap::new(),
            refund: None,
        };
        self.open = Some((step, [stack.peek(0).ok(), stack.peek(1).ok()]));
    }

    fn step_end(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        let Some((mut step, [top, second])) = self.open.take() else { return };
        step.gas_cost = step.gas.saturating_sub(interpreter.gas.remaining());
        // geth logs a step once it is paid for, so it shows only the failures that come before.
        step.error = interpreter.bytecode.instruction_result().and_then(|end| match end {
            InstructionResult::StackUnderflow
            | InstructionResult::StackOverflow
            | InstructionResult::OutOfGas
            | InstructionResult::MemoryOOG
            | InstructionResult::InvalidOperandOOG
            | InstructionResult::ReentrancySentryOOG => Some(meter(context).last_step.explain(end)),
            _ => None,
        });
        self.refunds.truncate(step.depth - 1);
        let refund = self.refunds.last().unwrap_or(&0) + interpreter.gas.refunded();
        self.refunds.push(refund);
        step.refund = (refund > 0).then_some(refund);
        let value = match step.op {
            SLOAD if step.error.is_none() => interpreter.stack.peek(0).ok(),
            SSTORE => second,
            _ => None,
        };
        if let Some((slot, value)) = top.zip(value).filter(|_| !self.options.disable_storage) {
            let touched = self.storage.entry(interpreter.input.target_address).or_default();
            touched.insert(slot.into(), value.into());
            step.storage = touched.clone();
        }
        if self.logged > 0 {
            self.text.push(b',');
        }
        let start = self.text.len();
        write(&mut self.text, step);
        self.logged += self.text.len() - start;
        let meter = meter(context);
        meter.traced += self.text.len() - start;
        // One step may be megabytes. A failure is kept, and ends the run.
        let _ = meter.check();
    }
}

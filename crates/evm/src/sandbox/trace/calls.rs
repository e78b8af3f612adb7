//! `callTracer` and `4byteTracer`, which record calls.

use alloy_primitives::{Address, Log, U256};
use alloy_rpc_types_trace::geth::{CallConfig, CallFrame, FourByteFrame};
use revm::Inspector;
use revm::context::TxEnv;
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult, InterpreterResult,
};
use revm_inspectors::tracing::{FourByteInspector, TracingInspector, TracingInspectorConfig};

use super::{Traced, write};
use crate::sandbox::meter::meter;
use crate::sandbox::{Context, Result, Sandbox};

/// What a call or a log counts for, besides its data.
const RECORD_BYTES: usize = 256;

impl Sandbox<'_> {
    pub(super) fn trace_calls(&mut self, tx: TxEnv, options: CallConfig) -> Result<Traced> {
        let tracer = TracingInspector::new(TracingInspectorConfig::from_geth_call_config(&options));
        let (top_only, logs) =
            (options.only_top_call == Some(true), options.with_log == Some(true));
        let mut recorder = Recorder {
            tracer,
            top_only,
            logs,
            depth: 0,
            has_heir: false,
            earlier_logs: Vec::new(),
            halts: Vec::new(),
            open: Vec::new(),
        };
        let ran = self.inspect(tx.clone(), &mut recorder)?;
        let mut tracer = recorder.tracer;
        tracer.set_transaction_gas_limit(tx.gas_limit);
        tracer.set_transaction_caller(tx.caller);
        let mut top = tracer.geth_builder().geth_call_traces(options, ran.result.tx_gas_used());
        drop(tracer);
        reword(&mut top, &mut recorder.halts.into_iter());
        // The library drops the logs of every frame that fails, but for the top one.
        if !ran.result.is_success() {
            top.logs.clear();
        }
        if top_only {
            // The calls that were not recorded may have logged too.
            for (log, earlier) in top.logs.iter_mut().zip(recorder.earlier_logs) {
                log.index = Some(self.logs_before + earlier);
            }
        } else {
            number_logs(&mut top, &mut self.logs_before.clone());
        }
        let mut text = Vec::new();
        write(&mut text, top);
        Ok((text, ran))
    }

    pub(super) fn trace_selectors(&mut self, tx: TxEnv) -> Result<Traced> {
        let (mut tracer, mut text) = (FourByteInspector::default(), Vec::new());
        let ran = self.inspect(tx, &mut tracer)?;
        self.state.meter.traced += 64 * tracer.inner().len();
        self.state.meter.check()?;
        write(&mut text, FourByteFrame::from(tracer));
        Ok((text, ran))
    }
}

/// Puts geth's words in place of the library's. `halts` has one for each frame that began, in that order.
fn reword(frame: &mut CallFrame, halts: &mut impl Iterator<Item = Option<String>>) {
    if frame.typ != "SELFDESTRUCT" {
        frame.error = halts.next().flatten().or(frame.error.take());
    }
    frame.calls.iter_mut().for_each(|call| reword(call, halts));
}

/// Gives each log its index in the block, as its receipt does. Reverted ones are gone already.
fn number_logs(frame: &mut CallFrame, next: &mut u64) {
    let mut logs = frame.logs.iter_mut().peekable();
    for position in 0..=frame.calls.len() {
        while let Some(log) = logs.next_if(|log| log.position == Some(position as u64)) {
            log.index = Some(*next);
            *next += 1;
        }
        if let Some(call) = frame.calls.get_mut(position) {
            number_logs(call, next);
        }
    }
}

/// Shows the tracer the calls that are wanted, and counts what it keeps of them.
struct Recorder {
    tracer: TracingInspector,
    top_only: bool,
    logs: bool,
    depth: usize,
    /// Whether revm has reported a self-destruct of the frame that is ending.
    has_heir: bool,
    /// For each log of the top frame, how many of the transaction's come before it.
    earlier_logs: Vec<u64>,
    /// Why each recorded frame halted, if it did, and which of them have yet to end.
    halts: Vec<Option<String>>,
    open: Vec<usize>,
}

impl Recorder {
    /// Whether the current frame is recorded. If so, counts `bytes`.
    fn records(&self, context: &mut Context, bytes: usize) -> bool {
        let wanted = !self.top_only || self.depth == 1;
        meter(context).traced += if wanted { bytes } else { 0 };
        wanted
    }

    fn begins(&mut self, context: &mut Context, input_bytes: usize) -> bool {
        self.depth += 1;
        let wanted = self.records(context, RECORD_BYTES + input_bytes);
        if wanted {
            self.open.push(self.halts.len());
            self.halts.push(None);
        }
        wanted
    }

    fn ends(&mut self, context: &mut Context, end: &InterpreterResult) -> bool {
        let wanted = self.records(context, end.output.len());
        (self.depth, self.has_heir) = (self.depth - 1, false);
        if let Some(frame) = self.open.pop_if(|_| wanted)
            && !end.is_ok()
            && end.result != InstructionResult::Revert
        {
            self.halts[frame] = Some(meter(context).last_step.explain(end.result));
        }
        wanted
    }
}

impl Inspector<Context<'_, '_>> for Recorder {
    fn call(&mut self, context: &mut Context, inputs: &mut CallInputs) -> Option<CallOutcome> {
        self.begins(context, inputs.input.len()).then(|| self.tracer.call(context, inputs))?
    }

    fn call_end(&mut self, context: &mut Context, inputs: &CallInputs, end: &mut CallOutcome) {
        // revm reports none that changes nothing: that of an older contract, to itself.
        if end.result.result == InstructionResult::SelfDestruct && !self.has_heir {
            let own = inputs.target_address;
            let balance = context.journaled_state.state.get(&own).map(|it| it.info.balance);
            self.selfdestruct(own, own, balance.unwrap_or_default());
        }
        if self.ends(context, &end.result) {
            self.tracer.call_end(context, inputs, end);
        }
    }

    fn create(
        &mut self,
        context: &mut Context,
        inputs: &mut CreateInputs,
    ) -> Option<CreateOutcome> {
        self.begins(context, inputs.init_code().len())
            .then(|| self.tracer.create(context, inputs))?
    }

    fn create_end(
        &mut self,
        context: &mut Context,
        inputs: &CreateInputs,
        end: &mut CreateOutcome,
    ) {
        if self.ends(context, &end.result) {
            self.tracer.create_end(context, inputs, end);
        }
    }

    fn log(&mut self, context: &mut Context, log: Log) {
        if self.logs && self.records(context, RECORD_BYTES + log.data.data.len()) {
            if self.depth == 1 {
                // The journal has this one already.
                self.earlier_logs.push(context.journaled_state.logs.len().saturating_sub(1) as u64);
            }
            self.tracer.log(context, log);
        }
    }

    fn selfdestruct(&mut self, contract: Address, heir: Address, value: U256) {
        self.has_heir = true;
        if !self.top_only {
            Inspector::<Context>::selfdestruct(&mut self.tracer, contract, heir, value);
        }
    }
}

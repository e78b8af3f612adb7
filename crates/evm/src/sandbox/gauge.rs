//! What one run with ample gas shows of the runs that an estimate would otherwise have to make.
//!
//! A call that cannot tell how much gas it has goes the same way with any limit at which no frame runs out. So
//! the least such limit follows from what each frame spent, and when.

use revm::Inspector;
use revm::bytecode::opcode::{
    BALANCE, BLOCKHASH, CALL, CALLCODE, CREATE, DELEGATECALL, GAS, NUMBER, SSTORE, STATICCALL,
    TIMESTAMP,
};
use revm::interpreter::interpreter_types::{Immediates, Jumps};
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, Interpreter, InterpreterResult,
};

use super::Context;

/// The gas that a call with value lends its callee. An `SSTORE` needs more than that to be left.
pub(super) const CALL_STIPEND: u64 = 2_300;

#[derive(Default)]
pub(super) struct Gauge {
    /// The open ones, and before them the transaction's own.
    frames: Vec<Frame>,
    is_leaving: bool,
    /// Another limit could send it another way, even if no frame runs out.
    feels_gas: bool,
    /// A frame lost all of its gas, though the transaction may have gone on.
    pub has_halted: bool,
    /// It asked for the time, the number or a block's hash.
    pub reads_block: bool,
}

#[derive(Clone, Copy, Default)]
struct Frame {
    /// The least gas that it could have begun with, so far.
    need: u64,
    /// When it last began another, with the gas that it passed on.
    spent: u64,
}

impl Gauge {
    pub fn new(gas_limit: u64) -> Self {
        Self { frames: vec![Frame { need: 0, spent: gas_limit }], ..Self::default() }
    }

    /// The least limit with which the run goes as it did, if that is known. It leaves out EIP-7623's floor.
    pub fn need(&self) -> Option<u64> {
        (!self.feels_gas && !self.has_halted).then(|| self.frames[0].need)
    }

    fn frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("the transaction's own is never closed")
    }

    fn close(&mut self, end: &InterpreterResult, has_stipend: bool) {
        self.has_halted |= !end.result.is_ok_or_revert();
        let need = self.frames.pop().expect("it was opened").need.max(end.gas.total_gas_spent());
        let is_first = self.frames.len() == 1;
        let stipend = if has_stipend && !is_first { CALL_STIPEND } else { 0 };
        let (passed, need) =
            (end.gas.limit().saturating_sub(stipend), need.saturating_sub(stipend));
        // A frame keeps back a 64th of what it has.
        let kept = if is_first { 0 } else { need.saturating_sub(1) / 63 };
        let caller = self.frame();
        caller.need = caller.need.max(caller.spent - passed + need + kept);
    }

    #[cold]
    fn note(&mut self, opcode: u8, interpreter: &Interpreter, context: &Context) {
        match opcode {
            TIMESTAMP | NUMBER | BLOCKHASH => self.reads_block = true,
            GAS => {
                let next = interpreter.bytecode.read_slice(2)[1];
                self.feels_gas |= !matches!(next, CALL | CALLCODE | DELEGATECALL | STATICCALL);
            }
            // The sender has paid for its limit.
            BALANCE => {
                let of = interpreter.stack.peek(0).unwrap_or_default().to_be_bytes::<32>();
                self.feels_gas |= of.ends_with(context.tx.caller.as_slice());
            }
            SSTORE => {
                let frame = self.frame();
                frame.need = frame.need.max(interpreter.gas.total_gas_spent() + CALL_STIPEND + 1);
            }
            _ => self.is_leaving = true,
        }
    }
}

impl Inspector<Context<'_, '_>> for Gauge {
    /// The sender's own code can spend what the limit has left it.
    fn initialize_interp(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        self.feels_gas |= interpreter.input.target_address == context.tx.caller;
    }

    #[inline]
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        let opcode = interpreter.bytecode.opcode();
        if matches!(opcode, TIMESTAMP | NUMBER | BLOCKHASH | GAS | BALANCE | SSTORE | CREATE..) {
            self.note(opcode, interpreter, context);
        }
    }

    #[inline]
    fn step_end(&mut self, interpreter: &mut Interpreter, _: &mut Context) {
        if self.is_leaving {
            self.is_leaving = false;
            self.frame().spent = interpreter.gas.total_gas_spent();
        }
    }

    fn call(&mut self, _: &mut Context, _: &mut CallInputs) -> Option<CallOutcome> {
        self.frames.push(Frame::default());
        None
    }

    fn call_end(&mut self, _: &mut Context, call: &CallInputs, end: &mut CallOutcome) {
        self.close(&end.result, call.transfers_value());
    }

    fn create(&mut self, _: &mut Context, _: &mut CreateInputs) -> Option<CreateOutcome> {
        self.frames.push(Frame::default());
        None
    }

    fn create_end(&mut self, _: &mut Context, _: &CreateInputs, end: &mut CreateOutcome) {
        self.close(&end.result, false);
    }
}

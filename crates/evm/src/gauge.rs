//! What one run with ample gas shows of the runs that an estimate would otherwise have to make.
//!
//! A call that cannot tell how much gas it has goes the same way with any limit at which no frame runs out. So
//! the least such limit follows from what each frame spent, and when.

use alloy_primitives::Address;
use revm::Inspector;
use revm::bytecode::opcode::{
    BALANCE, BLOCKHASH, CALL, CALLCODE, CREATE, DELEGATECALL, GAS, NUMBER, SELFBALANCE, SSTORE,
    STATICCALL, TIMESTAMP,
};
use revm::context::TxEnv;
use revm::handler::FrameResult;
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{FrameInput, Interpreter};

use crate::supervision::Observer;

/// The gas that a call with value lends its callee. An `SSTORE` needs more than that to be left.
pub(crate) const CALL_STIPEND: u64 = 2_300;
/// What `GAS` costs.
const LOOK_GAS: u64 = 2;

/// It watches a [supervised](crate::supervision) run, or an inspected one.
pub(crate) struct Gauge {
    sender: Address,
    /// The open ones, and before them the transaction's own.
    frames: Vec<Frame>,
    is_leaving: bool,
    /// What `GAS` has just given. That tells nothing if it only goes to a call.
    looked_at: Option<u64>,
    /// Another limit could send it another way, even if no frame runs out.
    feels_gas: bool,
    /// A frame lost all of its gas, though the transaction may have gone on.
    pub has_halted: bool,
    /// It asked for the time, the number or a block's hash.
    pub reads_block: bool,
}

#[derive(Clone, Copy, Default)]
struct Frame {
    stipend: u64,
    /// The least gas that it could have begun with, so far.
    need: u64,
    /// When it last began another, with the gas that it passed on.
    spent: u64,
}

impl Gauge {
    pub fn new(tx: &TxEnv) -> Self {
        let (is_leaving, looked_at, feels_gas, has_halted, reads_block) = Default::default();
        let frames = vec![Frame { spent: tx.gas_limit, ..Frame::default() }];
        Self {
            sender: tx.caller,
            frames,
            is_leaving,
            looked_at,
            feels_gas,
            has_halted,
            reads_block,
        }
    }

    /// The least limit with which the run goes as it did, if that is known. It leaves out EIP-7623's floor.
    pub fn need(&self) -> Option<u64> {
        (!self.feels_gas && !self.has_halted).then(|| self.frames[0].need)
    }

    fn frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("the transaction's own is never closed")
    }

    #[cold]
    fn note(&mut self, opcode: u8, is_paid: bool, interpreter: &Interpreter) {
        let gas = &interpreter.gas;
        // Every instruction costs gas, so none has come between.
        let is_call = matches!(opcode, CALL | CALLCODE | DELEGATECALL | STATICCALL);
        self.feels_gas |= self.looked_at.take().is_some_and(|it| !is_call || it != gas.remaining());
        // The sender has paid for its limit, and its own code can see or spend what that has left it.
        self.feels_gas |= interpreter.input.target_address == self.sender;
        match opcode {
            TIMESTAMP | NUMBER | BLOCKHASH => self.reads_block = true,
            GAS if is_paid => self.looked_at = Some(gas.remaining()),
            GAS => self.looked_at = Some(gas.remaining().saturating_sub(LOOK_GAS)),
            BALANCE => {
                let of = interpreter.stack.peek(0).unwrap_or_default().to_be_bytes::<32>();
                self.feels_gas |= of.ends_with(self.sender.as_slice());
            }
            SSTORE => {
                let frame = self.frame();
                frame.need = frame.need.max(gas.total_gas_spent() + CALL_STIPEND + 1);
            }
            _ => self.is_leaving = opcode >= CREATE,
        }
    }
}

impl Observer for Gauge {
    #[inline]
    fn step(&mut self, opcode: u8, is_paid: bool, interpreter: &Interpreter) {
        if matches!(
            opcode,
            TIMESTAMP | NUMBER | BLOCKHASH | GAS | BALANCE | SELFBALANCE | SSTORE | CREATE..
        ) {
            self.note(opcode, is_paid, interpreter);
        }
    }

    #[inline]
    fn stepped(&mut self, interpreter: &Interpreter) {
        if self.is_leaving {
            self.is_leaving = false;
            self.frame().spent = interpreter.gas.total_gas_spent();
        }
    }

    fn open(&mut self, input: &FrameInput) {
        let has_value = matches!(input, FrameInput::Call(call) if call.transfers_value());
        let stipend = if has_value && self.frames.len() > 1 { CALL_STIPEND } else { 0 };
        self.frames.push(Frame { stipend, ..Frame::default() });
    }

    fn close(&mut self, end: &FrameResult) {
        self.has_halted |= !end.instruction_result().is_ok_or_revert();
        self.feels_gas |= self.looked_at.take().is_some();
        let (Frame { stipend, need, .. }, gas) =
            (self.frames.pop().expect("it was opened"), end.gas());
        let need = need.max(gas.total_gas_spent()).saturating_sub(stipend);
        // A frame keeps back a 64th of what it has.
        let kept = if self.frames.len() > 1 { need.saturating_sub(1) / 63 } else { 0 };
        let caller = self.frame();
        let before = caller.spent.saturating_sub(gas.limit().saturating_sub(stipend));
        caller.need = caller.need.max(before + need + kept);
    }
}

impl<C> Inspector<C> for Gauge {
    #[inline]
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut C) {
        Observer::step(self, interpreter.bytecode.opcode(), false, interpreter);
    }

    #[inline]
    fn step_end(&mut self, interpreter: &mut Interpreter, _: &mut C) {
        self.stepped(interpreter);
    }

    fn frame_start(&mut self, _: &mut C, input: &mut FrameInput) -> Option<FrameResult> {
        self.open(input);
        None
    }

    fn frame_end(&mut self, _: &mut C, _: &FrameInput, end: &mut FrameResult) {
        self.close(end);
    }
}

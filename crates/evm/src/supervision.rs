//! revm's run loop, for a view that limits the time that a run may take, or that guesses values.
//!
//! Until the view stops it or guesses, a supervised run is step for step an ordinary one.

use std::time::Duration;

use revm::bytecode::opcode::{
    DUP1, DUP16, INVALID, JUMP, JUMPI, OpCode, PUSH0, PUSH32, REVERT, SSTORE, SWAP1, SWAP16,
};
use revm::handler::{EvmTr, FrameResult, ItemOrResult};
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::interpreter_types::{Jumps, LegacyBytecode, LoopControl};
use revm::interpreter::{FrameInput, Interpreter};
use revm::precompile::u64_to_address;
use revm::primitives::U256;

use crate::environment::Evm;
use crate::view::{StateView, Unavailable};

type Error = revm::context::result::EVMError<Unavailable>;

/// Between looks at the clock. The slowest opcodes take about 0.2 ms for this much.
const CHECK_GAS: u64 = 25_000;
/// About what the slowest precompiles take for a unit of gas.
const PRECOMPILE_NANOS_PER_GAS: u128 = 60;
/// A precompile cannot be stopped halfway. One call of these is short whatever its input.
const SHORT_PRECOMPILES: [u64; 7] = [1, 2, 3, 4, 6, 7, 0x100];
/// What changing a slot that holds a value costs, once it has been read.
const OVERWRITE_GAS: u64 = 2_900;
/// How far ahead a branch is followed. Encoding a revert's message takes under 200 steps.
const LOOK_AHEAD_STEPS: usize = 400;

/// Runs a transaction's frames. Fails with [`Unavailable`] once the view has no time left.
pub(crate) fn run<V: StateView>(evm: &mut Evm<V>, first: FrameInit) -> Result<FrameResult, Error> {
    let (mut next, mut unchecked_gas) = (Some(first), 0);
    loop {
        let result = match next.take() {
            Some(init) => {
                afford_precompile(evm, &init)?;
                match evm.frame_init(init)? {
                    ItemOrResult::Item(_) => continue,
                    ItemOrResult::Result(result) => result,
                }
            }
            None => match run_frame(evm, &mut unchecked_gas)? {
                ItemOrResult::Item(init) => {
                    next = Some(init);
                    continue;
                }
                ItemOrResult::Result(result) => result,
            },
        };
        if evm.frame_stack.index().is_none() {
            return Ok(result);
        }
        if let Some(result) = evm.frame_return_result(result)? {
            return Ok(result);
        }
    }
}

fn time_left(view: &mut impl StateView) -> Result<Duration, Unavailable> {
    view.time_left().filter(|left| !left.is_zero()).ok_or(Unavailable)
}

/// Fails if `init` calls a precompile that could outlast the time left. A precompile checks its
/// price before it works, so trying it with only the gas that there is time for is safe.
fn afford_precompile<V: StateView>(evm: &mut Evm<V>, init: &FrameInit) -> Result<(), Unavailable> {
    let FrameInput::Call(call) = &init.frame_input else { return Ok(()) };
    let Some(precompile) = evm.precompiles.precompiles.get(&call.bytecode_address) else {
        return Ok(());
    };
    let left = time_left(&mut evm.ctx.journaled_state.database.0)?;
    let gas = u64::try_from(left.as_nanos() / PRECOMPILE_NANOS_PER_GAS).unwrap_or(u64::MAX);
    if gas >= call.gas_limit || SHORT_PRECOMPILES.map(u64_to_address).contains(precompile.address())
    {
        return Ok(());
    }
    let tried = precompile.execute(&call.input.as_bytes(&evm.ctx), gas, 0);
    let ran_dry = tried.is_ok_and(|output| output.halt_reason().is_some_and(|why| why.is_oog()));
    if ran_dry { Err(Unavailable) } else { Ok(()) }
}

/// `EvmTr::frame_run`, with a look at the clock for every [`CHECK_GAS`].
fn run_frame<V: StateView>(
    evm: &mut Evm<V>,
    unchecked_gas: &mut u64,
) -> Result<ItemOrResult<FrameInit, FrameResult>, Error> {
    let (frame, context) = (evm.frame_stack.get(), &mut evm.ctx);
    let (table, prices) = (evm.instruction.instruction_table(), evm.instruction.gas_table());
    let interpreter = &mut frame.interpreter;
    let mut checked_at = interpreter.gas.remaining().saturating_add(*unchecked_gas);
    let end = loop {
        let gas = interpreter.gas.remaining();
        // Counted before the step, since a call's step also takes the gas that it passes on.
        *unchecked_gas = checked_at.saturating_sub(gas);
        if *unchecked_gas >= CHECK_GAS {
            time_left(&mut context.journaled_state.database.0)?;
            checked_at = gas;
        }
        let opcode = interpreter.bytecode.opcode();
        let is_guessing = || context.journaled_state.database.0.has_guessed();
        if opcode == JUMPI && is_guessing() {
            avoid_revert(interpreter);
        }
        if let Err(end) = interpreter.step(table, prices, context) {
            break end;
        }
        // A slot that is guessed to be empty costs four times as much to write, and running out of
        // gas would hide the keys to come.
        if opcode == SSTORE && context.journaled_state.database.0.has_guessed() {
            let excess = (gas - interpreter.gas.remaining()).saturating_sub(OVERWRITE_GAS);
            interpreter.gas.erase_cost(excess);
        }
    };
    // A frame's last step may have hashed or copied megabytes.
    *unchecked_gas += CHECK_GAS / 8;
    if interpreter.bytecode.action().is_none() {
        interpreter.halt(end);
    }
    let action = interpreter.take_next_action();
    let next = frame.process_next_action::<_, Error>(context, action)?;
    if next.is_result() {
        frame.set_finished(true);
    }
    Ok(next)
}

/// Turns the coming `JUMPI` away from a branch that leads straight to a revert. A guessed value
/// trips most checks, which would hide every key behind them.
fn avoid_revert(interpreter: &mut Interpreter<EthInterpreter>) {
    let [.., condition, target] = interpreter.stack.data()[..] else { return };
    let (code, here) = (interpreter.bytecode.bytecode_slice(), interpreter.bytecode.pc());
    let start = if condition.is_zero() { here + 1 } else { target.saturating_to() };
    if leads_to_revert(code, start) {
        let _ = interpreter.stack.set(1, U256::from(condition.is_zero()));
    }
}

/// Whether the code from `at` reverts before it branches again. It follows jumps to constants,
/// which includes the returns of the compiler's own helpers.
fn leads_to_revert(code: &[u8], mut at: usize) -> bool {
    // The top of the stack; whatever lies below is unknown.
    let mut stack: Vec<Option<usize>> = Vec::new();
    let reach = |stack: &mut Vec<_>, depth: usize| {
        stack.splice(..0, std::iter::repeat_n(None, depth.saturating_sub(stack.len())));
        stack.len() - depth
    };
    for _ in 0..LOOK_AHEAD_STEPS {
        let Some(&opcode) = code.get(at) else { return false };
        at += 1;
        match opcode {
            REVERT | INVALID => return true,
            JUMPI => return false,
            JUMP => match stack.pop().flatten() {
                Some(target) => at = target,
                None => return false,
            },
            PUSH0..=PUSH32 => {
                let bytes = code.get(at..at + usize::from(opcode - PUSH0)).unwrap_or_default();
                stack.push(U256::from_be_slice(bytes).try_into().ok());
                at += usize::from(opcode - PUSH0);
            }
            DUP1..=DUP16 => {
                let index = reach(&mut stack, usize::from(opcode - DUP1) + 1);
                stack.push(stack[index]);
            }
            SWAP1..=SWAP16 => {
                let index = reach(&mut stack, usize::from(opcode - SWAP1) + 2);
                let top = stack.len() - 1;
                stack.swap(index, top);
            }
            _ => match OpCode::new(opcode).map(|opcode| opcode.info()) {
                Some(info) if !info.is_terminating() => {
                    stack.truncate(stack.len().saturating_sub(info.inputs().into()));
                    stack.extend(std::iter::repeat_n(None, info.outputs().into()));
                }
                _ => return false,
            },
        }
    }
    false
}

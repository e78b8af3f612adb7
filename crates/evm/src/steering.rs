//! Keeps a run on guessed values away from reverts. A guess trips most checks, which would hide
//! every key behind them.

use alloy_primitives::map::HashMap;
use revm::bytecode::opcode::{
    DUP1, DUP16, INVALID, JUMP, JUMPI, OpCode, PUSH0, PUSH32, REVERT, SWAP1, SWAP16,
};
use revm::interpreter::Interpreter;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_types::{Jumps, LegacyBytecode};
use revm::primitives::U256;

/// How far a branch is followed, in all. Working out a revert's message takes a few hundred steps.
const STEPS_MAX: u64 = 1500;

/// The top of a stack, with the words that are known. Whatever lies below is unknown.
type Stack = Vec<Option<usize>>;

/// What one run has found out: for a code's address in memory and a place in it, whether it is doomed.
#[derive(Default)]
pub(crate) struct Steering(HashMap<(usize, usize), bool>);

impl Steering {
    /// Turns the coming `JUMPI` away from a branch that can only revert. Returns the work that this
    /// took, in about the gas that takes as long.
    pub fn avoid_revert(&mut self, interpreter: &mut Interpreter<EthInterpreter>) -> u64 {
        let [.., condition, target] = interpreter.stack.data()[..] else { return 0 };
        let (code, here) = (interpreter.bytecode.bytecode_slice(), interpreter.bytecode.pc());
        let start = if condition.is_zero() { here + 1 } else { target.saturating_to() };
        let mut steps = 0;
        let known = self.0.entry((code.as_ptr().addr(), start));
        if *known.or_insert_with(|| is_doomed(code, start, &mut steps)) {
            let _ = interpreter.stack.set(1, U256::from(condition.is_zero()));
        }
        3 * steps
    }
}

/// Whether every way on from `start` reverts. It follows jumps to constants, which includes the
/// returns of the compiler's own helpers.
pub(crate) fn is_doomed(code: &[u8], start: usize, steps: &mut u64) -> bool {
    let mut ways = vec![(start, Stack::new())];
    while let Some((at, stack)) = ways.last_mut() {
        *steps += 1;
        let Some(&opcode) = code.get(*at).filter(|_| *steps <= STEPS_MAX) else { return false };
        *at += 1;
        match opcode {
            REVERT | INVALID => drop(ways.pop()),
            JUMP | JUMPI => {
                let Some(target) = stack.pop().flatten() else { return false };
                if opcode == JUMP {
                    *at = target;
                } else {
                    stack.pop();
                    let other = (target, stack.clone());
                    ways.push(other);
                }
            }
            PUSH0..=PUSH32 => {
                let bytes = code.get(*at..*at + usize::from(opcode - PUSH0)).unwrap_or_default();
                stack.push(U256::from_be_slice(bytes).try_into().ok());
                *at += usize::from(opcode - PUSH0);
            }
            DUP1..=DUP16 => {
                let index = reach(stack, usize::from(opcode - DUP1) + 1);
                stack.push(stack[index]);
            }
            SWAP1..=SWAP16 => {
                let (index, top) = (reach(stack, usize::from(opcode - SWAP1) + 2), stack.len() - 1);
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
    true
}

/// The index of the word at `depth` from the top, once the stack is that deep.
fn reach(stack: &mut Stack, depth: usize) -> usize {
    stack.splice(..0, std::iter::repeat_n(None, depth.saturating_sub(stack.len())));
    stack.len() - depth
}

//! Logs, during one run of revm, the operations that depend on storage or on the block's time.
//!
//! A word that escapes what is followed here (into a key, a hash, a call or an offset) is pinned:
//! if it changes, the transaction runs again. It does enough for the workloads, and no more.

use alloy_primitives::{Address, U256};
use forewarn_types::Key;
use revm::Inspector;
use revm::bytecode::opcode::*;
use revm::interpreter::interpreter_types::{InputsTr, Jumps};
use revm::interpreter::{CallInputs, CallOutcome, Interpreter};

/// An index into the log, or zero for a word that depends on neither.
pub type Id = u16;

#[derive(Clone, Copy)]
pub enum Source {
    Nothing,
    Time,
    Slot,
    Apply(u8, [Id; 2]),
}

/// What must stay as it was.
#[derive(Clone, Copy)]
pub enum Guard {
    Pinned(Id),
    Branch(Id),
    /// Which of the original, the current, the new word and zero are equal, which decides the gas.
    Store([Id; 3]),
}

#[derive(Default)]
pub struct Log {
    pub sources: Vec<Source>,
    pub words: Vec<U256>,
    pub guards: Vec<Guard>,
    /// A key, and its first and last word.
    pub slots: Vec<(Key, Id, Id)>,
    /// A log's index, an offset in its data, and the word there.
    pub patches: Vec<(usize, usize, Id)>,
    /// It did something that is not followed, such as reading a balance.
    pub opaque: bool,
}

#[derive(Default)]
struct Frame {
    stack: Vec<Id>,
    memory: Vec<(usize, Id)>,
}

#[derive(Default)]
pub struct Taint {
    pub log: Log,
    frames: Vec<Frame>,
    depth: usize,
    logs: usize,
    /// The entry whose word is the running instruction's result.
    awaited: Id,
    caught_revert: bool,
}

impl Taint {
    pub fn take(&mut self) -> Log {
        let (words, guards) = (self.log.words.len(), self.log.guards.len());
        let mut next = Log {
            sources: Vec::with_capacity(words),
            words: Vec::with_capacity(words),
            guards: Vec::with_capacity(guards),
            slots: Vec::with_capacity(self.log.slots.len()),
            ..Log::default()
        };
        next.add(Source::Nothing, U256::ZERO);
        (self.logs, self.caught_revert) = (0, false);
        std::mem::replace(&mut self.log, next)
    }
}

impl Log {
    fn add(&mut self, source: Source, word: U256) -> Id {
        self.sources.push(source);
        self.words.push(word);
        self.words.len() as Id - 1
    }

    fn named(&mut self, id: Id, word: U256) -> Id {
        if id == 0 { self.add(Source::Nothing, word) } else { id }
    }

    fn pin(&mut self, id: Id) {
        if id != 0 {
            self.guards.push(Guard::Pinned(id));
        }
    }

    /// The first word of a new slot is filled in after the run.
    fn slot(&mut self, address: Address, slot: U256) -> usize {
        let key = Key::Slot(address, slot.into());
        self.slots.iter().position(|it| it.0 == key).unwrap_or_else(|| {
            let id = self.add(Source::Slot, U256::ZERO);
            self.slots.push((key, id, id));
            self.slots.len() - 1
        })
    }
}

impl Frame {
    fn pop(&mut self) -> Id {
        self.stack.pop().unwrap_or(0)
    }

    /// Pins what overlaps a range of memory.
    fn release(&mut self, log: &mut Log, start: usize, bytes: usize) {
        self.memory.retain(|&(at, id)| {
            let overlaps = at < start.saturating_add(bytes) && start < at + 32;
            overlaps.then(|| log.pin(id)).is_none()
        });
    }
}

impl<C> Inspector<C> for Taint {
    #[inline(always)]
    fn step(&mut self, real: &mut Interpreter, _: &mut C) {
        let (frame, log) = (&mut self.frames[self.depth - 1], &mut self.log);
        let word = |depth| real.stack.peek(depth).unwrap_or_default();
        let size = |depth| word(depth).saturating_to::<usize>();
        match real.bytecode.opcode() {
            JUMPDEST => {}
            PUSH0..=PUSH32 => frame.stack.push(0),
            POP => _ = frame.pop(),
            opcode @ DUP1..=DUP16 => {
                frame.stack.push(frame.stack[frame.stack.len() - 1 - usize::from(opcode - DUP1)]);
            }
            opcode @ SWAP1..=SWAP16 => {
                let top = frame.stack.len() - 1;
                frame.stack.swap(top, top - 1 - usize::from(opcode - SWAP1));
            }
            JUMP => log.pin(frame.pop()),
            JUMPI => {
                log.pin(frame.pop());
                if let condition @ 1.. = frame.pop() {
                    log.guards.push(Guard::Branch(condition));
                }
            }
            opcode @ (ADD | MUL | SUB | DIV | MOD | LT | GT | EQ | AND | OR | XOR | SHL | SHR
            | ISZERO | NOT) => {
                let (a, b) =
                    (frame.pop(), if matches!(opcode, ISZERO | NOT) { 0 } else { frame.pop() });
                if a | b != 0 {
                    let operands = [log.named(a, word(0)), log.named(b, word(1))];
                    self.awaited = log.add(Source::Apply(opcode, operands), U256::ZERO);
                }
                frame.stack.push(self.awaited);
            }
            TIMESTAMP => {
                self.awaited = log.add(Source::Time, U256::ZERO);
                frame.stack.push(self.awaited);
            }
            MSTORE => {
                log.pin(frame.pop());
                frame.memory.retain(|it| it.0 != size(0));
                frame.release(log, size(0), 32);
                if let id @ 1.. = frame.pop() {
                    frame.memory.push((size(0), id));
                }
            }
            MLOAD => {
                log.pin(frame.pop());
                let found = frame.memory.iter().find(|it| it.0 == size(0)).map(|it| it.1);
                if found.is_none() {
                    frame.release(log, size(0), 32);
                }
                frame.stack.push(found.unwrap_or(0));
            }
            SLOAD => {
                log.pin(frame.pop());
                let slot = log.slot(real.input.target_address(), word(0));
                frame.stack.push(log.slots[slot].2);
            }
            SSTORE => {
                log.pin(frame.pop());
                let slot = log.slot(real.input.target_address(), word(0));
                let ((_, first, last), new) = (log.slots[slot], log.named(frame.pop(), word(1)));
                log.guards.push(Guard::Store([first, last, new]));
                log.slots[slot].2 = new;
            }
            opcode => {
                let info = OPCODE_INFO[usize::from(opcode)].expect("the workloads have no others");
                (0..info.inputs()).for_each(|_| log.pin(frame.pop()));
                frame.stack.extend((0..info.outputs()).map(|_| 0));
                match opcode {
                    LOG0..=LOG4 => {
                        for &(at, id) in &frame.memory {
                            match at.checked_sub(size(0)) {
                                Some(offset) if offset + 32 <= size(1) => {
                                    log.patches.push((self.logs, offset, id));
                                }
                                _ if at < size(0) + size(1) && size(0) < at + 32 => log.pin(id),
                                _ => {}
                            }
                        }
                        self.logs += 1;
                    }
                    KECCAK256 | RETURN => frame.release(log, size(0), size(1)),
                    CALLDATACOPY | RETURNDATACOPY | CODECOPY => {
                        frame.release(log, size(0), size(2))
                    }
                    MSTORE8 => frame.release(log, size(0), 1),
                    MCOPY => (0..2).for_each(|at| frame.release(log, size(at), size(2))),
                    CALL | DELEGATECALL | STATICCALL => {
                        let first = if opcode == CALL { 3 } else { 2 };
                        log.opaque |= opcode == CALL && !word(2).is_zero();
                        for at in [first, first + 2] {
                            frame.release(log, size(at), size(at + 1));
                        }
                    }
                    BALANCE | SELFBALANCE | NUMBER | CREATE | CREATE2 => log.opaque = true,
                    _ => {}
                }
            }
        }
    }

    #[inline(always)]
    fn step_end(&mut self, real: &mut Interpreter, _: &mut C) {
        if self.awaited != 0 {
            self.log.words[usize::from(self.awaited)] = real.stack.peek(0).unwrap_or_default();
            self.awaited = 0;
        }
    }

    fn call(&mut self, _: &mut C, _: &mut CallInputs) -> Option<CallOutcome> {
        self.depth += 1;
        self.frames.resize_with(self.depth.max(self.frames.len()), Frame::default);
        let frame = &mut self.frames[self.depth - 1];
        frame.stack.clear();
        frame.memory.clear();
        None
    }

    fn call_end(&mut self, _: &mut C, _: &CallInputs, outcome: &mut CallOutcome) {
        self.depth -= 1;
        let succeeded = outcome.result.is_ok();
        self.log.opaque |= succeeded && self.caught_revert;
        self.caught_revert |= !succeeded;
    }
}

//! What each instruction does to the symbolic stack, memory and state.
//!
//! Whatever decides an instruction's fixed gas, or where it reads and writes memory, is fixed by a
//! guard. An instruction that is not listed here ends the trace.

use std::ops::Range;

use revm::bytecode::opcode::*;
use revm::interpreter::Interpreter;
use revm::interpreter::interpreter_types::Jumps;

use super::bytes::{Byte, padded};
use super::frames::Frame;
use super::graph::{Bits, Id, ZERO};
use super::{Afterwards, Logged, Traced, Tracer};
use crate::program::call::Input;
use crate::program::digest::Digest;
use crate::program::gas::{self, Charge};
use crate::program::limits::MEMORY_BYTES_MAX;
use crate::program::word::ones;
use crate::view::StateView;

const UNDERFLOW: &str = "the stack underflows";

impl Tracer<'_> {
    pub(super) fn frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("instructions run in a frame")
    }

    /// The top of the stack first.
    pub(super) fn pop<const N: usize>(&mut self) -> Traced<[Id; N]> {
        let mut ids = [ZERO; N];
        for id in &mut ids {
            let popped = self.frame().stack.pop().ok_or(UNDERFLOW)?;
            *id = self.graph.resolve(popped);
        }
        Ok(ids)
    }

    pub(super) fn push(&mut self, id: Id) {
        self.frame().stack.push(id);
    }

    /// Fixes a range of memory, and makes it exist. The offset of no bytes does not matter.
    pub(super) fn range(&mut self, offset: Id, bytes: Id) -> Traced<Range<usize>> {
        let bytes: usize = self.graph.fix(bytes).saturating_to();
        let start = if bytes == 0 { 0 } else { self.graph.fix(offset).saturating_to() };
        let end = bytes.saturating_add(start);
        if end > MEMORY_BYTES_MAX {
            return Err("too much memory");
        }
        let grown = end.saturating_sub(self.frame().memory.len());
        self.steps += (bytes + grown) / 32;
        self.frame().memory.extend(std::iter::repeat_n(Byte::ZERO, grown));
        Ok(start..end)
    }

    pub(super) fn load(&mut self, offset: Id, bytes: Id) -> Traced<Vec<Byte>> {
        let range = self.range(offset, bytes)?;
        Ok(self.frame().memory[range].to_vec())
    }

    fn store(&mut self, offset: Id, bytes: &[Byte]) -> Traced {
        let count = self.graph.number(bytes.len());
        let range = self.range(offset, count)?;
        self.frame().memory[range].copy_from_slice(bytes);
        Ok(())
    }

    /// Pops the arguments of a copy into memory, and gives the target and the source's offset.
    fn copy_arguments(&mut self) -> Traced<(Range<usize>, usize)> {
        let [target, source, bytes] = self.pop()?;
        // Even for no bytes, the source's offset decides whether `RETURNDATACOPY` fails.
        Ok((self.range(target, bytes)?, self.graph.fix(source).saturating_to()))
    }

    fn copy_code(&mut self, code: &[u8]) -> Traced {
        let (target, offset) = self.copy_arguments()?;
        let mut code = code.iter().skip(offset);
        self.frame().memory[target].fill_with(|| Byte::Constant(*code.next().unwrap_or(&0)));
        Ok(())
    }

    /// Pops an address, and accesses its account.
    fn pop_account(&mut self, view: &mut dyn StateView) -> Traced<usize> {
        let [word] = self.pop()?;
        let address = self.address(word);
        self.access(view, address)
    }

    /// What an instruction pushes that only tells of the frame, the transaction or the block.
    pub(super) fn surroundings(&mut self, opcode: u8) -> Option<Id> {
        Some(match opcode {
            ADDRESS => self.frame().address,
            CALLER => self.frame().caller,
            CALLVALUE => self.frame().value,
            ORIGIN => self.input(Input::Sender, Bits::within(ones(160))),
            GASPRICE => self.input(Input::GasPrice, Bits::within(ones(128))),
            TIMESTAMP => self.input(Input::Timestamp, Bits::within(ones(64))),
            NUMBER => self.input(Input::Number, Bits::within(ones(64))),
            _ => return None,
        })
    }

    /// Shadows the instruction that `real` is about to run.
    pub(super) fn shadow(&mut self, real: &Interpreter, view: &mut dyn StateView) -> Traced {
        let opcode = real.bytecode.opcode();
        let result = match opcode {
            ADD..=SIGNEXTEND | LT..=CLZ => {
                if let (EXP, &[.., exponent, _]) = (opcode, &self.frame().stack[..]) {
                    self.steps += self.graph.fix(exponent).bit_len();
                }
                let stack = &mut self.frames.last_mut().expect("instructions run in a frame").stack;
                self.graph.compute(opcode, stack).ok_or(UNDERFLOW)?
            }
            KECCAK256 => {
                let [offset, bytes] = self.pop()?;
                let input = self.load(offset, bytes)?;
                let input = self.blob(&input);
                self.graph.digest(Digest::Keccak, &input)
            }
            CALLDATALOAD => {
                let [offset] = self.pop()?;
                let offset = self.graph.fix(offset).saturating_to();
                let bytes = padded(&self.frame().data, offset, 32);
                self.join(&bytes)
            }
            MLOAD => {
                let ([offset], word) = (self.pop()?, self.graph.number(32));
                let bytes = self.load(offset, word)?;
                self.join(&bytes)
            }
            SLOAD => {
                let ([slot], address) = (self.pop()?, self.frame().address);
                let place = self.place(view, address, Some(slot))?;
                self.warm_up(place, gas::COLD_LOAD);
                self.afterwards = Afterwards::ExpectWarmPrice;
                self.places[place].current
            }
            TLOAD => {
                let ([slot], address) = (self.pop()?, self.frame().address);
                let slot = self.transient(address, slot);
                self.transients[slot].current
            }
            BALANCE => {
                let account = self.pop_account(view)?;
                self.afterwards = Afterwards::ExpectWarmPrice;
                self.places[account].current
            }
            SELFBALANCE => {
                let address = self.frame().address;
                let account = self.place(view, address, None)?;
                self.places[account].current
            }
            EXTCODESIZE => {
                let account = self.pop_account(view)?;
                let bytes = self.code(view, account)?.len();
                self.afterwards = Afterwards::ExpectWarmPrice;
                self.graph.number(bytes)
            }
            EXTCODEHASH => {
                let account = self.pop_account(view)?;
                let (hash, empty) = (self.code_hash(account), self.emptiness(account));
                self.afterwards = Afterwards::ExpectWarmPrice;
                if self.graph.branch(empty) { ZERO } else { self.graph.constant(hash.into()) }
            }
            // No transaction has blobs.
            BLOBHASH => self.pop::<1>().map(|_| ZERO)?,
            DUP1..=DUP16 => {
                let depth = usize::from(opcode - DUP1);
                *self.frame().stack.iter().nth_back(depth).ok_or(UNDERFLOW)?
            }
            _ => match self.surroundings(opcode) {
                Some(word) => word,
                None => return self.shadow_effect(opcode, real, view),
            },
        };
        self.push(result);
        Ok(())
    }

    /// The instructions that push nothing before they have run.
    fn shadow_effect(
        &mut self,
        opcode: u8,
        real: &Interpreter,
        view: &mut dyn StateView,
    ) -> Traced {
        match opcode {
            STOP | JUMPDEST => {}
            // The code, the guards so far or the chain fix each of these.
            PUSH0..=PUSH32
            | PC
            | MSIZE
            | CODESIZE
            | CALLDATASIZE
            | RETURNDATASIZE
            | CHAINID
            | COINBASE
            | BASEFEE
            | BLOBBASEFEE
            | GASLIMIT
            | DIFFICULTY => {
                self.afterwards = Afterwards::PushConstant;
            }
            GAS => self.afterwards = Afterwards::PushGas,
            POP => drop(self.pop::<1>()?),
            SWAP1..=SWAP16 => {
                let stack = &mut self.frame().stack;
                let other = stack.len().checked_sub(usize::from(opcode - SWAP1) + 2);
                let top = stack.len().wrapping_sub(1);
                stack.swap(other.ok_or(UNDERFLOW)?, top);
            }
            JUMP => {
                let [target] = self.pop()?;
                self.graph.fix(target);
            }
            JUMPI => {
                let [target, condition] = self.pop()?;
                if self.graph.branch(condition) {
                    self.graph.fix(target);
                }
            }
            MSTORE | MSTORE8 => {
                let [offset, word] = self.pop()?;
                let bytes = self.split(word);
                self.store(offset, if opcode == MSTORE { &bytes } else { &bytes[31..] })?;
            }
            MCOPY => {
                let [target, source, bytes] = self.pop()?;
                let bytes = self.load(source, bytes)?;
                self.store(target, &bytes)?;
            }
            CALLDATACOPY | RETURNDATACOPY => {
                let (target, offset) = self.copy_arguments()?;
                let frame = self.frame();
                let source = if opcode == CALLDATACOPY { &frame.data } else { &frame.returned };
                let bytes = padded(source, offset, target.len());
                frame.memory[target].copy_from_slice(&bytes);
            }
            CODECOPY => self.copy_code(real.bytecode.original_byte_slice())?,
            EXTCODECOPY => {
                let account = self.pop_account(view)?;
                let code = self.code(view, account)?;
                self.copy_code(code.original_byte_slice())?;
            }
            SSTORE => {
                let ([slot, new], address) = (self.pop()?, self.frame().address);
                let index = self.place(view, address, Some(slot))?;
                let place = &mut self.places[index];
                let current = std::mem::replace(&mut place.current, new);
                let words = [place.original, current, new];
                let [original, current, new] = words.map(|id| self.graph.value(id));
                let (cost, _) = gas::store_price(&original, &current, &new);
                // First, because it checks the gas that is left before anything is charged.
                self.charge(Charge::Store { words, refunded: true }, cost as u32);
                self.warm_up(index, gas::COLD_STORE);
                self.afterwards = Afterwards::ExpectWarmPrice;
            }
            TSTORE => {
                let ([slot, new], address) = (self.pop()?, self.frame().address);
                let slot = self.transient(address, slot);
                self.transients[slot].current = new;
            }
            LOG0..=LOG4 => {
                let [offset, bytes] = self.pop()?;
                let data = self.load(offset, bytes)?;
                let topics = (LOG0..opcode).map(|_| self.pop().map(|[topic]| topic));
                let topics = topics.collect::<Traced<_>>()?;
                let (address, data) = (self.frame().address, self.blob(&data));
                self.logs.push(Logged { address, topics, data });
            }
            CALL | DELEGATECALL | STATICCALL => self.prepare_call(opcode, view)?,
            RETURN | REVERT => {
                let [offset, bytes] = self.pop()?;
                self.frame().output = self.load(offset, bytes)?;
            }
            _ => return Err("an instruction is not covered"),
        }
        Ok(())
    }
}

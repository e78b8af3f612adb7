//! Call frames: the transaction's own, those of its calls, and precompiles.

use std::ops::Range;

use alloy_primitives::B256;
use forewarn_types::{ALLOWLIST_ADDRESS, Allowed, Right};
use revm::bytecode::opcode::{AND, CALL, DELEGATECALL, SUB};
use revm::interpreter::{CallInputs, CallOutcome, InstructionResult};

use super::bytes::Byte;
use super::graph::{Bits, Id, ZERO};
use super::places::Checkpoint;
use super::{DIVERGED, Traced, Tracer};
use crate::program::call::{Input, Shape};
use crate::program::digest::Digest;
use crate::program::gas::{self, Charge};
use crate::program::limits::DEPTH_MAX;
use crate::program::path::Test;
use crate::program::word::{from_address, ones};
use crate::view::StateView;

#[derive(Clone, Copy)]
enum Precompile {
    Identity,
    Digest(Digest),
}

#[derive(Default)]
pub struct Frame {
    /// Only names the sites of its branches.
    pub code_hash: B256,
    pub address: Id,
    pub caller: Id,
    pub value: Id,
    pub data: Vec<Byte>,
    pub stack: Vec<Id>,
    pub memory: Vec<Byte>,
    /// What its last call gave it, and what it gives its own caller.
    pub returned: Vec<Byte>,
    pub output: Vec<Byte>,
    /// The last result of `GAS` here. A frame's gas never grows, so it has no more than that.
    pub gas_seen: Option<Id>,
    /// How it was called.
    asked: Option<Id>,
    pays: bool,
    unaffordable: bool,
    precompile: Option<Precompile>,
    /// Where the caller wants its output.
    target: Range<usize>,
    checkpoint: Checkpoint,
}

impl Tracer<'_> {
    /// What revm does before the first instruction.
    pub(super) fn prepare_transaction(&mut self, view: &mut dyn StateView, shape: Shape) -> Traced {
        let to = self.input(Input::To, Bits::within(ones(160)));
        let callee = self.place(view, to, None)?;
        let delegate = self.delegate(view, callee)?;

        let caller = self.input(Input::Sender, Bits::within(ones(160)));
        self.sender = self.place(view, caller, None)?;
        let coinbase = self.graph.constant(from_address(self.spec.coinbase));
        self.coinbase = self.place(view, coinbase, None)?;
        // Whether a sender with code may send depends only on that code.
        self.code(view, self.sender)?;
        if let Some(delegate) = delegate {
            let delegate = self.place(view, delegate, None)?;
            self.code(view, delegate)?;
        }
        self.places.iter_mut().for_each(|place| place.warm = true);
        if self.env.rules.is_some_and(|rules| rules.senders == Allowed::Listed) {
            let list = self.graph.constant(from_address(ALLOWLIST_ADDRESS));
            let (rights, bit) =
                (self.place(view, list, Some(caller))?, self.graph.number(Right::Send as usize));
            let may_send = self.graph.apply(AND, self.places[rights].current, bit);
            if !self.graph.branch(may_send) {
                return Err("the sender is not on the allowlist");
            }
        }

        // The sender's balance covers this and the value, or the transaction is invalid.
        let prepaid = self.input(Input::Prepaid, Bits::ANY);
        let balance = &mut self.places[self.sender].current;
        *balance = self.graph.apply(SUB, *balance, prepaid);
        let checkpoint = self.checkpoint();
        let value = self.input(Input::Value, Bits::ANY);
        if self.graph.branch(value) {
            self.pay(self.sender, callee, value)?;
        }
        let byte = |at: u32| match shape.selector.get(at as usize) {
            Some(&byte) => Byte::Constant(byte),
            None => Byte::Data(at as u16),
        };
        let data = (0..shape.data_bytes).map(byte).collect();
        let precompile = self.precompile_at(to)?;
        let frame = Frame { address: to, caller, value, data, ..Frame::default() };
        self.prepared = Some(Frame { precompile, checkpoint, ..frame });
        Ok(())
    }

    pub(super) fn prepare_call(&mut self, opcode: u8, view: &mut dyn StateView) -> Traced {
        let [asked, to] = self.pop()?;
        let [value] = if opcode == CALL { self.pop()? } else { [ZERO] };
        let [data_offset, data_bytes, target_offset, target_bytes] = self.pop()?;
        let data = self.load(data_offset, data_bytes)?;
        let target = self.range(target_offset, target_bytes)?;
        let pays = self.graph.branch(value);

        let to = self.address(to);
        let callee = self.access(view, to)?;
        if let Some(delegate) = self.delegate(view, callee)? {
            let delegate = self.access(view, delegate)?;
            self.code(view, delegate)?;
        }
        let precompile = self.precompile_at(to)?;

        let checkpoint = self.checkpoint();
        let own = self.frame().address;
        let mut unaffordable = false;
        if pays {
            let empty = self.emptiness(callee);
            let cost = if self.graph.value(empty).is_zero() { 0 } else { gas::NEW_ACCOUNT };
            self.charge(Charge::Payee { empty }, cost);
            let payer = self.place(view, own, None)?;
            unaffordable = self.graph.guard(Test::Less, self.places[payer].current, value);
            if !unaffordable {
                self.pay(payer, callee, value)?;
            }
        }
        let parent = self.frame();
        let asked = Some(asked).filter(|&asked| Some(asked) != parent.gas_seen);
        let (address, caller, value) = match opcode {
            DELEGATECALL => (own, parent.caller, parent.value),
            _ => (to, own, value),
        };
        let frame = Frame { address, caller, value, data, ..Frame::default() };
        self.prepared =
            Some(Frame { asked, pays, unaffordable, precompile, target, checkpoint, ..frame });
        Ok(())
    }

    pub(super) fn enter(&mut self, real: &CallInputs) -> Traced {
        let frame = self.prepared.take().ok_or(DIVERGED)?;
        if self.frames.len() == DEPTH_MAX {
            return Err("calls are too deep");
        }
        if !self.frames.is_empty() {
            // The instruction's cost included the gas that it handed over.
            let given = real.gas_limit - if frame.pays { gas::STIPEND.into() } else { 0 };
            self.fixed = self.fixed.checked_sub(given as u32).ok_or(DIVERGED)?;
            self.charge(Charge::Call { asked: frame.asked, stipend: frame.pays }, 0);
        }
        self.frames.push(Frame { code_hash: real.known_bytecode.0, ..frame });
        Ok(())
    }

    pub(super) fn leave(&mut self, real: &CallOutcome) -> Traced {
        let mut frame = self.frames.pop().ok_or(DIVERGED)?;
        let success = match real.result.result {
            InstructionResult::Stop | InstructionResult::Return if !frame.unaffordable => true,
            InstructionResult::Revert if !frame.unaffordable => false,
            InstructionResult::OutOfFunds if frame.unaffordable => false,
            _ => return Err("a frame halts"),
        };
        let precompile = frame.precompile.filter(|_| !frame.unaffordable);
        if let Some(precompile) = precompile {
            frame.output = self.answer(precompile, &frame.data);
            // For those that are covered, the price depends only on the input's length.
            self.fixed += real.result.gas.total_gas_spent() as u32;
        }
        if frame.output.len() != real.result.output.len()
            || precompile.is_some() != real.was_precompile_called
        {
            return Err(DIVERGED);
        }
        if !success {
            self.revert(&frame.checkpoint);
        }
        if self.frames.is_empty() {
            self.success = Some(success);
            return Ok(());
        }
        self.charge(Charge::Return, 0);
        let flag = self.graph.number(success.into());
        let parent = self.frame();
        let copied = frame.target.len().min(frame.output.len());
        parent.memory[frame.target][..copied].copy_from_slice(&frame.output[..copied]);
        parent.returned = frame.output;
        parent.stack.push(flag);
        Ok(())
    }

    /// One that is not covered ends the trace before revm runs it, which could take any time.
    fn precompile_at(&mut self, address: Id) -> Traced<Option<Precompile>> {
        if !self.is_precompile(address) {
            return Ok(None);
        }
        Ok(Some(match self.graph.value(address).to::<u64>() {
            0x01 => Precompile::Digest(Digest::Recover),
            0x02 => Precompile::Digest(Digest::Sha256),
            0x04 => Precompile::Identity,
            0x100 => Precompile::Digest(Digest::Verify),
            _ => return Err("a precompile is not covered"),
        }))
    }

    fn answer(&mut self, precompile: Precompile, data: &[Byte]) -> Vec<Byte> {
        let Precompile::Digest(digest) = precompile else { return data.to_vec() };
        self.steps += digest.work(data.len());
        let input = self.blob(data);
        let word = self.graph.digest(digest, &input);
        let answered = !digest.checks_signature() || self.graph.branch(word);
        if answered { self.split(word).to_vec() } else { Vec::new() }
    }
}

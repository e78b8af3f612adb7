//! One transaction's hashes and precompile results, so that none is computed twice on a node.
//!
//! Each is a function of its input alone, is computed on this node, and is recalled only for the very
//! same input. A follower may name [`Inputs`], and a worker then computes them side by side, which
//! takes a sixth of the time and none of the executor's.

use std::hash::BuildHasher;
use std::ops::Range;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use foldhash::fast::RandomState;
use forewarn_signatures::recover_all;
use forewarn_types::wire::{Reader, put_bytes, put_varint};
use forewarn_types::{BlockSpec, Fork, prefetch};
use hashbrown::HashTable;
use revm::handler::{EthPrecompiles, PrecompileProvider, precompile_output_to_interpreter_result};
use revm::interpreter::{CallInputs, InstructionContext, InstructionResult, InterpreterResult};
use revm::precompile::{PrecompileOutput, u64_to_address};
use revm::primitives::AddressSet;
use revm::primitives::hardfork::SpecId;

use crate::environment::{Context, spec_id};
use crate::planted;
use crate::preimages::Preimages;
use crate::program::digest::parse_signed;
use crate::repeats::Repeats;
use crate::view::StateView;

/// A precompile's address, or else [`KECCAK`].
type Function = u16;
const KECCAK: Function = 0;
const RECOVER: Function = 1;
const RECOVER_GAS: u32 = 3000;
const IDENTITY: Function = 4;

/// Past this, a digest is computed whenever it is needed.
const BYTES_MAX: usize = 128 << 10;

#[derive(Debug, Default)]
pub struct Digests {
    /// Each entry's input, and then its output.
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    index: HashTable<u32>,
    hasher: RandomState,
    /// Where to look first.
    next: usize,
    /// That which priced the precompiles.
    fork: Option<Fork>,
}

#[derive(Clone, Debug)]
struct Entry {
    function: Function,
    /// Since [`Digests::begin`].
    is_used: bool,
    /// A precompile's price.
    gas: u32,
    input: Range<u32>,
    end: u32,
}

impl Entry {
    #[inline]
    fn question<'a>(&self, bytes: &'a [u8]) -> (Function, &'a [u8]) {
        (self.function, &bytes[self.input.start as usize..self.input.end as usize])
    }

    fn output(&self) -> Range<usize> {
        self.input.end as usize..self.end as usize
    }
}

/// What a run hashed and gave to precompiles, without the results. Any bytes are safe to compute.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inputs {
    pub bytes: Vec<u8>,
    /// The price of the precompiles. No more than this is spent on them.
    pub gas: u32,
}

impl Inputs {
    pub const BYTES_MAX: usize = 2 * BYTES_MAX;

    /// A short input costs as much as one of a hundred bytes, so there may not be many.
    fn iter(&self) -> impl Iterator<Item = (Function, &[u8])> {
        let mut reader = Reader::new(&self.bytes);
        let next = move || Some((reader.varint().ok()?.try_into().ok()?, reader.bytes().ok()?));
        std::iter::from_fn(next).take(self.bytes.len() / 32 + 4)
    }
}

impl Digests {
    /// Computes each transaction's inputs, as far as their gas goes.
    pub fn compute<'a>(spec: &BlockSpec, all: impl Iterator<Item = &'a Inputs>) -> Vec<Self> {
        let precompiles = EthPrecompiles::new(spec_id(spec.fork)).precompiles;
        let (mut signed, mut signers) = (Vec::new(), Vec::new());
        let mut compute = |(number, inputs): (usize, &Inputs)| {
            let (mut digests, mut gas) =
                (Self { fork: Some(spec.fork), ..Self::default() }, inputs.gas);
            digests.bytes.reserve(3 * inputs.bytes.len() / 2);
            digests.entries.reserve(inputs.bytes.len() / 64);
            for (function, input) in inputs.iter() {
                if function == KECCAK {
                    digests.add(KECCAK, input, 0, &[0; 32]);
                } else if function == RECOVER
                    && let (Some(signature), Some(left)) =
                        (parse_signed(input), gas.checked_sub(RECOVER_GAS))
                {
                    gas = left;
                    if digests.add(RECOVER, input, RECOVER_GAS, &[0; 32]) {
                        signed.push(signature);
                        signers.push((number, digests.entries.len() - 1));
                    }
                } else if let Some(precompile) = precompiles.get(&u64_to_address(function.into())) {
                    // One that fails may have done all its work first.
                    let output = precompile.execute(input, gas.into(), 0).ok();
                    let output = output.filter(|it| it.is_success() && it.gas_used <= gas.into());
                    let Some(output) = output else { break };
                    gas -= output.gas_used as u32;
                    digests.add(function, input, output.gas_used as u32, &output.bytes);
                }
            }
            digests
        };
        let mut all: Vec<_> = all.enumerate().map(&mut compute).collect();
        for ((number, entry), signer) in signers.into_iter().zip(recover_all(&signed)) {
            let Self { bytes, entries, .. } = &mut all[number];
            match signer {
                Some(signer) => {
                    bytes[entries[entry].output()].copy_from_slice(&signer.into_word().0)
                }
                None if planted::has("digest-of-no-signer") => {}
                None => entries[entry].end = entries[entry].input.end,
            }
        }
        forewarn_keccak::hash_each(all.iter_mut().flat_map(Self::hashes_mut));
        all.iter_mut().for_each(Self::index);
        all
    }

    fn hashes_mut(&mut self) -> impl Iterator<Item = (&[u8], &mut B256)> {
        let (mut rest, mut passed) = (&mut self.bytes[..], 0);
        self.entries.iter().filter(|entry| entry.function == KECCAK).map(move |entry| {
            let own = rest.split_off_mut(..entry.end as usize - passed).expect("they are in order");
            let own = &mut own[entry.input.start as usize - passed..];
            passed = entry.end as usize;
            let (input, output) = own.split_last_chunk_mut::<32>().expect("a hash is a word");
            (&*input, output.into())
        })
    }

    /// Those that the last run used, as far as they fit.
    pub fn inputs(&self, bytes_max: usize) -> Inputs {
        let mut inputs = Inputs::default();
        for entry in self.entries.iter().filter(|entry| entry.is_used) {
            let ((function, input), before) = (entry.question(&self.bytes), inputs.bytes.len());
            put_varint(&mut inputs.bytes, function.into());
            put_bytes(&mut inputs.bytes, input);
            match inputs.bytes.len() <= bytes_max.min(Inputs::BYTES_MAX) {
                true => inputs.gas = inputs.gas.saturating_add(entry.gas),
                false => inputs.bytes.truncate(before),
            }
        }
        inputs
    }

    pub fn preimages(&self) -> Preimages {
        let mut preimages = Preimages::with_capacity(self.entries.len());
        for entry in self.entries.iter().filter(|entry| entry.function == KECCAK) {
            let (_, input) = entry.question(&self.bytes);
            preimages.push(input.len(), |bytes| bytes.extend_from_slice(input));
        }
        preimages
    }

    /// The price of all its precompiles.
    pub fn gas(&self) -> u32 {
        self.entries.iter().fold(0, |gas, entry| gas.saturating_add(entry.gas))
    }

    /// The price of the precompiles that the last run used.
    pub fn used_gas(&self) -> u32 {
        let used = self.entries.iter().filter(|entry| entry.is_used);
        used.fold(0, |gas, entry| gas.saturating_add(entry.gas))
    }

    /// Roughly.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity() + (size_of::<Entry>() + 8) * self.entries.capacity()
    }

    pub fn prefetch(&self) {
        prefetch(&self.entries[..self.entries.len().min(64)]);
        prefetch(&self.bytes[..self.bytes.len().min(2048)]);
    }

    pub(crate) fn begin(&mut self, fork: Fork) {
        if self.fork.replace(fork).is_some_and(|priced_by| priced_by != fork) {
            *self = Self { fork: Some(fork), ..Self::default() };
        }
        self.entries.iter_mut().for_each(|entry| entry.is_used = false);
        self.next = 0;
    }

    /// Returns whether there was room.
    fn add(&mut self, function: Function, input: &[u8], gas: u32, output: &[u8]) -> bool {
        let start = self.bytes.len();
        let end = start + input.len() + output.len();
        let has_room = end + size_of::<Entry>() * self.entries.len() <= BYTES_MAX;
        if has_room {
            self.bytes.extend_from_slice(input);
            self.bytes.extend_from_slice(output);
            let input = start as u32..(start + input.len()) as u32;
            self.entries.push(Entry { function, is_used: false, gas, input, end: end as u32 });
        }
        has_room
    }

    /// Keeps what a run has just computed.
    fn note(&mut self, function: Function, input: &[u8], gas: u32, output: &[u8]) {
        if self.entries.capacity() == 0 {
            self.entries.reserve(24);
            self.bytes.reserve(24 * 96);
            self.index = HashTable::with_capacity(24);
        }
        if self.add(function, input, gas, output) {
            self.entries.last_mut().expect("it was just added").is_used = true;
            self.index();
        }
    }

    fn index(&mut self) {
        let Self { bytes, entries, index, hasher, .. } = self;
        let hash = |at: &u32| hasher.hash_one(entries[*at as usize].question(bytes));
        index.reserve(entries.len() - index.len(), hash);
        for at in index.len() as u32..entries.len() as u32 {
            index.insert_unique(hash(&at), at, hash);
        }
    }

    /// The price and the output.
    #[inline]
    fn recall(&mut self, function: Function, input: &[u8]) -> Option<(u32, &[u8])> {
        let Self { bytes, entries, index, hasher, next, .. } = self;
        let is_it = |entry: &Entry| {
            entry.question(bytes) == (function, input)
                || planted::has("digest-of-another") && entry.question(bytes).1 == input
        };
        let at = if entries.get(*next).is_some_and(is_it) {
            *next
        } else if input.len() < BYTES_MAX {
            let hash = hasher.hash_one((function, input));
            *index.find(hash, |at| is_it(&entries[*at as usize]))? as usize
        } else {
            return None;
        };
        let entry = &mut entries[at];
        if !std::mem::replace(&mut entry.is_used, true) {
            *next = at + 1;
        }
        Some((entry.gas, &bytes[entry.output()]))
    }

    /// Whether a call of a precompile would take no time.
    pub(crate) fn has(&mut self, address: &Address, input: &[u8]) -> bool {
        function(address).is_some_and(|function| self.recall(function, input).is_some())
    }
}

/// Of a precompile that is worth remembering.
fn function(address: &Address) -> Option<Function> {
    let number = U256::from_be_slice(address.as_slice()).try_into().ok()?;
    (number != KECCAK && number != IDENTITY).then_some(number)
}

/// revm's `KECCAK256`, with its view's digests.
pub(crate) fn keccak<V: StateView>(
    context: InstructionContext<'_, Context<V>, revm::interpreter::interpreter::EthInterpreter>,
) -> Result<(), InstructionResult> {
    let InstructionContext { interpreter, host } = context;
    let [offset, length] = interpreter.stack.popn().ok_or(InstructionResult::StackUnderflow)?;
    let number = |word: U256| word.try_into().map_err(|_| InstructionResult::InvalidOperandOOG);
    let (length, prices): (usize, _) = (number(length)?, &host.cfg.gas_params);
    if !interpreter.gas.record_regular_cost(prices.keccak256_cost(length)) {
        return Err(InstructionResult::OutOfGas);
    }
    let mut hash = KECCAK256_EMPTY;
    if length > 0 {
        let offset = number(offset)?;
        interpreter.resize_memory(prices, offset, length)?;
        let input = interpreter.memory.slice_len(offset, length);
        let mut digests = host.journaled_state.database.0.digests();
        match digests.as_mut().and_then(|digests| digests.recall(KECCAK, &input)) {
            Some((_, output)) => hash.copy_from_slice(output),
            None => {
                hash = keccak256(&*input);
                digests.into_iter().for_each(|digests| digests.note(KECCAK, &input, 0, &hash.0));
            }
        }
    }
    interpreter.stack.data_mut().push(hash.into());
    Ok(())
}

/// revm's precompiles, with their view's digests if it has any.
pub(crate) struct Precompiles {
    /// Only in a checker's machine.
    pub repeats: Option<Repeats>,
    pub all: EthPrecompiles,
    /// What the call that is about to begin gave, when it was tried with less gas.
    pub tried: Option<PrecompileOutput>,
    /// The price of those that it has computed, and that could be digests.
    pub gas: u64,
}

impl Precompiles {
    fn compute<V: StateView>(
        &mut self,
        context: &mut Context<V>,
        call: &CallInputs,
    ) -> Result<Option<InterpreterResult>, String> {
        let result = match self.tried.take() {
            Some(output) => Some(precompile_output_to_interpreter_result(output, call.gas_limit)),
            None => self.all.run(context, call)?,
        };
        if let Some(InterpreterResult { result: InstructionResult::Return, gas, .. }) = &result
            && function(&call.bytecode_address).is_some()
        {
            self.gas += gas.total_gas_spent();
        }
        Ok(result)
    }
}

impl<V: StateView> PrecompileProvider<Context<V>> for Precompiles {
    type Output = InterpreterResult;

    fn set_spec(&mut self, spec: SpecId) -> bool {
        PrecompileProvider::<Context<V>>::set_spec(&mut self.all, spec)
    }

    fn run(
        &mut self,
        context: &mut Context<V>,
        call: &CallInputs,
    ) -> Result<Option<InterpreterResult>, String> {
        if let Some(repeats) = &self.repeats
            && self.all.contains(&call.bytecode_address)
        {
            let asked = (call.bytecode_address, call.input.as_bytes_local(&context.local).to_vec());
            if let Some(result) = repeats.recall(&asked, call.gas_limit) {
                return Ok(Some(result));
            }
            let result = self.compute(context, call)?;
            if let (Some(repeats), Some(result)) = (&mut self.repeats, &result) {
                repeats.note(asked, result);
            }
            return Ok(result);
        }
        let has_digests = context.journaled_state.database.0.digests().is_some();
        let function = function(&call.bytecode_address)
            .filter(|_| has_digests && call.input.len() < BYTES_MAX)
            .filter(|_| self.all.contains(&call.bytecode_address));
        let Some(function) = function else { return self.compute(context, call) };
        let input = call.input.as_bytes_local(&context.local);
        let digests = context.journaled_state.database.0.digests().expect("it has them");
        if let Some((mut gas, output)) = digests.recall(function, &input) {
            if planted::has("digest-for-any-gas") {
                gas = gas.min(call.gas_limit as u32);
            }
            let output = Bytes::copy_from_slice(output);
            let output = PrecompileOutput::new(gas.into(), output, call.reservoir);
            return Ok(Some(precompile_output_to_interpreter_result(output, call.gas_limit)));
        }
        let input = { input }.to_vec();
        let result = self.compute(context, call)?;
        if let Some(InterpreterResult { result: InstructionResult::Return, output, gas }) = &result
            && let Ok(gas) = gas.total_gas_spent().try_into()
        {
            let digests = context.journaled_state.database.0.digests().expect("it has them");
            digests.note(function, &input, gas, output);
        }
        Ok(result)
    }

    fn warm_addresses(&self) -> &AddressSet {
        self.all.warm_addresses()
    }
}

//! Does a run's pending operations.

use alloy_consensus::Transaction as _;
use alloy_primitives::{Log, U256};
use forewarn_types::{Transaction, Value};
use smallvec::SmallVec;

use super::Run;
use crate::program::digest::{Batch, Digest};
use crate::program::gas::{Event, Meter};
use crate::program::path::{Operand, Operation, Path};
use crate::program::word::{apply_modular, halves, to_address};

/// Digests that a run keeps from the paths that it has left. Each new digest searches them.
const REMEMBERED_MAX: usize = 64;

/// A thread's working space.
#[derive(Default)]
pub struct Bench {
    input: Vec<u8>,
    /// What the view has said at this turn, where that was not what was supplied.
    pub(super) others: Vec<Value>,
    pub batch: Batch,
    /// The run's place in the batch, or `None` to compute its digests at once.
    pub batched_as: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Remembered {
    digest: Digest,
    input: SmallVec<[u8; 64]>,
    output: U256,
}

impl Run {
    /// Leaves nothing pending. Returns whether it has put off any digest.
    pub(super) fn evaluate(
        &mut self,
        path: &Path,
        transaction: &Transaction,
        bench: &mut Bench,
    ) -> bool {
        let (mut from, mut put_off) = (0, false);
        while let Some(at) = self.registers.compute(path, &mut from) {
            let word = |operand| self.registers.word(path, operand);
            let result = match path.steps[usize::from(at)].operation {
                Operation::Read(read) => {
                    self.rekey(path, read.into());
                    continue;
                }
                Operation::Log(index) => {
                    self.build_log(path, index.into());
                    self.registers.edit(path).decide(at, false);
                    continue;
                }
                Operation::Input(input) => halves(&self.call.input(input, transaction, &self.env)),
                Operation::Modular(opcode, [a, b, modulus]) => {
                    halves(&apply_modular(opcode, word(a), word(b), word(modulus)))
                }
                Operation::Digest { digest, words, bytes } => {
                    bench.input.clear();
                    self.registers.copy_bytes(path, words, bytes, &mut bench.input);
                    match (self.recall(digest, &bench.input), bench.batched_as) {
                        (Some(output), _) => halves(&output),
                        (None, None) => halves(&digest.of(&bench.input)),
                        (None, Some(run)) => {
                            bench.batch.push(digest, &bench.input, run, at);
                            self.registers.edit(path).forget(at);
                            put_off = true;
                            continue;
                        }
                    }
                }
                // If gas has run out by here, the meter at the end says so too.
                Operation::GasLeft { events, fixed } => self
                    .meter(path, transaction, &path.events[..events.into()], fixed)
                    .map_or((0, 0), |meter| (0, meter.left.into())),
                Operation::GasAtEnd { fixed } => {
                    halves(&Meter::pack(self.meter(path, transaction, &path.events, fixed)))
                }
                _ => unreachable!("the registers do the rest, and nothing schedules a field"),
            };
            self.registers.edit(path).set(at, result);
        }
        put_off
    }

    fn meter(
        &self,
        path: &Path,
        transaction: &Transaction,
        events: &[Event<Operand>],
        fixed: u32,
    ) -> Option<Meter> {
        let list = transaction.envelope.access_list().map_or(&[][..], |list| list);
        let word = |operand| self.registers.word(path, operand);
        Meter::after(self.call.gas_at_start, events, fixed, list, word)
    }

    fn build_log(&mut self, path: &Path, index: usize) {
        let log = &path.logs[index];
        let word = |operand| *self.registers.word(path, operand);
        let topics = log.topics.iter().map(|&topic| word(topic).into()).collect();
        let mut data = Vec::with_capacity(usize::from(log.bytes).next_multiple_of(32));
        self.registers.copy_bytes(path, log.words, log.bytes, &mut data);
        let built = Log::new_unchecked(to_address(&word(log.address)), topics, data.into());
        if self.logs.is_empty() {
            self.logs = vec![Log::default(); path.logs.len()];
        }
        self.logs[index] = built;
    }

    fn recall(&self, digest: Digest, input: &[u8]) -> Option<U256> {
        let same = |known: &&Remembered| known.digest == digest && *known.input == *input;
        self.remembered.iter().find(same).map(|known| known.output)
    }

    /// Nothing may be pending, or a register might not be the digest of its operands.
    pub(super) fn remember_digests(&mut self, path: &Path) {
        let mut input = Vec::new();
        for (at, step) in path.steps[..path.registers].iter().enumerate() {
            if let Operation::Digest { digest, words, bytes } = step.operation
                && self.registers.is_known(at as u16)
                && self.remembered.len() < REMEMBERED_MAX
            {
                input.clear();
                self.registers.copy_bytes(path, words, bytes, &mut input);
                if self.recall(digest, &input).is_none() {
                    let output = *self.registers.word(path, at as u16);
                    let input = SmallVec::from_slice(&input);
                    self.remembered.push(Remembered { digest, input, output });
                }
            }
        }
    }
}

//! One way through a kind of call, in the form in which it runs.
//!
//! A path is a list of sections. Each computes some words and checks the guards on them, and ends
//! with what is best done for many runs together: some digests, or a level of reads.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::sync::atomic::{AtomicU8, AtomicU32};

use alloy_primitives::{B256, U256};
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::{DIV, EXP, MOD, SDIV, SMOD};

use super::call::{Input, Shape};
use super::digest::Digest;
use super::gas::{Charge, Event};
use super::habits::{Habits, Way};
use super::id::ProgramId;
use super::limits::FAMILY_PATHS_MAX;
use super::set::Set;
use super::word::halves;

/// The number of a word. Constants come first, then what reads and digests give, and then one for
/// each operation, in order. Each is written once, before it is used.
pub type Register = u16;

/// Every path begins by reading the callee's account and fixing its code. This is the length of
/// the trail by then.
pub const CODE_DECIDED: usize = 2;

/// Each is cheap, and has a result for any operands, so it is done even if they mean nothing.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Operation {
    Input(Input),
    Add([Register; 2]),
    Subtract([Register; 2]),
    Or([Register; 2]),
    /// A word and a mask, as for [`masked`](super::word::masked).
    Masked(i16, [Register; 2]),
    Apply(u8, [Register; 2]),
    Modular(u8, [Register; 3]),
    /// The second if the first is not zero, and else the third.
    Select([Register; 3]),
    /// What `GAS` gives after so many events and `fixed` more gas. These come in order of `events`.
    GasLeft {
        events: u16,
        fixed: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Equal,
    Less,
    /// Equal to a constant. Other paths may go on from any other value.
    Fixed,
}

/// Holds if the test gives `expected`.
#[derive(Debug)]
pub struct Guard {
    pub test: Test,
    pub operands: [Register; 2],
    pub expected: bool,
    /// Among the decisions of the trail.
    pub position: u16,
    /// Here and below, the reads from which the operands are made.
    pub needs: Set,
}

/// The first `bytes` of some words.
#[derive(Debug)]
pub struct Text {
    pub words: Box<[Register]>,
    pub bytes: u16,
}

impl Text {
    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>, words: &[U256]) {
        let end = out.len() + usize::from(self.bytes);
        for &register in &self.words {
            let (high, low) = halves(&words[usize::from(register)]);
            out.extend_from_slice([high.to_be_bytes(), low.to_be_bytes()].as_flattened());
        }
        out.truncate(end);
    }
}

#[derive(Debug)]
pub struct Digesting {
    pub digest: Digest,
    pub input: Text,
    pub output: Register,
    pub needs: Set,
}

#[derive(Debug)]
pub struct Read {
    pub address: Register,
    /// `None` for the account itself.
    pub slot: Option<Register>,
    pub needs: Set,
    /// Receives the slot's word or the account's balance.
    pub word: Register,
    pub code_hash: Option<Register>,
    pub nonce: Option<Register>,
    /// The first read that must have the same key, and itself if none may. This is a guard too.
    pub first: u8,
    pub position: u16,
    pub picks_keys: bool,
    /// Rises when its key has changed between the worker and the executor, and falls when not.
    pub restless: AtomicU8,
}

/// A read's word or balance at the end of the call.
#[derive(Debug)]
pub struct Written {
    pub read: u8,
    pub word: Register,
    pub needs: Set,
}

#[derive(Debug)]
pub struct Log {
    pub address: Register,
    pub topics: Vec<Register>,
    pub data: Text,
}

/// Its parts of the path's lists.
#[derive(Debug)]
pub struct Section {
    pub operations: Range<usize>,
    pub guards: Range<usize>,
    pub digests: Range<usize>,
    /// In [`Path::read_order`].
    pub reads: Range<usize>,
}

#[derive(Debug)]
pub struct Path {
    /// No other path in this process has had it.
    pub serial: u64,
    pub shape: Shape,
    /// The callee's.
    pub code_hash: B256,
    pub sections: Vec<Section>,
    pub constants: Vec<U256>,
    pub operations: Vec<Operation>,
    /// The register of the first operation.
    pub first_result: usize,
    pub guards: Vec<Guard>,
    pub digests: Vec<Digesting>,
    /// In the order of the trace.
    pub reads: Vec<Read>,
    pub read_order: Vec<u8>,
    /// Whether any read must have an earlier one's key.
    pub shares_keys: bool,
    /// The first reads of these two accounts.
    pub sender: u8,
    pub coinbase: u8,
    /// In the order of their keys in the trace. The sender and the coinbase are always here, as
    /// they are before the unused gas and the tip are paid.
    pub writes: Vec<Written>,
    pub logs: Vec<Log>,
    /// In all the inputs of digests and the data of logs.
    pub text_words: usize,
    pub events: Vec<Event<Register>>,
    /// The fixed gas after the last event.
    pub last_gas: u32,
    pub success: bool,
    /// Roughly what finding it and one pass take, in plain operations, without computing a digest.
    pub work: usize,
    /// A hash of the outcomes of the first `n` decisions, for each `n`. Two paths of one shape that
    /// agree so far face the same next decision, which makes them a tree.
    pub trail: Vec<u64>,
    /// The branches whose arms it has both.
    pub joins: usize,
    /// Those that it was traced under, and the ways that it went which they lack.
    pub habits: Arc<Habits>,
    pub news: Vec<Way>,
    /// What revm needs to check it, and nothing else reads.
    pub codes: Vec<(B256, Bytecode)>,
    /// A sample of its uses, halved now and then.
    pub hits: AtomicU32,
    /// How often the executor has compared it with revm.
    pub agreed: AtomicU32,
}

impl Path {
    pub fn program(&self) -> ProgramId {
        ProgramId { shape: self.shape, code_hash: self.code_hash }
    }

    pub fn code_trail(&self) -> u64 {
        self.trail[CODE_DECIDED]
    }

    /// What [`Self::work`] should be.
    pub fn weigh(&self) -> usize {
        let operation = |operation: &Operation| match operation {
            Operation::Apply(EXP, _) => 400,
            Operation::Modular(..) => 20,
            Operation::Apply(DIV | MOD | SDIV | SMOD, _) => 8,
            _ => 1,
        };
        // A cold access may search the longest access list.
        let event =
            |event: &Event<_>| if matches!(event.charge, Charge::Cold { .. }) { 25 } else { 2 };
        FAMILY_PATHS_MAX
            + self.operations.iter().map(operation).sum::<usize>()
            + self.events.iter().map(event).sum::<usize>()
            + 8 * (self.reads.len() + self.digests.len() + self.logs.len())
            + self.guards.len()
            + self.text_words
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.sections)
            + size_of_val(&*self.constants)
            + size_of_val(&*self.operations)
            + size_of_val(&*self.guards)
            + size_of_val(&*self.digests)
            + size_of_val(&*self.reads)
            + size_of_val(&*self.writes)
            + size_of_val(&*self.logs)
            + size_of_val(&*self.events)
            + size_of_val(&*self.trail)
            + size_of_val(&*self.habits.ways)
            + size_of_val(&*self.news)
            + self.text_words * size_of::<Register>()
            + self.codes.iter().map(|(_, code)| code.len() * 9 / 8).sum::<usize>()
    }
}

/// Keyed, so that nobody can make a path that is taken for another's.
pub fn secret_hash(value: impl std::hash::Hash) -> u64 {
    static KEY: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);
    if cfg!(feature = "repeatable") {
        return foldhash::quality::FixedState::default().hash_one(value);
    }
    KEY.hash_one(value)
}

/// The trail of every path whose callee has this code. The first read has no earlier one to equal.
pub fn code_trail(code_hash: B256) -> u64 {
    extend_trail(extend_trail(0, &U256::ZERO), &code_hash.into())
}

pub fn extend_trail(trail: u64, outcome: &U256) -> u64 {
    secret_hash((trail, outcome.as_limbs()))
}

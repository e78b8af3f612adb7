//! One way through a kind of call, in the form in which it runs.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, AtomicU32};

use alloy_primitives::{B256, U256};
use revm::bytecode::Bytecode;

use super::call::{Input, Shape};
use super::digest::Digest;
use super::gas::Event;

/// The register of the operation with this number or, from [`CONSTANT`] on, a constant.
pub type Operand = u16;
pub const CONSTANT: Operand = 1 << 15;

/// Every path begins by reading the callee's account and fixing its code. This is the length of
/// the trail by then.
pub const CODE_DECIDED: usize = 2;

#[derive(Debug)]
pub struct Step {
    pub operation: Operation,
    /// The start and end, in [`Path::users`], of the operations that have this one as an operand.
    pub users: [u16; 2],
}

#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Operation {
    Input(Input),
    Apply(u8, [Operand; 2]),
    /// A word and a constant mask, as for [`masked`](super::word::masked).
    Masked(i16, [Operand; 2]),
    Modular(u8, [Operand; 3]),
    /// The original, current and new word of an `SSTORE`.
    StorePrice([Operand; 3]),
    /// Of the first `bytes` of the words that start at `words` in [`Path::words`].
    Digest {
        digest: Digest,
        words: u16,
        bytes: u16,
    },
    /// Its operands make the key of [`Path::reads`] at this index. Its register holds the slot's
    /// word or the account's balance, once that is supplied.
    Read(u8),
    /// Another part of an account, supplied with its read.
    Field,
    /// What `GAS` gives after so many events and `fixed` more gas.
    GasLeft {
        events: u16,
        fixed: u32,
    },
    /// The packed meter after all the events and `fixed` more gas.
    GasAtEnd {
        fixed: u32,
    },
    /// Builds [`Path::logs`] at this index.
    Log(u16),
    /// Holds if the test gives `expected`. It is the decision at `position` of the trail.
    Guard {
        test: Test,
        operands: [Operand; 2],
        expected: bool,
        position: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Equal,
    Less,
    /// Equal to a constant. Other paths may go on from any other value.
    Fixed,
}

#[derive(Debug)]
pub struct Read {
    pub address: Operand,
    /// `None` for the account itself.
    pub slot: Option<Operand>,
    pub operation: u16,
    pub code_hash: Option<u16>,
    pub nonce: Option<u16>,
    /// The first read that must have the same key, and itself if none may. This is a guard too.
    pub first: u8,
    pub position: u16,
    pub picks_keys: bool,
    /// Rises when its key has changed between the worker and the executor, and falls when not.
    pub restless: AtomicU8,
}

#[derive(Debug)]
pub struct Log {
    pub address: Operand,
    pub topics: Vec<Operand>,
    /// As for [`Operation::Digest`].
    pub words: u16,
    pub bytes: u16,
}

/// Where a run stands with one operation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cell {
    /// How many of its operands are unknown.
    pub missing: u16,
    pub known: bool,
    /// For a guard that is known.
    pub failed: bool,
}

#[derive(Debug)]
pub struct Path {
    /// No other path in this process has had it.
    pub serial: u64,
    pub shape: Shape,
    /// Each comes after its operands. Those with a register come first, then logs, then guards.
    pub steps: Vec<Step>,
    pub registers: usize,
    pub guards: Range<usize>,
    pub constants: Vec<U256>,
    pub users: Vec<u16>,
    /// How a run begins: its cells, and a bit for each operation that needs no other.
    pub cells: Vec<Cell>,
    pub pending: Vec<u64>,
    /// The operations that give the block's time and number.
    pub clocks: Vec<u16>,
    pub words: Vec<Operand>,
    pub reads: Vec<Read>,
    /// Whether any read must have an earlier one's key.
    pub shares_keys: bool,
    /// The first reads of these two accounts.
    pub sender: u8,
    pub coinbase: u8,
    /// A read, and its word or balance at the end of the call. The sender and the coinbase are
    /// always here, as they are before the unused gas and the tip are paid.
    /// They are in the order of their keys in the trace.
    pub writes: Vec<(u8, Operand)>,
    pub logs: Vec<Log>,
    pub events: Vec<Event<Operand>>,
    pub gas_at_end: u16,
    pub success: bool,
    /// A hash of the outcomes of the first `n` decisions, for each `n`. Two paths of one shape that
    /// agree so far face the same next decision, which makes them a tree.
    pub trail: Vec<u64>,
    /// What revm needs to check it, and nothing else reads.
    pub codes: Vec<(B256, Bytecode)>,
    /// A sample of its uses, halved now and then.
    pub hits: AtomicU32,
    /// How often the executor has compared it with revm.
    pub agreed: AtomicU32,
}

impl Path {
    pub fn code_trail(&self) -> u64 {
        self.trail[CODE_DECIDED]
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.steps.len() * (size_of::<Step>() + size_of::<Cell>())
            + size_of_val(&*self.constants)
            + size_of_val(&*self.users)
            + size_of_val(&*self.words)
            + size_of_val(&*self.reads)
            + size_of_val(&*self.events)
            + size_of_val(&*self.trail)
            + self.logs.len() * (size_of::<Log>() + 8)
            + self.codes.iter().map(|(_, code)| code.len() * 9 / 8).sum::<usize>()
    }
}

/// Keyed, so that nobody can make a path that is taken for another's.
pub fn secret_hash(value: impl std::hash::Hash) -> u64 {
    static KEY: LazyLock<foldhash::quality::RandomState> = LazyLock::new(Default::default);
    KEY.hash_one(value)
}

pub fn extend_trail(trail: u64, outcome: &U256) -> u64 {
    secret_hash((trail, outcome.as_limbs()))
}

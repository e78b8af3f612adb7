//! One way through a kind of call, in the form in which it runs.
//!
//! A path is a list of sections. Each computes some words and checks the guards on them, and ends
//! with what is best done for many runs together: some digests, or a level of reads.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::sync::{Arc, LazyLock};

use alloy_primitives::{B256, U256};
use forewarn_types::{Account, Value};
use revm::bytecode::Bytecode;
use revm::bytecode::opcode::{DIV, EXP, MOD, SDIV, SMOD};

use super::call::{Input, Shape};
use super::digest::Digest;
use super::gas::{Charge, Event};
use super::habits::{Habits, Way};
use super::id::ProgramId;
use super::set::Set;
use super::slice::Cuts;
use super::word::{halves, is_equal, is_less};
use crate::machine::LOG_BYTES;

/// The number of a word. Constants come first, then what reads and digests give, and then one for
/// each operation, in order. Each is written once, before it is used.
pub type Register = u16;

/// Some of a path's reads, as an index into [`Path::needs`].
pub type Needs = u16;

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
    And([Register; 2]),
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

impl Operation {
    /// The same on other registers. The events that `GAS` follows are not among its operands.
    pub fn map(self, name: impl FnMut(Register) -> Register) -> Self {
        match self {
            Self::Add(operands) => Self::Add(operands.map(name)),
            Self::Subtract(operands) => Self::Subtract(operands.map(name)),
            Self::Or(operands) => Self::Or(operands.map(name)),
            Self::And(operands) => Self::And(operands.map(name)),
            Self::Masked(shift, operands) => Self::Masked(shift, operands.map(name)),
            Self::Apply(opcode, operands) => Self::Apply(opcode, operands.map(name)),
            Self::Modular(opcode, operands) => Self::Modular(opcode, operands.map(name)),
            Self::Select(operands) => Self::Select(operands.map(name)),
            Self::Input(_) | Self::GasLeft { .. } => self,
        }
    }

    pub fn operands(&self) -> &[Register] {
        match self {
            Self::Add(two) | Self::Subtract(two) | Self::Or(two) | Self::And(two) => two,
            Self::Masked(_, two) | Self::Apply(_, two) => two,
            Self::Modular(_, three) | Self::Select(three) => three,
            Self::Input(_) | Self::GasLeft { .. } => &[],
        }
    }

    /// Roughly, in plain operations.
    pub fn work(&self) -> usize {
        match self {
            Self::Apply(EXP, _) => 400,
            Self::Modular(..) => 20,
            Self::Apply(DIV | MOD | SDIV | SMOD, _) => 8,
            _ => 1,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Equal,
    Less,
    /// Equal to a constant. Other paths may go on from any other value.
    Fixed,
}

/// Holds if the test gives `expected`.
#[derive(Clone, Copy, Debug)]
pub struct Guard {
    pub test: Test,
    pub operands: [Register; 2],
    pub expected: bool,
    /// Among the decisions of the trail.
    pub position: u16,
    /// Here and below, the reads from which the operands are made.
    pub needs: Needs,
}

impl Guard {
    #[inline(always)]
    pub fn holds(&self, words: &[U256]) -> bool {
        let [a, b] = self.operands;
        let (a, b) = (&words[usize::from(a)], &words[usize::from(b)]);
        self.expected == if self.test == Test::Less { is_less(a, b) } else { is_equal(a, b) }
    }
}

/// The first `bytes` of some words.
#[derive(Clone, Debug)]
pub struct Text {
    pub words: Box<[Register]>,
    pub bytes: u16,
}

impl Text {
    pub fn map(&self, name: impl FnMut(Register) -> Register) -> Self {
        Self { words: self.words.iter().copied().map(name).collect(), bytes: self.bytes }
    }

    #[inline]
    pub fn append_to<'a>(&self, out: &mut Vec<u8>, word: impl Fn(usize) -> &'a U256) {
        let end = out.len() + usize::from(self.bytes);
        for &register in &self.words {
            let (high, low) = halves(word(register.into()));
            out.extend_from_slice([high.to_be_bytes(), low.to_be_bytes()].as_flattened());
        }
        out.truncate(end);
    }
}

#[derive(Clone, Debug)]
pub struct Digesting {
    pub digest: Digest,
    pub input: Text,
    pub output: Register,
    pub needs: Needs,
}

/// The registers that receive a key's value.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub is_slot: bool,
    /// The slot's word or the account's balance.
    pub word: Register,
    pub code_hash: Option<Register>,
    pub nonce: Option<Register>,
}

impl Target {
    pub fn map(self, mut name: impl FnMut(Register) -> Register) -> Self {
        let (code_hash, nonce) = (self.code_hash.map(&mut name), self.nonce.map(&mut name));
        Self { word: name(self.word), code_hash, nonce, ..self }
    }

    pub fn registers(self) -> impl Iterator<Item = Register> {
        [self.word].into_iter().chain(self.code_hash).chain(self.nonce)
    }

    /// Returns whether a path may go on from this value.
    #[inline(always)]
    pub fn load(self, value: &Value, words: &mut [U256]) -> bool {
        if self.is_slot {
            words[usize::from(self.word)] = value.word();
            return true;
        }
        let account = value.account();
        words[usize::from(self.word)] = account.balance;
        if let Some(register) = self.code_hash {
            words[usize::from(register)] = account.code_hash.into();
        }
        if let Some(register) = self.nonce {
            words[usize::from(register)] = U256::from(account.nonce);
        }
        // Only a genesis can store such an account, and merely touching it would remove it.
        let is_empty = matches!(value, Value::Account(_)) && account == Account::default();
        !is_empty && !account.code_hash.is_zero()
    }
}

#[derive(Debug)]
pub struct Read {
    pub address: Register,
    /// `None` for the account itself.
    pub slot: Option<Register>,
    pub needs: Needs,
    pub target: Target,
    /// The first read that must have the same key, and itself if none may. This is a guard too.
    /// Only that one's words are used.
    pub first: u16,
    pub position: u16,
    pub picks_keys: bool,
    /// The call checks a signature over this slot, and then writes it, as it would a signer's nonce.
    pub is_nonce: bool,
    /// Rises when its key has changed between the worker and the executor, and falls when not.
    pub restless: AtomicU8,
}

/// A read's word or balance at the end of the call.
#[derive(Clone, Copy, Debug)]
pub struct Written {
    pub read: u16,
    pub is_slot: bool,
    pub word: Register,
    pub needs: Needs,
}

#[derive(Clone, Debug)]
pub struct Log {
    pub address: Register,
    pub topics: Vec<Register>,
    pub data: Text,
}

/// How a call's result is made from its words, once every guard has held.
#[derive(Clone, Debug, Default)]
pub struct Ending {
    pub events: Vec<Event<Register>>,
    /// The fixed gas after the last event.
    pub last_gas: u32,
    /// The first reads of these two accounts.
    pub sender: u16,
    pub coinbase: u16,
    /// In the order of their keys in the trace. The sender and the coinbase are always here, as
    /// they are before the unused gas and the tip are paid.
    pub writes: Vec<Written>,
    pub logs: Vec<Log>,
    pub success: bool,
}

/// Its parts of the path's lists.
#[derive(Debug)]
pub struct Section {
    pub operations: Range<usize>,
    pub guards: Range<usize>,
    pub digests: Range<usize>,
    /// In [`Path::read_order`].
    pub reads: Range<usize>,
    /// Roughly what a pass over it takes, in plain operations, without computing a digest.
    pub work: usize,
}

#[derive(Debug)]
pub struct Path {
    /// No other path in this process has had it.
    pub serial: u64,
    pub shape: Shape,
    /// The callee's.
    pub code_hash: B256,
    pub sections: Vec<Section>,
    /// The first so many use only the transaction, so a run needs them once. The rest of the path
    /// uses these of their words.
    pub settled: usize,
    pub carried: Vec<Register>,
    pub constants: Vec<U256>,
    pub operations: Vec<Operation>,
    /// The register of the first operation.
    pub first_result: usize,
    pub guards: Vec<Guard>,
    pub digests: Vec<Digesting>,
    /// In the order of the trace.
    pub reads: Vec<Read>,
    pub read_order: Vec<u16>,
    /// Whether any read must have an earlier one's key.
    pub shares_keys: bool,
    pub ending: Ending,
    /// In all the inputs of digests and the data of logs.
    pub text_words: usize,
    pub needs: Arc<[Set]>,
    /// What a pass takes besides its sections, and its memory without code.
    pub work: usize,
    pub bytes: usize,
    /// The most that the executor's pass takes, with each digest that a changed value makes it repeat.
    pub work_at_turn: usize,
    /// Of its logs.
    pub output_bytes: usize,
    /// The steps of its trace: those that followed revm, and those that looked for joins.
    pub steps: usize,
    pub walked: usize,
    /// A hash of the outcomes of the first `n` decisions, for each `n`. Two paths of one shape that
    /// agree so far face the same next decision, which makes them a tree.
    pub trail: Vec<u64>,
    /// Those that it was traced under, and the ways that it went which they lack.
    pub habits: Arc<Habits>,
    pub news: Vec<Way>,
    /// The positions of the guards that other habits might do without, in order.
    pub joinable: Vec<u16>,
    /// What revm needs to check it, and nothing else reads.
    pub codes: Vec<(B256, Bytecode)>,
    /// A sample of its uses, halved now and then.
    pub hits: AtomicU32,
    /// How often the executor has compared it with revm.
    pub agreed: AtomicU32,
    pub cuts: Box<Cuts>,
}

impl Path {
    pub fn program(&self) -> ProgramId {
        ProgramId { shape: self.shape, code_hash: self.code_hash }
    }

    pub fn code_trail(&self) -> u64 {
        self.trail[CODE_DECIDED]
    }

    /// The branches of which it has both arms.
    pub fn joins(&self) -> usize {
        self.ending
            .events
            .iter()
            .filter(|event| matches!(event.charge, Charge::Arms { .. }))
            .count()
    }

    /// The position of the first decision that the two make differently.
    pub fn parting(&self, other: &Self) -> Option<usize> {
        let common = self.trail.len().min(other.trail.len());
        let (mut same, mut end) = (0, common);
        while end - same > 1 {
            let middle = same.midpoint(end);
            *(if self.trail[middle] == other.trail[middle] { &mut same } else { &mut end }) =
                middle;
        }
        (end < common).then_some(same)
    }

    /// Fills in the work and the bytes.
    pub fn weigh(&mut self) {
        // A cold access may search the longest access list.
        let event =
            |event: &Event<_>| if matches!(event.charge, Charge::Cold { .. }) { 25 } else { 2 };
        for section in &mut self.sections {
            let digests = self.digests[section.digests.clone()].iter();
            section.work =
                self.operations[section.operations.clone()].iter().map(Operation::work).sum();
            section.work += digests.map(|it| 8 + it.input.words.len()).sum::<usize>()
                + (8 + self.reads.len() / 16) * section.reads.len()
                + section.guards.len();
        }
        self.work = 256
            + self.constants.len() / 2
            + self.ending.events.iter().map(event).sum::<usize>()
            + self.ending.logs.iter().map(|it| 8 + it.data.words.len()).sum::<usize>();
        let later = &self.sections[self.settled..];
        let digests = later.iter().flat_map(|section| &self.digests[section.digests.clone()]);
        self.work_at_turn = self.work
            + later.iter().map(|section| section.work).sum::<usize>()
            + digests.map(|it| it.digest.work(it.input.bytes.into())).sum::<usize>();
        self.output_bytes =
            self.ending.logs.iter().map(|it| LOG_BYTES + usize::from(it.data.bytes)).sum();
        self.bytes = self.measure();
    }

    /// About the most that its slice takes, which is all that is not settled.
    pub fn slice_bytes(&self) -> usize {
        let first = &self.sections[self.settled];
        size_of::<Cuts>()
            + size_of_val(&*self.constants)
            + size_of_val(&self.operations[first.operations.start..])
            + size_of_val(&self.guards[first.guards.start..])
            + size_of_val(&self.digests[first.digests.start..])
            + size_of_val(&*self.reads)
            + size_of_val(&*self.ending.writes)
            + size_of_val(&*self.ending.logs)
            + size_of_val(&*self.ending.events)
            + (self.text_words + self.carried.len()) * size_of::<Register>()
    }

    fn measure(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.sections)
            + size_of_val(&*self.constants)
            + size_of_val(&*self.operations)
            + size_of_val(&*self.guards)
            + size_of_val(&*self.digests)
            + size_of_val(&*self.reads)
            + size_of_val(&*self.ending.writes)
            + size_of_val(&*self.ending.logs)
            + size_of_val(&*self.ending.events)
            + size_of_val(&*self.trail)
            + size_of_val(&*self.needs)
            + size_of_val(&*self.habits.ways)
            + size_of_val(&*self.news)
            + size_of_val(&*self.joinable)
            + size_of_val(&*self.carried)
            + self.text_words * size_of::<Register>()
    }
}

/// With its table of jumps.
pub fn code_bytes(code: &Bytecode) -> usize {
    code.len() * 9 / 8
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

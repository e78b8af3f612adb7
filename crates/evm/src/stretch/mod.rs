//! Stretches: a contract's code in a form that runs several times faster.
//!
//! Four instructions in five only move words about the stack, or jump to a constant. A *stretch* is
//! the way on from one place in the code, without those: operations on numbered words, and *exits*,
//! each of which says what the stack, the gas and the place in the code then are. It is translated
//! from the code alone, and takes a frame from one state to a later one that revm would reach.
//!
//! Frames, storage, logs and every price that is not a constant stay revm's. So does any instruction
//! that has no stretch yet. `journal/stretches.md` argues that the result is exact.

mod run;
mod translate;

use std::ops::Range;

use alloy_primitives::map::{B256Map, HashMap};
use alloy_primitives::{B256, U256};
use revm::bytecode::Bytecode;
use revm::interpreter::GasTable;

pub(crate) use self::run::{End, Outside};

/// An index into [`Stretches::words`]: a value of the stretch that is running, or a constant.
type Place = u16;
const PLACES: usize = 1 << Place::BITS;
/// The places below this hold values.
const VALUES_MAX: usize = 2048;

/// A machine forgets all its stretches once they take this much, or it has met so many contracts.
const BYTES_MAX: usize = 4 << 20;
const CODES_MAX: usize = 4096;
/// A code is translated once it has run so many times in a few hundred runs of any. Where each wallet has
/// its own, trying them all would cost more than running them, and push out those that all share.
const MEETINGS_MIN: u8 = 16;
/// Translating an instruction takes about as long as revm takes for 8. So at this price, code that
/// never runs twice is slowed by half at most.
const PRICE: isize = 16;
/// What a machine may save up, and so spend in one transaction: about 0.1 ms.
const CREDIT_MAX: isize = 30_000;
/// The constant prices that one transaction may pay in stretches. The rest of it is revm's. A stretch can be
/// hundreds of times quicker than its checker, whose time the leader would otherwise not see.
const GAS_MAX: i64 = 400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// `out` is the word that was at depth `a` of the stack when the stretch began.
    Take,
    Add,
    Sub,
    Mul,
    And,
    Or,
    Less,
    Equal,
    ShiftUp,
    ShiftDown,
    /// Any other arithmetic, by its opcode.
    Apply,
    Load,
    /// Stores `b` at `a`.
    Store,
    Input,
    /// Pushes `a` on revm's stack, for the instruction that follows.
    Give,
    /// Charges `a` gas, and has revm perform the opcode.
    Perform,
    /// Pops that instruction's result.
    Receive,
    /// These leave by the stretch's exit number `out`.
    ExitIfEqual,
    ExitUnlessEqual,
    ExitIfLess,
    ExitUnlessLess,
    Exit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Operation {
    kind: Kind,
    opcode: u8,
    a: Place,
    b: Place,
    out: Place,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Next {
    /// A place in the code, and later the stretch that begins there.
    At(u32),
    Stretch(u32),
    /// The place that this word names, if a jump may go there.
    Computed(Place),
    /// A place whose instruction is revm's to run.
    Revm(u32),
}

#[derive(Clone, Debug)]
struct Exit {
    next: Next,
    /// The constant prices since the last [`Kind::Perform`].
    gas: u16,
    /// Of the stack, against its height at the start.
    growth: i16,
    /// Among [`Stretches::puts`].
    puts: Range<u32>,
    /// Whether every way on from it reverts.
    is_doomed: bool,
}

/// A word that an exit leaves on the stack, and its distance from the height at the start.
type Put = (i16, Place);

#[derive(Clone, Copy, Debug)]
struct Stretch {
    start: u32,
    first_operation: u32,
    first_exit: u32,
    /// The heights of the stack from which none of its instructions can fail for that.
    height_min: u16,
    height_max: u16,
}

/// One contract's code, among a machine's stretches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Code(u32);

/// What one machine has translated.
pub(crate) struct Stretches {
    words: Box<[[u64; 4]; PLACES]>,
    constants: HashMap<U256, Place>,
    codes: B256Map<Code>,
    /// By a hash's first byte: the end of the last such hash, and how many times in a row it was that.
    met: [(u32, u8); 256],
    starts: HashMap<(Code, u32), u32>,
    stretches: Vec<Stretch>,
    operations: Vec<Operation>,
    exits: Vec<Exit>,
    puts: Vec<Put>,
    /// Whether every way on from a place reverts.
    doomed: HashMap<(Code, u32), bool>,
    /// Each instruction that revm runs for want of a stretch earns one.
    credit: isize,
    /// What is left of [`GAS_MAX`].
    gas_left: i64,
    /// Whether it translates whatever it meets, at any price.
    is_eager: bool,
}

impl Stretches {
    pub fn new(is_eager: bool) -> Self {
        let words = vec![[0; 4]; PLACES].try_into().expect("it has that many");
        let (constants, codes, starts, stretches, operations, exits, puts, doomed, credit) =
            Default::default();
        Self {
            words,
            constants,
            codes,
            met: [(0, 0); 256],
            starts,
            stretches,
            operations,
            exits,
            puts,
            doomed,
            credit,
            gas_left: 0,
            is_eager,
        }
    }

    pub fn begin_transaction(&mut self) {
        self.gas_left = if self.is_eager { i64::MAX } else { GAS_MAX };
    }

    fn is_full(&self) -> bool {
        let bytes = size_of_val(&*self.operations)
            + size_of_val(&*self.exits)
            + size_of_val(&*self.puts)
            + 32 * (self.stretches.len() + self.doomed.len());
        // A stretch has no more constants than values.
        bytes > BYTES_MAX
            || self.codes.len() > CODES_MAX
            || self.constants.len() + 2 * VALUES_MAX > PLACES
    }

    /// The name of the code with this hash, if it is in frequent use. It is good until the next call.
    pub fn code(&mut self, hash: B256) -> Option<Code> {
        let (met, times) = &mut self.met[usize::from(hash[0])];
        let tag = u32::from_ne_bytes(*hash.last_chunk().expect("a hash is longer"));
        (*met, *times) = (tag, if *met == tag { times.saturating_add(1) } else { 1 });
        if *times < MEETINGS_MIN && !self.is_eager {
            return self.codes.get(&hash).copied();
        }
        if self.is_full() {
            (self.constants, self.codes, self.starts, self.doomed) = Default::default();
            (self.stretches, self.operations, self.exits, self.puts) = Default::default();
        }
        let next = Code(self.codes.len() as u32);
        Some(*self.codes.entry(hash).or_insert(next))
    }

    /// Notes that revm has run an instruction.
    #[inline]
    pub fn earn(&mut self) {
        self.credit += 1;
    }

    /// The stretch that begins at `at`, if there is one or one can be afforded.
    #[inline]
    fn find(&mut self, code: Code, at: u32, bytecode: &Bytecode, prices: &GasTable) -> Option<u32> {
        if let Some(stretch) = self.starts.get(&(code, at)) {
            return Some(*stretch);
        }
        if self.credit <= 0 && !self.is_eager || self.is_full() {
            return None;
        }
        let work = translate::translate(self, code, at, bytecode, prices);
        self.credit = self.credit.min(CREDIT_MAX) - PRICE * work as isize;
        let stretch = self.stretches.len() as u32 - 1;
        self.starts.insert((code, at), stretch);
        Some(stretch)
    }

    fn constant(&mut self, word: U256) -> Place {
        let next = (VALUES_MAX + self.constants.len()) as Place;
        *self.constants.entry(word).or_insert_with(|| {
            self.words[usize::from(next)] = word.into_limbs();
            next
        })
    }
}

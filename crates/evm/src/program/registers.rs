//! A run's words, and which operations must be done again because an operand has changed.
//!
//! The invariant: an operation that is not pending is either unknown, or holds its function of its
//! operands' present words, all of which are known.

use alloy_primitives::U256;

use super::gas::store_price;
use super::path::{CONSTANT, Cell, Operand, Operation, Path, Step, Test};
use super::word::{Halves, apply, halves, masked, whole};

#[derive(Clone, Debug)]
pub struct Registers {
    words: Box<[U256]>,
    cells: Box<[Cell]>,
    /// A bit for each operation.
    pending: Box<[u64]>,
    counts: Counts,
}

#[derive(Clone, Copy, Debug)]
struct Counts {
    unknown: u32,
    /// Guards.
    failed: u32,
}

impl Registers {
    pub fn new(path: &Path) -> Self {
        Self {
            words: vec![U256::ZERO; path.registers].into(),
            cells: path.cells[..].into(),
            pending: path.pending[..].into(),
            counts: Counts { unknown: path.steps.len() as u32, failed: 0 },
        }
    }

    #[inline(always)]
    pub fn word<'a>(&'a self, path: &'a Path, operand: Operand) -> &'a U256 {
        word(&self.words, &path.constants, operand)
    }

    /// Appends the first `bytes` of the words that start at `words` in [`Path::words`].
    #[inline]
    pub fn copy_bytes(&self, path: &Path, words: u16, bytes: u16, out: &mut Vec<u8>) {
        let (bytes, end) = (usize::from(bytes), out.len() + usize::from(bytes));
        for &operand in &path.words[words.into()..][..bytes.div_ceil(32)] {
            let (high, low) = halves(self.word(path, operand));
            out.extend_from_slice([high.to_be_bytes(), low.to_be_bytes()].as_flattened());
        }
        out.truncate(end);
    }

    #[inline]
    pub fn is_known(&self, operand: Operand) -> bool {
        operand >= CONSTANT || self.cells[usize::from(operand)].known
    }

    #[inline]
    pub fn has_operands(&self, operation: u16) -> bool {
        self.cells[usize::from(operation)].missing == 0
    }

    pub fn all_known(&self) -> bool {
        self.counts.unknown == 0
    }

    pub fn first_failed_guard(&self, path: &Path) -> Option<usize> {
        (self.counts.failed > 0).then(|| path.guards.clone().find(|&at| self.cells[at].failed))?
    }

    pub fn first_unknown_guard(&self, path: &Path) -> Option<usize> {
        path.guards.clone().find(|&at| !self.cells[at].known)
    }

    /// For changes. Borrowed once, the slices stay in the processor's registers.
    #[inline(always)]
    pub fn edit<'a>(&'a mut self, path: &'a Path) -> Editor<'a> {
        let Self { words, cells, pending, counts } = self;
        let (steps, users, constants) = (&path.steps[..], &path.users[..], &path.constants[..]);
        Editor { words, cells: &mut cells[..steps.len()], pending, counts, steps, users, constants }
    }

    /// Does pending operations in order, until it takes one that needs more than registers, which
    /// it returns. `from` starts at zero, and only saves searching: doing an operation schedules
    /// none before it.
    #[inline(never)]
    pub fn compute(&mut self, path: &Path, from: &mut usize) -> Option<u16> {
        let mut editor = self.edit(path);
        for group in *from..editor.pending.len() {
            while let bits @ 1.. = editor.pending[group] {
                editor.pending[group] = bits & (bits - 1);
                let at = (group as u32 * 64 + bits.trailing_zeros()) as u16;
                if !editor.compute(at) {
                    *from = group;
                    return Some(at);
                }
            }
        }
        None
    }
}

#[inline(always)]
fn word<'a>(words: &'a [U256], constants: &'a [U256], operand: Operand) -> &'a U256 {
    match words.get(usize::from(operand)) {
        Some(word) => word,
        None => &constants[usize::from(operand) - usize::from(CONSTANT)],
    }
}

pub struct Editor<'a> {
    words: &'a mut [U256],
    cells: &'a mut [Cell],
    pending: &'a mut [u64],
    counts: &'a mut Counts,
    steps: &'a [Step],
    users: &'a [u16],
    constants: &'a [U256],
}

impl<'a> Editor<'a> {
    /// Returns whether that was all that the operation needs.
    #[inline(always)]
    fn compute(&mut self, at: u16) -> bool {
        let operation = &self.steps[usize::from(at)].operation;
        if self.cells[usize::from(at)].missing > 0 {
            self.forget(at);
            return !matches!(operation, Operation::Read(_));
        }
        let word = |operand| word(self.words, self.constants, operand);
        let result = match *operation {
            Operation::Apply(opcode, [a, b]) => apply(opcode, word(a), word(b)),
            Operation::Masked(shift, [a, mask]) => masked(word(a), shift, word(mask)),
            Operation::StorePrice([original, current, new]) => {
                store_price(word(original), word(current), word(new))
            }
            Operation::Guard { test, operands: [a, b], expected, .. } => {
                let (a, b) = (halves(word(a)), halves(word(b)));
                let holds = if test == Test::Less { a < b } else { a == b };
                self.decide(at, holds != expected);
                return true;
            }
            _ => return false,
        };
        self.set(at, result);
        true
    }

    #[inline(always)]
    fn users(&self, at: u16) -> &'a [u16] {
        let [start, end] = self.steps[usize::from(at)].users.map(usize::from);
        &self.users[start..end]
    }

    #[inline(always)]
    pub fn schedule(&mut self, at: u16) {
        self.pending[usize::from(at / 64)] |= 1 << (at % 64);
    }

    #[inline(always)]
    pub fn set(&mut self, at: u16, word: Halves) {
        let (cell, register) = (&mut self.cells[usize::from(at)], &mut self.words[usize::from(at)]);
        let was_known = std::mem::replace(&mut cell.known, true);
        if was_known && halves(register) == word {
            return;
        }
        *register = whole(word);
        self.counts.unknown -= u32::from(!was_known);
        for &user in self.users(at) {
            let cell = &mut self.cells[usize::from(user)];
            cell.missing -= u16::from(!was_known);
            if cell.missing == 0 {
                self.schedule(user);
            }
        }
    }

    /// Marks an operation without a register as done.
    #[inline(always)]
    pub fn decide(&mut self, at: u16, failed: bool) {
        let cell = &mut self.cells[usize::from(at)];
        if !std::mem::replace(&mut cell.known, true) {
            self.counts.unknown -= 1;
        }
        if cell.failed != failed {
            cell.failed = failed;
            self.counts.failed = self.counts.failed.strict_add_signed(if failed { 1 } else { -1 });
        }
    }

    #[inline(always)]
    pub fn forget(&mut self, at: u16) {
        let cell = &mut self.cells[usize::from(at)];
        if !cell.known {
            return;
        }
        self.counts.unknown += 1;
        self.counts.failed -= u32::from(cell.failed);
        (cell.known, cell.failed) = (false, false);
        for &user in self.users(at) {
            self.cells[usize::from(user)].missing += 1;
            self.schedule(user);
        }
    }
}

//! A run's words, and which operations must be done again because an operand has changed.
//!
//! The invariant: an operation that is not pending is either unknown, or holds its function of its
//! operands' present words, all of which are known.

use alloy_primitives::U256;

use super::path::{CONSTANT, Cell, Operand, Path};
use super::word::{Halves, halves, whole};

#[derive(Clone, Debug)]
pub struct Registers {
    words: Vec<U256>,
    cells: Vec<Cell>,
    /// A bit for each operation.
    pending: Vec<u64>,
    /// How many operations are unknown, and how many guards have failed.
    unknown: usize,
    failed: usize,
}

impl Registers {
    pub fn new(path: &Path) -> Self {
        Self {
            words: vec![U256::ZERO; path.registers],
            cells: path.cells.clone(),
            pending: path.pending.clone(),
            unknown: path.operations.len(),
            failed: 0,
        }
    }

    #[inline(always)]
    pub fn word<'a>(&'a self, path: &'a Path, operand: Operand) -> &'a U256 {
        let words = if operand < CONSTANT { &self.words } else { &path.constants };
        &words[usize::from(operand & !CONSTANT)]
    }

    /// Appends the first `bytes` of the words that start at `words` in [`Path::words`].
    #[inline]
    pub fn copy_bytes(&self, path: &Path, words: u16, bytes: u16, out: &mut Vec<u8>) {
        let (bytes, end) = (usize::from(bytes), out.len() + usize::from(bytes));
        for &operand in &path.words[words.into()..][..bytes.div_ceil(32)] {
            out.extend_from_slice(&self.word(path, operand).to_be_bytes::<32>());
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
        self.unknown == 0
    }

    pub fn first_failed_guard(&self, path: &Path) -> Option<usize> {
        (self.failed > 0).then(|| path.guards.clone().find(|&at| self.cells[at].failed))?
    }

    pub fn first_unknown_guard(&self, path: &Path) -> Option<usize> {
        path.guards.clone().find(|&at| !self.cells[at].known)
    }

    #[inline]
    pub fn schedule(&mut self, operation: u16) {
        self.pending[usize::from(operation / 64)] |= 1 << (operation % 64);
    }

    /// Takes the first pending operation. `from` starts at zero, and only saves searching: doing
    /// an operation schedules none before it.
    #[inline(always)]
    pub fn next(&mut self, from: &mut usize) -> Option<u16> {
        loop {
            let bits = self.pending.get_mut(*from)?;
            if *bits != 0 {
                let operation = *from as u32 * 64 + bits.trailing_zeros();
                *bits &= *bits - 1;
                return Some(operation as u16);
            }
            *from += 1;
        }
    }

    #[inline]
    pub fn set(&mut self, path: &Path, operation: u16, word: U256) {
        self.set_halves(path, operation, halves(&word));
    }

    #[inline(always)]
    pub fn set_halves(&mut self, path: &Path, operation: u16, word: Halves) {
        let at = usize::from(operation);
        let was_known = std::mem::replace(&mut self.cells[at].known, true);
        if was_known && halves(&self.words[at]) == word {
            return;
        }
        self.words[at] = whole(word);
        self.unknown -= usize::from(!was_known);
        for &user in users(path, at) {
            let cell = &mut self.cells[usize::from(user)];
            cell.missing -= u16::from(!was_known);
            if cell.missing == 0 {
                self.schedule(user);
            }
        }
    }

    /// Marks an operation without a register as done.
    #[inline(always)]
    pub fn decide(&mut self, operation: u16, failed: bool) {
        let cell = &mut self.cells[usize::from(operation)];
        self.unknown -= usize::from(!cell.known);
        self.failed = self.failed + usize::from(failed) - usize::from(cell.failed);
        (cell.known, cell.failed) = (true, failed);
    }

    #[inline]
    pub fn forget(&mut self, path: &Path, operation: u16) {
        let at = usize::from(operation);
        let cell = &mut self.cells[at];
        if !cell.known {
            return;
        }
        self.unknown += 1;
        self.failed -= usize::from(cell.failed);
        (cell.known, cell.failed) = (false, false);
        for &user in users(path, at) {
            self.cells[usize::from(user)].missing += 1;
            self.schedule(user);
        }
    }
}

#[inline(always)]
fn users(path: &Path, at: usize) -> &[u16] {
    &path.users[path.first_user[at].into()..path.first_user[at + 1].into()]
}

//! Says which of the flushed runs have any key near a prefix, so that a cold key asks one table
//! instead of a dozen filters. It is never stored: runs from before the opening are simply asked.
//!
//! Each *cell* covers an equal range of prefixes, and has a bit in each of 16 *columns*. A flush
//! takes a free column for its part, and the column is free again once no version has that part.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU16, AtomicU64};

use forewarn_types::{on_huge_pages, prefetch};

use crate::prefix::Prefixes;

const WORD_CELLS: usize = 4;
/// The first column of each cell in a word.
const FIRST_COLUMN: u64 = 0x0001_0001_0001_0001;
/// A wider range than this is likely to be in every run.
const RANGE_CELLS_MAX: usize = 8;

pub struct Directory {
    /// Only the flusher writes them. Publishing a version orders a column before its readers.
    words: Box<[AtomicU64]>,
    taken: Arc<AtomicU16>,
}

/// The columns that may have some keys.
#[derive(Clone, Copy)]
pub struct Columns(u16);

/// A part's column.
#[derive(Clone)]
pub struct Column {
    bit: u16,
    _claim: Arc<Claim>,
}

struct Claim {
    bit: u16,
    taken: Arc<AtomicU16>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.taken.fetch_and(!self.bit, Release);
    }
}

impl Columns {
    pub const ALL: Self = Self(u16::MAX);

    #[inline]
    pub fn include(self, column: &Column) -> bool {
        self.0 & column.bit != 0
    }
}

impl Directory {
    pub fn new(bytes: usize) -> Self {
        let words = on_huge_pages((bytes / size_of::<u64>()).max(1), AtomicU64::default);
        Self { words, taken: Arc::default() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// An empty column, unless all are taken. For the flusher only, as is [`Self::mark`].
    pub fn take_column(&self) -> Option<Column> {
        let number = self.taken.load(Acquire).trailing_ones();
        let bit = 1u16.checked_shl(number)?;
        self.taken.fetch_or(bit, Relaxed);
        let others = !(FIRST_COLUMN << number);
        self.words.iter().for_each(|word| word.store(word.load(Relaxed) & others, Relaxed));
        Some(Column { bit, _claim: Claim { bit, taken: self.taken.clone() }.into() })
    }

    #[inline]
    pub fn mark(&self, column: &Column, prefix: u32) {
        let (word, shift) = self.word(self.cell(prefix));
        word.store(word.load(Relaxed) | u64::from(column.bit) << shift, Relaxed);
    }

    #[inline]
    pub fn prefetch(&self, prefix: u32) {
        prefetch(self.word(self.cell(prefix)).0);
    }

    /// The answer holds for the parts of any version that the caller already has.
    #[inline]
    pub fn columns(&self, prefixes: &Prefixes) -> Columns {
        let cells = self.cell(*prefixes.start())..self.cell(*prefixes.end()) + 1;
        if cells.len() > RANGE_CELLS_MAX {
            return Columns::ALL;
        }
        let cells = cells.map(|cell| self.word(cell));
        Columns(cells.fold(0, |all, (word, shift)| all | (word.load(Relaxed) >> shift) as u16))
    }

    #[inline]
    fn cell(&self, prefix: u32) -> usize {
        ((u64::from(prefix) * (WORD_CELLS * self.words.len()) as u64) >> 32) as usize
    }

    #[inline]
    fn word(&self, cell: usize) -> (&AtomicU64, u32) {
        (&self.words[cell / WORD_CELLS], (cell % WORD_CELLS) as u32 * u16::BITS)
    }
}

#[test]
fn a_column_keeps_its_marks_until_its_last_holder_goes() {
    let directory = Directory::new(64);
    let prefix = |number: usize| (number as u32) << 27;
    let mut columns: Vec<_> = std::iter::from_fn(|| directory.take_column()).collect();
    assert_eq!(columns.len(), 16);
    columns.iter().enumerate().for_each(|(number, column)| directory.mark(column, prefix(number)));
    let has = |column: &Column, first, last| {
        directory.columns(&(prefix(first)..=prefix(last))).include(column)
    };

    let reader = columns.pop().as_ref().cloned();
    assert!(directory.take_column().is_none());
    drop(reader);
    let reused = directory.take_column().unwrap();
    assert!(!has(&reused, 15, 15) && has(&reused, 0, 31));
    for (number, column) in columns.iter().enumerate() {
        assert!((0..32).all(|at| has(column, at, at) == (at == number)));
        assert!(has(column, number.saturating_sub(2), number + 2));
    }
}

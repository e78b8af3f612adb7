//! The filter as it is stored, which also tells whether a part may hold any of a range of prefixes.
//!
//! A Bloom filter cannot answer that question. This one keeps the keys' order: the top bits
//! of a key's spot choose a cell of 8 to 16 keys, which stores the next 10 bits and a 6-bit mark.
//! That takes 18 to 20 bits a key. It is wrong about at most one absent key in 4,000, and one
//! empty range in 60.
//!
//! ```text
//! payload   cell bits u8 | first cell u32 | start count u32 | starts u32... | remainders u16...
//! ```

use std::ops::Range;

use forewarn_types::prefetch;
use forewarn_types::wire::{DecodeError, Reader};

use super::Probe;
use crate::prefix::Prefixes;

const CELL_KEYS: u64 = 16;
/// So many are compared at once.
const LOOK_KEYS: usize = 24;
const SPOT_BITS: u32 = 10;
const MARK_BITS: u32 = 6;

/// Splits a key into its cell and what the cell stores of it.
#[derive(Clone, Copy)]
pub struct Grid {
    cell_bits: u32,
}

impl Grid {
    #[inline]
    pub fn split(self, Probe { spot, mark }: Probe) -> (u32, u16) {
        let kept = spot >> (64 - self.cell_bits - SPOT_BITS);
        let mark = u16::from(mark) & ((1 << MARK_BITS) - 1);
        ((kept >> SPOT_BITS) as u32, (kept as u16) << MARK_BITS | mark)
    }
}

pub struct Whole {
    grid: Grid,
    first_cell: u32,
    /// Where each cell from `first_cell` on begins in `remainders`.
    starts: Vec<u32>,
    remainders: Vec<u16>,
}

impl Whole {
    /// An empty filter for part of a run that has about `run_keys` keys in all.
    pub fn new(run_keys: u64) -> Self {
        let cell_bits = (run_keys / CELL_KEYS).next_power_of_two().ilog2().min(32);
        Self { grid: Grid { cell_bits }, first_cell: 0, starts: Vec::new(), remainders: Vec::new() }
    }

    /// Prefixes must not descend.
    #[inline]
    pub fn push(&mut self, probe: Probe) {
        let (cell, remainder) = self.grid.split(probe);
        if self.starts.is_empty() {
            self.first_cell = cell;
        }
        let start = u32::try_from(self.remainders.len()).expect("a filter is under 8 GiB");
        self.starts.resize((cell - self.first_cell) as usize + 1, start);
        self.remainders.push(remainder);
    }

    pub fn shrink_to_fit(&mut self) {
        self.starts.shrink_to_fit();
        self.remainders.shrink_to_fit();
    }

    /// A filter for the keys from `prefix` on, if that frees an eighth of the memory.
    pub fn without_those_before(&self, prefix: u32) -> Option<Self> {
        let (first_cell, _) = self.grid.split(Probe { spot: u64::from(prefix) << 32, mark: 0 });
        let starts = self.starts.get(first_cell.checked_sub(self.first_cell)? as usize..)?;
        let gone = *starts.first().filter(|gone| **gone as usize > self.remainders.len() / 8)?;
        let starts = starts.iter().map(|start| start - gone).collect();
        Some(Self {
            grid: self.grid,
            first_cell,
            starts,
            remainders: self.remainders[gone as usize..].into(),
        })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.remainders)
    }

    pub fn keys(&self) -> u64 {
        self.remainders.len() as u64
    }

    pub fn grid(&self) -> Grid {
        self.grid
    }

    /// Every key, as its [`Grid`] splits it.
    pub fn prints(&self) -> impl Iterator<Item = (u32, u16)> {
        let cells = (self.first_cell..=u32::MAX).take(self.starts.len());
        cells.flat_map(|cell| {
            self.remainders[self.cell(cell)].iter().map(move |&remainder| (cell, remainder))
        })
    }

    #[inline]
    pub fn may_hold(&self, probe: Probe) -> bool {
        let (cell, remainder) = self.grid.split(probe);
        self.has_any(cell, remainder, remainder)
    }

    /// Starts loading the first thing that [`Self::may_hold`] reads.
    #[inline]
    pub fn prefetch_start(&self, probe: Probe) {
        let at = self.grid.split(probe).0.wrapping_sub(self.first_cell) as usize;
        self.starts.get(at..=at + 1).inspect(|starts| prefetch(*starts));
    }

    /// Waits for that, and starts loading the second.
    #[inline]
    pub fn prefetch_cell(&self, probe: Probe) {
        let rest = &self.remainders[self.cell(self.grid.split(probe).0).start..];
        [rest.first(), rest.get(LOOK_KEYS - 1)].into_iter().flatten().for_each(prefetch);
    }

    pub fn may_hold_any(&self, prefixes: &Prefixes) -> bool {
        let low = self.grid.split(Probe { spot: u64::from(*prefixes.start()) << 32, mark: 0 });
        let high =
            self.grid.split(Probe { spot: !(u64::from(!*prefixes.end()) << 32), mark: u8::MAX });
        (low.0.max(self.first_cell)..=high.0).take(self.starts.len()).any(|cell| {
            let least = if cell == low.0 { low.1 } else { 0 };
            self.has_any(cell, least, if cell == high.0 { high.1 } else { u16::MAX })
        })
    }

    #[inline(always)]
    fn has_any(&self, cell: u32, least: u16, most: u16) -> bool {
        let (own, is_within) = (self.cell(cell), |it: &u16| it.wrapping_sub(least) <= most - least);
        match self.remainders[own.start..].first_chunk::<LOOK_KEYS>() {
            // A loop of the cell's own length would end in a mispredicted branch.
            Some(some) if own.len() <= LOOK_KEYS => {
                const MASKS: &[u16] = [[1; LOOK_KEYS], [0; LOOK_KEYS]].as_flattened();
                let masked = some.iter().zip(&MASKS[LOOK_KEYS - own.len()..][..LOOK_KEYS]);
                masked.fold(0, |any, (it, mask)| any | u16::from(is_within(it)) & mask) != 0
            }
            _ => self.remainders[own].iter().any(is_within),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![self.grid.cell_bits as u8];
        bytes.extend(self.first_cell.to_le_bytes());
        bytes.extend((self.starts.len() as u32).to_le_bytes());
        bytes.extend(self.starts.iter().flat_map(|start| start.to_le_bytes()));
        bytes.extend(self.remainders.iter().flat_map(|remainder| remainder.to_le_bytes()));
        bytes
    }

    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        let cell_bits = u32::from(reader.byte()?);
        let first_cell = u32::from_le_bytes(reader.array()?);
        let count = u32::from_le_bytes(reader.array()?) as usize;
        let starts = reader.take(4 * count)?.as_chunks().0;
        let starts: Vec<_> = starts.iter().copied().map(u32::from_le_bytes).collect();
        let remainders = reader.take(reader.remaining())?.as_chunks().0;
        let remainders: Vec<_> = remainders.iter().copied().map(u16::from_le_bytes).collect();
        let inside = starts.last().is_none_or(|&start| start as usize <= remainders.len());
        if cell_bits <= 32 && inside && starts.is_sorted() {
            Ok(Self { grid: Grid { cell_bits }, first_cell, starts, remainders })
        } else {
            Err(DecodeError("a filter is malformed"))
        }
    }

    #[inline]
    fn cell(&self, cell: u32) -> Range<usize> {
        let starts =
            cell.checked_sub(self.first_cell).and_then(|at| self.starts.get(at as usize..));
        match starts {
            Some(&[start, end, ..]) => start as usize..end as usize,
            Some(&[start]) => start as usize..self.remainders.len(),
            _ => 0..0,
        }
    }
}

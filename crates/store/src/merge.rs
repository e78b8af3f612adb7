//! Reads several runs as one sorted sequence, in which the newest run's record hides equal keys.

use std::collections::VecDeque;
use std::ops::Range;

use forewarn_disk::Disk;
use forewarn_types::wire::DecodeError;

use crate::options::INPUT_CHUNKS;
use crate::page::{BLOCK_BYTES, PageReader};
use crate::run::{Part, Run};
use crate::table::{Prefixes, Table};
use crate::{Error, Result};

/// Records that a cursor decodes at once. Decoding each only when its turn came would make the
/// choice of the next run wait for it.
const BATCH_RECORDS: usize = 64;

/// A place in one run. It lets go of each part that it passes, so the disk space can be freed.
struct Cursor<T: Table> {
    part: Part,
    prefixes: Prefixes,
    later: VecDeque<(Part, Prefixes)>,
    pages: PageReader,
    chunk_bytes: usize,
    /// Where decoding goes on in the page, and the key before that.
    decoded: (usize, T::Key),
    /// Keys, and where their values are in the page.
    batch: Vec<(T::Key, Range<usize>)>,
    /// The current record of `batch`.
    at: usize,
}

impl<T: Table> Cursor<T> {
    /// Placed before the first record.
    fn new(mut later: VecDeque<(Part, Prefixes)>, chunk_bytes: usize) -> Option<Self> {
        let (part, prefixes) = later.pop_front()?;
        let pages = PageReader::new(part.span::<T>(&prefixes));
        let (decoded, batch) = (Default::default(), Vec::with_capacity(BATCH_RECORDS));
        Some(Self { part, prefixes, later, pages, chunk_bytes, decoded, batch, at: 0 })
    }

    #[inline]
    fn key(&self) -> &T::Key {
        &self.batch[self.at].0
    }

    /// Moves to the next record, if there is one.
    #[inline]
    fn advance(&mut self, disk: &Disk) -> Result<bool> {
        self.at += 1;
        if self.at < self.batch.len() { Ok(true) } else { self.next_batch(disk) }
    }

    #[inline(never)]
    fn next_batch(&mut self, disk: &Disk) -> Result<bool> {
        self.at = 0;
        self.batch.clear();
        loop {
            let (payload, (mut at, mut key)) = (self.pages.payload(), self.decoded);
            while self.batch.len() < BATCH_RECORDS {
                match T::decode(payload, &mut at, &mut key) {
                    Ok(Some(value)) if self.prefixes.contains(&T::prefix(&key)) => {
                        self.batch.push((key, value));
                    }
                    Ok(Some(_)) => {}
                    Ok(None) => break,
                    Err(cause) => return Err(self.damaged(cause)),
                }
            }
            self.decoded = (at, key);
            if !self.batch.is_empty() || !self.next_page(disk)? {
                return Ok(!self.batch.is_empty());
            }
        }
    }

    fn next_page(&mut self, disk: &Disk) -> Result<bool> {
        self.decoded.0 = 0;
        while !self.pages.advance(disk, self.part.file(), self.chunk_bytes)? {
            match Self::new(std::mem::take(&mut self.later), self.chunk_bytes) {
                Some(next) => *self = next,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    #[cold]
    fn damaged(&self, cause: DecodeError) -> Error {
        self.part.file().damaged(self.pages.offset())(cause)
    }
}

pub struct Merge<'a, T: Table> {
    disk: &'a Disk,
    /// The unfinished runs, newest first. They are few, so a heap would only be slower.
    cursors: Vec<Cursor<T>>,
    /// Each cursor's prefix, side by side for [`Self::choose`].
    prefixes: Vec<u32>,
    /// The newest cursor with the least key.
    least: usize,
    /// Whether another cursor has that key too.
    tied: bool,
}

impl<'a, T: Table> Merge<'a, T> {
    /// The runs share `chunk_bytes` times [`INPUT_CHUNKS`] for reading ahead.
    pub fn new(
        disk: &'a Disk,
        runs: &[Run],
        prefixes: Prefixes,
        chunk_bytes: usize,
    ) -> Result<Self> {
        let mut cursors = Vec::new();
        // Shares by the square root of size make the fewest reads.
        let weight = |run: &Run| run.bytes().isqrt() as usize + 1;
        let weights: usize = runs.iter().map(weight).sum();
        for run in runs {
            let share = INPUT_CHUNKS * chunk_bytes * weight(run) / weights;
            let parts = run.overlaps(prefixes.clone()).map(|(part, some)| (part.clone(), some));
            if let Some(mut cursor) =
                Cursor::new(parts.collect(), share.next_multiple_of(BLOCK_BYTES))
                && cursor.advance(disk)?
            {
                cursors.push(cursor);
            }
        }
        let prefixes = cursors.iter().map(|cursor: &Cursor<T>| T::prefix(cursor.key())).collect();
        let mut merge = Self { disk, cursors, prefixes, least: 0, tied: false };
        merge.choose();
        Ok(merge)
    }

    #[inline]
    pub fn current(&self) -> Option<(&T::Key, &[u8])> {
        let cursor = self.cursors.get(self.least)?;
        let (key, value) = &cursor.batch[cursor.at];
        Some((key, &cursor.pages.payload()[value.clone()]))
    }

    /// Blames the current record's page.
    pub fn damaged(&self, cause: DecodeError) -> Error {
        self.cursors[self.least].damaged(cause)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        if self.tied {
            for older in (self.least + 1..self.cursors.len()).rev() {
                if self.cursors[older].key() == self.cursors[self.least].key() {
                    self.step(older)?;
                }
            }
        }
        self.step(self.least)?;
        self.choose();
        Ok(())
    }

    #[inline(always)]
    fn step(&mut self, cursor: usize) -> Result<()> {
        if self.cursors[cursor].advance(self.disk)? {
            self.prefixes[cursor] = T::prefix(self.cursors[cursor].key());
        } else {
            self.cursors.remove(cursor);
            self.prefixes.remove(cursor);
        }
        Ok(())
    }

    /// Prefixes nearly always decide, and comparing only them needs no unpredictable branch.
    #[inline]
    fn choose(&mut self) {
        let (mut least, mut second) = (u64::MAX, u64::MAX);
        for (&prefix, at) in self.prefixes.iter().zip(0..) {
            let rank = u64::from(prefix) << 32 | at;
            (least, second) = (least.min(rank), second.min(least.max(rank)));
        }
        self.least = least as u32 as usize;
        self.tied = least >> 32 == second >> 32 && self.prefixes.len() > 1;
        if self.tied {
            let all = 0..self.cursors.len();
            self.least = all.min_by_key(|&at| self.cursors[at].key()).expect("some are tied");
        }
    }
}

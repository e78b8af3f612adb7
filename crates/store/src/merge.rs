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

/// A place in one run. It lets go of each part that it passes, so the disk space can be freed.
struct Cursor<T: Table> {
    part: Part,
    prefixes: Prefixes,
    later: VecDeque<(Part, Prefixes)>,
    pages: PageReader,
    chunk_bytes: usize,
    at: usize,
    key: T::Key,
    value: Range<usize>,
}

impl<T: Table> Cursor<T> {
    /// Placed before the first record.
    fn new(mut later: VecDeque<(Part, Prefixes)>, chunk_bytes: usize) -> Option<Self> {
        let (part, prefixes) = later.pop_front()?;
        let pages = PageReader::new(part.span::<T>(&prefixes));
        let key = T::Key::default();
        Some(Self { part, prefixes, later, pages, chunk_bytes, at: 0, key, value: 0..0 })
    }

    /// Moves to the next record, if there is one.
    #[inline]
    fn advance(&mut self, disk: &Disk) -> Result<bool> {
        loop {
            match T::decode(self.pages.payload(), &mut self.at, &mut self.key) {
                Ok(Some(value)) if self.prefixes.contains(&T::prefix(&self.key)) => {
                    self.value = value;
                    return Ok(true);
                }
                Ok(Some(_)) => {}
                Ok(None) if self.next_page(disk)? => {}
                Ok(None) => return Ok(false),
                Err(cause) => return Err(self.damaged(cause)),
            }
        }
    }

    #[inline(never)]
    fn next_page(&mut self, disk: &Disk) -> Result<bool> {
        self.at = 0;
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
        let prefixes = cursors.iter().map(|cursor: &Cursor<T>| T::prefix(&cursor.key)).collect();
        let mut merge = Self { disk, cursors, prefixes, least: 0, tied: false };
        merge.choose();
        Ok(merge)
    }

    #[inline]
    pub fn current(&self) -> Option<(&T::Key, &[u8])> {
        let cursor = self.cursors.get(self.least)?;
        Some((&cursor.key, &cursor.pages.payload()[cursor.value.clone()]))
    }

    /// Blames the current record's page.
    pub fn damaged(&self, cause: DecodeError) -> Error {
        self.cursors[self.least].damaged(cause)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        if self.tied {
            for older in (self.least + 1..self.cursors.len()).rev() {
                if self.cursors[older].key == self.cursors[self.least].key {
                    self.step(older)?;
                }
            }
        }
        self.step(self.least)?;
        self.choose();
        Ok(())
    }

    #[inline]
    fn step(&mut self, cursor: usize) -> Result<()> {
        if self.cursors[cursor].advance(self.disk)? {
            self.prefixes[cursor] = T::prefix(&self.cursors[cursor].key);
        } else {
            self.cursors.remove(cursor);
            self.prefixes.remove(cursor);
        }
        Ok(())
    }

    /// Prefixes nearly always decide, and comparing only them needs no unpredictable branch.
    #[inline]
    fn choose(&mut self) {
        let prefixes = self.prefixes.iter().copied();
        let ranks = prefixes.clone().zip(0..).map(|(prefix, at)| u64::from(prefix) << 32 | at);
        let least = ranks.min().unwrap_or(0);
        self.least = least as u32 as usize;
        self.tied = prefixes.filter(|&prefix| u64::from(prefix) == least >> 32).count() > 1;
        if self.tied {
            let all = 0..self.cursors.len();
            self.least = all.min_by_key(|&at| &self.cursors[at].key).expect("some are tied");
        }
    }
}

//! Reads several runs as one sorted sequence, in which the newest run's record hides equal keys.
//!
//! Every run decodes about the same range of prefixes ahead. What they have in common is then
//! sorted by radix, which costs the same for any number of runs, and has no step that waits for the
//! record before.

use std::collections::VecDeque;
use std::ops::Range;

use forewarn_disk::Disk;
use forewarn_types::wire::DecodeError;

use crate::entries::{OUT_OF_ORDER, Placed, Walk};
use crate::options::INPUT_CHUNKS;
use crate::page::{BLOCK_BYTES, PageReader};
use crate::prefix::Prefixes;
use crate::run::{Part, Run};
use crate::{Error, Result};

/// About what a record of a batch takes in memory, with its value and its rank.
const RECORD_BYTES: usize = 256;
/// Records in a batch. Fewer would not repay the radix's counters, and more would not stay in the
/// processor's cache.
const BATCH_RECORDS: Range<usize> = 64..2048;
/// The bits of a prefix that each of two passes sorts by.
const DIGIT_BITS: u32 = 9;

/// A place in one run. It lets go of each part that it passes, so the disk space can be freed.
struct Cursor {
    part: Part,
    prefixes: Prefixes,
    later: VecDeque<(Part, Prefixes)>,
    pages: PageReader,
    chunk_bytes: usize,
    /// Where decoding goes on in the page.
    decoded: (usize, u32),
    /// The last key that has left `records`.
    passed: Option<Placed>,
    /// Keys of `part`, and where their values are in `values`.
    records: Vec<(Placed, Range<u32>)>,
    values: Vec<u8>,
    /// How many of `records` have been in a batch.
    taken: usize,
    /// How many records it decodes ahead.
    quota: usize,
}

impl Cursor {
    fn new(
        mut later: VecDeque<(Part, Prefixes)>,
        chunk_bytes: usize,
        quota: usize,
    ) -> Option<Self> {
        let (part, prefixes) = later.pop_front()?;
        Some(Self {
            pages: PageReader::new(part.span(&prefixes)),
            part,
            prefixes,
            later,
            chunk_bytes,
            decoded: Default::default(),
            passed: None,
            records: Vec::with_capacity(quota),
            values: Vec::new(),
            taken: 0,
            quota,
        })
    }

    /// Forgets the records that were taken, and decodes others. It has none once the run has ended.
    fn top_up(&mut self, disk: &Disk) -> Result<()> {
        let last = self.records.drain(..std::mem::take(&mut self.taken)).next_back();
        self.passed = last.map(|(key, _)| key).or(self.passed);
        let passed = self.records.first().map_or(self.values.len() as u32, |(_, it)| it.start);
        self.values.drain(..passed as usize);
        self.records.iter_mut().for_each(|(_, it)| *it = it.start - passed..it.end - passed);
        // Values as large as code end a batch early, so that its memory stays small.
        while self.records.len() < self.quota
            && (self.values.len() < self.quota * RECORD_BYTES / 2 || self.records.is_empty())
        {
            if self.decode().map_err(|cause| self.damaged(cause))? {
                continue;
            }
            if self.pages.advance(disk, self.part.file(), self.chunk_bytes)? {
                self.decoded = (0, 0);
            } else if self.records.is_empty()
                && let Some(next) =
                    Self::new(std::mem::take(&mut self.later), self.chunk_bytes, self.quota)
            {
                *self = next;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Fills `records` from the current page. False if that ran out first.
    #[inline(never)]
    fn decode(&mut self) -> Result<bool, DecodeError> {
        let payload = self.pages.payload();
        let mut walk = Walk::resume(payload, self.decoded)?;
        let (first, last) = self.prefixes.clone().into_inner();
        // Values are copied in one piece, with whatever lies between them.
        let (from, mut to, start) = (walk.place().0, walk.place().0, self.values.len());
        let moved = |at: usize| (start + at).wrapping_sub(from) as u32;
        // On the stack, its length can stay in a register.
        let (mut records, quota) = (std::mem::take(&mut self.records), self.quota);
        while records.len() < quota && !walk.is_finished() {
            let entry = walk.next()?;
            if walk.is_finished() && !self.part.places(entry.prefix, self.pages.offset()) {
                return Err(OUT_OF_ORDER);
            } else if (first..=last).contains(&entry.prefix) {
                to = walk.place().0;
                let (key, before) = (entry.key(), records.last().map(|(key, _)| key));
                if before.or(self.passed.as_ref()).is_some_and(|before| *before >= key) {
                    return Err(OUT_OF_ORDER);
                }
                records.push((key, moved(to - entry.value.len())..moved(to)));
            }
        }
        self.values.extend_from_slice(&payload[from..to]);
        (self.records, self.decoded) = (records, walk.place());
        Ok(self.records.len() == self.quota)
    }

    #[cold]
    fn damaged(&self, cause: DecodeError) -> Error {
        self.part.file().damaged(self.pages.offset())(cause)
    }
}

/// Where a record is, and roughly where it sorts in its batch.
#[derive(Clone, Copy, Default)]
struct Rank {
    /// Two digits that never descend as keys ascend.
    digits: u32,
    cursor: u16,
    record: u16,
}

pub struct Merge<'a> {
    disk: &'a Disk,
    /// The unfinished runs, oldest first.
    cursors: Vec<Cursor>,
    /// The records in hand, in order, and room to sort them.
    batch: Vec<Rank>,
    spare: Vec<Rank>,
    /// The current record of `batch`.
    at: usize,
}

impl<'a> Merge<'a> {
    /// `runs` are newest first. They share `chunk_bytes` times [`INPUT_CHUNKS`], of which one chunk
    /// is for the batch and the rest for reading ahead.
    pub fn new(
        disk: &'a Disk,
        runs: &[Run],
        prefixes: Prefixes,
        chunk_bytes: usize,
    ) -> Result<Self> {
        // Shares by the square root of size make the fewest reads.
        let weight = |run: &Run| run.bytes().isqrt() as usize + 1;
        let weights: usize = runs.iter().map(weight).sum();
        // A run that a crash left half merged is as dense as if it were whole.
        let density = |run: &Run| {
            let parts = run.parts.iter().map(|part| part.summary);
            let covered: f64 = parts.map(|it| f64::from(it.last.abs_diff(it.first)) + 1.0).sum();
            run.bytes() as f64 / covered.max(1.0)
        };
        let densities: f64 = runs.iter().map(density).sum();
        let records = (chunk_bytes / RECORD_BYTES).clamp(BATCH_RECORDS.start, BATCH_RECORDS.end);
        let cursors = runs.iter().rev().filter_map(|run| {
            let share = (INPUT_CHUNKS - 1) * chunk_bytes * weight(run) / weights;
            let quota = (records as f64 * density(run) / densities) as usize + 8;
            let parts = run.overlaps(prefixes.clone()).map(|(part, some)| (part.clone(), some));
            Cursor::new(parts.collect(), share.next_multiple_of(BLOCK_BYTES), quota)
        });
        let cursors = cursors.collect();
        let mut merge = Self { disk, cursors, batch: Vec::new(), spare: Vec::new(), at: 0 };
        merge.next_batch()?;
        Ok(merge)
    }

    pub fn is_finished(&self) -> bool {
        self.batch.is_empty()
    }

    #[inline]
    pub fn current(&self) -> Option<(&Placed, &[u8])> {
        self.batch().next()
    }

    /// The current record, and those that follow it up to [`Self::next_batch`].
    #[inline]
    pub fn batch(&self) -> impl Iterator<Item = (&Placed, &[u8])> {
        let cursors = &self.cursors[..];
        self.batch[self.at..].iter().map(|rank| {
            let cursor = &cursors[usize::from(rank.cursor)];
            let (key, value) = &cursor.records[usize::from(rank.record)];
            (key, &cursor.values[value.start as usize..value.end as usize])
        })
    }

    /// Blames the current record's file, at its page or one soon after.
    pub fn damaged(&self, cause: DecodeError) -> Error {
        self.cursors[usize::from(self.batch[self.at].cursor)].damaged(cause)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.at += 1;
        if self.at < self.batch.len() { Ok(()) } else { self.next_batch() }
    }

    #[inline(never)]
    pub fn next_batch(&mut self) -> Result<()> {
        self.at = 0;
        self.batch.clear();
        self.cursors.iter_mut().try_for_each(|cursor| cursor.top_up(self.disk))?;
        self.cursors.retain(|cursor| !cursor.records.is_empty());
        // No run has another key up to this one.
        let lasts = self.cursors.iter().filter_map(|cursor| cursor.records.last());
        let Some(last) = lasts.map(|(key, _)| *key).min() else { return Ok(()) };
        let firsts = self.cursors.iter().map(|cursor| cursor.records[0].0.prefix);
        let first = firsts.fold(last.prefix, u32::min);
        let spread = u32::BITS - (last.prefix - first).leading_zeros();
        let shift = spread.saturating_sub(2 * DIGIT_BITS);
        for (number, cursor) in self.cursors.iter_mut().enumerate() {
            let number = u16::try_from(number).expect("runs are few");
            cursor.taken = cursor.records.partition_point(|(key, _)| *key <= last);
            let taken = cursor.records[..cursor.taken].iter().enumerate();
            self.batch.extend(taken.map(|(record, (key, _))| Rank {
                digits: key.prefix.wrapping_sub(first) >> shift,
                cursor: number,
                record: record as u16,
            }));
        }
        assert!(!self.batch.is_empty(), "a run's keys ascend");
        if self.cursors.len() > 1 {
            sort_by_digits(&mut self.batch, &mut self.spare);
            self.settle_ties();
        }
        Ok(())
    }

    /// Orders records with equal digits by key, and keeps the newest of each key.
    fn settle_ties(&mut self) {
        let Self { cursors, batch, .. } = self;
        let key = |it: &Rank| &cursors[usize::from(it.cursor)].records[usize::from(it.record)].0;
        let (mut start, mut kept) = (0, 0);
        while let Some(&rank) = batch.get(start) {
            if batch.get(start + 1).is_none_or(|next| next.digits != rank.digits) {
                batch[kept] = rank;
                (start, kept) = (start + 1, kept + 1);
                continue;
            }
            let tied = batch[start..].iter().take_while(|it| it.digits == rank.digits).count();
            let end = start + tied;
            // The sort is stable, so the newest of equal keys stays last.
            batch[start..end].sort_by_key(key);
            for at in start..end {
                batch[kept] = batch[at];
                kept += usize::from(at + 1 == end || key(&batch[at]) != key(&batch[at + 1]));
            }
            start = end;
        }
        batch.truncate(kept);
    }
}

/// A stable sort.
fn sort_by_digits(ranks: &mut [Rank], spare: &mut Vec<Rank>) {
    const PILES: usize = 1 << DIGIT_BITS;
    let digit = |rank: &Rank, pass: usize| rank.digits as usize >> (pass * DIGIT_BITS as usize);
    let mut next = [[0u32; PILES]; 2];
    for rank in ranks.iter() {
        (0..2).for_each(|pass| next[pass][digit(rank, pass) % PILES] += 1);
    }
    spare.resize(ranks.len(), Rank::default());
    let (mut from, mut to) = (ranks, &mut spare[..]);
    for (pass, next) in next.iter_mut().enumerate() {
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for rank in from.iter() {
            let next = &mut next[digit(rank, pass) % PILES];
            to[*next as usize] = *rank;
            *next += 1;
        }
        (from, to) = (to, from);
    }
}

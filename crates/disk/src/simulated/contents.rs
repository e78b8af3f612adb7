//! One file's bytes: as reads see them, and as the device holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Tearing;

/// The device writes one whole or not at all.
pub const SECTOR_BYTES: usize = 512;

/// What the device holds of some sectors. Zeros follow each.
type Sectors = BTreeMap<usize, Vec<u8>>;

#[derive(Clone, Default)]
pub struct Contents {
    /// What reads see. Shared with snapshots until it is written.
    cached: Arc<Vec<u8>>,
    durable_bytes: usize,
    /// Written or cut off since the last sync.
    dirty: Sectors,
    /// Their sync failed. Like Linux, the cache still gives them, and no later sync writes them.
    forgotten: Sectors,
    bad: BTreeSet<usize>,
    /// The last that was written, while it is still in the cache.
    warm: Option<usize>,
}

fn sectors(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() {
        0..0
    } else {
        bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES)
    }
}

impl Contents {
    pub fn len(&self) -> usize {
        self.cached.len()
    }

    /// `None` if a sector is bad.
    pub fn read(&self, offset: usize, length: usize) -> Option<&[u8]> {
        let range = offset.min(self.len())..self.len().min(offset + length);
        self.bad.range(sectors(range.clone())).next().is_none().then(|| &self.cached[range])
    }

    /// A bad sector heals if all of it is written, or it is in the cache.
    /// Otherwise it would have to be read first, and this returns false.
    pub fn write(&mut self, bytes: &[u8], offset: usize) -> bool {
        let end = offset + bytes.len();
        let is_covered = |it: &usize| {
            self.warm == Some(*it) || offset <= it * SECTOR_BYTES && self.span(*it).end <= end
        };
        if !self.bad.range(sectors(offset..end)).all(is_covered) {
            return false;
        }
        self.bad.retain(|sector| !sectors(offset..end).contains(sector));
        if !bytes.is_empty() {
            self.touch(offset..end);
            self.warm = sectors(offset..end).last();
            let cached = Arc::make_mut(&mut self.cached);
            cached.resize(end.max(cached.len()), 0);
            cached[offset..end].copy_from_slice(bytes);
        }
        true
    }

    pub fn set_len(&mut self, length: usize) {
        self.touch(length..self.len());
        self.resize(length);
    }

    pub fn sync(&mut self) {
        self.dirty.clear();
        self.durable_bytes = self.len();
    }

    /// Some sectors reach the device all the same.
    pub fn fail_sync(&mut self, rng: &mut SmallRng) {
        let (kept, share) = (sectors(0..self.len()), [0.5, 1.0][rng.random_range(0..2)]);
        let written = self.dirty.extract_if(kept, |_, _| true);
        self.forgotten.extend(written.filter(|_| rng.random_bool(share)));
    }

    pub fn uncache_before(&mut self, offset: usize) {
        self.warm.take_if(|sector| *sector < offset / SECTOR_BYTES);
        let later = self.forgotten.split_off(&(offset / SECTOR_BYTES));
        std::mem::replace(&mut self.forgotten, later).into_iter().for_each(|it| self.revert(it));
    }

    pub fn cut_power(&mut self, tearing: Tearing, rng: &mut SmallRng) {
        self.uncache_before(usize::MAX);
        let (old, new) = (self.durable_bytes, self.len());
        if self.dirty.is_empty() && old == new {
            return;
        }
        let length = match rng.random_range(0..3) {
            0 => new,
            1 if old < new => old.max(rng.random_range(old..new) / SECTOR_BYTES * SECTOR_BYTES),
            _ => old,
        };
        self.resize(length);
        for (sector, held) in std::mem::take(&mut self.dirty) {
            let end = self.span(sector).end;
            let is_written = tearing == Tearing::Ordered && end > old || rng.random();
            if !is_written || end > new {
                self.revert((sector, held));
            }
        }
        self.sync();
    }

    /// Loses all that has not been synced.
    pub fn durable(&self) -> Self {
        let mut left = self.clone();
        left.resize(self.durable_bytes);
        left.uncache_before(usize::MAX);
        std::mem::take(&mut left.dirty).into_iter().for_each(|it| left.revert(it));
        left
    }

    /// In the cache and on the device.
    pub fn flip_bit(&mut self, offset: usize, bit: u8) {
        let (sector, at) = (offset / SECTOR_BYTES, offset % SECTOR_BYTES);
        let held = self.dirty.get_mut(&sector).or(self.forgotten.get_mut(&sector));
        let cached = Arc::make_mut(&mut self.cached).get_mut(offset);
        cached.into_iter().chain(held.and_then(|it| it.get_mut(at))).for_each(|it| *it ^= 1 << bit);
    }

    pub fn spoil_sector(&mut self, offset: usize) {
        self.bad.extend((offset < self.len()).then_some(offset / SECTOR_BYTES));
    }

    pub fn heal(&mut self) {
        self.bad.clear();
    }

    fn span(&self, sector: usize) -> Range<usize> {
        self.len().min(sector * SECTOR_BYTES)..self.len().min((sector + 1) * SECTOR_BYTES)
    }

    fn touch(&mut self, bytes: Range<usize>) {
        for sector in sectors(bytes) {
            if !self.dirty.contains_key(&sector) {
                let held = self.forgotten.remove(&sector);
                let held = held.unwrap_or_else(|| self.cached[self.span(sector)].into());
                self.dirty.insert(sector, held);
            }
        }
    }

    fn resize(&mut self, length: usize) {
        if length != self.len() {
            Arc::make_mut(&mut self.cached).resize(length, 0);
            self.bad.retain(|sector| sector * SECTOR_BYTES < length);
            self.forgotten.retain(|sector, _| sector * SECTOR_BYTES < length);
        }
    }

    fn revert(&mut self, (sector, mut held): (usize, Vec<u8>)) {
        let span = self.span(sector);
        held.resize(span.len(), 0);
        Arc::make_mut(&mut self.cached)[span].copy_from_slice(&held);
    }
}

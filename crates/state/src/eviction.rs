//! Which entries stay: S3-FIFO, with the small queue as the staging area for prefetches.
//!
//! ```text
//! new entry --> staging (FIFO) --never really used--> gone, without a trace
//!                  |      \-------used once or twice--> gone, remembered as a ghost
//!                  v  used more, or a ghost already, or main has room
//!                main (clock) ---unused for a round--> gone
//! ```
//!
//! A flood of prefetches can only shorten the stay in staging. It touches neither main nor the
//! ghosts, and those alone decide what stays for long.

use std::collections::VecDeque;

use forewarn_types::prefetch;

use crate::entry::{Entry, Heat};
use crate::index::scale;

/// A queue's cell, and a ghost.
pub(crate) const BYTES_PER_ENTRY: usize = size_of::<u32>() + size_of::<u16>();

/// Entries looked at in one search. When all are held, or hot, the area stays over its budget
/// until later searches, instead of keeping the shard locked.
const STEPS_MAX: usize = 64;

/// Entries that leave staging together, so that their misses of the processor's cache overlap.
const GROUP_MAX: usize = 8;

impl Heat {
    pub fn raised(self) -> Self {
        match self {
            Self::Cold | Self::Unused => Self::Used,
            Self::Used => Self::Reused,
            Self::Reused => Self::Warm,
            Self::Warm | Self::Hot => Self::Hot,
        }
    }

    fn lowered(self) -> Option<Self> {
        match self {
            Self::Hot => Some(Self::Warm),
            Self::Warm => Some(Self::Reused),
            Self::Reused => Some(Self::Used),
            Self::Used | Self::Unused | Self::Cold => None,
        }
    }

    pub fn is_used(self) -> bool {
        !matches!(self, Self::Cold | Self::Unused)
    }
}

/// What eviction needs to know about a shard's entries.
pub(crate) trait Entries {
    fn entry(&mut self, place: u32) -> &mut Entry;
    fn hash(&self, place: u32) -> u32;
    fn bytes(&self, place: u32) -> usize;
    /// The sum of [`Self::bytes`].
    fn total_bytes(&self) -> usize;
    fn remove(&mut self, place: u32);
    /// Starts loading what [`Self::remove`] reads for an entry with this hash.
    fn prefetch_removal(&self, hash: u32);
}

pub(crate) struct Eviction {
    staging: VecDeque<u32>,
    main: VecDeque<u32>,
    /// Fingerprints of keys that were used and then dropped. A newer one overwrites an older.
    ghosts: Vec<u16>,
    staging_bytes_max: usize,
    main_bytes_max: usize,
    main_bytes: usize,
}

impl Eviction {
    pub fn new(staging_bytes_max: usize, main_bytes_max: usize, entry_bytes: usize) -> Self {
        let main_entries = main_bytes_max / entry_bytes + 1;
        Self {
            staging: VecDeque::with_capacity(staging_bytes_max / entry_bytes + STEPS_MAX),
            main: VecDeque::with_capacity(main_entries + STEPS_MAX),
            ghosts: vec![0; main_entries],
            staging_bytes_max,
            main_bytes_max,
            main_bytes: 0,
        }
    }

    pub fn stage(&mut self, place: u32) {
        self.staging.push_back(place);
    }

    /// Accounts for code that an entry has gained or lost. The next new entry makes room for it.
    pub fn resized(&mut self, entries: &mut impl Entries, place: u32, bytes_before: usize) {
        // Only a used entry can be in main. It changes size only when code is deployed or
        // delegated to, which is rare enough to search.
        if entries.entry(place).heat.is_used() && self.main.contains(&place) {
            self.main_bytes = self.main_bytes - bytes_before + entries.bytes(place);
        }
    }

    /// Evicts until `wanted_bytes` more would fit in staging, and a little further.
    pub fn make_room(&mut self, entries: &mut impl Entries, wanted_bytes: usize) {
        if self.fits(entries, wanted_bytes) {
            return;
        }
        let group = (self.staging.len() / STEPS_MAX).clamp(1, GROUP_MAX);
        let wanted_bytes = group * wanted_bytes;
        self.prefetch_oldest(entries, group, wanted_bytes);
        for _ in 0..STEPS_MAX.min(self.staging.len()) {
            if self.fits(entries, wanted_bytes) {
                return;
            }
            let place = self.staging.pop_front().expect("no more steps than entries");
            let entry = entries.entry(place);
            let (heat, evictable) = (entry.heat, entry.is_evictable());
            if heat.is_used() && self.earns_main(entries, place, heat, evictable) {
                entries.entry(place).heat = Heat::Used;
                self.main_bytes += entries.bytes(place);
                self.main.push_back(place);
                self.trim_main(entries);
            } else if evictable {
                entries.remove(place);
            } else {
                self.staging.push_back(place);
            }
        }
    }

    fn fits(&self, entries: &impl Entries, wanted_bytes: usize) -> bool {
        entries.total_bytes() - self.main_bytes + wanted_bytes <= self.staging_bytes_max
    }

    /// Starts loading what it takes to move `count` entries, of `bytes` in all, out of staging.
    fn prefetch_oldest(&self, entries: &mut impl Entries, count: usize, bytes: usize) {
        let staged = || self.staging.iter().take(count);
        staged().for_each(|place| prefetch(entries.entry(*place)));
        if self.main_bytes + bytes > self.main_bytes_max {
            // Only a few of them will earn main, and push others out of it.
            self.main.iter().take(count / 2).for_each(|place| prefetch(entries.entry(*place)));
            for hash in staged().map(|place| entries.hash(*place)) {
                prefetch(&self.ghosts[scale(hash, self.ghosts.len())]);
                entries.prefetch_removal(hash);
            }
        }
    }

    /// One transaction often uses a key twice in a row (to load it, then to run), so only a third
    /// use, or one in an earlier stay, shows that a key is popular.
    fn earns_main(
        &mut self,
        entries: &impl Entries,
        place: u32,
        heat: Heat,
        leaving: bool,
    ) -> bool {
        let has_room = self.main_bytes + entries.bytes(place) <= self.main_bytes_max;
        if has_room || matches!(heat, Heat::Warm | Heat::Hot) {
            return true;
        }
        let hash = entries.hash(place);
        let (at, fingerprint) = (scale(hash, self.ghosts.len()), (hash as u16).max(1));
        let returned = self.ghosts[at] == fingerprint;
        if leaving {
            self.ghosts[at] = if returned { 0 } else { fingerprint };
        }
        returned
    }

    fn trim_main(&mut self, entries: &mut impl Entries) {
        for _ in 0..STEPS_MAX {
            if self.main_bytes <= self.main_bytes_max {
                return;
            }
            let place = self.main.pop_front().expect("main has bytes, so it has entries");
            let entry = entries.entry(place);
            match entry.heat.lowered() {
                None if entry.is_evictable() => {
                    self.main_bytes -= entries.bytes(place);
                    entries.remove(place);
                }
                lowered => {
                    entry.heat = lowered.unwrap_or(entry.heat);
                    self.main.push_back(place);
                }
            }
        }
    }
}

//! All that a look-up needs to know of sixteen entries, in one line of the processor's cache.
//!
//! **Nobody waits.** A reader writes nothing but heat, and tries again if the version moved under
//! it. A fill gives up if the set is locked. A write that finds it locked only counts itself, and
//! the lock's holder, seeing that, empties the set.
//!
//! **Eviction** is S3-FIFO in small. The *ways* form a ring, and one of them is *staging*:
//!
//! ```text
//! new entry --> staging --never really used--> gone, without a trace
//!                  |   \--------used once-----> gone, remembered as a ghost
//!                  v  used again, or a ghost already, or the next way is empty
//!                stays, and staging moves on to the next way that went unused for a round
//! ```
//!
//! So speculative fills only ever replace one another, or hasten a verdict. A value that is cheap to get
//! again may [pass by](Set::passes_by) a full set, straight to the ghosts.

use std::iter::successors;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{self, AtomicU8, AtomicU32, fence};

use super::name::Name;
use crate::sync::AtomicU64;

pub(super) const WAYS: usize = 16;
/// One key in 255 is mistaken for a ghost.
const GHOSTS: usize = 32;

/// The version is odd while the set is locked. Its high half counts writes to the set's keys.
const WRITE: u64 = 1 << 32;

/// Each real use is a step up, and each pass of staging a step down, though never to this.
pub(super) const UNUSED: u32 = 0;
const USED: u32 = 1;
const HOTTEST: u32 = 3;

#[derive(Default)]
#[repr(align(64))]
pub(super) struct Set {
    version: AtomicU64,
    /// A byte of each way's name, or zero if it is empty.
    tags: [atomic::AtomicU64; 2],
    /// Two bits for each way.
    heats: AtomicU32,
    staging: AtomicU8,
    /// Keys that were used and then dropped. A newer one overwrites an older.
    ghosts: [AtomicU8; GHOSTS],
}

#[cfg(not(test))]
const _: () = assert!(size_of::<Set>() == 64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Version(u64);

impl Version {
    #[inline]
    pub fn is_locked(self) -> bool {
        self.0 % 2 == 1
    }

    #[inline]
    fn writes(self) -> u64 {
        self.0 / WRITE
    }
}

/// The right to change a set's entries, until [`Self::unlock`].
#[must_use]
pub(super) struct Locked<'a> {
    set: &'a Set,
    version: u64,
}

impl Set {
    #[inline]
    pub fn version(&self) -> Version {
        Version(self.version.load(Acquire))
    }

    /// Whether all that was read since `version` belongs together.
    #[inline]
    pub fn is_still(&self, version: Version) -> bool {
        fence(Acquire);
        self.version.load(Relaxed) == version.0
    }

    /// The ways that may have `name`, and now and then another.
    #[inline]
    pub fn ways(&self, name: Name) -> impl Iterator<Item = usize> + use<> {
        const LOW: u128 = u128::from_ne_bytes([0x7f; WAYS]);
        let differing = self.tags() ^ u128::from_ne_bytes([name.tag(); WAYS]);
        let mut equal = !(((differing & LOW) + LOW) | differing | LOW);
        std::iter::from_fn(move || {
            let way = (equal != 0).then(|| equal.trailing_zeros() as usize / 8);
            equal &= equal.wrapping_sub(1);
            way
        })
    }

    #[inline]
    fn tags(&self) -> u128 {
        u128::from(self.tags[0].load(Relaxed)) | u128::from(self.tags[1].load(Relaxed)) << 64
    }

    #[inline]
    pub fn is_empty(&self, way: usize) -> bool {
        (self.tags() >> (8 * way)) as u8 == 0
    }

    #[inline]
    fn staging(&self) -> usize {
        self.staging.load(Relaxed).into()
    }

    /// The ways whose entries [`Locked::admit`] would probably read, and have written.
    #[inline]
    pub fn admitting(&self, ways: usize) -> [Option<usize>; 2] {
        let (staging, heats) = (self.staging(), self.heats.load(Relaxed));
        if heat(heats, staging) == UNUSED {
            return [Some(staging), None];
        }
        let next = next_way(staging, ways);
        let mut ring = successors(Some(next), |way| Some(next_way(*way, ways))).take(ways);
        let may_go = heat(heats, staging) == USED && !self.is_empty(next);
        [may_go.then_some(staging), ring.find(|way| heat(heats, *way) <= USED)]
    }

    #[inline]
    pub fn is_hottest(&self, way: usize) -> bool {
        heat(self.heats.load(Relaxed), way) == HOTTEST
    }

    /// Counts a real use, and returns the heat before it. The hottest entries cost no write, so
    /// their lines stay in every core's cache. A race may lose a use.
    #[inline]
    pub fn warm(&self, way: usize) -> u32 {
        let heats = self.heats.load(Relaxed);
        if heat(heats, way) < HOTTEST {
            let _ = self.heats.compare_exchange(heats, heats + (1 << (2 * way)), Relaxed, Relaxed);
        }
        heat(heats, way)
    }

    /// Counts a use of a key that would only go through staging, and says whether it did. The ring has only
    /// the first `ways`. A race may lose a ghost.
    #[inline]
    pub fn passes_by(&self, name: Name, ways: usize) -> bool {
        let ((at, print), staging) = (name.ghost(), self.staging());
        let ghost = &self.ghosts[at % GHOSTS];
        let is_full = !self.is_empty(staging) && !self.is_empty(next_way(staging, ways));
        let passes = is_full && ghost.load(Relaxed) != print;
        if passes {
            ghost.store(print, Relaxed);
        }
        passes
    }

    /// For a fill. `None` if it is locked, or if one of its keys has been written since `leased`.
    #[inline]
    pub fn lock_unwritten(&self, leased: Version) -> Option<Locked<'_>> {
        let free = |it: Version| !it.is_locked() && it.writes() == leased.writes();
        let lock = |version| free(Version(version)).then_some(version + 1);
        self.version.try_update(Acquire, Relaxed, lock).ok().map(|version| self.locked(version + 1))
    }

    /// Voids every lease on the set. `None` if another has the lock, and will empty the set.
    #[inline]
    pub fn lock_to_write(&self) -> Option<Locked<'_>> {
        let lock = |version: u64| version.wrapping_add(WRITE) | 1;
        let before = self.version.try_update(AcqRel, Relaxed, |version| Some(lock(version)));
        before.ok().filter(|it| !Version(*it).is_locked()).map(|it| self.locked(lock(it)))
    }

    #[inline]
    fn locked(&self, version: u64) -> Locked<'_> {
        // Whoever sees a change that follows must also see the odd version.
        fence(Release);
        Locked { set: self, version }
    }
}

#[inline]
fn next_way(way: usize, ways: usize) -> usize {
    if way + 1 < ways { way + 1 } else { 0 }
}

#[inline]
fn heat(heats: u32, way: usize) -> u32 {
    heats >> (2 * way) & HOTTEST
}

#[inline]
fn with_heat(heats: u32, way: usize, heat: u32) -> u32 {
    heats & !(HOTTEST << (2 * way)) | heat << (2 * way)
}

impl Locked<'_> {
    /// Gives `name` the staging way, and says whether that was empty. `staged` names its last holder.
    /// The ring has only the first `ways`.
    #[inline]
    pub fn admit(
        &self,
        name: Name,
        used: bool,
        ways: usize,
        staged: impl FnOnce(usize) -> Name,
    ) -> (usize, bool) {
        let (set, next) = (self.set, |way| next_way(way, ways));
        let (mut way, mut heats) = (set.staging(), set.heats.load(Relaxed));
        let stays = match heat(heats, way) {
            UNUSED => false,
            USED => set.is_empty(next(way)) || self.has_returned(staged(way)),
            _ => true,
        };
        if stays && !set.is_empty(way) {
            heats = with_heat(heats, way, USED);
            way = next(way);
            while heat(heats, way) > USED {
                heats -= 1 << (2 * way);
                way = next(way);
            }
            set.staging.store(way as u8, Relaxed);
        }
        set.heats.store(with_heat(heats, way, used.into()), Relaxed);
        let (was_empty, tags, shift) = (set.is_empty(way), &set.tags[way / 8], 8 * (way % 8));
        tags.store(tags.load(Relaxed) & !(0xff << shift) | u64::from(name.tag()) << shift, Relaxed);
        (way, was_empty)
    }

    /// Empties all but the first `ways`, and returns how many entries that dropped.
    pub fn keep_only(&self, ways: usize) -> usize {
        let set = self.set;
        let dropped = (ways..WAYS).filter(|way| !set.is_empty(*way)).count();
        let tags = set.tags() & u128::MAX >> (8 * (WAYS - ways));
        set.tags[0].store(tags as u64, Relaxed);
        set.tags[1].store((tags >> 64) as u64, Relaxed);
        if set.staging() >= ways {
            set.staging.store(0, Relaxed);
        }
        dropped
    }

    /// Whether the key was a ghost. If not, it becomes one.
    #[inline]
    fn has_returned(&self, name: Name) -> bool {
        let (at, print) = name.ghost();
        let ghost = &self.set.ghosts[at % GHOSTS];
        let returned = ghost.load(Relaxed) == print;
        ghost.store(if returned { 0 } else { print }, Relaxed);
        returned
    }

    /// Returns how many entries it had to drop.
    #[inline]
    pub fn unlock(self) -> usize {
        let Self { set, version } = self;
        if set.version.compare_exchange(version, version.wrapping_add(1), Release, Relaxed).is_ok()
        {
            return 0;
        }
        // A write came meanwhile, and left its key's entry as it was.
        let dropped = (0..WAYS).filter(|way| !set.is_empty(*way)).count();
        set.tags.iter().for_each(|tags| tags.store(0, Relaxed));
        set.heats.store(0, Relaxed);
        set.version.fetch_add(1, Release);
        dropped
    }
}

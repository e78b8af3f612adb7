//! The terms of the keys that were written most lately. With them a leader checks such a key's bare
//! value, and repairs a bucket that a follower read from its old runs alone.
//!
//! **Contract.** Keys fall into *classes*, by their bucket and mark. A class has at most one *print*. That
//! is the term of the committed value of the class's last written key, or [`DELETED`]. Any print may be
//! lost, and none is ever stale, so every write must come here. docs/witnessed-hints.md has the argument.
//!
//! A *set* has the prints of some neighbouring buckets, newest first. Readers take no lock.

use std::array;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use forewarn_types::{Bucket, on_huge_pages, prefetch};
use smallvec::SmallVec;

use crate::sync::{LOOKS_MAX, Mutex, interleave};

/// An absent key adds nothing to its sum.
pub(crate) const DELETED: u64 = 0;

const WAYS: usize = 31;
/// Sets fill unevenly. When most have so many prints since some block, 1 in 200 of those has been lost.
const HORIZON_WAY: usize = 23;
/// With more, too many keys of a bucket would share a class.
const SET_BUCKETS_MAX: usize = 256;
/// The sets whose prints have dates. They stand for all.
const DATED_SETS: usize = 63;
/// Sets whose misses of the processor's cache overlap.
const GROUP: usize = 32;

/// The tags in a word, and a one in each.
const WORD_WAYS: usize = 4;
const EACH_WAY: u64 = 0x0001_0001_0001_0001;

/// Each way's, or zero if it is empty. The last is unused.
type Tags = [u16; WAYS + 1];

#[derive(Default)]
#[repr(C, align(64))]
struct Set {
    tags: [AtomicU64; 8],
    /// Odd during a change.
    version: AtomicU64,
    terms: [AtomicU64; WAYS],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Class {
    set: u32,
    tag: u16,
}

/// One bucket's prints.
pub(crate) type Printed = SmallVec<[(Class, u64); 8]>;

pub(crate) struct Prints {
    sets: Box<[Set]>,
    set_buckets: u32,
    /// How many tags each bucket has.
    bucket_tags: u32,
    /// Held by whoever changes a set.
    dates: Mutex<Dates>,
    /// For each way, about the block of its prints, or while it is empty [`Dates::since`].
    ages: [AtomicU64; WAYS],
}

struct Dates {
    /// Every write after this block has come here.
    since: u64,
    /// The block of each print of the first sets, or zero.
    blocks: Box<[[u64; WAYS]]>,
    /// Writes since the ages were worked out.
    writes: usize,
}

impl Set {
    #[inline(always)]
    fn tags(&self) -> Tags {
        let words = self.tags.each_ref().map(|word| word.load(Relaxed).to_le_bytes());
        let pairs = words.as_flattened().as_chunks().0;
        array::from_fn(|way| u16::from_le_bytes(pairs[way]))
    }

    /// What `look` makes of the set at one instant. `None` if it is being changed for long.
    #[inline(always)]
    fn read<T>(&self, look: impl Fn(Tags) -> T) -> Option<T> {
        (0..LOOKS_MAX).find_map(|_| {
            let (version, tags) = (self.version.load(Acquire), self.tags());
            interleave(true);
            let seen = look(tags);
            fence(Acquire);
            (version.is_multiple_of(2) && self.version.load(Relaxed) == version).then_some(seen)
        })
    }

    /// The first way with this tag. For whoever holds [`Prints::dates`].
    #[inline(always)]
    fn way_of(&self, tag: u16) -> Option<usize> {
        const LOW: u64 = 0x7fff * EACH_WAY;
        let found = self.tags.iter().rev().fold(0, |found, word| {
            let differing = word.load(Relaxed) ^ (u64::from(tag) * EACH_WAY);
            let equal = !(((differing & LOW) + LOW) | differing | LOW);
            // The product has the four ways' bits side by side.
            found << WORD_WAYS | (equal >> 15).wrapping_mul(0x1000_2000_4000_8000) >> 60
        });
        Some(found.trailing_zeros() as usize).filter(|way| *way < WAYS)
    }

    /// Puts a print in the first way. Those before way `gone` move up, and the one there is lost.
    #[inline(always)]
    fn put_first(&self, gone: usize, tag: u16, term: u64) {
        self.change(|| {
            let shift = |moved, word: &AtomicU64| {
                let old = word.load(Relaxed);
                word.store(moved, Relaxed);
                old
            };
            self.terms[..=gone].iter().fold(term, shift);
            interleave(true);
            let mut moved = u64::from(tag);
            for (first, word) in (0..=gone).step_by(WORD_WAYS).zip(&self.tags) {
                let (old, kept) =
                    (word.load(Relaxed), u64::MAX.unbounded_shl(16 * (gone + 1 - first) as u32));
                word.store(old & kept | (old << 16 | moved) & !kept, Relaxed);
                moved = old >> 48;
            }
        });
    }

    /// Puts a print in an empty way.
    fn put(&self, way: usize, tag: u16, term: u64) {
        self.change(|| {
            self.terms[way].store(term, Relaxed);
            interleave(true);
            self.tags[way / WORD_WAYS].fetch_or(u64::from(tag) << (way % WORD_WAYS * 16), Relaxed);
        });
    }

    #[inline(always)]
    fn change(&self, change: impl FnOnce()) {
        let version = self.version.load(Relaxed);
        self.version.store(version + 1, Relaxed);
        fence(Release);
        change();
        self.version.store(version + 2, Release);
    }
}

/// The ways whose tags are among the `count` from `first`.
#[inline(always)]
fn ways(tags: &Tags, first: u16, count: u16) -> impl Iterator<Item = usize> + use<> {
    let bit = |way: usize| u32::from(tags[way].wrapping_sub(first) < count) << way;
    let mut found = (0..=WAYS).fold(0, |all, way| all | bit(way)) & !(1 << WAYS);
    std::iter::from_fn(move || {
        let way = (found != 0).then(|| found.trailing_zeros() as usize);
        found &= found.wrapping_sub(1);
        way
    })
}

impl Prints {
    /// In about `bytes`, for 2^`bits` buckets of a state that is at `block`.
    pub fn new(bits: u8, bytes: usize, block: u64) -> Self {
        let buckets = 1usize << bits;
        let set_buckets = buckets.div_ceil((bytes / size_of::<Set>()).max(1)).min(SET_BUCKETS_MAX);
        let sets = on_huge_pages(buckets.div_ceil(set_buckets), Set::default);
        let blocks = vec![[0; WAYS]; sets.len().min(DATED_SETS)].into();
        Self {
            sets,
            set_buckets: set_buckets as u32,
            bucket_tags: u32::from(u16::MAX) / set_buckets as u32,
            dates: Mutex::new(Dates { since: block, blocks, writes: 0 }),
            ages: array::from_fn(|_| block.into()),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sets)
    }

    /// Gives the class of each mark. No two buckets share one.
    #[inline]
    pub fn classes(&self, bucket: Bucket) -> impl Fn(u16) -> Class + Copy + use<> {
        let (set, count) = (bucket.number / self.set_buckets, self.bucket_tags);
        let first = 1 + bucket.number % self.set_buckets * count;
        move |mark| Class { set, tag: (first + ((u32::from(mark) * count) >> 16)) as u16 }
    }

    #[inline]
    pub fn prefetch(&self, class: Class) {
        prefetch(&self.sets[class.set as usize]);
    }

    /// The print, and about the block that wrote it.
    #[inline]
    pub fn get(&self, class: Class) -> Option<(u64, u64)> {
        let set = &self.sets[class.set as usize];
        let print = |way: usize| (set.terms[way].load(Relaxed), self.ages[way].load(Relaxed));
        set.read(|tags| ways(&tags, class.tag, 1).next().map(print))?
    }

    /// As they were at one instant.
    #[inline]
    pub fn of(&self, bucket: Bucket) -> Printed {
        let first = self.classes(bucket)(0);
        let set = &self.sets[first.set as usize];
        let all = set.read(|tags| {
            let print =
                |way: usize| (Class { tag: tags[way], ..first }, set.terms[way].load(Relaxed));
            ways(&tags, first.tag, self.bucket_tags as u16).map(print).collect()
        });
        all.unwrap_or_default()
    }

    /// Nearly every key that was written after this block has a print. No result depends on it.
    pub fn horizon(&self) -> u64 {
        self.ages[HORIZON_WAY].load(Relaxed)
    }

    /// Takes the writes of `block`.
    pub fn write(&self, block: u64, prints: &[(Class, u64)]) {
        self.change(block, prints, |set, tag, term| {
            let gone = set.way_of(tag).unwrap_or(WAYS - 1);
            set.put_first(gone, tag, term);
            Some((0, gone))
        });
    }

    /// Takes values from a snapshot that is newer than `self`, which must give all of its newer runs first.
    ///
    /// A set with an empty way has never lost a print. So if a key has a later value, its class is there.
    pub fn refill(&self, block: u64, prints: &[(Class, u64)]) {
        self.change(block, prints, |set, tag, term| {
            let empty = set.way_of(0).filter(|_| set.way_of(tag).is_none())?;
            set.put(empty, tag, term);
            Some((empty, empty))
        });
    }

    /// Notes that all writes after `block` have been offered.
    pub fn reach(&self, block: u64) {
        let mut dates = self.dates.lock().expect("no holder panics");
        dates.since = dates.since.min(block);
        self.date(&mut dates);
    }

    /// `put` says which way it has given a print, and which has lost one.
    #[inline(always)]
    fn change(
        &self,
        block: u64,
        prints: &[(Class, u64)],
        put: impl Fn(&Set, u16, u64) -> Option<(usize, usize)>,
    ) {
        let mut dates = self.dates.lock().expect("no holder panics");
        for prints in prints.chunks(GROUP) {
            prints.iter().for_each(|(class, _)| self.prefetch(*class));
            for &(class, term) in prints {
                let Some((to, gone)) = put(&self.sets[class.set as usize], class.tag, term) else {
                    continue;
                };
                if let Some(blocks) = dates.blocks.get_mut(class.set as usize) {
                    blocks.copy_within(to..gone, to + 1);
                    blocks[to] = block;
                }
            }
        }
        dates.writes += prints.len();
        if dates.writes > self.sets.len() / 8 {
            self.date(&mut dates);
        }
    }

    fn date(&self, dates: &mut Dates) {
        dates.writes = 0;
        for (way, age) in self.ages.iter().enumerate() {
            let mut blocks = Vec::from_iter(dates.blocks.iter().map(|blocks| blocks[way]));
            let median = *blocks.select_nth_unstable(dates.blocks.len() / 2).1;
            age.store(median.max(dates.since), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests;

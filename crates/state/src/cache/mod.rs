//! Committed values by the names of their keys, in sets of sixteen.
//!
//! A look-up that misses reads one line of memory, and one that hits reads two. Neither takes a lock.

mod entry;
mod large;
mod name;
mod set;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use forewarn_types::{Value, on_huge_pages, prefetch, release_words, zeroed_words};
use parking_lot::RwLock;

use self::entry::Entry;
use self::large::Large;
pub(crate) use self::large::bytes as large_bytes;
pub(crate) use self::name::{Name, Namer};
use self::set::{Locked, Set, UNUSED, Version, WAYS};
use crate::sync::{LOOKS_MAX, interleave};
use crate::{Usage, Use};

const SET_BYTES: usize = 64;
const ENTRY_BYTES: usize = size_of::<Entry>() + SET_BYTES / WAYS;

/// Names whose misses of the processor's cache overlap.
pub(crate) const GROUP: usize = 64;

/// The right to fill one key, unless a key of its set is written first.
#[derive(Clone, Copy)]
pub(crate) struct Lease {
    pub name: Name,
    version: Version,
}

/// Large values that one batch has already fetched, so that it takes their lock once.
#[derive(Default)]
pub(crate) struct Fetched([Option<(Name, Use, Value)>; 16]);

pub(crate) struct Cache {
    pub namer: Namer,
    sets: Box<[Set]>,
    /// Every set's first way, then every set's second, so that memory is taken as entries come.
    words: Box<[AtomicU64]>,
    /// The first word that starts a line.
    first_word: usize,
    /// Those in use.
    ways: AtomicUsize,
    entries: AtomicUsize,
    large: RwLock<Large>,
    #[cfg(any(test, feature = "planted-bugs"))]
    pub skips_lease_check: bool,
}

impl Cache {
    pub fn new(bytes: usize, secret: [u8; 16]) -> Self {
        // A sixteenth, or more of a small cache.
        let large_bytes = (bytes / 16).max((bytes / 4).min(2 << 20));
        let sets = ((bytes - large_bytes) / (WAYS * ENTRY_BYTES)).max(1);
        let words = zeroed_words((sets * WAYS + 1) * Entry::WORDS);
        Self {
            namer: Namer(secret),
            sets: on_huge_pages(sets, Set::default),
            first_word: words.as_ptr().align_offset(size_of::<Entry>()),
            words,
            ways: WAYS.into(),
            entries: 0.into(),
            large: Large::new(large_bytes).into(),
            #[cfg(feature = "planted-bugs")]
            skips_lease_check: forewarn_types::planted("no-lease-check"),
            #[cfg(all(test, not(feature = "planted-bugs")))]
            skips_lease_check: false,
        }
    }

    pub fn bytes(&self) -> usize {
        self.entries.load(Relaxed) * ENTRY_BYTES + self.large.read().bytes()
    }

    /// Of its entries, when it was made.
    pub fn capacity_bytes(&self) -> usize {
        self.sets.len() * WAYS * ENTRY_BYTES
    }

    /// Gives up whole ways, or takes them back, until it takes `bytes` less than when it was made, or has only
    /// two left. One thread at a time.
    pub fn shrink_by(&self, bytes: usize) {
        let way_words = self.sets.len() * Entry::WORDS;
        let ways = WAYS.saturating_sub(bytes.div_ceil(way_words * size_of::<u64>())).max(2);
        if self.ways.swap(ways, Relaxed) <= ways {
            return;
        }
        for set in &self.sets {
            let locked = loop {
                match set.lock_unwritten(set.version()) {
                    Some(locked) => break locked,
                    None => std::thread::yield_now(),
                }
            };
            self.entries.fetch_sub(locked.keep_only(ways), Relaxed);
            self.unlock(locked);
        }
        release_words(&self.words[self.first_word + ways * way_words..]);
    }

    /// Starts loading the names' sets and then their entries. If one has none and is `filling`,
    /// they are those that a fill would touch.
    #[inline]
    pub fn prefetch(&self, names: &[Name], filling: bool) {
        names.iter().for_each(|name| prefetch(self.set(*name)));
        for &name in names {
            let set = self.set(name);
            let fetch = |way| prefetch(&self.way(name, way)[0]);
            if let Some(way) = set.ways(name).next() {
                fetch(way);
            } else if filling {
                set.admitting(self.ways.load(Relaxed)).into_iter().flatten().for_each(fetch);
            }
        }
    }

    /// The value, or else a lease that is older than anything that the caller goes on to read.
    #[inline(always)]
    pub fn get(
        &self,
        name: Name,
        usage: Use,
        tally: &mut Usage,
        fetched: Option<&mut Fetched>,
    ) -> Result<Value, Lease> {
        let set = self.set(name);
        let mut looks = 0;
        let (way, entry, version) = loop {
            let version = set.version();
            if !version.is_locked() {
                // A miss needs no second look. If it is false, it only costs a read.
                let (way, entry) = self.find(set, name).ok_or(Lease { name, version })?;
                if set.is_still(version) {
                    break (way, entry, version);
                }
            }
            looks += 1;
            if looks == LOOKS_MAX {
                return Err(Lease { name, version });
            }
            std::hint::spin_loop();
        };
        let value = match entry.is_large() {
            // The fill counts this use.
            false if usage == Use::Witnessed && !set.is_hottest(way) => {
                return Err(Lease { name, version });
            }
            false => entry.value(),
            true => self.get_large(name, usage, fetched).ok_or(Lease { name, version })?,
        };
        match usage.is_real().then(|| set.warm(way)) {
            Some(UNUSED) => tally.misses += 1,
            Some(_) => tally.hits += 1,
            None => {}
        }
        Ok(value)
    }

    /// For a read of a key that it may have.
    pub fn lease(&self, name: Name) -> Lease {
        Lease { name, version: self.set(name).version() }
    }

    #[inline(never)]
    fn get_large(&self, name: Name, usage: Use, fetched: Option<&mut Fetched>) -> Option<Value> {
        let get = || self.large.read().get(name, usage);
        let Some(Fetched(all)) = fetched else { return get() };
        let kept = &mut all[name.set(all.len())];
        if kept.as_ref().is_none_or(|it| (it.0, it.1) != (name, usage)) {
            *kept = Some((name, usage, get()?));
        }
        kept.as_ref().map(|(.., value)| value.clone())
    }

    /// Whether a really used key's fill may be left out, because it would soon be dropped. Its next is kept.
    #[inline]
    pub fn passes_by(&self, name: Name) -> bool {
        self.set(name).passes_by(name, self.ways.load(Relaxed))
    }

    /// Offers what was read under `lease`. False if that is void.
    #[inline]
    pub fn fill(&self, Lease { name, version }: Lease, value: &Value, usage: Use) -> bool {
        let set = self.set(name);
        #[cfg(any(test, feature = "planted-bugs"))]
        let version = if self.skips_lease_check { set.version() } else { version };
        let Some(locked) = set.lock_unwritten(version) else { return false };
        self.put(name, self.make_way(&locked, name, usage), value, usage);
        self.unlock(locked);
        true
    }

    /// The key's way, which it is given if it has none.
    #[inline]
    fn make_way(&self, locked: &Locked, name: Name, usage: Use) -> usize {
        let set = self.set(name);
        if let Some((way, _)) = self.find(set, name) {
            _ = usage.is_real().then(|| set.warm(way));
            return way;
        }
        // Read under the lock, so that a set that has been shrunk is not widened again.
        let ways = self.ways.load(Relaxed);
        let (way, was_empty) =
            locked.admit(name, usage.is_real(), ways, |way| self.load(name, way).name());
        if was_empty {
            self.entries.fetch_add(1, Relaxed);
        }
        way
    }

    /// Updates the key's entry, and voids its leases. Only a real use gives it one. One thread at a time.
    #[inline]
    pub fn write(&self, name: Name, value: &Value, usage: Use) {
        let set = self.set(name);
        let Some(locked) = set.lock_to_write() else { return };
        let way = match usage.is_real() {
            true => Some(self.make_way(&locked, name, usage)),
            false => self.find(set, name).map(|(way, _)| way),
        };
        way.inspect(|way| self.put(name, *way, value, usage));
        self.unlock(locked);
    }

    #[inline]
    fn unlock(&self, locked: Locked) {
        if let dropped @ 1.. = locked.unlock() {
            self.entries.fetch_sub(dropped, Relaxed);
        }
    }

    #[inline]
    fn put(&self, name: Name, way: usize, value: &Value, usage: Use) {
        let entry = Entry::new(name, value);
        if entry.is_large() {
            self.large.write().put(name, value, usage);
        }
        for (at, (word, new)) in self.way(name, way).iter().zip(entry.0).enumerate() {
            interleave(at == Entry::WORDS - 1);
            word.store(new, Relaxed);
        }
    }

    #[inline(always)]
    fn find(&self, set: &Set, name: Name) -> Option<(usize, Entry)> {
        set.ways(name).map(|way| (way, self.load(name, way))).find(|(_, it)| it.name() == name)
    }

    #[inline(always)]
    fn load(&self, name: Name, way: usize) -> Entry {
        let words = self.way(name, way);
        Entry(std::array::from_fn(|at| {
            interleave(at == Entry::WORDS - 1);
            words[at].load(Relaxed)
        }))
    }

    #[inline(always)]
    fn set(&self, name: Name) -> &Set {
        &self.sets[name.set(self.sets.len())]
    }

    #[inline(always)]
    fn way(&self, name: Name, way: usize) -> &[AtomicU64; Entry::WORDS] {
        let entry = way * self.sets.len() + name.set(self.sets.len());
        self.words[self.first_word + entry * Entry::WORDS..]
            .first_chunk()
            .expect("it has every way")
    }
}

#[test]
fn a_key_passes_by_only_a_full_set_and_only_once_and_then_stays() {
    let test = || {
        let cache = Cache::new(0, [0; 16]);
        let name = |number: u64| Name::new([number, number << 32 | number << 16]);
        let get = |number| cache.get(name(number), Use::Speculative, &mut Usage::default(), None);
        let fill =
            |number| assert!(cache.fill(get(number).unwrap_err(), &Value::Absent, Use::Real));
        for number in 1..=WAYS as u64 {
            assert!(!cache.passes_by(name(number)));
            fill(number);
        }
        assert!(cache.passes_by(name(20)) && !cache.passes_by(name(20)));
        (20..30).for_each(fill);
        assert!(get(20).is_ok() && get(21).is_err());
    };
    shuttle::check_random(test, 1);
}

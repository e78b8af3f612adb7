//! The cache of committed state, over the store, and the witnesses that spare a leader its reads.
//!
//! **Contract.** Whatever a call returns or answers was the key's committed value at some moment
//! since that call began, counting a block from anywhere within its [`State::apply`].
//! Uncommitted state never enters, so a change of leader has nothing here to undo. The cache is
//! write-through: no entry is dirty, and nothing is lost with it.
//!
//! **Leases.** A miss notes how many writes its key's set has had, *before* the store or a sum is
//! looked at, and it may fill only while that count stands. `apply` writes the store and the sums
//! first, and counts second. So a read either began after the store's write, and sees it, or has
//! its lease voided by the count, or has filled by then and is overwritten.
//!
//! **Budget.** Every entry starts in staging, and only [`Use::Real`] can earn it a longer stay.

#![forbid(unsafe_code)]

mod backing;
mod cache;
mod capacity;
mod code_window;
mod confirm;
mod errands;
mod reader;
mod report;
mod shelf;
mod simulated;
#[cfg(test)]
mod stale_fill_tests;
mod sums;
mod sync;
mod witnesses;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use forewarn_disk::{Disk, Priority};
pub use forewarn_store::{Error, Result};
use forewarn_store::{Options, Store};
use forewarn_types::alarm::Alarm;
use forewarn_types::{Helper, Key, Moment, Niceness, Position, Value, Write, prefetch};
use metrics::{Gauge, gauge};
use parking_lot::{Mutex, RwLock};

pub use crate::backing::Backing;
use crate::cache::{Cache, GROUP, Lease, Name};
use crate::capacity::Capacity;
pub use crate::capacity::cache_bytes_for;
use crate::confirm::Checksums;
pub use crate::confirm::{Buckets, Confirmation, Confirmer, Known};
pub use crate::errands::{Errand, ErrandRunner};
pub use crate::reader::{Loaded, Reader, Source, Want};
use crate::report::Totals;
pub use crate::report::Usage;
use crate::shelf::Shelf;
pub use crate::simulated::Simulated;
use crate::sums::Sums;
use crate::sums::growth::Growth;
pub use crate::sums::pace::Urgency;
pub use crate::sums::scan::{ScannedSums, save_first_sums};
pub use crate::sums::turns::{Claim, Turns};
pub use crate::sums::upkeep::{History, Roots, Witnessing};

/// The store gets one part in this many of the cache's memory.
const STORE_SHARE: usize = 4;
/// So much more is left to the index of blocks, which the ledger has.
pub const INDEX_SHARE: usize = 12;
/// Of the rest, so much goes to the checksums that confirm reads: one for about every four entries.
const CHECKSUMS_SHARE: usize = 32;

/// About two milliseconds of work. Blocks are so large from about 60,000 payments a second.
const SHARED_OUT_WRITES_MIN: usize = 3_000;

/// Why a value is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// For a transaction that is being executed. Counts towards staying in the cache.
    Real,
    /// A real use on a follower that makes witnesses. Its cache sees other transactions than the
    /// leader's does, so only a key in frequent use is likely to be in both. Any other is read again.
    Witnessed,
    /// For a guess or a query. Leaves no trace.
    Speculative,
    /// For a client's call, and leaves no trace either. A key with no checksum is read again, for a witness
    /// that can [confirm](State::confirm_read) it. That is kept for the payment which may follow.
    Confirmed,
}

impl Use {
    /// The same use, if this one reads a cached key again.
    fn without_witness(self) -> Option<Self> {
        match self {
            Self::Witnessed => Some(Self::Real),
            Self::Confirmed => Some(Self::Speculative),
            Self::Real | Self::Speculative => None,
        }
    }

    fn is_real(self) -> bool {
        matches!(self, Self::Real | Self::Witnessed)
    }
}

pub struct State<B = Store>(Arc<Inner<B>>);

struct Inner<B> {
    store: B,
    cache: Cache,
    shelf: Shelf,
    kept: witnesses::Kept,
    codes: code_window::CodeWindow,
    checksums: Checksums,
    /// Held while a block is applied.
    applying: Mutex<()>,
    /// See [`State::keep_next_writes`].
    keeps_writes: AtomicBool,
    /// Hashes a large block's writes for the sums.
    helper: OnceLock<Option<Helper>>,
    /// Larger ones take their place when the state outgrows them. Held while a block is added.
    sums: Option<RwLock<Arc<Sums>>>,
    has_sums: std::sync::atomic::AtomicBool,
    growth: Growth,
    totals: Totals,
    capacity: Mutex<Capacity>,
    bytes_gauge: Gauge,
}

impl<B> Clone for State<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// The store's share of a cache.
pub fn store_options(cache_bytes: usize) -> Options {
    Options { memory_bytes: cache_bytes / STORE_SHARE, ..Options::default() }
}

impl State {
    /// [`Self::open_store`], then [`Self::start`].
    pub fn open(
        dir: &Path,
        disk: Disk,
        cache_bytes: usize,
        witnessing: Option<Witnessing>,
    ) -> Result<Self> {
        let store = Self::open_store(dir, disk.clone(), cache_bytes)?;
        Self::start(store, disk, cache_bytes, witnessing)
    }

    /// Opens the store in `dir`, with its share of `cache_bytes`. Install the metrics recorder first.
    pub fn open_store(dir: &Path, disk: Disk, cache_bytes: usize) -> Result<Store> {
        Store::open(dir, disk, store_options(cache_bytes))
    }

    /// Shares the rest between the cache's entries and the sums that check witnesses. The store must
    /// be known to be of the log's chain, since the sums are saved under the log's hashes.
    pub fn start(
        store: Store,
        disk: Disk,
        cache_bytes: usize,
        witnessing: Option<Witnessing>,
    ) -> Result<Self> {
        let witnessed_max = witnessing.as_ref().map_or(u64::MAX, Witnessing::state_bytes_max);
        let room_bytes = cache_bytes - cache_bytes / STORE_SHARE - cache_bytes / INDEX_SHARE;
        let prepared =
            witnessing.map(|it| sums::upkeep::prepare(&store, disk, it, room_bytes)).transpose()?;
        let sums = prepared.as_ref().map(|it| it.sums.clone());
        let entry_bytes = room_bytes.saturating_sub(sums.as_ref().map_or(0, |sums| sums.bytes()));
        let cache = Cache::new(entry_bytes - entry_bytes / CHECKSUMS_SHARE, rand::random());
        gauge!("forewarn_cache_capacity_bytes").set(cache_bytes as f64);
        let state = Self::assemble(store, cache, sums);
        *state.0.capacity.lock() =
            Capacity::new(witnessed_max.min(capacity::state_bytes_max(cache_bytes)));
        prepared.map_or(Ok(()), |it| it.start(Arc::downgrade(&state.0)))?;
        Ok(state)
    }
}

impl<B: Backing> State<B> {
    /// A cache of `entry_bytes` over an open store, without witnesses.
    pub fn over(store: B, entry_bytes: usize) -> Self {
        Self::assemble(store, Cache::new(entry_bytes, rand::random()), None)
    }

    fn assemble(store: B, cache: Cache, sums: Option<Arc<Sums>>) -> Self {
        let (totals, bytes_gauge) = (Totals::new(), gauge!("forewarn_cache_bytes"));
        let (shelf, sums) = (Shelf::default(), sums.map(RwLock::new));
        let capacity = Capacity::new(u64::MAX).into();
        let checksums = Checksums::new(cache.capacity_bytes() / CHECKSUMS_SHARE);
        let applying = Mutex::default();
        let state = Self(Arc::new(Inner {
            store,
            cache,
            shelf,
            kept: Default::default(),
            codes: Default::default(),
            checksums,
            applying,
            keeps_writes: false.into(),
            helper: OnceLock::new(),
            sums,
            has_sums: false.into(),
            growth: Growth::default(),
            totals,
            capacity,
            bytes_gauge,
        }));
        state.report_bytes();
        state
    }

    /// For everything but writing, which must go through [`Self::apply`].
    pub fn store(&self) -> &B {
        &self.0.store
    }

    /// The value, if it is in the cache, or is code that a [`Reader`] gave lately. Never starts or waits for a read.
    pub fn resident(&self, key: &Key, usage: Use) -> Option<Value> {
        self.look(key, usage).ok().or_else(|| self.0.shelf.get(key))
    }

    /// The first of a block's writes whose old value is not what the cache holds, and what it holds.
    /// For the thread that applies, before it applies them. Never starts or waits for a read.
    pub fn contradiction<'a>(&self, writes: &'a [Write]) -> Option<(&'a Write, Value)> {
        let (cache, mut names) = (&self.0.cache, Vec::new());
        writes.chunks(GROUP).find_map(|writes| {
            prefetch(writes);
            cache.namer.names(writes.iter().map(|write| &write.key), &mut names);
            cache.prefetch(&names, false);
            writes.iter().zip(&names).find_map(|(write, name)| {
                let held = cache.get(*name, Use::Speculative, &mut Usage::default(), None);
                let held = held.ok()?;
                (held != write.old).then_some((write, held))
            })
        })
    }

    /// The value, from the disk if need be. It is a real use unless `priority` is that of a query
    /// or of background work.
    pub fn load_blocking(&self, key: Key, priority: Priority) -> Result<Value> {
        let usage = if priority < Priority::Query { Use::Real } else { Use::Speculative };
        self.look(&key, usage).or_else(|lease| {
            let (value, was_read) = self.0.store.get_blocking(&key, priority)?;
            let (source, mut tally) =
                (if was_read { Source::Disk } else { Source::Memory }, Usage::default());
            self.fill(lease, &value, usage, source, &mut tally);
            self.0.totals.add(tally);
            Ok(value)
        })
    }

    fn look(&self, key: &Key, usage: Use) -> Result<Value, Lease> {
        let (cache, mut tally) = (&self.0.cache, Usage::default());
        let name = cache.namer.name(key);
        let found = match cache.get(name, usage, &mut tally, None) {
            Ok(_) if self.needs_witness(key, name, usage) => Err(cache.lease(name)),
            found => found,
        };
        self.0.totals.add(tally);
        found
    }

    #[inline(always)]
    fn needs_witness(&self, key: &Key, name: Name, usage: Use) -> bool {
        usage == Use::Confirmed && !matches!(key, Key::Code(_)) && !self.0.checksums.has(name)
    }

    /// What the cache holds, for a client's read that has just found `stored`. If the two differ, the value then
    /// fails to be confirmed, and the fault is looked into. A fill would hide it.
    #[inline(always)]
    fn unless_contradicted(&self, key: &Key, usage: Use, stored: Value) -> Value {
        if usage == Use::Confirmed {
            self.look(key, Use::Speculative).unwrap_or(stored)
        } else {
            stored
        }
    }

    /// False if the value may be out of date.
    #[inline]
    fn fill(
        &self,
        lease: Lease,
        value: &Value,
        usage: Use,
        source: Source,
        tally: &mut Usage,
    ) -> bool {
        tally.count_miss(usage, source);
        self.0.cache.fill(lease, value, usage)
    }

    /// Applies a committed block. One thread at a time. On an error nothing has changed.
    pub fn apply(&self, position: Position, writes: &[Write]) -> Result<()> {
        let Inner { store, sums, applying, .. } = &*self.0;
        let _applying = applying.lock();
        // Entries come last. Otherwise a lease, taken just after its set was visited, could get
        // the old value from the store or from a witness, and keep it.
        store.apply(position, writes)?;
        match sums.as_ref().map(RwLock::read) {
            Some(sums) => self.write_sums_and_entries(&sums, position.block, writes),
            None => self.write_entries(writes),
        }
        self.0.keeps_writes.fetch_and(writes.is_empty(), Relaxed);
        self.report_bytes();
        Ok(())
    }

    /// Has the next block that writes anything count as a real use of those keys, as it was on its leader.
    /// That keeps a follower's cache like the leader's, for the day it leads.
    pub fn keep_next_writes(&self) {
        self.0.keeps_writes.store(true, Relaxed);
    }

    fn write_sums_and_entries(&self, sums: &Sums, block: u64, writes: &[Write]) {
        // If it cannot be started, the applier does without.
        let start = || Helper::start("apply-sums".into(), Niceness::Pipeline).ok();
        let is_large = writes.len() >= SHARED_OUT_WRITES_MIN;
        let helper = is_large.then(|| self.0.helper.get_or_init(start).as_ref()).flatten();
        sums.apply_in_pieces(block, writes, helper, |piece| self.write_entries(piece));
        self.0.growth.finer().inspect(|it| it.apply_in_pieces(block, writes, helper, drop));
    }

    fn write_entries(&self, writes: &[Write]) {
        let (Inner { cache, checksums, .. }, mut names) = (&*self.0, Vec::new());
        cache.namer.names(writes.iter().map(|write| &write.key), &mut names);
        let usage = if self.0.keeps_writes.load(Relaxed) { Use::Real } else { Use::Speculative };
        for (writes, names) in writes.chunks(GROUP).zip(names.chunks(GROUP)) {
            cache.prefetch(names, usage.is_real());
            checksums.prefetch(names);
            for (write, name) in writes.iter().zip(names) {
                checksums.write(*name, &write.new);
                #[cfg(feature = "planted-bugs")]
                if write.key == Key::Account([0x77; 20].into())
                    && forewarn_types::planted("lost-cache-write")
                    // Like a fault of memory, it ends with a restart in place.
                    && !std::env::args().any(|it| it.starts_with("--listener"))
                {
                    continue;
                }
                cache.write(*name, &write.new, usage);
            }
        }
        writes.iter().for_each(|write| self.0.shelf.remove(&write.key));
        self.0.capacity.lock().note(writes);
    }

    fn report_bytes(&self) {
        let sums_bytes = self.0.sums.as_ref().map_or(0, |sums| sums.read().bytes());
        self.0.bytes_gauge.set(
            (self.entry_bytes()
                + self.0.checksums.bytes()
                + sums_bytes
                + self.0.growth.finer().map_or(0, |it| it.bytes())
                + self.0.store.memory_bytes()) as f64,
        );
    }

    /// What the cache's entries take now.
    pub fn entry_bytes(&self) -> usize {
        self.0.cache.bytes()
    }

    /// Holds from weeks before the state outgrows the cache. Ask at least hourly.
    pub fn alarm(&self) -> Option<Alarm> {
        let state_bytes = self.0.store.entry_bytes();
        self.0.capacity.lock().alarm(Moment::now().steady_ms, state_bytes)
    }

    /// The block whose state root was not what the last scan for sums found.
    pub fn root_mismatch(&self) -> Option<u64> {
        self.0.growth.mismatch().or_else(|| self.complete_sums()?.mismatch())
    }

    pub fn usage(&self) -> Usage {
        self.0.totals.usage()
    }

    /// False until its first sums are complete, if it keeps any. It has some from then on.
    pub fn has_sums(&self) -> bool {
        self.0.sums.is_none() || self.0.has_sums.load(std::sync::atomic::Ordering::Acquire)
    }

    /// The buckets that this node can check witnesses of, by their bits. `None` until it can, and
    /// while they are too large.
    pub fn bucket_bits(&self) -> Option<u8> {
        let sums = self.0.sums.as_ref()?.read();
        (sums.checks_witnesses() && sums.fit(self.0.store.entry_bytes())).then(|| sums.bits())
    }

    /// The first block that the saved sums need. If that is before `floor`, they are soon saved again.
    pub fn needs_log_from(&self, floor: u64) -> u64 {
        self.0.sums.as_ref().map_or(u64::MAX, |sums| sums.read().needs_log_from(floor))
    }

    /// For a leader to tell its followers: witnesses may leave out what was written after this block.
    pub fn horizon(&self) -> u64 {
        self.0.sums.as_ref().map_or(u64::MAX, |sums| sums.read().prints.horizon())
    }

    /// Makes witnesses for a leader with this [`Self::horizon`].
    pub fn set_leaders_horizon(&self, block: u64) {
        self.0.store.set_horizon(block);
    }

    /// Sums that have been replaced stand still. So they serve only leases taken before this call.
    fn complete_sums(&self) -> Option<Arc<Sums>> {
        Some(self.0.sums.as_ref()?.read().clone()).filter(|sums| sums.is_complete())
    }
}

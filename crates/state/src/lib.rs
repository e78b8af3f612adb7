//! The cache of committed state, over the store.
//!
//! **Contract.** Whatever a call returns or a waiter is given was the key's committed value at
//! some moment since that call began, counting a block from anywhere within its [`State::apply`].
//! Uncommitted state never enters, so a change of leader has nothing here to undo. The cache is
//! write-through: no entry is dirty, and nothing is lost with it.
//!
//! **Leases.** A key has at most one entry. A miss turns it into a lease, atomically, *before* the
//! store is looked at, and later readers join that lease. `apply` writes the store first and the
//! entries second. So a read either began after the store's write, and sees it, or held its lease
//! by the time `apply` reaches the entry, which voids the lease. A void lease fills nothing, and
//! its waiters get the written value.
//!
//! **Budget.** Every entry starts in a small staging area, and only [`Use::Real`] can earn it a
//! place in the main one. Leased and pinned entries are never evicted. If they outgrow staging
//! they are memory beyond the budget, so callers bound them, by [`State::staging_keys`].

mod entry;
mod eviction;
mod index;
mod name;
mod reader;
mod report;
mod shard;
mod shards;
mod simulated;
#[cfg(test)]
mod stale_fill_tests;
mod stripe;
mod sums;
mod sync;
mod witnesses;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forewarn_disk::{Disk, Priority};
pub use forewarn_store::{Error, Result};
use forewarn_store::{Options, Posting, Store};
use forewarn_types::{Bucket, Key, Position, Value, Write};
use futures::channel::oneshot;
use smallvec::SmallVec;

pub use crate::reader::{Loaded, Reader, Source, Want};
pub use crate::report::Usage;
use crate::shard::{Claim, Lease};
use crate::shards::Shards;
pub use crate::shards::{PREFETCH_KEYS, Pin};
pub use crate::simulated::Simulated;
pub use crate::sums::pace::Urgency;
pub use crate::sums::scan::save_first_sums;
pub use crate::sums::upkeep::{History, Witnessing};
pub use crate::sums::{Sums, Testimony};
pub use crate::witnesses::Witnessed;

/// Why a value is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// For a transaction that is being executed. Counts towards staying in the cache.
    Real,
    /// For a guess or a query. Leaves no trace.
    Speculative,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fetch {
    /// The waiter will not be called.
    Resident(Value),
    /// A disk read was spent.
    Started,
    /// The key was already being loaded.
    Joined,
}

pub trait Waiter: Send + Sync {
    /// Runs on any thread, perhaps before [`State::fetch`] returns, with no lock held, and should
    /// take microseconds. Unless the key is pinned, it may already have been evicted again.
    fn loaded(&self, key: &Key, value: Result<Value>);
}

/// What lies under the cache: the [`Store`], or a simulated one.
pub trait Backing: Send + Sync + 'static {
    /// Answers at once, or else through `done`, with nothing older than the last `apply` that
    /// returned before the call.
    fn get(
        &self,
        key: &Key,
        priority: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value>;

    /// Likewise for all the entries of the bucket of `key`, if it can.
    fn bucket_of(
        &self,
        _: &Key,
        _bits: u8,
        _: Priority,
        _done: impl FnOnce(Bucket, Result<Vec<(Key, Value)>>) + Send + 'static,
    ) -> bool {
        false
    }

    fn apply(&self, position: Position, writes: &[Write], postings: &[Posting]) -> Result<()>;

    fn memory_bytes(&self) -> usize;
}

impl Backing for Store {
    fn get(
        &self,
        key: &Key,
        priority: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        Store::get(self, key, priority, done)
    }

    fn bucket_of(
        &self,
        key: &Key,
        bits: u8,
        priority: Priority,
        done: impl FnOnce(Bucket, Result<Vec<(Key, Value)>>) + Send + 'static,
    ) -> bool {
        let bucket = Bucket::of(self.place(key), bits);
        self.bucket(bucket.number.into(), bits, priority, move |entries| done(bucket, entries));
        true
    }

    fn apply(&self, position: Position, writes: &[Write], postings: &[Posting]) -> Result<()> {
        Store::apply(self, position, writes, postings)
    }

    fn memory_bytes(&self) -> usize {
        Store::memory_bytes(self)
    }
}

pub struct State<B = Store>(Arc<Inner<B>>);

struct Inner<B> {
    store: B,
    shards: Arc<Shards>,
    sums: Option<Arc<Sums>>,
    /// The store's memory at the last `apply`, for the metrics.
    store_bytes: Arc<AtomicUsize>,
}

impl<B> Clone for State<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl State {
    /// Opens the store in `dir`, and shares `cache_bytes` among it, the cache's entries, and the
    /// sums that check witnesses.
    /// Install the metrics recorder first.
    pub fn open(
        dir: &Path,
        disk: Disk,
        cache_bytes: usize,
        witnessing: Option<Witnessing>,
    ) -> Result<Self> {
        let memory_bytes = cache_bytes / 3;
        let store = Store::open(dir, disk.clone(), Options { memory_bytes, ..Options::default() })?;
        let sums = witnessing.map_or(Ok(None), |it| sums::upkeep::start(&store, disk, it))?;
        let taken_bytes = memory_bytes + sums.as_ref().map_or(0, |sums| sums.bytes());
        let state = Self::assemble(store, cache_bytes.saturating_sub(taken_bytes), sums);
        report::publish_while_open(&state, cache_bytes);
        Ok(state)
    }

    /// Makes looking up and fetching the first few dozen of `keys` quicker, by overlapping their
    /// misses of the processor's cache. It reads no disk and changes nothing.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        let mut missing = SmallVec::<[_; PREFETCH_KEYS]>::new();
        self.0.shards.prefetch(keys.take(PREFETCH_KEYS), |key| missing.push(key));
        if !missing.is_empty() {
            self.0.store.prefetch(&missing);
        }
    }
}

impl<B: Backing> State<B> {
    /// A cache of `entry_bytes` over an open store, without metrics or witnesses.
    pub fn over(store: B, entry_bytes: usize) -> Self {
        Self::assemble(store, entry_bytes, None)
    }

    fn assemble(store: B, entry_bytes: usize, sums: Option<Arc<Sums>>) -> Self {
        let store_bytes = Arc::new(store.memory_bytes().into());
        let shards = Arc::new(Shards::new(entry_bytes));
        Self(Arc::new(Inner { store, shards, sums, store_bytes }))
    }

    /// For everything but writing, which must go through [`Self::apply`].
    pub fn store(&self) -> &B {
        &self.0.store
    }

    /// The value, if it is in the cache. Never starts or waits for a read.
    #[inline]
    pub fn resident(&self, key: &Key, usage: Use) -> Option<Value> {
        let (shard, name) = self.0.shards.locate(key);
        shard.lock().resident(name, usage)
    }

    /// Counts a real use of each of `keys` that is in the cache.
    pub fn note_uses(&self, keys: &[Key]) {
        for keys in keys.chunks(PREFETCH_KEYS) {
            for (shard, name) in self.0.shards.prefetch(keys.iter(), |_| {}) {
                shard.lock().resident(name, Use::Real);
            }
        }
    }

    /// Brings `key` into the cache, without waiting and without counting as a use. Unless the
    /// answer is [`Fetch::Resident`], `waiter` is called exactly once.
    pub fn fetch(&self, key: &Key, priority: Priority, waiter: &Arc<dyn Waiter>) -> Fetch {
        self.fetch_by(key, priority, waiter, |filler| {
            self.0.store.get(key, priority, move |loaded| filler.fill(loaded))
        })
    }

    /// `read` looks at the store, under a lease. It returns the value, or else uses the filler.
    fn fetch_by(
        &self,
        key: &Key,
        priority: Priority,
        waiter: &Arc<dyn Waiter>,
        read: impl FnOnce(Filler) -> Option<Value>,
    ) -> Fetch {
        let (shard, name) = self.0.shards.locate(key);
        let claim = shard.lock().claim(name, priority, waiter);
        let (lease, granted) = match claim {
            Claim::Resident(value) => return Fetch::Resident(value),
            Claim::Joined => return Fetch::Joined,
            Claim::Granted(lease) => (lease, true),
            Claim::Overtake(lease) => (lease, false),
        };
        let Some(value) = read(Filler { shard: shard.clone(), key: *key, lease }) else {
            return Fetch::Started;
        };
        let loaded = Ok(value.clone());
        let waiters = shard.lock().fill(&lease, &loaded, shard::Source::Memory);
        // Whoever was granted the lease is its first waiter. If there are none, a write has
        // voided the lease and calls them itself.
        let answered = granted && !waiters.is_empty();
        waiters.iter().skip(answered.into()).for_each(|waiter| waiter.loaded(key, loaded.clone()));
        if answered { Fetch::Resident(value) } else { Fetch::Joined }
    }

    /// The value, from the disk if need be. It is a real use unless `priority` is that of a query
    /// or of background work.
    pub async fn load(&self, key: Key, priority: Priority) -> Result<Value> {
        let usage = if priority < Priority::Query { Use::Real } else { Use::Speculative };
        if let Some(value) = self.resident(&key, usage) {
            return Ok(value);
        }
        let (sender, loaded) = oneshot::channel();
        let waiter: Arc<dyn Waiter> = Arc::new(Once(parking_lot::Mutex::new(Some(sender))));
        let value = match self.fetch(&key, priority, &waiter) {
            Fetch::Resident(value) => value,
            _ => loaded.await.expect("the waiter is held here until it is called")?,
        };
        Ok(self.resident(&key, usage).unwrap_or(value))
    }

    /// [`Self::load`], for a thread that may wait. Not from a [`Waiter`].
    pub fn load_blocking(&self, key: Key, priority: Priority) -> Result<Value> {
        futures::executor::block_on(self.load(key, priority))
    }

    /// Keeps `key` in the cache, from now or from its fill, until the pin is dropped.
    pub fn pin(&self, key: &Key) -> Pin {
        self.0.shards.pin(key)
    }

    /// Applies a committed block. One thread at a time. On an error nothing has changed.
    pub fn apply(&self, position: Position, writes: &[Write], postings: &[Posting]) -> Result<()> {
        // Entries come last. Otherwise a lease, granted just after its entry was visited, could get
        // the old value from the store or from a witness, and keep it.
        self.0.store.apply(position, writes, postings)?;
        self.0.sums.iter().for_each(|sums| sums.apply(position.block, writes));
        for writes in writes.chunks(PREFETCH_KEYS) {
            let located = self.0.shards.prefetch(writes.iter().map(|write| &write.key), |_| {});
            for (Write { key, new, .. }, (shard, name)) in writes.iter().zip(located) {
                let waiters = shard.lock().write(name, new);
                waiters.iter().for_each(|waiter| waiter.loaded(key, Ok(new.clone())));
            }
        }
        self.0.store_bytes.store(self.0.store.memory_bytes(), Ordering::Relaxed);
        Ok(())
    }

    /// How many accounts and slots the staging area holds.
    pub fn staging_keys(&self) -> usize {
        self.0.shards.staging_keys()
    }

    /// Locks each shard in turn, so it is not for a hot path.
    pub fn usage(&self) -> Usage {
        self.0.shards.usage()
    }
}

/// Ends a lease with what the disk returned.
struct Filler {
    shard: shards::Shared,
    key: Key,
    lease: Lease,
}

impl Filler {
    fn fill(self, loaded: Result<Value>) {
        let waiters = self.shard.lock().fill(&self.lease, &loaded, shard::Source::Disk);
        waiters.iter().for_each(|waiter| waiter.loaded(&self.key, loaded.clone()));
    }
}

struct Once(parking_lot::Mutex<Option<oneshot::Sender<Result<Value>>>>);

impl Waiter for Once {
    fn loaded(&self, _: &Key, value: Result<Value>) {
        let sender = self.0.lock().take().expect("a waiter is called once");
        // The load may have been cancelled.
        let _ = sender.send(value);
    }
}

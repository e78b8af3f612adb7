//! Gets many values at once for one worker, which keeps them.

use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_store::Store;
use forewarn_types::{Key, Value, Witness, Witnesses};
use parking_lot::Mutex;

use crate::{Backing, Fetch, Result, State, Use, Waiter, Witnessed};

#[derive(Clone, Copy)]
pub struct Want<'a> {
    pub key: Key,
    /// Comes back in [`Loaded`].
    pub token: u64,
    pub priority: Priority,
    pub usage: Use,
    /// On a leader: what came with the transaction.
    pub witnesses: &'a Witnesses,
    /// On a follower: if this takes a disk read, make a witness for a leader with these bucket bits.
    pub testify: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The cache, or the store's write buffers and filters.
    Memory,
    Witness,
    Disk,
}

#[derive(Debug)]
pub struct Loaded {
    pub token: u64,
    pub value: Result<Value>,
    pub source: Source,
    /// Made because of [`Want::testify`].
    pub witness: Option<Witness>,
    /// A witness was tried and failed: it is forged, or its bucket was written on the way.
    pub doubted: bool,
}

/// One for each worker. Each want is answered exactly once, with a value that was the key's
/// committed one at some moment since [`Self::read`] was called.
pub struct Reader<B: Backing = Store> {
    state: State<B>,
    ended: Arc<Mutex<Vec<(Key, Use, Loaded)>>>,
    in_flight: usize,
}

struct Pending {
    token: u64,
    usage: Use,
    doubted: bool,
    witness: Mutex<Option<Witness>>,
    ended: Arc<Mutex<Vec<(Key, Use, Loaded)>>>,
}

impl Waiter for Pending {
    fn loaded(&self, key: &Key, value: Result<Value>) {
        let Self { token, usage, doubted, .. } = *self;
        let witness = self.witness.lock().take();
        let loaded = Loaded { token, value, source: Source::Disk, witness, doubted };
        self.ended.lock().push((*key, usage, loaded));
    }
}

impl<B: Backing> State<B> {
    pub fn reader(&self) -> Reader<B> {
        Reader { state: self.clone(), ended: Arc::default(), in_flight: 0 }
    }
}

impl<B: Backing> Reader<B> {
    /// Never blocks. Answers what it can at once, in any order, and leaves the rest to
    /// [`Self::poll`].
    pub fn read(&mut self, wants: &[Want], mut done: impl FnMut(Loaded)) {
        let state = &self.state;
        for &Want { key, token, priority, usage, witnesses, testify } in wants {
            let mut answer = |value, source| {
                done(Loaded { token, value: Ok(value), source, witness: None, doubted: false });
            };
            if let Some(value) = state.resident(&key, usage) {
                answer(value, Source::Memory);
                continue;
            }
            let witnessed = state.fill_from(&key, witnesses.as_slice());
            if witnessed == Witnessed::Filled
                && let Some(value) = state.resident(&key, usage)
            {
                answer(value, Source::Witness);
                continue;
            }
            let (doubted, ended) = (witnessed == Witnessed::Failed, self.ended.clone());
            let pending = Arc::new(Pending { token, usage, doubted, witness: None.into(), ended });
            let waiter: Arc<dyn Waiter> = pending.clone();
            let fetched = match testify.filter(|bits| *bits <= 32 && !matches!(key, Key::Code(_))) {
                None => state.fetch(&key, priority, &waiter),
                Some(bits) => state.fetch_by(&key, priority, &waiter, |filler| {
                    state.store().bucket_of(&key, bits, priority, move |bucket, entries| {
                        filler.fill(entries.map(|entries| {
                            *pending.witness.lock() = Witness::new(bucket, &entries);
                            let found = entries.into_iter().find(|(other, _)| *other == key);
                            found.map(|(_, value)| value).unwrap_or_default()
                        }));
                    });
                    None
                }),
            };
            match fetched {
                Fetch::Resident(value) => answer(value, Source::Memory),
                Fetch::Started | Fetch::Joined => self.in_flight += 1,
            }
        }
    }

    /// Never blocks. Call it every 100-300 µs while wants are in flight.
    pub fn poll(&mut self, mut done: impl FnMut(Loaded)) {
        let ended = std::mem::take(&mut *self.ended.lock());
        for (key, usage, loaded) in ended {
            self.in_flight -= 1;
            self.state.resident(&key, usage);
            done(loaded);
        }
    }

    /// The wants not yet answered.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }
}

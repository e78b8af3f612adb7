//! A store in memory, with no thread or clock, under the real cache and the real sums.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_store::{Ask, Found, Gathered, Salt};
use forewarn_types::{Bucket, Key, Position, Value, Write};
use parking_lot::Mutex;

use crate::cache::Cache;
use crate::confirm::Entries;
use crate::{Backing, Buckets, Result, State, Sums};

/// A read sees the state at its start, and ends only when [`Self::end_reads`] says so.
#[derive(Default)]
pub struct Simulated {
    /// By place, and none absent.
    values: Mutex<BTreeMap<(u64, Key), Value>>,
    reads: Mutex<Vec<(Read, Ended)>>,
}

struct Read {
    ask: Ask,
    value: Result<Value>,
    bucket: Option<Gathered>,
}

/// One reader's.
#[derive(Clone, Default)]
pub struct Ended(Arc<Mutex<Vec<Read>>>);

impl State<Simulated> {
    /// Starts from `entries`, with a cache of `entry_bytes` and 2^`bits` buckets. Its secrets come
    /// from `seed`.
    pub fn simulated(
        entries: impl IntoIterator<Item = (Key, Value)>,
        entry_bytes: usize,
        bits: u8,
        seed: u64,
    ) -> Self {
        let secret = u128::from(seed).to_le_bytes();
        let sums = Sums::new(secret, Salt::default(), bits, 0);
        sums.declare_complete();
        let state = Self::assemble(
            Simulated::default(),
            Cache::new(entry_bytes, secret),
            Some(sums.into()),
        );
        let writes = entries.into_iter().map(|(key, new)| Write { key, old: Value::Absent, new });
        state.apply(Position::default(), &Vec::from_iter(writes)).expect("it never fails");
        state
    }

    /// Begins sums of 2^`bits` buckets beside the present ones. The result ends their scan, and puts them in place.
    pub fn begin_finer_sums(&self, bits: u8, seed: u64) -> impl FnOnce() + use<> {
        let finer = Arc::new(Sums::new(u128::from(seed).to_le_bytes(), Salt::default(), bits, 0));
        self.0.begin_finer(&finer);
        let (state, values) = (self.clone(), self.store().values.lock().clone());
        move || {
            finer.add_entries(values.iter().map(|((_, key), value)| (key, value)));
            state.0.adopt_finer();
        }
    }
}

impl Simulated {
    /// The committed value.
    pub fn value(&self, key: &Key) -> Value {
        self.values.lock().get(&(self.salt().place(key), *key)).cloned().unwrap_or_default()
    }

    /// The reads that have not ended.
    pub fn reads(&self) -> usize {
        self.reads.lock().len()
    }

    /// Ends the reads that `pick` chooses. It is asked once about each, the oldest first. Their
    /// readers answer at their next poll.
    pub fn end_reads(&self, mut pick: impl FnMut() -> bool) {
        let mut reads = self.reads.lock();
        reads.extract_if(.., |_| pick()).for_each(|(read, ended)| ended.0.lock().push(read));
    }

    /// Makes the reads that have not ended end in an error.
    pub fn spoil_reads(&self) {
        for (read, _) in self.reads.lock().iter_mut() {
            (read.value, read.bucket) = (Err(io::Error::other("a simulated fault").into()), None);
        }
    }

    fn bucket(&self, Bucket { bits, number }: Bucket) -> Vec<(Key, Value)> {
        let first = (u64::from(number) << (32 - bits) << 32, Key::Account(Default::default()));
        let values = self.values.lock();
        let all =
            values.range(first..).take_while(|((at, _), _)| Bucket::of(*at, bits).number == number);
        let entries = all.filter(|((_, key), _)| !matches!(key, Key::Code(_)));
        entries.map(|((_, key), value)| (*key, value.clone())).collect()
    }
}

impl Backing for Simulated {
    type Lookups = Ended;

    fn lookups(&self) -> Ended {
        Ended::default()
    }

    fn start(&self, ended: &mut Ended, asks: &[Ask], _: impl FnMut(u32, Value)) {
        for &ask @ Ask { key, place, bucket_bits, .. } in asks {
            let bits = bucket_bits.filter(|bits| *bits <= 32);
            let bucket = bits.map(|bits| Gathered::from_iter(self.bucket(Bucket::of(place, bits))));
            let read = Read { ask, value: Ok(self.value(&key)), bucket };
            self.reads.lock().push((read, ended.clone()));
        }
    }

    fn poll(ended: &mut Ended, mut found: impl FnMut(Found)) {
        let reads = std::mem::take(&mut *ended.0.lock());
        for Read { ask, value, bucket } in reads {
            found(Found { tag: ask.tag, value, bucket: bucket.as_ref().map(|it| (&ask, it)) });
        }
    }

    fn get_blocking(&self, key: &Key, _: Priority) -> Result<(Value, bool)> {
        Ok((self.value(key), true))
    }

    fn apply(&self, _: Position, writes: &[Write]) -> Result<()> {
        let mut values = self.values.lock();
        for Write { key, new, .. } in writes {
            let at = (self.salt().place(key), *key);
            _ = if new.is_absent() { values.remove(&at) } else { values.insert(at, new.clone()) };
        }
        Ok(())
    }

    /// Every key that has a print here gets a bare witness.
    fn horizon(&self) -> u64 {
        0
    }

    fn salt(&self) -> Salt {
        Salt::default()
    }
}

impl Buckets for Simulated {
    fn entries(&self, key: Key, bucket: Option<Bucket>, _: Priority) -> Entries {
        let (sender, entries) = std::sync::mpsc::sync_channel(1);
        let alone = || vec![(key, self.value(&key))];
        let _ = sender.send(Ok(bucket.map_or_else(alone, |bucket| self.bucket(bucket))));
        entries
    }
}

//! A store in memory, with no thread or clock, under the real cache and the real sums.

use std::collections::{BTreeMap, VecDeque};

use forewarn_disk::Priority;
use forewarn_store::{Posting, Salt};
use forewarn_types::{Bucket, Key, Position, Value, Write};
use parking_lot::Mutex;

use crate::{Backing, Result, State, Sums};

/// A read sees the state at its start, and ends only when [`Self::end_reads`] says so.
#[derive(Default)]
pub struct Simulated {
    values: Mutex<BTreeMap<Key, Value>>,
    reads: Mutex<VecDeque<Box<dyn FnOnce() + Send>>>,
}

impl State<Simulated> {
    /// Starts from `entries`, with a cache of `entry_bytes` and 2^`bits` buckets. Its secrets come
    /// from `seed`.
    pub fn simulated(
        entries: impl IntoIterator<Item = (Key, Value)>,
        entry_bytes: usize,
        bits: u8,
        seed: u64,
    ) -> Self {
        let sums = Sums::new(u128::from(seed).to_le_bytes(), Salt::default(), bits, 0);
        sums.declare_complete();
        let state = Self::assemble(Simulated::default(), entry_bytes, Some(sums.into()));
        let writes = entries.into_iter().map(|(key, new)| Write { key, old: Value::Absent, new });
        state.apply(Position::default(), &Vec::from_iter(writes), &[]).expect("it never fails");
        state
    }
}

impl Simulated {
    /// The committed value.
    pub fn value(&self, key: &Key) -> Value {
        self.values.lock().get(key).cloned().unwrap_or_default()
    }

    /// The reads that have not ended.
    pub fn reads(&self) -> usize {
        self.reads.lock().len()
    }

    /// Ends the reads that `pick` chooses. It is asked once about each, the oldest first. Their
    /// readers answer at their next poll.
    pub fn end_reads(&self, mut pick: impl FnMut() -> bool) {
        let reads = std::mem::take(&mut *self.reads.lock());
        for read in reads {
            if pick() { read() } else { self.reads.lock().push_back(read) }
        }
    }
}

impl Backing for Simulated {
    fn get(
        &self,
        key: &Key,
        _: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        let value = self.value(key);
        self.reads.lock().push_back(Box::new(move || done(Ok(value))));
        None
    }

    fn bucket_of(
        &self,
        key: &Key,
        bits: u8,
        _: Priority,
        done: impl FnOnce(Bucket, Result<Vec<(Key, Value)>>) + Send + 'static,
    ) -> bool {
        let of = |key: &Key| Bucket::of(Salt::default().place(key), bits);
        let (bucket, values) = (of(key), self.values.lock());
        let entries = values.iter().filter(|(key, value)| {
            !matches!(key, Key::Code(_)) && !value.is_absent() && of(key) == bucket
        });
        let entries = entries.map(|(key, value)| (*key, value.clone())).collect();
        self.reads.lock().push_back(Box::new(move || done(bucket, Ok(entries))));
        true
    }

    fn apply(&self, _: Position, writes: &[Write], _: &[Posting]) -> Result<()> {
        self.values.lock().extend(writes.iter().map(|write| (write.key, write.new.clone())));
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

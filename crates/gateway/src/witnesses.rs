//! Gathers witnesses for a hint, from the reads that its speculation makes anyway.

use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_state::{Fetch, State, Waiter};
use forewarn_types::{Bucket, HINT_WITNESSES_MAX, Key, Witness};
use parking_lot::Mutex;
use smallvec::SmallVec;

pub(crate) struct Gathering {
    bits: u8,
    /// One witness serves every key of its bucket.
    asked: SmallVec<[u32; 12]>,
    witnesses: Arc<Mutex<Vec<Witness>>>,
}

impl Gathering {
    pub fn new(bits: u8) -> Self {
        Self { bits, asked: SmallVec::new(), witnesses: Arc::default() }
    }

    /// [`State::fetch`], with a witness where one would help.
    pub fn fetch(
        &mut self,
        state: &State,
        key: &Key,
        priority: Priority,
        waiter: &Arc<dyn Waiter>,
    ) -> Fetch {
        let bucket = Bucket::of(state.store().place(key), self.bits);
        let full = self.asked.len() == HINT_WITNESSES_MAX;
        if full || matches!(key, Key::Code(_)) || self.asked.contains(&bucket.number) {
            return state.fetch(key, priority, waiter);
        }
        self.asked.push(bucket.number);
        let witnesses = self.witnesses.clone();
        state.fetch_with_witness(key, bucket, priority, waiter, move |it| witnesses.lock().push(it))
    }

    /// Those that have come in.
    pub fn finish(self) -> Vec<Witness> {
        std::mem::take(&mut self.witnesses.lock())
    }
}

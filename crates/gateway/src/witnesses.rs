//! Gathers witnesses for a hint, from the reads that its speculation makes anyway.

use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_state::{Fetch, State, Waiter};
use forewarn_types::{Bucket, HINT_WITNESSES_MAX, Key, Witness};
use parking_lot::Mutex;
use smallvec::SmallVec;

/// A bucket takes a read from each run that has some of it, where its key alone takes one. So as
/// this node's disk fills, it leaves the dearest buckets to the leader, which pays one for any.
fn bucket_reads_max(load: f32) -> Option<usize> {
    match load {
        ..0.7 => None,
        ..0.8 => Some(3),
        ..0.9 => Some(2),
        _ => Some(1),
    }
}

/// Which of one transaction's cold keys get a witness.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effort {
    None,
    /// Those that the hint needs read anyway, which makes them the cheapest.
    NeededReads,
    /// Those with stand-ins too.
    AllReads,
}

impl Effort {
    /// The first half of the leader's `share` buys the cheap witnesses, and the second the rest.
    pub fn draw(share: u8) -> Self {
        match (2 * u16::from(share)).saturating_sub(rand::random_range(0..255)) {
            0 => Self::None,
            1..=255 => Self::NeededReads,
            _ => Self::AllReads,
        }
    }
}

pub(crate) struct Gathering {
    bits: u8,
    bucket_reads_max: Option<usize>,
    /// One witness serves every key of its bucket.
    asked: SmallVec<[u32; 12]>,
    witnesses: Arc<Mutex<Vec<Witness>>>,
}

impl Gathering {
    /// `load` is that of this node's disk.
    pub fn new(bits: u8, load: f32) -> Self {
        Self {
            bits,
            bucket_reads_max: bucket_reads_max(load),
            asked: SmallVec::new(),
            witnesses: Arc::default(),
        }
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
        let too_dear = |max| state.store().bucket_reads(bucket.number.into(), bucket.bits) > max;
        if full
            || matches!(key, Key::Code(_))
            || self.asked.contains(&bucket.number)
            || self.bucket_reads_max.is_some_and(too_dear)
        {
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

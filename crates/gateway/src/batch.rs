//! The calls of one request. They are answered together, so while one waits for a nonce that another
//! was refused, their client cannot learn that it must send that nonce again.

use std::sync::Arc;

use alloy_primitives::Address;
use foldhash::HashMap;
use forewarn_types::Refusal;
use parking_lot::Mutex;
use smallvec::SmallVec;

#[derive(Clone, Default)]
pub struct Batch(Arc<Mutex<Runs>>);

#[derive(Default)]
struct Runs {
    by_sender: HashMap<Address, Run>,
    is_shed: bool,
    gets_in: Option<bool>,
}

/// One sender's calls.
#[derive(Default)]
struct Run {
    /// The nonces and tickets of those that are not behind `gap`.
    calls: SmallVec<[(u64, u64); 1]>,
    gap: Option<Gap>,
}

/// The lowest nonce that was refused, and what the calls behind it are to be told.
#[derive(Clone)]
pub(crate) struct Gap {
    pub nonce: u64,
    pub refusal: Refusal,
}

impl Batch {
    /// No other has the same while this one lives.
    pub fn id(&self) -> u64 {
        Arc::as_ptr(&self.0).addr() as u64
    }

    /// Adds a call. Returns the gap that it is behind, if any.
    pub(crate) fn join(&self, sender: Address, nonce: u64, ticket: u64) -> Option<Gap> {
        let mut runs = self.0.lock();
        // A rationed flow's gaps are refusals, whose next try will seldom get in.
        let is_impatient = runs.is_shed || runs.gets_in.is_some();
        let any_gap = is_impatient.then_some(Gap { nonce, refusal: Refusal::Overloaded });
        let run = runs.by_sender.entry(sender).or_default();
        let gap = run.gap.clone().filter(|gap| gap.nonce < nonce);
        run.calls.extend(gap.is_none().then_some((nonce, ticket)));
        gap.or(any_gap)
    }

    /// Whether its rationed calls get past the door. The first to ask decides.
    pub(crate) fn gets_in(&self, first_does: bool) -> bool {
        *self.0.lock().gets_in.get_or_insert(first_does)
    }

    pub(crate) fn is_shed(&self) -> bool {
        self.0.lock().is_shed
    }

    /// Notes a refusal for load. The first time, returns the tickets that are behind no gap of the batch's.
    pub(crate) fn shed(&self) -> Vec<u64> {
        let mut runs = self.0.lock();
        if std::mem::replace(&mut runs.is_shed, true) {
            return Vec::new();
        }
        let calls = runs.by_sender.values().flat_map(|run| &run.calls);
        let mut tickets = Vec::from_iter(calls.map(|(_, ticket)| *ticket));
        tickets.sort_unstable();
        tickets
    }

    /// Notes a refusal that leaves its nonce unused. Returns the tickets that are newly behind it.
    pub(crate) fn refuse(&self, sender: Address, gap: &Gap) -> Vec<u64> {
        let mut runs = self.0.lock();
        let run = runs.by_sender.entry(sender).or_default();
        if run.gap.as_ref().is_some_and(|lower| lower.nonce <= gap.nonce) {
            return Vec::new();
        }
        run.gap = Some(gap.clone());
        let mut behind = Vec::new();
        run.calls.retain(|(nonce, ticket)| {
            behind.extend((*nonce > gap.nonce).then_some(*ticket));
            *nonce <= gap.nonce
        });
        behind
    }
}

//! Bounds the bytes that all connections hold together. Per-request limits alone would allow
//! thousands of connections times megabytes each.
//!
//! Everything is counted in one sum, and each kind of claim may raise it only so far. So bulk never
//! crowds out a small read, nor any read a payment. A named client gets half of each figure, so it
//! never crowds out another.

use std::collections::HashMap;
use std::mem::take;
use std::ops::Deref;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use forewarn_block::Block;
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::limits::{
    HELD_FOR_LARGE_READS_MAX, HELD_FOR_LARGE_REQUESTS_MAX, HELD_FOR_READS_MAX,
    HELD_FOR_RECEIPTS_MAX, HELD_FOR_REQUESTS_MAX, HELD_MAX, SMALL_BYTES_MAX,
};

#[derive(Clone, Default)]
pub(crate) struct Budget {
    used: Arc<AtomicUsize>,
    /// The part that one client holds, if this is its share.
    own: Option<Arc<AtomicUsize>>,
    /// By address, so that a thousand reads of one block count it once.
    pins: Arc<Mutex<HashMap<usize, Weak<Pin>>>>,
}

impl Budget {
    pub fn hold(&self) -> Hold {
        Hold { used: self.used.clone(), own: self.own.clone(), bytes: 0 }
    }

    /// The same budget, as one more client may use it.
    pub fn share(&self) -> Self {
        Self { own: Some(Arc::default()), ..self.clone() }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Claim {
    /// A read that is waiting, its result, or a notification.
    Read,
    /// A body and its calls, which may be payments.
    Request,
    /// The receipt of a payment that has been made.
    Receipt,
    /// What has been read from a socket and not yet parsed, if only to be refused.
    Input,
}

/// One request's share of a [`Budget`], given back when dropped.
pub(crate) struct Hold {
    used: Arc<AtomicUsize>,
    own: Option<Arc<AtomicUsize>>,
    bytes: usize,
}

impl Hold {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn release(&mut self) {
        if self.bytes > 0 {
            self.own.iter().for_each(|own| _ = own.fetch_sub(self.bytes, Relaxed));
            self.used.fetch_sub(take(&mut self.bytes), Relaxed);
        }
    }

    /// Moves all of it into a new hold.
    pub fn split(&mut self) -> Self {
        Self { used: self.used.clone(), own: self.own.clone(), bytes: take(&mut self.bytes) }
    }

    /// Counts what has a bound of its own, and so is never refused. It leaves less room for the rest.
    pub fn add(&mut self, bytes: usize) {
        self.used.fetch_add(bytes, Relaxed);
        self.own.iter().for_each(|own| _ = own.fetch_add(bytes, Relaxed));
        self.bytes += bytes;
    }

    /// False, and no change, if the budget has no room.
    #[must_use]
    pub fn grow(&mut self, bytes: usize, claim: Claim) -> bool {
        let large = self.bytes + bytes > SMALL_BYTES_MAX;
        let ceiling = match claim {
            Claim::Read if large => HELD_FOR_LARGE_READS_MAX,
            Claim::Request if large => HELD_FOR_LARGE_REQUESTS_MAX,
            Claim::Read => HELD_FOR_READS_MAX,
            Claim::Request => HELD_FOR_REQUESTS_MAX,
            Claim::Receipt => HELD_FOR_RECEIPTS_MAX,
            Claim::Input => HELD_MAX,
        };
        let add = |used| Some(used + bytes).filter(|&sum| sum <= ceiling);
        let fits = self.own.as_ref().is_none_or(|own| own.load(Relaxed) + bytes <= ceiling / 2)
            && self.used.fetch_update(Relaxed, Relaxed, add).is_ok();
        if fits {
            self.own.iter().for_each(|own| _ = own.fetch_add(bytes, Relaxed));
            self.bytes += bytes;
        }
        fits
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.release();
    }
}

/// A block that a read is using.
#[derive(Clone)]
pub(crate) struct Pinned {
    /// Dropped first, so that no other block has this one's address while it is listed.
    pin: Option<Arc<Pin>>,
    block: Arc<Block>,
}

struct Pin {
    address: usize,
    budget: Budget,
    _hold: Hold,
}

impl Pinned {
    /// One of the newest blocks, which the ledger keeps anyway.
    pub fn recent(block: Arc<Block>) -> Self {
        Self { pin: None, block }
    }

    /// Counts a block that has been read from the disk.
    pub fn new(block: Arc<Block>, budget: &Budget) -> Result<Self> {
        Self::recent(block).counted(budget)
    }

    /// Counts even a recent block, for a read that may outlast the ledger's use of it.
    pub fn counted(mut self, budget: &Budget) -> Result<Self> {
        let (address, mut pins) = (Arc::as_ptr(&self.block).addr(), budget.pins.lock());
        self.pin = self.pin.take().or_else(|| pins.get(&address)?.upgrade());
        if self.pin.is_none() {
            let mut hold = budget.hold();
            if !hold.grow(self.block.memory_bytes(), Claim::Read) {
                return Err(Error::out_of_memory());
            }
            let pin = Arc::new(Pin { address, budget: budget.clone(), _hold: hold });
            pins.insert(address, Arc::downgrade(self.pin.insert(pin)));
        }
        Ok(self)
    }

    pub fn downgrade(self) -> Weak<Block> {
        Arc::downgrade(&self.block)
    }
}

impl Deref for Pinned {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.budget.pins.lock();
        // Another read may have pinned the block afresh.
        if pins.get(&self.address).is_some_and(|pin| pin.strong_count() == 0) {
            pins.remove(&self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_with;

    use super::*;

    #[test]
    fn a_client_that_holds_all_it_can_leaves_another_room_for_a_large_read() {
        let budget = Budget::default();
        let (greedy, other) = (budget.share(), budget.share());
        let holds = repeat_with(|| greedy.hold());
        let kept = Vec::from_iter(
            holds.map_while(|mut it| it.grow(SMALL_BYTES_MAX, Claim::Request).then_some(it)),
        );
        assert!(!greedy.hold().grow(1, Claim::Read) && other.hold().grow(10 << 20, Claim::Read));
        drop(kept);
        assert!(greedy.hold().grow(10 << 20, Claim::Read));
    }

    #[test]
    fn each_kind_of_claim_has_room_when_the_lesser_ones_have_filled_theirs() {
        let budget = Budget::default();
        let mut kept = Vec::new();
        for (bytes, claim, ceiling) in [
            (1 << 20, Claim::Read, HELD_FOR_LARGE_READS_MAX),
            (1 << 20, Claim::Request, HELD_FOR_LARGE_REQUESTS_MAX),
            (SMALL_BYTES_MAX, Claim::Read, HELD_FOR_READS_MAX),
            (SMALL_BYTES_MAX, Claim::Request, HELD_FOR_REQUESTS_MAX),
            (SMALL_BYTES_MAX, Claim::Receipt, HELD_FOR_RECEIPTS_MAX),
        ] {
            let holds = repeat_with(|| budget.hold());
            kept.extend(holds.map_while(|mut hold| hold.grow(bytes, claim).then_some(hold)));
            assert_eq!(budget.used(), ceiling);
        }
        drop(kept);
        assert_eq!(budget.used(), 0);
    }
}

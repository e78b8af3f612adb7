//! The buffer's one writer against a reader, in every order of their steps on its links.
//!
//! Shuttle takes memory to be sequentially consistent, so this does not show that the orderings are strong enough.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use shuttle::thread;

use super::Buffer;
use crate::{Edge, Kind, Posted};

// Shuttle runs all its threads on one, and other tests' threads must be left alone.
thread_local!(static EXPLORING: Cell<bool> = const { Cell::new(false) });

pub struct Link(AtomicU32);

fn interleave() {
    if EXPLORING.get() {
        thread::sleep(Duration::ZERO);
    }
}

impl Link {
    pub fn new(link: u32) -> Self {
        Self(link.into())
    }

    pub fn load(&self, order: Ordering) -> u32 {
        interleave();
        self.0.load(order)
    }

    /// Stops on both sides, so that anything written after a link is found missing.
    pub fn store(&self, link: u32, order: Ordering) {
        interleave();
        self.0.store(link, order);
        interleave();
    }
}

#[test]
fn a_block_that_has_been_added_is_never_missed_while_its_chain_grows() {
    let tag = Kind::Key.exact(5);
    let posted = move |block| {
        let [parent, edge] = [block - 1, block].map(|block| Edge { block, link: block });
        Posted { parent, edge, time_ms: block, bytes: block, tags: vec![tag] }
    };
    let scheduler = shuttle::scheduler::DfsScheduler::new(None, false);
    let schedules = shuttle::Runner::new(scheduler, shuttle::Config::new()).run(move || {
        // A block's values are seen only after this has moved.
        let shared = Arc::new((Buffer::new(0, 8), AtomicU64::new(1)));
        EXPLORING.set(false);
        shared.0.insert(&posted(1));
        EXPLORING.set(true);
        let own = shared.clone();
        let writer = thread::spawn(move || {
            own.0.insert(&posted(2));
            own.1.store(2, Ordering::SeqCst);
        });
        interleave();
        let (added, found) =
            (shared.1.load(Ordering::SeqCst), Vec::from_iter(shared.0.blocks(tag)));
        assert!(found == [2, 1] || found == [1] && added == 1, "{added} and {found:?}");
        writer.join().unwrap();
    });
    EXPLORING.set(false);
    assert!(schedules > 20, "{schedules}");
}

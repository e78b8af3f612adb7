//! The write buffer's one writer against its readers, in every order of their steps on its links.
//!
//! Shuttle takes memory to be sequentially consistent, so this checks the order of the steps, and
//! not that `Release` and `Acquire` are strong enough.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use alloy_primitives::{Address, U256};
use forewarn_types::{Key, Value, Write};
use shuttle::thread;

use super::{Batch, Buffer};
use crate::Salt;
use crate::entries::{Placed, decode_value};

thread_local! {
    /// Shuttle runs all its threads on one, and other tests' threads must be left alone.
    static EXPLORING: Cell<bool> = const { Cell::new(false) };
    /// Is in every value, so that what an earlier schedule left in the arena passes for none.
    static SCHEDULE: Cell<u64> = const { Cell::new(1 << 63) };
}

/// Shuttle's own atomics are too large for a node of the arena.
#[repr(transparent)]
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

    /// A relaxed load is the writer's own, or only prefetches.
    pub fn load(&self, order: Ordering) -> u32 {
        if order != Ordering::Relaxed {
            interleave();
        }
        self.0.load(order)
    }

    /// Stops on both sides, so that anything written after a link is found missing.
    pub fn store(&self, link: u32, order: Ordering) {
        interleave();
        self.0.store(link, order);
        interleave();
    }
}

/// The slots that each block sets to its number. They share a chain, which the second block
/// changes at its head, inside and at its end.
const BLOCKS: [&[u64]; 2] = [&[1, 3], &[1, 2, 3]];

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number).into())
}

fn apply(buffer: &Buffer, block: usize) {
    let new = Value::slot(U256::from_limbs([
        block as u64,
        SCHEDULE.get(),
        SCHEDULE.get(),
        SCHEDULE.get(),
    ]));
    let write = |&number: &u64| Write { key: slot(number), old: Value::Absent, new: new.clone() };
    let mut batch = Batch::default();
    batch.set(&Salt::default(), &Vec::from_iter(BLOCKS[block - 1].iter().map(write)));
    buffer.insert(&batch);
}

fn block_of(value: &[u8]) -> usize {
    let [block, rest @ ..] = decode_value(value).unwrap().word().into_limbs();
    assert!(rest == [SCHEDULE.get(); 3] && (1..=2).contains(&block), "a torn value");
    block as usize
}

/// `read` is given the last block that was applied before it began.
fn explore(read: fn(&Buffer, usize)) {
    let scheduler = shuttle::scheduler::DfsScheduler::new(None, false);
    let schedules = shuttle::Runner::new(scheduler, shuttle::Config::new()).run(move || {
        let shared = Arc::new((Buffer::new(1024), AtomicUsize::new(1)));
        SCHEDULE.set(SCHEDULE.get() + 1);
        EXPLORING.set(false);
        apply(&shared.0, 1);
        EXPLORING.set(true);
        let other = shared.clone();
        let reader = thread::spawn(move || read(&other.0, other.1.load(Ordering::Relaxed)));
        apply(&shared.0, 2);
        shared.1.store(2, Ordering::Relaxed);
        reader.join().unwrap();
    });
    EXPLORING.set(false);
    assert!(schedules > 1000, "only {schedules} schedules");
}

#[test]
fn a_key_is_never_lost_torn_or_old_while_its_chain_changes() {
    explore(|buffer, applied| {
        let value = buffer.get(&Placed::new(&Salt::default(), &slot(3)));
        assert!(block_of(value.expect("it is in every block")) >= applied);
    });
}

#[test]
fn a_range_has_each_key_once_and_in_order_while_its_chain_changes() {
    explore(|buffer, applied| {
        let prefix = Placed::new(&Salt::default(), &slot(1)).prefix;
        let entries: Vec<_> = buffer.range(prefix..=prefix).collect();
        assert!(entries.is_sorted_by(|a, b| a.0 < b.0));
        assert!(entries.iter().all(|(_, value)| block_of(value) >= applied));
        let has = |number: &u64| entries.iter().any(|(key, _)| key.key() == slot(*number));
        assert!(BLOCKS[applied - 1].iter().all(has));
    });
}

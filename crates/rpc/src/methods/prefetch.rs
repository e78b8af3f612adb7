//! Gathers the state that a block's transactions started from, so that replaying them in order for
//! a trace does not wait for the disk once per key.
//!
//! The block's write set holds the old value of everything that it changed. The rest is found by
//! running the transactions side by side, which only guesses which keys to read: every value is
//! exact, and a key that it misses is read by the replay.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Instant;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_block::Block;
use forewarn_evm::{Sandbox, StateView, Unavailable};
use forewarn_ledger::{Leave, Ledger, View};
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

use crate::budget::{Claim, Hold};
use crate::objects::decode;

/// They inherit the pool's low priority, and mostly wait for the disk.
const THREADS_MAX: usize = 16;
/// Fewer transactions than this do not pay for a thread.
const TRANSACTIONS_PER_THREAD: usize = 2;
/// What one transaction may use here. The replay reads for one that needs more.
const RUN_BYTES_MAX: usize = 1 << 20;
/// What each thread may add to the values that are known, and what one of them counts for.
const FOUND_BYTES_MAX: usize = 1 << 20;
const VALUE_BYTES: usize = 256;

/// Values from just before `block` that its first `count` transactions are likely to read, with those
/// that are `known` already.
pub(super) fn prefetch(
    ledger: &Ledger,
    block: &Block,
    count: usize,
    mut known: HashMap<Key, Value>,
    deadline: Instant,
    mut spare: Hold,
) -> HashMap<Key, Value> {
    known.extend(ledger.old_values(block));
    let (known, next) = (Mutex::new(known), AtomicUsize::new(0));
    let (spec, height) = (ledger.spec(), block.number() - 1);
    let work = || {
        let Ok(view) = ledger.at(height) else { return };
        let mut view = Recorder { view, known: &known, found_bytes: 0 };
        while let Some(included) = block.transactions[..count].get(next.fetch_add(1, Relaxed)) {
            let room = &mut |bytes| bytes <= RUN_BYTES_MAX;
            let _ = Sandbox::new(spec, block.env(), height, &mut view, u64::MAX, deadline, room)
                .explore(&decode(included), included.sender);
        }
    };
    let threads = 0..THREADS_MAX.min(count / TRANSACTIONS_PER_THREAD);
    let threads = threads.take_while(|_| spare.grow(RUN_BYTES_MAX + FOUND_BYTES_MAX, Claim::Read));
    side_by_side(threads.count(), work);
    known.into_inner()
}

/// Each thread may wait for the archive as long as this one may.
fn side_by_side(threads: usize, work: impl Fn() + Sync) {
    let leave = Leave::current();
    thread::scope(|scope| {
        for _ in 0..threads {
            // With fewer threads, or none, the replay is only slower.
            let _ = thread::Builder::new().spawn_scoped(scope, || leave.during(&work));
        }
    });
}

struct Recorder<'a> {
    view: View,
    known: &'a Mutex<HashMap<Key, Value>>,
    found_bytes: usize,
}

impl StateView for Recorder<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if self.found_bytes > FOUND_BYTES_MAX {
            return Err(Unavailable);
        }
        if let Some(value) = self.known.lock().get(key) {
            return Ok(value.clone());
        }
        let value = self.view.get(key)?;
        self.found_bytes +=
            VALUE_BYTES + if let Value::Code(code) = &value { code.len() } else { 0 };
        self.known.lock().insert(*key, value.clone());
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.view.block_hash(number)
    }
}

#[test]
fn prefetching_threads_may_read_the_archive_if_their_job_may() {
    for leave in [Leave::None, Leave::until(Instant::now())] {
        let seen = Mutex::new(Vec::new());
        leave.during(|| side_by_side(3, || seen.lock().push(Leave::current())));
        assert_eq!(seen.into_inner(), [leave; 3]);
    }
}

//! Has the allocator give freed memory back while large reads come and go.
//!
//! It waits a second before it does so by itself, which suits payments. But large reads take and
//! free hundreds of megabytes in that time, on dozens of threads, and the node would keep twice what
//! its budget counts.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Duration;

/// Each time that large reads have asked for this much, there is a round of purges. It outlasts
/// them, and covers what they free on the way without having asked.
const ROUND_BYTES: usize = 32 << 20;
const ROUND_PURGES: usize = 25;
const PAUSE: Duration = Duration::from_millis(20);

static PURGE: OnceLock<fn()> = OnceLock::new();
static PURGER: OnceLock<Option<Thread>> = OnceLock::new();
static ASKED: AtomicUsize = AtomicUsize::new(0);

/// Names the function that makes this process's allocator return what is free. It may be slow.
pub fn install_purge(purge: fn()) {
    let _ = PURGE.set(purge);
}

pub(crate) fn note_asked(bytes: usize) {
    if ASKED.fetch_add(bytes, Relaxed) % ROUND_BYTES + bytes >= ROUND_BYTES
        && let Some(&purge) = PURGE.get()
        && let Some(purger) = PURGER.get_or_init(|| start(purge))
    {
        purger.unpark();
    }
}

fn start(purge: fn()) -> Option<Thread> {
    let purger = thread::Builder::new().name("rpc-purge".into()).spawn(move || {
        loop {
            thread::park();
            for _ in 0..ROUND_PURGES {
                purge();
                thread::sleep(PAUSE);
            }
        }
    });
    purger.ok().map(|purger| purger.thread().clone())
}

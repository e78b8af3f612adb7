//! The queues of the workers. Each kind of work has its own, so that no payment's check waits behind a
//! slow call's. The desk bounds what is in them.

use std::collections::VecDeque;
use std::thread::{self, Thread};

use forewarn_disk::Priority;
use forewarn_types::Niceness;
use parking_lot::{Mutex, MutexGuard};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Ordinary,
    Costly,
    /// One thread, which carries the lattice from block to block.
    Roots,
    /// Whole blocks that are applied already. These mostly wait for the disk.
    Late,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Ordinary, Self::Costly, Self::Roots, Self::Late];

    pub fn threads(self) -> (&'static str, usize) {
        [("check", 4), ("check-costly", 4), ("check-roots", 1), ("check-late", 6)][self as usize]
    }

    /// An answer waits for its check, and can do without its hint. So checks go before hinters.
    pub(super) fn niceness(self) -> Niceness {
        [Niceness::Api, Niceness::Costly, Niceness::Api, Niceness::Upkeep][self as usize]
    }

    pub(super) fn priority(self) -> Priority {
        [Priority::Needed, Priority::Guess, Priority::Guess, Priority::Audit][self as usize]
    }
}

/// It wakes the thread that slept last, whose caches are the warmest.
pub(super) struct Queue<T>(Mutex<Inner<T>>);

struct Inner<T> {
    items: VecDeque<T>,
    asleep: Vec<Thread>,
    is_closed: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self(Inner { items: VecDeque::new(), asleep: Vec::new(), is_closed: false }.into())
    }
}

impl<T> Queue<T> {
    pub fn push(&self, item: T) {
        let mut inner = self.0.lock();
        inner.items.push_back(item);
        let sleeper = inner.asleep.pop();
        drop(inner);
        sleeper.inspect(Thread::unpark);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().items.is_empty()
    }

    /// Waits for an item. `None` once it is closed.
    pub fn pop(&self) -> Option<T> {
        let (mut inner, own) = (self.0.lock(), thread::current());
        while inner.items.is_empty() && !inner.is_closed {
            inner.asleep.push(own.clone());
            MutexGuard::unlocked(&mut inner, thread::park);
            inner.asleep.retain(|sleeper| sleeper.id() != own.id());
        }
        inner.items.pop_front().filter(|_| !inner.is_closed)
    }

    pub fn close(&self) {
        let mut inner = self.0.lock();
        inner.is_closed = true;
        inner.asleep.iter().for_each(Thread::unpark);
    }
}

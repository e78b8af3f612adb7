//! The queues of the workers. Each kind of work has its own, so that no payment's check waits behind a
//! slow call's. The desk bounds what is in them.

use std::collections::VecDeque;
use std::thread::{self, Thread};

use forewarn_types::Niceness;
use parking_lot::{Mutex, MutexGuard};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Ordinary,
    /// Own transactions that had no hint here. They wait for the disk, which no hinted one should.
    Reading,
    Costly,
    /// One thread, which carries the lattice from block to block.
    Roots,
    /// Other followers' shares. They lack their values, and must not make this node late with its own.
    StandIn,
}

impl Lane {
    pub const ALL: [Self; 5] =
        [Self::Ordinary, Self::Reading, Self::Costly, Self::Roots, Self::StandIn];

    /// A piece without hints mostly waits for the disk, so there are more threads than a lane keeps busy.
    pub const fn threads(self) -> (&'static str, usize) {
        match self {
            Self::Ordinary => ("check", 6),
            Self::Reading => ("check-reading", 6),
            Self::Costly => ("check-costly", 6),
            Self::Roots => ("check-roots", 1),
            Self::StandIn => ("check-stand-in", 6),
        }
    }

    /// Every node's answers wait for a check, and only this node's for its API and its hinters.
    pub(super) fn niceness(self) -> Niceness {
        match self {
            Self::Ordinary | Self::Reading | Self::Costly | Self::Roots => Niceness::Pipeline,
            Self::StandIn => Niceness::Api,
        }
    }
}

/// It wakes the thread that slept last, whose caches are the warmest.
pub(super) struct Queue<T>(Mutex<Inner<T>>);

struct Inner<T> {
    items: VecDeque<T>,
    asleep: Vec<Thread>,
    /// Those that have been woken, and have yet to take an item.
    waking: usize,
    is_closed: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self(
            Inner { items: VecDeque::new(), asleep: Vec::new(), waking: 0, is_closed: false }
                .into(),
        )
    }
}

impl<T> Queue<T> {
    /// Wakes two threads, and each that finds more to do wakes two more. So the caller pays for few wake-ups, and
    /// on a busy node few threads do it all.
    pub fn push(&self, items: impl Iterator<Item = T>) {
        let mut inner = self.0.lock();
        inner.items.extend(items);
        Self::wake_next(inner);
    }

    fn wake_next(mut inner: MutexGuard<Inner<T>>) {
        let sleepers = [(); 2].map(|()| {
            let is_needed = inner.waking < inner.items.len();
            inner.asleep.pop_if(|_| is_needed).inspect(|_| inner.waking += 1)
        });
        drop(inner);
        sleepers.iter().flatten().for_each(Thread::unpark);
    }

    /// Waits for an item. `None` once it is closed.
    pub fn pop(&self) -> Option<T> {
        let (mut inner, own) = (self.0.lock(), thread::current());
        while inner.items.is_empty() && !inner.is_closed {
            inner.asleep.push(own.clone());
            MutexGuard::unlocked(&mut inner, thread::park);
            match inner.asleep.iter().position(|sleeper| sleeper.id() == own.id()) {
                Some(place) => drop(inner.asleep.remove(place)),
                None => inner.waking -= 1,
            }
        }
        let item = inner.items.pop_front().filter(|_| !inner.is_closed);
        Self::wake_next(inner);
        item
    }

    pub fn close(&self) {
        let mut inner = self.0.lock();
        inner.is_closed = true;
        inner.asleep.iter().for_each(Thread::unpark);
    }
}

#[test]
fn as_many_threads_work_at_once_as_there_are_items() {
    let (queue, all) = (Queue::default(), std::sync::Barrier::new(7));
    thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| std::iter::from_fn(|| queue.pop()).for_each(|_| _ = all.wait()));
        }
        for _ in 0..20 {
            queue.push(0..6);
            all.wait();
        }
        queue.close();
    });
}

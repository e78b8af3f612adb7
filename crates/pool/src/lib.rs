//! A few threads that take batches from one queue. Under load they nap and poll, so that nobody pays
//! to wake them and batches grow. With nothing in hand they sleep. Work goes to the first thread that
//! is awake and has room, so no more stay awake than it needs, and none has so much in hand that its
//! turns grow long.
//!
//! The queue has no bound of its own: whoever fills it counts what it has out.

#![forbid(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
#[cfg(not(test))]
use std::thread;
use std::time::{Duration, Instant};

use forewarn_types::Niceness;
#[cfg(not(test))]
use parking_lot::{Condvar, Mutex, MutexGuard};

#[cfg(test)]
use self::tests::{Condvar, Mutex, MutexGuard, thread};

#[cfg(test)]
mod tests;

/// About half of a disk read.
const NAP: Duration = Duration::from_micros(250);
/// Items that have waited this long are for any thread: the first may be busy, or off its core.
const OVERDUE: Duration = Duration::from_micros(1500);

/// So many in hand show that items come fast enough to be worth longer naps.
const BRISK: usize = 12;
/// After a turn that took its whole period. Without any, a thread that waits for the disk would spin.
const NAP_MIN: Duration = Duration::from_micros(50);

struct Queue<T> {
    items: VecDeque<T>,
    /// When the first of them came, or was left over.
    since: Instant,
    /// A bit for each thread that is awake and has room, and how many of those are napping.
    open: u64,
    napping: usize,
    asleep: usize,
    is_closed: bool,
}

struct Shared<T> {
    queue: Mutex<Queue<T>>,
    wake: Condvar,
    wake_at: usize,
    period: Option<Duration>,
}

/// Its threads end when it is dropped.
pub struct Pool<T>(Arc<Shared<T>>);

pub struct Shape {
    pub name: &'static str,
    pub threads: usize,
    pub niceness: Niceness,
    /// The most that a thread takes at once.
    pub batch_max: usize,
    /// So many items, waiting or in one thread's hands, are worth another thread.
    pub wake_at: usize,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(shape: &Shape) -> Self {
        Self::with(shape, None)
    }

    /// For work that is much cheaper in large batches. A thread with many in hand begins a turn about once a
    /// `period`. The turn's own time counts, so a busy thread does not nap on top of it.
    pub fn paced(shape: &Shape, period: Duration) -> Self {
        Self::with(shape, Some(period))
    }

    fn with(shape: &Shape, period: Option<Duration>) -> Self {
        let queue = Queue {
            items: VecDeque::new(),
            since: Instant::now(),
            open: 0,
            napping: 0,
            asleep: 0,
            is_closed: false,
        };
        Self(Arc::new(Shared {
            queue: queue.into(),
            wake: Condvar::new(),
            wake_at: shape.wake_at,
            period,
        }))
    }

    /// Each thread makes a worker, and calls it with batches, or with none while it has items in hand.
    /// It returns how many.
    pub fn start<W: FnMut(Vec<T>) -> usize>(
        &self,
        shape: &Shape,
        worker: impl Fn() -> W + Clone + Send + 'static,
    ) -> io::Result<()> {
        let Shape { name, niceness, batch_max, .. } = *shape;
        for rank in 0..shape.threads.min(u64::BITS as usize) {
            let (shared, worker) = (self.0.clone(), worker.clone());
            thread::Builder::new().name(format!("{name}-{rank}")).spawn(move || {
                niceness.set();
                let (mut worker, mut in_hand, mut nap) = (worker(), 0, NAP);
                while let Some(batch) = shared.take(rank, batch_max, in_hand, nap) {
                    let begun = Instant::now();
                    in_hand = worker(batch);
                    let period = shared.period.filter(|_| in_hand >= BRISK);
                    nap = period.map_or(NAP, |it| it.saturating_sub(begun.elapsed()).max(NAP_MIN));
                }
            })?;
        }
        Ok(())
    }

    pub fn push(&self, items: impl IntoIterator<Item = T>) {
        let mut queue = self.0.queue.lock();
        if queue.items.is_empty() {
            queue.since = Instant::now();
        }
        queue.items.extend(items);
        self.0.wake_if_needed(&queue);
    }
}

impl<T> Queue<T> {
    fn is_overdue(&self) -> bool {
        self.since.elapsed() > OVERDUE
    }
}

impl<T> Shared<T> {
    /// Whether the items are for any thread, and not only for the first that is awake.
    fn is_pressing(&self, queue: &Queue<T>) -> bool {
        let count = queue.items.len();
        count >= self.wake_at || count > 0 && (queue.open == 0 || queue.is_overdue())
    }

    fn wake_if_needed(&self, queue: &Queue<T>) {
        if queue.napping == 0 && self.is_pressing(queue) {
            self.wake.notify_one();
        }
    }

    fn take(&self, rank: usize, count_max: usize, in_hand: usize, nap: Duration) -> Option<Vec<T>> {
        let (mut queue, bit, has_room) = (self.queue.lock(), 1 << rank, in_hand < self.wake_at);
        let is_mine = |queue: &Queue<T>| match has_room {
            _ if queue.items.is_empty() => false,
            true => queue.open & (bit - 1) == 0 || self.is_pressing(queue),
            false => queue.open == 0 && queue.asleep == 0 || queue.is_overdue(),
        };
        queue.open &= !bit;
        if in_hand == 0 {
            queue.asleep += 1;
            self.wake.wait_while(&mut queue, |queue| !is_mine(queue) && !queue.is_closed);
            queue.asleep -= 1;
        } else if !is_mine(&queue) {
            queue.open |= if has_room { bit } else { 0 };
            queue.napping += usize::from(has_room);
            self.wake_if_needed(&queue);
            MutexGuard::unlocked(&mut queue, || thread::sleep(nap));
            queue.napping -= usize::from(has_room);
            queue.open &= !bit;
        }
        let may_take = in_hand == 0 || is_mine(&queue);
        let count = if may_take { queue.items.len().min(count_max) } else { 0 };
        let batch = queue.items.drain(..count).collect();
        queue.open |= if in_hand + count < self.wake_at { bit } else { 0 };
        self.wake_if_needed(&queue);
        (!queue.is_closed).then_some(batch)
    }
}

impl<T> Drop for Pool<T> {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.wake.notify_all();
    }
}

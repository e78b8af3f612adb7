//! A few threads that take batches from one queue. Under load they nap and poll, so that nobody pays
//! to wake them and batches grow. With nothing in hand they sleep.
//!
//! The queue has no bound of its own: whoever fills it counts what it has out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use forewarn_types::Niceness;
use parking_lot::{Condvar, Mutex, MutexGuard};

/// About half of a disk read.
const NAP: Duration = Duration::from_micros(250);

struct Queue<T> {
    items: VecDeque<T>,
    /// Threads that are neither asleep nor napping, and those that are napping.
    running: usize,
    napping: usize,
    is_closed: bool,
}

struct Shared<T> {
    queue: Mutex<Queue<T>>,
    wake: Condvar,
    wake_at: usize,
}

/// Its threads end when it is dropped.
pub(super) struct Pool<T>(Arc<Shared<T>>);

pub(super) struct Shape {
    pub name: &'static str,
    pub threads: usize,
    pub niceness: Niceness,
    /// The most that a thread takes at once.
    pub batch_max: usize,
    /// A backlog that is worth another thread, while those that are awake are all running.
    pub wake_at: usize,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(shape: &Shape) -> Self {
        let queue = Queue { items: VecDeque::new(), running: 0, napping: 0, is_closed: false };
        Self(Arc::new(Shared { queue: queue.into(), wake: Condvar::new(), wake_at: shape.wake_at }))
    }

    /// Each thread makes a worker, and calls it with batches, or with none while it returns true.
    pub fn start<W: FnMut(Vec<T>) -> bool>(
        &self,
        shape: &Shape,
        worker: impl Fn() -> W + Clone + Send + 'static,
    ) -> io::Result<()> {
        let Shape { name, niceness, batch_max, .. } = *shape;
        for rank in 0..shape.threads {
            let (shared, worker) = (self.0.clone(), worker.clone());
            thread::Builder::new().name(format!("{name}-{rank}")).spawn(move || {
                niceness.set();
                let (mut worker, mut is_busy) = (worker(), false);
                shared.queue.lock().running += 1;
                while let Some(batch) = shared.take(batch_max, is_busy) {
                    is_busy = worker(batch);
                }
            })?;
        }
        Ok(())
    }

    pub fn push(&self, items: impl IntoIterator<Item = T>) {
        let mut queue = self.0.queue.lock();
        queue.items.extend(items);
        self.0.wake_if_needed(&queue);
    }
}

impl<T> Shared<T> {
    fn wake_if_needed(&self, queue: &Queue<T>) {
        let wake_at = if queue.running == 0 { 1 } else { self.wake_at };
        if queue.napping == 0 && queue.items.len() >= wake_at {
            self.wake.notify_one();
        }
    }

    fn take(&self, count_max: usize, is_busy: bool) -> Option<Vec<T>> {
        let mut queue = self.queue.lock();
        queue.running -= 1;
        if is_busy && queue.items.len() < self.wake_at {
            queue.napping += 1;
            MutexGuard::unlocked(&mut queue, || thread::sleep(NAP));
            queue.napping -= 1;
        } else {
            self.wake.wait_while(&mut queue, |queue| queue.items.is_empty() && !queue.is_closed);
        }
        queue.running += 1;
        let count = queue.items.len().min(count_max);
        let batch = queue.items.drain(..count).collect();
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

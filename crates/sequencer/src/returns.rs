//! A bounded queue of candidates on their way back from the executor to the warmers.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::warmer::Ready;

pub(crate) struct Returns {
    queue: Mutex<VecDeque<Ready>>,
    /// Warmers ask often, and it is nearly always zero.
    len: AtomicUsize,
    len_max: usize,
}

impl Returns {
    pub fn new(len_max: usize) -> Self {
        Self { queue: Mutex::default(), len: AtomicUsize::new(0), len_max }
    }

    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    /// Gives the candidate back if the queue is full.
    pub fn push(&self, candidate: Ready) -> Option<Ready> {
        let mut queue = self.queue.lock();
        if queue.len() >= self.len_max {
            return Some(candidate);
        }
        queue.push_back(candidate);
        self.len.store(queue.len(), Relaxed);
        None
    }

    pub fn pop(&self) -> Option<Ready> {
        if self.len() == 0 {
            return None;
        }
        let mut queue = self.queue.lock();
        self.len.store(queue.len().saturating_sub(1), Relaxed);
        queue.pop_front()
    }
}

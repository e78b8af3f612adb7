//! Submissions that wait for a worker.
//!
//! The wait is bounded by refusing the oldest. Refusing only newcomers would bound the queue in
//! arrivals, which a node short of CPU can take many seconds to work off.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_types::Refusal;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::undecided::{Client, Verdict};

/// A wait this long is overload, and no hiccup.
const DELAY_MAX: Duration = Duration::from_millis(400);
/// What is kept of the queue then. Keeping more would only hold every wait near the limit.
const DELAY_KEPT: Duration = Duration::from_millis(100);
/// So few are no overload, however long they have waited: the node was held up.
const SHORT_LEN: usize = 8;

pub(crate) struct Submission {
    pub raw: Bytes,
    pub client: Client,
    pub room: OwnedSemaphorePermit,
    pub at: Instant,
}

#[derive(Default)]
pub(crate) struct Queue(Mutex<VecDeque<Submission>>);

impl Queue {
    pub fn len(&self) -> usize {
        self.0.lock().len()
    }

    /// Returns the new length.
    pub fn push(&self, submission: Submission) -> usize {
        self.shed_and(submission.at, |queue| {
            queue.push_back(submission);
            queue.len()
        })
    }

    pub fn take(&self, count: usize, now: Instant) -> Vec<Submission> {
        self.shed_and(now, |queue| queue.drain(..count.min(queue.len())).collect())
    }

    /// Both ends shed, because either thread may be the one that lacks a core.
    fn shed_and<T>(&self, now: Instant, change: impl FnOnce(&mut VecDeque<Submission>) -> T) -> T {
        let mut queue = self.0.lock();
        let mut stale = Vec::new();
        if queue.len() > SHORT_LEN
            && queue.front().is_some_and(|oldest| now > oldest.at + DELAY_MAX)
        {
            let count = queue.iter().take_while(|old| now > old.at + DELAY_KEPT).count();
            stale.extend(queue.drain(..count));
        }
        let result = change(&mut queue);
        drop(queue);
        for Submission { client, .. } in stale {
            client.tell(Verdict::Refused(Refusal::Overloaded, 0));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::{Semaphore, oneshot};

    use super::*;
    use crate::Wait;

    #[test]
    fn a_hiccup_refuses_nothing_and_a_long_wait_is_ended_from_either_side() {
        const LONG: usize = SHORT_LEN + 1;
        let (queue, start, room) = (Queue::default(), Instant::now(), Arc::new(Semaphore::new(99)));
        let after = |ms| start + Duration::from_millis(ms);
        let push = |count, ms| {
            let one = |_| {
                let (sender, verdict) = oneshot::channel();
                let client = Client { sender, wait: Wait::Receipt };
                let room = room.clone().try_acquire_owned().unwrap();
                queue.push(Submission { raw: Bytes::new(), client, room, at: after(ms) });
                verdict
            };
            (0..count).map(one).collect::<Vec<_>>()
        };
        let refused = |verdicts: Vec<oneshot::Receiver<Verdict>>| {
            verdicts.into_iter().all(|mut verdict| {
                matches!(verdict.try_recv(), Ok(Verdict::Refused(Refusal::Overloaded, _)))
            })
        };
        push(LONG, 0);
        assert_eq!(queue.take(99, after(300)).len(), LONG);

        let (old, _recent, last) = (push(LONG, 300), push(1, 650), push(LONG, 710));
        assert!(refused(old));
        assert_eq!(queue.take(1, after(720))[0].at, after(650));
        assert!(queue.take(1, after(1200)).is_empty());
        assert!(refused(last));

        push(SHORT_LEN, 1200);
        assert_eq!(queue.take(99, after(9000)).len(), SHORT_LEN);
        assert_eq!(room.available_permits(), 99);
    }
}

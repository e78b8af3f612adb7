//! Puts payments before reads on the threads that serve both.
//!
//! The runtime runs connections in the order in which they become ready, so a payment would wait behind every
//! read that came before it, and its receipt again. Instead, reads wait here once they are parsed, and only a few
//! start each time that the runtime has gone through its queue. No thread idles while any wait.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio_util::task::AbortOnDropHandle;

/// A round is about half a millisecond of work, counted in calls. A request costs as much as a few more.
const ROUND_CALLS: isize = 128;
const REQUEST_CALLS: isize = 3;
/// A read that has waited for longer is refused.
const WAIT_MAX: Duration = Duration::from_secs(2);

pub(crate) struct ReadQueue {
    shared: Arc<Shared>,
    _rounds: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_waiting: Notify,
}

#[derive(Default)]
struct Queue {
    /// What may still start in this round. Nobody waits while there is any.
    room: isize,
    /// The memory budget bounds them, as it does all requests.
    waiting: VecDeque<(Instant, isize, oneshot::Sender<()>)>,
}

impl ReadQueue {
    pub fn start() -> Self {
        let shared = Arc::<Shared>::default();
        shared.queue.lock().room = ROUND_CALLS;
        Self { _rounds: AbortOnDropHandle::new(tokio::spawn(shared.clone().run())), shared }
    }

    /// What a request of so many `reads` must await, if anything. That fails after [`WAIT_MAX`].
    pub fn join(&self, reads: usize) -> Option<oneshot::Receiver<()>> {
        let (mut queue, cost) = (self.shared.queue.lock(), REQUEST_CALLS + reads as isize);
        if queue.room > 0 {
            queue.room -= cost;
            return None;
        }
        let (start, turn) = oneshot::channel();
        queue.waiting.push_back((Instant::now(), cost, start));
        drop(queue);
        self.shared.has_waiting.notify_one();
        Some(turn)
    }
}

impl Shared {
    async fn run(self: Arc<Self>) {
        loop {
            self.has_waiting.notified().await;
            go_last().await;
            self.next_round(Instant::now()).into_iter().for_each(|start| _ = start.send(()));
        }
    }

    fn next_round(&self, now: Instant) -> Vec<oneshot::Sender<()>> {
        let (mut queue, mut round) = (self.queue.lock(), Vec::new());
        queue.room = ROUND_CALLS;
        while queue.room > 0
            && let Some((since, cost, start)) = queue.waiting.pop_front()
        {
            // A refusal is work too, though not for each call.
            let is_in_time = now < since + WAIT_MAX;
            queue.room -= if is_in_time { cost } else { 1 };
            round.extend(is_in_time.then_some(start));
        }
        if !queue.waiting.is_empty() {
            self.has_waiting.notify_one();
        }
        round
    }
}

/// Returns once this thread has looked at the sockets, and has run all that was ready by then.
async fn go_last() {
    tokio::task::yield_now().await;
    // That may put a task first, and one that wakes itself goes last.
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[tokio::test]
async fn a_read_that_has_waited_too_long_is_refused() {
    let queue = ReadQueue::start();
    assert!(queue.join(ROUND_CALLS as usize).is_none());
    let mut turn = queue.join(1).unwrap();
    assert!(queue.shared.next_round(Instant::now() + WAIT_MAX).is_empty());
    assert_eq!(turn.try_recv(), Err(oneshot::error::TryRecvError::Closed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_payment_overtakes_thousands_of_reads_and_they_all_run() {
    let run = async {
        let (queue, done) = (Arc::new(ReadQueue::start()), Arc::new(Mutex::new(Vec::new())));
        let reads = Vec::from_iter((0..5_000).map(|read| {
            let (queue, done) = (queue.clone(), done.clone());
            tokio::spawn(async move {
                if let Some(turn) = queue.join(1) {
                    turn.await.unwrap();
                }
                done.lock().push(read);
            })
        }));
        // A payment's every step waits for one pass through the runtime's queue.
        let (mut seen, mut passes) = (0, 0);
        while seen < reads.len() {
            go_last().await;
            let before = std::mem::replace(&mut seen, done.lock().len());
            assert!(seen - before <= ROUND_CALLS as usize, "{before}, then {seen}");
            passes += 1;
        }
        assert!(passes < 1_000, "{passes}");
    };
    tokio::spawn(run).await.unwrap();
}

//! Asks the leader how far the chain has got, on behalf of any number of reads at once.
//!
//! One question is in flight at a time, and a read never joins it, only the next one: a client may
//! have been given a receipt elsewhere after the leader answered the question in flight.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::Backend;

const WAITERS_MAX: usize = 1 << 16;
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// After a question that served this many reads, the next waits a moment, so that a busy node
/// costs the leader under a thousand questions a second and a quiet one adds no delay.
const BUSY_WAITERS: usize = 4;
const BUSY_PAUSE: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct LeaderHead {
    waiters: mpsc::Sender<oneshot::Sender<u64>>,
    unanswered: Arc<AtomicBool>,
}

impl LeaderHead {
    pub fn start(backend: Arc<dyn Backend>) -> Self {
        let (waiters, queue) = mpsc::channel(WAITERS_MAX);
        let unanswered = Arc::default();
        tokio::spawn(ask(backend, queue, Arc::clone(&unanswered)));
        Self { waiters, unanswered }
    }

    /// A block that covers everything receipted before this call. Waits for as long as there is
    /// no leader; `None` if too many are waiting.
    pub async fn get(&self) -> Option<u64> {
        let (waiter, head) = oneshot::channel();
        self.waiters.try_send(waiter).ok()?;
        head.await.ok()
    }

    /// Whether no leader has answered for a while, so that waiting for one is likely in vain.
    pub fn is_unanswered(&self) -> bool {
        self.unanswered.load(Relaxed)
    }
}

async fn ask(
    backend: Arc<dyn Backend>,
    mut queue: mpsc::Receiver<oneshot::Sender<u64>>,
    unanswered: Arc<AtomicBool>,
) {
    let mut waiters = Vec::new();
    while queue.recv_many(&mut waiters, WAITERS_MAX).await > 0 {
        let head = loop {
            let mut question = backend.leader_head();
            let answer = match timeout(ANSWER_TIMEOUT, &mut question).await {
                Ok(answer) => answer,
                // Asking afresh would never hear a leader that is always this slow.
                Err(_) => {
                    unanswered.store(true, Relaxed);
                    question.await
                }
            };
            if let Some(head) = answer {
                break head;
            }
            if queue.is_closed() {
                return;
            }
            unanswered.store(true, Relaxed);
            sleep(RETRY_PAUSE).await;
            waiters.retain(|waiter| !waiter.is_closed());
            let room = WAITERS_MAX.saturating_sub(waiters.len());
            waiters.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
        };
        unanswered.store(false, Relaxed);
        let busy = waiters.len() >= BUSY_WAITERS;
        for waiter in waiters.drain(..) {
            let _ = waiter.send(head);
        }
        if busy {
            sleep(BUSY_PAUSE).await;
        }
    }
}

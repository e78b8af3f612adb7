//! A batch is answered whole, so its client cannot learn of a refusal while another of its calls
//! waits. That call may be waiting for the very nonce that was refused, or for one that is caught in
//! another batch. So a transaction that is refused for load is offered again meanwhile.

use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forewarn_types::Refusal;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::SubmitError;

/// Longer than an overloaded leader's queue, so that a batch that is only queued offers nothing twice.
const OFFER_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// One request's.
#[derive(Default)]
pub(crate) struct Submissions {
    undecided: AtomicUsize,
    all_decided: Notify,
}

struct Undecided<'a>(&'a Submissions);

impl Drop for Undecided<'_> {
    fn drop(&mut self) {
        if self.0.undecided.fetch_sub(1, SeqCst) == 1 {
            self.0.all_decided.notify_waiters();
        }
    }
}

impl Submissions {
    /// `submit` is given the time that is left.
    pub async fn run<T, F: Future<Output = Result<T, SubmitError>>>(
        &self,
        mut left: Duration,
        mut submit: impl FnMut(Duration) -> F,
    ) -> Result<T, SubmitError> {
        let end = Instant::now() + left;
        loop {
            self.undecided.fetch_add(1, SeqCst);
            let undecided = Undecided(self);
            let result = submit(left).await;
            drop(undecided);
            if !matches!(result, Err(SubmitError::Refused(Refusal::Overloaded))) {
                return result;
            }
            // A refusal is a better answer than an unknown outcome, which a late try could end in.
            let has_time = Instant::now() + 4 * OFFER_AGAIN_AFTER < end;
            if !has_time || !Box::pin(self.stays_undecided()).await {
                return Err(SubmitError::Refused(Refusal::Overloaded));
            }
            left = end.saturating_duration_since(Instant::now());
        }
    }

    async fn stays_undecided(&self) -> bool {
        let all_decided = pin!(self.all_decided.notified());
        self.undecided.load(SeqCst) > 0 && timeout(OFFER_AGAIN_AFTER, all_decided).await.is_err()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use tokio::time::sleep;

    use super::*;

    /// Whether a call that is refused twice gets through beside one that waits, its tries, and the
    /// batch's milliseconds.
    async fn beside(wait_ms: u64, timeout_ms: u64) -> (bool, u32, u128) {
        let (submissions, tries, start) = (Submissions::default(), Cell::new(0), Instant::now());
        let left = Duration::from_millis(timeout_ms);
        let waiting = submissions.run(left, |_| async {
            sleep(Duration::from_millis(wait_ms)).await;
            Ok(())
        });
        let refused = submissions.run(left, |_| {
            let is_refused = tries.replace(tries.get() + 1) < 2;
            ready(if is_refused { Err(SubmitError::Refused(Refusal::Overloaded)) } else { Ok(()) })
        });
        let (_, refused) = tokio::join!(biased; waiting, refused);
        (refused.is_ok(), tries.get(), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_call_is_offered_again_only_while_its_batch_is_held_up() {
        assert_eq!(beside(100, 10_000).await, (false, 1, 100));
        assert_eq!(beside(300, 10_000).await, (false, 2, 300));
        assert_eq!(beside(5000, 10_000).await, (true, 3, 5000));
        assert_eq!(beside(800, 900).await, (false, 1, 800));
    }
}

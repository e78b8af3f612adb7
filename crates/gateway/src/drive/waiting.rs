//! A call that waits for its verdict. Its timeout and the gateway's choice of it exclude each other, so no
//! credit is spent on a call that is told of a timeout.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::{Answer, Client, SubmitError, Verdict};

/// The gateway's end.
pub(super) struct Waiting {
    sender: oneshot::Sender<(Verdict, Instant)>,
    standing: Standing,
    pub id: u64,
    pub tag: Option<u64>,
}

/// What a call is told if its time ends now. Whichever comes first takes it: that end, or a success.
#[derive(Clone)]
pub(super) struct Standing(Arc<Mutex<Option<SubmitError>>>);

impl Standing {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(SubmitError::Unknown))))
    }

    pub fn wait(&self) -> (Waiting, oneshot::Receiver<(Verdict, Instant)>) {
        let (sender, verdict) = oneshot::channel();
        (Waiting { sender, standing: self.clone(), id: 0, tag: None }, verdict)
    }

    /// `answer`, unless the deadline comes before the call is chosen. Its `None` proves nothing.
    pub async fn until(
        &self,
        deadline: Instant,
        answer: impl Future<Output = Option<Answer>>,
    ) -> Answer {
        let mut answer = pin!(answer);
        let answer = match timeout_at(deadline.into(), answer.as_mut()).await {
            Ok(answer) => answer,
            Err(_) => match self.take() {
                Some(error) => return Err(error),
                None => answer.await,
            },
        };
        answer.unwrap_or(Err(SubmitError::Unknown))
    }

    fn take(&self) -> Option<SubmitError> {
        self.0.lock().take()
    }
}

impl Waiting {
    /// Its client may have stopped waiting.
    pub fn tell(self, verdict: Verdict, at: Instant) {
        let _ = self.sender.send((verdict, at));
    }
}

impl Client for Waiting {
    fn has_gone(&self) -> bool {
        self.sender.is_closed()
    }

    fn choose(&self) -> bool {
        !self.has_gone() && self.standing.take().is_some()
    }

    fn id(&self) -> u64 {
        self.id
    }

    fn tag(&self) -> Option<u64> {
        self.tag
    }

    fn note_error(&self, error: &SubmitError) {
        self.standing.0.lock().iter_mut().for_each(|told| told.clone_from(error));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A call whose time has ended, though it has yet to notice.
    fn overdue() -> (Waiting, impl Future<Output = Option<SubmitError>>) {
        let standing = Standing::new();
        let (waiting, verdict) = standing.wait();
        let answer = async {
            match verdict.await.ok()?.0 {
                Verdict::Answer(answer) => Some(answer),
                Verdict::Search(_) => None,
            }
        };
        (waiting, async move { standing.until(Instant::now(), answer).await.err() })
    }

    #[tokio::test]
    async fn a_call_that_is_chosen_as_its_time_ends_gets_its_verdict() {
        let (waiting, told) = overdue();
        assert!(waiting.choose());
        let late = async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            waiting.tell(Verdict::Answer(Err(SubmitError::Undated)), Instant::now());
        };
        assert_eq!(tokio::join!(biased; told, late).0, Some(SubmitError::Undated));
    }

    #[tokio::test]
    async fn a_call_whose_time_has_ended_is_told_what_is_known_and_cannot_be_chosen() {
        let (waiting, told) = overdue();
        waiting.note_error(&SubmitError::Duplicate);
        assert_eq!(told.await, Some(SubmitError::Duplicate));
        assert!(!waiting.choose());
    }
}

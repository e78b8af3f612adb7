//! A client's payment, through whichever node is the source.
//!
//! A call that its session's end leaves unanswered goes to the next source, with its first date. The first
//! copy may still be applied, so only a final refusal is then passed on.

use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_rpc::{Arrival, Batch, SubmitError};
use forewarn_types::Refusal;
use tokio::time::timeout;

use super::Uplink;
use crate::message::{Outcome, Payment};

/// As long as a member's calls wait for a leader.
const SOURCE_WAIT: Duration = Duration::from_millis(1_500);

/// The transaction is in a block up to this one, and whether this call is the first to be told.
pub type Applied = (u64, bool);

impl Uplink {
    /// The caller gives up at the `deadline`.
    pub async fn submit(
        &self,
        raw: &Bytes,
        batch: Option<Batch>,
        arrival: Arrival,
        deadline: Instant,
    ) -> Result<Applied, SubmitError> {
        let (mut sessions, mut has_copy) = (self.current.subscribe(), false);
        loop {
            let open = async {
                let open =
                    sessions.wait_for(|it| it.as_ref().is_some_and(|it| !it.outbox.is_closed()));
                open.await.ok()?.clone()
            };
            let outcome = match timeout(SOURCE_WAIT, open).await.ok().flatten() {
                None if has_copy => continue,
                None => Some(Outcome::Unavailable),
                Some(session) => {
                    let payment = |call| Payment {
                        call,
                        raw: raw.clone(),
                        batch: batch.as_ref().map(Batch::id),
                        earliest_us: session.time_us(arrival.earliest),
                        timeout_ms: (deadline - Instant::now()).as_millis() as u32,
                    };
                    match session.call(payment) {
                        Some(answer) => answer.await,
                        None if session.outbox.is_closed() => continue,
                        None => Some(Outcome::Refused(Refusal::Overloaded)),
                    }
                }
            };
            match outcome {
                Some(outcome) => return judge(outcome, has_copy),
                None => has_copy = true,
            }
        }
    }
}

fn judge(outcome: Outcome, has_copy: bool) -> Result<Applied, SubmitError> {
    match outcome {
        Outcome::First(block) => Ok((block, true)),
        Outcome::Repeat(through) => Ok((through, false)),
        Outcome::Refused(refusal) if !has_copy || refusal.is_final() => {
            Err(SubmitError::Refused(refusal))
        }
        Outcome::Unavailable if !has_copy => Err(SubmitError::Unavailable),
        _ => Err(SubmitError::Unknown),
    }
}

#[test]
fn a_call_is_not_refused_while_its_first_copy_may_be_applied() {
    let expired = Refusal::Expired { deadline_ms: 1 };
    assert_eq!(judge(Outcome::Refused(expired.clone()), true), Err(SubmitError::Refused(expired)));
    for outcome in [Outcome::Refused(Refusal::Invalid("no funds".into())), Outcome::Unavailable] {
        assert_ne!(judge(outcome.clone(), false), Err(SubmitError::Unknown));
        assert_eq!(judge(outcome, true), Err(SubmitError::Unknown));
    }
}

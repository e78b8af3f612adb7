//! A client's payment, through whichever node is the source.
//!
//! A call that its session's end leaves unanswered goes to the next source, with its first date. The first
//! copy may still be applied, so only a final refusal is then passed on. If it was, the call still succeeds,
//! as long as the first source [remembers](crate::credits) choosing it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_rpc::{Arrival, Batch, SubmitError};
use forewarn_types::{NodeId, Refusal};
use futures::future::select_all;
use tokio::time::timeout;

use super::Uplink;
use crate::credits::{CallId, Credit};
use crate::message::{Outcome, Payment};

/// As long as a member's calls wait for a leader.
const SOURCE_WAIT: Duration = Duration::from_millis(1_500);
/// Mail may be lost, and takes its old way for a moment after a change of source.
const RECALL_INTERVAL: Duration = Duration::from_millis(250);
const RECALLS: usize = 4;

/// The transaction is in a block up to this one, and whether this call is the first to be told. That is unknown
/// if a source which had a copy of the call is silent.
pub type Applied = (u64, Option<bool>);

impl Uplink {
    /// The caller gives up at the `deadline`.
    pub async fn submit(
        &self,
        raw: &Bytes,
        batch: Option<Batch>,
        arrival: Arrival,
        deadline: Instant,
    ) -> Result<Applied, SubmitError> {
        let (mut sessions, mut copies) = (self.current.subscribe(), Vec::new());
        loop {
            let has_copy = !copies.is_empty();
            let open = async {
                let open = sessions.wait_for(|it| it.as_ref().is_some_and(|it| it.takes_calls()));
                open.await.ok()?.clone()
            };
            let outcome = match timeout(SOURCE_WAIT, open).await.ok().flatten() {
                None if has_copy => continue,
                None => Outcome::Unavailable,
                Some(session) => {
                    let payment = |call| Payment {
                        call,
                        raw: raw.clone(),
                        batch: batch.as_ref().map(Batch::id),
                        earliest_us: session.time_us(arrival.earliest),
                        timeout_ms: (deadline - Instant::now()).as_millis() as u32,
                    };
                    match session.call(payment) {
                        Some(answer) => match answer.await {
                            Ok(outcome) => outcome,
                            Err(call) => {
                                copies.push((session.source, (session.number, call)));
                                continue;
                            }
                        },
                        None if session.outbox.is_closed() => continue,
                        None => Outcome::Refused(Refusal::Overloaded),
                    }
                }
            };
            if has_copy
                && matches!(outcome, Outcome::Repeat(_))
                && let Some(block) = self.recall(&copies).await
            {
                return Ok((block, Some(true)));
            }
            return judge(outcome, has_copy);
        }
    }

    /// The block, if one of those sources chose its copy.
    async fn recall(&self, copies: &[(NodeId, CallId)]) -> Option<u64> {
        let mut given =
            select_all(copies.iter().map(|it| Box::pin(self.post.credits.expect(it.1))));
        for _ in 0..RECALLS {
            copies
                .iter()
                .for_each(|&(source, call)| self.post.send_credit(source, Credit::Ask(call)));
            if let Ok((block, ..)) = timeout(RECALL_INTERVAL, &mut given).await {
                return block;
            }
        }
        None
    }
}

fn judge(outcome: Outcome, has_copy: bool) -> Result<Applied, SubmitError> {
    match outcome {
        Outcome::First(block) => Ok((block, Some(true))),
        Outcome::Repeat(through) => Ok((through, (!has_copy).then_some(false))),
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

#[test]
fn a_call_whose_first_copy_may_have_made_the_payment_is_no_duplicate() {
    assert_eq!(judge(Outcome::Repeat(7), false), Ok((7, Some(false))));
    assert_eq!(judge(Outcome::Repeat(7), true), Ok((7, None)));
}

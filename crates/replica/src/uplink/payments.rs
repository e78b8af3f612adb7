//! A client's payment, through whichever node is the source.
//!
//! A call that its session's end leaves unanswered goes to the next source, with its first date. The first
//! copy may still be applied, so only a final refusal is then passed on. If it was, the call still succeeds:
//! the block names its tag, or the first source [remembers](crate::credits) choosing it. A call to a source that has
//! only fallen silent goes to the next too, and both answers are awaited.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_rpc::{Arrival, Batch, SubmitError};
use forewarn_types::tagged::Raw;
use forewarn_types::{Address, NodeId};
use futures::StreamExt;
use futures::future::select_all;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{timeout, timeout_at};

use super::Uplink;
use super::session::{Reply, Session};
use crate::credits::{CallId, Credit};
use crate::message::{Message, Outcome, Payment};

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
        (raw, tag): (&Bytes, Option<u64>),
        batch: Option<Batch>,
        arrival: Arrival,
        deadline: Instant,
    ) -> Result<Applied, SubmitError> {
        let payment = |session: &Session| Payment {
            call: 0,
            raw: raw.clone(),
            batch: batch.as_ref().map(Batch::id),
            earliest_us: session.time_us(arrival.earliest),
            timeout_ms: (deadline - Instant::now()).as_millis() as u32,
            tag,
        };
        let (outcome, copies) = deliver(self.current.subscribe(), &payment).await;
        let has_copy = !copies.is_empty();
        if has_copy
            && matches!(outcome, Outcome::Repeat(_))
            && let Some(block) = self.recall(&copies).await
        {
            return Ok((block, Some(true)));
        }
        judge(outcome, has_copy)
    }

    /// See [`Message::Strand`].
    pub fn strand(&self, batch: &Batch, (sender, nonce): (Address, u64)) {
        let message = Message::Strand(batch.id(), Raw(sender), nonce);
        self.current.borrow().iter().for_each(|it| _ = it.outbox.push(&message));
    }

    /// See [`Message::Release`].
    pub fn release(&self, tag: u64) {
        self.current.borrow().iter().for_each(|it| _ = it.outbox.push(&Message::Release(tag)));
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

type Sessions = watch::Receiver<Option<Arc<Session>>>;

/// Returns the answer that says most, and the copies whose sessions ended without one.
async fn deliver(
    mut sessions: Sessions,
    payment: &impl Fn(&Session) -> Payment,
) -> (Outcome, Vec<(NodeId, CallId)>) {
    let (mut open, mut lost) = (FuturesUnordered::new(), Vec::new());
    // The session of the newest copy, while that is open.
    let (mut last, mut best) = (None::<Arc<Session>>, None);
    loop {
        let send_again = async {
            if let Some(last) = &last {
                let _ = last.is_forsaken.subscribe().wait_for(|it| *it).await;
            }
            send(&mut sessions, payment).await
        };
        tokio::select! {
            biased;
            Some(reply) = open.next() => {
                let (source, call, outcome): Reply = reply;
                last.take_if(|it| it.number == call.0);
                match outcome {
                    Some(outcome) => best = best.into_iter().chain([outcome]).max_by_key(weight),
                    None => {
                        lost.push((source, call));
                        best.take_if(|it| !matches!(it, Outcome::Repeat(_)));
                    }
                }
            }
            sent = send_again, if best.is_none() => match sent {
                Ok((session, answer)) => {
                    open.push(answer);
                    last = Some(session);
                }
                Err(refusal) if open.is_empty() && lost.is_empty() => best = Some(refusal),
                Err(_) => {}
            },
        }
        if let Some(outcome) = best.take_if(|it| open.is_empty() || weight(it) >= DECISIVE) {
            return (outcome, lost);
        }
    }
}

/// Waits for a source, and for room in its outbox. Fails with the answer for a call that has not left.
async fn send<F: Fn(&Session) -> Payment>(
    sessions: &mut Sessions,
    payment: &F,
) -> Result<(Arc<Session>, impl Future<Output = Reply> + use<F>), Outcome> {
    let until = tokio::time::Instant::now() + SOURCE_WAIT;
    loop {
        let open = async {
            let open = sessions.wait_for(|it| it.as_ref().is_some_and(|it| it.takes_calls()));
            open.await.ok()?.clone()
        };
        let session = timeout_at(until, open).await.ok().flatten().ok_or(Outcome::Unavailable)?;
        let freed = session.outbox.freed.notified();
        if let Some(answer) = session.call(payment(&session)) {
            return Ok((session.clone(), answer));
        } else if !session.outbox.is_closed() {
            timeout_at(until, freed).await.map_err(|_| Outcome::overloaded())?;
        }
    }
}

/// No other copy's answer can change an outcome of this weight.
const DECISIVE: u8 = 3;

fn weight(outcome: &Outcome) -> u8 {
    match outcome {
        Outcome::First(_) => DECISIVE + 1,
        Outcome::Refused(refusal) if refusal.is_final() => DECISIVE,
        Outcome::Repeat(_) => 2,
        Outcome::Unknown => 1,
        Outcome::Refused(_) | Outcome::Unavailable => 0,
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
    use forewarn_types::Refusal;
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

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::{FutureExt, poll};
    use tokio::task::unconstrained;

    use super::*;

    fn of(bytes: usize, batch: Option<u64>) -> impl Fn(&Session) -> Payment {
        move |_| Payment {
            call: 0,
            raw: vec![0; bytes].into(),
            batch,
            earliest_us: 0,
            timeout_ms: 0,
            tag: None,
        }
    }

    /// It has just heard its source, whatever the machine's delays.
    fn session(source: NodeId) -> Arc<Session> {
        Arc::new(Session::heard_for_ever(source))
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_to_a_silent_source_goes_to_the_next_too_and_either_may_succeed() {
        for (new_says, old_says, best) in [
            (Outcome::First(7), None, Outcome::First(7)),
            (Outcome::Repeat(7), Some(Outcome::First(7)), Outcome::First(7)),
            (Outcome::Unavailable, Some(Outcome::Repeat(7)), Outcome::Repeat(7)),
        ] {
            let ([old, new], payment) = ([1, 2].map(session), of(100, None));
            let (current, sessions) = watch::channel(Some(old.clone()));
            let mut call = pin!(deliver(sessions, &payment));
            assert!(poll!(&mut call).is_pending());
            current.send_replace(Some(new.clone()));
            assert!(poll!(&mut call).is_pending() && new.outbox.bytes() == 0);
            old.is_forsaken.send_replace(true);
            assert!(poll!(&mut call).is_pending() && new.outbox.bytes() > 0);
            new.answer(0, new_says);
            if let Some(outcome) = old_says {
                assert!(poll!(&mut call).is_pending());
                old.answer(0, outcome);
            }
            assert_eq!(call.now_or_never(), Some((best, Vec::new())));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_payments_wait_for_the_link_and_a_single_one_passes_them() {
        let (source, large, small) = (session(1), of(120_000, Some(1)), of(100, None));
        let (_current, sessions) = watch::channel(Some(source.clone()));
        let mut calls = Vec::from_iter(
            (0..100).map(|_| Box::pin(unconstrained(deliver(sessions.clone(), &large)))),
        );
        let mut sent = 0;
        while sent < 100 * 120_000 {
            assert!(calls.iter_mut().all(|it| it.now_or_never().is_none()));
            let (before, mut single) =
                (source.outbox.bytes(), pin!(deliver(sessions.clone(), &small)));
            assert!(
                poll!(&mut single).is_pending()
                    && source.outbox.bytes() > before
                    && before > 120_000
            );
            sent += source.outbox.take(Instant::now()).unwrap().len();
        }
    }
}

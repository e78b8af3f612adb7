//! One HTTP body or WebSocket message, from its bytes to its reply.
//!
//! The calls of a batch run concurrently. Every block tag in them names the same block, so a batch
//! is a consistent snapshot.

mod chain;
mod retries;
mod rights;
mod sharing;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use forewarn_ledger::Ledger;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, oneshot};
use tokio::task::unconstrained;
use tokio::time::sleep;

use self::chain::Head;
pub(crate) use self::chain::{FoundReceipt, strictly, strictly_at};
use self::sharing::Sharing;
use crate::Arrival;
use crate::Batch;
use crate::api::Api;
use crate::attempt::Attempt;
use crate::budget::{Claim, Hold};
use crate::clients::Client;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{
    CALL_BYTES, INLINE_BODY_BYTES_MAX, INLINE_READ_BYTES_MAX, INLINE_READS_MAX, PENDING_WAIT,
    POLL_BYTES_MAX, POLL_OVERRUN_BYTES, REPLY_BYTES_MAX, SHORT_ANSWER_BYTES, SMALL_BYTES_MAX,
};
use crate::methods::{self, Subscriber};
use crate::protocol::{Body, Call};
use crate::reply::{Fate, Reply, ReplyWriter};
use crate::seat::{Aside, Seat};

pub(crate) const RECOVERING: &str = "the node is recovering and serves nothing yet; try another";
const CLOSING: &str =
    "the node is stopping or cut off, and is closing this connection; try another";
const RECOVERY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(crate) enum Origin<'a> {
    Http(&'a Seat),
    Socket(&'a Seat, &'a Subscriber),
    /// Relayed by another node, and so never relayed again.
    Peer,
}

pub(crate) struct Request<'a> {
    pub api: &'a Arc<Api>,
    pub client: &'a Arc<Client>,
    pub origin: Origin<'a>,
    pub arrived: Arrival,
    pub attempt: Attempt,
    /// Whether its client is known to read a reply of any size. Otherwise it may be viem.
    pub reads_any_size: bool,
    /// Whether `latest` must fail if it is not known to be current.
    pub refuses_stale: bool,
    /// If it has several calls.
    pub batch: Option<Batch>,
    /// Its payments are refused, since the node is [behind](crate::backlog).
    pub is_shed: bool,
    /// Or why the request is not served.
    ledger: std::result::Result<Ledger, &'static str>,
    /// It was admitted while the node was recovering, by an access that may be old.
    is_client_doubted: bool,
    head: OnceCell<Option<Head>>,
    caught_up: OnceCell<bool>,
    /// Whether a call may need `head` to be current, in which case it must wait for a leader.
    strict: bool,
    /// When the waits for that end.
    deadline: tokio::time::Instant,
    /// Whether one of them has ended in vain.
    is_behind: AtomicBool,
    /// Its payments that the node did not take.
    untaken: AtomicU32,
    /// Its calls that each kind of quota has refused.
    over_quota: [AtomicU32; 2],
    /// In a batch with polls.
    sharing: Option<Box<Sharing>>,
    held: Mutex<Held>,
}

/// What a request keeps until its reply has been sent.
struct Held {
    hold: Hold,
    /// The size of its reads' results.
    results: usize,
    aside: Option<Aside>,
    awaiting: Vec<oneshot::Sender<Fate>>,
    /// The filters that have heard of this second try.
    recalled: Vec<U128>,
}

impl<'a> Request<'a> {
    /// `hold` counts the body.
    pub fn new(
        api: &'a Arc<Api>,
        client: &'a Arc<Client>,
        origin: Origin<'a>,
        hold: Hold,
        arrived: Instant,
    ) -> Self {
        Self {
            api,
            client,
            origin,
            arrived: Arrival { earliest: arrived, is_relayed: false, client: 0 },
            attempt: Attempt::default(),
            reads_any_size: false,
            refuses_stale: false,
            batch: None,
            is_shed: false,
            ledger: api.backend.ledger().ok_or(RECOVERING),
            is_client_doubted: false,
            head: OnceCell::new(),
            caught_up: OnceCell::new(),
            strict: false,
            deadline: tokio::time::Instant::now() + PENDING_WAIT,
            is_behind: AtomicBool::new(false),
            untaken: AtomicU32::new(0),
            over_quota: Default::default(),
            sharing: None,
            held: Mutex::new(Held {
                hold,
                results: 0,
                aside: None,
                awaiting: Vec::new(),
                recalled: Vec::new(),
            }),
        }
    }

    /// Makes it fail at once, and change nothing, as it would at a recovering node.
    pub fn turn_away(&mut self) {
        self.ledger = Err(CLOSING);
    }

    /// Keeps the chain from a request that was admitted while the node was recovering.
    pub fn keep_recovering(&mut self) {
        (self.ledger, self.is_client_doubted) = (Err(RECOVERING), true);
    }

    /// Empty if the body holds only notifications.
    pub async fn reply(mut self, body: &[u8]) -> Reply {
        self.step_aside_if(body.len() > INLINE_BODY_BYTES_MAX).await;
        let body = match Body::parse(body, self.api.limits.batch_calls_max) {
            Ok(body) => body,
            Err(error) => return Reply::refusal(error),
        };
        let calls = body.calls();
        if let Err(error) = self.take_on(&body).await {
            return self.refuse(body, &error);
        }
        if let Err(error) = self.take_turn(calls).await {
            return self.refuse(body, &error);
        }
        let is_only = |method| matches!(calls, [it] if it.open().is_ok_and(|it| it.0 == method));
        // web3.py asks for the chain's id after each payment, and reports the payment as failed if five
        // tries fail. So each waits for a recovery to end, unless a balancer will try another node.
        let asks_id = self.ledger.is_err() && is_only("eth_chainId");
        if asks_id && self.attempt.request.is_none() {
            Box::pin(self.await_recovery()).await;
        }
        let reads = || calls.iter().filter_map(Call::read_bytes);
        let bulk =
            reads().count() > INLINE_READS_MAX || reads().sum::<usize>() > INLINE_READ_BYTES_MAX;
        self.step_aside_if(bulk).await;
        self.api.calls.increment(calls.len() as u64);
        self.batch = (calls.len() > 1).then(Batch::default);
        self.strict = calls.iter().any(Call::needs_current_head);
        let (writer, is_for_another) = match &body {
            Body::Single(call) => {
                let answers = [self.answer(call).await];
                let is_for_another = self.is_for_another(calls, &answers, asks_id);
                let (mut writer, [answer]) = (ReplyWriter::for_answers(&answers), answers);
                if !call.is_notification() {
                    writer.answer(call.id(), answer.map_err(|it| self.explain(call, it)));
                }
                (writer, is_for_another)
            }
            _ => {
                let answers = self.answer_batch(calls).await;
                let is_for_another = self.is_for_another(calls, &answers, asks_id);
                (self.write_batch(calls, answers, is_for_another), is_for_another)
            }
        };
        self.slow_a_storm(calls.len()).await;
        let mut held = self.held.into_inner();
        let awaiting = std::mem::take(&mut held.awaiting);
        let mut reply = writer.finish(held);
        (reply.awaiting, reply.is_for_another) = (awaiting, is_for_another);
        reply
    }

    /// The reply to a request none of whose calls has run.
    fn refuse(&self, body: Body, error: &Error) -> Reply {
        let calls = body.calls();
        let is_for_another = calls.iter().any(|call| self.hides_changes(call, error))
            && self.may_be_retried(calls, false);
        let hold = self.client.budget.hold();
        let mut reply = Reply::refusal_of(body, |call| self.explain(call, error.clone()), hold);
        reply.is_for_another = is_for_another;
        reply
    }

    async fn await_recovery(&mut self) {
        while self.ledger.as_ref().is_err_and(|cause| *cause == RECOVERING)
            && !self.api.closing.is_cancelled()
            && tokio::time::Instant::now() < self.deadline
        {
            sleep(RECOVERY_PAUSE).await;
            self.ledger = self.api.backend.ledger().ok_or(RECOVERING);
        }
    }

    pub fn note_untaken(&self) {
        self.untaken.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
    }

    /// `fate` is told what becomes of the reply.
    pub fn tell_fate(&self, fate: oneshot::Sender<Fate>) {
        self.held.lock().awaiting.push(fate);
    }

    async fn take_on(&self, body: &Body<'_>) -> Result<()> {
        if let Body::TooMany(count, ..) = body {
            self.step_aside_if(true).await;
            let limit = self.api.limits.batch_calls_max;
            let message = format_args!("batch too large: {count} calls, limit {limit}");
            return Err(Error::invalid_request(message));
        }
        let has_room = self.hold(body.calls().len() * CALL_BYTES, Claim::Request);
        match () {
            _ if has_room => Ok(()),
            _ if self.attempt.is_second && body.calls().iter().any(Call::pays) => {
                Err(methods::unknown_outcome())
            }
            _ => Err(Error::out_of_memory()),
        }
    }

    /// Leaves the threads that carry payments, until the reply has been sent.
    pub async fn step_aside_if(&self, bulk: bool) {
        let (Origin::Http(seat) | Origin::Socket(seat, _)) = self.origin else { return };
        if bulk {
            let aside = seat.step_aside().await;
            self.held.lock().aside = Some(aside);
        }
    }

    async fn answer_batch(&mut self, calls: &[Call<'_>]) -> Vec<Result<Json>> {
        self.sharing = Sharing::of(calls, self.poll_room());
        let answers = join_all(calls.iter().map(|call| {
            let sharing = self.sharing.as_ref().filter(|_| !call.pays());
            self.answer(call).inspect(move |_| sharing.iter().for_each(|it| it.note(None)))
        }));
        // Tokio's fairness budget would make a long batch poll its calls many times over.
        unconstrained(answers).await
    }

    fn write_batch(
        &self,
        calls: &[Call],
        answers: Vec<Result<Json>>,
        is_for_another: bool,
    ) -> ReplyWriter {
        // All are fills then, and viem gives a single error to each.
        if is_for_another && calls.len() > 1 && calls[0].fills() {
            let mut errors = answers.into_iter().filter_map(Result::err);
            let cause = errors.find(methods::is_the_nodes_failure);
            let cause = cause.unwrap_or_else(|| Error::unavailable("the node is behind; retry"));
            let mut writer = ReplyWriter::default();
            writer.answer("null", Err(methods::not_filled(cause)));
            return writer;
        }
        let (mut writer, mut opened) = (ReplyWriter::for_answers(&answers), false);
        for (call, answer) in calls.iter().zip(answers).filter(|(call, _)| !call.is_notification())
        {
            writer.punctuation(if opened { "," } else { "[" });
            writer.answer(call.id(), answer.map_err(|it| self.explain(call, it)));
            opened = true;
        }
        writer.punctuation(if opened { "]" } else { "" });
        writer
    }

    pub async fn answer(&self, call: &Call<'_>) -> Result<Json> {
        let (method, params) = call.open()?;
        if let Err(refusal) = self.permit(&method, call.known) {
            // Every node would refuse it, so there is no use in handing it back.
            if self.is_named_second() {
                Box::pin(methods::recall(self, call)).await?;
            }
            return Err(refusal);
        }
        let answer = methods::dispatch(self, &method, params).await;
        // A filter's reader has checked before it took the changes, which a refusal would now lose.
        let is_done = call.pays() || answer.is_ok() && call.reads_filter();
        call.known.filter(|_| !is_done).map_or(Ok(()), |it| self.permit_still(it))?;
        // A revert's data is as large as the contract likes.
        if let Err(error) = &answer {
            self.count(error.bytes(), error.bytes(), Claim::Read)?;
        }
        let results = self.held.lock().results;
        self.step_aside_if(results > INLINE_READ_BYTES_MAX).await;
        answer
    }

    /// Counts a read's result against the reply's limits. Any one result may exceed them, so that
    /// one whole block can always be read.
    pub fn admit(&self, result: Json) -> Result<Json> {
        self.admit_as(result, Claim::Read)
    }

    pub fn admit_as(&self, result: Json, claim: Claim) -> Result<Json> {
        self.count(result.len(), result.0.capacity(), claim).map(|()| result)
    }

    /// How far polls may fill the reply. Changes are lost with a reply that the client drops.
    fn poll_room(&self) -> usize {
        if self.reads_any_size { REPLY_BYTES_MAX - POLL_OVERRUN_BYTES } else { POLL_BYTES_MAX }
    }

    /// Cuts a poll's `changes` down to its share of a batch's reply, if need be with a new `search` for so
    /// many bytes. Fails if a client might drop the reply even so.
    pub async fn admit_changes<T, F: Future<Output = Result<(Json, T)>>>(
        &self,
        mut changes: (Json, T),
        search: impl FnOnce(usize) -> F,
    ) -> Result<(Json, T)> {
        let results = || self.held.lock().results;
        if let Some(sharing) = &self.sharing {
            let wanted = changes.0.len();
            let kept = (wanted <= self.poll_room() / sharing.polls).then_some(changes);
            let _room = self.reserve(kept.as_ref().map_or(0, |it| it.0.0.capacity()))?;
            sharing.note(Some(wanted));
            let share = sharing.share(results).await;
            changes = match kept.filter(|_| wanted <= share) {
                Some(changes) => changes,
                None => search(share).await?,
            };
        }
        if results() > 0 && results() + changes.0.len() > self.poll_room() + POLL_OVERRUN_BYTES {
            return Err(Error::limit(
                "the batch's reply has no room for these changes; poll again",
            ));
        }
        Ok((self.admit(changes.0)?, changes.1))
    }

    fn count(&self, bytes: usize, memory: usize, claim: Claim) -> Result<()> {
        // It was counted with its call. Refusing it now could hide what the call has done: made a
        // filter or a subscription, or left a payment's outcome unknown.
        if bytes <= SHORT_ANSWER_BYTES {
            return Ok(());
        }
        let mut held = self.held.lock();
        if held.results > 0 && held.results + bytes > REPLY_BYTES_MAX {
            return Err(too_large());
        }
        // A batch of many is bulk, whatever they are.
        let claim = if held.results > SMALL_BYTES_MAX { Claim::Read } else { claim };
        if !held.hold.grow(memory, claim) {
            return Err(Error::out_of_memory());
        }
        held.results += bytes;
        Ok(())
    }

    /// Counts a result that the reply's own limits do not apply to, if there is room.
    #[must_use]
    pub fn hold(&self, bytes: usize, claim: Claim) -> bool {
        self.held.lock().hold.grow(bytes, claim)
    }

    /// Counts what a read keeps while it waits.
    pub fn reserve(&self, bytes: usize) -> Result<Hold> {
        let mut hold = self.client.budget.hold();
        hold.grow(bytes, Claim::Read).then_some(hold).ok_or_else(Error::out_of_memory)
    }

    /// Runs a `job` that writes about `bytes` from memory, unless they clearly will not fit.
    pub async fn render(
        &self,
        bytes: usize,
        job: impl FnOnce(&mut Json) -> &mut Json,
    ) -> Result<Json> {
        let results = self.held.lock().results;
        if results > 0 && results + bytes / 2 > REPLY_BYTES_MAX {
            return Err(too_large());
        }
        if results + bytes > INLINE_READ_BYTES_MAX {
            // The job keeps its block meanwhile, which is about as large as the text.
            let _room = self.reserve(bytes)?;
            self.step_aside_if(true).await;
        }
        let mut json = Json::with_capacity(bytes);
        job(&mut json);
        Ok(json)
    }
}

fn too_large() -> Error {
    let limit = REPLY_BYTES_MAX >> 20;
    Error::new(-32003, format_args!("response too large: a batch may return {limit} MiB"))
}

//! `eth_sendRawTransaction` and EIP-7966's `eth_sendRawTransactionSync`.
//!
//! Either succeeds only once its transaction is committed. Code 4 says that it has been applied, or may yet
//! be. Every other error says that this call changed nothing. But a library may have sent the same bytes
//! before, so a refusal that is not final also says not to sign again.

use std::fmt::Display;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U64, keccak256};
use bytes::Bytes;
use forewarn_gateway::{Answer, Committed};
use forewarn_types::{Key, Outline, Refusal, Transaction};
use metrics::{Counter, Histogram, counter, histogram};
use tokio::time::{self, sleep};

use crate::SubmitError;
use crate::args::Timeout;
use crate::budget::Claim;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{SMALL_BYTES_MAX, SUBMIT_TIMEOUT, SUBMIT_TIMEOUT_MAX};
use crate::objects::receipt_bytes;
use crate::protocol::Params;
use crate::request::Request;

const UNSETTLED: i32 = 4;
const NOT_READY: i32 = 5;
const NONCE_GAP: i32 = 6;
/// As long as any call waits for a leader before it is turned away.
const LEADER_WAIT: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    Plain,
    Sync,
}

pub(super) async fn send(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let raw = raw_transaction(params.at_most(1)?)?;
    let (block, index) = submit(request, raw, Method::Plain, SUBMIT_TIMEOUT).await?;
    let hash = block.sound_transaction(index).hash;
    if let Ok(ledger) = request.ledger() {
        request.api.unapplied.note((block, index), ledger.head_number(), &request.api.budget);
    }
    Ok(Json::of_data(hash))
}

/// Refuses what could pay more in fees than the node's cap, as geth does, and anything while the
/// node is not serving, or is behind with its calls.
async fn screen(request: &Request<'_>, raw: &[u8]) -> std::result::Result<(), SubmitError> {
    request.ledger().map_err(|_| SubmitError::Unavailable)?;
    if request.is_shed {
        request.api.backlog.payments_refused.increment(1);
        return Err(SubmitError::Refused(Refusal::Overloaded));
    }
    let Some(cap) = request.api.limits.fee_max() else { return Ok(()) };
    let Some(Outline { price_max, gas_limit, .. }) = Outline::of(raw) else { return Ok(()) };
    if price_max.saturating_mul(gas_limit.into()) <= cap {
        return Ok(());
    }
    // A node with a higher cap may have taken it, and a refusal would invite a second payment.
    if request.api.backend.status().refuses_payments() || request.api.leader_head.is_unanswered() {
        return Err(SubmitError::Unavailable);
    }
    match Box::pin(time::timeout(LEADER_WAIT, is_applied(request, raw))).await {
        Ok(Ok(true)) => return Ok(()),
        Ok(Ok(false)) => {}
        _ => return Err(SubmitError::Unavailable),
    }
    let (fee, cap) = (price_max as f64 * gas_limit as f64 / 1e18, cap as f64 / 1e18);
    let cause = format!("tx fee ({fee:.2} ether) exceeds the configured cap ({cap:.2} ether)");
    Err(SubmitError::Refused(Refusal::Invalid(cause)))
}

/// At any age, where its hash alone would be searched for only in the node's span.
async fn is_applied(request: &Request<'_>, raw: &[u8]) -> Result<bool> {
    if request.find_transaction(keccak256(raw)).await?.is_some() {
        return Ok(true);
    }
    let (ledger, raw) = (request.ledger()?.clone(), Bytes::copy_from_slice(raw));
    let search = move || {
        let decoded = Transaction::decode_submitted(raw, ledger.spec().chain_id).ok();
        let Some((sender, it)) = decoded.and_then(|it| Some((it.recover_sender().ok()?, it)))
        else {
            return Ok(false);
        };
        let next = ledger.at(ledger.head_number())?.value(&Key::Account(sender))?.account().nonce;
        Ok(it.nonce() < next && ledger.find_resent(it.hash, (sender, it.nonce()))?.is_some())
    };
    request.api.pools.lookups.run(request.client.id, search).await
}

pub(super) async fn send_and_wait(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let raw = raw_transaction(params.at_most(2)?)?;
    let timeout = match params.optional(1)?.map_or(0, |Timeout(ms)| ms) {
        0 => SUBMIT_TIMEOUT,
        ms => Duration::from_millis(ms).min(SUBMIT_TIMEOUT_MAX),
    };
    let (block, index) = submit(request, raw, Method::Sync, timeout).await?;
    let bytes = receipt_bytes(&block.transactions[index]);
    let receipt = if bytes > SMALL_BYTES_MAX {
        let receipt = request.render(bytes, |json| json.receipt(&block, index)).await;
        receipt.and_then(|receipt| request.admit(receipt)).ok()
    } else {
        request.hold(bytes, Claim::Receipt).then(|| {
            let mut json = Json::with_capacity(bytes);
            json.receipt(&block, index);
            json
        })
    };
    // Any other code would say that nothing has changed.
    receipt.ok_or_else(|| {
        let message = "the transaction is committed, but there is no room for its receipt; \
                       ask for the receipt, and do not sign again";
        Error::new(UNSETTLED, message).with_data(block.sound_transaction(index).hash)
    })
}

fn raw_transaction(params: &Params) -> Result<Bytes> {
    params.required::<alloy_primitives::Bytes>(0).map(Bytes::from)
}

async fn submit(
    request: &Request<'_>,
    raw: Bytes,
    method: Method,
    timeout: Duration,
) -> Result<Committed> {
    let (start, metrics) = (Instant::now(), &request.api.submit_metrics);
    let answer = match screen(request, &raw).await {
        Ok(()) => {
            let answer = request.api.backend.submit(
                raw.clone(),
                request.batch.clone(),
                crate::Arrival { client: request.client.id.0, ..request.arrived },
                timeout,
            );
            match timeout > SUBMIT_TIMEOUT {
                true => Box::pin(unless_stopped(request, answer)).await,
                false => answer.await,
            }
        }
        Err(error) => Err(error),
    };
    if let (Err(SubmitError::Refused(refusal @ Refusal::Invalid(_))), Some(batch)) =
        (&answer, &request.batch)
        && let Some(place) = Box::pin(place_of(request, raw.clone())).await
    {
        request.api.backend.strand(batch, place, refusal);
    }
    // The halt came while it waited. The operator may keep its block, or give it up.
    let answer = answer.and_then(|committed| match request.api.vouch(committed.0.number()) {
        Ok(()) => Ok(committed),
        Err(_) => Err(SubmitError::Unknown),
    });
    match &answer {
        Ok(_) => metrics.receipt_seconds.record(start.elapsed()),
        Err(error) => metrics.count(error),
    }
    if matches!(answer, Err(SubmitError::Unavailable)) {
        request.note_untaken();
    }
    answer.map_err(|error| match error {
        SubmitError::Refused(ref refusal) if refusal.is_final() => explain(error, &raw, method),
        // It says nothing of the first try, which the client takes to be this call too.
        SubmitError::Refused(_) | SubmitError::Unavailable if request.attempt.is_second => {
            explain(SubmitError::Unknown, &raw, method)
        }
        _ => explain(error, &raw, method),
    })
}

/// The sender and nonce of a refused payment. The gateway has seen neither if it was too large, too dear, or
/// for another chain.
async fn place_of(request: &Request<'_>, raw: Bytes) -> Option<(Address, u64)> {
    // The batch's other calls go first, since a replica's source knows a batch only by those.
    tokio::task::yield_now().await;
    let recover = move || {
        Ok(Transaction::decode(raw)
            .ok()
            .and_then(|it| Some((it.recover_sender().ok()?, it.nonce()))))
    };
    request.api.pools.lookups.run(request.client.id, recover).await.ok()?
}

/// Callers who are shown it may not hold the bytes, so it says what not to do.
pub(crate) fn unknown_outcome() -> Error {
    let message = "timeout: the outcome is not known, and the transaction may still be applied; \
                   send the same signed bytes again, and do not sign again";
    Error::new(UNSETTLED, message)
}

/// A stop waits only as long as an ordinary call does. It would then close this one's connection, with
/// no answer to any call of its batch.
async fn unless_stopped(request: &Request<'_>, answer: impl Future<Output = Answer>) -> Answer {
    let stopped = async {
        sleep(SUBMIT_TIMEOUT).await;
        request.api.closing.cancelled().await;
    };
    tokio::select! {
        biased;
        answer = answer => answer,
        () = stopped => Err(SubmitError::Unknown),
    }
}

fn explain(error: SubmitError, raw: &[u8], method: Method) -> Error {
    const UNAVAILABLE: &str = "the node is recovering, halted, stopping, behind or cut off, and did not take this copy of the transaction; try another";
    let for_now = |cause: &dyn Display| {
        format!(
            "{cause}. An earlier copy may be applied, so send the same signed bytes, and do not sign again"
        )
    };
    let hash = || keccak256(raw);
    match error {
        SubmitError::Unknown => unknown_outcome().with_data(hash()),
        // Libraries turn geth's `already known`, and any mention of a nonce, into advice to sign again.
        SubmitError::Duplicate => {
            let hash = hash();
            let message = format_args!(
                "duplicate: applied as {hash}; do not sign again. The same bytes may have come twice \
                 within seconds, and pay once"
            );
            Error::new(UNSETTLED, message).with_data(hash)
        }
        SubmitError::Undated => {
            let hash = hash();
            let message = format_args!(
                "undated: applied as {hash}; do not sign again. This node has just started, was held up or lost its source, \
                 and cannot tell whether the same bytes came twice within seconds; ask for the receipt"
            );
            Error::new(UNSETTLED, message).with_data(hash)
        }
        SubmitError::Unavailable if method == Method::Plain => {
            Error::unavailable(for_now(&UNAVAILABLE))
        }
        SubmitError::Unavailable => Error::new(NOT_READY, for_now(&UNAVAILABLE)).with_data(hash()),
        SubmitError::Refused(refusal) => match refusal {
            Refusal::Invalid(_) | Refusal::NonceTooLow { .. } | Refusal::Expired { .. } => {
                Error::failed(refusal)
            }
            _ if method == Method::Plain => Error::failed(for_now(&refusal)),
            Refusal::Overloaded | Refusal::TooLong | Refusal::Stranded => {
                Error::new(NOT_READY, for_now(&refusal)).with_data(hash())
            }
            Refusal::NonceTooHigh { expected, .. } => {
                Error::new(NONCE_GAP, for_now(&refusal)).with_data(U64::from(expected))
            }
        },
    }
}

pub(crate) struct SubmitMetrics {
    receipt_seconds: Histogram,
    unknown: Counter,
    duplicate: Counter,
    invalid: Counter,
    nonce_too_low: Counter,
    nonce_too_high: Counter,
    expired: Counter,
    overloaded: Counter,
    unavailable: Counter,
}

impl SubmitMetrics {
    pub fn new() -> Self {
        let refusals = |reason| counter!("forewarn_refusals_total", "reason" => reason);
        Self {
            receipt_seconds: histogram!("forewarn_receipt_seconds"),
            unknown: counter!("forewarn_submit_timeouts_total"),
            duplicate: refusals("duplicate"),
            invalid: refusals("invalid"),
            nonce_too_low: refusals("nonce_too_low"),
            nonce_too_high: refusals("nonce_too_high"),
            expired: refusals("expired"),
            overloaded: refusals("overloaded"),
            unavailable: refusals("unavailable"),
        }
    }

    fn count(&self, error: &SubmitError) {
        let counter = match error {
            SubmitError::Unknown | SubmitError::Undated => &self.unknown,
            SubmitError::Duplicate => &self.duplicate,
            SubmitError::Unavailable => &self.unavailable,
            SubmitError::Refused(Refusal::Expired { .. }) => &self.expired,
            SubmitError::Refused(Refusal::Invalid(_)) => &self.invalid,
            SubmitError::Refused(Refusal::NonceTooLow { .. }) => &self.nonce_too_low,
            SubmitError::Refused(Refusal::NonceTooHigh { .. } | Refusal::Stranded) => {
                &self.nonce_too_high
            }
            SubmitError::Refused(Refusal::Overloaded | Refusal::TooLong) => &self.overloaded,
        };
        counter.increment(1);
    }
}

//! `eth_sendRawTransaction` and EIP-7966's `eth_sendRawTransactionSync`.
//!
//! Code 4 alone means "do not sign again": the transaction has been applied, or may yet be. Every
//! other error says that this call changed nothing.

use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64, keccak256};
use bytes::Bytes;
use forewarn_types::Refusal;
use metrics::{Counter, Histogram, counter, histogram};
use tokio::time::timeout;

use crate::args::Count;
use crate::budget::Claim;
use crate::claims::{self, Standing};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{SMALL_BYTES_MAX, SUBMIT_TIMEOUT, SUBMIT_TIMEOUT_MAX};
use crate::objects::receipt_bytes;
use crate::outline::Outline;
use crate::protocol::Params;
use crate::request::Request;
use crate::{SubmitError, Submitted, Wait};

const UNSETTLED: i32 = 4;
const NOT_READY: i32 = 5;
const NONCE_GAP: i32 = 6;
const WEI_PER_GWEI: u128 = 1_000_000_000;

pub(super) async fn send(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (raw, start) = (raw_transaction(params.at_most(1)?)?, Instant::now());
    check_fee(request, &raw).await?;
    let (api, hash) = (request.api, keccak256(&raw));
    let left = || SUBMIT_TIMEOUT.saturating_sub(start.elapsed());
    let fail = |error| {
        api.submit_metrics.count(&error);
        explain(error, &raw, Wait::Accepted, SUBMIT_TIMEOUT)
    };
    let duplicate = |fate| {
        api.submit_metrics.duplicate.increment(1);
        duplicate(hash, fate)
    };
    request.ledger().map_err(|_| fail(SubmitError::Unavailable))?;
    let mut claim = claims::Claim::new(api, hash);
    match timeout(left(), claim.open()).await {
        Ok(Standing::Applied) => return Err(duplicate("applied")),
        Ok(Standing::Full) => return Err(fail(SubmitError::Refused(Refusal::Overloaded))),
        Err(_) => return Err(fail(SubmitError::Unavailable)),
        // The call that was first may fail, and its node may die, so this one submits all the same.
        Ok(Standing::First | Standing::Taken) => {}
    }
    let submitted = submit(request, &raw, Wait::Accepted, left(), start).await.map_err(fail)?;
    let block = submitted.included.as_ref().map(|(block, _)| &**block);
    match timeout(left(), claim.keep(block)).await {
        Ok(Standing::First) => Ok(Json::of_data(hash)),
        Ok(Standing::Taken | Standing::Applied) => {
            Err(duplicate(if block.is_some() { "applied" } else { "accepted" }))
        }
        Ok(Standing::Full) | Err(_) => Err(fail(SubmitError::Unknown { hash })),
    }
}

/// Libraries turn geth's `already known`, and any mention of a nonce, into advice to sign again.
fn duplicate(hash: B256, fate: &str) -> Error {
    let message = format_args!(
        "duplicate: {fate} as {hash}; do not sign again. The same bytes came twice within seconds, \
         and pay once"
    );
    Error::new(UNSETTLED, message).with_data(hash)
}

/// Refuses what could pay more in fees than the node's cap, as geth does.
async fn check_fee(request: &Request<'_>, raw: &[u8]) -> Result<()> {
    let cap = u128::from(request.api.limits.fee_gwei_max) * WEI_PER_GWEI;
    let Some(Outline { price_max, gas_limit, .. }) = Outline::of(raw) else { return Ok(()) };
    if cap == 0 || price_max.saturating_mul(gas_limit.into()) <= cap {
        return Ok(());
    }
    // A node with a higher cap may have taken it, and a refusal would invite a second payment.
    if Box::pin(request.find_transaction(keccak256(raw))).await?.is_some() {
        return Ok(());
    }
    request.api.submit_metrics.invalid.increment(1);
    let (fee, cap) = (price_max as f64 * gas_limit as f64 / 1e18, cap as f64 / 1e18);
    Err(Error::failed(format_args!(
        "tx fee ({fee:.2} ether) exceeds the configured cap ({cap:.2} ether)"
    )))
}

pub(super) async fn send_and_wait(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (raw, start) = (raw_transaction(params.at_most(2)?)?, Instant::now());
    // The EIP says an integer, its older drafts and some clients say hex.
    let timeout = match params.optional(1)?.map_or(0, |Count(ms)| ms) {
        0 => SUBMIT_TIMEOUT,
        ms => Duration::from_millis(ms).min(SUBMIT_TIMEOUT_MAX),
    };
    check_fee(request, &raw).await?;
    let submitted =
        submit(request, &raw, Wait::Receipt, timeout, start).await.map_err(|error| {
            request.api.submit_metrics.count(&error);
            explain(error, &raw, Wait::Receipt, timeout)
        })?;
    let (block, index) = submitted.included.expect("the backend waited for the receipt");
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
                       sending it again is safe";
        Error::new(UNSETTLED, message).with_data(submitted.hash)
    })
}

fn raw_transaction(params: &Params) -> Result<Bytes> {
    params.required::<alloy_primitives::Bytes>(0).map(Bytes::from)
}

async fn submit(
    request: &Request<'_>,
    raw: &Bytes,
    wait: Wait,
    timeout: Duration,
    start: Instant,
) -> std::result::Result<Submitted, SubmitError> {
    request.ledger().map_err(|_| SubmitError::Unavailable)?;
    let submit = |left| request.api.backend.submit(raw.clone(), wait, left);
    let submitted = request.submissions.run(timeout, submit).await?;
    if submitted.included.is_some() {
        request.api.submit_metrics.receipt_seconds.record(start.elapsed());
    }
    Ok(submitted)
}

fn explain(error: SubmitError, raw: &[u8], wait: Wait, timeout: Duration) -> Error {
    const UNAVAILABLE: &str = "the node is recovering, halted, stopping or without a leader, \
                               and did not take the transaction; try another";
    let not_ready = |message: &str| Error::new(NOT_READY, message).with_data(keccak256(raw));
    match (error, wait) {
        (SubmitError::Unknown { hash }, _) => {
            let message = format_args!(
                "timeout: no outcome after {} ms; the transaction may still be applied, and \
                 sending it again is safe",
                timeout.as_millis()
            );
            Error::new(UNSETTLED, message).with_data(hash)
        }
        (SubmitError::Unavailable, Wait::Receipt) => not_ready(UNAVAILABLE),
        (SubmitError::Unavailable, Wait::Accepted) => Error::unavailable(UNAVAILABLE),
        (SubmitError::Refused(refusal), Wait::Receipt) => match refusal {
            Refusal::Overloaded => not_ready(&refusal.to_string()),
            Refusal::NonceTooHigh { expected, .. } => {
                Error::new(NONCE_GAP, refusal).with_data(U64::from(expected))
            }
            _ => Error::failed(refusal),
        },
        (SubmitError::Refused(refusal), Wait::Accepted) => Error::failed(refusal),
    }
}

pub(crate) struct SubmitMetrics {
    receipt_seconds: Histogram,
    unknown: Counter,
    duplicate: Counter,
    invalid: Counter,
    nonce_too_low: Counter,
    nonce_too_high: Counter,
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
            overloaded: refusals("overloaded"),
            unavailable: refusals("unavailable"),
        }
    }

    fn count(&self, error: &SubmitError) {
        let counter = match error {
            SubmitError::Unknown { .. } => &self.unknown,
            SubmitError::Unavailable => &self.unavailable,
            SubmitError::Refused(Refusal::Invalid(_)) => &self.invalid,
            SubmitError::Refused(Refusal::NonceTooLow { .. }) => &self.nonce_too_low,
            SubmitError::Refused(Refusal::NonceTooHigh { .. }) => &self.nonce_too_high,
            SubmitError::Refused(Refusal::Overloaded) => &self.overloaded,
        };
        counter.increment(1);
    }
}

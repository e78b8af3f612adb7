//! Blocks, transactions and receipts. What does not exist is `null`.

use std::ops::Range;

use alloy_eips::BlockId;
use alloy_primitives::{B256, U64};
use forewarn_block::Block;
use forewarn_cluster::ClientRole::Read;
use tokio::time::timeout;

use crate::args::Count;
use crate::budget::{Claim, Pinned};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{SMALL_BYTES_MAX, TIME_WAIT};
use crate::objects::{HEADER_BYTES, block_bytes, receipt_bytes, transaction_bytes};
use crate::protocol::Params;
use crate::request::{FoundReceipt, Request};

type Place = Option<(Pinned, usize)>;

pub(super) async fn block(request: &Request<'_>, id: BlockId, params: &Params<'_>) -> Result<Json> {
    let full = params.at_most(2)?.optional(1)?.unwrap_or(false);
    if full {
        request.client.require(&[Read], "a block with its transactions")?;
    }
    let Some(block) = request.find_block(id).await? else {
        return Ok(Json::null());
    };
    // Each hash would give it a receipt, and so the whole ledger.
    if !request.client.has(Read) {
        return request.render(HEADER_BYTES, move |json| json.withheld_block(&block)).await;
    }
    request.render(block_bytes(&block, full), move |json| json.block(&block, full)).await
}

/// The last block that is no later than a time. It is given only once a later one exists, so it never changes.
pub(super) async fn at_time(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    /// As milliseconds these are before 1974.
    const SECONDS: Range<u64> = 1_000_000_000..100_000_000_000;
    let (Count(time_ms), ledger) = (params.at_most(2)?.required(0)?, request.ledger()?.clone());
    if SECONDS.contains(&time_ms) {
        return Err(Error::invalid_params("invalid argument 0: want milliseconds, not seconds"));
    }
    let mut heads = ledger.heads();
    let passing =
        async { while ledger.head().timestamp_ms <= time_ms && heads.changed().await.is_ok() {} };
    let _ = timeout(TIME_WAIT, passing).await;
    if ledger.head().timestamp_ms <= time_ms {
        // It may have been behind.
        request.current().await?;
    }
    if ledger.head().timestamp_ms <= time_ms {
        return Err(Error::failed(format_args!(
            "no block is past the time {time_ms} yet, in Unix milliseconds; ask again after it"
        )));
    }
    let search = move || match ledger.block_at_time(time_ms)? {
        0 if ledger.committed_block(0)?.timestamp_ms > time_ms => Ok(None),
        number => Ok(Some(number)),
    };
    let found = request.api.pools.lookups.run(request.client.id, search).await?;
    let Some(number) = found else { return Ok(Json::null()) };
    request.api.vouch(number + 1)?;
    block(request, number.into(), params).await
}

pub(super) async fn receipts(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Some(block) = request.find_block(params.at_most(1)?.required(0)?).await? else {
        return Ok(Json::null());
    };
    let (bytes, indexes) =
        (block.transactions.iter().map(receipt_bytes).sum(), 0..block.transactions.len());
    request
        .render(bytes, move |json| json.array(indexes, |json, at| json.receipt(&block, at)))
        .await
}

pub(super) async fn count(
    request: &Request<'_>,
    id: BlockId,
    params: &Params<'_>,
    count: fn(&Block) -> usize,
) -> Result<Json> {
    params.at_most(1)?;
    let block = request.find_block(id).await?;
    Ok(Json::of(block.map(|block| U64::from(count(&block)))))
}

pub(super) async fn receipt(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let hash = params.at_most(1)?.required(0)?;
    let found = match unapplied(request, hash) {
        Some((block, index)) => Some(FoundReceipt::In(block, index)),
        None => request.find_receipt(hash).await.map_err(|error| with_advice(error, hash))?,
    };
    let Some(found) = found.as_ref().map(FoundReceipt::get) else { return Ok(Json::null()) };
    let bytes = receipt_bytes(&found.included);
    let receipt = request.render(bytes, |json| json.lone_receipt(&found)).await?;
    request.admit_as(receipt, if bytes > SMALL_BYTES_MAX { Claim::Read } else { Claim::Request })
}

pub(super) async fn raw_transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Some((block, index)) = by_hash(request, params).await? else { return Ok(Json::null()) };
    let raw = block.sound_transaction(index).raw.clone();
    request.render(4 + 2 * raw.len(), |json| json.data(raw)).await
}

pub(super) async fn transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    render_transaction(request, by_hash(request, params).await?).await
}

pub(super) async fn by_nonce(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (sender, Count(nonce)) = (params.at_most(2)?.required(0)?, params.required(1)?);
    render_transaction(request, request.find_by_nonce(sender, nonce).await?).await
}

pub(super) async fn transaction_at(
    request: &Request<'_>,
    id: BlockId,
    params: &Params<'_>,
) -> Result<Json> {
    let index = params.at_most(2)?.required::<u64>(1)? as usize;
    let block = request.find_block(id).await?;
    let block = block.filter(|block| index < block.transactions.len());
    render_transaction(request, block.map(|block| (block, index))).await
}

async fn by_hash(request: &Request<'_>, params: &Params<'_>) -> Result<Place> {
    let hash = params.at_most(1)?.required(0)?;
    match unapplied(request, hash) {
        None => request.find_transaction_as(hash, true).await.map_err(|it| with_advice(it, hash)),
        place => Ok(place),
    }
}

fn unapplied(request: &Request<'_>, hash: B256) -> Place {
    let (block, index) = request.api.unapplied.find(hash, request.ledger().ok()?.head_number())?;
    request.api.vouch(block.number()).is_ok().then(|| (Pinned::recent(block), index))
}

/// The caller may have just paid, and be shown nothing but this.
fn with_advice(error: Error, hash: B256) -> Error {
    let message = format!("{}. {hash} may be applied, so do not sign again", error.message);
    Error { message, ..error }
}

async fn render_transaction(request: &Request<'_>, place: Place) -> Result<Json> {
    let Some((block, index)) = place else { return Ok(Json::null()) };
    let bytes = transaction_bytes(&block.transactions[index]);
    request.render(bytes, move |json| json.transaction(&block, index)).await
}

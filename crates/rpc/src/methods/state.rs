//! Balances, nonces, code and storage, exactly as they were after a block.

use std::collections::BTreeMap;
use std::convert::identity;

use alloy_eips::BlockId;
use alloy_primitives::{Address, B256};
use forewarn_types::{Account, Key, Value};
use futures::future::try_join_all;
use tokio::sync::oneshot;

use crate::args::{Entries, Slot};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{CALL_BYTES, INLINE_READS_MAX, STORAGE_VALUES_MAX};
use crate::protocol::Params;
use crate::request::{Request, strictly_at};

/// Further back, history may have to be searched, which only a pool's thread can wait for.
pub(super) const RECENT_BLOCKS: u64 = 64;

pub(super) async fn balance(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    Ok(Json::of(account(request, params, identity).await?.1.balance))
}

pub(super) async fn nonce(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    // With an old nonce a wallet would sign an earlier payment's bytes, and get its receipt.
    Ok(Json::of_quantity(account(request, params, strictly_at).await?.1.nonce))
}

pub(super) async fn code(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (height, account) = account(request, params, identity).await?;
    if !account.has_code() {
        return Ok(Json::of("0x"));
    }
    let Value::Code(code) = read(request, height, Key::Code(account.code_hash)).await? else {
        return Err(Error::internal(format_args!("code {} is missing", account.code_hash)));
    };
    request.render(4 + 2 * code.len(), move |json| json.data(code.original_byte_slice())).await
}

pub(super) async fn slot(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let key = Key::Slot(params.at_most(3)?.required(0)?, params.required::<Slot>(1)?.0);
    let height = height(request, params.optional(2)?.unwrap_or_default()).await?;
    Ok(Json::of(B256::from(read(request, height, key).await?.word())))
}

pub(super) async fn slots(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Entries::<Address, Vec<Slot>>(wanted) = params.at_most(2)?.required(0)?;
    let wanted = BTreeMap::from_iter(wanted);
    let count = wanted.values().map(Vec::len).sum::<usize>();
    if count == 0 {
        return Err(Error::invalid_params("empty request"));
    }
    if count > STORAGE_VALUES_MAX {
        return Err(Error::limit(format_args!("too many slots: limit {STORAGE_VALUES_MAX}")));
    }
    let height = height(request, params.optional(1)?.unwrap_or_default()).await?;
    // As a batch of the same reads would be.
    let _room = request.reserve(count * CALL_BYTES)?;
    request.step_aside_if(count > INLINE_READS_MAX).await;
    let keys =
        wanted.iter().flat_map(|(&at, slots)| slots.iter().map(move |it| Key::Slot(at, it.0)));
    let reads: Vec<_> = keys.map(|key| read(request, height, key)).collect();
    let mut values = try_join_all(reads).await?.into_iter().map(|it| B256::from(it.word()));
    let words = wanted.iter().map(|(at, slots)| (at, values.by_ref().take(slots.len()).collect()));
    Ok(Json::of(words.collect::<BTreeMap<_, Vec<_>>>()))
}

async fn account(
    request: &Request<'_>,
    params: &Params<'_>,
    read_block: fn(BlockId) -> BlockId,
) -> Result<(u64, Account)> {
    let key = Key::Account(params.at_most(2)?.required(0)?);
    let height = height(request, read_block(params.optional(1)?.unwrap_or_default())).await?;
    Ok((height, read(request, height, key).await?.account()))
}

async fn height(request: &Request<'_>, id: BlockId) -> Result<u64> {
    request.find_height(id).await?.ok_or_else(|| Error::no_such_block(id))
}

pub(crate) async fn read(request: &Request<'_>, height: u64, key: Key) -> Result<Value> {
    let ledger = request.ledger()?;
    if let Some(value) = ledger.resident_at(height, &key) {
        return Ok(value);
    }
    if ledger.head_number().checked_sub(height).is_some_and(|age| age < RECENT_BLOCKS)
        && let Ok(place) = request.client.cold_reads.clone().try_acquire_owned()
    {
        let (done, newest) = oneshot::channel();
        ledger.read_soon(key, move |value| drop((done.send(value), place)));
        let newest = newest.await.ok();
        if let Some(value) = ledger.recent_at(height, &key, || newest) {
            return Ok(value);
        }
    }
    let ledger = ledger.clone();
    let read = move || Ok(ledger.at(height)?.value(&key)?);
    request.api.pools.lookups.run(request.client.id, read).await
}

//! Blocks, transactions and receipts. What does not exist is `null`.

use alloy_primitives::U64;
use forewarn_block::Block;

use crate::error::Result;
use crate::json::Json;
use crate::protocol::Params;
use crate::request::Request;

fn write(fill: impl FnOnce(&mut Json) -> &mut Json) -> Json {
    let mut json = Json::with_capacity(2 << 10);
    fill(&mut json);
    json
}

pub(super) async fn block(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let full = params.at_most(2)?.optional(1)?.unwrap_or(false);
    let Some(block) = request.find_block(params.required(0)?).await? else {
        return Ok(Json::null());
    };
    let render = move |block: &Block| Ok(write(|json| json.block(block, full)));
    // Wallets ask for the latest block before each payment, and hashes alone cost next to nothing.
    if full { request.scan_block(block, render).await } else { render(&block) }
}

pub(super) async fn receipts(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Some(block) = request.find_block(params.at_most(1)?.required(0)?).await? else {
        return Ok(Json::null());
    };
    let render = |block: &Block| {
        let indexes = 0..block.transactions.len();
        Ok(write(|json| json.array(indexes, |json, index| json.receipt(block, index))))
    };
    request.scan_block(block, render).await
}

pub(super) async fn count(
    request: &Request<'_>,
    params: &Params<'_>,
    count: fn(&Block) -> usize,
) -> Result<Json> {
    let block = request.find_block(params.at_most(1)?.required(0)?).await?;
    Ok(Json::of(block.map(|block| U64::from(count(&block)))))
}

pub(super) async fn receipt(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    by_hash(request, params, Json::of_receipt).await
}

pub(super) async fn transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    by_hash(request, params, |block, index| write(|json| json.transaction(block, index))).await
}

pub(super) async fn raw_transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let render =
        |block: &Block, index: usize| write(|json| json.data(&block.transactions[index].raw));
    by_hash(request, params, render).await
}

async fn by_hash(
    request: &Request<'_>,
    params: &Params<'_>,
    render: fn(&Block, usize) -> Json,
) -> Result<Json> {
    let found = request.find_transaction(params.at_most(1)?.required(0)?).await?;
    Ok(found.map_or_else(Json::null, |(block, index)| render(&block, index)))
}

pub(super) async fn transaction_at(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let index: usize = params.at_most(2)?.required::<U64>(1)?.saturating_to();
    Ok(match request.find_block(params.required(0)?).await? {
        Some(block) if index < block.transactions.len() => {
            write(|json| json.transaction(&block, index))
        }
        _ => Json::null(),
    })
}

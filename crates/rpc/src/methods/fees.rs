//! `eth_feeHistory`. The base fee never moves, but the tips that were paid are reported as they
//! were.

use std::time::Instant;

use alloy_consensus::Transaction as _;
use alloy_rpc_types_eth::FeeHistory;
use forewarn_block::Block;

use crate::api::read_block;
use crate::args::{Count, Plain};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{FEE_HISTORY_BLOCKS_MAX, FEE_HISTORY_PERCENTILES_MAX};
use crate::objects::envelope;
use crate::protocol::Params;
use crate::request::Request;
use crate::room::Room;

/// The protocol's minimum. There are no blobs to raise it.
pub(super) const BLOB_BASE_FEE: u128 = 1;

pub(super) async fn history(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let Count(count) = params.at_most(3)?.required(0)?;
    let percentiles = params.optional(2)?.map_or(Vec::new(), |Plain::<Vec<f64>>(all)| all);
    if percentiles.len() > FEE_HISTORY_PERCENTILES_MAX
        || !percentiles.is_sorted()
        || percentiles.iter().any(|percentile| !(0.0..=100.0).contains(percentile))
    {
        return Err(Error::invalid_params(format_args!(
            "invalid reward percentile: give at most {FEE_HISTORY_PERCENTILES_MAX}, ascending \
             from 0 to 100"
        )));
    }
    let newest = request.number(params.required(1)?).await?;
    if count == 0 {
        return Ok(Json(br#"{"oldestBlock":"0x0","gasUsedRatio":[]}"#.into()));
    }
    if !request.has_block(newest).await? {
        return Err(Error::failed(format_args!("request beyond head block: requested {newest}")));
    }
    let ledger = request.ledger()?.clone();
    let work = move |room: &mut Room, deadline| {
        // Each tip is a number and then text.
        room.fit(count.min(FEE_HISTORY_BLOCKS_MAX) as usize * percentiles.len() * 64)?;
        let (mut used, mut rewards) = (Vec::new(), Vec::new());
        let base_fee = |block: &Block| u128::from(block.header.base_fee_per_gas.unwrap_or(0));
        let next = read_block(&ledger, ledger.head_number().min(newest + 1))?;
        let mut base_fees = vec![base_fee(&next)];
        // Newest first: the method may return fewer blocks than were asked for, and says so.
        for number in (0..=newest).rev().take(count.min(FEE_HISTORY_BLOCKS_MAX) as usize) {
            let block = read_block(&ledger, number)?;
            base_fees.push(base_fee(&block));
            used.push(block.header.gas_used as f64 / block.header.gas_limit as f64);
            if !percentiles.is_empty() {
                rewards.push(tips(&block, &percentiles));
            }
            if Instant::now() > deadline {
                break;
            }
        }
        base_fees.reverse();
        used.reverse();
        rewards.reverse();
        let count = used.len();
        Ok(Json::of(FeeHistory {
            oldest_block: newest + 1 - count as u64,
            base_fee_per_gas: base_fees,
            base_fee_per_blob_gas: vec![BLOB_BASE_FEE; count + 1],
            blob_gas_used_ratio: vec![0.0; count],
            gas_used_ratio: used,
            reward: (!percentiles.is_empty()).then_some(rewards),
        }))
    };
    request.api.work(request.client, &request.api.pools.scans, work).await
}

/// The tip at each percentile of the block's gas.
fn tips(block: &Block, percentiles: &[f64]) -> Vec<u128> {
    let base_fee = block.header.base_fee_per_gas.unwrap_or(0);
    let tips = block.sound_transactions().map(|included| {
        (envelope(included).effective_tip_per_gas(base_fee).unwrap_or(0), included.outcome.gas_used)
    });
    let mut tips: Vec<_> = tips.collect();
    tips.sort_unstable();
    let mut total = 0;
    for (_, gas) in &mut tips {
        total += *gas;
        *gas = total;
    }
    let tip_at = |percentile: &f64| {
        let threshold = (total as f64 * percentile / 100.0) as u64;
        tips.get(tips.partition_point(|&(_, gas)| gas < threshold)).map_or(0, |&(tip, _)| tip)
    };
    percentiles.iter().map(tip_at).collect()
}

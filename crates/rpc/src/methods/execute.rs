//! The methods that run the EVM: calls, estimates, access lists and traces.

use std::sync::Arc;
use std::time::Instant;

use alloy_eips::BlockId;
use alloy_primitives::U64;
use alloy_rpc_types_eth::state::StateOverride;
use alloy_rpc_types_eth::{BlockOverrides, TransactionRequest};
use alloy_rpc_types_trace::geth::{
    GethDebugTracingCallOptions, GethDebugTracingOptions, TraceResult,
};
use forewarn_block::Block;
use forewarn_evm::{CallError, Sandbox};
use forewarn_types::BlockEnv;
use serde::Serialize;

use super::prefetch::prefetch;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::WORK_TIMEOUT;
use crate::objects::decode;
use crate::pool::Pool;
use crate::protocol::Params;
use crate::request::Request;

/// Where a sandbox starts.
#[derive(Default)]
struct Setting {
    /// The block whose state it reads.
    height: u64,
    env: BlockEnv,
    state: Option<StateOverride>,
    block: Option<BlockOverrides>,
    /// The next block, and how many of its transactions will be run again.
    replay: Option<(Arc<Block>, usize)>,
}

pub(super) async fn call(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse(request, params).await?;
    run(request, &request.api.pools.calls, setting, |sandbox| sandbox.call(call)).await
}

pub(super) async fn estimate_gas(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse_for_sending(request, params).await?;
    let estimate = |sandbox: &mut Sandbox| sandbox.estimate_gas(call).map(U64::from);
    run(request, &request.api.pools.calls, setting, estimate).await
}

pub(super) async fn access_list(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse_for_sending(request, params).await?;
    run(request, &request.api.pools.calls, setting, |sandbox| sandbox.access_list(call)).await
}

pub(super) async fn trace_call(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let call = params.at_most(3)?.required(0)?;
    let options: GethDebugTracingCallOptions = params.optional(2)?.unwrap_or_default();
    let setting = Setting {
        state: options.state_overrides,
        block: options.block_overrides,
        ..Setting::at(request, params.optional(1)?.unwrap_or_default()).await?
    };
    let trace = |sandbox: &mut Sandbox| sandbox.trace_call(call, options.tracing_options);
    run(request, &request.api.pools.scans, setting, trace).await
}

pub(super) async fn trace_transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let options: GethDebugTracingOptions = params.at_most(2)?.optional(1)?.unwrap_or_default();
    let found = request.find_transaction(params.required(0)?).await?;
    let (block, index) = found.ok_or_else(|| Error::failed("transaction not found"))?;
    let setting = Setting::replaying(&block, index + 1);
    let trace = move |sandbox: &mut Sandbox| {
        for earlier in &block.transactions[..index] {
            sandbox.replay(&decode(earlier), earlier.sender)?;
        }
        let traced = &block.transactions[index];
        sandbox.trace_transaction(&decode(traced), traced.sender, options)
    };
    run(request, &request.api.pools.scans, setting, trace).await
}

pub(super) async fn trace_block(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let options: GethDebugTracingOptions = params.at_most(2)?.optional(1)?.unwrap_or_default();
    let block = request.find_block(params.required(0)?).await?.ok_or_else(Error::no_such_block)?;
    let setting = Setting::replaying(&block, block.transactions.len());
    let trace = move |sandbox: &mut Sandbox| {
        let traces = block.transactions.iter().map(|traced| {
            let result =
                sandbox.trace_transaction(&decode(traced), traced.sender, options.clone())?;
            Ok(TraceResult::Success { result, tx_hash: Some(traced.hash) })
        });
        traces.collect::<std::result::Result<Vec<_>, _>>()
    };
    run(request, &request.api.pools.scans, setting, trace).await
}

/// The arguments of `eth_call`: a call, a block, state overrides and block overrides.
async fn parse(
    request: &Request<'_>,
    params: &Params<'_>,
) -> Result<(TransactionRequest, Setting)> {
    let (call, state, block) =
        (params.at_most(4)?.required(0)?, params.optional(2)?, params.optional(3)?);
    let setting = Setting::at(request, params.optional(1)?.unwrap_or_default()).await?;
    Ok((call, Setting { state, block, ..setting }))
}

/// Like [`parse`], for a transaction that is about to be sent, and so will run in the next block.
async fn parse_for_sending(
    request: &Request<'_>,
    params: &Params<'_>,
) -> Result<(TransactionRequest, Setting)> {
    let (call, mut setting) = parse(request, params).await?;
    if params.optional::<BlockId>(1)?.is_none_or(|id| id.is_latest()) {
        setting.env = next_block(request, setting.env);
    }
    Ok((call, setting))
}

/// The head's time is a second old on an idle chain, and older after an outage.
fn next_block(request: &Request<'_>, head: BlockEnv) -> BlockEnv {
    let now = request.api.backend.time_ms().unwrap_or_default() / 1000;
    BlockEnv { number: head.number + 1, timestamp: head.timestamp.max(now) }
}

impl Setting {
    /// For running the first `count` of `block`'s transactions again.
    fn replaying(block: &Arc<Block>, count: usize) -> Self {
        let (height, replay) = (block.number().saturating_sub(1), Some((block.clone(), count)));
        Self { height, env: block.env(), replay, ..Self::default() }
    }

    async fn at(request: &Request<'_>, id: BlockId) -> Result<Self> {
        let block = request.find_block(id).await?.ok_or_else(Error::no_such_block)?;
        let env = if id.is_pending() { next_block(request, block.env()) } else { block.env() };
        Ok(Self { height: block.number(), env, ..Self::default() })
    }
}

async fn run<T: Serialize>(
    request: &Request<'_>,
    pool: &Pool,
    setting: Setting,
    job: impl FnOnce(&mut Sandbox) -> std::result::Result<T, CallError> + Send + 'static,
) -> Result<Json> {
    let (ledger, gas_max) = (request.ledger()?.clone(), request.api.limits.call_gas_max);
    let room = setting.replay.as_ref().map(|(block, _)| request.reserve(block.memory_bytes()));
    let _room = room.transpose()?;
    let work = move || {
        let (mut view, deadline) = (ledger.at(setting.height)?, Instant::now() + WORK_TIMEOUT);
        let mut sandbox = Sandbox::new(ledger.spec(), setting.env, &mut view, gas_max, deadline);
        if let Some((block, count)) = setting.replay {
            sandbox.preload(prefetch(&ledger, &block, count, deadline));
        }
        sandbox.override_block(setting.block.unwrap_or_default());
        let overridden = sandbox.override_state(setting.state.unwrap_or_default());
        let result = overridden.and_then(|()| job(&mut sandbox));
        result.map(Json::of).map_err(|error| view.take_error().map_or(error.into(), Error::from))
    };
    pool.run(work).await
}

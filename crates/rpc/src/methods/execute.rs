//! The methods that run the EVM: calls, estimates, access lists and traces.

use std::convert::identity;
use std::time::{Duration, Instant};

use alloy_eips::BlockId;
use alloy_rpc_types_eth::simulate::SimBlock;
use alloy_rpc_types_eth::state::StateOverride;
use alloy_rpc_types_eth::{BlockOverrides, TransactionRequest};
use forewarn_block::Included;
use forewarn_cluster::ClientRole::Read;
use forewarn_evm::Sandbox;
use forewarn_types::BlockEnv;

use super::state::RECENT_BLOCKS;
use crate::args::{TraceCallOptions, TraceOptions};
use crate::budget::Pinned;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::INLINE_READS_MAX;
use crate::objects::decode;
use crate::pool::Pool;
use crate::protocol::Params;
use crate::request::{Request, strictly_at};
use crate::warming::{Call, Gathering, Ran};

/// Where a sandbox starts.
#[derive(Clone, Default)]
struct Setting {
    /// The block whose state it reads.
    height: u64,
    env: BlockEnv,
    replay: Option<Replay>,
    /// These apply after the replay.
    state: Option<StateOverride>,
    block: Option<BlockOverrides>,
}

#[derive(Clone)]
struct Replay {
    /// The one after the setting's height.
    block: Pinned,
    /// How many of its transactions run before the job, and how many have run by its end.
    before: usize,
    through: usize,
}

pub(super) async fn call(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse(request, params, identity).await?;
    // web3.js tries each payment this way before it sends it.
    if call.from.is_none() || call.gas_price.or(call.max_fee_per_gas).is_none() {
        request.client.require(&[Read], "a call that lacks a payment's sender and fee")?;
    }
    run_call(request, setting, call, |sandbox, call| sandbox.call(call).map(Json::of_data)).await
}

/// A wallet signs with the answer, and one from an old head may be too little gas for the next block.
pub(super) async fn estimate_gas(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse(request, params, strictly_at).await?;
    estimate(request, call, setting).await.map(Json::of_quantity)
}

/// The gas for a transaction that is about to be signed, on the state after block `head`.
pub(super) async fn estimate_now(
    request: &Request<'_>,
    head: u64,
    call: TransactionRequest,
) -> Result<u64> {
    let mut setting = Setting::at(request, head.into()).await?;
    setting.env = next_block(request, setting.env)?;
    estimate(request, call, setting).await
}

async fn estimate(
    request: &Request<'_>,
    call: TransactionRequest,
    setting: Setting,
) -> Result<u64> {
    let (ledger, Setting { height, env, .. }) = (request.ledger()?.clone(), &setting);
    let (is_next, rules) = (env.number > *height, env.rules);
    let is_next = is_next && setting.block.as_ref().is_none_or(|it| it.time.is_none());
    let estimate = move |sandbox: &mut Sandbox, call| {
        let rules_at = |time: u64| ledger.rules_after(rules, time.saturating_mul(1000));
        sandbox.estimate_gas(call, is_next.then_some(&rules_at))
    };
    run_call(request, setting, call, estimate).await
}

pub(super) async fn access_list(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, setting) = parse(request, params, strictly_at).await?;
    run_call(request, setting, call, |sandbox, call| sandbox.access_list(call).map(Json::of)).await
}

pub(super) async fn trace_call(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (call, id) = (params.at_most(3)?.required(0)?, params.optional(1)?.unwrap_or_default());
    let TraceCallOptions { trace, state, block, index } = params.optional(2)?.unwrap_or_default();
    let setting = match index.map(|index| index as usize) {
        None => Setting::at(request, id).await?,
        Some(index) => {
            let block = traceable(request, id).await?;
            if index >= block.transactions.len().max(1) {
                let hash = block.hash;
                let message =
                    format_args!("transaction index {index} out of range for block {hash}");
                return Err(Error::failed(message));
            }
            Setting::replaying(block, index, index)
        }
    };
    let setting = Setting { state, block, ..setting };
    let mut gathering = setting.gathering(request).await?;
    gathering.gather(setting.calls(request, [&call])?).await;
    let trace = move |sandbox: &mut Sandbox| {
        within(sandbox, trace.timeout, |sandbox| sandbox.trace_call(call, trace.tracer)).map(Json)
    };
    run(request, &request.api.pools.scans, setting, gathering, trace).await
}

pub(super) async fn trace_transaction(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let options = params.at_most(2)?.optional(1)?.unwrap_or_default();
    let found = request.find_transaction(params.required(0)?).await?;
    let (block, index) = found.ok_or_else(|| Error::failed("transaction not found"))?;
    let block = block.counted(&request.client.budget)?;
    let setting = Setting::replaying(block.clone(), index, index + 1);
    let trace = move |sandbox: &mut Sandbox| {
        trace(sandbox, block.sound_transaction(index), &options).map(Json)
    };
    replay(request, setting, trace).await
}

pub(super) async fn trace_block(
    request: &Request<'_>,
    id: BlockId,
    params: &Params<'_>,
) -> Result<Json> {
    let options = params.at_most(2)?.optional(1)?.unwrap_or_default();
    let block = traceable(request, id).await?;
    let setting = Setting::replaying(block.clone(), 0, block.transactions.len());
    let trace = move |sandbox: &mut Sandbox| {
        let mut json = Json::default();
        json.raw("[");
        for traced in block.sound_transactions() {
            json.element().raw(r#"{"txHash":"#).data(traced.hash).raw(r#","result":"#);
            json.raw(trace(sandbox, traced, &options)?).raw("}");
        }
        json.raw("]");
        Ok(json)
    };
    replay(request, setting, trace).await
}

fn trace(sandbox: &mut Sandbox, traced: &Included, options: &TraceOptions) -> Ran<Vec<u8>> {
    within(sandbox, options.timeout, |sandbox| {
        sandbox.trace_transaction(&decode(traced), traced.sender, options.tracer)
    })
}

fn within<T>(
    sandbox: &mut Sandbox,
    timeout: Option<Duration>,
    job: impl FnOnce(&mut Sandbox) -> T,
) -> T {
    sandbox.hurry(timeout.and_then(|timeout| Instant::now().checked_add(timeout)));
    job(sandbox)
}

async fn traceable(request: &Request<'_>, id: BlockId) -> Result<Pinned> {
    let block = request.find_block(id).await?.ok_or_else(|| Error::no_block_to_trace(id))?;
    block.counted(&request.client.budget)
}

/// The arguments of `eth_call`: a call, a block, state overrides and block overrides.
async fn parse(
    request: &Request<'_>,
    params: &Params<'_>,
    read_block: fn(BlockId) -> BlockId,
) -> Result<(TransactionRequest, Setting)> {
    let (call, state, block) =
        (params.at_most(4)?.required(0)?, params.optional(2)?, params.optional(3)?);
    let id: BlockId = params.optional(1)?.unwrap_or_default();
    if !(matches!((&state, &block), (None, None)) && (id.is_latest() || id.is_pending())) {
        request.client.require(
            &[Read],
            "a call with overrides, or at a block other than `latest` or `pending`,",
        )?;
    }
    let setting = Setting::at(request, read_block(id)).await?;
    Ok((call, Setting { state, block, ..setting }))
}

/// The head's time is a second old on an idle chain, and older after an outage.
fn next_block(request: &Request<'_>, head: BlockEnv) -> Result<BlockEnv> {
    let now_ms = request.api.backend.time_ms().unwrap_or_default();
    let time_ms = now_ms.max(head.timestamp.saturating_mul(1000));
    let rules = request.ledger()?.rules_after(head.rules, time_ms);
    Ok(BlockEnv { number: head.number + 1, timestamp: head.timestamp.max(now_ms / 1000), rules })
}

impl Setting {
    fn replaying(block: Pinned, before: usize, through: usize) -> Self {
        let env = block.env();
        match block.number().checked_sub(1) {
            // The genesis has no transactions, so the state before them is its own.
            None => Self { env, ..Self::default() },
            Some(height) => Self {
                height,
                env,
                replay: Some(Replay { block, before, through }),
                ..Self::default()
            },
        }
    }

    async fn at(request: &Request<'_>, id: BlockId) -> Result<Self> {
        let block = request.find_block(id).await?.ok_or_else(|| Error::no_such_block(id))?;
        let env = if id.is_pending() { next_block(request, block.env())? } else { block.env() };
        Ok(Self { height: block.number(), env, ..Self::default() })
    }

    /// Begins with what the setting itself says of the state.
    async fn gathering<'a>(&self, request: &'a Request<'_>) -> Result<Gathering<'a>> {
        let (mut env, overrides) = (self.env, self.block.as_ref());
        env.timestamp = overrides.and_then(|it| it.time).unwrap_or(env.timestamp);
        env.number = overrides.and_then(|it| it.number).map_or(env.number, |it| it.saturating_to());
        let mut gathering = Gathering::new(request, self.height, env);
        self.state.iter().for_each(|state| gathering.assume(state));
        if let Some(Replay { block, .. }) = &self.replay {
            request.step_aside_if(block.transactions.len() > INLINE_READS_MAX).await;
            gathering.keep(request.ledger()?.old_values(block));
        }
        Ok(gathering)
    }

    /// Those that it replays, and then `own`.
    fn calls<'c>(
        &self,
        request: &Request,
        own: impl IntoIterator<Item = &'c TransactionRequest>,
    ) -> Result<Vec<Call>> {
        let spec = request.ledger()?.spec().under(self.env.rules);
        let replayed =
            self.replay.iter().flat_map(|it| it.block.sound_transactions().take(it.through));
        let own = own.into_iter().filter_map(|call| Call::of(call, &spec));
        Ok(replayed.map(Call::committed).chain(own).collect())
    }
}

/// Runs a `job` that makes the calls of `blocks`, on the state after the block whose environment is `env`.
pub(super) async fn run_after<T: Send + 'static>(
    request: &Request<'_>,
    env: BlockEnv,
    blocks: &[SimBlock],
    job: impl FnOnce(&mut Sandbox) -> Ran<T> + Clone + Send + 'static,
) -> Result<T> {
    let setting = Setting { height: env.number, env, ..Setting::default() };
    let calls = || blocks.iter().flat_map(|it| &it.calls);
    request.step_aside_if(calls().count() > INLINE_READS_MAX).await;
    let mut gathering = setting.gathering(request).await?;
    blocks.iter().flat_map(|it| &it.state_overrides).for_each(|state| gathering.assume(state));
    gathering.gather(setting.calls(request, calls())?).await;
    run(request, &request.api.pools.calls, setting, gathering, job).await
}

/// Runs a `job` that traces committed transactions.
async fn replay<T: Send + 'static>(
    request: &Request<'_>,
    setting: Setting,
    job: impl FnOnce(&mut Sandbox) -> Ran<T> + Clone + Send + 'static,
) -> Result<T> {
    let mut gathering = setting.gathering(request).await?;
    gathering.gather(setting.calls(request, [])?).await;
    run(request, &request.api.pools.scans, setting, gathering, job).await
}

/// Runs a `job` that makes only `call`, as often as it likes.
async fn run_call<T: Send + 'static>(
    request: &Request<'_>,
    setting: Setting,
    call: TransactionRequest,
    job: impl FnOnce(&mut Sandbox, TransactionRequest) -> Ran<T> + Clone + Send + 'static,
) -> Result<T> {
    let (calls, mut gathering) =
        (setting.calls(request, [&call])?, setting.gathering(request).await?);
    let job = move |sandbox: &mut Sandbox| job(sandbox, call);
    let is_recent = request.ledger()?.head_number() < setting.height + RECENT_BLOCKS;
    if let ([call], None, None, true) = (&calls[..], &setting.state, &setting.block, is_recent)
        && let Some(result) = gathering.finish(call, job.clone()).await?
    {
        return Ok(result);
    }
    // Boxed, since few calls get so far.
    let in_pool = async {
        gathering.gather(calls).await;
        run(request, &request.api.pools.calls, setting, gathering, job).await
    };
    Box::pin(in_pool).await
}

/// On a thread that waits for any key that has not been gathered.
async fn run<T: Send + 'static>(
    request: &Request<'_>,
    pool: &Pool,
    setting: Setting,
    gathering: Gathering<'_>,
    job: impl FnOnce(&mut Sandbox) -> Ran<T> + Clone + Send + 'static,
) -> Result<T> {
    let (api, ledger, ground) = (request.api, request.ledger()?.clone(), gathering.ground.clone());
    let (gas_max, runs) = (api.limits.call_gas_max, api.warming.runs.clone());
    let Setting { height, env, replay, state, block } = setting;
    let work = api.work(request.client, pool, move |room, deadline| {
        let (mut view, mut room) = (ledger.at(height)?, |bytes| room.fit(bytes).is_ok());
        let mut sandbox =
            Sandbox::new(ledger.spec(), env, height, &mut view, gas_max, deadline, &mut room);
        sandbox.preload(ground.known());
        let run = |sandbox: &mut Sandbox| {
            if let Some(Replay { block, before, .. }) = &replay {
                sandbox.preload(ledger.old_values(block));
                for earlier in block.sound_transactions().take(*before) {
                    sandbox.replay(&decode(earlier), earlier.sender)?;
                }
            }
            let block = block.unwrap_or_default();
            if let Some(time) = block.time.filter(|time| *time > env.timestamp) {
                sandbox.set_rules(ledger.rules_after(env.rules, time.saturating_mul(1000)));
            }
            sandbox.override_block(block);
            sandbox.override_state(state.unwrap_or_default())?;
            job(sandbox)
        };
        let ran = run(&mut sandbox);
        runs.increment(sandbox.runs() as u64);
        drop(sandbox);
        ran.map_err(|error| view.take_error().map_or(error.into(), Error::from))
    });
    let result = work.await;
    api.warming.ended[1].increment(1);
    result
}

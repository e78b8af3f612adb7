//! Gets the values that a client's call will read, a level at a time and on no thread of its own.
//!
//! The keys come from a [`Warmer`](forewarn_warm::Warmer), as a hint's do. That only guesses which keys to read: every
//! value that leaves here is exact and confirmed, and a key that it misses is read by the run that needs it.
//!
//! A payment's call is also [run here](Gathering::finish), once memory has all that it reads. Any other job
//! [gathers](Gathering::gather) its values, and takes them to a pool.

mod order;
mod warmers;

use std::sync::{Arc, OnceLock};

use alloy_primitives::map::HashMap;
use alloy_rpc_types_eth::state::StateOverride;
use forewarn_evm::{CallError, Sandbox};
use forewarn_types::{BlockEnv, Key, Value};
use futures::{StreamExt, stream};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) use self::order::Call;
pub(crate) use self::warmers::Shares;
use self::warmers::{Found, Task, Tried, Warmers};
use crate::budget::{Claim, Hold};
use crate::error::Result;
use crate::limits::WORK_TIMEOUT;
use crate::methods::read_state;
use crate::request::Request;

/// Each begins with what the last one showed to be missing or different.
const ROUNDS: usize = 8;
/// Of one job's calls, and then of its keys.
const AT_ONCE: usize = 32;
/// What a value counts for, and the most that a job gathers. The first so much is counted with its call.
const VALUE_BYTES: usize = 256;
const BYTES_MAX: usize = 16 << 20;
const BYTES_UNCOUNTED: usize = 64 * VALUE_BYTES;

pub(crate) type Ran<T> = std::result::Result<T, CallError>;

pub(crate) struct Warming {
    /// Started by the first call. While they get no threads, every call waits for its keys in a pool.
    warmers: OnceLock<Warmers>,
    starting: Mutex<()>,
    /// The jobs that ended on a warmer's thread and in a pool, and all their runs of the EVM.
    pub ended: [Counter; 2],
    pub runs: Counter,
}

impl Warming {
    pub fn new() -> Self {
        Self {
            warmers: OnceLock::new(),
            starting: Mutex::default(),
            ended: ["warmer", "pool"].map(|it| counter!("forewarn_rpc_evm_jobs_total", "in" => it)),
            runs: counter!("forewarn_rpc_evm_runs_total"),
        }
    }
}

/// What a job's calls run on.
#[derive(Clone, Default)]
pub(crate) struct Ground {
    /// The block whose state they read.
    height: u64,
    env: BlockEnv,
    /// Exact values after that block.
    known: HashMap<Key, Value>,
    /// About what the job's overrides will put in their place.
    guesses: HashMap<Key, Value>,
}

impl Ground {
    pub fn known(&self) -> impl Iterator<Item = (Key, Value)> {
        self.known.iter().map(|(key, value)| (*key, value.clone()))
    }

    fn given(&self, key: &Key) -> Option<&Value> {
        self.guesses.get(key).or_else(|| self.known.get(key))
    }
}

/// One job's values so far.
pub(crate) struct Gathering<'a> {
    request: &'a Request<'a>,
    pub ground: Arc<Ground>,
    bytes: usize,
    hold: Hold,
    /// More rounds would show no more keys.
    is_whole: bool,
}

impl<'a> Gathering<'a> {
    pub fn new(request: &'a Request<'a>, height: u64, env: BlockEnv) -> Self {
        let ground = Arc::new(Ground { height, env, ..Ground::default() });
        Self { request, ground, bytes: 0, hold: request.client.budget.hold(), is_whole: false }
    }

    fn warmers(&self) -> Option<&'a Warmers> {
        let (api, ledger) = (self.request.api, self.request.ledger().ok()?);
        let Warming { warmers, starting, runs, .. } = &api.warming;
        if warmers.get().is_none()
            && let _alone = starting.lock()
            && warmers.get().is_none()
        {
            let started = Warmers::start(ledger, api.backend.lessons(), runs.clone()).ok()?;
            warmers.get_or_init(|| started);
        }
        warmers.get().filter(|warmers| warmers.reads(ledger))
    }

    pub fn assume(&mut self, overrides: &StateOverride) {
        Arc::make_mut(&mut self.ground).guesses.extend(order::guesses(overrides));
    }

    /// Takes exact values. False once there is no room for more.
    pub fn keep(&mut self, values: impl IntoIterator<Item = (Key, Value)>) -> bool {
        let known = &mut Arc::make_mut(&mut self.ground).known;
        values.into_iter().all(|(key, value)| {
            self.bytes += VALUE_BYTES + if let Value::Code(code) = &value { code.len() } else { 0 };
            let more = self.bytes.saturating_sub(BYTES_UNCOUNTED + self.hold.bytes());
            let fits = self.bytes <= BYTES_MAX && (more == 0 || self.hold.grow(more, Claim::Read));
            known.extend(fits.then_some((key, value)));
            fits
        })
    }

    /// Runs a `job` that makes only this `call`, on a recent state. `None` if it needs a pool's time or memory.
    pub async fn finish<T: Send + 'static>(
        &mut self,
        call: &Call,
        job: impl FnOnce(&mut Sandbox) -> Ran<T> + Clone + Send + 'static,
    ) -> Result<Option<T>> {
        let (Request { api, client, .. }, Some(warmers)) = (self.request, self.warmers()) else {
            return Ok(None);
        };
        for round in 0..ROUNDS {
            let task = Task { call: call.clone(), ground: self.ground.clone(), scouts: round > 0 };
            let tried = warmers.attempt(client, task, api.limits.call_gas_max, job.clone()).await?;
            let (found, missed) = match tried {
                Tried::Ended(ran) => {
                    api.warming.ended[0].increment(1);
                    return Ok(Some(ran?));
                }
                Tried::Unready(found, missed) => (found, missed),
                Tried::Costly(found) => {
                    self.is_whole = found.is_whole && found.unread.is_empty();
                    self.keep(found.values);
                    break;
                }
            };
            // A program leaves out code, and keys that move. A scout reads those together, and the cache keeps them.
            let missed =
                missed.filter(|key| round > 0 && found.unread.iter().all(|it| it.0 != *key));
            let unread = Vec::from_iter(found.unread.iter().map(|(key, _)| *key).chain(missed));
            if !self.keep(found.values) || self.read(unread).await.is_none() {
                break;
            }
        }
        Ok(None)
    }

    /// Adds what `calls` would read, each on the values before them all. It takes at most half of a job's time.
    pub async fn gather(&mut self, calls: Vec<Call>) {
        if let Some(warmers) = self.warmers().filter(|_| !self.is_whole && !calls.is_empty()) {
            let _ = timeout(WORK_TIMEOUT / 2, self.rounds(warmers, calls)).await;
        }
    }

    async fn rounds(&mut self, warmers: &Warmers, mut calls: Vec<Call>) -> Option<()> {
        let client = self.request.client;
        for round in 0..ROUNDS {
            let (ground, mut unread) = (self.ground.clone(), HashMap::<_, _>::default());
            let find = |call: Call| {
                let task = Task { call: call.clone(), ground: ground.clone(), scouts: round > 0 };
                async move { Some((call, warmers.find(client, task).await.ok()?)) }
            };
            let mut all = stream::iter(std::mem::take(&mut calls)).map(find).buffered(AT_ONCE);
            let mut doubtful = Vec::new();
            while let Some(next) = all.next().await {
                let (call, Found { mut values, unread: own, .. }) = next?;
                values.retain(|(key, _)| !self.ground.known.contains_key(key));
                unread.extend(own.iter().cloned());
                (self.keep(values) && unread.len() * VALUE_BYTES <= BYTES_MAX).then_some(())?;
                doubtful.extend(
                    (!own.is_empty())
                        .then(|| (call, Vec::from_iter(own.into_iter().map(|it| it.0)))),
                );
            }
            self.read(unread.keys().copied().collect()).await?;
            // A value that was not the newest one may pick other keys.
            let has_changed = |key: &Key| self.ground.known.get(key) != unread.get(key);
            doubtful.retain(|(_, keys)| keys.iter().any(has_changed));
            calls.extend(doubtful.into_iter().map(|(call, _)| call));
            (!calls.is_empty()).then_some(())?;
        }
        Some(())
    }

    /// As a client's reads of these keys would. `None` if one fails, which the job itself will then report.
    async fn read(&mut self, keys: Vec<Key>) -> Option<()> {
        let (request, height) = (self.request, self.ground.height);
        let read = |key| async move { Some((key, read_state(request, height, key).await.ok()?)) };
        let mut reads = stream::iter(keys).map(read).buffer_unordered(AT_ONCE);
        while let Some(read) = reads.next().await {
            self.keep([read?]).then_some(())?;
        }
        Some(())
    }
}

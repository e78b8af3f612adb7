//! One HTTP body or WebSocket message, from its bytes to its reply.
//!
//! The calls of a batch run concurrently. Every block tag in them names the same block, so a batch
//! is a consistent snapshot.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use futures::future::join_all;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::unconstrained;
use tokio::time::timeout;

use crate::budget::{Budget, Hold};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::leader_head::LeaderHead;
use crate::limits::{
    BLOCK_WAIT, BLOCK_WAIT_DISTANCE_MAX, INLINE_REQUEST_BYTES_MAX, INLINE_RESULT_BYTES_MAX,
    PENDING_WAIT, REPLY_BYTES_MAX,
};
use crate::methods::{self, Feeds, Filters, SubmitMetrics, Subscriber};
use crate::pool::Pools;
use crate::protocol::{Body, Call};
use crate::relay::Relay;
use crate::reply::{Reply, ReplyWriter};
use crate::{Backend, Limits};

/// What all requests to one node share.
pub(crate) struct Api {
    pub backend: Arc<dyn Backend>,
    pub id: NodeId,
    pub started: Instant,
    pub limits: Limits,
    pub pools: Pools,
    pub relay: Relay,
    pub filters: Filters,
    pub feeds: Feeds,
    pub submit_metrics: SubmitMetrics,
    leader_head: LeaderHead,
    replies: Budget,
    calls: Counter,
}

impl Api {
    pub fn start(backend: Arc<dyn Backend>, limits: Limits) -> std::io::Result<Arc<Self>> {
        let feeds = Feeds::start()?;
        Ok(Arc::new_cyclic(|api| Self {
            id: backend.status().id,
            started: Instant::now(),
            limits,
            pools: Pools::new(),
            relay: Relay::start(backend.clone(), api.clone()),
            filters: Filters::new(),
            feeds,
            submit_metrics: SubmitMetrics::new(),
            leader_head: LeaderHead::start(backend.clone()),
            replies: Budget::default(),
            calls: counter!("forewarn_rpc_calls_total"),
            backend,
        }))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Origin<'a> {
    Http,
    Socket(&'a Subscriber),
    /// Relayed by another node, and so never relayed again.
    Peer,
}

pub(crate) struct Request<'a> {
    pub api: &'a Arc<Api>,
    pub origin: Origin<'a>,
    ledger: Option<Ledger>,
    head: OnceCell<Head>,
    /// Whether the body may name `pending`, in which case `head` must wait for a leader.
    strict: bool,
    results: Mutex<Hold>,
    inline_bytes: AtomicUsize,
}

/// The block that a request's tags name.
#[derive(Clone, Copy)]
struct Head {
    number: u64,
    /// Whether it is known to cover everything receipted before the request arrived.
    current: bool,
}

impl<'a> Request<'a> {
    pub fn new(api: &'a Arc<Api>, origin: Origin<'a>) -> Self {
        let (ledger, results) = (api.backend.ledger(), Mutex::new(api.replies.hold()));
        let (head, inline_bytes) = Default::default();
        Self { api, origin, ledger, head, strict: false, results, inline_bytes }
    }

    /// Empty if the body holds only notifications.
    pub async fn reply(mut self, body: &[u8]) -> Reply {
        let writer = match Body::parse(body, self.api.limits.batch_calls_max) {
            Err(error) => return Reply::refusal(error),
            Ok(Body::Single(call)) => {
                self.api.calls.increment(1);
                self.strict = call.names_pending();
                let answer = self.answer(&call).await;
                let mut writer = ReplyWriter::for_answers([&answer]);
                if !call.is_notification() {
                    writer.answer(call.id(), answer);
                }
                writer
            }
            Ok(Body::Batch(calls)) => {
                self.api.calls.increment(calls.len() as u64);
                self.strict = calls.iter().any(Call::names_pending);
                self.answer_batch(&calls).await
            }
        };
        writer.finish(Some(self.results.into_inner()))
    }

    async fn answer_batch(&self, calls: &[Call<'_>]) -> ReplyWriter {
        // Tokio's fairness budget would make a long batch poll its calls many times over.
        let answers = unconstrained(join_all(calls.iter().map(|call| self.answer(call)))).await;
        let (mut writer, mut opened) = (ReplyWriter::for_answers(&answers), false);
        for (call, answer) in calls.iter().zip(answers).filter(|(call, _)| !call.is_notification())
        {
            writer.punctuation(if opened { "," } else { "[" });
            writer.answer(call.id(), answer);
            opened = true;
        }
        writer.punctuation(if opened { "]" } else { "" });
        writer
    }

    pub async fn answer(&self, call: &Call<'_>) -> Result<Json> {
        let (method, params) = call.open()?;
        methods::dispatch(self, &method, &params).await
    }

    /// Counts a read's result against the reply's limits. Any one result may exceed them, so that
    /// one whole block can always be read.
    pub fn admit(&self, result: Json) -> Result<Json> {
        let mut results = self.results.lock();
        if results.bytes() > 0 && results.bytes() + result.len() > REPLY_BYTES_MAX {
            let limit = REPLY_BYTES_MAX >> 20;
            let message = format_args!("response too large: a batch may return {limit} MiB");
            return Err(Error::new(-32003, message));
        }
        if !results.grow(result.len()) {
            return Err(Error::limit("server busy: too many large replies are unsent; retry"));
        }
        Ok(result)
    }

    pub fn ledger(&self) -> Result<&Ledger> {
        self.ledger.as_ref().ok_or_else(|| {
            Error::unavailable("the node is recovering and serves nothing yet; try another")
        })
    }

    async fn head(&self) -> Result<Head> {
        let ledger = self.ledger()?;
        let head = self.head.get_or_init(|| async {
            let leader = &self.api.leader_head;
            let wait = match () {
                _ if self.strict => PENDING_WAIT,
                _ if leader.is_unanswered() => Duration::ZERO,
                _ => self.api.limits.latest_wait,
            };
            let catch_up = async { Some(reach(ledger, leader.get().await?).await) };
            let current = !wait.is_zero() && timeout(wait, catch_up).await == Ok(Some(true));
            Head { number: ledger.head_number(), current }
        });
        Ok(*head.await)
    }

    /// The newest block, after a bounded attempt to catch up with the leader. Without that, a
    /// client behind a load balancer could read from before its own receipt.
    pub async fn latest(&self) -> Result<u64> {
        self.head().await.map(|head| head.number)
    }

    /// The number that `tag` names, whether or not there is such a block.
    pub async fn number(&self, tag: BlockNumberOrTag) -> Result<u64> {
        match tag {
            BlockNumberOrTag::Number(number) => Ok(number),
            BlockNumberOrTag::Earliest => Ok(0),
            BlockNumberOrTag::Pending => match self.head().await? {
                Head { number, current: true } => Ok(number),
                _ => Err(Error::unavailable(
                    "the pending state is unknown: this node cannot catch up with a leader; retry",
                )),
            },
            // Every block that a node shows is final.
            _ => self.latest().await,
        }
    }

    /// Whether block `number` exists, after a short wait if it is just past the local head.
    pub async fn has_block(&self, number: u64) -> Result<bool> {
        let ledger = self.ledger()?;
        Ok(match number.saturating_sub(ledger.head_number()) {
            0 => true,
            1..=BLOCK_WAIT_DISTANCE_MAX => {
                timeout(BLOCK_WAIT, reach(ledger, number)).await == Ok(true)
            }
            _ => false,
        })
    }

    /// The number of the block that `id` names, if this node has it.
    pub async fn find_height(&self, id: BlockId) -> Result<Option<u64>> {
        match id {
            BlockId::Hash(_) => Ok(self.find_block(id).await?.map(|block| block.number())),
            BlockId::Number(tag) => {
                let number = self.number(tag).await?;
                Ok(self.has_block(number).await?.then_some(number))
            }
        }
    }

    pub async fn find_block(&self, id: BlockId) -> Result<Option<Arc<Block>>> {
        let ledger = self.ledger()?;
        match id {
            BlockId::Hash(hash) => {
                self.latest().await?;
                let ledger = ledger.clone();
                self.api.pools.lookups.run(move || Ok(ledger.block_by_hash(hash.block_hash)?)).await
            }
            BlockId::Number(tag) => match self.number(tag).await? {
                number if self.has_block(number).await? => {
                    self.api.block(ledger, number).await.map(Some)
                }
                _ => Ok(None),
            },
        }
    }

    /// A committed transaction's block and index. "None" too is said only after catching up.
    pub async fn find_transaction(&self, hash: B256) -> Result<Option<(Arc<Block>, usize)>> {
        let ledger = self.ledger()?;
        if let found @ Some(_) = ledger.recent_transaction(hash) {
            return Ok(found);
        }
        self.latest().await?;
        if let found @ Some(_) = ledger.recent_transaction(hash) {
            return Ok(found);
        }
        // Clients poll for payments in flight, and waking a thread would be most of what that
        // costs.
        if !ledger.may_have_transaction(hash) {
            return Ok(None);
        }
        let ledger = ledger.clone();
        self.api.pools.lookups.run(move || Ok(ledger.find_transaction(hash)?)).await
    }

    /// Runs a `job` that writes about `bytes` from memory: here if that is quick, else in a pool.
    pub async fn render(
        &self,
        bytes: usize,
        job: impl FnOnce(&mut Json) -> &mut Json + Send + 'static,
    ) -> Result<Json> {
        let job = move || {
            let mut json = Json::with_capacity(bytes);
            job(&mut json);
            Ok(json)
        };
        if bytes <= INLINE_RESULT_BYTES_MAX
            && self.inline_bytes.fetch_add(bytes, Relaxed) <= INLINE_REQUEST_BYTES_MAX
        {
            return job();
        }
        self.api.pools.scans.run(job).await
    }
}

impl Api {
    /// A block at or below the head.
    pub async fn block(&self, ledger: &Ledger, number: u64) -> Result<Arc<Block>> {
        if let Some(block) = ledger.recent_block(number) {
            return Ok(block);
        }
        let ledger = ledger.clone();
        self.pools.lookups.run(move || read_block(&ledger, number)).await
    }
}

/// A block at or below the head. May block.
pub(crate) fn read_block(ledger: &Ledger, number: u64) -> Result<Arc<Block>> {
    ledger.block(number)?.ok_or_else(|| Error::internal(format_args!("block {number} is missing")))
}

/// Waits until `ledger` has block `number`. False if it never will.
pub(crate) async fn reach(ledger: &Ledger, number: u64) -> bool {
    ledger.heads().wait_for(|&head| head >= number).await.is_ok()
}

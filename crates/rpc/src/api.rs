//! What all requests to one node share.

use std::sync::Arc;
use std::time::Instant;

use forewarn_block::Block;
use forewarn_ledger::{Leave, Ledger};
use forewarn_types::NodeId;
use metrics::{Counter, counter};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::backlog::Backlog;
use crate::budget::{Budget, Pinned};
use crate::clients::usage::Usage;
use crate::clients::{Client, Clients};
use crate::error::{Error, Result};
use crate::leader_head::LeaderHead;
use crate::limits::WORK_TIMEOUT;
use crate::methods::handover::Arbiter;
use crate::methods::holders::Holders;
use crate::methods::{Claims, Feeds, Filters, Marks, SubmitMetrics, Unapplied};
use crate::pool::{Pool, Pools};
use crate::read_queue::ReadQueue;
use crate::relay::Relay;
use crate::room::{Lanes, Room};
use crate::warming::Warming;
use crate::{Backend, Limits};

pub(crate) struct Api {
    pub backend: Arc<dyn Backend>,
    pub id: NodeId,
    pub started: Instant,
    pub limits: Limits,
    pub pools: Pools,
    pub warming: Warming,
    pub backlog: Backlog,
    pub read_queue: ReadQueue,
    /// For jobs that wait for an archive, which would keep their client's other jobs out of its lanes.
    archive_lanes: Arc<Lanes>,
    pub relay: Relay,
    pub filters: Filters,
    pub arbiter: Arbiter,
    pub holders: Holders,
    pub feeds: Feeds,
    pub submit_metrics: SubmitMetrics,
    pub budget: Budget,
    pub clients: Clients,
    pub usage: Usage,
    pub leader_head: LeaderHead,
    pub marks: Marks,
    pub claims: Claims,
    pub unapplied: Unapplied,
    pub calls: Counter,
    /// Cancelled when connections must finish what they have and close.
    pub closing: CancellationToken,
    /// What a stop waits for: connections, and the polls that have yet to be settled.
    pub tasks: TaskTracker,
}

impl Api {
    pub fn start(
        backend: Arc<dyn Backend>,
        limits: Limits,
        filters: Filters,
    ) -> std::io::Result<Arc<Self>> {
        let (feeds, pools, budget) = (Feeds::start()?, Pools::start()?, filters.budget.clone());
        Ok(Arc::new_cyclic(|api| Self {
            id: backend.status().id,
            started: Instant::now(),
            limits,
            pools,
            warming: Warming::new(),
            backlog: Backlog::new(),
            read_queue: ReadQueue::start(),
            archive_lanes: Arc::default(),
            relay: Relay::start(backend.clone(), api.clone()),
            filters,
            arbiter: Arbiter::default(),
            holders: Holders::default(),
            feeds,
            submit_metrics: SubmitMetrics::new(),
            leader_head: LeaderHead::start(backend.clone()),
            clients: Clients::new(&backend.remembered_access(), &budget),
            usage: Usage::default(),
            budget,
            marks: Marks::default(),
            claims: Claims::new(backend.fills_file().as_deref()),
            unapplied: Unapplied::default(),
            calls: counter!("forewarn_rpc_calls_total"),
            closing: CancellationToken::new(),
            tasks: TaskTracker::new(),
            backend,
        }))
    }

    /// Refuses a block that is known to be wrong, or to follow one that is. Whatever shows a client a block,
    /// or the state after it, asks this first.
    pub fn vouch(&self, number: u64) -> Result<()> {
        match self.backend.wrong_block() {
            Some(wrong) if number >= wrong => Err(Error::unavailable(format_args!(
                "commits are halted because block {wrong} is wrong: only earlier blocks can be read until \
                 an operator ends the halt"
            ))),
            _ => Ok(()),
        }
    }

    /// A block at or below the head.
    pub async fn block(&self, client: &Client, ledger: &Ledger, number: u64) -> Result<Pinned> {
        self.block_before(client, ledger, number, &[]).await
    }

    /// The same, for a reader that will want the `following` ones next.
    pub async fn block_before(
        &self,
        client: &Client,
        ledger: &Ledger,
        number: u64,
        following: &[u64],
    ) -> Result<Pinned> {
        if let Some(block) = ledger.recent_block(number) {
            return Ok(Pinned::recent(block));
        }
        let (ledger, budget) = (ledger.clone(), client.budget.clone());
        let mut following = following.to_vec();
        let read = move || {
            let block =
                ledger.block_before(number, |most| following.drain(..).take(most).collect())?;
            Pinned::new(block, &budget)
        };
        self.pools.lookups.run(client.id, read).await
    }

    /// Runs a `job` that may need much time and memory. It is given its room and its deadline.
    pub async fn work<T: Send + 'static>(
        &self,
        client: &Client,
        pool: &Pool,
        job: impl FnOnce(&mut Room, Instant) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let (budget, lanes) =
            (client.budget.clone(), [&client.lanes, &self.archive_lanes].map(Arc::clone));
        let work = move || {
            let deadline = Instant::now() + WORK_TIMEOUT;
            let lanes = lanes[usize::from(Leave::current() != Leave::None)].clone();
            let mut room = Room::new(budget.hold(), lanes, deadline);
            Ok((job(&mut room, deadline)?, room.finish()))
        };
        Ok(pool.run(client.id, work).await?.0)
    }
}

/// A block at or below the head. May block.
pub(crate) fn read_block(ledger: &Ledger, number: u64) -> Result<Arc<Block>> {
    ledger.block(number)?.ok_or_else(|| Error::internal(format_args!("block {number} is missing")))
}

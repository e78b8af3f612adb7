//! The chain as one request sees it: the block that its tags name, and how long it waits for more.

use std::time::Duration;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::B256;
use forewarn_ledger::Ledger;
use tokio::time::timeout;

use super::Request;
use crate::budget::Pinned;
use crate::error::{Error, Result};
use crate::limits::{BLOCK_WAIT, BLOCK_WAIT_DISTANCE_MAX, PENDING_WAIT};

/// The block that a request's tags name.
#[derive(Clone, Copy)]
pub(super) struct Head {
    number: u64,
    /// Whether it is known to cover everything receipted before the request arrived.
    current: bool,
}

impl Request<'_> {
    pub fn ledger(&self) -> Result<&Ledger> {
        self.ledger.as_ref().map_err(Error::unavailable)
    }

    async fn head(&self) -> Result<Head> {
        let ledger = self.ledger()?;
        let head = self.head.get_or_init(|| async {
            reach_answered(ledger, self.api.backend.answered()).await.ok()?;
            let leader = &self.api.leader_head;
            let wait = match () {
                _ if self.strict => PENDING_WAIT,
                _ if leader.is_unanswered() => Duration::ZERO,
                _ => self.api.limits.latest_wait,
            };
            let catch_up = async { Some(reach(ledger, leader.get().await?).await) };
            let current = !wait.is_zero() && timeout(wait, catch_up).await == Ok(Some(true));
            Some(Head { number: ledger.head_number(), current })
        });
        head.await.ok_or_else(behind_answers)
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
            _ if number <= self.api.backend.answered() => {
                reach_answered(ledger, number).await.map(|()| true)?
            }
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

    pub async fn find_block(&self, id: BlockId) -> Result<Option<Pinned>> {
        let ledger = self.ledger()?;
        match id {
            BlockId::Hash(hash) => {
                self.latest().await?;
                let (ledger, budget) = (ledger.clone(), self.api.budget.clone());
                let find = move || {
                    let found = ledger.block_by_hash(hash.block_hash)?;
                    found.map(|block| Pinned::new(block, &budget)).transpose()
                };
                self.api.pools.lookups.run(find).await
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
    pub async fn find_transaction(&self, hash: B256) -> Result<Option<(Pinned, usize)>> {
        let ledger = self.ledger()?;
        let recent = || ledger.recent_transaction(hash).map(|(it, at)| (Pinned::recent(it), at));
        if let found @ Some(_) = recent() {
            return Ok(found);
        }
        self.latest().await?;
        if let found @ Some(_) = recent() {
            return Ok(found);
        }
        // Clients poll for payments in flight, and waking a thread would be most of what that
        // costs.
        if !ledger.may_have_transaction(hash) {
            return Ok(None);
        }
        let (ledger, budget) = (ledger.clone(), self.api.budget.clone());
        let find = move || {
            let found = ledger.find_transaction(hash)?;
            found.map(|(block, index)| Ok((Pinned::new(block, &budget)?, index))).transpose()
        };
        self.api.pools.lookups.run(find).await
    }
}

/// A call is answered at the commit, before this node applies the block. To read from before that
/// would deny the node's own receipt.
async fn reach_answered(ledger: &Ledger, number: u64) -> Result<()> {
    let has_it = ledger.head_number() >= number
        || timeout(PENDING_WAIT, reach(ledger, number)).await == Ok(true);
    has_it.then_some(()).ok_or_else(behind_answers)
}

fn behind_answers() -> Error {
    Error::unavailable("the node cannot apply a block that it has given a receipt for; try another")
}

/// Waits until `ledger` has block `number`. False if it never will.
async fn reach(ledger: &Ledger, number: u64) -> bool {
    ledger.heads().wait_for(|&head| head >= number).await.is_ok()
}

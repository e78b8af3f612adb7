//! The chain as one request sees it: the block that its tags name, and how long it waits for more.

use std::borrow::Cow;
use std::fmt::{self, Display, Formatter};
use std::sync::atomic::Ordering::Relaxed;

use alloy_eips::{BlockId, BlockNumHash, BlockNumberOrTag, RpcBlockHash};
use alloy_primitives::{Address, B256};
use forewarn_block::Receipt;
use forewarn_ledger::Ledger;
use forewarn_types::Key;
use tokio::time::{Instant, timeout, timeout_at};

use super::Request;
use crate::budget::Pinned;
use crate::error::{Error, Result};
use crate::limits::{BLOCK_WAIT, BLOCK_WAIT_DISTANCE_MAX};

/// The block that a request's tags name.
#[derive(Clone, Copy)]
pub(super) struct Head {
    number: u64,
    /// Whether it is known to cover everything receipted before the request arrived.
    current: bool,
}

pub(crate) enum FoundReceipt {
    /// At that index.
    In(Pinned, usize),
    Alone(Box<Receipt<'static>>),
}

impl FoundReceipt {
    fn number(&self) -> u64 {
        match self {
            Self::In(block, _) => block.number(),
            Self::Alone(receipt) => receipt.number,
        }
    }

    pub fn get(&self) -> Cow<'_, Receipt<'_>> {
        match self {
            Self::In(block, index) => Cow::Owned(block.receipt(*index)),
            Self::Alone(receipt) => Cow::Borrowed(receipt),
        }
    }
}

impl Request<'_> {
    pub fn ledger(&self) -> Result<&Ledger> {
        self.ledger.as_ref().map_err(Error::unavailable)
    }

    async fn head(&self) -> Result<Head> {
        let ledger = self.ledger()?;
        let head = self.head.get_or_init(|| async {
            self.reach_answered(self.api.backend.answered()).await.ok()?;
            let wait = self.api.limits.latest_wait;
            let current = match () {
                _ if self.strict => self.is_current().await,
                _ if wait.is_zero() || self.api.leader_head.is_unanswered() => false,
                _ => timeout(wait, self.catch_up()).await == Ok(true),
            };
            Some(Head { number: ledger.head_number(), current })
        });
        head.await.ok_or_else(behind_answers)
    }

    /// Waits until the ledger covers everything that was receipted before the request arrived.
    async fn catch_up(&self) -> bool {
        *self.caught_up.get_or_init(|| self.reach_leader()).await
    }

    async fn reach_leader(&self) -> bool {
        let Some(head) = self.api.leader_head.get().await else { return false };
        self.reach(head).await
    }

    async fn is_current(&self) -> bool {
        self.in_time(self.catch_up()).await
    }

    async fn in_time(&self, wait: impl Future<Output = bool>) -> bool {
        let has_ended = timeout_at(self.deadline, wait).await == Ok(true);
        self.is_behind.fetch_or(!has_ended, Relaxed);
        has_ended
    }

    /// Only a node that is current may say that `what` does not exist. True if it has got more
    /// blocks than the `searched` ones.
    async fn has_more_than(&self, searched: u64, what: impl Display) -> Result<bool> {
        self.reach_answered(self.api.backend.answered()).await?;
        if !self.is_current().await {
            return Err(out_of_date(what));
        }
        Ok(self.ledger()?.head_number() > searched)
    }

    /// A call is answered at the commit, before this node applies the block. To read from before that
    /// would deny the node's own receipt.
    async fn reach_answered(&self, number: u64) -> Result<()> {
        let has_it =
            self.ledger()?.head_number() >= number || self.in_time(self.reach(number)).await;
        has_it.then_some(()).ok_or_else(behind_answers)
    }

    /// Waits until the ledger has block `number`. False if it never will.
    async fn reach(&self, number: u64) -> bool {
        let Ok(ledger) = self.ledger() else { return false };
        ledger.heads().wait_for(|&head| head >= number).await.is_ok()
    }

    /// The newest block, which covers everything that was receipted before the request arrived.
    pub async fn current(&self) -> Result<u64> {
        match self.head().await? {
            Head { number, current: true } => Ok(number),
            _ => Err(out_of_date("the pending state")),
        }
    }

    /// [`Self::latest`], or else the newest block that the node has given a receipt from. ethers asks
    /// for it with each payment, and reports the payment as failed if it gets no number.
    pub async fn block_number(&self) -> Result<u64> {
        self.ledger()?;
        Ok(self.latest().await.unwrap_or_else(|_| self.api.backend.answered()))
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
            BlockNumberOrTag::Pending => self.current().await,
            // Every block that a node shows is final.
            _ => match self.head().await? {
                Head { number, current: false } if self.refuses_stale => {
                    Err(Error::unavailable(format_args!(
                        "this node hears no leader, so there may be later blocks than {number}; name a block"
                    )))
                }
                Head { number, .. } => Ok(number),
            },
        }
    }

    /// Whether block `number` exists, after a short wait if it is just past the local head. Fails if it
    /// may not be shown.
    pub async fn has_block(&self, number: u64) -> Result<bool> {
        let exists = self.exists(number).await?;
        if exists { self.api.vouch(number).map(|()| true) } else { Ok(false) }
    }

    async fn exists(&self, number: u64) -> Result<bool> {
        let head = self.ledger()?.head_number();
        if number <= head.max(self.api.backend.answered()) {
            return self.reach_answered(number).await.map(|()| true);
        }
        if number - head <= BLOCK_WAIT_DISTANCE_MAX
            && timeout(BLOCK_WAIT, self.reach(number)).await == Ok(true)
        {
            return Ok(true);
        }
        self.has_more_than(number - 1, format!("block {number}")).await
    }

    /// A block at or below the head, with the hash that ties it to this history.
    pub async fn identify(&self, number: u64) -> Result<BlockNumHash> {
        let ledger = self.ledger()?;
        let hash = match ledger.block_hash(number) {
            Some(hash) => hash,
            None => self.api.block(self.client, ledger, number).await?.hash,
        };
        Ok(BlockNumHash { number, hash })
    }

    /// Whether a block that some node has served is still in the chain. That may have been since
    /// this request caught up, so the leader is asked afresh.
    pub async fn is_kept(&self, served: BlockNumHash) -> Result<bool> {
        let ledger = self.ledger()?;
        let has_number = || served.number <= ledger.head_number();
        if !has_number() && !self.in_time(self.reach_leader()).await {
            return Err(out_of_date(format_args!("block {}", served.number)));
        }
        Ok(has_number() && self.identify(served.number).await? == served)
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
            BlockId::Hash(RpcBlockHash { block_hash, .. }) => {
                let search = |_| {
                    let (ledger, budget) = (ledger.clone(), self.client.budget.clone());
                    self.api.pools.lookups.run(self.client.id, move || {
                        let found = ledger.block_by_hash(block_hash)?;
                        found.map(|block| Pinned::new(block, &budget)).transpose()
                    })
                };
                let found = self.find(search, Unknown("block", block_hash)).await?;
                found.map(|block| self.api.vouch(block.number()).map(|()| block)).transpose()
            }
            BlockId::Number(tag) => match self.number(tag).await? {
                number if self.has_block(number).await? => {
                    self.api.block(self.client, ledger, number).await.map(Some)
                }
                _ => Ok(None),
            },
        }
    }

    /// A committed transaction's block and index.
    pub async fn find_transaction(&self, hash: B256) -> Result<Option<(Pinned, usize)>> {
        self.find_transaction_as(hash, false).await
    }

    /// See [`Ledger::find_transaction_as`].
    pub async fn find_transaction_as(
        &self,
        hash: B256,
        may_be_thin: bool,
    ) -> Result<Option<(Pinned, usize)>> {
        let on_disk = |ledger: Ledger| {
            let budget = self.client.budget.clone();
            self.api.pools.lookups.run(self.client.id, move || {
                let found = ledger.find_transaction_as(hash, may_be_thin)?;
                found.map(|(block, at)| Ok((Pinned::new(block, &budget)?, at))).transpose()
            })
        };
        let found = self.find_hash(hash, |block, at| (block, at), on_disk).await?;
        found.map(|place| self.api.vouch(place.0.number()).map(|()| place)).transpose()
    }

    /// The same for its receipt, which may be had without its block.
    pub async fn find_receipt(&self, hash: B256) -> Result<Option<FoundReceipt>> {
        let on_disk = |ledger| Box::pin(self.read_receipt(ledger, hash));
        let found = self.find_hash(hash, FoundReceipt::In, on_disk).await?;
        found.map(|it| self.api.vouch(it.number()).map(|()| it)).transpose()
    }

    async fn read_receipt(&self, ledger: Ledger, hash: B256) -> Result<Option<FoundReceipt>> {
        if let Some(kept) = ledger.kept_receipt(hash) {
            let read = async {
                let _place = self.client.cold_reads.acquire().await;
                kept.read().await
            };
            if let Ok(Ok(receipt)) = timeout_at(self.deadline, read).await {
                return Ok(Some(FoundReceipt::Alone(receipt.into())));
            }
        }
        let budget = self.client.budget.clone();
        let find = move || {
            // A job before this one may have left it.
            if let Some(Ok(receipt)) = ledger.kept_receipt(hash).map(|it| it.read().blocking_recv())
            {
                return Ok(Some(FoundReceipt::Alone(receipt.into())));
            }
            let Some((block, at)) = ledger.find_transaction_as(hash, true)? else {
                return Ok(None);
            };
            let block = Pinned::new(block, &budget)?;
            ledger.keep_receipts(&block);
            Ok(Some(FoundReceipt::In(block, at)))
        };
        self.api.pools.lookups.run(self.client.id, find).await
    }

    async fn find_hash<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        hash: B256,
        in_memory: fn(Pinned, usize) -> T,
        on_disk: impl Fn(Ledger) -> F,
    ) -> Result<Option<T>> {
        let (ledger, on_disk) = (self.ledger()?, &on_disk);
        let search = |searched: Option<u64>| async move {
            if searched.is_some_and(|it| !ledger.may_have_transaction_after(it, hash)) {
                return Ok(None);
            }
            if let Some((block, index)) = ledger.recent_transaction(hash) {
                return Ok(Some(in_memory(Pinned::recent(block), index)));
            }
            // Clients poll for payments in flight, and waking a thread would be most of what that
            // costs.
            if !ledger.may_have_transaction(hash) {
                return Ok(None);
            }
            on_disk(ledger.clone()).await
        };
        self.find(search, Unknown("transaction", hash)).await
    }

    /// The same by its sender and nonce.
    pub async fn find_by_nonce(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<Option<(Pinned, usize)>> {
        let ledger = self.ledger()?;
        let search = |_| {
            let (ledger, budget) = (ledger.clone(), self.client.budget.clone());
            self.api.pools.lookups.run(self.client.id, move || {
                // One read of the state spares a search of all history.
                let state = ledger.at(ledger.head_number())?;
                if state.value(&Key::Account(sender))?.account().nonce <= nonce {
                    return Ok(None);
                }
                let found = ledger.transaction_by_nonce(sender, nonce)?;
                found.map(|(block, at)| Ok((Pinned::new(block, &budget)?, at))).transpose()
            })
        };
        let found = self.find(search, format!("nonce {nonce} of {sender}")).await?;
        let basis = found.as_ref().map_or(ledger.head_number(), |(block, _)| block.number());
        self.api.vouch(basis).map(|()| found)
    }

    /// What is found is final, so only "none" has to wait for the leader. A second `search` is told the
    /// last block that the first one covered.
    async fn find<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        search: impl Fn(Option<u64>) -> F,
        what: impl Display,
    ) -> Result<Option<T>> {
        let searched = self.ledger()?.head_number();
        match search(None).await {
            Ok(None) if self.has_more_than(searched, what).await? => search(Some(searched)).await,
            // Some of history cannot be searched, but it may be in a block that was about to be applied.
            Err(error)
                if Instant::now() < self.deadline
                    && self.head().await.is_ok()
                    && self.ledger()?.head_number() > searched =>
            {
                search(Some(searched)).await.ok().flatten().map(Some).ok_or(error)
            }
            found => found,
        }
    }
}

/// Names a hash in an error, after its kind.
struct Unknown(&'static str, B256);

impl Display for Unknown {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(out, "{} {}", self.0, self.1)
    }
}

/// For an answer that decides a payment or ends a search, every tag is as strict as `pending`.
pub(crate) fn strictly(tag: BlockNumberOrTag) -> BlockNumberOrTag {
    if tag.is_number() || tag.is_earliest() { tag } else { BlockNumberOrTag::Pending }
}

pub(crate) fn strictly_at(id: BlockId) -> BlockId {
    if let BlockId::Number(tag) = id { strictly(tag).into() } else { id }
}

fn out_of_date(what: impl Display) -> Error {
    Error::unavailable(format_args!(
        "{what} is unknown to this node, which cannot catch up with a leader; ask another"
    ))
}

fn behind_answers() -> Error {
    Error::unavailable("the node cannot apply a block that it has given a receipt for; ask another")
}

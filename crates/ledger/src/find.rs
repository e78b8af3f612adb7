//! Finding blocks and transactions by anything but their place. `None` means that no block up to the
//! head has it: while the index lacks some blocks, the answer is an error.

use std::ops::RangeInclusive;
use std::sync::Arc;

use alloy_primitives::{Address, B256};
use forewarn_block::{Block, Included};
use forewarn_index::Order;
use forewarn_types::Outline;

use crate::tags::Subject;
use crate::{Error, Ledger, Result};

impl Ledger {
    pub fn block_by_hash(&self, hash: B256) -> Result<Option<Arc<Block>>> {
        let known = self.0.recent.read().block_number(&hash);
        if let Some(number) = known.or((hash == self.0.genesis_block.hash).then_some(0)) {
            return self.block(number);
        }
        let tag = self.0.tagger.edge(0, &hash).link;
        self.index().find_any(tag, 1..=self.head_number(), |number| {
            Ok(Some(self.committed_block(number)?).filter(|block| block.hash == hash))
        })
    }

    /// The transaction's block and its index there, if the block is kept in memory.
    pub fn recent_transaction(&self, hash: B256) -> Option<(Arc<Block>, usize)> {
        self.0.recent.read().transaction(&hash, 0)
    }

    /// False if memory alone shows that no block after `number` holds the transaction.
    pub fn may_have_transaction_after(&self, number: u64, hash: B256) -> bool {
        let recent = self.0.recent.read();
        number + 1 < recent.first() || recent.transaction(&hash, number + 1).is_some()
    }

    /// False if memory alone shows that no block holds the transaction.
    pub fn may_have_transaction(&self, hash: B256) -> bool {
        self.index().may_have(self.0.tagger.tag(Subject::Transaction(&hash)))
    }

    /// The transaction's block and its index there.
    pub fn find_transaction(&self, hash: B256) -> Result<Option<(Arc<Block>, usize)>> {
        self.find_transaction_as(hash, false)
    }

    /// With `may_be_thin`, it costs less, and the block may [lack its write set](Block::is_thin).
    pub fn find_transaction_as(
        &self,
        hash: B256,
        may_be_thin: bool,
    ) -> Result<Option<(Arc<Block>, usize)>> {
        match self.recent_transaction(hash) {
            None => {
                self.find_included(Subject::Transaction(&hash), may_be_thin, |it| it.hash == hash)
            }
            found => Ok(found),
        }
    }

    /// The same by sender and nonce. A nonce that an authorisation used has no transaction.
    pub fn transaction_by_nonce(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<Option<(Arc<Block>, usize)>> {
        self.find_included(Subject::Nonce(&sender, nonce), false, |it| {
            it.sender == sender && Outline::of(&it.raw).is_some_and(|it| it.nonce == nonce)
        })
    }

    /// The same for signed bytes, which are found at any age. Either search may fail while the other knows.
    pub fn find_resent(
        &self,
        hash: B256,
        (sender, nonce): (Address, u64),
    ) -> Result<Option<(Arc<Block>, usize)>> {
        if let Ok(Some(found)) = self.find_transaction(hash) {
            return Ok(Some(found));
        }
        let user = self.transaction_by_nonce(sender, nonce)?;
        Ok(user.filter(|(block, index)| block.sound_transaction(*index).hash == hash))
    }

    fn find_included(
        &self,
        subject: Subject,
        may_be_thin: bool,
        is_it: impl Fn(&Included) -> bool,
    ) -> Result<Option<(Arc<Block>, usize)>> {
        self.index().find_any(self.0.tagger.tag(subject), 1..=self.head_number(), |number| {
            let block = self.committed_block_as(number, may_be_thin)?;
            let quickly = block.transactions.iter().position(&is_it);
            let index = quickly.or_else(|| block.sound_transactions().position(&is_it));
            Ok(index.map(|index| (block, index)))
        })
    }

    /// The number of the last block that is no later than `time_ms`, or 0 if there is none.
    pub fn block_at_time(&self, time_ms: u64) -> Result<u64> {
        let head = self.head_number();
        let (first, last) = self.index().around(time_ms.saturating_add(1))?.into_inner();
        let (mut low, mut high) = (head.min(first - 1), head.min(last));
        while low < high {
            match high - (high - low) / 2 {
                middle if self.committed_block(middle)?.timestamp_ms <= time_ms => low = middle,
                middle => high = middle - 1,
            }
        }
        Ok(low)
    }

    /// The first answer that `check` gives for a block of `range`, in `order`, that is posted under a key's `tag`.
    pub(crate) fn find<T>(
        &self,
        tag: u64,
        mut range: RangeInclusive<u64>,
        order: Order,
        check: impl Fn(Arc<Block>) -> Option<T>,
    ) -> Result<Option<T>> {
        while let Some(&number) = self.index().find(tag, range.clone(), order, 1)?.first() {
            let block = self.committed_block(number)?;
            if block.is_thin {
                return Err(Error::Thinned { through: number });
            } else if let Some(answer) = check(block) {
                return Ok(Some(answer));
            }
            range = match order {
                Order::Ascending => number + 1..=*range.end(),
                Order::Descending => *range.start()..=number - 1,
            };
        }
        Ok(None)
    }
}

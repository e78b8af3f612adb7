//! Exact reads at any committed block, without locks on the state and without versions in it.
//!
//! A key's value at block N is the old value in the first later block that wrote it; if there is
//! none, it is the newest value. The newest value is read *before* the last search for such a
//! block. The other order would lose this race: the search finds nothing, block N+1 is applied, and
//! the read returns its value. In this order, whichever block's value the read meets was staged
//! before the state changed, so the search finds it, or an earlier one.

use std::sync::atomic::Ordering::SeqCst;

use alloy_primitives::B256;
use forewarn_disk::Priority;
use forewarn_evm::{StateView, Unavailable};
use forewarn_types::{Key, Value};

use crate::recent::Before;
use crate::tags::Subject;
use crate::{Error, Ledger, Order, Result};

/// From further back than this, the audit asks the index, and does not look through the recent blocks.
/// It searches without pause when it is behind, and would often lose its core under their lock.
const AUDIT_SEARCH_BLOCKS_MAX: u64 = 256;

/// The state after one block. Its reads may wait for the disk, and leave the cache as it is.
pub struct View {
    ledger: Ledger,
    number: u64,
    priority: Priority,
    error: Option<Error>,
}

impl Ledger {
    /// The state after block `number`, read at a client's priority.
    pub fn at(&self, number: u64) -> Result<View> {
        self.check_committed(number)?;
        self.check_thinned(number)?;
        let (ledger, priority) = (self.clone(), Priority::Query);
        Ok(View { ledger, number, priority, error: None })
    }

    /// The value after block `number`, if memory holds it. Otherwise ask [`Self::at`], which also
    /// says what is wrong with a block that is too new or too old.
    pub fn resident_at(&self, number: u64, key: &Key) -> Option<Value> {
        self.recent_at(number, key, || self.newest_resident(key, Priority::Query))
    }

    /// The same, where `newest` gives the value at some moment since block `number` was applied.
    pub fn recent_at(
        &self,
        number: u64,
        key: &Key,
        newest: impl FnOnce() -> Option<Value>,
    ) -> Option<Value> {
        self.check_committed(number).ok()?;
        self.check_thinned(number).ok()?;
        #[cfg(feature = "planted-bugs")]
        if let Some(value) = crate::planted::uncommitted_value(self.head_number(), key) {
            return Some(value);
        }
        let newest = newest();
        let tag = self.0.tagger.tag(Subject::Key(key));
        match self.0.recent.read().before(key, tag, number + 1).ok()? {
            Before::Written { block, old } => (!self.0.doubt.covers(block)).then_some(old),
            Before::Unwritten { .. } => newest,
        }
    }

    /// The oldest block whose state is served.
    pub fn oldest_state(&self) -> u64 {
        self.0.thinned.load(SeqCst)
    }

    fn check_thinned(&self, number: u64) -> Result<()> {
        let through = self.oldest_state();
        if number >= through { Ok(()) } else { Err(Error::Thinned { through }) }
    }
}

impl View {
    /// Searches all blocks from `from` on, a staged one included.
    fn before(&self, key: &Key, tag: u64, mut from: u64) -> Result<Before> {
        let (ledger, priority) = (&self.ledger, self.priority);
        let span = if priority == Priority::Audit { AUDIT_SEARCH_BLOCKS_MAX } else { u64::MAX };
        loop {
            let recent = ledger.0.recent.read();
            let head = recent.position().block;
            let reach = match head.saturating_sub(from) > span {
                true => head,
                false => match recent.before(key, tag, from) {
                    Ok(before) => return Ok(before),
                    Err(reach) => reach,
                },
            };
            drop(recent);
            let written = ledger
                .find(tag, from..=reach - 1, Order::Ascending, |block| Before::of(&block, key))?;
            ledger.check_thinned(from - 1)?;
            if let Some(written) = written {
                return Ok(written);
            }
            from = reach;
        }
    }

    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn value(&self, key: &Key) -> Result<Value> {
        let ledger = &self.ledger;
        let tag = ledger.0.tagger.tag(Subject::Key(key));
        // Searching first as well saves reading a newest value that is of no use.
        let next = match self.before(key, tag, self.number + 1)? {
            Before::Written { block, old } => return self.value_before(key, block, old),
            Before::Unwritten { next } => next,
        };
        let newest = ledger.newest(key, self.priority)?;
        match self.before(key, tag, next)? {
            Before::Written { block, old } => self.value_before(key, block, old),
            Before::Unwritten { .. } => Ok(newest),
        }
    }

    /// The value, if a later block has written the key. It reads no state, only history.
    pub fn overwritten(&self, key: &Key) -> Option<Value> {
        let tag = self.ledger.0.tagger.tag(Subject::Key(key));
        match self.before(key, tag, self.number + 1).ok()? {
            Before::Written { block, old } => self.value_before(key, block, old).ok(),
            Before::Unwritten { .. } => None,
        }
    }

    /// Whether a later block has written the key, one that is being applied included.
    pub fn is_overwritten(&self, key: &Key) -> Result<bool> {
        let tag = self.ledger.0.tagger.tag(Subject::Key(key));
        let before = self.before(key, tag, self.number + 1)?;
        Ok(matches!(before, Before::Written { .. }))
    }

    /// The value just before `block`, which claims that it was `old`.
    fn value_before(&self, key: &Key, block: u64, old: Value) -> Result<Value> {
        if self.ledger.0.doubt.covers(block) {
            return self.ledger.written_before(key, block, self.priority);
        }
        Ok(old)
    }

    /// Why the last [`Unavailable`] was returned.
    pub fn take_error(&mut self) -> Option<Error> {
        self.error.take()
    }

    fn keep_error<T>(&mut self, result: Result<T>) -> Result<T, Unavailable> {
        result.map_err(|error| {
            self.error = Some(error);
            Unavailable
        })
    }
}

impl StateView for View {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.keep_error(self.value(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        match self.ledger.block_hash(number) {
            Some(hash) => Ok(hash),
            None => self.keep_error(self.ledger.committed_block(number).map(|block| block.hash)),
        }
    }
}

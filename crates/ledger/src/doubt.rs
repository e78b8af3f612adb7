//! History where a block's old values cannot be believed.
//!
//! A leader that executed on a wrong value commits it as that key's old value. Once the audit has
//! found such a block there may be others, since it stops at the halt. So up to the point where the
//! state was scanned, a value comes from the write before it, which is what every replica stored.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use forewarn_block::Block;
use forewarn_disk::{Disk, Priority};
use forewarn_store::Sparse;
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

use crate::first_state::FirstState;
use crate::tags::Subject;
use crate::{Error, Folders, Ledger, Order, Result};

/// It is outside the cache, so it must not grow with the state. A look-up reads one page of a genesis
/// of up to 8 GB, and ten of 80 GB.
const GENESIS_INDEX_BYTES: usize = 16 << 20;

pub(crate) struct Doubt {
    /// The last block that corrected the state root.
    corrected: AtomicU64,
    /// The last block that the audit doubts.
    audited: AtomicU64,
    /// Opened on first use.
    genesis: Mutex<Option<Arc<FirstState>>>,
    data_dir: PathBuf,
    disk: Disk,
}

impl Doubt {
    pub fn new(data_dir: &Path, disk: Disk) -> Self {
        let (corrected, audited, genesis) = Default::default();
        Self { corrected, audited, genesis, data_dir: data_dir.into(), disk }
    }

    /// Whether the old values of block `number` are in doubt.
    pub fn covers(&self, number: u64) -> bool {
        number <= self.audited.load(SeqCst).max(self.corrected())
    }

    pub fn corrected(&self) -> u64 {
        self.corrected.load(SeqCst)
    }

    pub fn note_correction(&self, number: u64) {
        self.corrected.store(number, SeqCst);
    }

    fn genesis(&self) -> forewarn_store::Result<Arc<FirstState>> {
        let mut genesis = self.genesis.lock();
        if let Some(open) = &*genesis {
            return Ok(open.clone());
        }
        let dir = Folders::new(&self.data_dir).genesis;
        let open = Sparse::open(&dir, self.disk.clone(), GENESIS_INDEX_BYTES)?;
        Ok(genesis.insert(FirstState::new(open)).clone())
    }
}

impl Ledger {
    /// Stops reads from believing the old values of the blocks up to `number`. Those before a
    /// correction are never believed.
    pub fn doubt_through(&self, number: u64) {
        self.0.doubt.audited.store(number, SeqCst);
    }

    /// After the genesis state has been dropped. Its files keep their room while they are open.
    pub fn close_genesis(&self) {
        self.0.doubt.genesis.lock().take();
    }

    /// See [`Self::doubt_through`].
    pub fn doubted_by_audit(&self) -> u64 {
        self.0.doubt.audited.load(SeqCst)
    }

    /// The audit can check only the blocks after this: its own log has them, and no correction has covered them.
    pub fn audit_floor(&self) -> u64 {
        self.oldest_state().max(self.0.log.base().block).max(self.0.doubt.corrected())
    }

    /// What the keys that `block` wrote held just before it: none, if its word is in doubt.
    pub fn old_values<'a>(&self, block: &'a Block) -> impl Iterator<Item = (Key, Value)> + use<'a> {
        let writes = (!self.0.doubt.covers(block.number())).then(|| block.sound_writes());
        writes.into_iter().flatten().map(|write| (write.key, write.old.clone()))
    }

    /// The value just before block `number`, from the last write of it or the genesis. That takes
    /// several searches of the index, where the block's own word takes none.
    pub fn written_before(&self, key: &Key, number: u64, priority: Priority) -> Result<Value> {
        let written = self.last_write(key, number, priority)?;
        let first = || match priority == Priority::Query && self.confirms_reads() {
            true => self.confirmed_first_value(key),
            false => self.first_value(key, priority),
        };
        match written.map_or_else(first, Ok) {
            // To the audit, that is a write from before this node's history. No later try would find it.
            Err(Error::Store(forewarn_store::Error::Hollow(_))) if priority != Priority::Query => {
                Err(Error::Doubted { number: number - 1 })
            }
            value => value,
        }
    }

    /// From the genesis.
    pub(crate) fn first_value(&self, key: &Key, priority: Priority) -> Result<Value> {
        let value = self.0.doubt.genesis().and_then(|it| it.entries.get_blocking(key, priority));
        Ok(value.map_err(|error| self.store().notice(error))?)
    }

    /// The same for a client, who gets no other node's check of it.
    fn confirmed_first_value(&self, key: &Key) -> Result<Value> {
        match self.has_genesis_matched()? {
            true => self.first_value(key, Priority::Query),
            false => Err(Error::Unconfirmed { key: *key, cause: Error::UnmatchedGenesis.into() }),
        }
    }

    /// The first call begins its scan, and may wait for a few seconds of that.
    pub(crate) fn has_genesis_matched(&self) -> Result<bool> {
        let root = self.0.genesis_block.header.state_root;
        let has_matched = self.0.doubt.genesis().and_then(|it| it.has_matched(root));
        Ok(has_matched.map_err(|error| self.store().notice(error))?)
    }

    /// `None` if no block before `number` wrote the key.
    pub(crate) fn last_write(
        &self,
        key: &Key,
        number: u64,
        priority: Priority,
    ) -> Result<Option<Value>> {
        self.check_committed(number - 1)?;
        let written = |block: Arc<Block>| Some(block.write(key)?.new.clone());
        // Only clients wait for an archive. To the audit, history begins with the node's own log.
        let base = if priority == Priority::Query { 0 } else { self.0.log.base().block };
        let kept_from = self.oldest_state().max(base) + 1;
        let tag = self.0.tagger.tag(Subject::Key(key));
        match self.find(tag, kept_from..=number - 1, Order::Descending, written)? {
            None if kept_from > 1 => Err(Error::Doubted { number: number - 1 }),
            found => Ok(found),
        }
    }
}

//! Executes the chain again, many blocks at once.
//!
//! Each block of a batch runs on the state before the batch plus the write sets that the earlier
//! blocks *claim*. That proves as much as running them in turn. The first block's input is right;
//! and if a block's input is right and it reproduces its write set, the next one's input is right.
//! So if all match, all inputs were right, and otherwise the first mismatch is a true one.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_block::{Block, Genesis};
use forewarn_disk::Priority;
use forewarn_evm::{Machine, StateView, Unavailable};
use forewarn_store::Store;
use forewarn_types::{ChainSpec, Key, Position, Value, Write};
use rayon::prelude::*;

use crate::Result;
use crate::execute::check_execution;

pub(super) const BLOCKHASH_REACH: usize = 256;
/// Values that one thread remembers from the store, so that hot code and slots are read once.
const REMEMBERED_MAX: usize = 16_384;

pub(super) struct Rerun<'a> {
    spec: &'a ChainSpec,
    /// Holds the state before the batch.
    store: &'a Store,
    /// Of the blocks from `first_hashed` on.
    hashes: VecDeque<B256>,
    first_hashed: u64,
    /// The store began with the state after this block.
    stored: u64,
    /// The blocks before this are applied but not executed.
    from: u64,
}

/// A batch's writes to each key, with their blocks' numbers, in order.
type Versions<'a> = HashMap<&'a Key, Vec<(u64, &'a Write)>>;

impl<'a> Rerun<'a> {
    /// It will be given the blocks after `first`. The store holds a later block's state, and will be written to.
    pub fn new(
        genesis: &'a Genesis,
        first: u64,
        (store, stored): (&'a Store, u64),
        from: u64,
    ) -> Self {
        let hashes = VecDeque::from_iter((first == 0).then(|| genesis.block().hash));
        let first_hashed = first + 1 - hashes.len() as u64;
        Self { spec: &genesis.spec, store, hashes, first_hashed, stored, from }
    }

    /// Checks the next blocks, which take the log to `end`.
    pub fn run(&mut self, blocks: &[Arc<Block>], end: Position) -> Result<()> {
        let expired = self.hashes.len().saturating_sub(BLOCKHASH_REACH);
        self.hashes.drain(..expired);
        self.first_hashed += expired as u64;
        self.hashes.extend(blocks.iter().map(|block| block.hash));
        let blocks = &blocks[blocks.partition_point(|block| block.number() <= self.stored)..];
        if blocks.is_empty() {
            return Ok(());
        }

        let mut versions = Versions::default();
        versions.reserve(blocks.iter().map(|block| block.writes.len()).sum());
        for block in blocks {
            for write in &block.writes {
                versions.entry(&write.key).or_default().push((block.number(), write));
            }
        }
        let start = || {
            let (remembered, error) = Default::default();
            let view = Before { rerun: self, versions: &versions, number: 0, remembered, error };
            (Machine::new(self.spec), view)
        };
        let executed = &blocks[blocks.partition_point(|block| block.number() < self.from)..];
        let verdicts =
            executed.par_iter().map_init(start, |(machine, view), block| -> Result<()> {
                view.number = block.number();
                let verdict = check_execution(self.spec, machine, &mut *view, block);
                view.error.take().map_or_else(|| Ok(verdict?), |error| Err(error.into()))
            });
        verdicts.find_first(Result::is_err).unwrap_or(Ok(()))?;

        let net = versions.into_iter().map(|(key, writes)| Write {
            key: *key,
            old: writes[0].1.old.clone(),
            new: writes[writes.len() - 1].1.new.clone(),
        });
        Ok(self.store.apply(end, &net.collect::<Vec<_>>())?)
    }
}

/// The state before block `number`.
struct Before<'a> {
    rerun: &'a Rerun<'a>,
    versions: &'a Versions<'a>,
    number: u64,
    remembered: HashMap<Key, Value>,
    error: Option<forewarn_store::Error>,
}

impl StateView for Before<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let versions = self.versions.get(key).map_or(&[][..], Vec::as_slice);
        let earlier = &versions[..versions.partition_point(|(number, _)| *number < self.number)];
        let known = earlier.last().map(|(_, write)| &write.new);
        if let Some(value) = known.or_else(|| self.remembered.get(key)) {
            return Ok(value.clone());
        }
        let value = self.rerun.store.get_blocking(key, Priority::Needed).map_err(|error| {
            self.error = Some(error);
            Unavailable
        })?;
        if self.remembered.len() == REMEMBERED_MAX {
            self.remembered.clear();
        }
        self.remembered.insert(*key, value.clone());
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        let nth = number.checked_sub(self.rerun.first_hashed).ok_or(Unavailable)?;
        Ok(self.rerun.hashes[nth as usize])
    }
}

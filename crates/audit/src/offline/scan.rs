//! Full scans of a store: its state against a state root, and its index against the log.

use std::hash::BuildHasher;
use std::sync::Arc;

use alloy_primitives::B256;
use foldhash::quality::FixedState;
use forewarn_block::{Block, Lattice};
use forewarn_ledger::postings;
use forewarn_store::{Posting, Snapshot, Store, TagKind};
use rayon::prelude::*;

use crate::{Error, Progress, Result};

const PROGRESS_STEP: u64 = 1 << 16;

/// Reads all of `store`, on `threads` threads, and checks it against the state root of the block
/// that it holds. Returns the number of its entries.
pub fn check_store(
    store: &Store,
    state_root: B256,
    threads: usize,
    progress: &Progress,
) -> Result<u64> {
    let snapshot = store.snapshot()?;
    let (lattice, entries) = scan_state(&snapshot, threads, progress)?;
    let (block, scanned) = (snapshot.position().block, lattice.digest());
    if scanned != state_root {
        return Err(Error::State { block, entries, scanned, expected: state_root });
    }
    snapshot.check(threads)?;
    Ok(entries)
}

/// The lattice of all that `snapshot` holds, and the number of its entries.
pub fn scan_state(
    snapshot: &Snapshot,
    threads: usize,
    progress: &Progress,
) -> Result<(Lattice, u64)> {
    let parts = snapshot.scan(threads, |(lattice, entries): &mut (Lattice, u64), key, value| {
        lattice.add(key, value);
        *entries += 1;
        if *entries % PROGRESS_STEP == 0 {
            progress.advance(PROGRESS_STEP);
        }
    })?;
    let mut lattice = Lattice::default();
    parts.iter().for_each(|(part, _)| lattice.merge(part));
    Ok((lattice, parts.iter().map(|(_, entries)| entries).sum()))
}

/// A checksum of a set of postings, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct PostingSum {
    count: u64,
    sum: u64,
}

impl PostingSum {
    /// Adds the postings that `store` should hold for `blocks`.
    pub fn add_blocks(&mut self, store: &Store, blocks: &[Arc<Block>]) {
        let (salt, kept_from, last) =
            (store.salt(), store.keys_kept_from(), store.position().block);
        let sums = blocks.par_iter().filter(|block| block.number() <= last).map(|block| {
            let mut sum = Self::default();
            let mut postings = postings(&salt, block);
            // Two keys of one block may share a tag, and the store holds a posting once.
            postings.sort_unstable();
            postings.dedup();
            postings.iter().for_each(|posting| sum.add(posting, kept_from));
            sum
        });
        *self = self.merged(sums.reduce(Self::default, Self::merged));
    }

    /// Leaves out what the store is free to have dropped.
    fn add(&mut self, posting: &Posting, keys_kept_from: u64) {
        if posting.block >= keys_kept_from || !TagKind::Key.marks(posting.tag) {
            let sum = FixedState::default().hash_one((posting.tag, posting.block));
            *self = self.merged(Self { count: 1, sum });
        }
    }

    fn merged(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

pub(super) fn check_postings(store: &Store, expected: PostingSum, threads: usize) -> Result<()> {
    let kept_from = store.keys_kept_from();
    let add = |sum: &mut PostingSum, posting: &Posting| sum.add(posting, kept_from);
    let sums = store.snapshot()?.scan_postings(threads, add)?;
    let held = sums.into_iter().fold(PostingSum::default(), PostingSum::merged);
    if held != expected {
        return Err(Error::Postings { held: held.count, expected: expected.count });
    }
    Ok(())
}

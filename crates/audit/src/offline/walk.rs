//! One pass over a record's blocks, with or without a state.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use forewarn_archive::Recorded;
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_store::Scratch;
use forewarn_types::{Entry, Payload};

use super::chain::Chain;
use super::record::Record;
use super::rerun::{BLOCKHASH_REACH, Rerun};
use super::{Report, check_store};
use crate::{Error, Progress, Result};

/// A pass begins this far before the first block that it answers for. That gives `BLOCKHASH` its hashes,
/// and the chain a block that carries the lattice.
pub(super) const LEAD_BLOCKS: u64 = BLOCKHASH_REACH as u64;

#[derive(Clone, Copy)]
pub(super) enum Depth {
    /// Write sets are applied to the newest state.
    Apply,
    /// The blocks from this one on are executed, as far back as the record allows.
    Execute(u64),
}

pub(super) struct Walk<'a> {
    record: &'a dyn Record,
    /// It checks the blocks after this one.
    first: u64,
    /// With the block at which it begins.
    state: Option<(Scratch, u64)>,
    executed_from: Option<u64>,
    progress: &'a Progress,
}

impl<'a> Walk<'a> {
    pub fn of_chain(record: &'a dyn Record, first: u64, progress: &'a Progress) -> Self {
        Self { record, first, state: None, executed_from: None, progress }
    }

    /// Makes a checked state in the new folder `scratch`.
    pub fn new(
        record: &'a dyn Record,
        first: u64,
        depth: Depth,
        scratch: PathBuf,
        progress: &'a Progress,
    ) -> Result<Self> {
        let from = if let Depth::Execute(from) = depth { Some(from) } else { None };
        let newest = record.states().pop().unwrap_or(0);
        let least = if record.first_block() == 0 {
            0
        } else {
            newest.min(record.first_block() + LEAD_BLOCKS)
        };
        let starts = record.starts(from.map_or(u64::MAX, |it| it - 1), least);
        let mut start = *starts.first().ok_or(forewarn_archive::Error::NoCheckpoint)?;
        if !record.states().contains(&start.block) {
            // No more blocks are undone than will be executed.
            start.block = least.max(from.map_or(0, |it| it - 1));
        }
        let disk = Disk::cached().map_err(Error::io(&scratch))?;
        let state = Scratch::made(scratch, &disk, |dir| record.copy_start(start, dir, progress))?;
        progress.start("scanning the first state", None);
        check_store_as(&state, start.block, record, progress)?;
        let executed_from = from.map(|it| it.max(start.block + 1));
        Ok(Self { record, first, state: Some((state, start.block)), executed_from, progress })
    }

    /// Shows `visit` every block, some at a time.
    pub fn run(&mut self, mut visit: impl FnMut(&[Arc<Block>]) -> Result<()>) -> Result<Report> {
        let Self { record, first, executed_from, progress, .. } = *self;
        let (genesis, started) = (record.genesis(), Instant::now());
        let lead = record.first_block().max(first.saturating_sub(LEAD_BLOCKS));
        let stage = if executed_from.is_some() { "replaying blocks" } else { "checking blocks" };
        progress.start(stage, Some(record.end().block - lead));
        let mut chain = Chain::after(genesis, lead);
        let mut rerun = (self.state.as_ref()).map(|(state, at)| {
            Rerun::new(genesis, lead, (&state.store, *at), executed_from.unwrap_or(u64::MAX))
        });
        let (mut unchecked, mut transactions) = (Vec::new(), 0);
        for entries in record.entries_after(lead) {
            unchecked.extend(entries?.into_iter().map(|Recorded { entry, is_withdrawn }| {
                if is_withdrawn { Entry { payload: Payload::NoOp, ..entry } } else { entry }
            }));
            while !unchecked.is_empty() {
                let blocks = chain.extend(&mut unchecked)?.blocks;
                rerun.iter_mut().try_for_each(|it| it.run(&blocks, chain.position()))?;
                visit(&blocks)?;
                let own = blocks.iter().filter(|it| it.number() > first);
                transactions += own.map(|it| it.transactions.len() as u64).sum::<u64>();
                progress.advance(blocks.len() as u64);
            }
        }
        Ok(Report {
            first_block: first + 1,
            blocks: chain.position().block,
            state_root: chain.state_root(),
            transactions,
            executed_from,
            log_time: started.elapsed(),
            store: None,
            unpassed: 0,
            gaps: Default::default(),
        })
    }

    /// After [`Self::run`]: scans the state that it led to, and returns the number of its entries.
    pub fn check_state(&self) -> Result<u64> {
        self.progress.start("scanning the last state", None);
        let (state, _) = self.state.as_ref().expect("it has a state");
        check_store_as(state, self.record.end().block, self.record, self.progress)
    }
}

/// A store whose blocks were undone does not know its block.
fn check_store_as(
    state: &Scratch,
    block: u64,
    record: &dyn Record,
    progress: &Progress,
) -> Result<u64> {
    let threads = rayon::current_num_threads();
    check_store(&state.store, record.state_root(block)?, threads, progress).map_err(|error| {
        match error {
            Error::State { entries, scanned, expected, .. } => {
                Error::State { block, entries, scanned, expected }
            }
            other => other,
        }
    })
}

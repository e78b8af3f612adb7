//! A node's `data/` as a [`Record`]. Backups up to 0.4.0 have the same layout.

use std::iter;
use std::path::{Path, PathBuf};

use forewarn_archive::Recorded;
use forewarn_block::{Escrow, Genesis};
use forewarn_config::NodeFolder;
use forewarn_ledger::{Folders, read_genesis};
use forewarn_log::LogReader;
use forewarn_store::Checkpoint;
use forewarn_types::{Payload, Position};

use super::record::{Entries, Record};
use crate::{Progress, Result};

/// The log is read in pieces of this size, which for payments is about one batch.
const READ_BYTES: usize = 16 << 20;

pub struct Stopped {
    genesis: Genesis,
    pub(super) log: LogReader,
    end: Position,
    states: Vec<(u64, PathBuf)>,
}

/// False if the store in `dir` has been given up. It may be damaged.
pub fn is_genesis_state(dir: &Path) -> bool {
    !Checkpoint::read(dir).is_ok_and(|it| it.is_hollow)
}

impl Stopped {
    pub fn new(node: &NodeFolder, log: LogReader) -> Result<Self> {
        let Folders { genesis, store, .. } = Folders::new(&node.data());
        let dirs = is_genesis_state(&genesis)
            .then_some(genesis)
            .into_iter()
            .chain([node.place_of(&store)?]);
        let held = log.base().block..=log.end().block;
        let states =
            dirs.filter_map(|dir| Some((Checkpoint::read(&dir).ok()?.position.block, dir)));
        let states = states.filter(|it| held.contains(&it.0)).collect();
        Ok(Self { genesis: read_genesis(&node.data())?, end: log.end(), log, states })
    }

    /// Leaves out the blocks at the log's end that nothing in it passes. `applied` is the store's position.
    pub(super) fn end_before_unpassed(&mut self, applied: Position) -> Result<()> {
        let mut passed = None;
        for index in (applied.index + 1..=self.end.index).rev() {
            let Some(entry) = self.log.entries(index, 1)?.pop() else { break };
            passed = passed.max(Escrow::passed_by(&entry));
            match entry.payload {
                Payload::Block { number, .. }
                    if Some(number) > passed && Escrow::needs_pass(&entry) =>
                {
                    self.end = Position { index: index - 1, block: number - 1 };
                }
                Payload::Block { .. } | Payload::Withdraw { .. } => break,
                _ => {}
            }
        }
        Ok(())
    }
}

impl Record for Stopped {
    fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn first_block(&self) -> u64 {
        self.log.base().block
    }

    fn end(&self) -> Position {
        self.end
    }

    fn entries_after(&self, block: u64) -> Entries<'_> {
        let (log, shape) = (&self.log, self.log.shape());
        let mut last = Some(if block == self.first_block() {
            Ok(log.base().index)
        } else {
            log.index_of_block(block)
        });
        let mut bytes = READ_BYTES;
        let mut read = move |first| loop {
            match log.entries(first, bytes) {
                // The bad sector may lie past the first of them.
                Err(error) if error.is_failed_read() && bytes > 1 => bytes /= 2,
                entries => break entries.inspect(|_| bytes = READ_BYTES.min(2 * bytes)),
            }
        };
        Box::new(iter::from_fn(move || {
            let after =
                last.take().filter(|it| !it.as_ref().is_ok_and(|it| *it >= self.end.index))?;
            Some(after.and_then(|it| read(it + 1)).map_err(Into::into).map(|entries| {
                last = entries.last().map(|it| Ok(it.id.index));
                let wanted = entries.into_iter().filter(|it| it.id.index <= self.end.index);
                wanted
                    .map(|entry| Recorded { is_withdrawn: shape.has_withdrawn(&entry), entry })
                    .collect()
            }))
        }))
    }

    fn states(&self) -> Vec<u64> {
        self.states.iter().map(|it| it.0).collect()
    }

    fn copy_state(&self, nth: usize, dir: &Path, _: &Progress) -> Result<()> {
        Ok(Checkpoint::link(&self.states[nth].1, dir).map(drop)?)
    }
}

//! A chain at rest: a stopped node's folder, a backup or an archive. Each is entries, and states among them.

use std::path::Path;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_archive::Recorded;
use forewarn_block::{Block, Genesis};
use forewarn_disk::Disk;
use forewarn_ledger::decode_block;
use forewarn_store::{Importer, Salt, Scratch};
use forewarn_types::{Payload, Position, Write};

use crate::{Error, Progress, Result};

const IMPORT_BYTES: usize = 512 << 20;
/// Blocks that are undone at once.
const UNDO_BLOCKS: u64 = 2048;

pub type Entries<'a> = Box<dyn Iterator<Item = Result<Vec<Recorded>>> + 'a>;

pub trait Record {
    fn genesis(&self) -> &Genesis;

    /// It has the blocks after this one.
    fn first_block(&self) -> u64;

    fn end(&self) -> Position;

    /// Those after `block`'s, some at a time. Any that come before damage are given before its error.
    fn entries_after(&self, block: u64) -> Entries<'_>;

    /// The block of each state that it holds, ascending.
    fn states(&self) -> Vec<u64>;

    /// Makes the new folder `dir` a closed store with one of those. Nothing has checked it.
    fn copy_state(&self, nth: usize, dir: &Path, progress: &Progress) -> Result<()>;
}

/// A way to get a state from which to apply later blocks.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    pub block: u64,
    /// The state that it comes from. If that is later, the blocks between are undone.
    nth: usize,
}

impl dyn Record + '_ {
    /// Those at or before `block`, the quickest first. Undoing comes last, since it believes old values,
    /// which may be what is wrong with a block. It goes back to block `least`, and keeps no cluster's state.
    pub fn starts(&self, block: u64, least: u64) -> Vec<Start> {
        let held = self.states().into_iter().enumerate().map(|(nth, block)| Start { block, nth });
        let undone =
            held.clone().filter(|it| it.block > least).map(|it| Start { block: least, ..it });
        held.rev()
            .filter(|it| (least..=block.max(least)).contains(&it.block))
            .chain(undone)
            .collect()
    }

    /// Makes the new folder `dir` a closed store. Nothing has checked it.
    pub fn copy_start(
        &self,
        Start { block, nth }: Start,
        dir: &Path,
        progress: &Progress,
    ) -> Result<()> {
        let mut last = self.states()[nth];
        if last == block {
            return self.copy_state(nth, dir, progress);
        }
        let disk = Disk::cached().map_err(Error::io(dir))?;
        let later =
            Scratch::made(dir.join("later"), &disk, |it| self.copy_state(nth, it, progress))?;
        progress.start("undoing blocks", Some(last - block));
        while last > block {
            let (first, mut oldest) =
                (block.max(last.saturating_sub(UNDO_BLOCKS)), HashMap::<_, _>::default());
            for undone in self.blocks_after(first).take((last - first) as usize) {
                undone?.writes.into_iter().for_each(|it| _ = oldest.entry(it.key).or_insert(it));
            }
            let writes = oldest.into_values().map(|Write { key, old, new }| Write {
                key,
                old: new,
                new: old,
            });
            let at = later.store.position();
            later.store.apply(
                Position { index: at.index + 1, block: at.block + 1 },
                &Vec::from_iter(writes),
            )?;
            progress.advance(last - first);
            last = first;
        }
        import(dir, later.store.salt(), |importer| {
            let mut writer = importer.writer();
            Ok(later.store.snapshot()?.try_for_each(|key, value| writer.put(key, value))??)
        })
    }

    pub fn block(&self, number: u64) -> Result<Block> {
        let Some(before) = number.checked_sub(1) else { return Ok(self.genesis().block()) };
        self.blocks_after(before).next().unwrap_or(Err(forewarn_log::Error::NoBlock(number).into()))
    }

    pub fn state_root(&self, block: u64) -> Result<B256> {
        Ok(self.block(block)?.header.state_root)
    }

    fn blocks_after(&self, block: u64) -> impl Iterator<Item = Result<Block>> {
        let each = self.entries_after(block).flat_map(|entries| match entries {
            Ok(entries) => entries.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        let decode = |it: Recorded| match &it.entry.payload {
            Payload::Block { number, bytes } if !it.is_withdrawn => {
                Ok(Some(decode_block(&self.genesis().spec, *number, bytes)?))
            }
            _ => Ok(None),
        };
        each.filter_map(move |it| it.and_then(decode).transpose())
    }
}

/// Makes `dir` a store of what `fill` writes.
pub(super) fn import(
    dir: &Path,
    salt: Salt,
    fill: impl FnOnce(&Importer) -> Result<()>,
) -> Result<()> {
    let importer = Importer::new(dir, salt, IMPORT_BYTES)?;
    fill(&importer)?;
    Ok(importer.finish(|_, _, _| None, |(), _, _| ()).map(drop)?)
}

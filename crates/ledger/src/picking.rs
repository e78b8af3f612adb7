//! Takes a statement's events from whole blocks, within the memory that its job is given.

use forewarn_block::Block;

use crate::ledger::LARGE_BLOCK_BYTES;
use crate::{Error, Event, Found, Ledger, Result, Selection, for_each_event};

/// What a block may take once it is decoded, for each byte of its contents.
const DECODED_BYTES_PER_BYTE: usize = 10;
/// One that takes less is not worth counting.
const SMALL_BLOCK_BYTES: usize = 512 << 10;

/// Asked before a statement holds so many bytes. It may wait, and is false if there is no room.
pub type Room<'a> = &'a dyn Fn(usize) -> bool;

pub(crate) fn fit(room: Room, bytes: usize) -> Result<()> {
    room(bytes).then_some(()).ok_or(Error::NoRoom)
}

pub(crate) fn event_bytes(topics: usize, data: usize) -> usize {
    size_of::<Event>() + 32 * topics + data
}

/// About the size of its contents, unless it is small.
fn large_bytes(block: &Block) -> Option<usize> {
    (block.memory_bytes() > SMALL_BLOCK_BYTES)
        .then(|| block.memory_bytes() / DECODED_BYTES_PER_BYTE)
}

fn pick(selection: &Selection, block: &Block) -> Found {
    Found { stamp: block.into(), events: selection.pick(block, 0..block.transactions.len()) }
}

/// From a block that is in memory, beside which the job holds `other_bytes`.
pub(crate) fn pick_within(
    selection: &Selection,
    block: &Block,
    other_bytes: usize,
    room: Room,
) -> Result<Found> {
    if large_bytes(block).is_some() {
        let mut bytes = other_bytes;
        for_each_event(block, 0..block.transactions.len(), selection.wants_ether(), |it| {
            if selection.wants(it) {
                // Their list grows by doubling.
                bytes += size_of::<Event>() + event_bytes(it.log.topics.len(), it.log.data.len());
            }
        });
        fit(room, bytes)?;
    }
    Ok(pick(selection, block))
}

impl Ledger {
    /// Keeps the block's extract too. It fails with [`Error::Large`] rather than need room.
    pub(crate) fn pick_small(&self, selection: &Selection, number: u64) -> Result<Found> {
        let block = self.committed_block_within(number, false, LARGE_BLOCK_BYTES)?;
        if let Some(bytes) = large_bytes(&block) {
            return Err(Error::Large { bytes });
        }
        self.0.extracts.keep(selection, &block);
        Ok(pick(selection, &block))
    }

    /// The same for a block whose contents take about so many `bytes`. See [`Self::block_before`].
    /// It also gives the size that it turned out to have, unless that is small.
    pub(crate) fn pick_large(
        &self,
        selection: &Selection,
        (number, bytes): (u64, usize),
        following: impl FnOnce(usize) -> Vec<u64>,
        room: Room,
    ) -> Result<(Found, Option<usize>)> {
        fit(room, DECODED_BYTES_PER_BYTE * bytes)?;
        let block = self.block_before(number, following)?;
        // As much again is for its extract.
        let found = pick_within(selection, &block, 2 * block.memory_bytes(), room)?;
        self.0.extracts.keep(selection, &block);
        Ok((found, large_bytes(&block)))
    }
}

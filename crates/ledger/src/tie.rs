//! What ties a store and its log to each other. Positions do not: two clusters, or two histories of one,
//! have blocks of the same numbers. But a store posts the hash of every block that it applies, and a
//! block's hash covers all before it.

use std::io;
use std::sync::Arc;

use forewarn_block::Block;
use forewarn_log::LogReader;
use forewarn_store::{Store, TagKind};
use forewarn_types::{ChainSpec, Entry, LogId, Payload, Position};

use crate::{Error, Ledger, Result, decode_block};

/// Whether the store has applied this very block, which is not block 0.
pub fn holds_block(store: &Store, block: &Block) -> Result<bool> {
    let (tag, number) = (store.tag(TagKind::Block, block.hash.as_slice()), block.number());
    Ok(!store.postings(tag, number..=number, 1)?.is_empty())
}

impl Ledger {
    /// Of an entry that has been applied. It does no I/O.
    pub fn entry_id(&self, index: u64) -> LogId {
        self.0.log.shape().id_at(index)
    }

    /// Has the log treat blocks that are not this chain's as damage.
    pub(crate) fn judge_log(&self) {
        // The ledger holds the log.
        let shared = Arc::downgrade(&self.0);
        self.0.log.judge_by(move |entries| match shared.upgrade() {
            Some(shared) => Self(shared).has_in_chain(entries).map_err(io::Error::other),
            None => Ok(true),
        });
    }

    /// The store vouches for the last block that it has applied, and each block for the one before.
    fn has_in_chain(&self, entries: &[Entry]) -> Result<bool> {
        let blocks = Vec::from_iter(entries.iter().filter_map(|entry| match &entry.payload {
            Payload::Block { number, bytes } => Some((*number, bytes)),
            _ => None,
        }));
        if !blocks.windows(2).all(|pair| Block::follows(pair[1].1, pair[0].1) == Ok(true)) {
            return Ok(false);
        }
        let applied = self.store().position().block;
        let Some((number, bytes)) = blocks.iter().rfind(|(number, _)| *number <= applied) else {
            return Ok(true);
        };
        self.decode_in_turn(*number, bytes).map_or(Ok(false), |it| holds_block(self.store(), &it))
    }
}

/// Fails with [`Error::OtherHistory`] unless the store holds what `log` does up to its position.
pub fn check_tie(spec: &ChainSpec, store: &Store, log: &LogReader) -> Result<()> {
    let position @ Position { index, block } = store.position();
    let is_applied = |number| -> Result<bool> {
        Ok(number <= log.end().block && log.index_of_block(number)? <= index)
    };
    let fits = !is_applied(block + 1)?
        && (block == 0
            || is_applied(block)?
                && holds_block(store, &decode_block(spec, block, &log.block(block)?)?)?);
    if fits { Ok(()) } else { Err(Error::OtherHistory(position)) }
}

/// The log takes its terms from its newest sealed segment, so they cannot show that one to be another
/// cluster's. The first block after it can, where the store does not.
pub(crate) fn check_last_seam(store: &Store, log: &LogReader) -> Result<()> {
    check_seam_past(store.position().block, log)
}

/// Fails with [`Error::Seam`] unless the last segment's first block follows its parent, or that is `applied`.
pub fn check_seam_past(applied: u64, log: &LogReader) -> Result<()> {
    for index in log.segments().pop().unwrap_or(1)..=log.end().index {
        let payload = log.entries(index, 1)?.pop().map(|entry| entry.payload);
        if let Some(Payload::Block { number, bytes }) = payload {
            let follows = number - 1 <= applied
                || Block::follows(&bytes, &log.block(number - 1)?) != Ok(false);
            return if follows { Ok(()) } else { Err(Error::Seam(number)) };
        }
    }
    Ok(())
}

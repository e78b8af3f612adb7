//! What ties a store to its log. Positions do not: after a forced start or a restore, two histories
//! have blocks of the same numbers. But a store posts the hash of every block that it applies, and a
//! block's hash covers all before it.

use forewarn_block::Block;
use forewarn_log::LogReader;
use forewarn_store::{Store, TagKind};
use forewarn_types::{ChainSpec, Position};

use crate::{Error, Result, decode_block};

/// Whether the store has applied this very block, which is not block 0.
pub fn holds_block(store: &Store, block: &Block) -> Result<bool> {
    let (tag, number) = (store.tag(TagKind::Block, block.hash.as_slice()), block.number());
    Ok(!store.postings(tag, number..=number, 1)?.is_empty())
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

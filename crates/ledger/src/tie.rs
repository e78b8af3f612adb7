//! What ties a store and its log to each other. Positions do not: two clusters, or two histories of one,
//! have blocks of the same numbers. But a store has the hash of its last block, which covers all before it.
//! The index counts only as far as it leads to that hash, and so can vouch for any earlier block.

use forewarn_block::Block;
use forewarn_index::Index;
use forewarn_log::LogReader;
use forewarn_store::{Store, Tie};
use forewarn_types::{ChainSpec, Entry, Payload, Position};

use crate::{Error, Ledger, Result, Tagger, decode_block};

impl Ledger {
    /// Has the log treat blocks that are not this chain's as damage.
    pub(crate) fn judge_log(&self) {
        let (index, spec, tagger) = (self.index().clone(), self.spec().clone(), self.0.tagger);
        self.0.log.judge_by(move |entries| {
            Ok(index.is_closed() || has_in_chain(&index, &spec, tagger, entries))
        });
    }
}

/// The index vouches for the last block that it has been given, and each block for the one before. What it
/// cannot judge passes, or a damaged log and a lost piece would each wait for the other to be repaired.
fn has_in_chain(index: &Index, spec: &ChainSpec, tagger: Tagger, entries: &[Entry]) -> bool {
    let blocks = Vec::from_iter(entries.iter().filter_map(|entry| match &entry.payload {
        Payload::Block { number, bytes } => Some((*number, bytes)),
        _ => None,
    }));
    if !blocks.windows(2).all(|pair| Block::follows(pair[1].1, pair[0].1) == Ok(true)) {
        return false;
    }
    let applied = index.head();
    let Some((number, bytes)) = blocks.iter().rfind(|(number, _)| *number <= applied) else {
        return true;
    };
    let holds = |block: Block| index.holds(tagger.edge(*number, &block.hash)).unwrap_or(true);
    decode_block(spec, *number, bytes).is_ok_and(holds)
}

/// Fails with [`Error::OtherHistory`] unless the store holds what `log` does up to its position.
/// A store of an earlier release is given its tie here, and then drops its postings.
pub fn check_tie(spec: &ChainSpec, store: &Store, log: &LogReader) -> Result<()> {
    let position @ Position { index, block } = store.position();
    let is_applied = |number| -> Result<bool> {
        Ok(number <= log.end().block && log.index_of_block(number)? <= index)
    };
    if is_applied(block + 1)? || block > 0 && !is_applied(block)? {
        return Err(Error::OtherHistory(position));
    } else if block == 0 {
        return Ok(());
    }
    let hash = decode_block(spec, block, &log.block(block)?)?.hash;
    match store.tie() {
        Some(tie) if tie.hash == hash => {}
        None if store.legacy_blocks(&hash[..])?.contains(&block) => {
            // Block 1 is among them, unless a release that posted none began the store.
            let corrected = match store.legacy_blocks(b"correction")?[..] {
                [1] => 0,
                [1, .., last] => last,
                _ => last_correction(spec, log, index)?,
            };
            store.adopt(Tie { hash, corrected });
        }
        _ => return Err(Error::OtherHistory(position)),
    }
    Ok(())
}

/// Up to entry `last`, or 0. A correction is the first block of its term, so this reads one block of each.
fn last_correction(spec: &ChainSpec, log: &LogReader, last: u64) -> Result<u64> {
    let mut end = last + 1;
    for start in log.shape().term_starts.iter().rev() {
        for index in start.index..end {
            let payload = log.entries(index, 1)?.pop().map(|entry| entry.payload);
            if let Some(Payload::Block { number, bytes }) = payload {
                if decode_block(spec, number, &bytes)?.correction().is_some() {
                    return Ok(number);
                }
                break;
            }
        }
        end = end.min(start.index);
    }
    Ok(0)
}

/// The log takes its terms from its newest sealed segment, so they cannot show that one to be another
/// cluster's. The first block after it can, where the store does not.
pub(crate) fn check_last_seam(store: &Store, log: &LogReader) -> Result<()> {
    check_seam_past(store.position().block, log)
}

/// Fails with [`Error::Seam`] unless the last segment's first block follows its parent, or that is `applied`.
pub fn check_seam_past(applied: u64, log: &LogReader) -> Result<()> {
    for index in log.segments().pop().unwrap_or(1)..=log.end().index {
        let payload = log.chain_entries(index, 1)?.pop().map(|entry| entry.payload);
        if let Some(Payload::Block { number, bytes }) = payload {
            let follows = number - 1 <= applied
                || Block::follows(&bytes, &log.block(number - 1)?) != Ok(false);
            return if follows { Ok(()) } else { Err(Error::Seam(number)) };
        }
    }
    Ok(())
}

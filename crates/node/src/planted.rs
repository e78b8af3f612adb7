//! Bugs that `forewarn bench --faults` must catch, chosen by `FOREWARN_PLANTED_BUG`. Only a build
//! with the feature `planted-bugs` has them; docs/promises.md lists them all.

use forewarn_log::LogWriter;
use forewarn_replication::{Bug, Options, Voter};
use forewarn_types::{Position, planted};

use crate::Node;

const UNSYNCED_ENTRIES: u64 = 8;

pub(crate) fn in_consensus(mut options: Options, voter: &mut Voter) -> Options {
    options.config.bug = planted("vote-while-recovering").then_some(Bug::RecoveringNodeVotes);
    if planted("receipt-before-fsync") {
        // The note is among the writes that are lost. Otherwise the cluster would stop.
        voter.past.remembered = Default::default();
    }
    options
}

/// A killed process keeps its unsynced writes in the page cache, so this drops them at the next
/// start, as a power cut would have.
pub(crate) fn lose_unsynced_writes(
    node: &Node,
    mut writer: LogWriter,
    end: Position,
    applied: Position,
) -> anyhow::Result<LogWriter> {
    if planted("receipt-before-fsync") {
        writer
            .truncate_after(end.index.saturating_sub(UNSYNCED_ENTRIES).max(applied.index).max(1))?;
        let _ = std::fs::remove_file(node.folder.data().join("log/committed"));
    }
    Ok(writer)
}

/// With `garbled-block`, flips a bit in the version of any block that has a transaction.
pub fn garble(block: &forewarn_block::Block, bytes: bytes::Bytes) -> bytes::Bytes {
    match planted("garbled-block") && !block.transactions.is_empty() {
        true => [&bytes[..2], &[bytes[2] ^ 1], &bytes[3..]].concat().into(),
        false => bytes,
    }
}

/// With `wrong-store` or `stale-fill`, one leader takes office with the slots that the newest blocks wrote
/// as they were before. The second has them so only in its cache. It is the first that finds enough such
/// writes, and it makes the file `$FOREWARN_PLANTED_MARK`, so that no later one does the same.
pub fn spoil_state(ledger: &forewarn_ledger::Ledger) {
    use forewarn_types::{Key, Write};
    const WRITES_MIN: usize = 100;
    if !(planted("wrong-store") || planted("stale-fill")) {
        return;
    }
    let position = ledger.position();
    let newest = position.block.saturating_sub(100)..=position.block;
    let writes = newest.flat_map(|number| ledger.committed_block(number).unwrap().writes.to_vec());
    let writes = Vec::from_iter(writes.filter(|it| matches!(it.key, Key::Slot(..))));
    let mark = std::env::var_os("FOREWARN_PLANTED_MARK").expect("FOREWARN_PLANTED_MARK is unset");
    if writes.len() < WRITES_MIN || std::fs::File::create_new(mark).is_err() {
        return;
    }
    tracing::warn!("planted {} old values", writes.len());
    for Write { key, old, new } in writes {
        ledger.state().spoil_cache(&key, &old);
        if planted("wrong-store") {
            ledger.store().apply(position, &[Write { key, old: new, new: old }]).unwrap();
        }
    }
}

//! Copying the committed log from one donor.

use forewarn_log::{LogReader, LogWriter};
use forewarn_types::Entry;

use crate::source::marked;
use crate::{Peer, Result, ensure};

const LEFT_TO_THE_LEADER_BYTES: usize = 16 << 20;

/// Makes the log hold all that `donor` has applied, and returns that index. Entries up to `applied`, or
/// the commit mark, are known here to be committed. Later ones give way to the donor's, as to a leader's.
/// `copied` is told each index up to which the log has come to be the donor's, before more is added.
pub async fn copy_log<P: Peer>(
    donor: &mut P,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
    mut copied: impl FnMut(&mut P, u64) -> Result<()>,
) -> Result<u64> {
    // A log that ends before the store is an old one, and may end in entries that never committed.
    let applied = if reader.end().index < applied { 0 } else { applied };
    let applied = marked(reader).map_or(applied, |mark| mark.index.max(applied));
    // The donor's end moves on under load, so each round copies what came during the last. They
    // end when the rest is little for the leader to send, or when they stop getting shorter.
    let mut previous = usize::MAX;
    loop {
        donor.describe(u64::MAX).await?;
        // Every donor gives the first entry, applied or not.
        let end = donor.description().position.index.max(1);
        let bytes = copy_up_to(end, donor, writer, reader, applied, &mut copied).await?;
        if bytes <= LEFT_TO_THE_LEADER_BYTES || bytes >= std::mem::replace(&mut previous, bytes) {
            return Ok(end);
        }
    }
}

/// Returns how many bytes that took.
async fn copy_up_to<P: Peer>(
    end: u64,
    donor: &mut P,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
    mut copied: impl FnMut(&mut P, u64) -> Result<()>,
) -> Result<usize> {
    let (mut shape, id, mut bytes) = (reader.shape(), donor.id(), 0);
    // One shared entry proves that all before it are. Each miss goes back a whole term.
    let mut held = shape.last_index.min(end);
    while held > 0
        && !donor.entries(held, true).await?.first().is_some_and(|it| shape.contains(it.id))
    {
        let term_start = shape.term_starts.iter().rfind(|start| start.index <= held);
        held = term_start.map_or(0, |start| start.index - 1);
    }
    while held < end {
        copied(donor, held)?;
        let entries = donor.entries(held + 1, true).await?;
        ensure!(!entries.is_empty(), "node {id} sent no entries");
        held = entries[entries.len() - 1].id.index;
        let shared = entries.iter().take_while(|it| shape.contains(it.id)).count();
        if let Some(first) = entries.get(shared).map(|entry| entry.id.index) {
            if first <= reader.end().index {
                ensure!(
                    first > applied,
                    "entry {first} is committed here, but node {id} has committed another"
                );
                let newest = donor.pieces().await?.iter().map(|piece| piece.last().term).max();
                reader.keep_if_forced_out(first - 1, newest.unwrap_or(0))?;
                writer.truncate_after(first - 1)?;
                shape.truncate_after(first - 1);
            }
            writer.append(&entries[shared..])?;
        }
        bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
    }
    Ok(bytes)
}

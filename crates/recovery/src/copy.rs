//! Copying the committed log from one donor.

use forewarn_consensus::LogShape;
use forewarn_log::{Base, LogReader, LogWriter};
use forewarn_types::{Entry, NodeId};

use crate::source::marked;
use crate::{Cause, DonorName, Failure, Peer, Result, ensure};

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
    let applied = applied.max(known_committed(reader));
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

fn known_committed(log: &LogReader) -> u64 {
    marked(log).unwrap_or_default().index.max(log.base().index)
}

/// The index after which `log` has entries that the history before node `id`'s `base` does not, if it has.
/// Fails if the log itself has one of those as `committed`, or the store has `applied` it.
pub(crate) fn parting(
    log: &LogShape,
    (id, base): (NodeId, &Base),
    committed: u64,
    applied: u64,
) -> Result<Option<u64>> {
    let (shared, donor) = (log.shared_with(&base.shape), DonorName(id));
    if shared == log.last_index.min(base.after.index) {
        return Ok(None);
    } else if shared >= committed.max(applied) {
        return Ok(Some(shared));
    }
    Err(Failure::new(
        if shared < committed { Cause::Diverged } else { Cause::Other },
        format_args!(
            "entry {} is committed here, but {donor} has committed another: the cluster has lost \
             committed entries, or this disk belongs to another history",
            shared + 1
        ),
    ))
}

/// Fails unless the log holds the entry that the donor's follows, whose index it returns.
async fn reach_base(
    donor: &mut impl Peer,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
) -> Result<u64> {
    if donor.description().base.index == 0 {
        return Ok(0);
    }
    let (id, base) = (donor.id(), donor.base_before(0).await?);
    if let Some(shared) = parting(&reader.shape(), (id, &base), known_committed(reader), applied)?
        && !forewarn_types::planted("a-dead-end-passes-for-the-base")
    {
        reader.keep_if_forced_out(shared, base.shape.last().term)?;
        writer.truncate_after(shared)?;
    }
    let index = base.after.index;
    ensure!(index <= reader.end().index, "{} holds only the entries after {index}", DonorName(id));
    Ok(index)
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
    let base = reach_base(donor, writer, reader, applied).await?;
    let (mut shape, name, mut bytes) = (reader.shape(), DonorName(donor.id()), 0);
    // One shared entry proves that all before it are. Each miss goes back a whole term.
    let mut held = shape.last_index.min(end);
    while held > base
        && !donor.entries(held, true).await?.first().is_some_and(|it| shape.contains(it.id))
    {
        let term_start = shape.term_starts.iter().rfind(|start| start.index <= held);
        held = term_start.map_or(0, |start| start.index - 1).max(base);
    }
    while held < end {
        copied(donor, held)?;
        let entries = donor.stretch(held + 1..=u64::MAX, true).await?;
        ensure!(!entries.is_empty(), "{name} sent no entries");
        held = entries[entries.len() - 1].id.index;
        let shared = entries.iter().take_while(|it| shape.contains(it.id)).count();
        if let Some(first) = entries.get(shared).map(|entry| entry.id.index) {
            if first <= reader.end().index {
                ensure!(
                    first > applied,
                    "entry {first} is committed here, but {name} has committed another"
                );
                reader.keep_if_forced_out(first - 1, donor.newest_term().await?)?;
                writer.truncate_after(first - 1)?;
                shape.truncate_after(first - 1);
            }
            writer.append(&entries[shared..])?;
        }
        bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
    }
    Ok(bytes)
}

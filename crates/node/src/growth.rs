//! What a member of a large cluster remembers outside `data/`.
//!
//! Releases up to 0.2.0 let five nodes grow to eleven, after which the five are a minority, and on old
//! disks could muster. So a node notes which entry names today's members. A log that ends before it
//! shows that it is old, and counts as an empty one.

use forewarn_config::NodeFolder;
use forewarn_log::LogReader;

/// The fewest of which five are a minority.
const MEMBERS_MIN: usize = 11;

pub(crate) fn is_outgrown(folder: &NodeFolder, log: &LogReader) -> bool {
    log.end().index < folder.grown_at()
}

/// For a node that has caught up, and applied the entry at `applied`.
pub(crate) fn note(folder: &NodeFolder, log: &LogReader, applied: u64) {
    let committed = log.shape().members.into_iter().rfind(|(at, _)| *at <= applied);
    let at = committed.filter(|(_, members)| members.0.len() >= MEMBERS_MIN).map_or(0, |it| it.0);
    if at != folder.grown_at()
        && let Err(error) = folder.note_grown_at(at)
    {
        tracing::warn!("cannot record the cluster's size: {error}");
    }
}

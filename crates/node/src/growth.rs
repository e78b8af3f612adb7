//! What a member of a large cluster remembers outside `data/`.
//!
//! Releases up to 0.2.0 let five nodes grow to eleven, after which the five are a minority, and on old
//! disks could muster. So a node notes which entry names today's members. One such note is enough
//! to stop a muster of logs that are older than that entry.

use forewarn_config::NodeFolder;
use forewarn_log::LogReader;

/// The fewest of which five are a minority.
const MEMBERS_MIN: usize = 11;

/// For a node that has caught up, and applied the entry at `applied`.
pub(crate) fn note(folder: &NodeFolder, log: &LogReader, applied: u64) {
    let shape = log.shape();
    let committed = shape.members.iter().rfind(|(at, _)| *at <= applied);
    let large = committed.filter(|(_, members)| members.0.len() >= MEMBERS_MIN);
    let at = large.map(|(at, _)| shape.id_at(*at)).unwrap_or_default();
    if at != folder.grown_at()
        && let Err(error) = folder.note_grown_at(at)
    {
        tracing::warn!("cannot record the cluster's size: {error}");
    }
}

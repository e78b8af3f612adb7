//! Copying and mending the log.

use std::io;

use anyhow::{Result, bail, ensure};
use forewarn_log::{LogReader, LogWriter};
use metrics::counter;

use crate::donor::{self, Donor};
use crate::protocol::CHUNK_BYTES;
use crate::{Report, Site};

/// Makes the log hold all that `donor` has applied. Entries up to `applied` are known here to be
/// committed. Later ones give way to the donor's, as they would to a leader's.
pub fn copy(
    donor: &mut Donor,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
) -> Result<()> {
    let mut shape = reader.shape();
    let mut report = Report::new("copying the log", "entries", donor.description.position.index);
    // One shared entry proves that all before it are. Each miss goes back a whole term.
    let mut next = shape.last_index.min(donor.description.position.index);
    while next > 0 && !donor.entries(next, true)?.first().is_some_and(|it| shape.contains(it.id)) {
        let earlier = shape.term_starts.iter().rfind(|start| start.index <= next);
        next = earlier.map_or(0, |start| start.index - 1);
    }
    next += 1;
    loop {
        let entries = donor.entries(next, true)?;
        let Some(last) = entries.last() else { return Ok(()) };
        next = last.id.index + 1;
        let shared = entries.iter().take_while(|it| shape.contains(it.id)).count();
        if let Some(first) = entries.get(shared).map(|entry| entry.id.index) {
            if first <= reader.end().index {
                ensure!(
                    first > applied,
                    "entry {first} is committed here, but node {} has committed another",
                    donor.id
                );
                writer.truncate_after(first - 1)?;
                shape.truncate_after(first - 1);
            }
            writer.append(&entries[shared..])?;
        }
        report.show(next - 1);
        // The donor's end moves on under load. Within a chunk of it, the leader can send the rest.
        let bytes: usize = entries.iter().map(forewarn_types::Entry::weight_bytes).sum();
        if next > donor.description.position.index && bytes < CHUNK_BYTES {
            return Ok(());
        }
    }
}

/// Mends the segment that holds `index`. What one donor lacks is asked of the next.
pub fn repair(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    let mut failure = None;
    for mut donor in donor::find(site, u64::MAX) {
        let fetch = |first| {
            donor.entries(first, false).map_err(|error| io::Error::other(format!("{error:#}")))
        };
        match reader.repair(index, fetch) {
            Ok(entries) => {
                counter!("forewarn_repairs_total", "of" => "log").increment(1);
                tracing::warn!(segment = index, entries, donor = donor.id, "repaired the log");
                return Ok(());
            }
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        Some(error) => Err(error.into()),
        None => bail!("no peer answers"),
    }
}

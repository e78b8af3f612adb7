//! An annex's summaries. Without them a search asks only so many of its periods, and then fails.
//!
//! The file `made` has "FWANSUM" and the version (1), a `Made`, and CRC-32 of both. If it is lost, all are made again.

use std::io;
use std::sync::Arc;

use forewarn_archive::{Error, Result};
use forewarn_cluster::archives::{ArchiveId, Beginning, Finding, Summaries, Task};
use forewarn_types::tagged;

use super::{Annex, Archiver, Note, PAUSE};

const MAGIC: &[u8; 8] = b"FWANSUM\x01";
const FILE: &str = "made";

/// With the annex that they are of.
pub type Made = (ArchiveId, Option<Beginning>, Summaries);

pub fn start(archiver: &Arc<Archiver>) -> io::Result<()> {
    let made = forewarn_config::read_sealed(&archiver.annex.dir.join(FILE), MAGIC);
    *archiver.annex.made.lock() = made.ok().flatten();
    if !archiver.upkeep.archive.is_empty() {
        return Ok(());
    }
    archiver.repeat(|own| {
        if let Err(why) = own.summarise_annex() {
            tracing::warn!("the annex's summaries wait: {why}");
            std::thread::sleep(PAUSE);
        }
    })
}

impl Annex {
    pub(super) fn summaries(&self, note: &Note) -> Option<Summaries> {
        self.made.lock().clone().filter(|it| (it.0, it.1) == (note.0, note.1)).map(|it| it.2)
    }
}

impl Archiver {
    /// The annex, how many periods it has, and its summaries, if those need any work.
    fn unsummarised_annex(&self) -> Option<(Note, u64, Summaries)> {
        let state = self.own.ledger.cluster();
        let note = self.annex.note(state.archives()).filter(|_| self.upkeep.archive.is_empty())?;
        let holding = self.annex.beside(state.archives()).get(&note.0)?.clone();
        holding.summaries.next(holding.periods())?;
        Some((note, holding.periods(), holding.summaries))
    }

    /// Until they are made, wide searches need the summaries of the archive that the annex replaces.
    pub(in crate::archiving) fn annex_lacks_summaries(&self) -> bool {
        self.unsummarised_annex().is_some()
    }

    fn summarise_annex(&self) -> Result<()> {
        while let Some(((id, beginning, _), periods, mut summaries)) = self.unsummarised_annex() {
            // The second reads back what the first has written, as another node would.
            for reader in [0, 1] {
                let rate = self.upkeep.copy_rate.as_u64();
                let finding = self.visit_annex(id, Task::Summarise, summaries.batches, rate)?;
                let Finding::Summarised(batch, has_written) = finding else { return Ok(()) };
                if reader == 1 && has_written {
                    return Err(Error::NotKept(batch.shards.summary.periods.0));
                }
                summaries.note(reader.into(), batch, has_written, periods);
            }
            let made: Made = (id, beginning, summaries);
            self.own.disk.replace(self.annex.dir.join(FILE), &tagged::seal(MAGIC, &made))?;
            *self.annex.made.lock() = Some(made);
        }
        Ok(())
    }
}

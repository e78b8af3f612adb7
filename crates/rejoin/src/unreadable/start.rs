//! Files without which a start cannot even tell what it lacks. Each gives way to a copy with zeros for
//! its bad sectors, which is mended like any damage. The node then counts as an emptied one,
//! and keeps the old file in `data/blanked/` until it has caught up.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use forewarn_disk::Priority;
use forewarn_ledger::Folders;

use super::PATIENCE;
use crate::donor::{self, Donor, Reach};
use crate::protocol::Standing;
use crate::{Site, folder, keep_in};

const SECTOR_BYTES: u64 = 4096;
const READ_BYTES: u64 = 1 << 20;

impl Site {
    /// For a step of the start that has failed `since` then.
    pub(crate) fn blank_bad_sectors(&self, error: &anyhow::Error, since: Instant) -> Result<()> {
        if since.elapsed() < PATIENCE {
            return Ok(());
        }
        let Folders { log, genesis, store, .. } = &self.folders;
        let is_unreadable =
            |path: &PathBuf| fs::File::open(path).is_ok() && fs::read(path).is_err();
        // No file of the log may be replaced once it is open.
        let file = if error.is::<forewarn_log::Error>() {
            let segment = self.disk.failing_reads(|read| read.path().starts_with(log)).next();
            segment.map(|read| read.path().into()).or(Some(log.join("term")).filter(is_unreadable))
        } else {
            [genesis, store].map(|dir| dir.join(folder::MANIFEST)).into_iter().find(is_unreadable)
        };
        let Some(file) = file else { return Ok(()) };
        ensure!(
            self.can_be_spared(),
            "it is replaced only while the cluster has a leader, or every other member answers"
        );
        self.blank(&file).with_context(|| format!("cannot replace {}", file.display()))
    }

    /// Whether the cluster is known to hold all that this node does. A peer answers only once it has read its own
    /// log's end, and the best of those logs names the members: the settings may be years old.
    fn can_be_spared(&self) -> bool {
        let peers = donor::find_logs(self, Reach::All);
        if peers.iter().any(|peer| peer.description.standing <= Standing::Leader) {
            return true;
        }
        let ask = |mut peer: Donor| {
            Some((peer.pieces().ok()?.first()?.last(), peer.id, peer.rosters().ok()?.pop()?))
        };
        let logs = Vec::from_iter(peers.into_iter().filter_map(ask));
        let Some((.., members)) = logs.iter().max_by_key(|(last, ..)| *last) else { return false };
        members.ids().all(|it| it == self.peers.id() || logs.iter().any(|(_, id, _)| *id == it))
    }

    fn blank(&self, path: &Path) -> Result<()> {
        let (disk, draft) = (&self.disk, path.with_added_extension("blanked"));
        let (old, new) = (disk.open(path)?, disk.create(&draft, Priority::Needed)?);
        let (size, copy) = (old.size()?, disk.open(&draft)?);
        let read = |file, offset: u64, bytes: u64| {
            disk.read_blocking(
                file,
                offset,
                bytes.min(size - offset) as usize,
                Priority::Background,
            )
        };
        let sector = |offset: u64| {
            let zeros = |_| vec![0; SECTOR_BYTES.min(size - offset) as usize];
            read(&old, offset, SECTOR_BYTES).unwrap_or_else(zeros)
        };
        for offset in (0..size).step_by(READ_BYTES as usize) {
            let sectors = (offset..size.min(offset + READ_BYTES)).step_by(SECTOR_BYTES as usize);
            let bytes = read(&old, offset, READ_BYTES);
            new.write_all_at(
                &bytes.unwrap_or_else(|_| sectors.flat_map(sector).collect()),
                offset,
            )?;
            new.sync()?;
            // On a device that fails every read, the old file is as good as any.
            read(&copy, offset, READ_BYTES)?;
        }
        self.mark_emptied()?;
        tracing::error!(
            "{} has bad sectors; what they held will be copied from peers",
            path.display()
        );
        keep_in(&self.blanked(), path);
        fs::rename(&draft, path)?;
        Ok(disk.sync_dir(path.with_file_name("."))?)
    }
}

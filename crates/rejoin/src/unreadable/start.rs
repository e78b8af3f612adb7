//! Files without which a start cannot even tell what it lacks. Each gives way to a copy with zeros for
//! its bad sectors, which is mended like any damage. The node then counts as an emptied one.
//!
//! Nothing here shows that a peer has what those sectors held. So a segment stays among the log's
//! remains, and is read again, until the node has caught up.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use forewarn_consensus::Piece;
use forewarn_disk::{FailedRead, Priority};
use forewarn_ledger::Folders;
use forewarn_log::{BadSectors, Log};
use forewarn_types::NodeId;

use crate::donor::{self, Donor, Reach};
use crate::protocol::Standing;
use crate::{Site, folder};

const READ_BYTES: u64 = 1 << 20;
const DRAFT_EXTENSION: &str = "blanked";

impl Site {
    /// For a step of the start that keeps failing.
    pub(crate) fn blank_bad_sectors(&self, error: &anyhow::Error) -> Result<()> {
        let Folders { log, genesis, store, .. } = &self.folders;
        let is_unreadable =
            |path: &PathBuf| fs::File::open(path).is_ok() && fs::read(path).is_err();
        // No file of the log may be replaced once it is open.
        let is_of_log = error.is::<forewarn_log::Error>();
        let file = if is_of_log {
            let is_in_use =
                |it: &FailedRead| it.path().starts_with(log) && !Log::is_kept_unread(it.path());
            let segment = self.disk.failing_reads(is_in_use).next();
            segment.map(|read| read.path().into()).or(Some(log.join("term")).filter(is_unreadable))
        } else {
            [genesis, store].map(|dir| dir.join(folder::MANIFEST)).into_iter().find(is_unreadable)
        };
        let Some(file) = file else { return Ok(()) };
        if is_of_log {
            self.note_unread(true);
        }
        ensure!(
            self.should_go_on(is_of_log),
            "it is replaced only while the cluster has a leader, or enough other members answer"
        );
        let draft = file.with_added_extension(DRAFT_EXTENSION);
        let blanked =
            self.blank(&file, &draft).inspect_err(|_| drop(folder::remove(&self.disk, &draft)));
        blanked.with_context(|| format!("cannot replace {}", file.display()))
    }

    /// Frees the room of copies that an earlier run began.
    pub(crate) fn remove_drafts(&self) {
        let files = fs::read_dir(&self.folders.log).into_iter().flatten().flatten();
        for file in files.map(|it| it.path()) {
            if file.extension().is_some_and(|it| it == DRAFT_EXTENSION) {
                let _ = folder::remove(&self.disk, &file);
            }
        }
        let _ = folder::remove_rebuilds(&self.disk, &self.folders.log, "");
    }

    /// Whether sectors of the log's end cannot be read.
    pub fn has_unread(&self) -> bool {
        self.has_unread.load(SeqCst)
    }

    pub(crate) fn note_unread(&self, has_unread: bool) {
        self.has_unread.store(has_unread, SeqCst);
    }

    /// A forced start gives up what those sectors hold, so it gets this node's vote only by naming it.
    pub fn abstains_from_force(&self) -> bool {
        self.has_unread() && !self.forced_by().is_some_and(|order| order.names(self.peers.id()))
    }

    /// Whether to stop waiting for the fault to pass. If many nodes did so in a fault that they share, too
    /// many would count as emptied. A peer answers only once it has read its own log's end, and the best of
    /// those logs names the members: the settings may be years old.
    fn should_go_on(&self, is_of_log: bool) -> bool {
        let peers = donor::find_logs(self, Reach::All);
        if peers.iter().any(|peer| peer.description.standing <= Standing::Leader) {
            return true;
        }
        let ask = |mut peer: Donor| {
            let last = peer.pieces().ok()?.first().map(Piece::last)?;
            Some((last, peer.rosters().ok()?.pop()?, peer.id, peer.description.standing))
        };
        let logs = Vec::from_iter(peers.into_iter().filter_map(ask));
        let Some((best, members, ..)) = logs.iter().max_by_key(|it| it.0) else { return false };
        let answers = |id: NodeId, worst| logs.iter().any(|it| it.2 == id && it.3 <= worst);
        let count = |worst| members.ids().filter(|id| answers(*id, worst)).count();
        // A store is removed with its manifest, so it must not be among the last.
        if !is_of_log && count(Standing::Recovering) + 1 < members.majority() {
            return false;
        }
        let order = self.forced_by().filter(|order| order.names(self.peers.id()));
        let is_lost = |id| order.as_ref().is_some_and(|order| order.names(id));
        let is_awaited = |id| id != self.peers.id() && !answers(id, Standing::Opening);
        // Others that cannot read vote meanwhile, but nobody can lead without the best log.
        let is_best = || self.claim_in_place().is_some_and(|(_, claim)| claim.last > *best);
        members.ids().all(|id| !is_awaited(id) || is_lost(id))
            || count(Standing::Opening) >= members.majority() && is_best()
    }

    fn blank(&self, path: &Path, draft: &Path) -> Result<()> {
        let disk = &self.disk;
        let (old, new) = (disk.open(path)?, disk.create(draft, Priority::Needed)?);
        let (size, copy) = (old.size()?, disk.open(draft)?);
        for offset in (0..size).step_by(READ_BYTES as usize) {
            let length = READ_BYTES.min(size - offset) as usize;
            let bytes = BadSectors::default().read_around(disk, &old, offset, length)?;
            new.write_all_at(&bytes, offset)?;
            new.sync()?;
            // On a device that fails every read, the old file is as good as any.
            disk.read_blocking(&copy, offset, length, Priority::Background)?;
        }
        self.mark_emptied()?;
        Log::keep_unread(&self.folders.log, disk, path)?;
        tracing::error!(
            "{} has bad sectors; what they held will be copied from peers",
            path.display()
        );
        fs::rename(draft, path)?;
        Ok(disk.sync_dir(path.with_file_name("."))?)
    }

    /// Whether sectors that can be read again show entries that the running log lacks. A start takes them up.
    pub(crate) fn has_found_entries(&self) -> Result<bool> {
        // The applier takes this lock, and a read may take seconds.
        let Some(mut remains) = self.unread.lock().clone() else { return Ok(false) };
        let read = remains.read_again();
        let mut kept = self.unread.lock();
        let Some(kept) = kept.as_mut() else { return Ok(false) };
        *kept = remains;
        let has_found = read? && !kept.is_claim_met();
        // Until the restart, the log still lacks them.
        self.note_unread(kept.has_unread() || !kept.is_claim_met());
        Ok(has_found)
    }
}

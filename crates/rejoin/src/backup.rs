//! Backups, which are rejoins into a folder that no node runs on.
//!
//! A backup is a `data/` folder with only committed entries in its log. Bringing it up to date
//! fetches the entries that it lacks. It then fetches the parts that it lacks, or applies those entries
//! to its own store if they are less, as when the donor is another. Nothing is written until the donor has shown
//! that it holds the backup's last block, and the new state replaces the old only once the caller has
//! checked it. So a run that fails leaves the earlier backup usable, and the next goes on from there.
//! The log only grows, and the genesis stays, so a backup can give the chain as it was at any block.
//!
//! ```text
//! data/incoming/     parts gathered so far
//! data/log/end.new/  the log's last files, while they are mended
//! data/candidate/    a node's folder with the new state, and hard links to the log's files
//! ```

mod orders;
mod restore;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alloy_primitives::B256;
use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_block::Genesis;
use forewarn_config::{NodeFolder, Upkeep};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, decode_block};
use forewarn_log::{Log, LogReader, LogWriter};
use forewarn_peers::Connection;
use forewarn_recovery::{Standing, copy_log};
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, NodeId, Payload, Position};
pub use restore::restore;

use crate::donor::{Donor, blocking};
use crate::folder;
use crate::pool::Pool;
use crate::protocol::{Listing, Offer, Part};

/// A block's place in the log, and its hash.
type Tip = (Position, B256);

/// One run, from a donor that holds the backup's chain.
pub struct Update {
    disk: Disk,
    data: PathBuf,
    donor: Donor,
    offer: Offer,
    genesis: Genesis,
    writer: LogWriter,
    reader: LogReader,
    /// See [`Damage::parts`].
    doubted: Vec<PathBuf>,
    /// The offer's store is the backup's own, to which the log must yet be applied.
    builds: bool,
    is_leaderless: bool,
}

/// What a run must fetch again.
#[derive(Default)]
struct Damage {
    /// The first index of each.
    segments: Vec<u64>,
    /// They stay until [`Update::keep`] has checked copies: their reads may only have failed for a while.
    parts: Vec<PathBuf>,
}

/// Begins to copy node `id`'s chain into `data`, which is new or an earlier backup of the same
/// cluster, whose last finished run reached `noted`. `head` is the leader's newest block, if there is a leader.
/// With `mends`, all that it holds is read first,
/// to find damage, and its own state is not built on. The other end of the `call` is that node's [`crate::Server`].
pub fn back_up(
    id: NodeId,
    call: impl Fn() -> Result<Connection>,
    data: &Path,
    noted: Option<Tip>,
    head: Option<(u64, B256)>,
    mends: bool,
    bytes_per_second: u64,
) -> Result<Update> {
    forewarn_config::make_folder(data)
        .with_context(|| format!("cannot create {}", data.display()))?;
    let (disk, folders) = (Disk::cached()?.pinned(data)?, Folders::new(data));
    let (held, bad_end) = match read_backup_log(&folders, &disk) {
        Err(forewarn_log::Error::Missing(_)) => {
            Log::create_empty(&folders.log).and_then(|()| read_backup_log(&folders, &disk))
        }
        // A file that is lost, so that the log cannot even be opened. An empty one can be mended.
        Err(forewarn_log::Error::Damaged { path, .. })
            if noted.is_some() && !path.try_exists()? =>
        {
            disk.replace(path, b"")?;
            read_backup_log(&folders, &disk)
        }
        opened => opened,
    }
    .context("cannot open the backup's log")?;
    // Until a run has finished there is no backup to lose.
    if let (Some(damage), None, true) = (&bad_end, noted, folders.genesis_record().try_exists()?) {
        bail!("{damage}. Nothing shows that the cluster has what follows, so choose a new folder");
    }
    let damage = if mends { Damage::find(&disk, &folders, &held)? } else { Damage::default() };

    let held_end = held.end().index;
    let dial = || Ok(Donor::over(call()?, id, held_end, bytes_per_second)?);
    let mut donor = dial()?;
    let mut offer = donor.offer()?;
    let genesis = Genesis::from_bytes(&offer.genesis_record)?;
    // Terms and indexes repeat after a cluster has gone back. Only a hash tells its chains apart.
    let last = match tip(&genesis, &held, held.end().block) {
        Err(_) if noted.is_some() => None,
        last => Some(last?),
    };
    let hash_of = |entry: Option<&Entry>| match entry.map(|entry| &entry.payload) {
        Some(Payload::Block { number, bytes }) => {
            decode_block(&genesis.spec, *number, bytes).map(|block| Some(block.hash))
        }
        _ => Ok(None),
    };
    if let Some((number, hash)) = head.filter(|(number, _)| *number > 0) {
        let is_same = hash_of(donor.block(number)?.as_ref())? == Some(hash);
        ensure!(is_same, "node {id} and the leader differ at block {number}");
    }
    for (at, hash) in noted.into_iter().chain(last).filter(|(at, _)| at.block > 0) {
        ensure!(
            hash_of(donor.entries(at.index, true)?.first())? == Some(hash),
            "node {id} does not have this backup's block {}. Unless it is merely behind, \
             the cluster has gone back, and the backup may be the only copy. It is unchanged: \
             keep it, and choose a new folder",
            at.block
        );
    }
    // Hosts that each imported it have parts of other names.
    if !mends && let Some(listing) = folder::whole_listing(&folders.genesis) {
        offer.genesis = listing;
    }
    let lacking = folder::lacking(&folders.store, &offer.store.parts);
    let mut builds = false;
    if !mends
        && let Ok(own) = Checkpoint::read(&folders.store)
        && let Some(listing) = folder::whole_listing(&folders.store)
    {
        donor.describe(own.position.index)?;
        builds = donor.description.unapplied_bytes < lacking.iter().map(|it| it.bytes).sum();
        if builds {
            offer.store = listing;
        }
    }
    let stored = Checkpoint::read(&folders.store).map_or(0, |it| it.position.index);
    let lost_end = bad_end.map(|_| noted.map_or(0, |(at, _)| at.index).max(stored));
    donor.while_busy(|| mend_log(held, &damage.segments, lost_end, dial))?;
    let (mut writer, reader) = Log::open(&folders.log, disk.clone())?;
    writer.set_segment_bytes(Upkeep::default().segment.as_u64());
    let (data, is_leaderless, doubted) = (data.into(), head.is_none(), damage.parts);
    Ok(Update { disk, data, donor, offer, genesis, writer, reader, doubted, builds, is_leaderless })
}

/// Mends the `segments`, and the log's end if that is bad and should be at the entry `lost_end`.
fn mend_log(
    log: LogReader,
    segments: &[u64],
    lost_end: Option<u64>,
    dial: impl Fn() -> Result<Donor>,
) -> Result<()> {
    let mut donor: Option<Donor> = None;
    // A call ends if it is idle for as long as writing the sound records may take.
    let mut fetch = |first| match donor.as_mut().map(|it| it.entries(first, true)) {
        Some(Ok(entries)) => Ok(entries),
        _ => anyhow::Ok(donor.insert(dial()?).entries(first, true)?),
    };
    for &segment in segments {
        let mut fetch = |first| fetch(first).map_err(io::Error::other);
        if log.is_unreadable(segment) {
            let own = |first| log.own_among(first, fetch(first)?).map_err(io::Error::other);
            log.rebuild(segment, &log.segment_path(segment), own, || Ok(()))?;
        } else {
            log.repair(segment, fetch)?;
        }
    }
    let segment_bytes = Upkeep::default().segment.as_u64();
    lost_end.map_or(Ok(()), |last| log.rebuild_end(last, segment_bytes, fetch))
}

/// A backup's log as far as it is sound, and any sign that it once reached further. Versions before
/// 0.4.0 left no mark of its end, but none wrote the state before its blocks.
pub fn read_backup_log(
    folders: &Folders,
    disk: &Disk,
) -> forewarn_log::Result<(LogReader, Option<anyhow::Error>)> {
    let (log, damage) = Log::read_sound(&folders.log, disk.clone())?;
    let stored = Checkpoint::read(&folders.store).map_or(0, |it| it.position.block);
    let loss = (stored > log.end().block)
        .then(|| anyhow!("the log has lost its end: the backup's state is at block {stored}"));
    Ok((log, damage.map(Into::into).or(loss)))
}

impl Update {
    /// The log's last block.
    pub fn tip(&self) -> Result<Tip> {
        tip(&self.genesis, &self.reader, self.reader.end().block)
    }

    /// Fetches what the backup lacks. Returns a node's folder that has all that it would then hold.
    pub fn copy(&mut self) -> Result<PathBuf> {
        let (candidate, pool) = (NodeFolder::new(self.candidate()), self.pool());
        let Self { disk, data, donor, offer, writer, reader, doubted, .. } = self;
        folder::remove_all(disk, candidate.dir())?;
        let wanted: BTreeSet<Part> =
            offer.genesis.parts.iter().chain(&offer.store.parts).cloned().collect();
        let folders = Folders::new(data);
        let pool = Pool::open(disk, pool, &folders, &wanted)?;
        pool.distrust(doubted)?;
        pool.fill(donor, &wanted, Vec::new)?;
        blocking(copy_log(donor, writer, reader, reader.end().index, |_, _| Ok(())))?;
        // A node that is still starting has applied less than it knows to be committed. But if
        // others lead without it, a forced start may have given that up.
        while self.is_leaderless
            && donor.description.standing == Standing::Recovering
            && let entries = donor.entries(reader.end().index + 1, true)?
            && !entries.is_empty()
        {
            writer.append(&entries)?;
        }

        let staged = Folders::new(&candidate.data());
        self.assemble(&staged)?;
        fs::create_dir(&staged.log).context("cannot link to the backup's log")?;
        for file in files(&folders.log)?.iter().filter(|path| path.is_file()) {
            restore::copy(file, &staged.log, true)?;
        }
        if self.builds {
            restore::apply_log(&candidate.data(), &self.reader, self.reader.end().index)?;
            self.offer.store = folder::listing(&staged.store)?;
            folder::link(&self.disk, &staged.store, &self.pool(), &self.offer.store.parts)?;
        }
        Ok(candidate.dir().into())
    }

    /// Makes what [`Self::copy`] fetched the backup.
    pub fn keep(self) -> Result<()> {
        let folders = Folders::new(&self.data);
        // A write in place would not end a bad sector.
        if Log::has_damaged_mark(&folders.log) {
            folder::remove(&self.disk, &folders.log.join("committed"))?;
        }
        // Without the mark, damage in the last write would pass for a run that was interrupted.
        self.reader.set_commit_mark(self.reader.end().index)?;
        self.reader.sync_commit_mark()?;
        self.disk.sync_dir(&folders.log)?;
        self.assemble(&folders)?;
        remove_unlisted(&self.disk, &folders.store, &self.offer.store)?;
        remove_unlisted(&self.disk, &folders.genesis, &self.offer.genesis)?;
        folder::remove_rebuilds(&self.disk, &folders.log, "")?;
        folder::remove_all(&self.disk, &self.candidate())?;
        Ok(folder::remove_all(&self.disk, &self.pool())?)
    }

    fn assemble(&self, folders: &Folders) -> Result<()> {
        let (disk, Offer { genesis_record, genesis, store }) = (&self.disk, &self.offer);
        folder::assemble(disk, &self.pool(), &folders.genesis, genesis)?;
        disk.replace(folders.genesis_record(), genesis_record)?;
        Ok(folder::assemble(disk, &self.pool(), &folders.store, store)?)
    }

    fn pool(&self) -> PathBuf {
        self.data.join("incoming")
    }

    fn candidate(&self) -> PathBuf {
        self.data.join("candidate")
    }
}

impl Damage {
    fn find(disk: &Disk, folders: &Folders, log: &LogReader) -> Result<Self> {
        let mut found = Self::default();
        // The last segment was read when the log was opened.
        for first in log.segments().into_iter().rev().skip(1) {
            match log.verify_segment(first, drop) {
                Err(error) if error.needs_repair() => found.segments.insert(0, first),
                checked => drop(checked?),
            }
        }
        let dirs = [&folders.genesis, &folders.store, &folders.log.with_file_name("incoming")];
        for path in dirs.into_iter().flat_map(|dir| files(dir).unwrap_or_default()) {
            let is_part = path.extension().is_some_and(|it| it != "partial" && it != "tmp");
            if is_part && let Err(error) = forewarn_store::check_part(disk, &path, drop) {
                tracing::warn!("{error}; it is copied again");
                found.parts.push(path);
            }
        }
        Ok(found)
    }
}

fn tip(genesis: &Genesis, log: &LogReader, block: u64) -> Result<Tip> {
    if block == 0 {
        return Ok((Position::default(), genesis.block().hash));
    }
    let hash = decode_block(&genesis.spec, block, &log.block(block)?)?.hash;
    Ok((Position { index: log.index_of_block(block)?, block }, hash))
}

fn remove_unlisted(disk: &Disk, dir: &Path, listing: &Listing) -> Result<()> {
    let parts = listing.parts.iter().map(|part| &*part.name);
    Ok(folder::remove_files(
        disk,
        dir,
        &Vec::from_iter(parts.chain([folder::MANIFEST, Folders::RECORD])),
    )?)
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let listed = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    listed.with_context(|| format!("cannot list {}", dir.display()))
}

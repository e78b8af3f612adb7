//! Backups, which are rejoins into a folder that no node runs on.
//!
//! A backup is a `data/` folder with only committed entries in its log. Bringing it up to date
//! fetches only the parts and entries that it lacks. The store's manifest is replaced last, so an
//! interrupted run leaves the earlier backup usable, and the next run goes on from where it ended.
//! The log only grows, and the genesis stays, so a backup can give the chain as it was at any block.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use forewarn_block::Genesis;
use forewarn_config::Upkeep;
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Log, LogReader};
use forewarn_peers::Connection;
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Members, NodeId, Payload, Position};

use crate::donor::Donor;
use crate::pool::Pool;
use crate::protocol::{Offer, Part};
use crate::{folder, log};

/// Of the log at a time, when a store is made from it.
const READ_BYTES: usize = 16 << 20;

/// Copies node `id`'s chain into `data`, which is new or an earlier backup of the same cluster.
/// The other end of `call` is that node's [`crate::Server`]. Returns how far the backup reaches.
pub fn back_up(
    id: NodeId,
    call: Connection,
    data: &Path,
    bytes_per_second: u64,
) -> Result<Position> {
    let (disk, folders) = (Disk::cached()?, Folders::new(data));
    let (mut writer, reader) = match Log::open(&folders.log, disk.clone()) {
        Err(forewarn_log::Error::Missing(_)) => {
            Log::create_empty(&folders.log).and_then(|()| Log::open(&folders.log, disk.clone()))
        }
        opened => opened,
    }
    .context("cannot open the backup's log")?;
    writer.set_segment_bytes(Upkeep::default().segment.as_u64());
    let held = reader.end().index;

    let mut donor = Donor::over(call, id, held, bytes_per_second)?;
    let Offer { genesis_record, genesis, store } = donor.offer()?;
    Genesis::from_bytes(&genesis_record)?;
    let wanted: BTreeSet<Part> = genesis.parts.iter().chain(&store.parts).cloned().collect();
    let pool = Pool::open(&disk, data.join("incoming"), &folders, &wanted)?;
    pool.fill(&mut donor, &wanted, Vec::new)?;
    log::copy(&mut donor, &mut writer, &reader, held, drop)?;

    folder::assemble(&disk, &pool.dir, &folders.genesis, &genesis)?;
    disk.replace(folders.genesis_record(), &genesis_record)?;
    folder::assemble(&disk, &pool.dir, &folders.store, &store)?;
    for path in files(&folders.store)? {
        let named = |name: &str| path.ends_with(name);
        if !named(folder::MANIFEST) && !store.parts.iter().any(|part| named(&part.name)) {
            folder::remove(&path)?;
        }
    }
    folder::remove_all(&pool.dir)?;
    Ok(reader.end())
}

/// Makes each of `targets` the `data/` of a node in a new cluster of `members`, which goes on from
/// the backup's block `head`. The targets share what never changes by hard links.
pub fn restore(backup: &Path, head: u64, targets: &[PathBuf], members: &Members) -> Result<()> {
    let Some((first, others)) = targets.split_first() else { return Ok(()) };
    // No log file is shared with the backup: a node may cut a damaged one.
    copy_data(backup, first, false)?;
    let (mut writer, reader) = Log::open(&Folders::new(first).log, Disk::cached()?)?;
    if head < reader.end().block {
        writer.truncate_after(reader.index_of_block(head + 1)? - 1)?;
        rewind_store(first, &reader)?;
    }
    let id = LogId { term: writer.term() + 1, index: reader.end().index + 1 };
    writer.set_term(id.term)?;
    writer.append(&[Entry { id, payload: Payload::Members(members.clone()) }])?;
    drop(writer);
    others.iter().try_for_each(|other| copy_data(first, other, true))
}

/// Brings the store to the end of a log that was cut. One that is past it is made again from the
/// genesis: undoing blocks would believe their old values, which may be what is wrong with them.
fn rewind_store(data: &Path, log: &LogReader) -> Result<()> {
    let folders = Folders::new(data);
    if Checkpoint::read(&folders.store)?.position.index <= log.end().index {
        return Ok(());
    }
    folder::remove_all(&folders.store)?;
    Checkpoint::link(&folders.genesis, &folders.store)?;
    let ledger = Ledger::open(data, Disk::cached()?, log.clone(), Default::default())?;
    while ledger.position().index < log.end().index {
        for entry in log.entries(ledger.position().index + 1, READ_BYTES)? {
            ledger.apply(&entry, None)?;
        }
    }
    Ok(ledger.store().flush()?)
}

fn copy_data(from: &Path, to: &Path, share_sealed: bool) -> Result<()> {
    let (from, to) = (Folders::new(from), Folders::new(to));
    Checkpoint::link(&from.genesis, &to.genesis)?;
    fs::copy(from.genesis_record(), to.genesis_record())?;
    // The genesis first, so that parts copied across file systems are copied only once.
    let parts = folder::parts(Checkpoint::read(&from.store)?);
    let (shared, own): (Vec<_>, Vec<_>) =
        parts.into_iter().partition(|part| folder::holds(&to.genesis, part));
    folder::link(&Disk::cached()?, &to.genesis, &to.store, &shared)?;
    for name in own.iter().map(|part| part.name.as_str()) {
        copy(&from.store.join(name), &to.store, true)?;
    }
    copy(&from.store.join(folder::MANIFEST), &to.store, false)?;

    fs::create_dir_all(&to.log)?;
    let paths = files(&from.log)?;
    let is_segment = |path: &&PathBuf| path.extension().is_some_and(|extension| extension == "log");
    let open_segment = paths.iter().filter(is_segment).max();
    paths.iter().try_for_each(|path| {
        copy(path, &to.log, share_sealed && is_segment(&path) && Some(path) != open_segment)
    })
}

fn copy(file: &Path, dir: &Path, may_link: bool) -> Result<()> {
    let to = dir.join(file.file_name().unwrap_or_default());
    if !may_link || fs::hard_link(file, &to).is_err() {
        fs::copy(file, &to)
            .with_context(|| format!("cannot copy {} to {}", file.display(), dir.display()))?;
    }
    Ok(())
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let listed = fs::read_dir(dir).and_then(|files| files.map(|file| Ok(file?.path())).collect());
    listed.with_context(|| format!("cannot list {}", dir.display()))
}

//! A new cluster's data, from a backup. The backup is only read, and no further than is needed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use forewarn_block::Escrow;
use forewarn_cluster::{Access, Command};
use forewarn_config::Upkeep;
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Log, LogReader};
use forewarn_store::Checkpoint;
use forewarn_types::{Entry, LogId, Members, Payload};

use super::files;
use crate::{Report, folder};

/// Of the log at a time.
const READ_BYTES: usize = 16 << 20;

/// Makes each of `targets` the `data/` of a node in a new cluster of `members`, which goes on from
/// the backup's block `head`. The first must pass `check`. The targets share what never changes by
/// hard links. The operator's `commands` hold from the start. Returns who may use the new cluster.
pub fn restore(
    backup: &Path,
    head: u64,
    targets: &[PathBuf],
    members: &Members,
    commands: &[Command],
    check: impl Fn() -> Result<()>,
) -> Result<Access> {
    let (first, others) = targets.split_first().context("a cluster needs nodes")?;
    let (from, to) = (Folders::new(backup), Folders::new(first));
    copy_genesis(&from, &to)?;
    let log = copy_log(&from.log, &to.log, head, members, commands)?;
    let start_from = |store: &Path| {
        folder::remove_all(&Disk::plain(), &to.store)?;
        copy_store(store, &to.store, &to.genesis)?;
        // Up to the new members' entry, so that a check of the store covers every block.
        let access = apply_log(first, &log, log.end().index - 1)?;
        check().map(|()| access)
    };
    // A store that is past the cut is not taken back: undoing blocks would believe their old
    // values, which may be what is wrong with them.
    let fits = Checkpoint::read(&from.store).is_ok_and(|it| it.position.index < log.end().index);
    let warn = |error: &_| tracing::warn!("{error:#}; making the state again from the genesis");
    let access = fits.then(|| start_from(&from.store).inspect_err(warn).ok()).flatten();
    let access = access.map_or_else(|| start_from(&to.genesis), Ok)?;
    others.iter().try_for_each(|other| share(&to, &Folders::new(other))).map(|()| access)
}

/// Makes a log of the entries before block `head + 1`, and one that names the new members.
fn copy_log(
    from: &Path,
    to: &Path,
    head: u64,
    members: &Members,
    commands: &[Command],
) -> Result<LogReader> {
    let disk = Disk::cached()?;
    let (source, _) = Log::read_sound(from, disk.clone())?;
    Log::create_empty(to)?;
    let (mut writer, log) = Log::open(to, disk)?;
    writer.set_segment_bytes(Upkeep::default().segment.as_u64());
    let shape = source.shape();
    let is_later = |it: &Entry| it.block_number() > Some(head) && !shape.has_withdrawn(it);
    let has_head = || {
        log.end().index > 0
            && log.end().block == head
            && log.end().index >= shape.span_of_block(head).start
    };
    let mut report = Report::new("copying the log", "blocks", head);
    let mut read_bytes = READ_BYTES;
    loop {
        let entries = match source.entries(log.end().index + 1, read_bytes) {
            Err(error) if error.needs_repair() && has_head() => break,
            // The bad sector may lie past the blocks that are wanted.
            Err(error) if error.is_failed_read() && read_bytes > 1 => {
                read_bytes /= 2;
                continue;
            }
            entries => entries.with_context(|| {
                format!("the backup can be restored only up to block {}", log.end().block)
            })?,
        };
        match entries.iter().take_while(|entry| !is_later(entry)).count() {
            0 => break,
            kept => writer.append(&entries[..kept])?,
        }
        read_bytes = READ_BYTES.min(2 * read_bytes);
        report.show(log.end().block);
    }
    ensure!(has_head(), "the backup's log ends before block {head}");
    let last_term = source.shape().last().term;
    writer.append(&super::orders::carried_over(
        &source,
        log.end().index,
        last_term + 1,
        commands,
    )?)?;
    let id = LogId { term: last_term.max(log.shape().last().term) + 1, index: log.end().index + 1 };
    writer.set_term(id.term)?;
    writer.append(&[Entry { id, payload: Payload::Members(members.clone()) }])?;
    Ok(log)
}

/// Brings the store in `data` up to the entry `last`.
pub(super) fn apply_log(data: &Path, log: &LogReader, last: u64) -> Result<Access> {
    let ledger = Ledger::open_to_apply(data, log.clone())?;
    let mut report = Report::new("applying", "blocks", log.end().block);
    let (mut escrow, mut read) = (Escrow::default(), ledger.position().index);
    while read < last {
        let mut released = Vec::new();
        for entry in log.entries(read + 1, READ_BYTES)?.into_iter().take((last - read) as usize) {
            read = entry.id.index;
            escrow.push(entry, &mut released);
        }
        // A backup has only blocks that have passed, though it may end before the entry that says so.
        for entry in released.iter().chain(escrow.held().filter(|_| read == last)) {
            ledger.apply(entry, None)?;
        }
        report.show(ledger.head_number());
    }
    ledger.store().flush()?;
    Ok(ledger.cluster().access().clone())
}

fn share(from: &Folders, to: &Folders) -> Result<()> {
    copy_genesis(from, to)?;
    copy_store(&from.store, &to.store, &to.genesis)?;
    fs::create_dir_all(&to.log)?;
    let paths = files(&from.log)?;
    let is_segment = |path: &&PathBuf| path.extension().is_some_and(|extension| extension == "log");
    let open_segment = paths.iter().filter(is_segment).max();
    paths.iter().try_for_each(|it| copy(it, &to.log, is_segment(&it) && Some(it) != open_segment))
}

fn copy_genesis(from: &Folders, to: &Folders) -> Result<()> {
    copy_store(&from.genesis, &to.genesis, &to.genesis)?;
    copy(&from.genesis_record(), &to.genesis, false)
}

/// Parts that `genesis` holds come from there, so that they cross file systems only once.
fn copy_store(from: &Path, to: &Path, genesis: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for part in folder::parts(Checkpoint::read(from)?) {
        let holder = if folder::holds(genesis, &part) { genesis } else { from };
        copy(&holder.join(&part.name), to, true)?;
    }
    copy(&from.join(folder::MANIFEST), to, false)
}

pub(super) fn copy(file: &Path, dir: &Path, may_link: bool) -> Result<()> {
    let to = dir.join(file.file_name().unwrap_or_default());
    if !may_link || fs::hard_link(file, &to).is_err() {
        fs::copy(file, &to)
            .with_context(|| format!("cannot copy {} to {}", file.display(), dir.display()))?;
    }
    Ok(())
}

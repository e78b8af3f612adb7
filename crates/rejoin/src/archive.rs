//! The second volume, to which old segments of the log move, each leaving a link.
//!
//! A segment whose file is gone from there gets an empty stand-in, which the log then mends like
//! any other damage. So a lost volume is filled again in place, and takes no room from the node's own.
//! A link leaves its folder only for a file that is whole.

pub(crate) mod moving;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use forewarn_config::is_mount_point;
use forewarn_disk::{Disk, Fault, Priority};
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_store::Checkpoint;
use forewarn_types::Position;
use metrics::gauge;

use crate::pace::Pace;
use crate::{Site, folder};

/// As many damaged segments as the log remembers. At a round a second, that covers a year's log of a
/// million in a few hours.
const LINKS_PER_ROUND: usize = 64;

impl Site {
    /// Moves every segment that is due, and ends before the `committed` index. For a log that is being
    /// copied, and may reach far past its store: only the blocks around the store's are also held here.
    pub(crate) fn archive_old(&self, log: &LogReader, committed: u64) -> Result<()> {
        self.copied_log.get_or_init(|| log.clone());
        self.archive_holding(&log.with_priority(Priority::Background), committed, |after, end| {
            let store = [self.candidate(), self.folders.store.clone()];
            let store = store.iter().find_map(|dir| Checkpoint::read(dir).ok());
            let is_near = |store| is_read(end, store) && is_read(store, after);
            Ok(store.is_some_and(|it| is_near(it.position)))
        })
    }

    /// The same, but all that the ledger reads to open is also held here, so that a start does not need
    /// the archive.
    pub(crate) fn archive_applied(&self, log: &LogReader, ledger: &Ledger) -> Result<()> {
        let _turn = self.archiving.lock();
        let is_needed = |end| Ok(is_read(end, Checkpoint::read(&self.folders.store)?.position));
        let is_still_needed = |end| {
            if !is_read(end, ledger.position()) && is_needed(end)? {
                ledger.store().flush()?;
            }
            is_needed(end)
        };
        log.release(|end| anyhow::Ok(!is_still_needed(end)?))?;
        self.archive_holding(log, ledger.position().index, |_, end| is_needed(end))?;
        // A copy, or an earlier version, archived these. Until they are applied there may be any number.
        while let Some((after, end)) = log.last_unheld()
            && end.index <= ledger.position().index
            && is_still_needed(end)?
            && self.ensure_room(&self.folders.log).is_ok()
        {
            log.hold_again(after)?;
        }
        Ok(())
    }

    /// `is_needed` is told where each segment begins and ends.
    fn archive_holding(
        &self,
        log: &LogReader,
        committed: u64,
        is_needed: impl Fn(Position, Position) -> Result<bool>,
    ) -> Result<()> {
        let Some(archive) = self.archive()? else { return Ok(()) };
        let kept = self.window_segments();
        let mut pace = Pace::new(self.upkeep.copy_rate.as_u64());
        let tag = self.tag();
        while let Some((after, end)) = log.next_to_archive(kept).filter(|it| it.1.index < committed)
        {
            if is_needed(after, end)? {
                log.hold(after)?;
            }
            log.archive_one(&archive, &tag, committed, kept, |it| pace.pay(it))
                .map_err(with_advice)?;
        }
        Ok(())
    }

    /// Where a new file for the segment at `path` belongs.
    pub(crate) fn place_for(&self, path: &Path) -> Result<PathBuf> {
        let archive = if path.is_symlink() { self.archive()? } else { None };
        let archived = |dir: PathBuf| dir.join(LogReader::archived_name(&self.tag(), path));
        Ok(archive.map_or(path.into(), archived))
    }

    /// The volume may have been mounted elsewhere, with the segment that holds `index` still on it,
    /// perhaps under its name from before 0.4.0. Returns whether it is, and is sound, and so needs no copy.
    pub(crate) fn find_moved(&self, log: &LogReader, index: u64) -> Result<bool> {
        let link = log.segment_path(index);
        // This has a deadline, so that a volume that hangs does not hold the repairing thread.
        if !link.is_symlink() || !is_lost(log, index)? || link.exists() {
            return Ok(false);
        }
        let (archive, target) = (self.archive().ok().flatten(), fs::read_link(&link)?);
        let dirs = archive.as_deref().into_iter().chain(target.parent());
        let files = dirs.flat_map(|dir| self.names_in(dir, &link));
        let files = Vec::from_iter(files.filter(|file| log.ends_in(index, file)));
        // One that is damaged may be past mending, so the link does not leave its folder for that.
        let beside = files.iter().find(|file| file.parent() == target.parent());
        match files.iter().find(|file| log.is_whole_in(index, file)).or(beside) {
            Some(file) => relink(&self.disk, &link, file).map(|()| log.recheck(index)),
            None => Ok(false),
        }
    }

    /// The segment's file may also come back, under either name, once its link leads to a stand-in.
    /// It may be half copied, or another cluster's, so it only gives the records that the stand-in lacks.
    pub(crate) fn mend_from_archive(&self, log: &LogReader, index: u64) -> bool {
        let link = log.segment_path(index);
        // The archive may hang, and must not hold up the repair of a file that is here.
        let Ok(target) = fs::read_link(&link) else { return false };
        let archive = self.archive().ok().flatten();
        let dirs = archive.as_deref().into_iter().chain(target.parent());
        let is_other = |file: &PathBuf| !folder::is_same_file(file, &link);
        let mut files = dirs.flat_map(|dir| self.names_in(dir, &link)).filter(is_other);
        files.any(|file| log.repair_from(index, &file).is_ok())
    }

    /// Whether `link` leads to another folder than the archive, which is there.
    pub(crate) fn is_in_another_archive(&self, link: &Path) -> bool {
        let is_other =
            |file: PathBuf| Some(file.parent()? != self.archive().ok()??.canonicalize().ok()?);
        fs::read_link(link).ok().and_then(is_other).unwrap_or(false)
    }

    /// What the file of the segment at `link` may be called in `dir`.
    fn names_in(&self, dir: &Path, link: &Path) -> [PathBuf; 2] {
        [dir.join(LogReader::archived_name(&self.tag(), link)), dir.join(name(link))]
    }

    /// Makes a `link` lead to a file that this cluster may mend. Another cluster may link to a file
    /// without this one's tag, so that is copied.
    ///
    /// If that would take the link from a folder that is not the archive, this returns the folder instead.
    /// Nothing else records it, and it may only be away, so the link must stay until a new file is whole.
    pub(crate) fn stand_in_if_lost(&self, link: &Path) -> Result<Option<PathBuf>> {
        let Ok(target) = fs::read_link(link) else { return Ok(None) };
        let exists =
            link.try_exists().with_context(|| format!("cannot reach {}", link.display()))?;
        if exists && name(&target) == LogReader::archived_name(&self.tag(), link) {
            return Ok(None);
        }
        let old = target.parent().unwrap_or(&target);
        let Some(archive) = self.archive()? else {
            return self.ensure_room(&self.folders.log).map(|()| Some(old.into()));
        };
        let [own, untagged] = self.names_in(&archive, link);
        // A whole volume that is lost may not fit, but one damaged file does.
        if !exists && !own.exists() && !untagged.exists() {
            self.ensure_room(&archive)?;
        }
        if archive.canonicalize()? != old {
            return Ok(Some(old.into()));
        }
        if !own.try_exists()? {
            copy_first([link, &untagged], &own)?;
        }
        self.disk.sync_dir(&archive)?;
        self.disk.sync_dir(archive.join(".."))?;
        relink(&self.disk, link, &own).map(|()| None)
    }

    /// Fails while a thread is overdue from the archive.
    pub fn check_archive(&self, log: &LogReader) -> Result<()> {
        self.far.check()?;
        Ok(log.check_archive()?)
    }

    /// For once in a run. A repair that is under way then fails, and is made again. This fails only
    /// if the archive is away.
    pub(crate) fn remove_archived_drafts(&self) -> Result<()> {
        if let Some(dir) = self.archive()? {
            let _ = folder::remove_rebuilds(&self.disk, &dir, &self.tag());
        }
        Ok(())
    }

    /// Tells this cluster's files from those of others, even of one that was restored from it.
    fn tag(&self) -> String {
        forewarn_types::certificate_stamp(self.peers.authority().as_bytes())
    }

    /// This may be a disk that others need.
    fn ensure_room(&self, dir: &Path) -> Result<()> {
        let volume = rustix::fs::statvfs(dir)?;
        let reserve = self.upkeep.archive_after.max(self.upkeep.segment);
        ensure!(
            volume.f_bavail.saturating_mul(volume.f_frsize) > reserve.as_u64(),
            "archived files of the log are lost, and {} has under {reserve} free to replace them",
            dir.display()
        );
        Ok(())
    }

    /// This node's folder there, so that several can share a volume. It does not touch the volume.
    fn archive_path(&self, volume: &Path) -> PathBuf {
        volume.join(format!("node-{}", self.peers.id()))
    }

    /// That folder, once the volume has shown within a deadline that it is there.
    fn archive(&self) -> Result<Option<PathBuf>> {
        let Some(volume) = self.upkeep.own_archive() else { return Ok(None) };
        let (dir, note) = (self.archive_path(volume), self.data.with_file_name("archive-mount"));
        self.disk.leave_out(&dir);
        let (disk, root) = (self.disk.clone(), volume.clone());
        let reach = move || {
            ensure_mounted(&disk, &root, &note)?;
            if let Ok(room) = rustix::fs::statvfs(&root) {
                let bytes = |blocks: u64| blocks as f64 * room.f_frsize as f64;
                gauge!("forewarn_archive_free_bytes").set(bytes(room.f_bavail));
                gauge!("forewarn_archive_size_bytes").set(bytes(room.f_blocks));
            }
            // On a volume that is frozen, even a folder that exists cannot be made without a wait.
            if dir.is_dir() {
                return Ok(Some(dir));
            }
            // Not its parents: they are the operator's word that the volume is there.
            match fs::create_dir(&dir) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    Err(with_advice(error.into()))
                }
                _ => Ok(Some(dir)),
            }
        };
        let reached = self.far.run(reach).unwrap_or_else(|hung| Err(anyhow::Error::new(hung)));
        reached.with_context(|| format!("the archive {} is unusable", volume.display()))
    }
}

/// systemd applies `ReadWritePaths` only when it starts the unit, and only to folders that exist then.
fn with_advice(error: forewarn_log::Error) -> anyhow::Error {
    match error.fault() {
        Some(Fault::ReadOnly) => anyhow::Error::new(error).context(forewarn_types::alarm!(ArchiveFailing,
            "it cannot be written (under systemd, list it in ReadWritePaths, and run `systemctl restart \
             forewarn` once it exists)",
        )),
        _ => error.into(),
    }
}

/// A mount point whose volume is away looks like a new volume. So one that is seen mounted gets a `note`,
/// beside `data/`, which may be emptied.
fn ensure_mounted(disk: &Disk, volume: &Path, note: &Path) -> Result<()> {
    let path = volume.as_os_str().as_encoded_bytes();
    let noted = if note.try_exists()? {
        fs::read(note).with_context(|| format!("cannot read {}", note.display()))?
    } else {
        Vec::new()
    };
    let (lines, line) = ([b"\n", &*noted, b"\n"].concat(), [b"\n", path, b"\n"].concat());
    let is_noted = lines.windows(line.len()).any(|it| it == line);
    // It must be there, mounted or not.
    let is_mounted = volume.metadata().and_then(|_| is_mount_point(volume))?;
    ensure!(
        is_mounted || !is_noted,
        "its volume is not mounted. If it is a plain folder from now on, remove {}",
        note.display()
    );
    if is_mounted && !is_noted {
        // A full disk is no reason not to archive.
        let _ = disk.replace(note, [path, b"\n", &noted].concat().as_slice());
    }
    Ok(())
}

/// Goes round the links, from the newest, a few at a time. Nothing may read an old segment for years.
#[derive(Default)]
pub(crate) struct Patrol {
    /// The first index of each segment that is still to be looked at.
    left: Vec<u64>,
}

impl Patrol {
    /// Has the log note segments that are lost or empty, as many as it has room to remember.
    pub fn round(&mut self, log: &LogReader) -> Result<()> {
        log.check_archive()?;
        if self.left.is_empty() {
            self.left = log.segments();
        }
        for _ in log.all_damage().len()..LINKS_PER_ROUND {
            let Some(&first) = self.left.last() else { break };
            if is_lost(log, first)? {
                drop(log.verify_segment(first, |_| {}));
            }
            self.left.pop();
        }
        Ok(())
    }
}

/// Whether a start with its store at `store` reads a segment that has its `end` there.
fn is_read(end: Position, store: Position) -> bool {
    end.block >= Ledger::first_to_open(store)
}

fn is_lost(log: &LogReader, index: u64) -> Result<bool> {
    log.is_lost(index)
        .with_context(|| format!("cannot reach {}", log.segment_path(index).display()))
}

fn name(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

/// By a rename over the link, because the segment's name is all that records where it begins.
pub(crate) fn relink(disk: &Disk, link: &Path, file: &Path) -> Result<()> {
    let draft = link.with_extension("link");
    folder::remove(disk, &draft)?;
    symlink(file.canonicalize()?, &draft)?;
    Ok(fs::rename(draft, link)?)
}

/// Makes `to` a durable copy of the first of `files` that exists, or else an empty file.
fn copy_first<const N: usize>(files: [&Path; N], to: &Path) -> Result<()> {
    let failed = || format!("cannot write {}", to.display());
    let mut copy = File::create_new(to).with_context(failed)?;
    let mut fill = || {
        if let Some(file) = files.iter().find(|file| !matches!(file.try_exists(), Ok(false))) {
            io::copy(&mut File::open(file)?, &mut copy)?;
        }
        copy.sync_all()
    };
    // The next attempt would take it for whole and durable.
    fill().inspect_err(|_| drop(fs::remove_file(to))).with_context(failed)
}

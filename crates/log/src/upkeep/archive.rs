//! Moving segments to the archive. Clusters may share its folder, and their segments have the same
//! names. So there each name begins with a *tag*, and a cluster writes and removes only its own.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use forewarn_types::{LogId, Position};

use super::Bounds;
use crate::catalog::Shared;
use crate::segment::{self, Segment, Walk};
use crate::{LogReader, Result, format};

const KEPT: &str = ".kept-";
const COPY_BYTES: u64 = 1 << 20;
/// For one step of a move, which may sync a slow volume.
const STEP_PATIENCE: Duration = Duration::from_secs(30);

impl LogReader {
    /// Moves the oldest segment that is still in the log's own folder to `archive`, and leaves a
    /// symbolic link in its place. Moves nothing, and returns false, unless that segment ends
    /// before the `committed` index and `kept` sealed segments follow it. `pace` is told each
    /// piece's length.
    pub fn archive_one(
        &self,
        archive: &Path,
        tag: &str,
        committed: u64,
        kept: usize,
        mut pace: impl FnMut(u64),
    ) -> Result<bool> {
        let shared = &*self.shared;
        let Some((after, end)) = self.next_to_archive(kept) else { return Ok(false) };
        if end.index >= committed {
            return Ok(false);
        }
        let step = |is_busy: bool| *shared.moving_since.lock() = is_busy.then(Instant::now);
        step(true);
        // Later segments have moved already if this one was added before the base.
        let later = Vec::from_iter(self.starts().into_iter().filter(|it| *it >= end));
        let moved = later.get(shared.count_links(&later)).copied();
        let removed =
            self.remove_superseded(archive, tag, moved.unwrap_or(end), committed, || step(true));
        let moved = removed.and_then(|()| {
            let moved = self.move_to(archive, tag, after, |bytes| {
                step(false);
                pace(bytes);
                step(true);
            });
            // This is often the first read of the file since it was written.
            shared.noting_damage(after, moved)
        });
        step(false);
        moved.map(|()| true)
    }

    /// Where the oldest segment in the log's own folder begins and ends, if `kept` sealed ones follow it.
    pub fn next_to_archive(&self, kept: usize) -> Option<(Position, Position)> {
        let sealed = self.shared.catalog.read().sealed.clone();
        let movable = &sealed[..sealed.len().saturating_sub(kept)];
        let after = *movable.get(self.shared.count_links(movable))?;
        Some((after, self.bounds(after.index + 1).end))
    }

    /// What the segment at `path` is called in the archive.
    pub fn archived_name(tag: &str, path: &Path) -> OsString {
        format!("{tag}-{}", path.file_name().unwrap_or_default().display()).into()
    }

    /// Fails while a read or a move waits too long for the archive.
    pub fn check_archive(&self) -> Result<()> {
        let is_overdue = |began: &Instant| began.elapsed() > STEP_PATIENCE;
        let is_moving_overdue = self.shared.moving_since.lock().iter().any(is_overdue);
        if is_moving_overdue || self.shared.writing_since.lock().iter().any(is_overdue) {
            return Err(io::Error::other("the archive's volume takes no writes").into());
        }
        Ok(self.shared.far.check()?)
    }

    /// Does some short `work` in the archive, so that [`Self::check_archive`] knows if it hangs.
    pub fn timing_archive<T>(&self, work: impl FnOnce() -> T) -> T {
        self.shared.timing(true, work)
    }

    /// Whether the file of the segment that holds `index` is gone, or empty.
    pub fn is_lost(&self, index: u64) -> Result<bool> {
        let after = self.bounds(index).after;
        self.shared.reach(after, self.priority, move |shared, _| {
            let file = shared.disk.volume().stat(&segment::path(&shared.dir, after))?;
            Ok(file.is_none_or(|file| file.bytes == 0))
        })
    }

    /// Whether `file` has the footer of the sealed segment that holds `index`.
    pub fn ends_in(&self, index: u64, file: &Path) -> bool {
        let last = self.shape().id_at(self.bounds(index).end.index);
        self.last_in(file).is_ok_and(|it| it == Some(last))
    }

    /// Whether every record of that segment is sound in `file`.
    pub fn is_whole_in(&self, index: u64, file: &Path) -> bool {
        let (shared, Bounds { after, end, .. }) = (&*self.shared, self.bounds(index));
        let check = || -> Result<bool> {
            let (disk, priority) = (&shared.disk, self.priority);
            let mut walk = Walk::over(disk, disk.open(file)?, after, priority)?;
            let mut is_sound = walk.has_magic()?;
            while is_sound && walk.segment.end().index < end.index {
                let run = shared.own_run(&mut walk, end.index)?;
                is_sound = !run.is_empty() && shared.is_of_chain(&run)?;
            }
            Ok(is_sound)
        };
        check().unwrap_or(false)
    }

    /// Mends the segment that holds `index` from another `file` of it, as from a peer.
    pub fn repair_from(&self, index: u64, file: &Path) -> Result<u64> {
        let (disk, after) = (&self.shared.disk, self.bounds(index).after);
        let mut walk = Walk::over(disk, disk.open(file)?, after, self.priority)?;
        let records = walk.sound_records()?;
        self.repair(index, |first| {
            let record = records.get(records.partition_point(|it| it.id.index < first));
            let Some(it) = record.filter(|it| !it.in_doubt) else { return Ok(Vec::new()) };
            let read =
                disk.read_blocking(&walk.segment.file, it.offset, it.bytes, self.priority)?;
            Ok(Vec::from_iter(format::parse_record(&read.into(), it.offset)))
        })
    }

    fn move_to(
        &self,
        archive: &Path,
        tag: &str,
        after: Position,
        mut pace: impl FnMut(u64),
    ) -> Result<()> {
        let Shared { dir, disk, .. } = &*self.shared;
        let (path, draft) = (segment::path(dir, after), archive.join(format!("{tag}.tmp")));
        let volume = disk.volume();
        let target = volume.canonicalize(archive)?.join(Self::archived_name(tag, &path));
        // The file that is there may have the only sound copy of what is damaged here.
        if volume.exists(&target)?
            && let Err(error) = self.verify_segment(after.index + 1, |_| pace(0))
        {
            self.repair_from(after.index + 1, &target).map_err(|_| error)?;
        }
        let source = segment::open_file(disk, dir, after)?;
        let copy = disk.create(&draft, self.priority)?;
        let size = source.size()?;
        for offset in (0..size).step_by(COPY_BYTES as usize) {
            let length = COPY_BYTES.min(size - offset);
            let piece = disk.read_blocking(&source, offset, length as usize, self.priority)?;
            copy.write_all_at(&piece, offset)?;
            copy.sync()?;
            pace(length);
        }
        self.keep_if_unmatched(&target)?;
        volume.rename(&draft, &target)?;
        // The folder may be new too.
        disk.sync_dir(archive)?;
        disk.sync_dir(archive.join(".."))?;
        let link = dir.join("link.tmp");
        let _ = volume.remove_file(&link);
        volume.symlink(&target, &link)?;
        disk.discard(&path, || volume.rename(&link, &path).and_then(|()| disk.sync_dir(dir)))?;
        // An open handle would keep the old file's space.
        self.shared.forget(after);
        Ok(())
    }

    /// Gives the `file` that an earlier log left another name, unless this log has all its entries.
    pub(super) fn keep_if_unmatched(&self, file: &Path) -> Result<()> {
        if self.shared.disk.volume().exists(file)?
            && let Some(last) = self.last_in(file)?
            && !self.shared.catalog.read().shape.contains(last)
        {
            let kept = format!("{}{KEPT}{}-{}", file.display(), last.term, last.index);
            self.shared.disk.volume().rename(file, kept.as_ref())?;
        }
        Ok(())
    }

    /// `None` if its footer is unsound or unreadable. Nothing mends a file that no link names.
    fn last_in(&self, file: &Path) -> Result<Option<LogId>> {
        let disk = &self.shared.disk;
        match Segment::read_footer(disk, &disk.open(file)?, self.priority) {
            Err(error) if error.is_failed_read() => Ok(None),
            footer => Ok(footer?.map(|(_, shape)| shape.last())),
        }
    }

    /// A log that was copied again is cut into segments at other places. Of the files from before
    /// that, this removes those that begin before `end`, and whose entries the log has as committed,
    /// and can read. `step` is called after each piece that it reads.
    fn remove_superseded(
        &self,
        archive: &Path,
        tag: &str,
        end: Position,
        committed: u64,
        step: impl Fn(),
    ) -> Result<()> {
        let shared = &*self.shared;
        let is_sound = |mut first: u64, last: u64| {
            while first <= last {
                let Ok(end) = self.verify_segment(first, |_| step()) else { return false };
                first = end + 1;
            }
            true
        };
        for name in shared.disk.volume().list(archive)? {
            let path = archive.join(&name);
            let name = name.to_str().and_then(|name| name.strip_prefix(tag)?.strip_prefix('-'));
            let kept = name.and_then(|name| Some(name.split_once(KEPT)?.0));
            let Some(after) = kept.or(name).and_then(segment::parse_name) else { continue };
            let is_segment = || shared.catalog.read().sealed.binary_search(&after).is_ok();
            if !(self.base()..end).contains(&after) || kept.is_none() && is_segment() {
                continue;
            }
            if let Some(last) = self.last_in(&path)?
                && last.index <= committed
                && self.shape().contains(last)
                && is_sound(after.index + 1, last.index)
            {
                shared.disk.volume().remove_file(&path)?;
                tracing::info!("removed {}, whose entries the log has again", path.display());
            }
        }
        Ok(())
    }
}

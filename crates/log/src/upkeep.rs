//! Work on whole segments while the log is in use: checking, repairing and archiving.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use forewarn_types::{Entry, Position};

use crate::catalog::Shared;
use crate::format::{self, SEGMENT_MAGIC};
use crate::segment::{self, Segment, Walk, damaged};
use crate::{LogReader, Result};

const COPY_BYTES: u64 = 1 << 20;

/// Where a segment begins and ends.
struct Bounds {
    after: Position,
    end: Position,
    sealed: bool,
}

impl LogReader {
    /// Checks every byte of the log.
    pub fn verify(&self) -> Result<()> {
        let mut next = 1;
        while next <= self.end().index {
            next = self.verify_segment(next, |_| {})? + 1;
        }
        Ok(())
    }

    /// Checks every byte of the segment that holds `index`, and returns its last index. `pace` is
    /// told each record's length.
    pub fn verify_segment(&self, index: u64, mut pace: impl FnMut(u64)) -> Result<u64> {
        let Shared { dir, disk, .. } = &*self.shared;
        let Bounds { after, end, sealed } = self.bounds(index);
        let mut check = || {
            let mut walk = Walk::new(disk, dir, after, self.priority)?;
            let path = segment::path(dir, after);
            if !walk.has_magic()? {
                return Err(damaged(&path, after.index + 1, "the magic is wrong"));
            }
            while walk.segment.end().index < end.index {
                let (start, index) = (walk.segment.table.end(), walk.segment.end().index + 1);
                walk.step()?.ok_or_else(|| damaged(&path, index, "the record is unsound"))?;
                pace(walk.segment.table.end() - start);
            }
            if sealed {
                Segment::open_sealed(disk, dir, (after, end), self.priority)?;
            }
            Ok(end.index)
        };
        self.noting_damage(after, check())
    }

    /// Mends the segment that holds `index`, in place, and returns how many entries it replaced.
    /// `fetch` gives a peer's entries from some index on. One with the same term and index is the
    /// same entry, so it also has the same length, and sound records never move.
    pub fn repair(
        &self,
        index: u64,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> Result<u64> {
        let Shared { dir, disk, truncations, .. } = &*self.shared;
        let truncations_before = *truncations.lock();
        let Bounds { after, end, sealed } = self.bounds(index);
        let mut shape = self.shape();
        shape.truncate_after(end.index);
        let unless_truncated = |change: &mut dyn FnMut() -> io::Result<()>| {
            let truncations = truncations.lock();
            if *truncations != truncations_before {
                return Err(io::Error::other("the log was truncated during the repair"));
            }
            change()
        };
        let path = segment::path(dir, after);
        if sealed && !path.exists() {
            unless_truncated(&mut || disk.create(&path, self.priority).map(drop))?;
        }
        let mut file = disk.open_for_write(&path, self.priority)?;
        let mut walk = Walk::new(disk, dir, after, self.priority)?;
        if !walk.has_magic()? {
            file.write_all_at(SEGMENT_MAGIC, 0)?;
        }

        let (mut fetched, mut replaced) = (VecDeque::<Entry>::new(), 0);
        for index in after.index + 1..=end.index {
            let spare = fetched.pop_front();
            if walk.step()?.is_some() {
                continue;
            }
            let entry = match spare {
                Some(entry) => Some(entry),
                None => {
                    fetched = fetch(index)?.into();
                    fetched.pop_front()
                }
            };
            let entry = entry
                .filter(|entry| entry.id.index == index && shape.contains(entry.id))
                .ok_or_else(|| io::Error::other(format!("the peer lacks entry {index}")))?;
            let (mut record, offset) = (Vec::new(), walk.segment.table.end());
            let length = format::put_record(&mut record, &entry, 0, offset);
            unless_truncated(&mut || file.write_all_at(&record, offset))?;
            walk.segment.table.push(&entry, length);
            replaced += 1;
        }
        if sealed {
            let (table, offset) = (&walk.segment.table, walk.segment.table.end());
            let footer = format::encode_footer(table, &shape);
            unless_truncated(&mut || {
                file.write_all_at(&footer, offset)?;
                file.set_len(offset + footer.len() as u64)
            })?;
        }
        file.sync()?;
        disk.sync_dir(dir)?;
        self.shared.handles.lock().clear();
        self.shared.damage.lock().retain(|first| !(after.index + 1..=index).contains(first));
        Ok(replaced)
    }

    /// Moves the oldest segment that is still in the log's own folder to `archive`, and leaves a
    /// symbolic link in its place. Moves nothing, and returns false, unless that segment ends
    /// before the `committed` index and `kept` sealed segments follow it. `pace` is told each
    /// piece's length.
    pub fn archive_one(
        &self,
        archive: &Path,
        committed: u64,
        kept: usize,
        mut pace: impl FnMut(u64),
    ) -> Result<bool> {
        let Shared { dir, disk, catalog, handles, .. } = &*self.shared;
        let sealed = catalog.read().sealed.clone();
        // Segments move in order, so the links are a prefix.
        let movable = &sealed[..sealed.len().saturating_sub(kept)];
        let moved = movable.partition_point(|&after| segment::path(dir, after).is_symlink());
        let Some(&after) = movable.get(moved) else { return Ok(false) };
        if self.bounds(after.index + 1).end.index >= committed {
            return Ok(false);
        }

        let (path, draft) = (segment::path(dir, after), archive.join("segment.tmp"));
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
        let target = segment::path(&archive.canonicalize()?, after);
        fs::rename(&draft, &target)?;
        disk.sync_dir(archive)?;
        let link = dir.join("link.tmp");
        let _ = fs::remove_file(&link);
        symlink(&target, &link)?;
        disk.discard(&path, || fs::rename(&link, &path).and_then(|()| disk.sync_dir(dir)))?;
        // An open handle would keep the old file's space.
        handles.lock().retain(|segment| segment.after != after);
        Ok(true)
    }

    /// The file, or the link to the archive, of the segment that holds `index`.
    pub fn segment_path(&self, index: u64) -> PathBuf {
        segment::path(&self.shared.dir, self.bounds(index).after)
    }

    fn bounds(&self, index: u64) -> Bounds {
        let catalog = self.shared.catalog.read();
        match catalog.sealed_span(|after| after.index < index.max(1)) {
            Some((after, end)) => Bounds { after, end, sealed: true },
            None => Bounds { after: catalog.open.after, end: catalog.open.end(), sealed: false },
        }
    }
}

//! Segments that a start could not read, and went on without. The fault may pass, and they may hold the
//! last copies. So they are remains like any other, in which a bad sector reads as zeros for as long as
//! it is bad.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use forewarn_consensus::Claim;
use forewarn_disk::{Priority, ReadFile};
use forewarn_types::LogId;

use super::{End, REMAINS_DIR, Remains};
use crate::segment::{self, Walk};
use crate::{Disk, Error, Log, Result, TERM_FILE, mark, read_number};

const SECTOR_BYTES: u64 = 4096;
/// In the name of such a segment's folder.
const TAG: &str = "-unread-";

/// The offsets of the sectors of one file that failed their reads.
#[derive(Clone, Default)]
pub struct BadSectors(BTreeSet<u64>);

impl BadSectors {
    /// Gives zeros for those. Nobody needs them, so their failure raises no alarm.
    pub fn read_around(
        &mut self,
        disk: &Disk,
        file: &ReadFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>> {
        let read = |start: u64, end: u64| {
            let bytes = (end - start) as usize;
            match disk.read_blocking(file, start, bytes, Priority::Background).map_err(Error::Io) {
                Err(error) if error.is_failed_read() => Ok(None),
                read => read.map(Some),
            }
        };
        let (first, end) = (offset - offset % SECTOR_BYTES, offset + length as u64);
        if self.0.range(first..end).next().is_none()
            && let Some(bytes) = read(offset, end)?
        {
            return Ok(bytes);
        }
        let mut bytes = Vec::with_capacity(length);
        for sector in (first..end).step_by(SECTOR_BYTES as usize) {
            let (start, end) = (sector.max(offset), end.min(sector + SECTOR_BYTES));
            match if self.0.contains(&sector) { None } else { read(start, end)? } {
                Some(read) => bytes.extend(read),
                None => {
                    self.0.insert(sector);
                    bytes.resize((end - offset) as usize, 0);
                }
            }
        }
        Ok(bytes)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tries only the `turn`th, since a device may take seconds over each.
    fn has_healed(&self, disk: &Disk, file: &ReadFile, turn: usize) -> Result<bool> {
        let Some(&sector) = self.0.iter().nth(turn % self.0.len().max(1)) else { return Ok(false) };
        let mut now = Self::default();
        let length = SECTOR_BYTES.min(file.size()?.saturating_sub(sector));
        now.read_around(disk, file, sector, length as usize)?;
        Ok(now.is_empty())
    }
}

impl Log {
    /// Durably makes `file` one of the remains of the log in `dir`, if it is a segment.
    pub fn keep_unread(dir: &Path, disk: &Disk, file: &Path) -> Result<()> {
        let name = file.file_name().and_then(|name| name.to_str());
        let Some(after) = name.and_then(segment::parse_name) else { return Ok(()) };
        if forewarn_types::planted("passing-fault-blanks-the-only-copies") {
            return Ok(());
        }
        // No log has term 0 past its first entry, so the name vouches for nothing before the file.
        let folder = format!("0-{}{TAG}{}", after.index, disk.open(file)?.stat()?.id.inode);
        let kept = dir.join(REMAINS_DIR).join(folder);
        disk.volume().create_dir_all(&kept)?;
        match disk.volume().hard_link(file, &segment::path(&kept, after)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            linked => linked?,
        }
        [&kept, &dir.join(REMAINS_DIR), dir].into_iter().try_for_each(|it| Ok(disk.sync_dir(it)?))
    }

    /// Whether [`Self::keep_unread`] gave a file this name.
    pub fn is_kept_unread(file: &Path) -> bool {
        let folder = file.parent().and_then(Path::file_name);
        folder.is_some_and(|name| name.to_string_lossy().contains(TAG))
    }

    /// What can be read of the term and the claim of a log that cannot be opened or repaired. Changes
    /// nothing. Fails if there is no sound commit mark to bound what bad sectors hide, and for a log that
    /// has yet to make its first start.
    pub fn claim_in_place(dir: &Path, disk: &Disk) -> Result<(u64, Claim)> {
        let ends = End::all_with(dir, disk, |_| true)?;
        let mut last = ends.iter().flat_map(End::ids).max().unwrap_or_default();
        let mut hides = ends.iter().any(|end| end.unread.is_some() && end.reach.is_none());
        let segments = match segment::list(disk, dir) {
            Err(Error::Missing(_)) => Vec::new(),
            segments => segments?,
        };
        // The last may be empty.
        for &after in segments.iter().rev().take(2) {
            if !disk.volume().is_link(&segment::path(dir, after)) {
                let mut walk = Walk::new(disk, dir, after, Priority::Needed)?;
                walk.bad_sectors = Some(BadSectors::default());
                let record = walk.sound_records()?.pop();
                last = record.map_or(last, |it| it.id.max(last));
                let end = record.map_or(0, |it| it.end());
                hides |= walk
                    .bad_sectors
                    .is_some_and(|bad| bad.0.range(end - end % SECTOR_BYTES..).next().is_some());
            }
        }
        let is_absent = mark::is_readable(disk, dir);
        let committed = match mark::read(disk, dir) {
            Some(mark) => mark,
            None if hides || is_absent && last.index > 0 => {
                return Err(io::Error::other("the log has no sound commit mark").into());
            }
            None => LogId::default(),
        };
        let claim = Claim { last, committed };
        Ok((read_number(disk, dir, TERM_FILE).unwrap_or(0).max(claim.best().term), claim))
    }
}

impl Remains {
    /// Whether some sectors could not be read. They may hold more than the claim shows.
    pub fn has_unread(&self) -> bool {
        self.ends.iter().any(|end| end.unread.is_some())
    }

    /// Takes up what has become readable, and returns whether there was any.
    pub fn read_again(&mut self) -> Result<bool> {
        let (dir, disk, mut has_read) = (&self.log.shared.dir, &self.log.shared.disk, false);
        self.turn += 1;
        for end in &mut self.ends {
            if let Some((file, bad_sectors)) = &end.unread
                && bad_sectors.has_healed(disk, file, self.turn)?
                && let Some(again) =
                    End::open(dir, disk, file.path().parent().unwrap_or(dir), |_| true)?
            {
                tracing::warn!("sectors of {} can be read again", file.path().display());
                (*end, has_read) = (again, true);
            }
        }
        Ok(has_read)
    }
}

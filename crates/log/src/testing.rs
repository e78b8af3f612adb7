//! For the simulation: looking into a stopped node's log, and changing it as no node would.

use std::path::{Path, PathBuf};

use forewarn_disk::{Disk, Priority};
use forewarn_types::{Entry, LogId};

use crate::segment::Walk;
pub use crate::segment::parse_name;
use crate::{BadSectors, Base, Result, TERM_FILE, mark, read_number};

/// A sound record.
pub struct Located {
    pub entry: Entry,
    pub file: PathBuf,
    pub bytes: std::ops::Range<u64>,
    /// The index of the first entry of the same write.
    pub write_start: u64,
}

/// Those of every segment in `dir`, by file and offset, whatever lies between them.
pub fn records(dir: &Path, disk: &Disk) -> Result<Vec<Located>> {
    let (names, mut all) = (disk.volume().list(dir)?, Vec::new());
    for after in names.iter().filter_map(|name| parse_name(name.to_str()?)) {
        let mut walk = Walk::new(disk, dir, after, Priority::Background)?;
        walk.bad_sectors = Some(BadSectors::default());
        for record in walk.sound_records()? {
            let (entry, header) = walk.record(record.offset)?.expect("it is sound");
            let write_start = entry.id.index - u64::from(header.link.place);
            let (file, bytes) = (walk.segment.file.path().into(), record.offset..record.end());
            all.push(Located { entry, file, bytes, write_start });
        }
    }
    Ok(all)
}

/// The default unless the file is sound.
pub fn base(dir: &Path, disk: &Disk) -> Base {
    Base::read(disk, dir).unwrap_or_default()
}

/// 0 unless the file is sound.
pub fn term(dir: &Path, disk: &Disk) -> u64 {
    read_number(disk, dir, TERM_FILE).unwrap_or(0)
}

/// Durably, whether or not the log has that entry.
pub fn set_commit_mark(dir: &Path, disk: &Disk, mark: Option<LogId>) -> Result<()> {
    Ok(disk.replace(dir.join(mark::MARK_FILE), &mark.map(mark::encode).unwrap_or_default())?)
}

//! A cache's file, which has no name and so is gone with the process.

use std::io;
use std::path::Path;

use forewarn_disk::Priority::Query;
use forewarn_disk::{Disk, ReadFile, WriteFile};

/// What is written together begins at a page, since a direct read waits for any write that shares one with it.
pub(crate) const PAGE_BYTES: u64 = 4096;
/// It takes at most one part in so many of its volume's free space.
const FREE_SHARE: u64 = 16;

pub(crate) struct File {
    pub reader: ReadFile,
    pub writer: WriteFile,
    /// The most that it may take: whole pages.
    pub bytes: u64,
}

impl File {
    pub fn create(disk: &Disk, path: &Path, bytes_max: u64) -> io::Result<Self> {
        let writer = disk.create(path, Query)?;
        let (reader, volume) = (disk.open(path), rustix::fs::statvfs(path));
        disk.volume().remove_file(path)?;
        let free = volume.map(|it| it.f_bavail * it.f_frsize)?;
        let bytes = bytes_max.min(free / FREE_SHARE) / PAGE_BYTES * PAGE_BYTES;
        Ok(Self { reader: reader?, writer, bytes })
    }
}

//! The commit mark: a recent entry that this node saw committed.
//!
//! ```text
//! magic "FWCOMMT", version 1;  u64 term, u64 index, u32 CRC of all before it (little-endian)
//! ```
//!
//! The store says what is committed only as far as its last flush, which may be hours back. With
//! the mark, a node knows when its log has lost its end, and one that returns to a cluster which
//! lost its later blocks raises the alarm instead of overwriting them. A stale, torn or missing
//! mark only claims less.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_disk::{Access, Disk, Handle};
use forewarn_types::LogId;

use crate::{Log, LogReader, Result};

pub const MARK_FILE: &str = "committed";
const MAGIC: [u8; 8] = *b"FWCOMMT\x01";

impl Log {
    /// Whether the log in `dir` has ever seen an entry commit, as far as its mark shows.
    pub fn has_commit_mark(dir: &Path) -> bool {
        read(&Disk::plain(), dir).is_some()
    }

    pub fn has_damaged_mark(dir: &Path) -> bool {
        !is_readable(&Disk::plain(), dir)
    }

    /// The mark of a log that is not open.
    pub fn commit_mark(dir: &Path, disk: &Disk) -> Option<LogId> {
        read(disk, dir)
    }
}

impl LogReader {
    pub fn commit_mark(&self) -> Option<LogId> {
        read(&self.shared.disk, &self.shared.dir)
    }

    /// `index` must be committed, and durable here. The mark never moves back.
    pub fn set_commit_mark(&self, index: u64) -> Result<()> {
        let id = self.shared.catalog.read().shape.id_at(index);
        if self.commit_mark() < Some(id) {
            self.write_commit_mark(id)?;
        }
        Ok(())
    }

    fn write_commit_mark(&self, id: LogId) -> Result<Box<dyn Handle>> {
        let path = self.shared.dir.join(MARK_FILE);
        let file = self.shared.disk.volume().open(&path, Access::Overwrite)?;
        file.write_all_at(&encode(id), 0)?;
        Ok(file)
    }

    /// Makes the mark survive a power cut. It is written again first, since a sync that failed has left its
    /// page clean, and another would pass without storing it.
    pub fn sync_commit_mark(&self) -> Result<()> {
        if forewarn_types::planted("failed-sync-is-believed") {
            let path = self.shared.dir.join(MARK_FILE);
            self.shared.disk.volume().open(&path, Access::Write)?.sync()?;
            return Ok(self.shared.disk.sync_dir(&self.shared.dir)?);
        }
        let unread = || std::io::Error::other("the commit mark cannot be read");
        self.write_commit_mark(self.commit_mark().ok_or_else(unread)?)?.sync()?;
        if !self.shared.has_named_mark.load(Relaxed) {
            self.shared.disk.sync_dir(&self.shared.dir)?;
            self.shared.has_named_mark.store(true, Relaxed);
        }
        Ok(())
    }
}

pub fn read(disk: &Disk, dir: &Path) -> Option<LogId> {
    decode(&disk.volume().read(&dir.join(MARK_FILE)).ok()?)
}

/// False if there is a mark, and it is damaged or the device fails its read.
pub fn is_readable(disk: &Disk, dir: &Path) -> bool {
    match disk.volume().read(&dir.join(MARK_FILE)) {
        Ok(bytes) => bytes.is_empty() || decode(&bytes).is_some(),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    }
}

pub fn encode(id: LogId) -> Vec<u8> {
    let mut out = [MAGIC, id.term.to_le_bytes(), id.index.to_le_bytes()].concat();
    out.extend(crc32fast::hash(&out).to_le_bytes());
    out
}

fn decode(bytes: &[u8]) -> Option<LogId> {
    let number = |at: usize| Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let id = LogId { term: number(8)?, index: number(16)? };
    bytes.starts_with(&encode(id)).then_some(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_or_torn_mark_claims_nothing() {
        let id = LogId { term: 3, index: 77 };
        assert_eq!(decode(&encode(id)), Some(id));
        for at in 0..encode(id).len() {
            let mut bytes = encode(id);
            assert_eq!(decode(&bytes[..at]), None);
            bytes[at] ^= 1;
            assert_eq!(decode(&bytes), None);
        }
    }
}

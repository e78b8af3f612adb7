//! The block log: a node's only write-ahead log, kept for ever.
//!
//! ```text
//! log/0000000000000001-0000000000000001.log   a segment, named for its first entry and block
//! log/term                                    the highest term seen; absent until there is one
//! log/committed                               a recent committed entry; see `mark.rs`
//! ```
//!
//! Entries are appended to the last segment. A full one is *sealed* with a footer that locates its
//! records and sums up the log so far, so opening reads one footer and one segment, and memory
//! holds 16 bytes a segment. The bytes are drawn in `format.rs`.
//!
//! An entry survives a crash once [`LogWriter::append`] has returned. A torn last write is cut on
//! opening. Any other fault is [`Error::Damaged`], and is never served.

mod catalog;
mod format;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod mark;
mod reader;
mod segment;
mod upkeep;
mod writer;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use catalog::{Catalog, Found, Shared};
use forewarn_disk::Disk;
use forewarn_types::{Entry, LogId, Members, Payload, Position};
pub use reader::LogReader;
pub use writer::LogWriter;

const TERM_FILE: &str = "term";

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no log in {}", .0.display())]
    Missing(PathBuf),
    #[error("the log is damaged at entry {index}, in {}: {cause}", path.display())]
    Damaged { path: PathBuf, index: u64, cause: &'static str },
    #[error("{} is a log of version {version}, which this build cannot read", path.display())]
    Version { path: PathBuf, version: u8 },
    #[error("the log has no block {0}")]
    NoBlock(u64),
    #[error("{entry:?}, or its block's number, does not continue a log that ends at {end:?}")]
    OutOfOrder { entry: LogId, end: Position },
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Log;

impl Log {
    /// Starts a new cluster's log. Its one entry, in term 0, names the first members.
    pub fn create(dir: &Path, members: &Members) -> Result<()> {
        let id = LogId { term: 0, index: 1 };
        let entry = Entry { id, payload: Payload::Members(members.clone()) };
        Self::create_with(dir, Some(&entry))
    }

    /// Starts a log with no entries, to be filled from a peer's.
    pub fn create_empty(dir: &Path) -> Result<()> {
        Self::create_with(dir, None)
    }

    pub fn open(dir: &Path, disk: Disk) -> Result<(LogWriter, LogReader)> {
        let found = Catalog::find(dir, &disk)?;
        match found.damage {
            Some(damage) => Err(damage),
            None => Self::start(dir, disk, found, read_term(dir)?),
        }
    }

    /// Like [`Self::open`], but damage near the end is cut off, with all that follows it, and a
    /// damaged term is forgotten. That leaves an old disk, which consensus must then distrust.
    pub fn salvage(dir: &Path, disk: Disk) -> Result<(LogWriter, LogReader)> {
        let found = loop {
            match Catalog::find(dir, &disk) {
                // Only a file that is missing stops the search. As an empty one it can be cut.
                Err(Error::Damaged { path, .. }) => drop(File::create_new(path)?),
                found => break found?,
            }
        };
        if let Some(damage) = &found.damage {
            tracing::error!("{damage}; the log is cut there, and the rest will come from peers");
        }
        let term = match read_term(dir) {
            Err(damage @ Error::Damaged { .. }) => {
                tracing::error!("{damage}; it will come from peers");
                fs::remove_file(dir.join(TERM_FILE))?;
                0
            }
            term => term?,
        };
        Self::start(dir, disk, found, term)
    }

    /// Opens a stopped node's log, and changes nothing: a torn last write is left out, not cut.
    pub fn read_only(dir: &Path, disk: Disk) -> Result<LogReader> {
        let Found { catalog, damage, .. } = Catalog::find(dir, &disk)?;
        read_term(dir)?;
        damage.map_or_else(|| Ok(LogReader::new(Shared::new(dir, disk, catalog))), Err)
    }

    fn create_with(dir: &Path, entry: Option<&Entry>) -> Result<()> {
        let mut bytes = format::SEGMENT_MAGIC.to_vec();
        if let Some(entry) = entry {
            format::put_record(&mut bytes, entry, 0, format::SEGMENT_MAGIC.len() as u64);
        }
        fs::create_dir_all(dir)?;
        let mut file = File::create_new(segment::path(dir, Position::default()))?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        for folder in [dir, &dir.join("..")] {
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    fn start(dir: &Path, disk: Disk, found: Found, term: u64) -> Result<(LogWriter, LogReader)> {
        let term = term.max(found.catalog.shape.last().term);
        let shared = Shared::new(dir, disk, found.catalog);
        Ok((LogWriter::new(shared.clone(), term, found.beyond)?, LogReader::new(shared)))
    }
}

fn read_term(dir: &Path) -> Result<u64> {
    let path = dir.join(TERM_FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        bytes => format::decode_term(&bytes?)
            .ok_or_else(|| segment::damaged(&path, 0, "the term is unsound")),
    }
}

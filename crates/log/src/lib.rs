//! The block log: a node's only write-ahead log.
//!
//! ```text
//! log/0000000000000001-0000000000000001.log   a segment, named for its first entry and block
//! log/base                                    where the log begins, if not at entry 1; see `base.rs`
//! log/term                                    the highest term seen; absent until there is one
//! log/committed                               a recent committed entry; see `mark.rs`
//! log/hole                                    an entry from whose segment on the next start checks the log
//! log/record                                  that entries may have been lost; see `record.rs`
//! log/remains/                                damaged segments, until they are rebuilt; see `remains.rs`
//! ```
//!
//! Entries are appended to the last segment. A full one is *sealed* with a footer that locates its
//! records and sums up the log so far, so opening reads one footer and one segment, and memory
//! holds 16 bytes a segment. The bytes are drawn in `format.rs`.
//!
//! An entry survives a crash once [`LogWriter::append`] has returned. A torn last write is cut on
//! opening. Any other fault is [`Error::Damaged`], and is never served.

#![forbid(unsafe_code)]

mod base;
mod catalog;
mod cut;
mod format;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod mark;
mod reader;
mod record;
mod remains;
mod segment;
#[cfg(feature = "testing")]
pub mod testing;
mod upkeep;
mod writer;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub use base::{Base, Disowned, Earlier};
pub use catalog::Far;
use catalog::{Catalog, Found, Shared};
use forewarn_disk::{Disk, Fault};
use forewarn_types::{Entry, LogId, Members, Payload, Position};
pub use reader::LogReader;
pub use record::Loss;
pub use remains::{BadSectors, Remains};
pub use writer::LogWriter;

const TERM_FILE: (&str, &[u8; 8]) = ("term", format::TERM_MAGIC);
const HOLE_FILE: (&str, &[u8; 8]) = ("hole", b"FWHOLE\0\x01");

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no log in {}", .0.display())]
    Missing(PathBuf),
    #[error("the log is damaged at entry {index}, in {}: {cause}", path.display())]
    Damaged { path: PathBuf, index: u64, cause: &'static str },
    #[error("{} is a log of version {version}, which this build cannot read", path.display())]
    Version { path: PathBuf, version: u8 },
    #[error("{} was written by a later version of Forewarn, and this one cannot read it", .0.display())]
    TooNew(PathBuf),
    #[error("this log holds only what follows entry {} and block {}", .0.index, .0.block)]
    BeforeBase(Position),
    #[error("the log has no block {0}")]
    NoBlock(u64),
    #[error("{entry:?}, or its block's number, does not continue a log that ends at {end:?}")]
    OutOfOrder { entry: LogId, end: Position },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// `None` if nothing is wrong with the stored data, but with the request or the set-up.
    pub fn fault(&self) -> Option<Fault> {
        match self {
            Self::Missing(_) => Some(Fault::Missing),
            Self::Damaged { .. } => Some(Fault::Corrupt),
            Self::Version { .. } | Self::TooNew(_) => Some(Fault::TooNew),
            Self::Io(error) => Fault::of(error),
            Self::BeforeBase(_) | Self::NoBlock(_) | Self::OutOfOrder { .. } => None,
        }
    }
}

pub struct Log;

impl Log {
    /// Starts a new cluster's log. Its one entry, in term 0, names the first members.
    pub fn create(dir: &Path, members: &Members) -> Result<()> {
        Self::create_on(dir, &Disk::plain(), Some(members))
    }

    /// Starts a log with no entries, to be filled from a peer's.
    pub fn create_empty(dir: &Path) -> Result<()> {
        Self::create_on(dir, &Disk::plain(), None)
    }

    pub fn open(dir: &Path, disk: Disk) -> Result<(LogWriter, LogReader)> {
        let (found, term) = Self::find_whole(dir, &disk)?;
        Self::start(dir, disk, found, term)
    }

    /// Like [`Self::open`], but a segment near the end that is damaged becomes [`Remains`], with all
    /// that follow it, and a damaged term is forgotten. The log must meet their claim before it is
    /// used for anything else. If it may have held entries that nothing names any more, that [`Loss`] is
    /// recorded before anything is cut.
    pub fn salvage(dir: &Path, disk: Disk) -> Result<(LogWriter, LogReader)> {
        Base::name_draft(&disk, dir)?;
        // One that cannot be read is written again, by whoever meets the hole.
        let hole = read_number(&disk, dir, HOLE_FILE).ok().filter(|it| *it > 0);
        let found = loop {
            match Catalog::find_from(dir, &disk, hole.unwrap_or(u64::MAX)) {
                // Only a file that is missing, or a link that leads nowhere, stops the search. As an
                // empty file it can be set aside.
                Err(Error::Damaged { path, .. }) => disk.replace(path, b"")?,
                Ok(Found { damage: Some(damage), catalog, beyond, .. }) => {
                    tracing::error!("{damage}; it will be rebuilt from the sound copies");
                    remains::set_aside(dir, &disk, &catalog.shape, catalog.open.after, &beyond)?;
                }
                found => break found?,
            }
        };
        if found.is_garbled || remains::may_hide_entries(dir, &disk, found.catalog.shape.last())? {
            tracing::warn!("the log's end is unreadable, and may have held entries that committed");
            Self::mark_loss(dir, &disk, Loss::DamagedEnd)?;
        }
        if let Err(damage @ Error::Damaged { .. }) = read_number(&disk, dir, TERM_FILE) {
            tracing::error!("{damage}; the node does without it");
            disk.volume().remove_file(&dir.join(TERM_FILE.0))?;
        }
        let term = read_number(&disk, dir, TERM_FILE)?;
        // One that stays costs only that check.
        hole.inspect(|_| drop(disk.volume().remove_file(&dir.join(HOLE_FILE.0))));
        Self::start(dir, disk, found, term)
    }

    /// Opens a stopped node's log, and changes nothing: a torn last write is left out, not cut.
    pub fn read_only(dir: &Path, disk: Disk) -> Result<LogReader> {
        let (found, _) = Self::find_whole(dir, &disk)?;
        Ok(LogReader::new(Shared::new(dir, disk, found.catalog)))
    }

    /// The same, but the log ends where any damage near its end begins, which is also returned.
    /// A last write that is unreadable, and not merely short, counts as damage, and so does a bad sector.
    pub fn read_sound(dir: &Path, disk: Disk) -> Result<(LogReader, Option<Error>)> {
        let Found { catalog, damage, is_garbled, .. } =
            Self::find_sound(dir, &disk, Catalog::find_readable)?;
        let next = catalog.shape.last().index + 1;
        let garbled = is_garbled.then(|| segment::damaged(dir, next, "its end is unreadable"));
        Ok((LogReader::new(Shared::new(dir, disk, catalog)), damage.or(garbled)))
    }

    fn find_sound(
        dir: &Path,
        disk: &Disk,
        find: fn(&Path, &Disk) -> Result<Found>,
    ) -> Result<Found> {
        let mark = mark::read(disk, dir);
        let mut found = find(dir, disk)?;
        let last = found.catalog.shape.last();
        if disk.volume().exists(&dir.join(remains::REMAINS_DIR))? || mark > Some(last) {
            let cause = "entries are missing, which the node fetches when it runs";
            found.damage.get_or_insert(segment::damaged(dir, last.index + 1, cause));
        }
        Ok(found)
    }

    fn find_whole(dir: &Path, disk: &Disk) -> Result<(Found, u64)> {
        let mut found = Self::find_sound(dir, disk, Catalog::find)?;
        match found.damage.take() {
            Some(damage) => Err(damage),
            None => read_number(disk, dir, TERM_FILE).map(|term| (found, term)),
        }
    }

    /// [`Self::create`] or [`Self::create_empty`], on the volume of `disk`.
    pub fn create_on(dir: &Path, disk: &Disk, members: Option<&Members>) -> Result<()> {
        let mut bytes = format::SEGMENT_MAGIC.to_vec();
        if let Some(members) = members {
            let (id, offset) = (LogId { term: 0, index: 1 }, bytes.len() as u64);
            let entry = Entry { id, payload: Payload::Members(members.clone()) };
            format::put_record(&mut bytes, &entry, format::Link::new(0, 0, id), offset);
        }
        let path = segment::path(dir, Position::default());
        disk.volume().create_dir_all(dir)?;
        let disk = disk.pinned(dir)?;
        if disk.volume().stat_link(&path)?.is_some() {
            let cause = format!("{} exists", path.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, cause).into());
        }
        // First, since whoever finds the file will not sync this.
        disk.sync_dir(dir.join(".."))?;
        Ok(disk.replace(path, &bytes)?)
    }

    fn start(dir: &Path, disk: Disk, found: Found, term: u64) -> Result<(LogWriter, LogReader)> {
        let term = term.max(found.catalog.shape.last().term);
        let shared = Shared::new(dir, disk, found.catalog);
        Ok((LogWriter::new(shared.clone(), term)?, LogReader::new(shared)))
    }
}

impl LogReader {
    /// Has the next [`Log::salvage`] take damage in the segment that holds `index` for damage to the log's end.
    pub fn note_hole(&self, index: u64) -> Result<()> {
        let (Shared { dir, disk, .. }, (name, magic)) = (&*self.shared, HOLE_FILE);
        Ok(disk.replace(dir.join(name), &format::encode_number(magic, index))?)
    }
}

/// 0 if the file is absent.
fn read_number(disk: &Disk, dir: &Path, (name, magic): (&str, &[u8; 8])) -> Result<u64> {
    let path = dir.join(name);
    match disk.volume().read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        bytes => format::decode_number(magic, &bytes?)
            .ok_or_else(|| segment::damaged(&path, 0, "the file is unsound")),
    }
}

//! A log that begins after entry 1. All before its *base* is committed, and is kept elsewhere.
//!
//! ```text
//! log/base   two equal halves of whole 4096-byte sectors, each: u32 length (little-endian), then that many
//!            bytes of "FWBASE\0" and the version (1), `Base` with tagged fields, CRC-32 of both; then zeros
//! ```
//!
//! Only this file says that entries are absent on purpose. Without a sound one they count as lost, and
//! with one, any segment before it is ignored. So replacing it is the one step of each move that counts:
//!
//! | Move | Before that step | After it |
//! |---|---|---|
//! | Up: [`LogReader::trim`] | | The segments before it are removed |
//! | Up, into a segment: [`LogReader::raise_base_into`] | Its rest is copied to a draft | It is renamed, if need be by the next start |
//! | Down: [`Earlier`] | A segment before it is written | |
//! | Down: [`Disowned`] | An ignored segment is checked | |
//! | Past the log's end: [`crate::LogWriter::rebase`] | An empty segment's draft is written | It is renamed, if need be by the next start |

mod disowned;
mod earlier;

use std::ops::Range;
use std::path::{Path, PathBuf};

use forewarn_consensus::LogShape;
use forewarn_disk::{Access, Disk};
use forewarn_types::wire::DecodeError;
use forewarn_types::{Position, planted, tagged};

pub use self::disowned::Disowned;
pub use self::earlier::Earlier;
use crate::catalog::Shared;
use crate::format::SEGMENT_MAGIC;
use crate::upkeep::links::HELD_DIR;
use crate::{Error, Log, LogReader, Result, segment};

const MAGIC: &[u8; 8] = b"FWBASE\0\x01";
const SECTOR_BYTES: usize = 4096;

/// The default is that of a log which has every entry.
#[derive(Clone, Debug, Default, PartialEq, minicbor::Encode, minicbor::Decode)]
pub struct Base {
    #[n(0)]
    pub after: Position,
    /// The log's, up to `after`.
    #[n(1)]
    pub shape: LogShape,
}

impl Base {
    pub fn encode(&self) -> Vec<u8> {
        let sealed = tagged::seal(MAGIC, self);
        [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat()
    }

    /// Any bytes may follow.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let sealed = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
        let base: Self = tagged::unseal(MAGIC, sealed.ok_or(DecodeError("cut short"))?)?;
        let fits = base.shape.last_index == base.after.index;
        fits.then_some(base).ok_or(DecodeError("the shape ends elsewhere"))
    }

    /// Fails if the device does, unless a half is sound.
    pub(crate) fn read(disk: &Disk, dir: &Path) -> Result<Self> {
        let (path, mut outcome) = (Log::base_file(dir), Ok(Self::default()));
        let Some(stat) = disk.volume().stat(&path)? else { return outcome };
        let (file, mut offset) = (disk.volume().open(&path, Access::Read)?, 0);
        while offset < stat.bytes {
            let mut half = vec![0; stat.bytes.div_ceil(2) as usize];
            match file.read_at(&mut half, offset).map(|_| Self::decode(&half)) {
                Ok(Ok(base)) => return Ok(base),
                Ok(Err(DecodeError::TOO_NEW)) => return Err(Error::TooNew(path)),
                Ok(Err(_)) => {}
                Err(error) => outcome = Err(error.into()),
            }
            offset += half.len() as u64;
        }
        outcome
    }

    pub(crate) fn write(&self, disk: &Disk, dir: &Path) -> Result<()> {
        let path = Log::base_file(dir);
        if self.after.index == 0 {
            disk.volume().remove_file(&path)?;
            return Ok(disk.sync_dir(dir)?);
        }
        let mut half = self.encode();
        half.resize(half.len().next_multiple_of(SECTOR_BYTES), 0);
        Ok(disk.replace(path, &half.repeat(2))?)
    }

    /// Completes a [`crate::LogWriter::rebase`] that has written the base.
    pub(crate) fn name_draft(disk: &Disk, dir: &Path) -> Result<()> {
        let (after, volume) = (Self::read(disk, dir)?.after, disk.volume());
        let (draft, path) = (segment::draft_path(dir, after), segment::path(dir, after));
        if after.index > 0 && volume.stat_link(&path)?.is_none() && volume.exists(&draft)? {
            // The run that wrote the base may have been killed before that was durable.
            disk.sync_dir(dir)?;
            volume.rename(&draft, &path)?;
        }
        Ok(())
    }
}

impl Log {
    pub fn base_file(dir: &Path) -> PathBuf {
        dir.join("base")
    }

    /// Starts a log that goes on from committed entries of that `shape`, whose last block is `block`.
    /// `dir` must hold no log.
    pub fn create_after(dir: &Path, disk: &Disk, shape: LogShape, block: u64) -> Result<()> {
        let after = Position { index: shape.last_index, block };
        disk.volume().create_dir_all(dir)?;
        Base { after, shape }.write(disk, dir)?;
        disk.replace(segment::path(dir, after), SEGMENT_MAGIC)?;
        Ok(disk.sync_dir(dir.join(".."))?)
    }
}

impl LogReader {
    /// Where the log stood before each segment. The base can move up to any of these.
    pub fn starts(&self) -> Vec<Position> {
        let catalog = self.shared.catalog.read();
        catalog.sealed.iter().copied().chain([catalog.open.after]).collect()
    }

    /// The base of a log that would begin where this one stood at `after`.
    pub fn base_at(&self, after: Position) -> Base {
        let mut shape = self.shape();
        shape.truncate_after(after.index);
        Base { after, shape }
    }

    /// Durably makes the log begin at `after`, one of its [`Self::starts`], which must be committed. The
    /// files before it stay, and are ignored.
    pub fn raise_base(&self, after: Position) -> Result<()> {
        let _moving = self.shared.moving_base.lock();
        self.raise(after)
    }

    /// The same, and then removes those files.
    pub fn trim(&self, after: Position) -> Result<()> {
        let _moving = self.shared.moving_base.lock();
        if planted("segments-go-before-the-base-moves") {
            self.shared.remove_segments(0..after.index)?;
        }
        self.raise(after)?;
        self.shared.remove_segments(0..after.index)
    }

    /// The sealed segment that begins at `after` must end at the base.
    fn lower(&self, after: Position) -> Result<()> {
        let shared @ Shared { dir, disk, .. } = &*self.shared;
        // They were ignored, and would be no more. That segment has all of them that committed.
        shared.remove_segments(after.index + 1..self.base().index)?;
        self.base_at(after).write(disk, dir)?;
        shared.catalog.write().sealed.insert(0, after);
        shared.forget(after);
        Ok(())
    }

    fn raise(&self, after: Position) -> Result<()> {
        let Shared { dir, disk, .. } = &*self.shared;
        if !self.starts().contains(&after) {
            return Err(Error::BeforeBase(self.base()));
        }
        // Even if it is the base already: a write that failed may have left a lower one.
        self.base_at(after).write(disk, dir)?;
        self.forget_before(after);
        Ok(())
    }

    /// A segment's file must begin at `after`.
    fn forget_before(&self, after: Position) {
        let Shared { catalog, handles, damage, .. } = &*self.shared;
        let mut catalog = catalog.write();
        catalog.sealed.retain(|it| it.index >= after.index);
        if catalog.base() != after {
            catalog.sealed.insert(0, after);
        }
        drop(catalog);
        damage.lock().retain(|first| *first > after.index);
        // Closing a file may wait, and the writer needs this lock.
        let open = handles.lock().clone();
        handles.lock().retain(|it| it.span.0.index >= after.index);
        drop(open);
    }
}

impl Shared {
    /// Durably removes the files that follow any of these entries, none of which is part of the log.
    fn remove_segments(&self, after: Range<u64>) -> Result<()> {
        let Self { dir, disk, .. } = self;
        for start in segment::list(disk, dir)?.into_iter().filter(|it| after.contains(&it.index)) {
            if self.is_archived(start) {
                disk.volume().remove_file(&segment::path(&dir.join(HELD_DIR), start))?;
            }
            let path = segment::path(dir, start);
            disk.discard(&path, || disk.volume().remove_file(&path))?;
        }
        Ok(disk.sync_dir(dir)?)
    }
}

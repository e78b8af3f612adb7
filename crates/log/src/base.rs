//! A log that begins after entry 1. All before its *base* is committed, and is kept elsewhere.
//!
//! ```text
//! log/base   "FWBASE\0" and the version (1), `Base` with tagged fields, CRC-32 of both
//! ```
//!
//! Only this file says that entries are absent on purpose. Without a sound one they count as lost, and
//! with one, any segment before it is ignored. So it is written before anything is left out.

use std::io::ErrorKind;
use std::path::Path;

use forewarn_consensus::LogShape;
use forewarn_disk::Disk;
use forewarn_types::wire::DecodeError;
use forewarn_types::{Position, tagged};

use crate::format::SEGMENT_MAGIC;
use crate::{Error, Log, Result, segment};

const FILE: &str = "base";
const MAGIC: &[u8; 8] = b"FWBASE\0\x01";

#[derive(Default, minicbor::Encode, minicbor::Decode)]
pub struct Base {
    #[n(0)]
    pub after: Position,
    /// The log's, up to `after`.
    #[n(1)]
    pub shape: LogShape,
}

impl Base {
    pub fn read(disk: &Disk, dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        match disk.volume().read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            bytes => match tagged::unseal::<Self>(MAGIC, &bytes?) {
                Ok(base) if base.shape.last_index == base.after.index => Ok(base),
                Err(DecodeError::TOO_NEW) => Err(Error::TooNew(path)),
                _ => Ok(Self::default()),
            },
        }
    }
}

impl Log {
    /// Starts a log that goes on from committed entries of that `shape`, whose last block is `block`.
    /// `dir` must hold no log.
    pub fn create_after(dir: &Path, disk: &Disk, shape: LogShape, block: u64) -> Result<()> {
        let after = Position { index: shape.last_index, block };
        disk.volume().create_dir_all(dir)?;
        disk.replace(dir.join(FILE), &tagged::seal(MAGIC, &Base { after, shape }))?;
        disk.replace(segment::path(dir, after), SEGMENT_MAGIC)?;
        Ok(disk.sync_dir(dir.join(".."))?)
    }
}

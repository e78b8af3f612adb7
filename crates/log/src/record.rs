//! The log's record: that it may lack what its node once acknowledged. It is in the log's own folder, so it
//! comes and goes with that log. The file is absent while there is nothing to record.
//!
//! ```text
//! log/record   two equal halves of 4096 bytes, each: u16 length (little-endian), then that many bytes of
//!              "FWLOGRC" and the version (1), `Record` with tagged fields, CRC-32 of both; then zeros
//! ```
//!
//! A record of which neither half can be read counts as a loss.

use std::path::{Path, PathBuf};

use forewarn_disk::{Access, Disk};
use forewarn_types::tagged;
use forewarn_types::wire::DecodeError;

use crate::{Error, Log, Result};

const MAGIC: &[u8; 8] = b"FWLOGRC\x01";
const HALF_BYTES: usize = 4096;

/// Why a log may lack what its node once acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(index_only)]
pub enum Loss {
    /// A release up to 0.4.0 marked it, or the record is damaged.
    #[n(0)]
    Unknown,
    #[n(1)]
    NoLog,
    /// The log ends before what the node once applied.
    #[n(2)]
    OldLog,
    /// It was as `init` made it, and the cluster had run.
    #[n(3)]
    Unused,
    /// It does not hold what the store has applied.
    #[n(4)]
    OtherHistory,
    /// Its last write is damaged and not merely short, or it has lost its end.
    #[n(5)]
    DamagedEnd,
    #[n(6)]
    BadSectors,
    /// Bytes inside a block passed for records, and may have hidden a damaged end.
    #[n(7)]
    FalseRecords,
    #[n(8)]
    GivenUp,
}

#[derive(minicbor::Encode, minicbor::Decode)]
pub(crate) struct Record {
    /// The first since the node last caught up.
    #[n(0)]
    loss: Loss,
}

impl Log {
    pub fn record_file(dir: &Path) -> PathBuf {
        dir.join("record")
    }

    /// What has been recorded of the log in `dir`. An error must not be taken for `None`.
    pub fn loss(dir: &Path, disk: &Disk) -> Result<Option<Loss>> {
        let (path, volume) = (Self::record_file(dir), disk.volume());
        if !volume.exists(&path)? {
            return Ok(has_old_mark(dir, disk)?.then_some(Loss::Unknown));
        }
        for offset in [0, HALF_BYTES as u64] {
            let mut half = [0; HALF_BYTES];
            let read =
                volume.open(&path, Access::Read).and_then(|it| it.read_at(&mut half, offset));
            match read.map(|_| decode(&half)) {
                Ok(Ok(record)) => return Ok(Some(record.loss)),
                Ok(Err(DecodeError::TOO_NEW)) => return Err(Error::TooNew(path)),
                _ => {}
            }
        }
        Ok(Some(Loss::Unknown))
    }

    /// Durably. It must come before anything that would hide the loss.
    pub fn mark_loss(dir: &Path, disk: &Disk, loss: Loss) -> Result<()> {
        let sealed = tagged::seal(MAGIC, &Record { loss: Self::loss(dir, disk)?.unwrap_or(loss) });
        let mut half = [&(sealed.len() as u16).to_le_bytes()[..], &sealed].concat();
        half.resize(HALF_BYTES, 0);
        Ok(disk.replace(Self::record_file(dir), &half.repeat(2))?)
    }

    /// For a node that has caught up.
    pub fn clear_loss(dir: &Path, disk: &Disk) -> Result<()> {
        if Self::loss(dir, disk)?.is_some() {
            remove_old_marks(dir, disk)?;
            disk.volume().remove_file(&Self::record_file(dir))?;
            disk.sync_dir(dir)?;
        }
        Ok(())
    }

    /// Replaces the marks of releases up to 0.4.0 by a record. They count until that is durable.
    pub fn migrate_marks(dir: &Path, disk: &Disk) -> Result<()> {
        if has_old_mark(dir, disk)? {
            Self::mark_loss(dir, disk, Loss::Unknown)?;
            remove_old_marks(dir, disk)?;
        }
        Ok(())
    }
}

pub(crate) fn decode(half: &[u8]) -> Result<Record, DecodeError> {
    let sealed = half
        .split_first_chunk()
        .and_then(|(length, rest)| rest.get(..usize::from(u16::from_le_bytes(*length))));
    tagged::unseal(MAGIC, sealed.ok_or(DecodeError("cut short"))?)
}

fn old_marks(dir: &Path) -> [PathBuf; 2] {
    [dir.join("garbled"), dir.with_file_name("copied")]
}

fn has_old_mark(dir: &Path, disk: &Disk) -> Result<bool> {
    let [garbled, copied] = old_marks(dir);
    Ok(disk.volume().exists(&garbled)? || disk.volume().exists(&copied)?)
}

fn remove_old_marks(dir: &Path, disk: &Disk) -> Result<()> {
    disk.volume().check_in_place()?;
    for mark in old_marks(dir) {
        disk.volume().remove_file(&mark)?;
        // Or a power cut would bring it back, and count against a disk that is sound.
        disk.sync_dir(mark.with_file_name("."))?;
    }
    Ok(())
}

//! Disabled paths outside the log: in a backup's notes, and in `data/retired` until the log has them.
//!
//! The notes have a copy, so that a restore from before damage in the log, or from a backup that was
//! made just as a path was found wrong, does not bring that path back.
//!
//! Both have tagged fields. Up to 0.4.0 they held this between a magic and a BLAKE3 digest:
//!
//! ```text
//! list     path: 4 selector, 4 length of data, 32 code hash; text; flag acknowledged
//! varint   the last block that they may have served
//! 16 x     varint start, varint end: the checked part of each stripe
//! varint   the first block found wrong, or 0
//! varint   the last block that could not be checked, or 0
//! ```

use std::io;
use std::path::Path;

use forewarn_cluster::{Command, DisabledPaths, PathId, Reason, Sweep};
use forewarn_types::tagged;
use forewarn_types::wire::{DecodeError, Reader};

pub const FILE_NAME: &str = "retired";
const OLD_MAGIC: &[u8] = b"FWRETIRE\x01";
const MAGIC: &[u8; 8] = b"FWPATHS\x01";

pub fn export(paths: &DisabledPaths) -> Vec<u8> {
    tagged::seal(MAGIC, paths)
}

/// What a restored cluster needs, if anything, to disable the paths in a backup's notes.
pub fn inherit_retirements(noted: &[u8]) -> Result<Option<Command>, DecodeError> {
    let paths = decode(noted, 0)?;
    Ok((paths.iter().count() > 0).then(|| Command::DisablePaths(paths.into())))
}

/// `None` if there is no file.
pub fn read(path: &Path, founded_at: u64) -> io::Result<Option<DisabledPaths>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => decode(&bytes?, founded_at).map(Some).map_err(io::Error::other),
    }
}

/// `founded_at` is for the old format, which does not name its chain.
fn decode(file: &[u8], founded_at: u64) -> Result<DisabledPaths, DecodeError> {
    if !file.starts_with(OLD_MAGIC) {
        return tagged::unseal(MAGIC, file);
    }
    let (body, digest) = file.split_last_chunk::<32>().ok_or(DecodeError("cut short"))?;
    let body = body.strip_prefix(OLD_MAGIC).filter(|_| blake3::hash(body) == *digest);
    let mut reader = Reader::new(body.ok_or(DecodeError("the file does not match its digest"))?);
    let mut paths = Vec::<(PathId, Reason)>::new();
    for _ in 0..reader.count()? {
        paths.push((
            reader.array()?,
            Reason { why: reader.read()?, is_acknowledged: reader.flag()? },
        ));
    }
    let mut sweep = Sweep { through: Some(reader.varint()?), ..Sweep::default() };
    for checked in &mut sweep.checked {
        *checked = reader.varint()?..reader.varint()?;
    }
    sweep.first_wrong = Some(reader.varint()?).filter(|block| *block > 0);
    sweep.beyond_history = reader.varint()?;
    reader.finish().map(|()| DisabledPaths::new(paths, founded_at, sweep))
}

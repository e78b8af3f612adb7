//! Where an export's lines go. A file is its own record of how far the export has got.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;

const CHUNK_BYTES: u64 = 64 << 10;
/// Far above the largest block with its receipts.
const LINE_BYTES_MAX: u64 = 1 << 30;

pub(super) fn write(out: &mut dyn Write, lines: &str) -> Result<()> {
    let written = out.write_all(lines.as_bytes()).and_then(|()| out.flush());
    written.context("cannot write it, so remove any unfinished last line")
}

/// Opens the file to append, without any line that a crash left unfinished. Also gives its last line.
pub(super) fn resume<T: DeserializeOwned>(path: &Path, begins: &str) -> Result<(File, Option<T>)> {
    const FOREIGN: &str = "it holds something other than this kind of export";
    let open = || {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another export is writing to it"),
            locked => locked?,
        }
        let length = file.metadata()?.len();
        let head = read(&file, 0, length.min(begins.len() as u64))?;
        ensure!(begins.as_bytes().starts_with(&head), FOREIGN);
        let end = after_last(&file, length, |byte| byte == b'\n')?;
        let text_end = after_last(&file, end, |byte| !byte.is_ascii_whitespace())?;
        let start = after_last(&file, text_end, |byte| byte == b'\n')?;
        ensure!(length - start <= LINE_BYTES_MAX, FOREIGN);
        let last =
            (end > 0).then(|| anyhow::Ok(serde_json::from_slice(&read(&file, start, end)?)?));
        let last = last.transpose().context(FOREIGN)?;
        if end < length {
            ensure!(is_unfinished::<T>(&read(&file, end, length)?), FOREIGN);
            file.set_len(end)?;
        }
        Ok((file, last))
    };
    open().with_context(|| format!("cannot append to {}", path.display()))
}

/// Whether `tail` may be the start of a line. After a power cut, zeros stand for what was not written.
fn is_unfinished<T: DeserializeOwned>(tail: &[u8]) -> bool {
    let written = tail.split(|&byte| byte == 0).next().unwrap_or_default();
    serde_json::from_slice::<T>(written).err().is_none_or(|error| error.is_eof())
}

fn read(file: &File, start: u64, end: u64) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (end - start) as usize];
    file.read_exact_at(&mut bytes, start)?;
    Ok(bytes)
}

/// The place after the last such byte before `end`, or 0.
fn after_last(file: &File, mut end: u64, is_it: fn(u8) -> bool) -> Result<u64> {
    while end > 0 {
        let start = end.saturating_sub(CHUNK_BYTES);
        if let Some(at) = read(file, start, end)?.into_iter().rposition(is_it) {
            return Ok(start + at as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

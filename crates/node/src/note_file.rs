//! A file with one short note, which is always of one length and shows by itself whether it is sound.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Empty if it is absent. Damage may have left bytes past the note, which no later one overwrites.
pub(crate) fn read(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

/// In place, so that it needs no room, and a process that is killed leaves one note or the other.
/// Returns the file, not yet synced.
pub(crate) fn overwrite(path: &Path, note: &str) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(note.as_bytes(), 0)?;
    Ok(file)
}

//! A file with one short note, which is always of one length and shows by itself whether it is sound.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Empty if it cannot be read. Damage may have left bytes past the note, which no later one overwrites.
pub(crate) fn read(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

/// In place, so that it needs no room, and a process that is killed leaves one note or the other.
/// Returns the file, not yet synced.
pub(crate) fn overwrite(path: &Path, note: &str) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(note.as_bytes(), 0)?;
    Ok(file)
}

//! A file with a path on each line. It lies beside `data/`, which may be emptied.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use forewarn_disk::Disk;

#[derive(Clone)]
pub struct PathList(pub PathBuf);

impl PathList {
    /// Empty if there is no file.
    pub fn read(&self) -> io::Result<BTreeSet<PathBuf>> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(|it| {
                io::Error::other(format!("cannot read {}: {it}", self.0.display()))
            })?,
        };
        let text = String::from_utf8_lossy(&bytes);
        Ok(text.lines().map(PathBuf::from).filter(|it| it.is_absolute()).collect())
    }

    pub fn write(&self, disk: &Disk, paths: &BTreeSet<PathBuf>) -> io::Result<()> {
        let text = String::from_iter(paths.iter().map(|it| format!("{}\n", it.display())));
        disk.replace(&self.0, text.as_bytes())
    }
}

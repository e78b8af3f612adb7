//! Throwaway copies of stores. Opening a store may tidy or compact it, and replay writes to one, so
//! a check never opens the original.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use forewarn_disk::Disk;

use crate::{Checkpoint, Error, Options, Result, Store};

/// A copy by hard links, deleted when dropped.
pub struct Scratch {
    // Declared first, so that it closes before its files go.
    pub store: Store,
    _folder: Folder,
}

struct Folder(PathBuf);

impl Scratch {
    /// `dir` is on the same file system as `original`. What a killed run left in it is deleted.
    pub fn copy(original: &Path, dir: PathBuf, disk: &Disk) -> Result<Self> {
        Self::made(dir, disk, |dir| Checkpoint::link(original, dir).map(drop))
    }

    /// The same beside a running node, for a scan alone: it takes little memory.
    pub fn small(original: &Path, dir: PathBuf, disk: &Disk) -> Result<Self> {
        let folder = Folder(dir);
        Checkpoint::link(original, &folder.0)?;
        let options = Options { memory_bytes: 16 << 20, ..Options::default() };
        Ok(Self { store: Store::open(&folder.0, disk.clone(), options)?, _folder: folder })
    }

    /// The same for the closed store that `make` leaves in the folder.
    pub fn made<E: From<Error>>(
        dir: PathBuf,
        disk: &Disk,
        make: impl FnOnce(&Path) -> Result<(), E>,
    ) -> Result<Self, E> {
        match fs::remove_dir_all(&dir) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(Error::io(&dir)(error).into());
            }
            _ => {}
        }
        let folder = Folder(dir);
        make(&folder.0)?;
        let store = Store::open(&folder.0, disk.clone(), Options::default())?;
        Ok(Self { store, _folder: folder })
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // The next run deletes what this one cannot.
        let _ = fs::remove_dir_all(&self.0);
    }
}

//! The file system, as a node sees it. Code that touches files only through a [`Volume`] and its
//! [`Disk`](crate::Disk) runs unchanged in the simulation.
//!
//! A change to a file survives a power cut once the file is synced, and a change to a name once its
//! folder is. Every error names its path.

mod real;

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

pub(crate) use self::real::Real;
use crate::Fault;
use crate::fault::naming;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    File,
    Folder,
    Link,
}

/// Equal for two names of one file. A removed file's may be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    pub device: u64,
    pub inode: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    pub kind: Kind,
    pub bytes: u64,
    pub id: FileId,
    /// When the file was made, which no copy of it can imitate. 0 if the file system does not say.
    pub born_ns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Past the page cache, where the file system allows that.
    ReadDirect,
    /// To a file that exists.
    Write,
    /// Creates the file, or keeps what is in it.
    Overwrite,
    /// Creates the file, or empties it.
    Create,
}

/// An open file. [`ReadFile`](crate::ReadFile) and
/// [`WriteFile`](crate::WriteFile) wrap one, and add its path to its errors.
pub trait Handle: fmt::Debug + Send + Sync {
    fn stat(&self) -> io::Result<Stat>;
    /// Gives fewer bytes only at the file's end.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn set_len(&self, length: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Drops from the page cache what comes before `offset`, unless it waits to be written.
    fn uncache_before(&self, offset: u64);
    /// For the paths that go to the kernel by themselves.
    fn real(&self) -> Option<&fs::File>;
}

pub trait Volume: fmt::Debug + Send + Sync {
    /// Use [`Disk::open`](crate::Disk::open) and its kin, which pay the disk's model.
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn Handle>>;
    /// Use [`Disk::sync_dir`](crate::Disk::sync_dir), likewise.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// The names in a folder, ascending.
    fn list(&self, dir: &Path) -> io::Result<Vec<OsString>>;
    /// `None` if nothing is there, or a link that leads nowhere.
    fn stat(&self, path: &Path) -> io::Result<Option<Stat>>;
    /// The same, but of a link itself. So it never touches the volume that the link leads to.
    fn stat_link(&self, path: &Path) -> io::Result<Option<Stat>>;
    fn read_link(&self, path: &Path) -> io::Result<PathBuf>;
    /// The absolute path with no link in it. Pins do not count.
    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf>;
    fn create_dir(&self, dir: &Path) -> io::Result<()>;
    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()>;
    /// Replaces any file at `to`, atomically.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Succeeds if there is none.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Of an empty folder.
    fn remove_dir(&self, dir: &Path) -> io::Result<()>;
    /// See [`Disk::pinned`](crate::Disk::pinned).
    fn pinned(&self, dir: &Path) -> io::Result<Arc<dyn Volume>>;
    /// Fails with [`Fault::Foreign`] if the path of a pinned folder has come to lead to another, and
    /// with [`Fault::Missing`] if to none.
    fn check_in_place(&self) -> io::Result<()>;

    /// An error is not taken for absence.
    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.stat(path)?.is_some())
    }

    fn is_link(&self, path: &Path) -> bool {
        matches!(self.stat_link(path), Ok(Some(Stat { kind: Kind::Link, .. })))
    }

    /// All of a small file, through the page cache.
    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, Access::Read)?;
        let mut bytes = vec![0; file.stat().map_err(naming(path))?.bytes as usize];
        let length = file.read_at(&mut bytes, 0).map_err(naming(path))?;
        bytes.truncate(length);
        Ok(bytes)
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        let made = match (self.create_dir(dir), dir.parent()) {
            (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
                self.create_dir_all(parent).and_then(|()| self.create_dir(dir))
            }
            (made, _) => made,
        };
        let is_there = || matches!(self.stat(dir), Ok(Some(Stat { kind: Kind::Folder, .. })));
        made.or_else(|error| if is_there() { Ok(()) } else { Err(error) })
    }

    /// Fails with [`Fault::Foreign`] if something is at `to`. One writer at a time for each folder.
    fn rename_new(&self, from: &Path, to: &Path) -> io::Result<()> {
        match self.stat_link(to)? {
            Some(_) => Err(naming(to)(Fault::Foreign.error("another file has this name"))),
            None => self.rename(from, to),
        }
    }

    /// Succeeds if there is none. Links are removed, and not followed.
    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        match self.stat_link(dir)? {
            Some(Stat { kind: Kind::Folder, .. }) => {
                self.list(dir)?.iter().try_for_each(|it| self.remove_dir_all(&dir.join(it)))?;
                self.remove_dir(dir)
            }
            Some(_) => self.remove_file(dir),
            None => Ok(()),
        }
    }
}

/// Folders that are held open, each with the path that led to it.
#[derive(Clone, Debug)]
pub(crate) struct Pins<F>(Vec<(PathBuf, FileId, F)>);

impl<F: Clone> Pins<F> {
    pub const NONE: Self = Self(Vec::new());

    pub fn with(&self, dir: &Path, id: FileId, folder: F) -> Self {
        let others = self.0.iter().filter(|it| it.0 != dir).cloned();
        let mut all = Vec::from_iter(others.chain([(dir.into(), id, folder)]));
        all.sort_by(|a, b| b.0.cmp(&a.0));
        Self(all)
    }

    /// The innermost that holds `path`, and the rest of the way from there.
    pub fn find<'a>(&self, path: &'a Path) -> Option<(&F, &'a Path)> {
        self.0.iter().find_map(|(dir, _, folder)| {
            let rest = path.strip_prefix(dir).ok()?;
            (rest.components().next() != Some(Component::ParentDir)).then_some((folder, rest))
        })
    }

    /// `unpinned` goes by paths alone.
    pub fn check(&self, unpinned: &dyn Volume) -> io::Result<()> {
        self.0.iter().try_for_each(|(dir, id, _)| {
            let error = match unpinned.stat(dir)? {
                Some(found) if found.id == *id => return Ok(()),
                Some(_) => Fault::Foreign.error("another folder has been mounted or moved here"),
                None => Fault::Missing.error("the folder has been removed"),
            };
            Err(naming(dir)(error))
        })
    }
}

pub(crate) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

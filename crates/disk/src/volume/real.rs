//! The kernel's file systems. Files are opened and folders made through the C library, where the fault
//! tests can make those calls fail or hang.

use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{self, AtFlags, FileType, StatxFlags};

use super::{Access, FileId, Handle, Kind, Pins, Stat, Volume, unless_absent};
use crate::fault::naming;

#[derive(Debug)]
pub(crate) struct Real(Pins<Arc<File>>);

impl Real {
    pub const UNPINNED: Self = Self(Pins::NONE);

    fn locate<'a>(&'a self, path: &'a Path) -> (BorrowedFd<'a>, &'a Path) {
        match self.0.find(path) {
            Some((folder, rest)) if rest.as_os_str().is_empty() => (folder.as_fd(), ".".as_ref()),
            Some((folder, rest)) => (folder.as_fd(), rest),
            None => (fs::CWD, path),
        }
    }

    fn at<T, E: Into<io::Error>>(
        &self,
        path: &Path,
        call: impl FnOnce(BorrowedFd, &Path) -> Result<T, E>,
    ) -> io::Result<T> {
        let (folder, rest) = self.locate(path);
        call(folder, rest).map_err(|error| naming(path)(error.into()))
    }

    fn open_with(&self, path: &Path, flags: i32) -> io::Result<File> {
        self.at(path, |folder, rest| {
            let (name, flags) =
                (CString::new(rest.as_os_str().as_bytes())?, flags | libc::O_CLOEXEC);
            // SAFETY: the name ends in a zero, and outlives the call.
            match unsafe { libc::openat64(folder.as_raw_fd(), name.as_ptr(), flags, 0o666) } {
                ..0 => Err(io::Error::last_os_error()),
                // SAFETY: it has just been opened, and nothing else owns it.
                descriptor => Ok(unsafe { File::from_raw_fd(descriptor) }),
            }
        })
    }
}

impl Volume for Real {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn Handle>> {
        let flags = match access {
            Access::Read => libc::O_RDONLY,
            Access::ReadDirect => libc::O_RDONLY | libc::O_DIRECT,
            Access::Write => libc::O_WRONLY,
            Access::Overwrite => libc::O_WRONLY | libc::O_CREAT,
            Access::Create => libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC,
        };
        match self.open_with(path, flags) {
            // A file system without direct reads has no device to read directly.
            Err(it) if access == Access::ReadDirect && it.kind() == io::ErrorKind::InvalidInput => {
                self.open(path, Access::Read)
            }
            opened => Ok(Box::new(opened?)),
        }
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.open_with(dir, libc::O_RDONLY)?.sync_all().map_err(naming(dir))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<OsString>> {
        let folder = self.open_with(dir, libc::O_RDONLY | libc::O_DIRECTORY)?;
        let name = |entry: fs::DirEntry| OsStr::from_bytes(entry.file_name().to_bytes()).into();
        let names = fs::Dir::new(folder).and_then(|all| all.map(|it| it.map(name)).collect());
        let mut names: Vec<OsString> = names.map_err(|error| naming(dir)(error.into()))?;
        names.retain(|name| name != "." && name != "..");
        names.sort_unstable();
        Ok(names)
    }

    fn stat(&self, path: &Path) -> io::Result<Option<Stat>> {
        unless_absent(self.at(path, |folder, rest| stat(folder, rest, AtFlags::empty())))
    }

    fn stat_link(&self, path: &Path) -> io::Result<Option<Stat>> {
        unless_absent(self.at(path, |folder, rest| stat(folder, rest, AtFlags::SYMLINK_NOFOLLOW)))
    }

    fn read_link(&self, path: &Path) -> io::Result<PathBuf> {
        let target = self.at(path, |folder, rest| fs::readlinkat(folder, rest, Vec::new()))?;
        Ok(OsStr::from_bytes(target.as_bytes()).into())
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        path.canonicalize().map_err(naming(path))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.at(dir, |folder, rest| {
            let name = CString::new(rest.as_os_str().as_bytes())?;
            // SAFETY: the name ends in a zero, and outlives the call.
            match unsafe { libc::mkdirat(folder.as_raw_fd(), name.as_ptr(), 0o777) } {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            }
        })
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (source, old) = self.locate(from);
        self.at(to, |folder, new| fs::linkat(source, old, folder, new, AtFlags::empty()))
    }

    fn symlink(&self, target: &Path, link: &Path) -> io::Result<()> {
        self.at(link, |folder, rest| fs::symlinkat(target, folder, rest))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (source, old) = self.locate(from);
        self.at(to, |folder, new| fs::renameat(source, old, folder, new))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let removed = self.at(path, |folder, rest| fs::unlinkat(folder, rest, AtFlags::empty()));
        unless_absent(removed).map(drop)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.at(dir, |folder, rest| fs::unlinkat(folder, rest, AtFlags::REMOVEDIR))
    }

    fn pinned(&self, dir: &Path) -> io::Result<Arc<dyn Volume>> {
        let folder = self.open_with(dir, libc::O_PATH | libc::O_DIRECTORY)?;
        let id = folder.stat().map_err(naming(dir))?.id;
        Ok(Arc::new(Self(self.0.with(dir, id, folder.into()))))
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.0.check(&Self::UNPINNED)
    }
}

fn stat(folder: BorrowedFd, rest: &Path, flags: AtFlags) -> io::Result<Stat> {
    let found = fs::statx(folder, rest, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
    let kind = match FileType::from_raw_mode(found.stx_mode.into()) {
        FileType::Directory => Kind::Folder,
        FileType::Symlink => Kind::Link,
        _ => Kind::File,
    };
    let device = fs::makedev(found.stx_dev_major, found.stx_dev_minor);
    let born_ns = match u64::try_from(found.stx_btime.tv_sec) {
        Ok(seconds) if found.stx_mask & StatxFlags::BTIME.bits() != 0 => {
            seconds.wrapping_mul(1_000_000_000).wrapping_add(found.stx_btime.tv_nsec.into())
        }
        _ => 0,
    };
    Ok(Stat { kind, bytes: found.stx_size, id: FileId { device, inode: found.stx_ino }, born_ns })
}

impl Handle for File {
    fn stat(&self) -> io::Result<Stat> {
        stat(self.as_fd(), "".as_ref(), AtFlags::EMPTY_PATH)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, bytes, offset)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, bytes, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, bytes, offset)
    }

    fn set_len(&self, length: u64) -> io::Result<()> {
        File::set_len(self, length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn uncache_before(&self, offset: u64) {
        if let Some(length) = NonZero::new(offset) {
            // It is only advice.
            let _ = fs::fadvise(self, 0, Some(length), fs::Advice::DontNeed);
        }
    }

    fn real(&self) -> Option<&File> {
        Some(self)
    }
}

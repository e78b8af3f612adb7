//! Open files. Every error names its file.

use std::fs::{File, Metadata};
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::hung::Watch;
use crate::ring::Request;
use crate::{Disk, Priority};

/// Direct reads need their offset, length and buffer aligned to the device's block.
const ALIGNMENT: usize = 4096;

pub(crate) fn naming(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) type Done = Box<dyn FnOnce(io::Result<&[u8]>) + Send>;

/// A read with a callback.
pub(crate) type Read = Request<Done>;

/// A file open for reading. It stays readable after it is unlinked.
#[derive(Clone, Debug)]
pub struct ReadFile(Arc<Opened>);

#[derive(Debug)]
struct Opened {
    file: File,
    path: PathBuf,
    direct: bool,
    /// Whether the file system can tell that a read would wait. Overlays and tmpfs may not.
    can_refuse: bool,
    /// `None` for a file of another volume, such as the archive's.
    watch: Option<Arc<Watch>>,
}

impl ReadFile {
    pub(crate) fn open(path: &Path, direct: bool, watch: &Arc<Watch>) -> io::Result<Self> {
        let watch = watch.covers(path).then(|| watch.clone());
        let flags = if direct { libc::O_DIRECT } else { 0 };
        let file = match File::options().read(true).custom_flags(flags).open(path) {
            // A file system without direct reads has no device to read directly.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => File::open(path),
            opened => opened,
        }
        .map_err(naming(path))?;
        // Keeping the access time costs every read a look at the inode. Only the file's owner may
        // turn that off, so failure is ignored.
        let _ = rustix::fs::fcntl_getfl(&file)
            .and_then(|flags| rustix::fs::fcntl_setfl(&file, flags | rustix::fs::OFlags::NOATIME));
        let can_refuse = !direct
            && !read_without_waiting(&file, 0, &mut [0])
                .is_err_and(|error| error.raw_os_error() == Some(libc::EOPNOTSUPP));
        Ok(Self(Arc::new(Opened { file, path: path.into(), direct, can_refuse, watch })))
    }

    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// The file's length now.
    pub fn size(&self) -> io::Result<u64> {
        Ok(self.0.file.metadata().map_err(naming(self.path()))?.len())
    }

    /// False once its path leads to another file, or to none.
    pub fn is_in_place(&self) -> io::Result<bool> {
        let id = |file: Metadata| (file.dev(), file.ino());
        match self.path().metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => Ok(id(found.map_err(naming(self.path()))?) == id(self.0.file.metadata()?)),
        }
    }

    /// Whether one is a clone of the other.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Whether a clone of this is held elsewhere.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// `None` for a file that is not on the node's own disk.
    pub(crate) fn watch(&self) -> Option<&Watch> {
        self.0.watch.as_deref()
    }

    pub(crate) fn descriptor(&self) -> RawFd {
        self.0.file.as_raw_fd()
    }

    /// Fills `bytes` if the page cache can. Otherwise [`Self::read_exact`] gives the bytes, or
    /// the reason.
    pub(crate) fn read_cached(&self, offset: u64, bytes: &mut [u8]) -> bool {
        if self.0.can_refuse {
            read_without_waiting(&self.0.file, offset, bytes).is_ok_and(|got| got == bytes.len())
        } else {
            self.0.file.read_exact_at(bytes, offset).is_ok()
        }
    }

    pub(crate) fn read_exact(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let read = || self.read_untimed(offset, length);
        self.watch().map_or_else(read, |watch| watch.time(read))
    }

    fn read_untimed(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if self.0.direct {
            let mut span = AlignedSpan::default();
            let (start, room) = span.cover(offset, length);
            let got = self.0.file.read_at(room, start);
            span.wanted(got).map(Vec::from)
        } else {
            let mut bytes = vec![0; length];
            self.0.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
        }
        .map_err(naming(self.path()))
    }
}

fn read_without_waiting(file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
    let vector = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let offset = i64::try_from(offset).map_err(io::Error::other)?;
    // SAFETY: the one vector describes `bytes`, which is borrowed mutably for the call.
    let got = unsafe { libc::preadv2(file.as_raw_fd(), &vector, 1, offset, libc::RWF_NOWAIT) };
    usize::try_from(got).map_err(|_| io::Error::last_os_error())
}

/// A reusable buffer for the whole blocks around a range of a file.
#[derive(Default)]
pub(crate) struct AlignedSpan {
    buffer: Vec<u8>,
    /// Where the first block starts in `buffer`.
    start: usize,
    wanted: Range<usize>,
}

impl AlignedSpan {
    /// The offset to read from, and the room to read into.
    pub fn cover(&mut self, offset: u64, length: usize) -> (u64, &mut [u8]) {
        let lead = (offset % ALIGNMENT as u64) as usize;
        let room = (lead + length).next_multiple_of(ALIGNMENT);
        // One large read must not leave a large buffer behind.
        if !(room + ALIGNMENT..4 * (room + ALIGNMENT)).contains(&self.buffer.len()) {
            self.buffer = vec![0; room + ALIGNMENT];
        }
        self.start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        self.wanted = self.start + lead..self.start + lead + length;
        (offset - lead as u64, &mut self.buffer[self.start..self.start + room])
    }

    /// The bytes that were asked for, given how many the read returned.
    pub fn wanted(&self, got: io::Result<usize>) -> io::Result<&[u8]> {
        if self.start + got? < self.wanted.end && !self.wanted.is_empty() {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "read past the end"));
        }
        Ok(&self.buffer[self.wanted.clone()])
    }
}

/// A file open for writing. Every write is an operation and blocks for the disk's latency, so
/// write in large pieces.
pub struct WriteFile {
    disk: Disk,
    file: File,
    path: PathBuf,
    priority: Priority,
    /// Where [`io::Write`] continues.
    cursor: u64,
}

impl WriteFile {
    pub(crate) fn open(disk: Disk, path: &Path, priority: Priority, new: bool) -> io::Result<Self> {
        let opened = File::options().write(true).create(new).truncate(new).open(path);
        let file = opened.map_err(naming(path))?;
        let cursor = file.metadata().map_err(naming(path))?.len();
        Ok(Self { disk, file, path: path.into(), priority, cursor })
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.pay(bytes.len(), |file| file.write_all_at(bytes, offset))
    }

    /// Also moves [`io::Write`]'s position back, if it would be past the end.
    pub fn set_len(&mut self, length: u64) -> io::Result<()> {
        self.cursor = self.cursor.min(length);
        self.pay(0, |file| file.set_len(length))
    }

    /// Makes the contents and length durable. A new file's name needs [`Disk::sync_dir`] too.
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(feature = "power-cuts")]
        crate::power::syncing(&self.path)?;
        self.pay(0, File::sync_data)
    }

    /// Where reads are direct, moves what was written from the page cache to the device. Such a read
    /// would otherwise block until its page had been written out. It makes nothing durable.
    pub fn write_back(&self) -> io::Result<()> {
        if !self.disk.0.direct_reads {
            return Ok(());
        }
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no memory, and the descriptor is open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } != 0 {
            return Err(naming(&self.path)(io::Error::last_os_error()));
        }
        self.uncache_before(i64::MAX as u64);
        Ok(())
    }

    /// Lets the kernel reuse the pages of synced writes, which is cheaper than finding fresh ones.
    pub fn uncache_before(&self, offset: u64) {
        if let Some(length) = NonZero::new(offset) {
            // It is only advice.
            let _ = rustix::fs::fadvise(&self.file, 0, Some(length), rustix::fs::Advice::DontNeed);
        }
    }

    fn pay(&self, bytes: usize, work: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.disk.pay(self.priority, bytes, || work(&self.file)).map_err(naming(&self.path))
    }
}

impl io::Write for WriteFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all_at(bytes, self.cursor)?;
        self.cursor += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

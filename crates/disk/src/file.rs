//! Open files. Every error names its file.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::fault::naming;
use crate::hung::Watch;
use crate::ring::Request;
use crate::volume::{Access, Handle, Stat, Volume};
use crate::{Disk, Fault, Priority};

/// Direct reads need their offset, length and buffer aligned to the device's block.
const ALIGNMENT: usize = 4096;

pub(crate) type Done = Box<dyn FnOnce(io::Result<&[u8]>) + Send>;

/// A read with a callback.
pub(crate) type Read = Request<Done>;

/// A file open for reading. It stays readable after it is unlinked.
#[derive(Clone, Debug)]
pub struct ReadFile(Arc<Opened>);

#[derive(Debug)]
struct Opened {
    file: Box<dyn Handle>,
    /// For the fast paths. A simulated file has none, and its disk takes none of those.
    descriptor: RawFd,
    volume: Arc<dyn Volume>,
    path: PathBuf,
    direct: bool,
    /// Whether the file system can tell that a read would wait. Overlays and tmpfs may not.
    can_refuse: bool,
    /// `None` for a file of another volume, such as the archive's.
    watch: Option<Arc<Watch>>,
}

impl ReadFile {
    pub(crate) fn open(disk: &Disk, path: &Path) -> io::Result<Self> {
        let (volume, direct) = (disk.1.clone(), disk.0.direct_reads);
        let is_own = disk.0.watch.covers(path) && !volume.is_link(path);
        let watch = is_own.then(|| disk.0.watch.clone());
        let file = volume.open(path, if direct { Access::ReadDirect } else { Access::Read })?;
        let (mut descriptor, mut can_refuse) = (-1, false);
        if let Some(file) = file.real() {
            // Keeping the access time costs every read a look at the inode. Only the file's owner may
            // turn that off, so failure is ignored.
            let _ = rustix::fs::fcntl_getfl(file)
                .and_then(|it| rustix::fs::fcntl_setfl(file, it | rustix::fs::OFlags::NOATIME));
            descriptor = file.as_raw_fd();
            can_refuse = !direct
                && !read_without_waiting(descriptor, 0, &mut [0])
                    .is_err_and(|error| error.raw_os_error() == Some(libc::EOPNOTSUPP));
        }
        let path = path.into();
        Ok(Self(Arc::new(Opened { file, descriptor, volume, path, direct, can_refuse, watch })))
    }

    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// The file's length now.
    pub fn size(&self) -> io::Result<u64> {
        Ok(self.stat()?.bytes)
    }

    pub fn stat(&self) -> io::Result<Stat> {
        self.0.file.stat().map_err(naming(self.path()))
    }

    /// False once its path leads to another file, or to none.
    pub fn is_in_place(&self) -> io::Result<bool> {
        let volume = &self.0.volume;
        match volume.check_in_place().and_then(|()| volume.stat(self.path())) {
            Err(it) if matches!(Fault::of(&it), Some(Fault::Foreign | Fault::Missing)) => Ok(false),
            found => Ok(found?.map(|it| it.id) == Some(self.stat()?.id)),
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
        self.0.descriptor
    }

    /// Fills `bytes` if the page cache can. Otherwise [`Self::read_exact`] gives the bytes, or
    /// the reason.
    pub(crate) fn read_cached(&self, offset: u64, bytes: &mut [u8]) -> bool {
        if self.0.can_refuse {
            read_without_waiting(self.0.descriptor, offset, bytes)
                .is_ok_and(|got| got == bytes.len())
        } else {
            self.0.file.read_exact_at(bytes, offset).is_ok()
        }
    }

    pub(crate) fn read_exact(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let read = || self.read_untimed(offset, length);
        self.watch().map_or_else(read, |watch| watch.reads.time(read))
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

fn read_without_waiting(file: RawFd, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
    let vector = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let offset = i64::try_from(offset).map_err(io::Error::other)?;
    // SAFETY: the one vector describes `bytes`, which is borrowed mutably for the call.
    let got = unsafe { libc::preadv2(file, &vector, 1, offset, libc::RWF_NOWAIT) };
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
    file: Box<dyn Handle>,
    path: PathBuf,
    priority: Priority,
    /// Where [`io::Write`] continues.
    cursor: u64,
}

impl WriteFile {
    pub(crate) fn open(
        disk: Disk,
        path: &Path,
        priority: Priority,
        access: Access,
    ) -> io::Result<Self> {
        let file = disk.time_write(path, || disk.volume().open(path, access))?;
        let cursor = file.stat().map_err(naming(path))?.bytes;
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
        self.pay(0, |file| file.sync())
    }

    /// Where reads are direct, moves what was written from the page cache to the device. Such a read
    /// would otherwise block until its page had been written out. It makes nothing durable.
    pub fn write_back(&self) -> io::Result<()> {
        let Some(file) = self.file.real().filter(|_| self.disk.0.direct_reads) else {
            return Ok(());
        };
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no memory, and the descriptor is open.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } != 0 {
            return Err(naming(&self.path)(io::Error::last_os_error()));
        }
        self.uncache_before(i64::MAX as u64);
        Ok(())
    }

    /// Lets the kernel reuse the pages of synced writes, which is cheaper than finding fresh ones.
    pub fn uncache_before(&self, offset: u64) {
        self.file.uncache_before(offset);
    }

    fn pay(
        &self,
        bytes: usize,
        work: impl FnOnce(&dyn Handle) -> io::Result<()>,
    ) -> io::Result<()> {
        let work = || self.disk.time_write(&self.path, || work(&*self.file));
        self.disk.pay(self.priority, bytes, work).map_err(naming(&self.path))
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

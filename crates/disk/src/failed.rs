//! Reads that failed, so that a node can tell whether its disk still gives them.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use crate::{Disk, Inner, Priority, ReadFile};

/// In each folder: of needed reads, and again of the rest. One that is left out is noted when it next fails.
const NOTED_MAX: usize = 64;
const NOTED_PER_FILE_MAX: usize = 4;

/// What is inside the error of a read.
#[derive(Clone, Debug)]
pub struct FailedRead {
    /// Clones of this count as one holder of the file.
    file: Arc<ReadFile>,
    /// Its owner read it although it had been removed or replaced.
    was_displaced: bool,
    file_bytes: u64,
    pub offset: u64,
    length: usize,
    /// Somebody waited for it. Known only of those from [`Disk::failing_reads`].
    pub is_needed: bool,
    at: Instant,
    /// It names the file.
    cause: Arc<io::Error>,
}

impl FailedRead {
    pub(crate) fn wrap(file: &ReadFile, offset: u64, length: usize, cause: io::Error) -> io::Error {
        let (kind, file, cause) = (cause.kind(), Arc::new(file.clone()), cause.into());
        let was_displaced = matches!(file.is_in_place(), Ok(false));
        let (is_needed, at, file_bytes) = (false, Instant::now(), file.size().unwrap_or(0));
        io::Error::new(
            kind,
            Self { file, was_displaced, file_bytes, offset, length, is_needed, at, cause },
        )
    }

    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// The time since it first failed.
    pub fn age(&self) -> Duration {
        self.at.elapsed()
    }

    /// Then the device works, and the file's owner must judge what that means.
    pub fn is_past_the_end(&self) -> bool {
        self.cause.kind() == io::ErrorKind::UnexpectedEof
    }

    /// Makes the read again, unless its file has been removed or replaced, and is read no more, or
    /// has been cut short of it.
    fn still_fails(&self) -> bool {
        let fails = |error: io::Error| error.kind() != io::ErrorKind::UnexpectedEof;
        let is_cut = |size| size < self.file_bytes.min(self.offset + self.length as u64);
        let is_still_read = self.was_displaced && self.file.is_shared();
        (is_still_read || self.file.is_in_place().unwrap_or(true))
            && !self.file.size().is_ok_and(is_cut)
            && self.file.read_exact(self.offset, self.length).is_err_and(fails)
    }
}

impl fmt::Display for FailedRead {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.cause.fmt(formatter)
    }
}

impl std::error::Error for FailedRead {}

impl Disk {
    /// Makes again, as it is asked for more, each `wanted` read that the device has failed. It gives
    /// those that still fail, and forgets the rest.
    pub fn failing_reads(
        &self,
        wanted: impl Fn(&FailedRead) -> bool,
    ) -> impl Iterator<Item = FailedRead> {
        let noted = Vec::from_iter(self.0.failed_reads.lock().iter().cloned());
        noted.into_iter().filter(wanted).filter(|read| {
            let fails = read.still_fails();
            if !fails {
                self.0.failed_reads.lock().retain(|it| !Arc::ptr_eq(&it.cause, &read.cause));
            }
            fails
        })
    }
}

impl Inner {
    /// A file behind a link is another volume's, and even closing it may hang.
    #[cold]
    pub(crate) fn note_failure(&self, error: &io::Error, priority: Priority) {
        let is_own = |read: &&FailedRead| !read.is_past_the_end() && read.file.watch().is_some();
        let Some(read) = FailedRead::of(error).filter(is_own) else { return };
        let mut read = FailedRead { is_needed: priority < Priority::Background, ..read.clone() };
        let mut noted = self.failed_reads.lock();
        if let Some(same) = noted.iter().find(|it| it.file.is(&read.file)) {
            read.file = same.file.clone();
        }
        let kind = (read.is_needed, read.path().parent());
        let of_its_kind = || noted.iter().filter(|it| (it.is_needed, it.path().parent()) == kind);
        let alike = || {
            of_its_kind()
                .filter(|it| (it.path(), it.was_displaced) == (read.path(), read.was_displaced))
        };
        if of_its_kind().count() < NOTED_MAX
            && alike().count() < NOTED_PER_FILE_MAX
            && alike().all(|it| it.offset != read.offset)
        {
            noted.push(read);
        }
    }
}

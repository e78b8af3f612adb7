//! Reads that failed, so that a node can tell whether its disk still gives them.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use crate::{Disk, Priority, ReadFile};

/// What is inside the error of a read.
#[derive(Clone, Debug)]
pub struct FailedRead {
    /// Clones of this count as one holder of the file.
    file: Arc<ReadFile>,
    /// Its owner read it although it had been removed or replaced.
    was_displaced: bool,
    pub offset: u64,
    length: usize,
    /// It names the file.
    cause: Arc<io::Error>,
}

impl FailedRead {
    pub(crate) fn wrap(file: &ReadFile, offset: u64, length: usize, cause: io::Error) -> io::Error {
        let (kind, file, cause) = (cause.kind(), Arc::new(file.clone()), cause.into());
        let was_displaced = matches!(file.is_in_place(), Ok(false));
        io::Error::new(kind, Self { file, was_displaced, offset, length, cause })
    }

    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// Then the device works, and the file's owner must judge what that means.
    pub fn is_past_the_end(&self) -> bool {
        self.cause.kind() == io::ErrorKind::UnexpectedEof
    }

    /// Makes the read again, unless its file has been removed or replaced, and is read no more.
    pub fn still_fails(&self) -> bool {
        let fails = |error: io::Error| error.kind() != io::ErrorKind::UnexpectedEof;
        let is_still_read = self.was_displaced && self.file.is_shared();
        (is_still_read || self.file.is_in_place().unwrap_or(true))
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
    /// The last read that the device failed since the call before. Those in the background are left
    /// out: nobody waits for them, and whoever makes them reports them.
    pub fn take_failed_read(&self) -> Option<FailedRead> {
        self.0.failed_read.lock().take()
    }

    #[cold]
    pub(crate) fn note_failure(&self, error: &io::Error, priority: Priority) {
        let failed = FailedRead::of(error).filter(|failed| !failed.is_past_the_end());
        if failed.is_some() && priority != Priority::Background {
            *self.0.failed_read.lock() = failed.cloned();
        }
    }
}

//! What can be wrong with stored data. Callers decide by this, and never by an error's text.

use std::io::{self, ErrorKind};
use std::{error, fmt};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fault {
    /// The volume is full, or a quota or a limit on file sizes has been reached.
    Full,
    /// The device failed a read, a write or a sync. It says nothing of the bytes, which may come back.
    Unreadable,
    /// The bytes were read, and are wrong or too few.
    Corrupt,
    Missing,
    ReadOnly,
    /// The volume did not answer in time.
    Hung,
    /// Sound, but not this node's: another cluster's data, or another folder than the one it opened.
    Foreign,
    /// Sound, but written by a later version.
    TooNew,
}

#[derive(Debug)]
struct Described(Fault, String);

impl Fault {
    /// `None` for a mistake in the set-up or the executable, such as a lack of permission.
    pub fn of(error: &io::Error) -> Option<Self> {
        if let Some(Described(fault, _)) = error.get_ref().and_then(|it| it.downcast_ref()) {
            return Some(*fault);
        }
        Some(match error.kind() {
            kind if crate::is_out_of_room(kind) => Self::Full,
            kind if kind == Self::Unreadable.kind() => Self::Unreadable,
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Self::Corrupt,
            ErrorKind::NotFound => Self::Missing,
            ErrorKind::ReadOnlyFilesystem => Self::ReadOnly,
            ErrorKind::TimedOut => Self::Hung,
            _ => return None,
        })
    }

    /// An error that says `text`, and of which [`Self::of`] gives this.
    pub fn error(self, text: impl Into<String>) -> io::Error {
        io::Error::new(self.kind(), Described(self, text.into()))
    }

    /// Whether the same call may work later with the data as it is, so that nothing may be given up for it.
    pub fn may_pass(self) -> bool {
        matches!(self, Self::Full | Self::Unreadable | Self::ReadOnly | Self::Hung)
    }

    fn kind(self) -> ErrorKind {
        match self {
            Self::Full => ErrorKind::StorageFull,
            // The kind of `EIO` has no name.
            Self::Unreadable => io::Error::from_raw_os_error(libc::EIO).kind(),
            Self::Corrupt => ErrorKind::InvalidData,
            Self::Missing => ErrorKind::NotFound,
            Self::ReadOnly => ErrorKind::ReadOnlyFilesystem,
            Self::Hung => ErrorKind::TimedOut,
            Self::Foreign | Self::TooNew => ErrorKind::Other,
        }
    }
}

/// Puts `path` before an error's text, and keeps its kind and its fault.
pub(crate) fn naming(path: &std::path::Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let text = format!("{}: {error}", path.display());
        match Fault::of(&error) {
            Some(fault) => io::Error::new(error.kind(), Described(fault, text)),
            None => io::Error::new(error.kind(), text),
        }
    }
}

impl fmt::Display for Described {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.1.fmt(formatter)
    }
}

impl error::Error for Described {}

#[test]
fn a_fault_outlasts_the_naming_of_its_file() {
    use Fault::*;
    let named = |error| Fault::of(&naming("log".as_ref())(error));
    for fault in [Full, Unreadable, Corrupt, Missing, ReadOnly, Hung, Foreign, TooNew] {
        assert_eq!(named(fault.error("it failed")), Some(fault));
    }
    let of_kernel = [libc::EDQUOT, libc::EIO, libc::EROFS, libc::EACCES];
    assert_eq!(
        of_kernel.map(|code| named(io::Error::from_raw_os_error(code))),
        [Some(Full), Some(Unreadable), Some(ReadOnly), None]
    );
}

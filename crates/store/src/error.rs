//! Why the store could not read or write.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use forewarn_types::wire::DecodeError;
use forewarn_types::{Key, Value};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Cheap to clone, because one failed read may have many waiters.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The message names the file.
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("{} is damaged at offset {offset}: {cause}", path.display())]
    Damaged { path: Arc<Path>, offset: u64, cause: &'static str },
    /// Only a scan can name the file.
    #[error("a value in the store was written wrongly: {0}")]
    Malformed(DecodeError),
    #[error("{} was written by a later version of Forewarn, and this one cannot read it", .0.display())]
    TooNew(PathBuf),
    #[error("the store in {} is already open", .0.display())]
    Locked(PathBuf),
    #[error("the state in {} has been dropped, since an archive holds it", .0.display())]
    Hollow(PathBuf),
    #[error("{:?} is given two values: {:?} and {:?}", .0.key, .0.values[0], .0.values[1])]
    Conflict(Arc<Conflict>),
}

/// An imported key with two values that the caller would not reconcile.
#[derive(Debug)]
pub struct Conflict {
    pub key: Key,
    pub values: [Value; 2],
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(error.into())
    }
}

impl Error {
    /// Adds the path to an error that did not come through the disk.
    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| io::Error::new(cause.kind(), format!("{}: {cause}", path.display())).into()
    }

    pub(crate) fn damaged(path: &Path, offset: u64) -> impl FnOnce(DecodeError) -> Self {
        move |DecodeError(cause)| Self::Damaged { path: path.into(), offset, cause }
    }
}
